package io.stretchlog.metadata.audit;

import io.stretchlog.metadata.wire.Wire;
import java.time.Instant;

/**
 * The JSON form of an audit event, in the admin API and in logs.
 *
 * @param sequence the position in the cluster's trail; 0 in a node's log line about its own action
 * @param time in ISO 8601, by the clock of the node that created the event
 * @param outcome {@link #SUCCESS}, or the name of an error
 */
public record AuditEvent(
    long sequence,
    String time,
    String action,
    String subject,
    String details,
    String principal,
    String address,
    String outcome) {
  public static final String SUCCESS = "ok";

  public static AuditEvent decode(Wire.AuditEvent event) {
    return new AuditEvent(
        event.getSequence(),
        Instant.ofEpochMilli(event.getTimeMillis()).toString(),
        event.getAction(),
        event.getSubject(),
        event.getDetails(),
        event.getActor().getPrincipal(),
        event.getActor().getAddress(),
        event.getError().isEmpty() ? SUCCESS : event.getError());
  }
}

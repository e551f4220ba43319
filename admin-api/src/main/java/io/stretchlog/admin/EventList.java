package io.stretchlog.admin;

import io.stretchlog.metadata.audit.AuditEvent;
import java.util.List;

/**
 * A page of the audit trail: the response of {@code GET /v1/events[/before/SEQUENCE]}.
 *
 * @param events newest first
 * @param hasMore whether older events are retained
 * @param isStale whether the controller has no leader, so that its copy may lack the newest events
 * @param states the latest state change of each node and region, however old it is
 */
public record EventList(
    List<AuditEvent> events, boolean hasMore, boolean isStale, List<AuditEvent> states) {
  public static final String PATH = "/v1/events";
}

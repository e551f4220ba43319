package io.stretchlog.admin;

import io.stretchlog.metadata.Permit;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A permit and what it waits for. See {@link Permit} for the fields.
 *
 * @param blockers empty if nothing blocks, or if the gate has not examined the permit yet
 */
public record PermitInfo(
    long permitId,
    int nodeId,
    String region,
    long incarnation,
    Permit.State state,
    boolean wipesDisk,
    boolean isRestart,
    long rollingRestartId,
    String reason,
    long requestTimeMillis,
    boolean isExempt,
    boolean isExpired,
    List<Blocker> blockers) {

  /** Returns the messages of the blockers on one line. */
  public String describeBlockers() {
    return blockers.stream().map(Blocker::describe).collect(Collectors.joining("; "));
  }
}

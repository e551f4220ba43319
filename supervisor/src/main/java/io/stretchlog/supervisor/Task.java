package io.stretchlog.supervisor;

import io.stretchlog.admin.PermitInfo;
import org.jspecify.annotations.Nullable;

/**
 * The persisted progress of one {@link Disruption}.
 *
 * @param requestId the request that caused it; shared by all tasks of a rolling restart
 * @param permitId 0 until the controller has recorded a request
 * @param detail what it waits for, or why it was cancelled
 * @param libDirectory the release that the node is to run from this task on, or null
 * @param decommission what a removal knows of its broker's decommission; null at first
 */
public record Task(
    long taskId,
    String requestId,
    Disruption disruption,
    Phase phase,
    long permitId,
    boolean cancelRequested,
    String detail,
    @Nullable String libDirectory,
    @Nullable Decommission decommission) {

  /** Tells a cancellation what to reverse, and a recommission from a request that was lost. */
  public enum Decommission {
    /** This task has requested it, with an unknown outcome. */
    REQUESTED,
    STARTED_BY_TASK,
    STARTED_EARLIER
  }

  /**
   * Phases only advance. The node is kept down while its task is {@code STOPPING}. A task with a
   * permit enters that phase once the process has exited.
   */
  public enum Phase {
    DECOMMISSIONING,
    AWAITING_PERMIT,
    STOPPING,
    RECOVERING,
    COMPLETED,
    CANCELLED;

    boolean hasStoppedNode() {
      return this == STOPPING || this == RECOVERING;
    }

    public boolean isFinal() {
      return this == COMPLETED || this == CANCELLED;
    }
  }

  /** Its id is negative, so that it differs from those of all recorded tasks. */
  static Task createUnrecordedRestart(String requestId, PermitInfo permit) {
    return new Task(
        -permit.permitId(),
        requestId,
        Disruption.ofRestart(permit.nodeId()),
        Phase.AWAITING_PERMIT,
        permit.permitId(),
        false,
        "",
        null,
        null);
  }

  Task withPhase(Phase newPhase) {
    return new Task(
        taskId,
        requestId,
        disruption,
        newPhase,
        permitId,
        cancelRequested,
        newPhase == Phase.CANCELLED ? detail : "",
        libDirectory,
        decommission);
  }

  Task withPermitId(long newPermitId) {
    return new Task(
        taskId,
        requestId,
        disruption,
        phase,
        newPermitId,
        cancelRequested,
        detail,
        libDirectory,
        decommission);
  }

  Task withDetail(String newDetail) {
    return new Task(
        taskId,
        requestId,
        disruption,
        phase,
        permitId,
        cancelRequested,
        newDetail,
        libDirectory,
        decommission);
  }

  Task withCancelRequested() {
    return new Task(
        taskId, requestId, disruption, phase, permitId, true, detail, libDirectory, decommission);
  }

  Task withDecommission(Decommission newDecommission) {
    return new Task(
        taskId,
        requestId,
        disruption,
        phase,
        permitId,
        cancelRequested,
        detail,
        libDirectory,
        newDecommission);
  }
}

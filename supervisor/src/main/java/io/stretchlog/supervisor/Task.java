package io.stretchlog.supervisor;

/**
 * The persisted progress of one {@link Disruption}.
 *
 * @param requestId the request that caused it; shared by all tasks of a rolling restart
 * @param permitId 0 until the controller has recorded a request
 * @param detail what it waits for, or why it was cancelled
 */
public record Task(
    long taskId,
    String requestId,
    Disruption disruption,
    Phase phase,
    long permitId,
    boolean cancelRequested,
    String detail) {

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

  Task withPhase(Phase newPhase) {
    return new Task(
        taskId,
        requestId,
        disruption,
        newPhase,
        permitId,
        cancelRequested,
        newPhase == Phase.CANCELLED ? detail : "");
  }

  Task withPermitId(long newPermitId) {
    return new Task(taskId, requestId, disruption, phase, newPermitId, cancelRequested, detail);
  }

  Task withDetail(String newDetail) {
    return new Task(taskId, requestId, disruption, phase, permitId, cancelRequested, newDetail);
  }

  Task withCancelRequested() {
    return new Task(taskId, requestId, disruption, phase, permitId, true, detail);
  }
}

package io.stretchlog.metadata;

/**
 * A request to stop one process, and the controller's decision on it.
 *
 * @param incarnation the process that may stop
 * @param wipesDisk whether the node will return without its data
 * @param isRestart whether the region's supervisor is to restart the node; otherwise the requester
 *     stops it
 * @param rollingRestartId the rolling restart that the request belongs to, or 0
 * @param isExempt whether the last check skipped the gate, because the process was dead or hung
 */
public record Permit(
    long permitId,
    int nodeId,
    String region,
    long incarnation,
    State state,
    boolean wipesDisk,
    boolean isRestart,
    long rollingRestartId,
    String reason,
    long requestTimeMillis,
    boolean isExempt) {

  /** The ordinals are part of the disk and peer formats. */
  public enum State {
    /** Recorded; the gate has not passed. */
    WAITING,
    /** The gate passed once; the node hands over its leaders and clients. */
    DRAINING,
    /** The gate passed again after the drain. */
    GRANTED,
    /** The last check before the stop passed. The permit can no longer be withdrawn. */
    STOPPING,
    /** A new incarnation has registered and is not in sync yet. */
    RECOVERING,
    /** Withdrawn after the grant; the incarnation has not yet confirmed that it will not stop. */
    WITHDRAWING,
    /** Final: the new incarnation is in sync. */
    RELEASED,
    /** Final: the node did not stop under this permit. */
    WITHDRAWN;

    public boolean isFinal() {
      return this == RELEASED || this == WITHDRAWN;
    }

    /** Returns whether the gate counts the node as down. */
    public boolean isActive() {
      return this != WAITING && !isFinal();
    }

    /** Returns whether the named incarnation must hand over its leaders and clients. */
    public boolean requiresDrain() {
      return this == DRAINING || this == GRANTED || this == STOPPING;
    }
  }

  /** Returns whether the process, if it runs, must pass the gate once more before it stops. */
  public boolean needsLastCheck() {
    return state == State.GRANTED || (state == State.STOPPING && isExempt);
  }

  public Permit withState(State newState) {
    return copyWith(incarnation, newState, isExempt);
  }

  public Permit withIncarnation(long newIncarnation) {
    return copyWith(newIncarnation, state, isExempt);
  }

  public Permit withExemption(boolean newIsExempt) {
    return copyWith(incarnation, state, newIsExempt);
  }

  private Permit copyWith(long newIncarnation, State newState, boolean newIsExempt) {
    return new Permit(
        permitId,
        nodeId,
        region,
        newIncarnation,
        newState,
        wipesDisk,
        isRestart,
        rollingRestartId,
        reason,
        requestTimeMillis,
        newIsExempt);
  }
}

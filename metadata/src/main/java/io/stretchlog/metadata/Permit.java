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
 * @param isExpired whether it was withdrawn because its requester did not renew the lease
 * @param replacesConfirmed whether it has replaced a confirmed permit, whose requester may still
 *     kill the process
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
    boolean isExempt,
    boolean isExpired,
    boolean replacesConfirmed) {
  /** The reason of a permit that a process has requested for itself. */
  public static final String SIGTERM_REASON = "SIGTERM";

  /** The ordinals are part of the disk and peer formats. */
  public enum State {
    /** Recorded; the gate has not passed. */
    WAITING,
    /** The gate passed once; the node hands over its leaders and clients. */
    DRAINING,
    /** The gate passed again after the drain. */
    GRANTED,
    /** A last check has passed, so the process may be stopped at any time. */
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

    public boolean isUngranted() {
      return this == WAITING || this == DRAINING;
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

  /** Returns the reason of the controller's permit under which all of {@code region} stops. */
  public static String formatRegionStopReason(String region) {
    return "stop of region " + region;
  }

  /** Returns whether the permit has been granted, and its process may still stop under it. */
  public boolean needsLastCheck() {
    return state == State.GRANTED || state == State.STOPPING || state == State.WITHDRAWING;
  }

  public Permit withState(State newState) {
    return copyWith(incarnation, newState, isExempt, isExpired);
  }

  public Permit withIncarnation(long newIncarnation) {
    return copyWith(newIncarnation, state, isExempt, isExpired);
  }

  public Permit withExemption(boolean newIsExempt) {
    return copyWith(incarnation, state, newIsExempt, isExpired);
  }

  public Permit withExpiry() {
    return copyWith(incarnation, state, isExempt, true);
  }

  private Permit copyWith(
      long newIncarnation, State newState, boolean newIsExempt, boolean newIsExpired) {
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
        newIsExempt,
        newIsExpired,
        replacesConfirmed);
  }
}

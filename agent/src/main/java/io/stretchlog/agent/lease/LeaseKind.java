package io.stretchlog.agent.lease;

import java.util.concurrent.TimeUnit;

/** The two leases of a broker, and the grants that each needs. See docs/leases.md. */
public enum LeaseKind {
  /** Needed, together with {@link #WRITE}, to serve clients. */
  READ(5_000, 2, 1),
  /** Needed to acknowledge writes. It outlasts the restart of a broker. */
  WRITE(60_000, 1, 2);

  /** How much slower than a grantor's clock both clocks of the holder may run. */
  private static final int CLOCK_DRIFT_PERCENT = 2;

  private final long durationMillis;
  private final int controllerCount;
  private final int otherRegionCount;

  LeaseKind(long durationMillis, int controllerCount, int otherRegionCount) {
    this.durationMillis = durationMillis;
    this.controllerCount = controllerCount;
    this.otherRegionCount = otherRegionCount;
  }

  /** Returns how long the holder uses a grant, from the sending of its request. */
  public long getDurationMillis() {
    return durationMillis;
  }

  /** Returns the age at which a grantor can rely on the expiry of its grant. */
  public long getExpiryAgeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(durationMillis) * (100 + CLOCK_DRIFT_PERCENT) / 100;
  }

  /**
   * Returns whether the grants of {@code grantingControllerCount} controllers, or of brokers in
   * {@code grantingRegionCount} regions other than the holder's, suffice.
   */
  public boolean isQuorum(long grantingControllerCount, long grantingRegionCount) {
    return grantingControllerCount >= controllerCount || grantingRegionCount >= otherRegionCount;
  }
}

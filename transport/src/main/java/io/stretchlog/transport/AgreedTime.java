package io.stretchlog.transport;

/** Wall-clock time that the wrong clocks of one region cannot move. */
public interface AgreedTime {
  /** Returns the time with which to stamp and check batches. */
  long getTimeMillis();

  /**
   * Returns whether the regions agree on the time, and {@code timeMillis} is that time. Otherwise
   * {@link #getTimeMillis} may have returned one region's wrong clock.
   */
  boolean isAgreedTime(long timeMillis);
}

package io.stretchlog.storage.api;

/** The limit of a buffer or cache, which a broker lowers while its heap is short. Thread-safe. */
public interface AdjustableLimit {
  /** Returns the configured limit, which is also the initial one. */
  long getMaxBytes();

  long getUsedBytes();

  /** {@code limitBytes} is positive and at most {@link #getMaxBytes}. The excess ends gradually. */
  void setLimitBytes(long limitBytes);
}

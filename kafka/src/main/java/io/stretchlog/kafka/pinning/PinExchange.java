package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.pinning.proto.PinUpdate;
import java.util.Map;

/** Shares the keys of pinned producers within a region. Used on one loop. */
public interface PinExchange {
  /** Returns whether all brokers of the cluster take part. Thread-safe. */
  boolean isEnabled();

  /** Runs {@code task} once each responsive broker of the region knows {@code clientKey}. */
  void announceKey(long clientKey, Runnable task);

  /** Reverts one call of {@link #announceKey}. */
  void withdrawKey(long clientKey);

  /** Publishes this broker's {@code mode}, and optionally renews its lease at the others. */
  void publishMode(PinUpdate.Mode mode, boolean renewsLease);

  /**
   * Returns what the region's brokers have published, this one included, by node id. Thread-safe.
   */
  Map<Integer, BrokerPins> getPinsByNodeId();
}

package io.stretchlog.coordinator;

import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Tells whether one member has stopped sending heartbeats. A classic member does not send its
 * interval, so it is measured, in the ticks of {@link ImpairedRegions}.
 */
final class MemberSilence {
  /** Two default intervals of the classic protocol, and a margin. */
  private static final long MIN_TIMEOUT_MILLIS = 7_000;

  private static final long MARGIN_MILLIS = 1_000;

  /** A retry can follow a heartbeat at once, so a single interval says nothing. */
  private static final int MIN_HEARTBEAT_COUNT = 4;

  private long silentMillis;
  private long maxIntervalMillis;
  private long heartbeatCount;
  private int openCallCount;

  /** A member sends no heartbeats while it waits for a join or sync. */
  void recordCall(ShardCall call) {
    ApiKeys api = ApiKeys.forId(call.getRequest().getApiKey());
    if (api == ApiKeys.HEARTBEAT || api == ApiKeys.CONSUMER_GROUP_HEARTBEAT) {
      heartbeatCount++;
      maxIntervalMillis = Math.max(maxIntervalMillis, silentMillis);
    }
    silentMillis = 0;
    if (!call.isComplete()) {
      openCallCount++;
      call.addCompletionListener(_ -> openCallCount--);
    }
  }

  void countTick() {
    if (openCallCount == 0) {
      silentMillis += ImpairedRegions.TICK_MILLIS;
    }
  }

  /** Until the interval is known, it is taken for a third of {@code sessionTimeoutMillis}. */
  boolean isSilent(int sessionTimeoutMillis) {
    long timeoutMillis =
        heartbeatCount < MIN_HEARTBEAT_COUNT ? sessionTimeoutMillis / 3 : 2 * maxIntervalMillis;
    return silentMillis >= Math.max(MIN_TIMEOUT_MILLIS, timeoutMillis + MARGIN_MILLIS);
  }
}

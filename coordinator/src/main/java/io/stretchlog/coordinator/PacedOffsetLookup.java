package io.stretchlog.coordinator;

import io.stretchlog.partition.OffsetResult;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Limits the rate of a broker's lookups. Equal ones that wait are sent once, so each result is
 * still newer than its call. A limit on those in flight would let unavailable partitions block all
 * others.
 */
final class PacedOffsetLookup implements OffsetLookup {
  private static final long PERIOD_MILLIS = 50;
  private static final int MAX_COUNT_PER_PERIOD = 500;

  private record Query(long raftGroupId, long timestamp) {}

  private final EventLoop loop;
  private final OffsetLookup target;
  private final SequencedMap<Query, List<Consumer<OffsetResult>>> callbacksByQuery =
      new LinkedHashMap<>();
  private int periodLookupCount;

  PacedOffsetLookup(EventLoop loop, OffsetLookup target) {
    this.loop = loop;
    this.target = target;
  }

  @Override
  public void listOffset(long raftGroupId, long timestamp, Consumer<OffsetResult> callback) {
    callbacksByQuery
        .computeIfAbsent(new Query(raftGroupId, timestamp), _ -> new ArrayList<>())
        .add(callback);
    sendQueries();
  }

  private void sendQueries() {
    while (periodLookupCount < MAX_COUNT_PER_PERIOD && !callbacksByQuery.isEmpty()) {
      if (periodLookupCount++ == 0) {
        loop.scheduleMillis(PERIOD_MILLIS, this::endPeriod);
      }
      var entry = callbacksByQuery.pollFirstEntry();
      target.listOffset(
          entry.getKey().raftGroupId(),
          entry.getKey().timestamp(),
          result -> entry.getValue().forEach(callback -> callback.accept(result)));
    }
  }

  private void endPeriod() {
    periodLookupCount = 0;
    sendQueries();
  }
}

package io.stretchlog.broker;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/** Turns cumulative counters into their rates over the last few reports, for the status page. */
final class TrafficWindow {
  static final int INTERVAL_COUNT = 5;

  private record Sample(long timeNanos, Map<String, Long> totals) {}

  private final Deque<Sample> samples = new ArrayDeque<>();

  /** The growth of each counter within {@code durationNanos}. */
  record Increase(long durationNanos, Map<String, Long> amounts) {
    long getAmount(String name) {
      return amounts.getOrDefault(name, 0L);
    }

    long computeRatePerSecond(String name) {
      return Math.round(computeExactRatePerSecond(name));
    }

    double computeExactRatePerSecond(String name) {
      return durationNanos == 0 ? 0 : getAmount(name) * 1e9 / durationNanos;
    }
  }

  /** Adds the current {@code totals}, and returns their growth since the oldest retained sample. */
  Increase addSample(long nowNanos, Map<String, Long> totals) {
    samples.addLast(new Sample(nowNanos, totals));
    Sample oldest = samples.size() > INTERVAL_COUNT ? samples.removeFirst() : samples.getFirst();
    Map<String, Long> amounts = new HashMap<>();
    totals.forEach(
        (name, total) -> amounts.put(name, total - oldest.totals().getOrDefault(name, 0L)));
    return new Increase(nowNanos - oldest.timeNanos(), amounts);
  }
}

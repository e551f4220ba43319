package io.stretchlog.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;

/** Counts durations in fixed buckets. Thread-safe. */
public final class LatencyHistogram {
  private final String name;
  private final String help;
  private final long[] upperBoundsNanos;

  /** Not cumulative. The last element counts the durations above every bound. */
  private final long[] counts;

  private double totalNanos;

  /** {@code upperBoundsMillis} are inclusive and ascending. */
  public LatencyHistogram(String name, String help, double... upperBoundsMillis) {
    this.name = name;
    this.help = help;
    upperBoundsNanos =
        Arrays.stream(upperBoundsMillis).mapToLong(millis -> Math.round(millis * 1e6)).toArray();
    counts = new long[upperBoundsNanos.length + 1];
  }

  public synchronized void recordNanos(long durationNanos) {
    int index = Arrays.binarySearch(upperBoundsNanos, durationNanos);
    counts[index < 0 ? -index - 1 : index]++;
    totalNanos += (double) durationNanos;
  }

  /** Returns one count per bound, and a last one for the longer durations. */
  public synchronized long[] copyCounts() {
    return counts.clone();
  }

  synchronized HistogramSnapshot createSnapshot(Labels labels) {
    double[] upperBoundsSeconds = new double[counts.length];
    Arrays.setAll(
        upperBoundsSeconds,
        index ->
            index < upperBoundsNanos.length
                ? upperBoundsNanos[index] / 1e9
                : Double.POSITIVE_INFINITY);
    return HistogramSnapshot.builder()
        .name(MetricWriter.PREFIX + name)
        .help(help)
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBoundsSeconds, counts))
                .sum(totalNanos / 1e9)
                .labels(labels)
                .build())
        .build();
  }
}

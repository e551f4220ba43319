package io.stretchlog.monitoring;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import java.util.Arrays;
import java.util.concurrent.atomic.DoubleAdder;
import java.util.concurrent.atomic.LongAdder;

/** Counts durations in fixed buckets. Thread-safe. */
public final class LatencyHistogram {
  private final String name;
  private final String help;
  private final long[] upperBoundsNanos;

  /** Not cumulative. The last element counts the durations above every bound. */
  private final LongAdder[] counts;

  private final DoubleAdder totalNanos = new DoubleAdder();

  /** {@code upperBoundsMillis} are inclusive and ascending. */
  public LatencyHistogram(String name, String help, double... upperBoundsMillis) {
    this.name = name;
    this.help = help;
    upperBoundsNanos =
        Arrays.stream(upperBoundsMillis).mapToLong(millis -> Math.round(millis * 1e6)).toArray();
    counts = new LongAdder[upperBoundsNanos.length + 1];
    Arrays.setAll(counts, _ -> new LongAdder());
  }

  public void recordNanos(long durationNanos) {
    int index = Arrays.binarySearch(upperBoundsNanos, durationNanos);
    counts[index < 0 ? -index - 1 : index].increment();
    totalNanos.add((double) durationNanos);
  }

  /** Returns one count per bound, and a last one for the longer durations. */
  public long[] copyCounts() {
    return Arrays.stream(counts).mapToLong(LongAdder::sum).toArray();
  }

  /** Returns the upper bound of bucket {@code index}; for the last bucket, its lower bound. */
  public long getBoundNanos(int index) {
    return upperBoundsNanos[Math.min(index, upperBoundsNanos.length - 1)];
  }

  String getName() {
    return name;
  }

  String getHelp() {
    return help;
  }

  HistogramDataPointSnapshot createDataPoint(Labels labels) {
    double[] upperBoundsSeconds = new double[counts.length];
    Arrays.setAll(
        upperBoundsSeconds,
        index ->
            index < upperBoundsNanos.length
                ? upperBoundsNanos[index] / 1e9
                : Double.POSITIVE_INFINITY);
    return HistogramDataPointSnapshot.builder()
        .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBoundsSeconds, copyCounts()))
        .sum(totalNanos.sum() / 1e9)
        .labels(labels)
        .build();
  }
}

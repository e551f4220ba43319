package io.stretchlog.monitoring;

import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.Map;

/**
 * Accumulates the samples of one scrape. Names get the prefix {@code stretchlog_}, and counters the
 * suffix {@code _total}. {@code labels} alternates names and values; a value must come from a
 * bounded set. Only a gauge may name a topic or group, in the labels that {@link HiddenNames}
 * knows.
 */
public final class MetricWriter {
  static final String PREFIX = "stretchlog_";

  private final Labels nodeLabels;
  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();
  private final MetricSnapshots.Builder snapshots = MetricSnapshots.builder();

  MetricWriter(Labels nodeLabels) {
    this.nodeLabels = nodeLabels;
  }

  public void addGauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, key -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(nodeLabels.merge(Labels.of(labels)))
                .build());
  }

  /** Adds a gauge that is 1 or 0. */
  public void addFlag(String name, String help, boolean value, String... labels) {
    addGauge(name, help, value ? 1 : 0, labels);
  }

  public void addCounter(String name, String help, double value, String... labels) {
    counters
        .computeIfAbsent(name, key -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .value(value)
                .labels(nodeLabels.merge(Labels.of(labels)))
                .build());
  }

  public void addHistogram(LatencyHistogram histogram, String... labels) {
    histograms
        .computeIfAbsent(
            histogram.getName(),
            name -> HistogramSnapshot.builder().name(PREFIX + name).help(histogram.getHelp()))
        .dataPoint(histogram.createDataPoint(nodeLabels.merge(Labels.of(labels))));
  }

  MetricSnapshots buildSnapshots() {
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
    histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
    return snapshots.build();
  }
}

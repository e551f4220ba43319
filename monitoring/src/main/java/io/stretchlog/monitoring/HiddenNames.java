package io.stretchlog.monitoring;

import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Removes the names of topics and groups from a scrape, and keeps the values that alerts need. */
final class HiddenNames {
  private static final Set<String> NAME_LABELS = Set.of("topic", "group");
  private static final String HIDDEN_NAME = "(hidden)";

  private HiddenNames() {}

  /** Replaces the series of a gauge that differ only in a name by their maximum. */
  static MetricSnapshots hideNames(MetricSnapshots snapshots) {
    return new MetricSnapshots(
        snapshots.stream()
            .map(metric -> metric instanceof GaugeSnapshot gauge ? mergeSeries(gauge) : metric)
            .toList());
  }

  private static MetricSnapshot mergeSeries(GaugeSnapshot gauge) {
    Map<Labels, Double> maximums = new HashMap<>();
    gauge
        .getDataPoints()
        .forEach(
            point -> maximums.merge(replaceNames(point.getLabels()), point.getValue(), Math::max));
    return new GaugeSnapshot(
        gauge.getMetadata(),
        maximums.entrySet().stream()
            .map(entry ->
                GaugeDataPointSnapshot.builder()
                    .labels(entry.getKey())
                    .value(entry.getValue())
                    .build())
            .toList());
  }

  private static Labels replaceNames(Labels labels) {
    Labels.Builder replaced = Labels.builder();
    labels.forEach(label ->
        replaced.label(
            label.getName(),
            NAME_LABELS.contains(label.getName()) ? HIDDEN_NAME : label.getValue()));
    return replaced.build();
  }
}

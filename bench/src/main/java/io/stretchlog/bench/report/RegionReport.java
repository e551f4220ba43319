package io.stretchlog.bench.report;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.stretchlog.bench.load.LatencySeries;
import io.stretchlog.bench.load.Metrics;
import io.stretchlog.bench.load.ShardOutput;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/**
 * The merged measurements of the shards of one region, or of all.
 *
 * @param maxFirstDeliveryMs by the region of the producer
 * @param timelines by series, one row of {@link Report#TIMELINE_COLUMNS} per second
 */
public record RegionReport(
    Map<String, Percentiles> latencyMs,
    Map<String, Double> maxFirstDeliveryMs,
    Map<String, Long> counters,
    Map<String, Long> errors,
    Map<String, String> firstErrorMessages,
    @JsonIgnore Map<String, List<List<Number>>> timelines,
    @JsonIgnore Map<String, List<LatencySeries.Encoded>> seriesByName) {

  static RegionReport mergeOutputs(List<ShardOutput> outputs) {
    RegionReport report =
        new RegionReport(
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>(),
            new TreeMap<>());
    Map<String, List<LatencySeries.Encoded>> seriesByName = report.seriesByName;
    for (ShardOutput output : outputs) {
      output.counters().forEach((name, count) -> report.counters.merge(name, count, Long::sum));
      output.errors().forEach((name, count) -> report.errors.merge(name, count, Long::sum));
      output.firstErrorMessages().forEach(report.firstErrorMessages::putIfAbsent);
      output
          .maxFirstDeliveryMicros()
          .forEach((source, seconds) ->
              report.maxFirstDeliveryMs.merge(
                  source, Percentiles.toMillis(Collections.max(seconds.values())), Math::max));
      output
          .series()
          .forEach((name, series) -> {
            seriesByName.computeIfAbsent(name, key -> new ArrayList<>()).add(series);
            if (name.startsWith(Metrics.END_TO_END_FROM)) {
              seriesByName
                  .computeIfAbsent(Metrics.END_TO_END, key -> new ArrayList<>())
                  .add(series);
            }
          });
    }
    seriesByName.forEach((name, series) -> {
      report.latencyMs.put(
          name, mergeHistograms(series.stream().map(LatencySeries.Encoded::window).toList()));
      report.timelines.put(name, buildTimeline(series));
    });
    return report;
  }

  public Percentiles getLatency(String seriesName) {
    return latencyMs.getOrDefault(seriesName, Percentiles.EMPTY);
  }

  /** Returns the latency of what started from {@code startSecond} to before {@code endSecond}. */
  Percentiles mergeSeconds(String seriesName, int startSecond, int endSecond) {
    List<byte[]> histograms =
        seriesByName.getOrDefault(seriesName, List.of()).stream()
            .flatMap(series -> series.seconds().entrySet().stream())
            .filter(second -> second.getKey() >= startSecond && second.getKey() < endSecond)
            .map(Map.Entry::getValue)
            .toList();
    return histograms.isEmpty() ? Percentiles.EMPTY : mergeHistograms(histograms);
  }

  public long getCounter(String name) {
    return counters.getOrDefault(name, 0L);
  }

  /** Returns how many messages of the measured window failed, timed out or were never sent. */
  public long countFailedSends() {
    return getCounter(Metrics.OFFERED) - getCounter(Metrics.ACKNOWLEDGED_OF_OFFERED);
  }

  private static List<List<Number>> buildTimeline(List<LatencySeries.Encoded> series) {
    Map<Integer, List<byte[]>> histogramsBySecond = new TreeMap<>();
    series.forEach(item ->
        item.seconds()
            .forEach((second, bytes) ->
                histogramsBySecond.computeIfAbsent(second, key -> new ArrayList<>()).add(bytes)));
    List<List<Number>> rows = new ArrayList<>();
    histogramsBySecond.forEach((second, histograms) -> {
      Percentiles latency = mergeHistograms(histograms);
      rows.add(List.of(second, latency.count(), latency.p50(), latency.p99(), latency.max()));
    });
    return rows;
  }

  private static Percentiles mergeHistograms(List<byte[]> encoded) {
    Histogram sum = LatencySeries.decodeHistogram(encoded.getFirst());
    encoded.stream().skip(1).map(LatencySeries::decodeHistogram).forEach(sum::add);
    return Percentiles.ofHistogram(sum);
  }
}

package io.stretchlog.controller.inspection;

import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.StageLatency.Bucket;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Merges the latency histograms of each region's brokers. */
public final class StageLatencies {
  private record StageKey(Wire.StageLatency.Stage stage, String peerRegion) {}

  private StageLatencies() {}

  /** Omits the regions from which no broker reports. */
  public static LatencyInfo describeLatency(
      MetadataImage image, Map<Integer, Wire.NodeReport> reports) {
    List<LatencyInfo.Stage> stages = new ArrayList<>();
    for (String region : image.getRegions()) {
      Map<StageKey, Map<Integer, Wire.StageLatency>> latencies =
          new TreeMap<>(Comparator.comparing(StageKey::stage).thenComparing(StageKey::peerRegion));
      for (Node broker : image.getBrokers(region)) {
        reports
            .getOrDefault(broker.nodeId(), Wire.NodeReport.getDefaultInstance())
            .getLatenciesList()
            .forEach(latency ->
                latencies
                    .computeIfAbsent(
                        new StageKey(latency.getStage(), latency.getPeerRegion()),
                        _ -> new TreeMap<>())
                    .put(broker.nodeId(), latency));
      }
      latencies.forEach((key, byBrokerId) -> stages.add(describeStage(region, key, byBrokerId)));
    }
    return new LatencyInfo(stages);
  }

  private static LatencyInfo.Stage describeStage(
      String region, StageKey key, Map<Integer, Wire.StageLatency> latenciesByBrokerId) {
    Collection<Wire.StageLatency> latencies = latenciesByBrokerId.values();
    List<Bucket> buckets =
        latencies.stream().flatMap(latency -> latency.getBucketsList().stream()).toList();
    boolean isLink = key.stage() == Wire.StageLatency.Stage.LINK;
    return new LatencyInfo.Stage(
        region,
        key.stage().name().toLowerCase(Locale.ROOT),
        isLink ? key.peerRegion() : null,
        countSamples(buckets),
        buckets.isEmpty() ? null : computeQuantileMillis(buckets, 0.5),
        buckets.isEmpty() ? null : computeQuantileMillis(buckets, 0.99),
        findSlowestBrokerId(latenciesByBrokerId),
        isLink
            ? latencies.stream().mapToDouble(Wire.StageLatency::getRetransmissionsPerSecond).sum()
            : null);
  }

  private static @Nullable Integer findSlowestBrokerId(
      Map<Integer, Wire.StageLatency> latenciesByBrokerId) {
    return latenciesByBrokerId.entrySet().stream()
        .filter(entry -> entry.getValue().getBucketsCount() > 0)
        .max(
            Comparator.comparingDouble(
                entry -> computeQuantileMillis(entry.getValue().getBucketsList(), 0.99)))
        .map(Map.Entry::getKey)
        .orElse(null);
  }

  /** Interpolates within a bucket. {@code buckets} is not empty, and may repeat bounds. */
  private static double computeQuantileMillis(List<Bucket> buckets, double quantile) {
    Map<Long, Bucket> merged = new TreeMap<>();
    buckets.forEach(bucket ->
        merged.merge(
            bucket.getLowerMicros(),
            bucket,
            (first, second) ->
                first.toBuilder().setCount(first.getCount() + second.getCount()).build()));
    double rank = quantile * (double) countSamples(buckets);
    double micros = 0;
    for (Bucket bucket : merged.values()) {
      if (rank > 0) {
        double share = Math.min(1, rank / (double) bucket.getCount());
        micros =
            (1 - share) * (double) bucket.getLowerMicros()
                + share * (double) bucket.getUpperMicros();
        rank -= (double) bucket.getCount();
      }
    }
    return micros / 1000;
  }

  private static long countSamples(List<Bucket> buckets) {
    return buckets.stream().mapToLong(Bucket::getCount).sum();
  }
}

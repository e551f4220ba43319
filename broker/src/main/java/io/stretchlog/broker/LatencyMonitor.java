package io.stretchlog.broker;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.StageLatency.Stage;
import io.stretchlog.monitoring.LatencyHistogram;
import io.stretchlog.monitoring.MetricWriter;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures the stages of a broker's writes, for its metrics and its reports. Create and use it on
 * the core loop. See journal/latency-stages.md.
 */
final class LatencyMonitor {
  /** Dense around the round trips between regions, where a healthy cluster's percentiles lie. */
  private static final double[] WAN_BOUNDS_MILLIS = {
    2, 5, 10, 15, 20, 22, 25, 27, 30, 32, 35, 37, 40, 42, 45, 47, 50, 52, 55, 60, 65, 70, 75, 85,
    100, 125, 150, 200, 250, 350, 500, 750, 1000, 2500, 5000
  };

  private static final double[] QUEUE_BOUNDS_MILLIS = {
    0.1, 0.5, 1, 2, 5, 10, 20, 50, 100, 250, 500, 1000, 2500, 5000, 10_000
  };

  private static final String RETRANSMISSIONS = "retransmissions";

  private final Transport transport;
  private final Series queue;
  private final Series commit;
  private final Series disk;
  private final Map<String, Series> linksByRegion = new TreeMap<>();

  LatencyMonitor(Transport transport, LatencyHistogram walLatency) {
    this.transport = transport;
    disk = new Series(Stage.DISK, walLatency);
    queue =
        new Series(
            Stage.QUEUE,
            new LatencyHistogram(
                "produce_queue_duration_seconds",
                "Time from the arrival of a Produce request to its start.",
                QUEUE_BOUNDS_MILLIS));
    commit =
        new Series(
            Stage.COMMIT,
            new LatencyHistogram(
                "produce_duration_seconds",
                "Time from the start of a successful Produce request to its acknowledgement.",
                WAN_BOUNDS_MILLIS));
  }

  LatencyHistogram getQueueLatency() {
    return queue.histogram;
  }

  LatencyHistogram getCommitLatency() {
    return commit.histogram;
  }

  void recordRoundTrip(NodeInfo peer, long durationNanos) {
    Series link = findLink(peer);
    if (link != null) {
      link.histogram.recordNanos(durationNanos);
    }
  }

  void writeMetrics(MetricWriter writer) {
    writer.addHistogram(queue.histogram);
    writer.addHistogram(commit.histogram);
    linksByRegion.forEach((region, link) -> {
      writer.addHistogram(link.histogram, "to_region", region);
      writer.addCounter(
          "link_retransmitted_segments",
          "TCP segments of replication that were sent again.",
          link.retransmissionCount,
          "to_region",
          region);
    });
  }

  /** Reports buckets instead of percentiles, because percentiles of brokers cannot be merged. */
  void extendReport(Wire.NodeReport.Builder report, long nowNanos) {
    for (NodeInfo peer : transport.getPeers()) {
      Series link = findLink(peer);
      if (link != null) {
        link.retransmissionCount += transport.pollRetransmissionCount(peer.nodeId());
      }
    }
    report
        .addLatencies(queue.sampleWindow(nowNanos))
        .addLatencies(commit.sampleWindow(nowNanos))
        .addLatencies(disk.sampleWindow(nowNanos));
    linksByRegion.forEach(
        (region, link) -> report.addLatencies(link.sampleWindow(nowNanos).setPeerRegion(region)));
  }

  /** Returns null for a peer of this region. */
  private @Nullable Series findLink(NodeInfo peer) {
    if (peer.region().equals(transport.getLocalNode().region())) {
      return null;
    }
    return linksByRegion.computeIfAbsent(
        peer.region(),
        _ ->
            new Series(
                Stage.LINK,
                new LatencyHistogram(
                    "link_probe_duration_seconds",
                    "Round trip of the probes that queue behind replicated data.",
                    WAN_BOUNDS_MILLIS)));
  }

  private static final class Series {
    final Stage stage;
    final LatencyHistogram histogram;
    final TrafficWindow window = new TrafficWindow();
    long retransmissionCount;

    Series(Stage stage, LatencyHistogram histogram) {
      this.stage = stage;
      this.histogram = histogram;
    }

    Wire.StageLatency.Builder sampleWindow(long nowNanos) {
      long[] counts = histogram.copyCounts();
      Map<String, Long> totals = new HashMap<>(Map.of(RETRANSMISSIONS, retransmissionCount));
      IntStream.range(0, counts.length)
          .filter(index -> counts[index] > 0)
          .forEach(index -> totals.put(Integer.toString(index), counts[index]));
      TrafficWindow.Increase increase = window.addSample(nowNanos, totals);
      Wire.StageLatency.Builder latency =
          Wire.StageLatency.newBuilder()
              .setStage(stage)
              .setRetransmissionsPerSecond(increase.computeExactRatePerSecond(RETRANSMISSIONS));
      for (int index = 0; index < counts.length; index++) {
        long count = increase.getAmount(Integer.toString(index));
        if (count > 0) {
          latency
              .addBucketsBuilder()
              .setLowerMicros(index == 0 ? 0 : getBoundMicros(index - 1))
              .setUpperMicros(getBoundMicros(index))
              .setCount(count);
        }
      }
      return latency;
    }

    private long getBoundMicros(int index) {
      return TimeUnit.NANOSECONDS.toMicros(histogram.getBoundNanos(index));
    }
  }
}

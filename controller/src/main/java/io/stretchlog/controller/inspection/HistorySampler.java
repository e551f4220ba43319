package io.stretchlog.controller.inspection;

import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.admin.StatusHistory;
import io.stretchlog.admin.StatusHistory.RegionSample;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Keeps the last hour of the status page's charts in this controller's memory. */
public final class HistorySampler {
  /** Equals the window of the brokers' reports, so that the samples cover all traffic. */
  private static final long INTERVAL_MILLIS = 5_000;

  private static final long MAX_SAMPLE_COUNT = TimeUnit.HOURS.toMillis(1) / INTERVAL_MILLIS;

  private final EventLoop loop;
  private final Supplier<MetadataImage> imageSupplier;
  private final Supplier<Map<Integer, Wire.NodeReport>> reportsSupplier;
  private final Deque<StatusHistory.Sample> samples = new ArrayDeque<>();

  public HistorySampler(
      EventLoop loop,
      Supplier<MetadataImage> imageSupplier,
      Supplier<Map<Integer, Wire.NodeReport>> reportsSupplier) {
    this.loop = loop;
    this.imageSupplier = imageSupplier;
    this.reportsSupplier = reportsSupplier;
  }

  public void start() {
    loop.scheduleMillis(INTERVAL_MILLIS, this::addSample);
  }

  public StatusHistory getHistory() {
    return new StatusHistory(loop.currentTimeMillis(), List.copyOf(samples));
  }

  /** Adds the samples of another controller that precede this one's. */
  public void prependSamples(StatusHistory history) {
    long clockOffsetMillis = loop.currentTimeMillis() - history.nowMillis();
    for (StatusHistory.Sample sample : history.samples().reversed()) {
      long timeMillis = sample.timeMillis() + clockOffsetMillis;
      if (samples.size() < MAX_SAMPLE_COUNT
          && (samples.isEmpty() || timeMillis < samples.getFirst().timeMillis())) {
        samples.addFirst(new StatusHistory.Sample(timeMillis, sample.regions()));
      }
    }
  }

  private void addSample() {
    start();
    MetadataImage image = imageSupplier.get();
    Map<Integer, Wire.NodeReport> reports = reportsSupplier.get();
    LatencyInfo latency = StageLatencies.describeLatency(image, reports);
    samples.add(
        new StatusHistory.Sample(
            loop.currentTimeMillis(),
            image.getRegions().stream()
                .map(region -> sampleRegion(image, reports, latency, region))
                .toList()));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.remove();
    }
  }

  private static RegionSample sampleRegion(
      MetadataImage image,
      Map<Integer, Wire.NodeReport> reports,
      LatencyInfo latency,
      String region) {
    return new RegionSample(
        region,
        image.getBrokers(region).stream()
            .map(broker -> reports.get(broker.nodeId()))
            .filter(Objects::nonNull)
            .map(report -> report.getCountersOrDefault("producedRecordsPerSecond", 0))
            .reduce(Long::sum)
            .orElse(null),
        latency.stages().stream()
            .filter(stage -> stage.region().equals(region) && stage.stage().equals("commit"))
            .findFirst()
            .map(LatencyInfo.Stage::p99Millis)
            .orElse(null));
  }
}

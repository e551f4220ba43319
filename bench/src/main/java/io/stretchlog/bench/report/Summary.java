package io.stretchlog.bench.report;

import io.stretchlog.bench.load.Metrics;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The headline figures of a run. A region survives if it was never isolated. The percentiles are
 * those of the worst surviving region, and deliveries count only between surviving regions.
 *
 * @param failedSends in surviving regions; each counts as an infinite wait, and is not in {@code
 *     ackMs}
 * @param maxFirstDeliveryMs like the maximum of {@code endToEndMs}, without known redeliveries
 * @param maxReturnedAckMs the longest wait of a region's writes from 15 s after its return
 * @param returnedFailedSends the failures among those writes
 */
public record Summary(
    long offeredPerSecond,
    long acksPerSecond,
    List<String> survivingRegions,
    long failedSends,
    Percentiles ackMs,
    Percentiles endToEndMs,
    double maxFirstDeliveryMs,
    double maxReturnedAckMs,
    long returnedFailedSends,
    Percentiles sendLagMs,
    @Nullable Double wanBytesPerPayloadByte) {

  static Summary computeSummary(
      Workload workload,
      Map<String, RegionReport> regions,
      List<String> survivingRegions,
      ReturnedRegions returnedRegions,
      RunRecord run) {
    RegionReport all = Objects.requireNonNull(regions.get(Report.ALL_REGIONS));
    List<RegionReport> survivors =
        survivingRegions.stream()
            .map(region -> Objects.requireNonNull(regions.get(region)))
            .toList();
    int durationSeconds = workload.getInt(Key.DURATION_S);
    long payloadBytes = all.getCounter(Metrics.PAYLOAD_BYTES_IN_WINDOW);
    Long wanBytes = run.wanBytes();
    return new Summary(
        all.getCounter(Metrics.OFFERED) / durationSeconds,
        all.getCounter(Metrics.ACKS_IN_WINDOW) / durationSeconds,
        survivingRegions,
        survivors.stream().mapToLong(RegionReport::countFailedSends).sum(),
        selectWorst(survivors, List.of(Metrics.ACK)),
        selectWorst(
            survivors,
            survivingRegions.stream().map(source -> Metrics.END_TO_END_FROM + source).toList()),
        survivors.stream()
            .flatMap(region ->
                survivingRegions.stream()
                    .map(source -> region.maxFirstDeliveryMs().getOrDefault(source, 0.0)))
            .reduce(0.0, Math::max),
        returnedRegions.findMaxAckMs(),
        returnedRegions.countFailedSends(),
        selectWorst(survivors, List.of(Metrics.SEND_LAG)),
        wanBytes == null || payloadBytes == 0
            ? null
            : Math.round(100.0 * wanBytes / payloadBytes) / 100.0);
  }

  private static Percentiles selectWorst(List<RegionReport> regions, List<String> seriesNames) {
    return regions.stream()
        .flatMap(region -> seriesNames.stream().map(region::getLatency))
        .reduce(Percentiles.EMPTY, Percentiles::selectWorst);
  }
}

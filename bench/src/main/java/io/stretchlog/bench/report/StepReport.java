package io.stretchlog.bench.report;

import io.stretchlog.bench.load.Metrics;
import io.stretchlog.bench.workload.RateSteps;
import io.stretchlog.bench.workload.Workload;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * One step of {@code rate.steps}, without its first {@link RateSteps#SETTLING_SECONDS}. Percentiles
 * are those of the worst region, for the messages that were scheduled in that time.
 *
 * @param startSecond where the measurement starts in the window
 * @param batchesPerSecond acknowledged record batches; only light clients count them
 */
public record StepReport(
    long offeredPerSecond,
    int startSecond,
    int endSecond,
    long acksPerSecond,
    long batchesPerSecond,
    Percentiles ackMs,
    Percentiles endToEndMs,
    Percentiles sendLagMs) {

  static List<StepReport> listSteps(Workload workload, Map<String, RegionReport> regions) {
    RateSteps steps = new RateSteps(workload);
    return IntStream.range(0, steps.getRates().size())
        .mapToObj(index -> buildStep(steps, index, regions))
        .toList();
  }

  private static StepReport buildStep(
      RateSteps steps, int index, Map<String, RegionReport> regions) {
    int startSecond = index * steps.getStepSeconds() + RateSteps.SETTLING_SECONDS;
    int endSecond = (index + 1) * steps.getStepSeconds();
    RegionReport all = Objects.requireNonNull(regions.get(Report.ALL_REGIONS));
    List<Percentiles> latencies =
        List.of(Metrics.ACK, Metrics.END_TO_END, Metrics.SEND_LAG).stream()
            .map(series ->
                Workload.REGIONS.stream()
                    .map(region -> Objects.requireNonNull(regions.get(region)))
                    .map(region -> region.mergeSeconds(series, startSecond, endSecond))
                    .reduce(Percentiles.EMPTY, Percentiles::selectWorst))
            .toList();
    return new StepReport(
        Math.round(steps.getRates().get(index)),
        startSecond,
        endSecond,
        all.getCounter(Metrics.ACKS_IN_STEP + index) / (endSecond - startSecond),
        all.getCounter(Metrics.BATCHES_IN_STEP + index) / (endSecond - startSecond),
        latencies.get(0),
        latencies.get(1),
        latencies.get(2));
  }
}

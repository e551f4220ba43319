package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.kafka.network.GatewaySimulation.Gateway;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Region a returns with a backlog, while b and c have live traffic and all leaders. */
class BacklogPriorityTest {
  private static final int LIVE_BATCH_BYTES = 4_000;
  private static final int BACKLOG_BATCH_BYTES = 16_000;
  private static final int BATCHES_PER_REQUEST = 32;

  private final GatewaySimulation simulation = new GatewaySimulation();
  private final EventLoop loop = simulation.loop;
  private final Gateway returning = simulation.gateways.getFirst();
  private final List<Gateway> survivors = simulation.gateways.subList(1, 3);
  private final List<Double> liveWaitMillis = new ArrayList<>();
  private final List<Double> returningWaitMillis = new ArrayList<>();
  private double worstP99Millis;
  private int pendingBacklogCount;

  private void startLiveTraffic(double megabytesPerSecond) {
    survivors.forEach(gateway -> scheduleLiveRequest(gateway, megabytesPerSecond));
  }

  private void scheduleLiveRequest(Gateway gateway, double megabytesPerSecond) {
    List<Double> waitMillis = gateway.equals(returning) ? returningWaitMillis : liveWaitMillis;
    loop.scheduleNanos(
        (long) (loop.getRandom().nextExponential() * LIVE_BATCH_BYTES * 1e3 / megabytesPerSecond),
        () -> {
          long startNanos = loop.nanoTime();
          gateway.submitRequest(
              List.of(survivors.get(loop.getRandom().nextInt(survivors.size()))),
              LIVE_BATCH_BYTES,
              () -> waitMillis.add((loop.nanoTime() - startNanos) / 1e6));
          scheduleLiveRequest(gateway, megabytesPerSecond);
        });
  }

  private void disconnectFor(long millis) {
    returning.congestion.setConnected(false);
    simulation.scheduler.runForMillis(millis);
    returning.congestion.setConnected(true);
  }

  private void submitBacklog(int megabytes) {
    List<Gateway> leaders =
        IntStream.range(0, BATCHES_PER_REQUEST).mapToObj(i -> survivors.get(i % 2)).toList();
    pendingBacklogCount = (int) (megabytes * 1e6 / BACKLOG_BATCH_BYTES / BATCHES_PER_REQUEST);
    for (int i = pendingBacklogCount; i > 0; i--) {
      returning.submitRequest(leaders, BACKLOG_BATCH_BYTES, () -> pendingBacklogCount--);
    }
  }

  /** Returns the MB/s at which the backlog drained, and sets {@link #worstP99Millis}. */
  private double drainBacklog(int megabytes) {
    submitBacklog(megabytes);
    int seconds = 0;
    for (; pendingBacklogCount > 0 && seconds < 120; seconds++) {
      liveWaitMillis.clear();
      simulation.scheduler.runForMillis(1_000);
      Collections.sort(liveWaitMillis);
      if (!liveWaitMillis.isEmpty()) {
        double p99Millis = liveWaitMillis.get(liveWaitMillis.size() * 99 / 100);
        worstP99Millis = Math.max(worstP99Millis, p99Millis);
      }
    }
    assertThat(pendingBacklogCount).isZero();
    return (double) megabytes / seconds;
  }

  @ParameterizedTest
  @CsvSource({"10, 5", "10, 7", "30, 15", "90, 45"})
  void aBacklogTakesTheSpareCapacityAndDoesNotDoubleTheLiveLatency(int linkRate, int liveRate) {
    survivors.getFirst().limitLinks(survivors.getLast(), linkRate);
    startLiveTraffic(liveRate);
    disconnectFor(5_000);
    // Each direction of the link carries half of the backlog.
    int spareRate = 2 * (linkRate - liveRate);

    assertThat(drainBacklog(25 * spareRate)).isGreaterThan(0.7 * spareRate);
    // A client adds 10 ms to both figures, so this is twice its steady p99.
    assertThat(worstP99Millis).isLessThan(90);
  }

  @Test
  void theDelayAndStoragePressureOfABacklogDoNotSlowLiveTraffic() {
    scheduleLiveRequest(survivors.getFirst(), 40);
    disconnectFor(3_000);
    returning.responseDelayMillis = 700;
    returning.storagePressure = 0.9;
    drainBacklog(20);

    assertThat(worstP99Millis).isLessThan(50);
  }

  @Test
  void aRiseThatPersistsAtTheMinimumRateDoesNotHoldTheBacklog() {
    startLiveTraffic(1);
    disconnectFor(3_000);
    // Noisy machines: the latency is mostly far above its minimum, whatever the backlog does.
    scheduleLatencyNoise();

    assertThat(drainBacklog(300)).isGreaterThan(8);
  }

  @Test
  void aBacklogEndsAlthoughTheOtherRegionsLatencyHasALongTail() {
    startLiveTraffic(1);
    scheduleLongTailedNoise(50);
    simulation.scheduler.runForMillis(20_000);
    disconnectFor(3_000);
    scheduleLiveRequest(returning, 6);

    simulation.scheduler.runForMillis(45_000);
    assertThat(returning.congestion.hasBacklog()).isFalse();
  }

  /** As on machines that are short of CPU: the p99 is 6.4 times the median. */
  private void scheduleLongTailedNoise(int medianMillis) {
    for (Gateway gateway : survivors) {
      gateway.responseDelayMillis =
          (long) (medianMillis * Math.exp(0.8 * loop.getRandom().nextGaussian()));
    }
    loop.scheduleMillis(
        loop.getRandom().nextInt(50, 400), () -> scheduleLongTailedNoise(medianMillis));
  }

  private void scheduleLatencyNoise() {
    int delayMillis = loop.getRandom().nextInt(30, 90);
    survivors.forEach(gateway -> gateway.responseDelayMillis = delayMillis);
    loop.scheduleMillis(300, this::scheduleLatencyNoise);
  }

  @Test
  void aBacklogIsNotPacedWithoutLiveTraffic() {
    disconnectFor(3_000);
    assertThat(drainBacklog(400)).isGreaterThan(130);
  }

  @Test
  void writesAreLiveAgainOnceTheBacklogHasDrained() {
    survivors.getFirst().limitLinks(survivors.getLast(), 10);
    startLiveTraffic(5);
    disconnectFor(3_000);
    scheduleLiveRequest(returning, 2);
    drainBacklog(150);
    assertThat(returning.congestion.hasBacklog()).isTrue();

    simulation.scheduler.runForMillis(20_000);
    assertThat(returning.congestion.hasBacklog()).isFalse();
  }

  @Test
  void resentBatchesArePacedFromTheReturnOnAndDelayAdmission() {
    startLiveTraffic(1);
    disconnectFor(3_000);
    List<Long> resendMillis = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      returning
          .congestion
          .getShaper()
          .enqueueSend(
              BACKLOG_BATCH_BYTES, () -> resendMillis.add(simulation.scheduler.getNowMillis()));
    }
    simulation.scheduler.runForMillis(200);

    // The initial rate of a backlog is 2.1 MB/s.
    assertThat(resendMillis.size() * BACKLOG_BATCH_BYTES).isBetween(400_000, 534_000);
    assertThat(returning.sizer.isShaperFull()).isTrue();
  }

  @Test
  void aShortInterruptionLeavesNoBacklog() {
    disconnectFor(600);
    assertThat(returning.congestion.hasBacklog()).isFalse();
  }

  @Test
  void backfillYieldsOnlyWhileTheBacklogWaitsForSlowWrites() {
    startLiveTraffic(1);
    scheduleLongTailedNoise(50);
    disconnectFor(3_000);
    simulation.scheduler.runForMillis(1_000);
    assertThat(returning.congestion.shouldBackfillYield()).isFalse();

    // The link between the other regions limits this backlog, and backfill does not use that.
    submitBacklog(30);
    simulation.scheduler.runForMillis(1_500);
    assertThat(returning.congestion.shouldBackfillYield()).isFalse();

    returning.responseDelayMillis = 300;
    simulation.scheduler.runForMillis(1_000);
    assertThat(returning.congestion.shouldBackfillYield()).isTrue();

    simulation.scheduler.runUntil(() -> pendingBacklogCount == 0, 10_000);
    simulation.scheduler.runForMillis(100);
    assertThat(returning.congestion.hasBacklog()).isTrue();
    assertThat(returning.congestion.shouldBackfillYield()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"false, 50, 0", "true, 50, 0", "true, 50, 8", "true, 10, 12", "true, 0, 15"})
  void returningProducersDoNotWaitForLongOnNoisyMachines(
      boolean isOverloaded, int hostNoiseMillis, int linkNoiseMillis) {
    startLiveTraffic(2);
    scheduleLongTailedNoise(hostNoiseMillis);
    scheduleLinkNoise(linkNoiseMillis);
    disconnectFor(10_000);
    returning.responseDelayMillis = 100;
    returning.linkLoad = new LinkLoad(false, isOverloaded, 0);
    scheduleLiveRequest(returning, 7.5);

    simulation.scheduler.runForMillis(8_000);
    assertThat(returning.answeredBytes).isGreaterThan(57_000_000);
    assertThat(Collections.max(returningWaitMillis)).isLessThan(1_000);
  }

  @Test
  void aBacklogBuildsNoLongQueueOnItsOwnLinks() {
    survivors.forEach(survivor -> returning.limitLinks(survivor, 1.5));
    startLiveTraffic(0.1);
    disconnectFor(3_000);

    assertThat(drainBacklog(60)).isGreaterThan(2.4);
    assertThat(returning.links.getLast().maxQueueNanos).isLessThan(500_000_000);
  }

  private void scheduleLinkNoise(int medianMillis) {
    for (Gateway gateway : simulation.gateways) {
      long noiseMillis = (long) (medianMillis * Math.exp(0.7 * loop.getRandom().nextGaussian()));
      gateway.links.forEach(link -> link.noiseMillis = noiseMillis);
    }
    loop.scheduleMillis(loop.getRandom().nextInt(20, 200), () -> scheduleLinkNoise(medianMillis));
  }
}

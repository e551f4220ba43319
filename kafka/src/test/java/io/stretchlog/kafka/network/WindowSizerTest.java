package io.stretchlog.kafka.network;

import static io.stretchlog.kafka.network.GatewaySimulation.LIMITS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.kafka.network.GatewaySimulation.Gateway;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three gateways with default limits and unlimited demand, on links with FIFO queues. */
class WindowSizerTest {
  private static final int BATCH_BYTES = 100_000;

  private final GatewaySimulation simulation = new GatewaySimulation();
  private final SimulatedScheduler scheduler = simulation.scheduler;
  private final List<Gateway> gateways = simulation.gateways;
  private final Gateway gatewayA = gateways.get(0);
  private final Gateway gatewayB = gateways.get(1);
  private final Gateway gatewayC = gateways.get(2);

  /** Returns each gateway's MB/s from 5 to 15 s after its demand starts. */
  private List<Double> measureRates() {
    for (int i = 0; i < 100_000; i++) {
      gateways.forEach(gateway -> gateway.submitRequest(gateways, BATCH_BYTES, () -> {}));
    }
    scheduler.runForMillis(5_000);
    long[] startBytes = gateways.stream().mapToLong(gateway -> gateway.answeredBytes).toArray();
    scheduler.runForMillis(10_000);
    return gateways.stream()
        .map(gateway -> (gateway.answeredBytes - startBytes[gateway.index]) / 10e6)
        .toList();
  }

  @Test
  void theRegionThatDoesNotWaitForAnOverloadedLinkGetsOnlyAnEqualShare() {
    gatewayA.limitLinks(gatewayC, 60);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isBetween(50.0, 70.0));
    assertThat(gatewayA.links.get(gatewayC.index).maxQueueNanos)
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(100));
  }

  @Test
  void theWindowFillsFastLinksWithinFiveSeconds() {
    gateways.forEach(first -> gateways.forEach(second -> first.limitLinks(second, 250)));
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isGreaterThan(225.0));
  }

  @Test
  void sharesAreEqualOnALinkThatTheInitialWindowOverloads() {
    gatewayA.limitLinks(gatewayC, 25);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isBetween(20.0, 32.0));
  }

  @Test
  void aVerySlowLinkLeavesTheThirdRegionTheMinimumRate() {
    gatewayA.limitLinks(gatewayC, 5);
    assertThat(measureRates().get(gatewayB.index)).isGreaterThan(12.0);
  }

  @Test
  void impairedPeersAreIgnored() {
    gatewayA.limitLinks(gatewayC, 25);
    gatewayA.isImpaired = true;
    gatewayC.isImpaired = true;
    gatewayC.storagePressure = 1;
    assertThat(measureRates().get(gatewayB.index)).isGreaterThan(100.0);
  }

  @Test
  void theMinimumRateBuildsNoUnboundedQueueOnSlowerLinks() {
    gatewayA.limitLinks(gatewayB, 10);
    gatewayA.limitLinks(gatewayC, 10);
    gatewayB.limitLinks(gatewayC, 10);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isGreaterThan(9.0));
    assertThat(gatewayA.links.get(gatewayC.index).maxQueueNanos)
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(400));
  }

  @Test
  void busyEventLoopsDoNotThrottleABurst() {
    gateways.forEach(gateway -> gateway.responseDelayMillis = 100);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isGreaterThan(40.0));
  }

  @Test
  void oneStarvedPeerDoesNotSlowTheOthers() {
    gatewayC.responseDelayMillis = 300;
    assertThat(measureRates().subList(0, 2))
        .allSatisfy(rate -> assertThat(rate).isGreaterThan(300.0));
  }

  @Test
  void writesThatAnElectionHeldDoNotShrinkTheWindow() {
    for (int millis = 0; millis < 2_000; millis += 10) {
      long latencyMillis = millis >= 1_000 && millis < 1_150 ? 640 : 40;
      gatewayA.sizer.recordResponse(
          BATCH_BYTES, TimeUnit.MILLISECONDS.toNanos(latencyMillis), false);
      scheduler.runForMillis(10);
      assertThat(gatewayA.sizer.getLimitBytes()).isEqualTo(LIMITS.produceWindowBytes());
      assertThat(gatewayA.congestion.getQueueingDelayNanos()).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 60, 120})
  void producersConvergeOnTheRateOfStorageBeforeItsLimitStopsThem(int diskMegabytesPerSecond) {
    List<Double> pressures = new ArrayList<>();
    simulateStorage(gatewayC, diskMegabytesPerSecond, 0, pressures);

    double totalRate = measureRates().stream().mapToDouble(Double::doubleValue).sum();
    assertThat(totalRate / diskMegabytesPerSecond).isBetween(0.95, 1.2);
    assertThat(Collections.max(pressures)).isLessThan(1);
  }

  /** Raises the pressure of {@code node} by what all gateways write, and lowers it by its rate. */
  private void simulateStorage(
      Gateway node, int megabytesPerSecond, long previousBytes, List<Double> pressures) {
    long writtenBytes = gateways.stream().mapToLong(gateway -> gateway.answeredBytes).sum();
    double addedBytes = writtenBytes - previousBytes - megabytesPerSecond * 1e4;
    node.storagePressure = Math.max(0, node.storagePressure + addedBytes / (256 << 20));
    pressures.add(node.storagePressure);
    scheduler.scheduleMillis(
        10, () -> simulateStorage(node, megabytesPerSecond, writtenBytes, pressures));
  }

  @Test
  void burstsOfASteadyLoadAboveTheInitialWindowDoNotWait() {
    List<Long> latenciesMillis = new ArrayList<>();
    for (int millis = 0; millis < 10_000; millis++) {
      // 70 MB/s, and every second the requests of 20 ms at once.
      for (int count = millis % 1_000 == 0 ? 20 : 1; count > 0; count--) {
        long startMillis = scheduler.getNowMillis();
        gatewayA.submitRequest(
            List.of(gatewayA),
            70_000,
            () -> latenciesMillis.add(scheduler.getNowMillis() - startMillis));
      }
      scheduler.runForMillis(1);
      if (millis == 5_000) {
        latenciesMillis.clear();
      }
    }
    assertThat(Collections.max(latenciesMillis)).isEqualTo(40);
  }

  @Test
  void theWindowIsBounded() {
    measureRates();
    scheduler.runForMillis(5_000);
    assertThat(gatewayA.sizer.getLimitBytes()).isEqualTo(16 * LIMITS.produceWindowBytes());
  }

  @Test
  void aGatewayThatFallsIdleDuringAnOverloadDoesNotThrottleTheOthers() {
    gateways.forEach(gateway -> gateway.linkLoad = new LinkLoad(true, true, 0));
    for (int millis = 0; millis < 500; millis += 10) {
      gatewayA.sizer.recordResponse(BATCH_BYTES, TimeUnit.SECONDS.toNanos(1), false);
      scheduler.runForMillis(10);
    }
    for (int i = 0; i < 100_000; i++) {
      gatewayB.submitRequest(gateways, BATCH_BYTES, () -> {});
    }
    scheduler.runForMillis(3_000);
    long startBytes = gatewayB.answeredBytes;
    scheduler.runForMillis(1_000);
    assertThat(gatewayB.answeredBytes - startBytes).isGreaterThan(20_000_000);
  }

  @Test
  void producersThatArriveAtAnIdleGatewayDoNotWaitForAnotherNodesOverload() {
    gatewayA.linkLoad = new LinkLoad(false, true, 0);
    gatewayA.responseDelayMillis = 250;
    List<Long> latenciesMillis = new ArrayList<>();
    for (int millis = 0; millis < 8_000; millis++) {
      long startMillis = scheduler.getNowMillis();
      gatewayA.submitRequest(
          List.of(gatewayB),
          9_000,
          () -> latenciesMillis.add(scheduler.getNowMillis() - startMillis));
      scheduler.runForMillis(1);
    }
    assertThat(Collections.max(latenciesMillis)).isLessThan(500);
  }

  @Test
  void anIdleGatewayReportsNoDelayAndReturnsToTheInitialWindow() {
    gatewayA.limitLinks(gatewayC, 60);
    measureRates();
    assertThat(gatewayA.congestion.getQueueingDelayNanos()).isPositive();
    gateways.forEach(Gateway::discardWaitingRequests);
    scheduler.runForMillis(10_000);
    assertThat(gatewayA.congestion.getQueueingDelayNanos()).isZero();
    assertThat(gatewayA.sizer.getLimitBytes()).isEqualTo(LIMITS.produceWindowBytes());
  }
}

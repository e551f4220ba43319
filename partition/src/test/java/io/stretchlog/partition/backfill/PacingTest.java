package io.stretchlog.partition.backfill;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.backfill.SharedLinkSimulation.Measurement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacingTest {
  private static final long LINK_BYTES_PER_SECOND = 400 * 125_000;

  @Test
  void thirtyReceiversUseTheSpareCapacityAndFollowItsChanges() {
    var simulation =
        new SharedLinkSimulation(1, 30, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    Measurement idle = simulation.measureFor(1_000);
    simulation.startBackfill(1_000);
    simulation.measureFor(2_000);
    assertTargetsMet(idle, simulation.measureFor(5_000));

    simulation.setLinkBytesPerSecond(LINK_BYTES_PER_SECOND * 7 / 10);
    simulation.measureFor(2_000);
    assertTargetsMet(idle, simulation.measureFor(5_000));

    simulation.setLinkBytesPerSecond(LINK_BYTES_PER_SECOND * 13 / 10);
    simulation.measureFor(2_000);
    assertTargetsMet(idle, simulation.measureFor(5_000));
  }

  @Test
  void ninetyReceiversOnASmallLinkKeepItsQueueShort() {
    var simulation = new SharedLinkSimulation(1, 90, 100 * 125_000, 40, BackfillConfig.DEFAULT);
    Measurement idle = simulation.measureFor(1_000);
    simulation.startBackfill(1_000);
    simulation.measureFor(4_000);

    assertTargetsMet(idle, simulation.measureFor(8_000));
  }

  @Test
  void theLossOfASourceLeavesTheLinkToHeldWrites() {
    var simulation =
        new SharedLinkSimulation(1, 1, LINK_BYTES_PER_SECOND / 4, 40, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.measureFor(4_000);
    simulation.reportSourceLoss();

    assertThat(simulation.measureFor(500).spareFraction()).isLessThan(0.2);
    simulation.measureFor(2_000);
    assertThat(simulation.measureFor(2_000).spareFraction()).isGreaterThan(0.85);
  }

  @Test
  void jitterAboveTheTargetDelayDoesNotStopBackfill() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    simulation.setJitterMillis(10);
    Measurement idle = simulation.measureFor(1_000);
    simulation.startBackfill(0);
    simulation.measureFor(8_000);
    Measurement busy = simulation.measureFor(4_000);

    assertThat(busy.spareFraction()).isGreaterThan(0.6);
    assertThat(busy.liveP99Millis() - idle.liveP99Millis()).isLessThan(10);
  }

  @ParameterizedTest
  @CsvSource({"3, 15, 100", "30, 30, 200", "30, 30, 600"})
  void delayThatVariesWhateverTheLoadDoesNotThrottleBackfill(
      int pairCount, int maxMillis, int maxDurationMillis) {
    var simulation =
        new SharedLinkSimulation(
            1, pairCount, LINK_BYTES_PER_SECOND / 2, 40, BackfillConfig.DEFAULT);
    simulation.varyRoundTrip(40, maxMillis, maxDurationMillis);
    Measurement idle = simulation.measureFor(10_000);
    simulation.startBackfill(0);
    simulation.measureFor(4_500);

    assertThat(simulation.measureFor(7_500).spareFraction()).isGreaterThan(0.85);
    assertTargetsMet(idle, simulation.measureFor(16_000));
  }

  @Test
  void aSlowStartOfTheReceiverDoesNotLeaveBackfillSlowUnderNoise() {
    var simulation =
        new SharedLinkSimulation(1, 1, LINK_BYTES_PER_SECOND * 2, 30, BackfillConfig.DEFAULT);
    simulation.addLongTailedDelay(30, 20);
    simulation.measureFor(3_000);
    simulation.startBackfill(0);
    simulation.pauseReceiversRandomly(100, 8_000);
    simulation.measureFor(8_000);
    simulation.pauseReceiversRandomly(5, 60_000);
    simulation.measureFor(5_000);

    assertThat(simulation.measureFor(5_000).bytesPerSecond()).isGreaterThan(10e6);
  }

  @Test
  void shortPausesDoNotLeaveBackfillSlowOnABusyReceiver() {
    var simulation =
        new SharedLinkSimulation(1, 1, LINK_BYTES_PER_SECOND * 2, 30, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.pauseReceiversRandomly(20, 60_000);
    for (int i = 0; i < 6; i++) {
      simulation.measureFor(3_000);
      simulation.setWritesDelayed(true);
      simulation.measureFor(150);
      simulation.setWritesDelayed(false);
    }

    assertThat(simulation.measureFor(3_000).bytesPerSecond()).isGreaterThan(3e6);
  }

  @Test
  void underNoiseBackfillFollowsChangesOfTheCapacity() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND / 2, 40, BackfillConfig.DEFAULT);
    simulation.varyRoundTrip(40, 15, 100);
    Measurement idle = simulation.measureFor(3_000);
    simulation.startBackfill(0);
    simulation.measureFor(8_000);

    simulation.setLinkBytesPerSecond(LINK_BYTES_PER_SECOND * 35 / 100);
    simulation.measureFor(8_000);
    assertTargetsMet(idle, simulation.measureFor(6_000));

    simulation.setLinkBytesPerSecond(LINK_BYTES_PER_SECOND * 65 / 100);
    simulation.measureFor(8_000);
    assertTargetsMet(idle, simulation.measureFor(6_000));
  }

  @Test
  void aSearchThatDelaysLiveWritesDoesNotRepeat() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND / 2, 40, BackfillConfig.DEFAULT);
    simulation.varyRoundTrip(40, 15, 100);
    Measurement idle = simulation.measureFor(10_000);
    simulation.pauseBackfillAbove(45);
    simulation.startBackfill(0);
    simulation.measureFor(20_000);

    assertTargetsMet(idle, simulation.measureFor(10_000));
  }

  @Test
  void aLastingRiseOfTheRoundTripDoesNotThrottleBackfill() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND / 2, 40, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.measureFor(4_000);
    simulation.varyRoundTrip(60, 1, 100);
    simulation.measureFor(25_000);

    assertThat(simulation.measureFor(10_000).spareFraction()).isGreaterThan(0.85);
  }

  @Test
  void queueThatJitterAllowedDrainsWhenTheJitterEnds() {
    var simulation =
        new SharedLinkSimulation(1, 6, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    Measurement idle = simulation.measureFor(1_000);
    simulation.setJitterMillis(60);
    simulation.startBackfill(0);
    simulation.measureFor(8_000);
    simulation.setJitterMillis(1);
    simulation.measureFor(5_000);

    assertTargetsMet(idle, simulation.measureFor(4_000));
  }

  @Test
  void receiversWithLittleCpuTimeKeepOneMegabytePerSecondEach() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.measureFor(1_000);
    simulation.pauseReceiversRepeatedly(35);
    simulation.measureFor(10_000);

    assertThat(simulation.measureFor(5_000).bytesPerSecond()).isGreaterThan(3e6);
  }

  @Test
  void slowWalAtTheStartDoesNotEndSlowStart() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    simulation.setDiskCongested(true);
    simulation.startBackfill(0);
    simulation.measureFor(1_000);
    simulation.setDiskCongested(false);
    simulation.measureFor(1_500);

    assertThat(simulation.measureFor(1_000).spareFraction()).isGreaterThan(0.85);
  }

  @Test
  void withoutPacingLiveTrafficQueuesBehindBackfill() {
    var simulation =
        new SharedLinkSimulation(
            1, 10, LINK_BYTES_PER_SECOND, 40, new BackfillConfig(0, 0, 0, 0, false));
    Measurement idle = simulation.measureFor(1_000);
    simulation.startBackfill(0);

    assertThat(simulation.measureFor(2_000).liveP99Millis())
        .isGreaterThan(idle.liveP99Millis() + 50);
  }

  @Test
  void operatorCapLimitsEachBroker() {
    var simulation =
        new SharedLinkSimulation(
            1, 3, LINK_BYTES_PER_SECOND, 40, new BackfillConfig(3, 1_000_000, 0, 0, false));
    simulation.startBackfill(0);
    simulation.measureFor(1_000);

    assertThat(simulation.measureFor(3_000).bytesPerSecond()).isBetween(2.7e6, 3.05e6);
  }

  @Test
  void changedSettingsApplyToRunningTransfers() {
    var simulation =
        new SharedLinkSimulation(
            1, 3, LINK_BYTES_PER_SECOND, 40, new BackfillConfig(0, 1, 0, 0, false));
    simulation.startBackfill(0);
    simulation.measureFor(2_000);

    simulation.setConfig(new BackfillConfig(3, 1_000_000, 0, 0, false));
    simulation.measureFor(3_000);

    assertThat(simulation.measureFor(3_000).bytesPerSecond()).isBetween(2.7e6, 3.05e6);
  }

  @Test
  void slowWalReducesBackfillToItsMinimumRateUntilItRecovers() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND * 3, 20, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.measureFor(2_000);

    simulation.setDiskCongested(true);
    simulation.measureFor(1_000);
    Measurement congested = simulation.measureFor(2_000);
    simulation.setDiskCongested(false);
    simulation.measureFor(2_000);

    assertThat(congested.spareFraction()).isBetween(0.01, 0.1);
    assertThat(congested.slowestShare()).isGreaterThan(0.5);
    assertThat(simulation.measureFor(2_000).spareFraction()).isGreaterThan(0.85);
  }

  @Test
  void backfillLeavesAnIdleLinkToDelayedWrites() {
    var simulation =
        new SharedLinkSimulation(1, 3, LINK_BYTES_PER_SECOND, 40, BackfillConfig.DEFAULT);
    simulation.startBackfill(0);
    simulation.measureFor(3_000);

    simulation.setWritesDelayed(true);
    simulation.measureFor(300);
    assertThat(simulation.measureFor(3_000).spareFraction()).isBetween(0.01, 0.1);
    simulation.setWritesDelayed(false);
    simulation.measureFor(3_000);
    assertThat(simulation.measureFor(2_000).spareFraction()).isGreaterThan(0.85);
  }

  private static void assertTargetsMet(Measurement idle, Measurement busy) {
    assertThat(busy.spareFraction()).isGreaterThan(0.85);
    assertThat(busy.liveP99Millis() - idle.liveP99Millis()).isLessThan(10);
    assertThat(busy.slowestShare()).isPositive();
    assertThat(busy.endedSessionCount()).isZero();
  }
}

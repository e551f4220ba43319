package io.stretchlog.replication.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.SimulatedScheduler;
import org.junit.jupiter.api.Test;

class CongestionMonitorTest {
  private LinkLoad linkLoad = LinkLoad.NONE;
  private final CongestionMonitor monitor =
      new CongestionMonitor(
          new SimulatedScheduler(1).createLoop(),
          1,
          new CongestionMonitor.Signals(() -> 0, () -> 0, () -> 0, _ -> false, () -> linkLoad));

  private void recordReport(int nodeId, String region, int delayMillis, boolean hasWaitingWrites) {
    monitor.recordPeerHeader(
        nodeId,
        region,
        PeerBatch.newBuilder()
            .setLatencyRiseMillis(delayMillis)
            .setQueueingDelayMillis(delayMillis)
            .setHasWaitingWrites(hasWaitingWrites)
            .build());
  }

  @Test
  void gatewaysFollowTheDelayOfARegionButNotOfOneStalledGateway() {
    recordReport(4, "b", 20, false);
    recordReport(5, "b", 30, false);
    recordReport(6, "b", 2_800, false);
    recordReport(7, "c", 10, false);
    assertThat(monitor.getSharedQueueingDelayNanos()).isEqualTo(MILLISECONDS.toNanos(30));
    recordReport(5, "b", 400, false);
    assertThat(monitor.getSharedQueueingDelayNanos()).isEqualTo(MILLISECONDS.toNanos(400));
  }

  @Test
  void gatewaysFollowTheLongestDelayOfAnOverloadedRegion() {
    recordReport(4, "b", 500, true);
    recordReport(5, "b", 700, true);
    recordReport(6, "b", 900, true);
    recordReport(7, "c", 600, true);
    assertThat(monitor.getSharedQueueingDelayNanos()).isEqualTo(MILLISECONDS.toNanos(900));
  }

  /** A backfill that yields keeps 2 MB/s per source, which consumers at gaps need. */
  @Test
  void ownBacklogMakesBackfillYieldButNotPause() {
    long latencyNanos = MILLISECONDS.toNanos(3_000);
    monitor.recordWaitingWrites(/* hasWaited= */ true, /* isQueueStanding= */ true);
    monitor.recordLocalLatency(latencyNanos, latencyNanos);

    assertThat(monitor.shouldBackfillYield()).isTrue();
    assertThat(monitor.shouldBackfillPause(0)).isFalse();
  }

  @Test
  void backfillPausesOnlyWhileAnOverloadDelaysLiveWrites() {
    recordReport(4, "b", 0, true);
    recordReport(7, "c", 0, true);
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(300))).isFalse();
    linkLoad = new LinkLoad(true, true, 0);
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(300))).isTrue();
    recordReport(7, "c", 0, false);
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(300))).isFalse();
    linkLoad = new LinkLoad(true, true, MILLISECONDS.toNanos(300));
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(300))).isTrue();
  }

  @Test
  void oneSlowPeerDoesNotPauseBackfillFromOthers() {
    linkLoad = new LinkLoad(true, true, MILLISECONDS.toNanos(600));
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(20))).isFalse();
    assertThat(monitor.shouldBackfillPause(MILLISECONDS.toNanos(600))).isTrue();
  }
}

package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.LinkLoad;
import io.stretchlog.kafka.loop.CoreLink;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class ProduceWindowTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final EventLoop loop = scheduler.createLoop();
  private LinkLoad linkLoad = LinkLoad.NONE;
  private ProduceWindow window = createWindow(1_000, 0);
  private final List<ProduceWindow.Admission> admissions = new ArrayList<>();
  private final List<Integer> admittedSizes = new ArrayList<>();
  private int refusalCount;

  /** A connection with one request. */
  private final class Sender {
    private final ProduceWindow.Flow flow = window.createFlow(this::sendRequest);
    private final int sizeBytes;

    Sender(int sizeBytes) {
      this.sizeBytes = sizeBytes;
    }

    void sendRequest() {
      if (flow.tryAcquireBytes(sizeBytes)) {
        admittedSizes.add(sizeBytes);
        admissions.add(window.createAdmission(sizeBytes));
      } else {
        refusalCount++;
      }
    }
  }

  private ProduceWindow createWindow(long baseBytes, double minBytesPerSecond) {
    var congestion =
        new CongestionMonitor(
            loop,
            0,
            new CongestionMonitor.Signals(() -> 0, () -> 0, () -> 0, _ -> false, () -> linkLoad));
    return new ProduceWindow(loop, new WindowSizer(loop, congestion, baseBytes, minBytesPerSecond));
  }

  @Test
  void aSmallRequestPassesWaitingLargeOnes() {
    List.of(1_000, 5_000, 4_000, 10).forEach(size -> new Sender(size).sendRequest());
    assertThat(admittedSizes).containsExactly(1_000);
    window.releaseBytes(admissions.getLast());
    scheduler.runForMillis(1);
    assertThat(admittedSizes).containsExactly(1_000, 10, 4_000);
  }

  @Test
  void requestsAboveTheBurstGetTheMinimumRate() {
    window = createWindow(1_000, 100_000);
    for (int i = 0; i < 100; i++) {
      new Sender(20_000).sendRequest();
    }
    scheduler.runForMillis(10_000);
    assertThat(admittedSizes).hasSizeBetween(48, 52);
  }

  @Test
  void closedConnectionsDoNotDelayTheTurnOfAnOpenOne() {
    window = createWindow(1_000, 100_000);
    new Sender(1_000).sendRequest();
    SimulatedLoop clientLoop = scheduler.createLoop();
    var link = new CoreLink(loop, clientLoop);
    var sharedWindow = new SharedProduceWindow(window);
    var areOthersOpen = new AtomicBoolean(true);
    var hasTurn = new AtomicBoolean();
    // A round trip to a busy client loop takes 20 ms.
    Runnable delayClientLoop =
        () -> {
          clientLoop.pauseThread();
          scheduler.scheduleMillis(20, clientLoop::resume);
        };
    clientLoop.execute(() -> {
      for (int i = 0; i < 100; i++) {
        sharedWindow
            .createFlow(link, delayClientLoop, () -> 0, areOthersOpen::get)
            .tryAcquireBytes(9_000);
      }
      sharedWindow
          .createFlow(link, () -> hasTurn.set(true), () -> 0, () -> true)
          .tryAcquireBytes(10_000);
    });
    scheduler.runForMillis(1);
    areOthersOpen.set(false);
    scheduler.runForMillis(300);

    assertThat(hasTurn).isTrue();
  }

  @Test
  void clientLoopsAdmitRequestsThemselvesWithinTheRateOfAnOverload() {
    linkLoad = new LinkLoad(false, true, 0);
    window = createWindow(1_000_000, 0);
    new Sender(1_000).sendRequest();
    window.releaseBytes(admissions.getLast());
    scheduler.runForMillis(100);
    assertThat(window.getOpenBytes()).isEqualTo(1_000_000);

    // The rate is 2.9 MB/s at this delay, and its burst is 57 KB.
    linkLoad = new LinkLoad(true, true, 300_000_000);
    window = createWindow(600_000, 0);
    new Sender(1_000).sendRequest();
    window.releaseBytes(admissions.getLast());
    scheduler.runForMillis(100);
    assertThat(window.getOpenBytes()).isBetween(50_000L, 60_000L);
    window.chargeBytes(100_000);
    scheduler.runForMillis(10);
    assertThat(window.getOpenBytes()).isNegative();
  }

  /** Uses the default limits, and requests that are never answered. */
  private void sendForTenSeconds(int bytesPerMillisecond) {
    ListenerLimits limits = ListenerLimits.readFrom(Tuning.DEFAULTS);
    window = createWindow(limits.produceWindowBytes(), limits.getMinProduceBytesPerSecond());
    for (int i = 0; i < 10_000; i++) {
      scheduler.runForMillis(1);
      new Sender(bytesPerMillisecond).sendRequest();
    }
  }

  @Test
  void normalLoadNeverQueuesHoweverSlowReplicationIs() {
    sendForTenSeconds(9_000);
    assertThat(refusalCount).isZero();
    assertThat(admittedSizes).hasSize(10_000);
  }

  @Test
  void aBacklogGetsOnlyTheMinimumRateWhileReplicationIsSlow() {
    sendForTenSeconds(100_000);
    assertThat(admittedSizes).hasSizeBetween(1_200, 1_350);
  }

  @Test
  void smallRequestsDoNotStarveALargeOne() {
    List.of(1_000, 10_500).forEach(size -> new Sender(size).sendRequest());
    for (int i = 0; i < 11; i++) {
      new Sender(1_000).sendRequest();
      window.releaseBytes(admissions.getLast());
      scheduler.runForMillis(1);
    }
    assertThat(admittedSizes).hasSize(12).endsWith(10_500);
  }

  @Test
  void anUnansweredRequestCountsHoweverLongItTakes() {
    List.of(1_000, 1_101).forEach(size -> new Sender(size).sendRequest());
    scheduler.runForMillis(60_000);
    assertThat(admittedSizes).containsExactly(1_000);
  }

  @Test
  void aHeldRequestStopsCountingAndIsNotReleasedTwice() {
    List.of(1_000, 1_101, 1_102).forEach(size -> new Sender(size).sendRequest());
    window.excludeHeldRequest(admissions.getFirst());
    window.excludeHeldRequest(admissions.getFirst());
    scheduler.runForMillis(1);
    assertThat(admittedSizes).containsExactly(1_000, 1_101);
    window.releaseBytes(admissions.getFirst());
    scheduler.runForMillis(1);
    assertThat(admittedSizes).hasSize(2);
  }
}

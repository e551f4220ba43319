package io.stretchlog.kafka.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.QueueingDelays;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Three gateways with default limits and unlimited demand, on links with FIFO queues. */
class WindowSizerTest {
  private static final ListenerLimits LIMITS = ListenerLimits.readFrom(Tuning.DEFAULTS);
  private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
  private static final int BATCH_BYTES = 100_000;
  private static final int REGION_COUNT = 3;
  private static final int REQUEST_BYTES = REGION_COUNT * BATCH_BYTES;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final EventLoop loop = scheduler.createLoop();
  private final Set<Integer> slowDiskIndexes = new HashSet<>();
  private final Gateway gatewayA = new Gateway(0);
  private final Gateway gatewayB = new Gateway(1);
  private final Gateway gatewayC = new Gateway(2);
  private final List<Gateway> gateways = List.of(gatewayA, gatewayB, gatewayC);

  private final class Link {
    double megabytesPerSecond = 1e6;
    long idleAtNanos = loop.nanoTime();
    long maxQueueNanos;

    void sendBytes(int bytes, Runnable onArrival) {
      long queueNanos = Math.max(0, idleAtNanos - loop.nanoTime());
      maxQueueNanos = Math.max(maxQueueNanos, queueNanos);
      long sentAfterNanos = queueNanos + (long) (bytes * 1e3 / megabytesPerSecond);
      idleAtNanos = loop.nanoTime() + sentAfterNanos;
      loop.scheduleNanos(sentAfterNanos + ROUND_TRIP_NANOS / 2, onArrival);
    }
  }

  /** Each request has one batch for a leader in each region. */
  private final class Gateway {
    final int index;
    final List<Link> links = List.of(new Link(), new Link(), new Link());
    final QueueingDelays delays =
        new QueueingDelays(() -> ROUND_TRIP_NANOS, slowDiskIndexes::contains);
    final WindowSizer sizer = new WindowSizer(loop, delays, LIMITS.produceWindowBytes());
    final ProduceWindow window =
        new ProduceWindow(loop, sizer, LIMITS.getMinProduceBytesPerSecond());
    final ProduceWindow.Flow flow = window.createFlow(this::sendRequests);
    boolean hasDemand = true;
    long answeredBytes;

    Gateway(int index) {
      this.index = index;
    }

    void sendRequests() {
      while (hasDemand && flow.tryAcquireBytes(REQUEST_BYTES)) {
        Request request = new Request(this, window.createAdmission(REQUEST_BYTES));
        gateways.forEach(request::replicateBatch);
      }
    }

    void sendMessage(Gateway receiver, int bytes, Runnable onArrival) {
      int delayMillis = delays.getReportedDelayMillis(loop.nanoTime());
      Runnable delivery =
          () -> {
            receiver.delays.recordPeerDelay(index, delayMillis);
            onArrival.run();
          };
      links.get(receiver.index).sendBytes(bytes, delivery);
    }
  }

  private final class Request {
    final Gateway gateway;
    final ProduceWindow.Admission admission;
    final Set<Gateway> pendingLeaders = new HashSet<>(gateways);

    Request(Gateway gateway, ProduceWindow.Admission admission) {
      this.gateway = gateway;
      this.admission = admission;
    }

    void replicateBatch(Gateway leader) {
      if (leader.equals(gateway)) {
        appendBatch(leader);
      } else {
        gateway.sendMessage(leader, BATCH_BYTES, () -> appendBatch(leader));
      }
    }

    void appendBatch(Gateway leader) {
      Runnable commit = () -> commitBatch(leader);
      for (Gateway follower : gateways) {
        if (follower.equals(leader)) {
          continue;
        }
        if (follower.equals(gateway)) {
          leader.sendMessage(follower, 0, commit);
        } else if (leader.equals(gateway)) {
          leader.sendMessage(follower, BATCH_BYTES, () -> follower.sendMessage(leader, 0, commit));
        } else {
          leader.sendMessage(follower, BATCH_BYTES, () -> {});
        }
      }
    }

    void commitBatch(Gateway leader) {
      if (pendingLeaders.remove(leader) && pendingLeaders.isEmpty()) {
        gateway.answeredBytes += REQUEST_BYTES;
        gateway.window.releaseBytes(admission);
      }
    }
  }

  private static void limitLinks(Gateway first, Gateway second, double megabytesPerSecond) {
    first.links.get(second.index).megabytesPerSecond = megabytesPerSecond;
    second.links.get(first.index).megabytesPerSecond = megabytesPerSecond;
  }

  /** Returns each gateway's MB/s from 5 to 15 s after its demand starts. */
  private List<Double> measureRates() {
    gateways.forEach(Gateway::sendRequests);
    scheduler.runForMillis(5_000);
    gateways.forEach(gateway -> gateway.answeredBytes = 0);
    scheduler.runForMillis(10_000);
    return gateways.stream().map(gateway -> gateway.answeredBytes / 10e6).toList();
  }

  @Test
  void theRegionThatDoesNotWaitForAnOverloadedLinkGetsOnlyAnEqualShare() {
    limitLinks(gatewayA, gatewayC, 60);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isBetween(50.0, 70.0));
    assertThat(gatewayA.links.get(gatewayC.index).maxQueueNanos)
        .isLessThan(TimeUnit.MILLISECONDS.toNanos(100));
  }

  @Test
  void theWindowFillsFastLinksWithinFiveSeconds() {
    gateways.forEach(first -> gateways.forEach(second -> limitLinks(first, second, 250)));
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isGreaterThan(225.0));
  }

  @Test
  void sharesAreEqualOnALinkThatTheInitialWindowOverloads() {
    limitLinks(gatewayA, gatewayC, 25);
    assertThat(measureRates()).allSatisfy(rate -> assertThat(rate).isBetween(20.0, 32.0));
  }

  @Test
  void aVerySlowLinkLeavesTheThirdRegionTheMinimumRate() {
    limitLinks(gatewayA, gatewayC, 5);
    assertThat(measureRates().get(gatewayB.index)).isGreaterThan(12.0);
  }

  @Test
  void theDelayOfPeersWithSlowDisksIsIgnored() {
    limitLinks(gatewayA, gatewayC, 25);
    slowDiskIndexes.addAll(List.of(gatewayA.index, gatewayC.index));
    assertThat(measureRates().get(gatewayB.index)).isGreaterThan(100.0);
  }

  @Test
  void aGatewayThatCatchesUpReportsNoDelay() {
    gatewayA.delays.setLocalLatency(TimeUnit.MILLISECONDS.toNanos(940));
    gatewayA.delays.recordSnapshotInstall(loop.nanoTime());
    scheduler.runForMillis(29_000);
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isZero();
    scheduler.runForMillis(2_000);
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isEqualTo(900);
  }

  @Test
  void writesThatAnElectionHeldAreNoDelay() {
    gatewayA.delays.recordPeerLoss(loop.nanoTime());
    scheduler.runForMillis(150);
    gatewayA.sizer.recordResponse(REQUEST_BYTES, TimeUnit.MILLISECONDS.toNanos(640), true);
    scheduler.runForMillis(150);
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isZero();

    scheduler.runForMillis(1_000);
    gatewayA.sizer.recordResponse(REQUEST_BYTES, TimeUnit.MILLISECONDS.toNanos(640), true);
    scheduler.runForMillis(100);
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isEqualTo(600);
  }

  @Test
  void theWindowIsBounded() {
    measureRates();
    scheduler.runForMillis(5_000);
    assertThat(gatewayA.sizer.getLimitBytes()).isEqualTo(16 * LIMITS.produceWindowBytes());
  }

  @Test
  void anIdleGatewayReportsNoDelayAndReturnsToTheInitialWindow() {
    limitLinks(gatewayA, gatewayC, 60);
    measureRates();
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isPositive();
    gatewayA.hasDemand = false;
    scheduler.runForMillis(10_000);
    assertThat(gatewayA.delays.getReportedDelayMillis(loop.nanoTime())).isZero();
    assertThat(gatewayA.sizer.getLimitBytes()).isEqualTo(LIMITS.produceWindowBytes());
  }
}

package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Failure detection, on the simulator. Nodes 0, 1 and 2 are in regions a, b and c. */
class LivenessTest {
  @Test
  void silentRegionIsDetectedAndReconnectedAfterHeal() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedMesh mesh = new SimulatedMesh(seed, 3);
      mesh.startTraffic(10);
      mesh.scheduler.runForMillis(500 + seed * 7);
      mesh.network.isolateRegion("b");
      long detectionMillis =
          mesh.scheduler.runUntil(
              () -> mesh.isDisconnected(0, 1) && mesh.isDisconnected(2, 1), 510);
      assertThat(detectionMillis).isGreaterThan(350);

      mesh.scheduler.runForMillis(20_000 + seed * 31);
      mesh.network.heal();
      mesh.scheduler.runUntil(mesh::isFullyConnected, 800);
      assertThat(mesh.getDownCount()).isEqualTo(4);
    }
  }

  @Test
  void anExtendedTimeoutOutlastsASilenceUntilItIsWithdrawn() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    mesh.scheduler.runForMillis(500);
    Transport transport = mesh.nodes[0].getTransport();
    transport.setHeartbeatTimeoutExtended(1, true);
    mesh.network.isolateRegion("b");
    mesh.scheduler.runForMillis(1_500);
    assertThat(mesh.isDisconnected(0, 1)).isFalse();

    transport.setHeartbeatTimeoutExtended(1, false);
    mesh.scheduler.runUntil(() -> mesh.isDisconnected(0, 1), 110);
  }

  @Test
  void sessionsFormAndLastAtARoundTripOf1500Millis() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    mesh.network.isolateRegion("b");
    mesh.scheduler.runForMillis(5_000);
    List.of("a", "c").forEach(region -> mesh.network.setRoundTripMillis("b", region, 1500));
    mesh.network.heal();
    mesh.scheduler.runUntil(mesh::isFullyConnected, 15_000);

    int downCount = mesh.getDownCount();
    mesh.scheduler.runForMillis(30_000);
    assertThat(mesh.getDownCount()).isEqualTo(downCount);
  }

  @Test
  void silentRegionOfThreeNodesIsDetectedInHalfTheTimeout() {
    for (long seed = 0; seed < 30; seed++) {
      SimulatedMesh mesh = new SimulatedMesh(seed, 9);
      mesh.startTraffic(10);
      mesh.scheduler.runForMillis(500 + seed * 7);
      mesh.network.isolateRegion("b");
      // Each of the 6 survivors ends 3 sessions. The isolated nodes wait for the whole timeout.
      assertThat(mesh.scheduler.runUntil(() -> mesh.getDownCount() == 18, 275)).isGreaterThan(150);
      assertThat(mesh.recorders[1].downCount).hasValue(0);
    }
  }

  @Test
  void sessionsThatAwaitTheirFirstHeartbeatDoNotCountAsASilentRegion() {
    for (long seed = 0; seed < 10; seed++) {
      SimulatedMesh mesh = new SimulatedMesh(seed, 6);
      mesh.network.isolateRegion("c");
      mesh.scheduler.runForMillis(5_000);
      for (int roundTripMillis = 100; roundTripMillis <= 500; roundTripMillis += 100) {
        mesh.network.setRoundTripMillis("a", "b", roundTripMillis);
        mesh.network.setRoundTripMillis("a", "c", roundTripMillis);
        mesh.scheduler.runForMillis(1_000);
      }
      int downCount = mesh.getDownCount();

      mesh.network.heal();

      mesh.scheduler.runUntil(mesh::isFullyConnected, 10_000);
      assertThat(mesh.getDownCount()).isEqualTo(downCount);
    }
  }

  @Test
  void shortPauseOfTwoOfARegionsThreeNodesEndsNoSession() {
    SimulatedMesh mesh = new SimulatedMesh(1, 9);
    mesh.nodes[1].pause();
    mesh.nodes[4].pause();
    mesh.scheduler.runForMillis(350);
    mesh.nodes[1].resume();
    mesh.nodes[4].resume();
    mesh.scheduler.runForMillis(2_000);
    assertThat(mesh.getDownCount()).isZero();
  }

  @Test
  void lastReachableRegionGetsTheWholeTimeout() {
    SimulatedMesh mesh = new SimulatedMesh(1, 9);
    mesh.network.isolateRegion("a");
    mesh.scheduler.runForMillis(2_000);
    int downCount = mesh.getDownCount();
    List<SimulatedNode> regionNodes = List.of(mesh.nodes[1], mesh.nodes[4], mesh.nodes[7]);
    regionNodes.forEach(SimulatedNode::pause);
    mesh.scheduler.runForMillis(350);
    regionNodes.forEach(SimulatedNode::resume);
    mesh.scheduler.runForMillis(2_000);
    assertThat(mesh.getDownCount()).isEqualTo(downCount);
  }

  @Test
  void oneWayCutEndsSessionOnBothSides() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.network.cutOneWay("a", "b");
    mesh.scheduler.runUntil(() -> mesh.isDisconnected(0, 1), 550);
  }

  @Test
  void killedProcessIsDetectedWithoutTimeout() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.nodes[1].kill();
    mesh.scheduler.runUntil(() -> !mesh.recorders[0].isUp(1), 25);
  }

  @ParameterizedTest
  @EnumSource(Channel.class)
  void stalledDataConnectionEndsSession(Channel channel) {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.recorders[0].sendNext(1, channel, 100);
    mesh.scheduler.runForMillis(1_000);
    mesh.network.stallChannel(0, 1, channel);
    mesh.recorders[0].sendNext(1, channel, 100);

    long timeoutMillis = SessionOptions.DEFAULT.getStallTimeoutMillis(channel);
    mesh.scheduler.runUntil(() -> mesh.getDownCount() == 2, timeoutMillis + 300);
    mesh.scheduler.runUntil(mesh::isFullyConnected, 400);
  }

  @Test
  void messageThatTakesLongerThanStallTimeoutIsDelivered() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.network.setBytesPerSecond("a", "b", 2_000_000);
    mesh.recorders[0].sendNext(1, Channel.LIVE, 20_000_000);
    mesh.scheduler.runUntil(() -> mesh.recorders[1].receivedCount.get() == 1, 11_000);
    assertThat(mesh.getDownCount()).isZero();
  }

  @Test
  void onePercentLossEndsNoSessionInTenMinutes() {
    SimulatedMesh mesh = new SimulatedMesh(1, 10);
    for (String[] pair : new String[][] {{"a", "b"}, {"a", "c"}, {"b", "c"}}) {
      mesh.network.setRoundTripMillis(pair[0], pair[1], 40);
      mesh.network.setLossPercent(pair[0], pair[1], 1);
    }
    mesh.scheduler.runForMillis(600_000);
    assertThat(mesh.getDownCount()).isZero();
  }

  @Test
  void pauseOfAllProcessesEndsNoSession() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    Arrays.stream(mesh.nodes).forEach(SimulatedNode::pause);
    mesh.scheduler.runForMillis(30_000);
    Arrays.stream(mesh.nodes).forEach(SimulatedNode::resume);
    mesh.scheduler.runForMillis(10_000);
    assertThat(mesh.getDownCount()).isZero();
  }

  @Test
  void pausedProcessLosesItsSessionsAndRegainsThem() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    mesh.nodes[0].pause();
    mesh.scheduler.runUntil(() -> !mesh.recorders[1].isUp(0) && !mesh.recorders[2].isUp(0), 550);
    mesh.scheduler.runForMillis(10_000);
    mesh.nodes[0].resume();
    mesh.scheduler.runUntil(mesh::isFullyConnected, 500);
  }

  @Test
  void busyCoreLoopKeepsSessionsButStuckOneLosesThem() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.nodes[0].getLoop().pauseThread();
    mesh.scheduler.runForMillis(4_500);
    assertThat(mesh.getDownCount()).isZero();

    mesh.scheduler.runUntil(() -> !mesh.recorders[1].isUp(0), 1_000);
    mesh.nodes[0].resume();
    mesh.scheduler.runUntil(mesh::isFullyConnected, 1_000);
  }

  @Test
  void unhealthyNodeEndsAndRefusesSessions() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    AtomicBoolean healthy = new AtomicBoolean(false);
    mesh.getTransport(0).addHealthCheck("wal", healthy::get);
    mesh.scheduler.runUntil(() -> mesh.isDisconnected(0, 1), 250);
    mesh.scheduler.runForMillis(10_000);
    assertThat(mesh.recorders[1].upCount).hasValue(1);

    healthy.set(true);
    mesh.scheduler.runUntil(mesh::isFullyConnected, 500);
  }

  @Test
  void slowSessionSendsFewerHeartbeatsUntilOneSideNeedsFastOnes() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2, PeerInterest.SLOW, SessionOptions.DEFAULT);
    long slowBytes = measureBytesFromB(mesh);
    mesh.getTransport(0).setInterest(Service.BACKFILL, 1, PeerInterest.FAST);
    assertThat(measureBytesFromB(mesh)).isGreaterThan(4 * slowBytes);
    mesh.getTransport(0).setInterest(Service.BACKFILL, 1, PeerInterest.NONE);
    assertThat(measureBytesFromB(mesh)).isLessThan(2 * slowBytes);
    assertThat(mesh.getDownCount()).isZero();

    mesh.nodes[1].powerOff();
    assertThat(mesh.scheduler.runUntil(() -> !mesh.recorders[0].isUp(1), 3_100))
        .isGreaterThan(2_000);
  }

  @Test
  void roundTripTimeShowsQueueingDelay() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    RoundTripTime idle = mesh.getTransport(1).getRoundTripTime(0);
    assertThat(idle.minNanos()).isBetween(40_000_000L, 42_000_000L);
    assertThat(idle.recentNanos()).isBetween(40_000_000L, 42_000_000L);

    mesh.network.setBytesPerSecond("a", "b", 5_000_000);
    mesh.recorders[0].sendNext(1, Channel.BULK, 20_000_000);
    mesh.scheduler.runForMillis(2_000);
    RoundTripTime loaded = mesh.getTransport(1).getRoundTripTime(0);
    assertThat(loaded.minNanos()).isLessThanOrEqualTo(idle.minNanos());
    assertThat(loaded.recentNanos()).isGreaterThan(90_000_000L);
  }

  private static long measureBytesFromB(SimulatedMesh mesh) {
    long startBytes = mesh.network.getCarriedBytes("b", "a");
    mesh.scheduler.runForMillis(20_000);
    return mesh.network.getCarriedBytes("b", "a") - startBytes;
  }
}

package io.stretchlog.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Idle brokers on real sessions over the simulated network. */
class NodeHealthTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Map<Integer, String> regions =
      new TreeMap<>(Map.of(1, "a", 2, "a", 3, "a", 11, "b", 12, "b", 21, "c"));
  private final Map<Integer, NodeHealth> views = new TreeMap<>();
  private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
  private boolean isHealthy = true;

  @BeforeEach
  void startNodes() {
    regions.forEach((nodeId, region) -> {
      SimulatedNode node = network.startNode(nodeId, region, nodeId);
      regions.forEach((peerId, peerRegion) ->
          node.getTransport().declarePeer(SimulatedNetwork.getAddress(peerId, peerRegion)));
      node.getTransport().raiseFeatureLevel(FeatureLevel.LEVEL_1);
      node.getTransport().addHealthCheck("disk", () -> isHealthy || nodeId != 1);
      NodeHealth health =
          new NodeHealth(
              node.getLoop(), node.getTransport(), Node.Role.BROKER, () -> DiskSample.UNUSED, 0);
      health.setServingClients(true);
      health.watchBrokers(List.copyOf(regions.keySet()));
      nodes.put(nodeId, node);
      views.put(nodeId, health);
    });
    scheduler.runForMillis(5_000);
  }

  @Test
  void brokersOfARegionLearnThatEachIsIsolatedUntilTheHeal() {
    assertThat(views.get(2).getStatus(1).servesAllClients()).isTrue();
    network.isolateRegion("a");
    scheduler.runForMillis(10_000);
    assertThat(getReason(2, 1)).isEqualTo(Reason.ISOLATED);
    assertThat(getReason(1, 1)).isEqualTo(Reason.ISOLATED);
    assertThat(views.get(1).hasLostAllSessions()).isFalse();
    assertThat(views.get(1).getRegionStatus("b")).isEqualTo(RegionStatus.HEALTHY);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.UNREACHABLE);
    network.heal();
    scheduler.runForMillis(2_000);
    assertThat(getReason(2, 1)).isEqualTo(Reason.NONE);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.HEALTHY);
  }

  @Test
  void brokersOfARegionWithFaultyLinksNeverDifferInBeingImpaired() {
    NodeHealth view = views.get(1);
    List<Boolean> agreements = new ArrayList<>();
    view.addListener(
        () -> agreements.add(view.getStatus(1).isImpaired() == view.getStatus(2).isImpaired()));
    network.isolateRegion("a");
    scheduler.runForMillis(10_000);
    network.heal();
    scheduler.runForMillis(10_000);
    List.of("b", "c").forEach(region -> network.setRoundTripMillis("a", region, 400));
    scheduler.runForMillis(10_000);
    assertThat(getReason(1, 2)).isEqualTo(Reason.SLOW_LINK);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.DEGRADED);
    assertThat(view.getRegionStatus("b")).isEqualTo(RegionStatus.HEALTHY);
    List.of("b", "c").forEach(region -> network.setRoundTripMillis("a", region, 30));
    scheduler.runForMillis(10_000);
    assertThat(getReason(1, 2)).isEqualTo(Reason.NONE);
    assertThat(agreements).containsOnly(true);
  }

  @Test
  void aBrokerThatHearsNoOtherBrokerAssumesThatItsNeighborsServe() {
    views.get(21).setServingClients(false);
    for (int nodeId : List.of(2, 3, 11, 12)) {
      nodes.get(1).getTransport().removePeer(nodeId);
      nodes.get(nodeId).getTransport().removePeer(1);
    }
    scheduler.runForMillis(3_000);
    assertThat(views.get(1).hasLostAllSessions()).isFalse();
    assertThat(views.get(1).isAssumedToServe(2)).isTrue();
  }

  private SimulatedLoop startClientLoop() {
    SimulatedLoop loop = nodes.get(2).getLoop().startChildLoop("client", 1_000_000);
    views.get(2).watchClientLoop(loop);
    scheduler.runForMillis(1_000);
    return loop;
  }

  @Test
  void aStalledClientLoopMakesItsBrokerAbsentAndUnresponsive() {
    SimulatedLoop loop = startClientLoop();
    long startNanos = loop.nanoTime();

    loop.pauseThread();
    scheduler.runForMillis(1_000);
    assertThat(views.get(2).hasStalledLoop()).isTrue();
    assertThat(views.get(2).getLastAbsenceNanos()).isEqualTo(loop.nanoTime());
    scheduler.runForMillis(1_000);
    assertThat(List.of(getReason(1, 2), getReason(3, 2))).containsOnly(Reason.UNRESPONSIVE);

    loop.resume();
    scheduler.runForMillis(20_000);
    assertThat(views.get(2).hasStalledLoop()).isFalse();
    assertThat(views.get(2).getLastAbsenceNanos() - startNanos)
        .isBetween(2_000_000_000L, 2_100_000_000L);
    assertThat(getReason(1, 2)).isEqualTo(Reason.NONE);
  }

  @Test
  void aClientLoopThatLagsBy100MillisecondsImpairsNothing() {
    SimulatedLoop loop = startClientLoop();
    long absenceNanos = views.get(2).getLastAbsenceNanos();
    List<Reason> reasons = new ArrayList<>();

    loop.setTaskDurationNanos(100_000_000);
    for (int index = 0; index < 200; index++) {
      loop.execute(() -> {});
      scheduler.runForMillis(200);
      reasons.addAll(List.of(getReason(1, 2), getReason(2, 2)));
    }

    assertThat(reasons).containsOnly(Reason.NONE);
    assertThat(views.get(2).getLastAbsenceNanos()).isEqualTo(absenceNanos);
  }

  @Test
  void oneSlowLinkImpairsNoNode() {
    network.setRoundTripMillis("a", "b", 400);
    scheduler.runForMillis(10_000);
    assertThat(views.values()).noneMatch(NodeHealth::hasImpairedNode);
    assertThat(views.get(1).hasLinkFault(11)).isTrue();
    assertThat(views.get(21).hasAnyLinkFault()).isFalse();
    assertThat(views.get(1).getRegionStatus("b")).isEqualTo(RegionStatus.HEALTHY);
  }

  @Test
  void aBrokerThatAloneIsIsolatedIsReported() {
    for (int nodeId : List.of(11, 12, 21)) {
      nodes.get(2).getTransport().removePeer(nodeId);
      nodes.get(nodeId).getTransport().removePeer(2);
    }
    scheduler.runForMillis(2_100);
    assertThat(getReason(1, 2)).isEqualTo(Reason.ISOLATED);
    assertThat(getReason(1, 1)).isEqualTo(Reason.NONE);
  }

  @Test
  void theWholeRegionLearnsOfASilentBrokerLongBeforeItsSessionsEnd() {
    nodes.get(2).powerOff();
    scheduler.runForMillis(1_200);
    assertThat(List.of(getReason(1, 2), getReason(3, 2))).containsOnly(Reason.UNRESPONSIVE);
    scheduler.runForMillis(10_000);
    assertThat(views.get(3).getStatus(2).isReachable()).isFalse();
    assertThat(getReason(3, 2)).isEqualTo(Reason.UNRESPONSIVE);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.HEALTHY);
  }

  private void useFastSessionsInRegionA() {
    for (int nodeId : List.of(1, 2, 3)) {
      for (int peerId : List.of(1, 2, 3)) {
        if (peerId != nodeId) {
          nodes
              .get(nodeId)
              .getTransport()
              .setInterest(Service.CLIENT_ROUTING, peerId, PeerInterest.FAST);
        }
      }
    }
    scheduler.runForMillis(2_000);
  }

  @ParameterizedTest
  @CsvSource({"true, UNRESPONSIVE", "false, NO_SESSION"})
  void silenceDiffersFromAnExitAlthoughAFastSessionEndsFirst(boolean isSilent, Reason expected) {
    useFastSessionsInRegionA();
    if (isSilent) {
      nodes.get(2).powerOff();
    } else {
      nodes.get(2).kill();
    }
    scheduler.runForMillis(1_500);
    assertThat(List.of(getReason(1, 2), getReason(3, 2))).containsOnly(expected);
    scheduler.runForMillis(10_000);
    assertThat(List.of(getReason(1, 2), getReason(3, 2))).containsOnly(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBrokerWithoutANetworkSuspectsNoOther(boolean usesFastSessions) {
    if (usesFastSessions) {
      useFastSessionsInRegionA();
    }
    network.isolateNode(1);
    for (int step = 0; step < 100; step++) {
      scheduler.runForMillis(50);
      assertThat(getReason(1, 2)).isNotEqualTo(Reason.UNRESPONSIVE);
    }
  }

  @Test
  void aBrokerWithAStalledConnectionDoesNotDisplaceAHealthyOne() {
    network.stallChannel(1, 2, Channel.LIVE);
    scheduler.runForMillis(2_000);
    assertThat(views.values()).noneMatch(NodeHealth::hasImpairedNode);
  }

  @Test
  void aBrokerWhoseCoreLoopHangsIsUnresponsive() {
    nodes.get(2).getLoop().pauseThread();
    scheduler.runForMillis(1_700);
    assertThat(getReason(3, 2)).isEqualTo(Reason.UNRESPONSIVE);
  }

  @Test
  void plannedStopsOfAllKnownBrokersDoNotMakeTheirRegionUnreachable() {
    // Node 3 stands for the region's controller.
    views.get(3).setServingClients(false);
    List.of(1, 2).forEach(nodeId -> views.get(nodeId).setDraining(true));
    scheduler.runForMillis(500);
    List.of(1, 2).forEach(nodeId -> nodes.get(nodeId).kill());
    scheduler.runForMillis(5_000);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.HEALTHY);
    network.isolateRegion("a");
    scheduler.runForMillis(2_000);
    assertThat(views.get(11).getRegionStatus("a")).isEqualTo(RegionStatus.UNREACHABLE);
  }

  @ParameterizedTest
  @CsvSource({"1, SLOW_PROCESS", "3, NONE"})
  void aBusyBrokerIsSlowOnlyIfTheOthersOfItsRegionAreNot(int busyCount, Reason expected) {
    List<SimulatedNode> busyNodes = List.copyOf(nodes.values()).subList(0, busyCount);
    for (int round = 0; round < 40; round++) {
      busyNodes.forEach(node -> node.getLoop().pauseThread());
      scheduler.runForMillis(120);
      busyNodes.forEach(SimulatedNode::resume);
      scheduler.runForMillis(10);
    }
    assertThat(getReason(1, 1)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"120, HEALTHY", "700, DEGRADED"})
  void aBusyRegionLosesItsMembersOnlyIfItAnswersLate(long pauseMillis, RegionStatus expected) {
    views.get(1).setActivePeers(Set.of(11, 21));
    views.get(21).setActivePeers(Set.of(1, 11));
    for (int round = 0; round < 40; round++) {
      nodes.get(21).getLoop().pauseThread();
      scheduler.runForMillis(pauseMillis);
      nodes.get(21).resume();
      scheduler.runForMillis(10);
    }
    assertThat(views.get(1).getStatus(21).isDegraded()).isTrue();
    assertThat(views.get(1).getRegionStatus("c")).isEqualTo(expected);
  }

  @Test
  void aPausedBrokerKnowsOfItsAbsenceBeforeAnyTimerHasRun() {
    long startNanos = views.get(2).getLastAbsenceNanos();
    nodes.get(2).pause();
    scheduler.runForMillis(150);
    assertThat(views.get(2).getLastAbsenceNanos()).isEqualTo(startNanos);
    scheduler.runUntil(() -> getReason(1, 2) == Reason.UNRESPONSIVE, 2_000);
    assertThat(views.get(2).getLastAbsenceNanos()).isEqualTo(nodes.get(2).getLoop().nanoTime());
  }

  @Test
  void aResumedBrokerReportsItsAbsenceToItsListeners() {
    long startNanos = views.get(2).getLastAbsenceNanos();
    AtomicLong reportedNanos = new AtomicLong(startNanos);
    views.get(2).addListener(() -> reportedNanos.set(views.get(2).getLastAbsenceNanos()));
    nodes.get(2).pause();
    scheduler.runForMillis(700);
    nodes.get(2).resume();
    scheduler.runForMillis(1);
    assertThat(reportedNanos.get()).isGreaterThan(startNanos);
  }

  @Test
  void aBrokerThatHasNotServedYetIsExpectedOnlyWhileItsRegionStarts() {
    assertThat(views.get(1).isAssumedToServe(4)).isFalse();
    views.get(1).setStartingRegion(true);
    assertThat(views.get(1).isAssumedToServe(4)).isTrue();
    assertThat(views.get(1).isAssumedToServe(2)).isFalse();
  }

  @Test
  void anUnhealthyBrokerKnowsThatItHasLostAllSessions() {
    isHealthy = false;
    scheduler.runForMillis(5_000);
    assertThat(views.get(1).hasLostAllSessions()).isTrue();
    assertThat(views.get(2).getStatus(1).acceptsClients()).isFalse();
    isHealthy = true;
    scheduler.runForMillis(10_000);
    assertThat(getReason(1, 1)).isEqualTo(Reason.NONE);
    assertThat(views.get(2).getStatus(1).acceptsClients()).isTrue();
  }

  @Test
  void aBrokersReportReachesItsPeersWhileItHasASession() {
    BrokerReport report = BrokerReport.newBuilder().setClientHost("moved").build();
    views.get(2).setBrokerReporter(() -> report);
    scheduler.runForMillis(500);
    assertThat(views.get(1).findBrokerReport(2)).isEqualTo(report);
    nodes.get(2).kill();
    scheduler.runForMillis(500);
    assertThat(views.get(1).listBrokerReports()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, true", "11000, false"})
  void aBackfillingBrokerKeepsItsGroupsBesideASlowOneThatLeadsNone(
      long stableMillis, boolean expected) {
    SimulatedNode node = network.startNode(4, "a", 4);
    List.of(11, 21)
        .forEach(peerId -> {
          node.getTransport().declarePeer(SimulatedNetwork.getAddress(peerId, regions.get(peerId)));
          nodes.get(peerId).getTransport().declarePeer(node.getAddress());
        });
    NodeHealth health =
        new NodeHealth(
            node.getLoop(), node.getTransport(), Node.Role.BROKER, () -> DiskSample.UNUSED, 10_000);
    health.watchBrokers(List.of(11, 21));
    health.setBackfilling(true);
    scheduler.runForMillis(1_000 + stableMillis);
    for (int round = 0; round < 60; round++) {
      nodes.get(21).getLoop().pauseThread();
      scheduler.runForMillis(120);
      nodes.get(21).resume();
      scheduler.runForMillis(10);
    }
    assertThat(health.getStatus(21).isImpaired()).isTrue();
    assertThat(health.shouldCampaign()).isEqualTo(expected);
  }

  @Test
  void sessionsThatEndBecauseTheyAreIdleAreNoFlapping() {
    SimulatedNode node = network.startNode(4, "a", 4);
    Transport dialer = nodes.get(11).getTransport();
    dialer.declarePeer(node.getAddress());
    node.getTransport().declarePeer(nodes.get(11).getAddress());
    for (int round = 0; round < 3; round++) {
      dialer.setInterest(Service.STANDBY_GATEWAY, 4, PeerInterest.SLOW);
      scheduler.runForMillis(500);
      assertThat(views.get(11).getStatus(4).isReachable()).isTrue();
      dialer.setInterest(Service.STANDBY_GATEWAY, 4, PeerInterest.NONE);
      scheduler.runForMillis(5_000);
      assertThat(views.get(11).getStatus(4).isReachable()).isFalse();
      assertThat(views.get(21).isSuspectedBy(11, 4)).isFalse();
    }
  }

  private Reason getReason(int observerNodeId, int nodeId) {
    return views.get(observerNodeId).getStatus(nodeId).reason();
  }
}

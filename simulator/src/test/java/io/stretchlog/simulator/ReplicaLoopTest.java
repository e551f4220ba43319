package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.partition.backfill.NullOnFailure;
import io.stretchlog.replication.api.GroupClient;
import io.stretchlog.replication.api.LoopGroupClient;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.ControllerAddresses;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Brokers whose partitions belong to replica loops, of which one may lag behind the others. */
class ReplicaLoopTest extends GateFixture {
  private int replicaLoopCount = 2;

  @BeforeEach
  void startClusterWithLoops() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 1);
    newCluster.replicaLoopCounts = () -> replicaLoopCount;
    startCluster(newCluster, 1);
  }

  @AfterEach
  void assertNoNodeHasFailed() {
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void offsetsShardsAreOnTheCoreLoopAndPartitionsOnAllOthers() {
    for (int startCount = 0; startCount < 2; startCount++) {
      SimulatedProcess broker = cluster.getProcess(1);
      assertThat(listGroupIds(Topic.CONSUMER_OFFSETS))
          .map(broker::getOwnerLoop)
          .containsOnly(broker.getLoop());
      assertThat(listGroupIds("orders"))
          .map(broker::getOwnerLoop)
          .hasSameElementsAs(broker.listOwnerLoops().subList(1, 3));
      cluster.kill(1);
      cluster.start(1);
    }
  }

  @Test
  void writesSurvivePowerLossesBetweenWhichTheLoopCountChanges() {
    for (int count : List.of(3, 2, 0, 1, 3)) {
      List.of(1, 2, 3).forEach(cluster::powerOff);
      replicaLoopCount = count;
      List.of(1, 2, 3).forEach(cluster::start);
      load.awaitWritesToAllPartitions(15_000);
      cluster.scheduler.runForMillis(3_000);
    }
    load.verifyAllReplicas();
  }

  /** Each request then names ranges of several of the sources' loops. */
  @Test
  void brokerWithAnotherLoopCountFillsItsGaps() {
    load.sendIntervalMillis = 2;
    cluster.kill(3);
    cluster.scheduler.runForMillis(5_000);
    replicaLoopCount = 1;
    cluster.start(3);
    load.verifyAllReplicas();
    assertThat(cluster.getProcess(3).getPartitionStats().backfill().copiedBytes()).isPositive();
  }

  @Test
  void storedGroupsStayOnTheCoreLoopIfTheMetadataIsMissing() throws IOException {
    cluster.kill(1);
    for (String path : cluster.getDisk(1).list("")) {
      if (path.contains("metadata")) {
        cluster.getDisk(1).delete(path);
      }
    }
    SimulatedProcess broker = cluster.start(1);
    assertThat(broker.getImage().getVersion()).isZero();
    cluster.awaitInSync();
    admin.createTopic("later", 1);

    assertThat(listGroupIds("orders")).map(broker::getOwnerLoop).containsOnly(broker.getLoop());
    assertThat(listGroupIds("later")).map(broker::getOwnerLoop).doesNotContain(broker.getLoop());
    load.verifyAllReplicas();
  }

  @Test
  void settingsAreConfirmedOnlyWhenEveryLoopHasThem() {
    SimulatedProcess broker = cluster.getProcess(1);
    SimulatedLoop lagging = broker.listOwnerLoops().getLast();
    List<Boolean> results = new ArrayList<>();
    lagging.pauseThread();
    admin.createTopic("later", 6);
    broker.execute(() -> broker.broker().getAgent().refreshSettings(results::add));
    cluster.scheduler.runForMillis(300);
    assertThat(broker.getImage().findTopic("later")).isNotNull();
    assertThat(results).isEmpty();

    lagging.resume();
    cluster.scheduler.runUntil(() -> !results.isEmpty(), 1_000);
    assertThat(results).containsExactly(true);
    assertThat(listGroupIds("later")).allMatch(id -> broker.getPartitions(id).hasReplica(id));
  }

  /** The loop still believes that broker 3 is connected and has acknowledged everything. */
  @Test
  void evidenceOfALaggingLoopPredatesNoSessionEnd() {
    load.stop();
    long groupId =
        listGroupIds("orders").stream()
            .filter(id -> cluster.findLeader(id) == 1)
            .findFirst()
            .orElseThrow();
    var rpc = connectProber(1);
    SimulatedLoop lagging = cluster.getProcess(1).getOwnerLoop(groupId);
    lagging.pauseThread();
    cluster.kill(3);
    cluster.scheduler.runUntil(() -> !cluster.getProcess(1).node().getTransport().isUp(3), 100);
    List<Wire.AgentResponse> responses = new ArrayList<>();
    Wire.AgentRequest request = Wire.AgentRequest.newBuilder().addProbeGroupIds(groupId).build();
    rpc.call(1, Channel.LIVE, request, 5_000, new NullOnFailure<>(responses::add));
    cluster.scheduler.runForMillis(100);
    assertThat(responses).isEmpty();

    lagging.resume();
    cluster.scheduler.runUntil(() -> !responses.isEmpty(), 1_000);
    assertThat(responses.getFirst().getGroups(0).getInSyncMembersList())
        .map(member -> member.getReplica().getNodeId())
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void drainEndsOnlyWhenNoLoopLeadsAGroup() {
    SimulatedProcess broker = cluster.getProcess(1);
    List<Long> groupIds = listGroupIds("orders");
    assertThat(groupIds).anyMatch(id -> cluster.findLeader(id) == 1);
    broker.listOwnerLoops().stream()
        .skip(1)
        .forEach(loop -> loop.setMaxInboxDelayNanos(20_000_000));
    List<Integer> leaderIds = new ArrayList<>();
    broker.execute(() ->
        broker
            .broker()
            .getAgent()
            .prepareToStop(() ->
                cluster.scheduler.scheduleMillis(
                    0,
                    () ->
                        groupIds.forEach(
                            id -> leaderIds.add(broker.getGroups(id).getLeaderNodeId(id))))));

    cluster.scheduler.runUntil(() -> !leaderIds.isEmpty(), 5_000);
    assertThat(leaderIds).doesNotContain(1);
  }

  @Test
  void stalledLoopLosesItsLeadershipsWhileTheCoreLoopRuns() {
    long groupId =
        listGroupIds("orders").stream()
            .filter(id -> cluster.findLeader(id) == 1)
            .findFirst()
            .orElseThrow();
    SimulatedLoop stalled = cluster.getProcess(1).getOwnerLoop(groupId);
    stalled.pauseThread();

    cluster.scheduler.runUntil(() -> cluster.findLeader(groupId) > 1, 1_500);
    cluster.scheduler.runForMillis(10_000);
    assertThat(cluster.getProcess(1).node().getTransport().getPeers()).isEmpty();

    stalled.resume();
    load.awaitWritesToAllPartitions(15_000);
    load.verifyAllReplicas();
  }

  @Test
  void onePauseOfALoopMovesNoLeadershipButRepeatedOnesDo() {
    cluster.scheduler.runForMillis(15_000);
    SimulatedProcess broker = cluster.getProcess(1);
    SimulatedLoop loop = broker.listOwnerLoops().getLast();
    NodeHealth health = broker.getReplication().getHealth();
    Runnable pauseTask =
        () -> {
          loop.pauseThread();
          cluster.scheduler.runForMillis(300);
          loop.resume();
          cluster.scheduler.runForMillis(300);
        };

    pauseTask.run();
    assertThat(health.getStatus(1).isImpaired()).isFalse();

    pauseTask.run();
    assertThat(health.getStatus(1).isImpaired()).isTrue();
  }

  @Test
  void slowLoopDoesNotMultiplyTheWaitForLeadersAtTheStart() {
    List.of(1, 2, 3).forEach(cluster::kill);
    SimulatedProcess broker = cluster.start(1);
    broker.listOwnerLoops().getLast().setMaxInboxDelayNanos(200_000_000);

    cluster.scheduler.runUntil(broker.broker().getAgent()::isServing, 6_000);
  }

  @Test
  void coreLoopReachesAPartitionsGroupThroughItsClient() {
    SimulatedProcess broker = cluster.getProcess(1);
    GroupClient client = new LoopGroupClient(broker.getLoop(), broker.getReplication());
    List<Boolean> results = new ArrayList<>();
    broker.execute(() ->
        listGroupIds("orders")
            .forEach(groupId ->
                client.confirmRead(
                    groupId,
                    isConfirmed -> results.add(isConfirmed && broker.getLoop().inEventLoop()))));

    cluster.scheduler.runForMillis(200);
    assertThat(results).hasSize(6).containsOnly(true);
  }

  private List<Long> listGroupIds(String topic) {
    return cluster.getImage().findTopic(topic).groupIds();
  }

  /** Starts a node that can ask as a controller does. */
  private Rpc<Wire.AgentRequest, Wire.AgentResponse> connectProber(int brokerId) {
    SimulatedNode prober = cluster.network.startNode(900, SimulatedCluster.getRegion(brokerId), 1);
    Transport transport = prober.getTransport();
    var rpc =
        new Rpc<>(
            prober.getLoop(),
            transport,
            Service.BROKER_AGENT,
            Wire.AgentRequest.parser(),
            Wire.AgentResponse.parser());
    transport.setControllerAddresses(
        new ControllerAddresses(cluster.configuredControllers, List.of()));
    transport.declarePeer(cluster.getProcess(brokerId).node().getAddress());
    transport.setInterest(Service.BROKER_AGENT, brokerId, PeerInterest.FAST);
    cluster.scheduler.runUntil(() -> transport.isUp(brokerId), 5_000);
    return rpc;
  }
}

package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus;
import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.NodeStatus.State;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Slow processes and slow, lossy or flapping links. Nodes 1, 2 and 3 each lead two groups. */
class DegradedNodeTest {
  private static final int GROUP_COUNT = 6;
  private static final List<Integer> PREFERRED_LEADERS = List.of(1, 2, 3, 1, 2, 3);

  /** Large enough that the resends after a fault cause no backpressure. */
  private static final StorageConfig STORAGE_CONFIG =
      new StorageConfig(1 << 20, 4 << 20, 1 << 20, 1 << 10, 1 << 20, 1 << 20, 1 << 20);

  private final ListCluster list =
      new ListCluster(
          Long.getLong("seed", 1),
          GROUP_COUNT,
          ReplicationOptions.createForHeap(64 << 20),
          STORAGE_CONFIG);
  private final TestCluster cluster = list.cluster;
  private final SimulatedNetwork network = cluster.network;

  /** Runs the periodic faults. */
  private final SimulatedLoop faultLoop = list.scheduler.createLoop();

  @BeforeEach
  void warmUp() {
    list.scheduler.runForMillis(15_000);
    list.runLoad(1000 + list.scheduler.getRandom().nextInt(1000), 1, 2, 3);
    assertThat(listLeaders()).isEqualTo(PREFERRED_LEADERS);
  }

  @ParameterizedTest
  @CsvSource({"60, 100", "120, 900", "300, 100", "400, 2000", "700, 300", "900, 100", "900, 2000"})
  void aNodeThatPausesRepeatedlyLosesItsLeaderships(long pauseMillis, long runMillis) {
    SimulatedLoop loop = cluster.getNode(1).loop();
    repeatFault(loop::pause, pauseMillis, loop::resume, runMillis);
    assertUnaffected(2, 3);
    faultLoop.kill();
    loop.resume();
    assertLeadersReturn();
  }

  @Test
  void aReconnectingRegionConfirmsNoSuspicion() {
    network.isolateRegion("a");
    list.runLoad(3000, 1, 2, 3);
    network.heal();
    network.cut("a", "c");
    network.setRoundTripMillis("b", "c", 150);
    for (int millis = 0; millis < 2500; millis += 50) {
      list.runLoad(50, 1, 2, 3);
      assertThat(list.getHost(2).getHealth().getStatus(3).isImpaired()).isFalse();
    }
  }

  @Test
  void aNodeWhoseCoreLoopHangsIsReplacedWhileItsHeartbeatsContinue() {
    cluster.getNode(1).loop().pauseThread();
    list.assertAcknowledgedWithin(list.runLoad(3000, 2, 3), 1000);
    assertThat(getStatus(1).state()).isEqualTo(State.DEGRADED);
    assertThat(getStatus(1).reason()).isEqualTo(Reason.LATE_RESPONSES);
    // Node 4 has no replica, and tries the replicas in the order 1, 2, 3.
    list.assertAcknowledgedWithin(list.runLoad(1000, 4), 200);
    cluster.getNode(1).loop().resume();
    assertLeadersReturn();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 10, 30})
  void aNodeThatLosesPacketsLosesItsLeaderships(int lossPercent) {
    list.loadIntervalMillis = 3;
    network.setNodeLossPercent(1, lossPercent);
    assertUnaffected(2, 3);
    list.loadIntervalMillis = 10;
    network.setNodeLossPercent(1, 0);
    assertLeadersReturn();
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 700, 1000})
  void aRegionWithSlowLinksLosesItsLeaderships(int roundTripMillis) {
    network.setRoundTripMillis("c", "a", roundTripMillis);
    network.setRoundTripMillis("c", "b", roundTripMillis);
    assertUnaffected(1, 2);
    assertThat(getStatus(3).reason()).isEqualTo(Reason.SLOW_LINK);
    network.setRoundTripMillis("c", "a", 30);
    network.setRoundTripMillis("c", "b", 40);
    assertLeadersReturn();
  }

  @ParameterizedTest
  @CsvSource({"200, 500", "200, 1200", "400, 2000", "700, 500", "3000, 3000"})
  void aFlappingRegionLosesItsLeaderships(long downMillis, long upMillis) {
    list.loadIntervalMillis = 5;
    repeatFault(() -> network.isolateRegion("c"), downMillis, network::heal, upMillis);
    assertUnaffected(1, 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {150, 400, 700, 1000})
  void leadershipsMoveToTheRegionOppositeASlowLink(int roundTripMillis) {
    network.setRoundTripMillis("a", "b", roundTripMillis);
    assertUnaffected(1, 2, 3);
    assertThat(listLeaders()).containsOnly(3);
    network.setRoundTripMillis("a", "b", 20);
    assertLeadersReturn();
  }

  @ParameterizedTest
  @CsvSource({"a, b, 3", "a, c, 2", "b, c, 1"})
  void leadershipsMoveToTheRegionOppositeACutLink(String first, String second, int leaderNodeId) {
    network.cut(first, second);
    assertUnaffected(1, 2, 3);
    assertThat(listLeaders()).containsOnly(leaderNodeId);
    network.heal();
    assertLeadersReturn();
  }

  @Test
  void aDegradedNodeStillFormsAQuorumWhenAnotherFails() {
    List.of("a", "b").forEach(region -> network.setRoundTripMillis("c", region, 200));
    list.scheduler.setAfterStep(() -> {
      // Node 2 fails during the election that replaces node 3.
      if (list.getHost(1).getLeaderNodeId(3) != 3 && cluster.getNode(2).process().isAlive()) {
        cluster.powerOff(2);
      }
    });
    list.assertAcknowledgedWithin(list.runLoad(5000, 1, 3), 3000);
    assertThat(cluster.getNode(2).process().isAlive()).isFalse();
    list.assertAcknowledgedWithin(list.runLoad(10_000, 1, 3), 250);
    list.assertConsistent(1, 3);
  }

  @Test
  void aSubstituteResendsNothingToADegradedLeaderThatCannotBeReplaced() {
    network.cut("a", "b");
    list.runLoad(5000, 1, 2, 3, 4);
    cluster.setIoDelay(3, 400);
    list.runLoad(5000, 1, 2, 3, 4);
    long resentCount = list.getHost(4).getStats().getResentProposalCount();

    List<Write> writes = list.runLoad(10_000, 1, 2, 3, 4);

    assertThat(list.getHost(4).getHealth().getStatus(3).isDegraded()).isTrue();
    assertThat(listLeaders()).containsOnly(3);
    assertThat(list.getHost(4).getStats().getResentProposalCount()).isEqualTo(resentCount);
    list.assertAcknowledgedWithin(selectWrites(writes, 4), 2000);
  }

  @Test
  void aSubstituteThatIsRefusedRepeatedlyResendsOneProposalPerGroup() {
    list.runLoad(1000, 4);
    cluster.powerOff(2);
    cluster.getNode(3).loop().pause();
    list.runLoad(2000, 4);
    list.loadIntervalMillis = 1;
    long resentCount = list.getHost(4).getStats().getResentProposalCount();

    List<Write> writes = list.runLoad(5000, 4);

    assertThat(list.getHost(4).getStats().getResentProposalCount() - resentCount)
        .isLessThan(writes.size() / 10);
    cluster.getNode(3).loop().resume();
    list.runLoad(3000, 4);
    list.assertAcknowledgedWithin(list.runLoad(1000, 4), 200);
    list.assertConsistent(1, 3);
  }

  @Test
  void aSubstituteFindsTheSuccessorOfAHungLeader() {
    list.runLoad(2000, 1, 2, 3, 4);
    cluster.getNode(3).loop().pauseThread();
    list.assertAcknowledgedWithin(selectWrites(list.runLoad(3000, 1, 2, 4), 4), 1300);
    cluster.getNode(3).loop().resume();
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void leadershipsAvoidANodeThatIsCatchingUp() {
    list.getHost(3).getHealth().setBackfilling(true);
    cluster.setIoDelay(1, 100);
    list.runLoad(3000, 1, 2, 3);
    assertThat(listLeaders()).containsExactly(2, 2, 3, 2, 2, 3);
    cluster.setIoDelay(1, 0);
    assertLeadersReturn();
    cluster.powerOff(1);
    list.runLoad(3000, 2, 3);
    assertThat(listLeaders()).containsExactly(2, 2, 3, 2, 2, 3);
  }

  @Test
  void congestionThatMovesBetweenLinksGivesACatchingUpNodeNoLeadership() {
    list.getHost(1).getHealth().setBackfilling(true);
    List<List<String>> links = List.of(List.of("b", "c"), List.of("a", "b"), List.of("a", "c"));
    for (int round = 0; round < 12; round++) {
      for (int index = 0; index < links.size(); index++) {
        boolean isCongested = round == 0 ? index == 0 : index != round % links.size();
        network.setRoundTripMillis(
            links.get(index).getFirst(), links.get(index).getLast(), isCongested ? 300 : 30);
      }
      list.runLoad(2000, 1, 2, 3);
      assertThat(listLeaders()).filteredOn(nodeId -> nodeId == 1).hasSizeLessThanOrEqualTo(2);
    }
  }

  @Test
  void tenMinutesOfOnePercentLossCauseNoElection() {
    long termSum = sumTerms();
    network.setLossPercent("a", "b", 1);
    network.setLossPercent("a", "c", 1);
    network.setLossPercent("b", "c", 1);
    for (long intervalMillis : List.of(500, 100, 20, 200, 50)) {
      list.loadIntervalMillis = intervalMillis;
      list.runLoad(120_000, 1, 2, 3);
    }
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  @Test
  void singleInterruptionsOf150MillisecondsCauseNoElection() {
    long termSum = sumTerms();
    for (int round = 0; round < 6; round++) {
      TestNode node = cluster.getNode(1 + round % 3);
      if (round % 2 == 0) {
        node.loop().pause();
      } else {
        network.isolateRegion(node.region());
      }
      list.runLoad(150, 1, 2, 3);
      node.loop().resume();
      network.heal();
      list.runLoad(10_030, 1, 2, 3);
    }
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  @ParameterizedTest
  @ValueSource(ints = {30, 80, 200})
  void equalOverloadOfAllNodesCausesNoElection(long pauseMillis) {
    long termSum = sumTerms();
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      SimulatedLoop loop = cluster.getNode(nodeId).loop();
      repeatFault(loop::pauseThread, pauseMillis + 3 * nodeId, loop::resume, 10);
      list.runLoad(100, 1, 2, 3);
    }
    list.runLoad(30_000, 1, 2, 3);
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  @Test
  void aHungNodeIsReplacedWhenItsGroupsHaveDifferentFollowers() {
    TestCluster wide = new TestCluster(1, 9);
    List<List<ReplicaId>> groups = new ArrayList<>();
    for (int groupId = 0; groupId < 27; groupId++) {
      groups.add(
          wide.defineGroup(
              groupId, 1 + groupId / 9 * 3, 2 + groupId / 3 % 3 * 3, 3 + groupId % 3 * 3));
    }
    wide.startAll(node -> {
      for (int groupId = 0; groupId < groups.size(); groupId++) {
        List<ReplicaId> voters = groups.get(groupId);
        if (voters.contains(node.getReplicaId())) {
          node.host()
              .openGroup(
                  groupId,
                  node.getReplicaId(),
                  voters,
                  voters.getFirst().nodeId(),
                  new ListStateMachine());
        }
      }
    });
    wide.scheduler.runForMillis(10_000);
    // In an idle cluster, the followers begin to probe one after the other.
    wide.getNode(1).loop().pauseThread();
    Write write = list.new Write(2, 0);
    wide.getNode(2).host().propose(0, ListStateMachine.createCommand(0, 100), write);
    wide.scheduler.runUntil(write::isDone, 2500);
    assertThat(write.result).isZero();
    wide.scheduler.runForMillis(2000);
    assertThat(wide.getNode(2).transport().isUp(1)).isTrue();
    assertThat(IntStream.range(0, 9))
        .allMatch(groupId ->
            wide.getNode(groups.get(groupId).getLast().nodeId()).host().getLeaderNodeId(groupId)
                > 1);
  }

  /** Checks the waits of {@code nodeIds} during a fault that has just begun. */
  private void assertUnaffected(Integer... nodeIds) {
    list.assertAcknowledgedWithin(selectWrites(list.runLoad(3000, 1, 2, 3), nodeIds), 1000);
    list.runLoad(500, 1, 2, 3);
    long termSum = sumTerms();
    list.assertAcknowledgedWithin(selectWrites(list.runLoad(20_000, 1, 2, 3), nodeIds), 100);
    assertThat(sumTerms()).isEqualTo(termSum);
  }

  private void assertLeadersReturn() {
    list.loadIntervalMillis = 50;
    for (int second = 0; second < 200 && !listLeaders().equals(PREFERRED_LEADERS); second++) {
      list.runLoad(1000, 1, 2, 3);
    }
    assertThat(listLeaders()).isEqualTo(PREFERRED_LEADERS);
    list.assertConsistent(1, 2, 3);
  }

  private void repeatFault(Runnable start, long faultMillis, Runnable end, long pauseMillis) {
    start.run();
    faultLoop.scheduleMillis(faultMillis, end);
    faultLoop.scheduleMillis(
        faultMillis + pauseMillis, () -> repeatFault(start, faultMillis, end, pauseMillis));
  }

  private static List<Write> selectWrites(List<Write> writes, Integer... nodeIds) {
    return writes.stream().filter(write -> List.of(nodeIds).contains(write.nodeId)).toList();
  }

  private NodeStatus getStatus(int nodeId) {
    return list.getHost(2).getHealth().getStatus(nodeId);
  }

  private List<Integer> listLeaders() {
    return LongStream.rangeClosed(1, GROUP_COUNT)
        .mapToObj(list.getHost(2)::getLeaderNodeId)
        .toList();
  }

  private long sumTerms() {
    return LongStream.rangeClosed(1, GROUP_COUNT)
        .map(groupId -> list.getHost(2).getStatus(groupId).term())
        .sum();
  }
}

package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.RaftOptions;
import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Forwarding and failover, in simulated time. */
class ForwardingTest {
  @Test
  void followerAcknowledgesAfterOneRoundTrip() {
    ListCluster list = new ListCluster(1, 1);
    assertThat(list.cluster.awaitLeader(1).nodeId()).isEqualTo(1);
    assertThat(list.proposeAndWait(3, 1).waitMillis).isBetween(30L, 40L);
    assertThat(list.proposeAndWait(1, 1).waitMillis).isBetween(20L, 30L);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void payloadCrossesTheWanTwice() {
    ListCluster list = new ListCluster(1, 1);
    long bytesBefore = list.cluster.network.getCarriedBytes("a", "b");
    List<Write> writes = list.runLoad(1000, 2, 2, 2);
    list.assertAcknowledgedWithin(writes, 40);
    assertThat(list.cluster.network.getCarriedBytes("a", "b") - bytesBefore)
        .isLessThan(writes.size() * ListCluster.COMMAND_BYTES / 5);
    assertThat(list.getHost(2).getStats().getReferenceCount()).isEqualTo(writes.size());
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void survivorsPauseLessThanOneSecondWhenARegionGoesDarkAndReturns(int darkNodeId) {
    ListCluster list = new ListCluster(darkNodeId, 30);
    int[] survivors = {darkNodeId % 3 + 1, (darkNodeId + 1) % 3 + 1};
    List<Write> writes = new ArrayList<>(list.runLoad(500, survivors));
    list.cluster.network.isolateRegion(TestCluster.getRegion(darkNodeId));
    writes.addAll(list.runLoad(4000, survivors));
    list.cluster.network.heal();
    writes.addAll(list.runLoad(8000, survivors));
    list.assertAcknowledgedWithin(writes, 1000);
    assertThat(list.cluster.awaitLeader(darkNodeId).nodeId()).isEqualTo(darkNodeId);
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void groupWithAWaitingProposalElectsBeforeIdleGroups(int gatewayNodeId) {
    // With the small sizes, a checkpoint would visit the idle groups early in about half the seeds.
    ListCluster list =
        new ListCluster(
            1,
            6000,
            ReplicationOptions.SIMULATION,
            new StorageConfig(1 << 20, 1 << 28, 8192, 1024, 16384, 16384, 1 << 18));
    // Groups that are still moving to their preferred leader would have none for a moment.
    list.scheduler.runForMillis(20_000);
    assertThat(list.cluster.awaitLeader(5998).nodeId()).isEqualTo(1);
    list.cluster.kill(1);
    assertThat(list.proposeAndWait(gatewayNodeId, 5998).waitMillis).isLessThan(200);
    // Of the 2,000 idle groups that node 1 led.
    assertThat(LongStream.rangeClosed(1, 6000).map(list.getHost(gatewayNodeId)::getLeaderNodeId))
        .filteredOn(leaderNodeId -> leaderNodeId == 1)
        .hasSizeGreaterThan(1000);

    list.scheduler.runForMillis(600);
    for (long groupId = 1; groupId <= 6000; groupId++) {
      assertThat(list.getHost(gatewayNodeId).getLeaderNodeId(groupId)).isIn(2, 3);
    }
  }

  @Test
  void gatewayThatDetectsTheFailureFirstDoesNotWaitForTheOtherSurvivorsSweep() {
    ListCluster list = new ListCluster(1, 6000);
    list.scheduler.runForMillis(3000);
    list.cluster.network.cut("a", "b");
    List<Write> writes =
        LongStream.range(0, 20).mapToObj(index -> list.propose(2, 5998 - 30 * index)).toList();
    list.scheduler.runForMillis(150);
    list.cluster.network.cut("a", "c");
    // The later detection, and seven one-way delays with their fsyncs.
    list.assertAcknowledgedWithin(writes, 150 + 500 + 200);
  }

  @Test
  void isolatedRegionHoldsForTwoSecondsThenFailsAtOnce() {
    ListCluster list = new ListCluster(1, 2);
    list.cluster.network.isolateRegion("a");
    Write held = list.propose(1, 1);
    Write successor = list.proposeAndWait(1, 1);
    assertThat(held.failure).isEqualTo(ProposalFailure.OUTCOME_UNKNOWN);
    assertThat(successor.waitMillis).isBetween(2000L, 3000L);
    list.scheduler.runForMillis(500);
    Write refused = list.proposeAndWait(1, 2);
    assertThat(refused.failure).isEqualTo(ProposalFailure.NO_LEADER);
    assertThat(refused.waitMillis).isZero();
    list.cluster.network.heal();
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 4})
  void proposalWithoutALeaderIsReportedBeforeItFails(int gatewayNodeId) {
    ListCluster list = new ListCluster(1, 1);
    assertThat(list.proposeAndWait(gatewayNodeId, 1).wasLeaderless).isFalse();
    list.cluster.network.isolateNode(gatewayNodeId);
    Write held = list.propose(gatewayNodeId, 1);
    list.scheduler.runUntil(() -> held.wasLeaderless, 1500);
    assertThat(held.isDone()).isFalse();
  }

  @Test
  void nodeWithoutReplicaForwardsThroughALeaderChange() {
    ListCluster list = new ListCluster(1, 6);
    List<Write> writes = new ArrayList<>(list.runLoad(500, 4));
    list.cluster.powerOff(2);
    writes.addAll(list.runLoad(3000, 4));
    list.assertAcknowledgedWithin(writes, 1200);
    list.assertConsistent(1, 3);
  }

  @Test
  void restartedLeaderDoesNotWaitForAGatewayThatOnlyForwarded() {
    ListCluster list = new ListCluster(1, 1);
    list.assertAcknowledgedWithin(list.runLoad(1500, 4), 500);
    list.cluster.kill(4);
    list.cluster.kill(1);
    list.scheduler.runForMillis(2_000);

    list.cluster.start(1);

    // The disk check waits 1.5 s for a former peer that is down.
    list.scheduler.runUntil(() -> list.getHost(1).getLeaderNodeId(1) != Groups.NO_NODE, 1_000);
  }

  /** The gateway's entry commits while it is cut off, and a snapshot later skips that entry. */
  @Test
  void gatewayThatJumpsOverItsEntryDoesNotDuplicateIt() {
    ListCluster list = new ListCluster(1, 1);
    Write write = list.propose(3, 1);
    list.scheduler.runUntil(() -> list.getHost(1).getStatus(1).lastIndex() > 1, 100);
    list.cluster.network.isolateRegion("c");
    list.runLoad(1000, 1, 2);
    list.cluster.network.heal();
    list.assertAcknowledgedWithin(List.of(write), 3000);
    assertThat(list.getHost(3).getStats().getInstalledSnapshotCount()).isPositive();
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void restartedGatewayDoesNotReuseTheIdOfItsUnansweredProposal() {
    ListCluster list = new ListCluster(1, 1);
    Write unanswered = list.propose(3, 1);
    list.scheduler.runUntil(() -> list.getHost(1).getStatus(1).lastIndex() > 1, 100);
    list.cluster.powerOff(3);
    list.cluster.start(3);
    Write first = list.propose(3, 1);

    list.assertAcknowledgedWithin(List.of(first), 2000);
    list.assertConsistent(1, 2, 3);
    assertThat(list.getValues(3, 1)).containsExactly(unanswered.value, first.value);
  }

  @Test
  void connectionResetsCauseNoFailureDuplicateOrReordering() {
    ListCluster list = new ListCluster(1, 3);
    for (int i = 0; i < 12; i++) {
      list.runLoad(700, 1, 2, 3, 4);
      list.cluster.network.resetConnections(i % 4 + 1, (i + 1 + i / 4) % 4 + 1);
    }
    list.assertAcknowledgedWithin(list.writes, 1500);
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void allRegionsKeepWritingWhenOneLinkIsCut(boolean isOneWay) {
    ListCluster list = new ListCluster(1, 6);
    if (isOneWay) {
      list.cluster.network.cutOneWay("a", "b");
    } else {
      list.cluster.network.cut("a", "b");
    }
    list.assertAcknowledgedWithin(list.runLoad(6000, 1, 2, 3), 2500);
    list.assertConsistent(1, 2, 3);
  }

  /** The followers answer probes but persist nothing, as when their storage pushes back. */
  @Test
  void leaderBoundsItsUncommittedEntriesWhileProposalsTimeOut() {
    int limitBytes = 100 * ListCluster.COMMAND_BYTES;
    ListCluster list =
        new ListCluster(
            1,
            1,
            new ReplicationOptions(
                RaftOptions.DEFAULT,
                500,
                1000,
                limitBytes,
                16 << 10,
                16 << 10,
                1500,
                600_000,
                2000,
                100_000));
    list.cluster.getDisk(2).setStalled(true);
    list.cluster.getDisk(3).setStalled(true);

    list.runLoad(20_000, 1);

    GroupStatus status = list.getHost(1).getStatus(1);
    assertThat(status.isLeader()).isTrue();
    // The limit, and the proposals of one sampling period.
    assertThat(status.lastIndex() - status.commitIndex()).isBetween(50L, 200L);
    list.cluster.getDisk(2).setStalled(false);
    list.cluster.getDisk(3).setStalled(false);
    list.scheduler.runForMillis(2000);
    list.assertAcknowledgedWithin(list.runLoad(1000, 1, 2, 3), 200);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void drainingNodeHandsOverEveryLeaderWithoutFailures() {
    ListCluster list = new ListCluster(1, 12);
    list.getHost(1).getHealth().setDraining(true);
    list.assertAcknowledgedWithin(list.runLoad(4000, 1, 2, 3, 4), 400);
    for (long groupId = 1; groupId <= 12; groupId++) {
      assertThat(list.getHost(1).getLeaderNodeId(groupId)).isIn(2, 3);
    }
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void randomFaultsLoseDuplicateAndReorderNothing(long seed) {
    ListCluster list = new ListCluster(seed, 4);
    RandomGenerator random = list.scheduler.getRandom();
    for (int i = 0; i < 15; i++) {
      int nodeId = 1 + random.nextInt(4);
      switch (random.nextInt(4)) {
        case 0 -> list.cluster.powerOff(nodeId);
        case 1 -> list.cluster.kill(nodeId);
        case 2 -> list.cluster.getNode(nodeId).process().pause();
        default -> list.cluster.network.isolateRegion(TestCluster.getRegion(nodeId));
      }
      list.runLoad(random.nextInt(3000), 1, 2, 3, 4);
      list.cluster.network.heal();
      if (list.cluster.getNode(nodeId).process().isAlive()) {
        list.cluster.getNode(nodeId).process().resume();
      } else {
        list.cluster.start(nodeId);
      }
      list.runLoad(random.nextInt(1000), 1, 2, 3, 4);
    }
    list.scheduler.runForMillis(5000);
    list.assertAcknowledgedWithin(list.runLoad(500, 1, 2, 3, 4), 500);
    list.assertConsistent(1, 2, 3);
    assertThat(list.cluster.fatalErrors).isEmpty();
  }
}

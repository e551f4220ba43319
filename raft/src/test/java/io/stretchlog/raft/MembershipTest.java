package io.stretchlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.Message.AppendAck;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Learners, joint consensus, placement and forced recovery. */
class MembershipTest {
  private final SimulatedGroup group = SimulatedGroup.createSettled();

  /** Starts the next step of the move to the given voters on node 0. */
  private String startStep(int... voterNodeIds) {
    return group.changeMembership(0, group.listIds(voterNodeIds), List.of());
  }

  @Test
  void quorumNeedsMajorityAndTwoRegionsInEachHalf() {
    var misplaced = Configuration.ofVoters(group.listIds(0, 3, 1));
    assertThat(misplaced.hasQuorum(group.listIds(0, 3)::contains)).isFalse();
    assertThat(misplaced.hasQuorum(group.listIds(0, 1)::contains)).isTrue();
    var joint = new Configuration(group.listIds(0, 1, 5), group.listIds(0, 1, 2), List.of());
    assertThat(joint.hasQuorum(group.listIds(0, 5)::contains)).isFalse();
    assertThat(joint.hasQuorum(group.listIds(0, 2)::contains)).isFalse();
    assertThat(joint.hasQuorum(group.listIds(0, 2, 5)::contains)).isTrue();
    assertThat(Configuration.EMPTY.hasQuorum(replica -> true)).isFalse();
  }

  @Test
  void refusesMisplacedVoters() {
    assertThat(startStep(0, 1, 2, 3)).contains("more than one replica in region region-0");
    assertThat(startStep(0, 1)).contains("fewer than 3 regions");
    assertThat(group.getNode(0).getLastIndex()).isEqualTo(1);
  }

  @Test
  void refusesChangeBeforeCommitInLeadersTerm() {
    group.isDelayed = envelope -> envelope.message() instanceof AppendAck;
    group.isolate(0);
    group.settle();
    assertThat(group.changeMembership(group.getLeaderId(), group.listIds(3, 1, 2), List.of()))
        .contains("has not committed an entry of term 2");
  }

  @Test
  void learnerFollowsCommitsButNeverCounts() {
    startStep(0, 1, 5);
    long index = group.propose(0);
    group.settle();
    assertThat(group.getNode(5).getAppliedIndex()).isEqualTo(index);
    group.cutLink(0, 1);
    group.cutLink(0, 2);
    group.propose(0);
    group.settle();
    assertThat(group.getNode(5).getLastIndex()).isEqualTo(index);
    assertThat(group.checker.getCommitIndex()).isEqualTo(index);
  }

  @Test
  void deposedLeaderConfirmsNoReadOfALearner() {
    startStep(0, 1, 5);
    group.settle();
    for (int voter = 1; voter <= 2; voter++) {
      group.cutLink(0, voter);
      group.detectFailure(voter, 0);
    }
    group.cutLink(5, 1);
    group.cutLink(5, 2);
    group.settle();
    long readId = group.requestRead(5);
    group.advanceTime(10_000);
    assertThat(group.getReplica(5).readResults).containsEntry(readId, false);
  }

  @Test
  void followerWaitsForCommitNoticeInJointConfiguration() {
    startStep(0, 1, 5);
    group.settle();
    group.isDelayed = envelope -> envelope.to() == 0;
    startStep(0, 1, 5);
    group.settle();
    assertThat(group.getNode(1).getConfiguration().isJoint()).isTrue();
    assertThat(group.getNode(1).getCommitIndex()).isLessThan(group.getNode(1).getLastIndex());
  }

  @Test
  void promotesLearnerOnlyWhenGapFree() {
    group.getReplica(0).checkpoint();
    assertThat(startStep(0, 1, 5)).isNull();
    group.settle();
    assertThat(startStep(0, 1, 5)).contains("gap-free");
    group.getReplica(5).backfill();
    group.settle();
    assertThat(startStep(0, 1, 5)).isNull();
    group.settle();
    assertThat(group.getNode(5).getConfiguration())
        .isEqualTo(Configuration.ofVoters(group.listIds(0, 1, 5)));
    assertThat(group.getNode(2).getLeader()).isNull();
  }

  @Test
  void outgoingVoterStaysUntilTwoNewVotersHoldTheEarlierEntries() {
    startStep(0, 1, 5);
    group.settle();
    List.of(1, 5).forEach(nodeId -> group.cutLink(0, nodeId));
    group.propose(0);
    group.settle();
    group.getReplica(0).checkpoint();
    assertThat(startStep(0, 1, 5)).isNull();
    group.settle();
    List.of(1, 5).forEach(nodeId -> group.connect(0, nodeId));
    group.advanceTime(10_000);

    RaftNode leader = group.findLeader().node;
    assertThat(group.getReplica(1).getGapFreeIndex()).isLessThan(leader.getCommitIndex());
    assertThat(group.getReplica(5).getGapFreeIndex()).isLessThan(leader.getCommitIndex());
    assertThat(leader.getConfiguration().isJoint()).isTrue();

    group.getReplica(5).backfill();
    group.settle();
    assertThat(group.getNode(5).getConfiguration())
        .isEqualTo(Configuration.ofVoters(group.listIds(0, 1, 5)));
  }

  @Test
  void removedLeaderHandsOverWithoutTimeout() {
    for (int step = 0; step < 2; step++) {
      assertThat(startStep(3, 1, 2)).isNull();
      group.settle();
    }
    assertThat(group.getNode(0).isLeader()).isFalse();
    assertThat(group.findLeader().node.isLeaderReady()).isTrue();
    assertThat(group.findLeader().node.getConfiguration().voters())
        .isEqualTo(group.listIds(3, 1, 2));
  }

  @Test
  void survivesLossOfEachRegionAtEachHopOfAMove() {
    for (int region = 0; region < 3; region++) {
      for (int hopCount = 0; hopCount < 12; hopCount++) {
        var moving = SimulatedGroup.createSettled();
        for (int hop = 0; hop < hopCount; hop++) {
          moving.changeMembership(0, moving.listIds(3, 1, 2), List.of());
          moving.runHop();
        }
        moving.isolate(region);
        moving.isolate(region + 3);
        moving.advanceTime(3000);
        long index = moving.propose(moving.getLeaderId());
        moving.settle();
        assertThat(moving.checker.getCommitIndex())
            .as("region %d at hop %d", region, hopCount)
            .isEqualTo(index);
      }
    }
  }

  @Test
  void onlyHolderOfItsOwnRemovalStillCampaigns() {
    startStep(3, 1, 2);
    group.settle();
    startStep(3, 1, 2);
    while (group.getNode(0).getConfiguration().isJoint()) {
      group.runHop();
    }
    group.getReplica(0).sync(Integer.MAX_VALUE);
    group.crash(0);
    // Node 1 is joint and needs node 0's vote, which node 0's longer log denies it.
    group.crash(2);
    group.isolate(2);
    group.getReplica(0).start();
    group.connect(0, 1);
    group.connect(0, 3);
    group.advanceTime(5000);
    assertThat(group.getLeaderId()).isIn(1, 3);
    assertThat(group.findLeader().node.isLeaderReady()).isTrue();
  }

  @Test
  void learnerCannotBlockCandidateWithStaleJointConfiguration() {
    startStep(3, 1, 2);
    group.settle();
    group.replicas.forEach(peer -> group.cutLink(0, peer.id.nodeId()));
    assertThat(startStep(3, 1, 2)).isNull();
    // The next leader reaches only the learner, and then its region fails.
    group.isDelayed = envelope -> envelope.message() instanceof Append && envelope.to() != 3;
    group.isolate(0);
    group.settle();
    int failedLeader = group.getLeaderId();
    group.isolate(failedLeader);
    group.isDelayed = envelope -> false;
    group.connect(0, 3);
    group.connect(0, 3 - failedLeader);
    group.advanceTime(5000);
    assertThat(group.getNode(group.getLeaderId()).isLeaderReady()).isTrue();
  }

  @Test
  void replicaWithNewDiskIdKeepsItsLogAndIsAddedAgain() {
    group.crash(2);
    group.getReplica(2).id = new ReplicaId(2, 999, "region-2", 1);
    group.heal();
    group.advanceTime(10_000);
    assertThat(group.getNode(0).listMemberStatuses().get(2).isConnected()).isFalse();
    for (int step = 0; step < 2; step++) {
      assertThat(startStep(0, 1, 2)).isNull();
      group.settle();
    }
    group.isolate(1);
    long index = group.propose(0);
    group.settle();
    assertThat(group.getNode(2).getAppliedIndex()).isEqualTo(index);
  }

  @Test
  void forcedConfigurationStillNeedsTwoRegions() {
    long index = group.propose(0);
    group.settle();
    assertThat(group.getNode(2).forceConfiguration(group.listIds(3, 4, 2), null))
        .contains("has leader");
    for (int nodeId : new int[] {0, 1, 3, 4}) {
      group.isolate(nodeId);
    }
    assertThat(group.getNode(2).forceConfiguration(group.listIds(2), null))
        .contains("fewer than 3");
    group
        .getReplica(2)
        .call(node -> assertThat(node.forceConfiguration(group.listIds(3, 4, 2), null)).isNull());
    group.advanceTime(10_000);
    assertThat(group.findLeader()).isNull();

    group.connect(2, 3);
    group.advanceTime(2000);
    long newIndex = group.propose(2);
    group.settle();
    assertThat(group.getNode(3).getAppliedIndex()).isEqualTo(newIndex);
    assertThat(group.getReplica(3).heldIndexes.get((int) index)).isTrue();
  }
}

package io.stretchlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Message.AppendRejection;
import io.stretchlog.raft.Message.VoteRequest;
import io.stretchlog.raft.Message.VoteResponse;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code settle} fires no timer, so an election that it completes needed no timeout. */
class ElectionTest {
  private final SimulatedGroup group = SimulatedGroup.createSettled();

  private static int findSuccessor(long groupId) {
    var group = SimulatedGroup.createSettled(groupId, RaftOptions.DEFAULT);
    group.isolate(0);
    group.settle();
    assertThat(group.findLeader().node.getTerm()).isEqualTo(2);
    return group.getLeaderId();
  }

  @Test
  void preferredLeaderLeadsNewGroupWhichThenGoesIdle() {
    assertThat(group.getLeaderId()).isZero();
    assertThat(group.getReplica(0).readyTerm).isEqualTo(1);
    group.advanceTime(60_000);
    assertThat(group.sentMessages).isEmpty();
    assertThat(group.replicas)
        .allMatch(replica -> replica.timerDeadline == SimulatedReplica.NO_TIMER);
  }

  @Test
  void aGroupElectsALeaderAlthoughARoundTripExceedsTheTimeout() {
    group.isolate(0);
    List<SimulatedReplica> survivors = group.replicas.subList(1, 3);
    for (int hop = 0;
        hop < 40 && survivors.stream().noneMatch(each -> each.node.isLeader());
        hop++) {
      group.runHop();
      group.nowMillis += RaftOptions.DEFAULT.electionTimeoutMillis();
      survivors.stream()
          .filter(replica -> replica.timerDeadline <= group.nowMillis)
          .forEach(SimulatedReplica::fireTimer);
    }
    assertThat(survivors).anyMatch(replica -> replica.node.isLeader());
  }

  @Test
  void successorsAreSpreadEvenly() {
    int firstSurvivorCount = 0;
    for (long groupId = 0; groupId < 1000; groupId++) {
      firstSurvivorCount += findSuccessor(groupId) == 1 ? 1 : 0;
    }
    assertThat(firstSurvivorCount).isBetween(450, 550);
  }

  @Test
  void failoverCommitsAfterFiveOneWayDelays() {
    int successor = findSuccessor(1);
    group.isolate(0);
    for (int hop = 0; hop < 5; hop++) {
      group.runHop();
    }
    group.getReplica(3 - successor).sync(Integer.MAX_VALUE);
    assertThat(group.getNode(3 - successor).getAppliedIndex()).isEqualTo(2);
  }

  @Test
  void preVoteOfTheOtherSurvivorCountsAsItsGrant() {
    int successor = findSuccessor(1);
    group.isolate(0);
    assertThat(group.getNode(3 - successor).isAwaitingSuccessor()).isTrue();
    group.getNode(3 - successor).expediteElection();
    for (int hop = 0; hop < 4; hop++) {
      group.runHop();
    }
    group.getReplica(3 - successor).sync(Integer.MAX_VALUE);
    assertThat(group.getNode(3 - successor).getAppliedIndex()).isEqualTo(2);
    assertThat(group.getLeaderId()).isEqualTo(successor);
  }

  @Test
  void heldPreVoteOfAReplicaThatHasFoundTheLeaderAgainStartsNoTerm() {
    int successor = findSuccessor(1);
    group.cutLink(0, 3 - successor);
    group.advanceTime(1_000);
    group.connect(0, 3 - successor);
    group.settle();
    group.cutLink(0, successor);
    group.advanceTime(10_000);
    assertThat(group.replicas.subList(0, 3)).allMatch(replica -> replica.node.getTerm() == 1);
  }

  @Test
  void voterHoldsPreVoteUntilItLosesTheLeader() {
    int successor = findSuccessor(1);
    int voter = 3 - successor;
    group.crash(0);
    group.detectFailure(successor, 0);
    group.settle();
    assertThat(group.sentMessages).noneMatch(envelope -> envelope.from().nodeId() == voter);
    group.detectFailure(voter, 0);
    group.settle();
    assertThat(group.getLeaderId()).isEqualTo(successor);
  }

  @Test
  void survivorWithLongerLogTakesOverAtOnce() {
    int successor = findSuccessor(1);
    group.cutLink(0, successor);
    long index = group.propose(0);
    group.settle();
    group.isolate(0);
    group.settle();
    assertThat(group.getLeaderId()).isEqualTo(3 - successor);
    assertThat(group.getNode(successor).getAppliedIndex()).isGreaterThan(index);
    assertThat(group.sentMessages)
        .noneMatch(envelope -> envelope.message() instanceof AppendRejection);
  }

  @Test
  void drainingSuccessorDefersButLeadsAsLastResort() {
    int successor = findSuccessor(1);
    group.getNode(successor).setCampaignAllowed(false);
    group.isolate(0);
    group.settle();
    assertThat(group.getLeaderId()).isEqualTo(3 - successor);

    var other = SimulatedGroup.createSettled();
    other.getNode(successor).setCampaignAllowed(false);
    other.cutLink(0, 3 - successor);
    other.propose(0);
    other.settle();
    other.isolate(0);
    other.settle();
    assertThat(other.getLeaderId()).isEqualTo(successor);
  }

  @Test
  void returningReplicaCausesNoElection() {
    for (int nodeId = 1; nodeId <= 2; nodeId++) {
      group.isolate(nodeId);
      group.advanceTime(10_000);
      assertThat(group.getReplica(nodeId).timerDeadline).isEqualTo(SimulatedReplica.NO_TIMER);
      group.connect(1, 2);
      group.advanceTime(10_000);
      group.heal();
      group.advanceTime(10_000);
      assertThat(group.getNode(nodeId).getLeader()).isEqualTo(group.getReplica(0).id);
    }
    assertThat(group.getNode(0).getTerm()).isEqualTo(1);
  }

  @Test
  void leaderAnnouncesStepDownToFollowerThatStillSeesIt() {
    group.disconnect(0, 2);
    group.isDelayed = envelope -> envelope.isOnLink(1, 0);
    group.propose(0);
    group.advanceTime(10_000);
    assertThat(group.getNode(0).isLeader()).isFalse();
    assertThat(group.getLeaderId()).isEqualTo(1);
  }

  @Test
  void isolatedLeaderStepsDownAndRefusesProposals() {
    group.isolate(0);
    assertThat(group.propose(0)).isEqualTo(RaftNode.REFUSED);
    assertThat(group.getNode(0).getLeader()).isNull();
  }

  @Test
  void quickLeaderRestartElectsAgain() {
    group.crash(0);
    group.heal();
    group.settle();
    assertThat(group.findLeader().node.isLeaderReady()).isTrue();
  }

  @Test
  void slowFollowerDisksCauseNoElection() {
    group.getReplica(1).isDiskStalled = true;
    group.getReplica(2).isDiskStalled = true;
    long index = group.propose(0);
    group.advanceTime(60_000);
    assertThat(group.checker.getCommitIndex()).isLessThan(index);
    assertThat(group.getNode(0).isLeader()).isTrue();
  }

  @Test
  void voteWaitsForDurability() {
    int voter = 3 - findSuccessor(1);
    group.getReplica(voter).isDiskStalled = true;
    group.isolate(0);
    group.settle();
    assertThat(group.findLeader()).isNull();
    group.getReplica(voter).isDiskStalled = false;
    group.settle();
    assertThat(group.getLeaderId()).isEqualTo(3 - voter);
  }

  @Test
  void voteSurvivesRestart() {
    group.isolate(1);
    group.getReplica(1).call(node -> node.step(group.getReplica(0).id, new VoteRequest(5, 9, 4)));
    group.settle();
    group.crash(1);
    group.getReplica(1).start();
    group.getReplica(1).call(node -> node.step(group.getReplica(2).id, new VoteRequest(5, 9, 4)));
    assertThat(group.sentMessages.getLast().message()).isEqualTo(new VoteResponse(5, false, 1, 1));
  }

  @Test
  void replacedDiskCannotElectLaggingReplica() {
    group.isolate(2);
    group.propose(0);
    group.settle();
    group.crash(0);
    group.crash(1);
    group.replicas.set(
        1,
        new SimulatedReplica(group, new ReplicaId(1, 999, "region-1", 0), group.listIds(0, 1, 2)));
    group.getReplica(1).start();
    group.connect(1, 2);
    group.advanceTime(60_000);
    assertThat(group.findLeader()).isNull();
  }

  @Test
  void transferRefusesProposalsAndElectsTarget() {
    for (int target : new int[] {1, 2, 0, 2, 1}) {
      int leader = group.getLeaderId();
      long term = group.getNode(leader).getTerm();
      long index = group.propose(leader);
      assertThat(group.getNode(leader).transferLeadership(target)).isTrue();
      assertThat(group.propose(leader)).isEqualTo(RaftNode.REFUSED);
      group.settle();
      assertThat(group.getReplica(target).readyTerm).isEqualTo(term + 1);
      assertThat(group.getNode(target).getEntry(index).term()).isEqualTo(term);
    }
  }

  @Test
  void transferAbortsOnTimer() {
    assertThat(group.getNode(0).transferLeadership(3)).isFalse();
    group.cutLink(0, 1);
    group.getReplica(0).call(node -> node.transferLeadership(1));
    group.advanceTime(800);
    assertThat(group.getReplica(0).resumeCount).isEqualTo(1);
    assertThat(group.propose(0)).isPositive();
  }
}

package io.stretchlog.raft;

import static io.stretchlog.raft.SimulatedGroup.CLUSTER_SIZE;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.SimulatedGroup.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * Random schedules of faults, checked by {@link SafetyChecker} at every step and for progress after
 * healing. {@code -Draft.firstSeed} and {@code -Draft.seedCount} select other schedules.
 */
class RandomizedFaultTest {
  private static final int STEP_COUNT = 4000;

  @Test
  void staysSafeAndRecoversUnderRandomFaults() {
    long firstSeed = Long.getLong("raft.firstSeed", 0);
    long seedCount = Long.getLong("raft.seedCount", 600);
    long commitCount = 0;
    long leaderCount = 0;
    long snapshotCount = 0;
    long confirmedReadCount = 0;
    long movedGroupCount = 0;
    for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
      var schedule = new Schedule(seed);
      try {
        schedule.run();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + ": " + e.getMessage(), e);
      }
      SimulatedGroup group = schedule.group;
      commitCount += group.checker.getCommitIndex();
      leaderCount += group.checker.getLeaderCount();
      movedGroupCount +=
          group.findLeader().node.getConfiguration().voters().stream()
                  .anyMatch(voter -> voter.nodeId() >= 3)
              ? 1
              : 0;
      for (SimulatedReplica replica : group.replicas) {
        snapshotCount += replica.installedSnapshotCount;
        confirmedReadCount +=
            replica.readResults.values().stream().filter(Boolean::booleanValue).count();
      }
    }
    System.out.printf(
        "seeds=%d commits=%d leaders=%d snapshots=%d reads=%d moved=%d%n",
        seedCount, commitCount, leaderCount, snapshotCount, confirmedReadCount, movedGroupCount);
    if (seedCount >= 100) {
      // The schedules must reach the features that they are meant to check.
      assertThat(commitCount).isGreaterThan(30 * seedCount);
      assertThat(leaderCount).isGreaterThan(3 * seedCount);
      assertThat(snapshotCount).isGreaterThan(seedCount);
      assertThat(confirmedReadCount).isGreaterThan(10 * seedCount);
      assertThat(movedGroupCount).isGreaterThan(seedCount / 5);
    }
  }

  /** One seed's run. */
  private static final class Schedule {
    final SimulatedGroup group;
    private final SplittableRandom random;

    /** Whether messages are lost, duplicated and reordered within a session. */
    private final boolean isUnreliable;

    private final int faultPermille;
    private final int checkpointPercent;
    private final List<Envelope> replayable = new ArrayList<>();
    private List<ReplicaId> targetVoters;
    private List<ReplicaId> targetLearners = List.of();
    private boolean hasReplacedDisk;

    Schedule(long seed) {
      random = new SplittableRandom(~seed);
      int maxAppendBytes = random.nextBoolean() ? 1 : 500;
      group =
          new SimulatedGroup(
              seed, new RaftOptions(400, 1000, maxAppendBytes, 100 + random.nextInt(2000), 2));
      group.shouldDeferFlush = () -> random.nextInt(5) == 0;
      isUnreliable = random.nextBoolean();
      faultPermille = 3 + random.nextInt(30);
      checkpointPercent = random.nextInt(100);
      targetVoters = group.listIds(0, 1, 2);
    }

    void run() {
      for (int step = 0; step < STEP_COUNT; step++) {
        int draw = random.nextInt(1000);
        if (draw < faultPermille) {
          injectFault();
        } else if (draw < 200) {
          runOperation(pickReplica());
        } else if (draw < 450) {
          pickReplica().sync(1 + random.nextInt(4));
        } else {
          deliverMessage();
        }
        if (step % 500 == 0) {
          group.checker.checkDurability();
        }
      }
      healAndCheckProgress();
    }

    private SimulatedReplica pickReplica() {
      return group.getReplica(random.nextInt(CLUSTER_SIZE));
    }

    private void deliverMessage() {
      if (group.inFlight.isEmpty()) {
        pickReplica().call(node -> {});
        return;
      }
      Envelope envelope = group.inFlight.get(random.nextInt(group.inFlight.size()));
      if (!isUnreliable || random.nextInt(10) != 0) {
        Envelope drawn = envelope;
        envelope =
            group.inFlight.stream()
                .filter(other -> other.isOnLink(drawn.from().nodeId(), drawn.to()))
                .findFirst()
                .orElseThrow();
      }
      group.inFlight.remove(envelope);
      if (isUnreliable) {
        replayable.add(envelope);
        if (random.nextInt(40) == 0) {
          // Loses this message and replays a recent one, even from an earlier session or process.
          envelope =
              replayable.get(
                  Math.max(0, replayable.size() - 1 - random.nextInt(1 << random.nextInt(9))));
        }
      }
      group.deliver(envelope);
    }

    private void injectFault() {
      SimulatedReplica leader = group.findLeader();
      SimulatedReplica target = leader != null && random.nextBoolean() ? leader : pickReplica();
      int nodeId = target.id.nodeId();
      switch (random.nextInt(8)) {
        case 0, 1 -> group.crash(nodeId);
        case 2, 3 -> group.cutLink(nodeId, random.nextInt(CLUSTER_SIZE));
        case 4 -> group.replicas.forEach(peer -> group.cutLink(nodeId, peer.id.nodeId()));
        case 5 -> target.call(node -> node.setCampaignAllowed(random.nextInt(3) != 0));
        case 6 -> target.call(node -> node.transferLeadership(random.nextInt(CLUSTER_SIZE)));
        default -> {
          // One per run, so that every configuration keeps a quorum.
          if (!hasReplacedDisk && random.nextInt(4) == 0) {
            hasReplacedDisk = true;
            group.crash(nodeId);
            target.id = new ReplicaId(nodeId, target.id.diskId() + 1000, target.id.region(), 1);
          }
        }
      }
    }

    private void runOperation(SimulatedReplica replica) {
      int nodeId = replica.id.nodeId();
      if (replica.node == null) {
        if (random.nextInt(3) == 0) {
          replica.start();
        }
        return;
      }
      switch (random.nextInt(12)) {
        case 0, 1, 2 ->
            group.replicas.stream()
                .filter(other -> other.node != null && other.node.isLeader())
                .forEach(leader -> group.propose(leader.id.nodeId()));
        case 3, 4 -> group.requestRead(nodeId);
        case 5 -> group.replicas.forEach(peer -> group.connect(nodeId, peer.id.nodeId()));
        case 6, 7 ->
            group.replicas.stream()
                .filter(peer -> random.nextBoolean())
                .forEach(peer -> group.detectFailure(nodeId, peer.id.nodeId()));
        case 8 -> replica.fireTimer();
        case 9 -> {
          if (random.nextInt(100) < checkpointPercent) {
            replica.checkpoint();
          } else {
            replica.storeCommitHint();
          }
        }
        case 10 -> replica.backfill();
        default -> changeMembership();
      }
    }

    private void changeMembership() {
      if (random.nextInt(8) == 0) {
        int[] nodeIds = random.ints(3, 0, 2).toArray();
        targetVoters = group.listIds(nodeIds[0] * 3, nodeIds[1] * 3 + 1, nodeIds[2] * 3 + 2);
        targetLearners =
            group.replicas.stream()
                .map(replica -> replica.id)
                .filter(id -> !targetVoters.contains(id) && random.nextBoolean())
                .toList();
      }
      for (SimulatedReplica replica : group.replicas) {
        replica.call(node -> node.changeMembership(targetVoters, targetLearners));
      }
    }

    private void healAndCheckProgress() {
      group.shouldDeferFlush = () -> false;
      group.replicas.forEach(replica -> replica.call(node -> {}));
      if (isUnreliable) {
        // A real transport ends every session that loses a message.
        group.replicas.forEach(replica -> group.isolate(replica.id.nodeId()));
      }
      group.heal();
      group.advanceTime(10_000);
      // A joint configuration ends only when the new voters have filled their gaps.
      group.replicas.forEach(SimulatedReplica::backfill);
      group.advanceTime(10_000);
      SimulatedReplica leader = group.getReplica(group.getLeaderId());
      long index = group.propose(leader.id.nodeId());
      assertThat(index).as("proposal after healing").isPositive();
      group.settle();
      Configuration configuration = leader.node.getConfiguration();
      assertThat(configuration.isJoint()).isFalse();
      assertThat(leader.readyTerm).isEqualTo(leader.node.getTerm());
      for (SimulatedReplica replica : group.replicas) {
        if (configuration.isMember(replica.id)) {
          assertThat(replica.node.getAppliedIndex())
              .as("applied index of %s", replica.id)
              .isEqualTo(index);
          long readId = group.requestRead(replica.id.nodeId());
          group.settle();
          assertThat(replica.readResults.get(readId)).as("read on %s", replica.id).isTrue();
        }
      }
      group.checker.checkDurability();
    }
  }
}

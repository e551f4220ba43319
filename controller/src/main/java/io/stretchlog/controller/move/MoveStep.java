package io.stretchlog.controller.move;

import io.stretchlog.controller.gate.BlockerList;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.GroupView;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.Groups;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next step that brings one group's real Raft configuration to its placement. The same
 * steps execute a move, cancel it, and repair drift. The Raft configuration is the truth: a step
 * depends only on it and on the placement, so any controller leader can continue.
 */
final class MoveStep {
  /** What to do next. */
  sealed interface Action {}

  /** Send {@code command} to the group's leader. */
  record SendCommand(int leaderNodeId, Wire.GroupCommand command) implements Action {}

  /** Record a new placement. */
  record UpdatePlacement(Partition partition) implements Action {}

  private final MetadataImage image;
  private final Partition partition;
  private final GroupView view;
  private final Evidence evidence;
  private final IntPredicate isDegraded;
  private final IntFunction<Wire.ObjectAvailability> reportedAvailability;
  private final BlockerList blockers;

  private MoveStep(
      MetadataImage image,
      Partition partition,
      GroupView view,
      Evidence evidence,
      IntPredicate isDegraded,
      IntFunction<Wire.ObjectAvailability> reportedAvailability,
      BlockerList blockers) {
    this.image = image;
    this.partition = partition;
    this.view = view;
    this.evidence = evidence;
    this.isDegraded = isDegraded;
    this.reportedAvailability = reportedAvailability;
    this.blockers = blockers;
  }

  /**
   * Returns the next action, or null if there is none or {@code blockers} has received a reason to
   * wait.
   */
  static @Nullable Action decideAction(
      MetadataImage image,
      Partition partition,
      Evidence evidence,
      IntPredicate isDegraded,
      IntFunction<Wire.ObjectAvailability> reportedAvailability,
      BlockerList blockers) {
    GroupView view = blockers.requireView(evidence, partition);
    if (view == null) {
      return continueRecovery(image, partition, evidence);
    }
    if (!view.isSettled()) {
      blockers.add("a configuration change is being committed", Groups.NO_NODE, partition);
      return null;
    }
    return new MoveStep(
            image, partition, view, evidence, isDegraded, reportedAvailability, blockers)
        .decideAction();
  }

  /**
   * A recovery from a single copy names the last disks of brokers that are down. If one returns
   * with another disk, or is decommissioned, no leader can add the new replica, so that takes the
   * vote by force. That discards nothing as long as the recovered voters have never had a leader,
   * which only the survivor can be at first.
   */
  private static @Nullable Action continueRecovery(
      MetadataImage image, Partition partition, Evidence evidence) {
    Move move = partition.move();
    boolean isFirstMove =
        move != null
            && MoveChanges.isFirstAfterRecovery(partition, move)
            && move.phase() == Move.Phase.COPYING
            && RepairPlanner.isUnusable(image, move.source());
    if (!isFirstMove) {
      return null;
    }
    List<Evidence.Answer> voterAnswers =
        evidence.getAnswers(partition.groupId()).stream()
            .filter(answer -> partition.replicas().contains(answer.replica()))
            .toList();
    if (voterAnswers.size() != 1) {
      return null;
    }
    Evidence.Answer survivor = voterAnswers.getFirst();
    Wire.GroupEvidence group = survivor.group();
    boolean endsWithForcedVoters =
        survivor.replica().generation() < partition.recoveryGeneration()
            && MetadataCodec.decodeReplicas(group.getVotersList()).containsAll(partition.replicas())
            && group.getLearnersCount() == 0
            && group.getLastIndex() == group.getConfigurationIndex()
            && group.getLastTerm() == group.getTerm()
            && group.getCommitIndex() < group.getConfigurationIndex();
    return endsWithForcedVoters
        ? new SendCommand(
            survivor.replica().nodeId(),
            SingleCopyRecovery.createForceCommand(survivor, partition.getTargetVoters()))
        : null;
  }

  private @Nullable Action decideAction() {
    Move move = partition.move();
    if (move != null && view.hasVoters(partition.getTargetVoters())) {
      return completeMove(move);
    }
    boolean isCancelling = move != null && move.phase() == Move.Phase.CANCELLING;
    List<ReplicaId> expectedVoters =
        isCancelling ? partition.replicas() : partition.getTargetVoters();
    List<ReplicaId> missingVoters =
        expectedVoters.stream().filter(voter -> !view.voters().contains(voter)).toList();
    if (!view.learners().stream().allMatch(missingVoters::contains)) {
      return changeMembership(view.voters(), List.of());
    }
    if (missingVoters.isEmpty()) {
      return isCancelling ? new UpdatePlacement(partition.withMove(null)) : null;
    }
    return replaceVoter(
        view.learners().isEmpty() ? missingVoters.getFirst() : view.learners().getFirst());
  }

  private @Nullable Action replaceVoter(ReplicaId newVoter) {
    List<ReplicaId> remainingVoters = listOutsideRegion(view.voters(), newVoter.region());
    // Replacing a lost replica removes no copy, and a permit in another region may be waiting for
    // it.
    boolean replacesLostReplica =
        view.voters().stream()
            .anyMatch(voter -> !remainingVoters.contains(voter) && image.isLost(voter));
    // The same holds for the quorum if a decommissioning broker is down or cannot keep up.
    boolean replacesFailedReplica =
        replacesLostReplica
            || view.voters().stream()
                .anyMatch(voter ->
                    !remainingVoters.contains(voter)
                        && RepairPlanner.isUnusable(image, voter)
                        && (evidence.findResponse(voter.nodeId()) == null
                            || (isDegraded.test(voter.nodeId()) && !view.isInSync(voter))));
    // The learner adopts its region's objects, which may be the only copy of the others' gaps.
    if (replacesLostReplica
        && !view.learners().contains(newVoter)
        && image.usesObjectStorage(partition)) {
      return changeMembership(view.voters(), List.of(newVoter));
    }
    if (!blockers.requireInSync(evidence, partition, view, remainingVoters)
        || !(replacesFailedReplica || requireNoPermit(remainingVoters))) {
      return null;
    }
    if (!view.learners().contains(newVoter)) {
      return changeMembership(view.voters(), List.of(newVoter));
    }
    if (!blockers.requireInSync(evidence, partition, view, List.of(newVoter))
        || !(replacesLostReplica || requireNoPermit(List.of(newVoter)))) {
      return null;
    }
    if (!replacesLostReplica && isDegraded.test(newVoter.nodeId())) {
      // A target with a full disk is in sync until the next write.
      blockers.addNode(newVoter.nodeId(), "is degraded", partition);
      return null;
    }
    List<ReplicaId> newVoters =
        Stream.concat(remainingVoters.stream(), Stream.of(newVoter)).toList();
    // Not earlier: the restart that repairs a region's bucket needs the learner in sync.
    if (!replacesLostReplica
        && !requireReadableObjects(replacesFailedReplica ? List.of(newVoter) : newVoters)) {
      return null;
    }
    // The learner has adopted objects of which only the source may know that they are unreadable.
    List<ReplicaId> sources =
        view.voters().stream()
            .filter(voter -> !newVoters.contains(voter) && !isDegraded.test(voter.nodeId()))
            .toList();
    if (!replacesFailedReplica && !requireReadableObjects(sources)) {
      return null;
    }
    Move move = partition.move();
    if (move != null && move.phase() == Move.Phase.COPYING && move.target().equals(newVoter)) {
      return new UpdatePlacement(partition.withMove(move.withPhase(Move.Phase.SWAPPING)));
    }
    return changeMembership(newVoters, List.of());
  }

  /**
   * Ending the move deletes the source, so every new voter must be gap-free past the final
   * configuration.
   */
  private @Nullable Action completeMove(Move move) {
    // An unusable replica may never be in sync, and needs this move to end before
    // it is replaced. So does a full one, whose new disk waits for the end of this rebuild. They
    // are excused as long as two voters hold everything.
    IntPredicate awaitsRebuild = nodeId -> image.isLost(move.source()) && isDegraded.test(nodeId);
    List<ReplicaId> required =
        view.voters().stream()
            .filter(voter ->
                view.isInSync(voter)
                    || !(RepairPlanner.isUnusable(image, voter)
                        || awaitsRebuild.test(voter.nodeId())))
            .toList();
    if (!blockers.requireInSync(
        evidence, partition, view, required.size() > 1 ? required : view.voters())) {
      return null;
    }
    // The region keeps its copy. The others' buckets may need restarts, which wait for this move.
    if (!image.isLost(move.source())
        && required.contains(move.target())
        && !requireReadableObjects(List.of(move.target()))) {
      return null;
    }
    return new UpdatePlacement(partition.withReplicas(partition.getTargetVoters()));
  }

  private boolean requireReadableObjects(List<ReplicaId> members) {
    return blockers.requireReadableObjects(evidence, partition, members, reportedAvailability);
  }

  private boolean requireNoPermit(List<ReplicaId> voters) {
    for (ReplicaId voter : voters) {
      Permit permit = image.findOpenPermit(voter.nodeId());
      // A recovering node has already restarted, and the evidence shows this replica in sync.
      if (permit != null
          && permit.state().isActive()
          && permit.state() != Permit.State.RECOVERING) {
        blockers.addNode(voter.nodeId(), "holds permit " + permit.permitId(), partition);
        return false;
      }
    }
    return true;
  }

  private Action changeMembership(List<ReplicaId> voters, List<ReplicaId> learners) {
    return new SendCommand(
        view.leaderNodeId(),
        Wire.GroupCommand.newBuilder()
            .setGroupId(partition.groupId())
            .setChangeMembership(
                Wire.Membership.newBuilder()
                    .setExpectedConfigurationIndex(view.configurationIndex())
                    .addAllVoters(MetadataCodec.encodeReplicas(voters))
                    .addAllLearners(MetadataCodec.encodeReplicas(learners)))
            .build());
  }

  private static List<ReplicaId> listOutsideRegion(List<ReplicaId> voters, String region) {
    return voters.stream().filter(voter -> !voter.region().equals(region)).toList();
  }
}

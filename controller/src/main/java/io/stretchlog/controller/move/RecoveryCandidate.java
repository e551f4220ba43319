package io.stretchlog.controller.move;

import io.stretchlog.agent.OffsetRangeCodec;
import io.stretchlog.controller.gate.Evidence;
import io.stretchlog.controller.gate.GroupView;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.OffsetRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A partition that a recovery from a single copy would change. Unless {@code isSingleCopy}, it
 * keeps its replicas and only loses {@code lostRanges}.
 */
record RecoveryCandidate(
    Partition partition,
    Evidence.Answer survivor,
    boolean isSingleCopy,
    List<OffsetRange> lostRanges) {

  /**
   * Returns what the recovery from broker {@code brokerId} would do to the partition, if anything.
   */
  static Optional<RecoveryCandidate> findCandidate(
      MetadataImage image, Partition partition, int brokerId, Evidence evidence) {
    return findSingleCopy(partition, brokerId, evidence)
        .or(() -> findCommonGaps(image, partition, brokerId, evidence));
  }

  /** Returns the members whose copies are discarded. */
  List<ReplicaId> listAbandonedMembers() {
    return partition.getMembers().stream()
        .filter(member -> isSingleCopy && !member.equals(survivor.replica()))
        .toList();
  }

  /**
   * A partition qualifies if the broker's copy knows no leader and votes, the voters that may still
   * exist have no majority, and none of them has a better log.
   */
  private static Optional<RecoveryCandidate> findSingleCopy(
      Partition partition, int brokerId, Evidence evidence) {
    List<Evidence.Answer> answers = evidence.getAnswers(partition.groupId());
    return answers.stream()
        .filter(answer -> answer.replica().nodeId() == brokerId && isLeaderlessVoter(answer))
        .filter(survivor ->
            lacksMajority(survivor.group().getVotersList(), partition, evidence)
                || lacksMajority(survivor.group().getOutgoingVotersList(), partition, evidence))
        .filter(survivor -> answers.stream().noneMatch(other -> isBetterCopy(other, survivor)))
        .map(survivor -> new RecoveryCandidate(partition, survivor, true, listGaps(survivor)))
        .findFirst();
  }

  /** A replica that follows a leader lists no voters. */
  private static boolean isLeaderlessVoter(Evidence.Answer answer) {
    return !answer.group().getIsLeader() && isVoter(answer.replica(), answer.group());
  }

  private static boolean isVoter(ReplicaId replica, Wire.GroupEvidence group) {
    return MetadataCodec.decodeReplicas(group.getVotersList()).contains(replica)
        || MetadataCodec.decodeReplicas(group.getOutgoingVotersList()).contains(replica);
  }

  private static boolean lacksMajority(
      List<Wire.Replica> voters, Partition partition, Evidence evidence) {
    return !voters.isEmpty()
        && MetadataCodec.decodeReplicas(voters).stream()
                .filter(voter -> mayExist(voter, partition, evidence))
                .count()
            <= voters.size() / 2;
  }

  /** A broker that is still starting on the member's disk may not have opened the replica yet. */
  private static boolean mayExist(ReplicaId voter, Partition partition, Evidence evidence) {
    Wire.AgentResponse response = evidence.findResponse(voter.nodeId());
    return findAnswer(voter, partition, evidence).isPresent()
        || (response != null
            && !response.getIsServing()
            && response.getDiskId() == voter.diskId()
            && partition.getMembers().contains(voter));
  }

  /** While the voters change, two members can answer and still lack a majority. */
  private static boolean isBetterCopy(Evidence.Answer other, Evidence.Answer survivor) {
    Wire.GroupEvidence theirs = other.group();
    Wire.GroupEvidence ours = survivor.group();
    if (theirs.getIsLeader() || theirs.getVotersCount() == 0) {
      // It knows a leader, and does not say what its log holds.
      return isVoter(other.replica(), ours) && theirs.getTerm() >= ours.getTerm();
    }
    boolean isMember =
        isVoter(other.replica(), ours)
            || MetadataCodec.decodeReplicas(ours.getLearnersList()).contains(other.replica());
    boolean doTermsDiffer =
        theirs.hasLastTerm() && ours.hasLastTerm() && theirs.getLastTerm() != ours.getLastTerm();
    return isMember
        && isLeaderlessVoter(other)
        && (doTermsDiffer
            ? theirs.getLastTerm() > ours.getLastTerm()
            : theirs.getLastIndex() > ours.getLastIndex());
  }

  /**
   * Finds the ranges that every member lacks, such as damage that shows only after a recovery. A
   * member that merely has not answered may hold them; one on a lost disk does not, but its
   * region's bucket may.
   */
  private static Optional<RecoveryCandidate> findCommonGaps(
      MetadataImage image, Partition partition, int brokerId, Evidence evidence) {
    List<Evidence.Answer> copies = new ArrayList<>();
    for (ReplicaId member : partition.getMembers()) {
      if (image.isLost(member)) {
        continue;
      }
      Optional<Evidence.Answer> answer = findAnswer(member, partition, evidence);
      if (answer.isEmpty()) {
        return Optional.empty();
      }
      if (!isEmptyTarget(answer.get(), partition, evidence)) {
        copies.add(answer.get());
      }
    }
    if (image.usesObjectStorage(partition) && !coversEveryRegion(copies, partition)) {
      return Optional.empty();
    }
    List<OffsetRange> lostRanges =
        copies.stream()
            .map(RecoveryCandidate::listGaps)
            .reduce(OffsetRange::intersectRanges)
            .orElse(List.of());
    return copies.stream()
        .filter(answer -> answer.replica().nodeId() == brokerId && !lostRanges.isEmpty())
        .map(answer -> new RecoveryCandidate(partition, answer, false, lostRanges))
        .findFirst();
  }

  private static boolean coversEveryRegion(List<Evidence.Answer> copies, Partition partition) {
    return partition.getMembers().stream()
        .allMatch(member ->
            copies.stream().anyMatch(copy -> copy.replica().region().equals(member.region())));
  }

  /** A move's target has no log, and so no gap, before it has been added to the group. */
  private static boolean isEmptyTarget(
      Evidence.Answer answer, Partition partition, Evidence evidence) {
    GroupView view = evidence.findView(partition.groupId());
    ReplicaId replica = answer.replica();
    return view != null
        && !answer.group().getHasGaps()
        && !partition.replicas().contains(replica)
        && !view.voters().contains(replica)
        && !view.learners().contains(replica);
  }

  private static Optional<Evidence.Answer> findAnswer(
      ReplicaId member, Partition partition, Evidence evidence) {
    return evidence.getAnswers(partition.groupId()).stream()
        .filter(answer -> answer.replica().equals(member))
        .findFirst();
  }

  private static List<OffsetRange> listGaps(Evidence.Answer answer) {
    return OffsetRangeCodec.decodeRanges(answer.group().getGaps());
  }
}

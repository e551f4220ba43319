package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Applies {@code retention.bytes} to the records from before feature level 2, and to the formerly
 * compacted ones of a tiered topic. No replica can repeat the others' passes over them, so the
 * leader compares the sizes of the voters' logs.
 */
record VoterSizePoll(Groups groups, ReplicaClient client, IntSupplier clusterFeatureLevel) {
  /** Passes the offset below which the voters' logs exceed {@code maxBytes}, if enough answer. */
  void findOversizeOffset(PartitionReplica leader, long maxBytes, LongConsumer callback) {
    long localOffset = leader.getLog().findRetentionOffset(-1, maxBytes);
    // From level 2 the range that waits for a failed voter no longer grows, so it fills no disk.
    boolean needsAllVoters = clusterFeatureLevel.getAsInt() >= FeatureLevel.LEVEL_2;
    // The voter that does not answer may be the only one that has compacted its log.
    boolean mayIgnoreVoter = !needsAllVoters && !leader.getSettings().isCompactEnabled();
    // A full disk fills no gap, so only the other replicas can count its bytes.
    boolean isStalled = leader.hasGaps() && leader.getServices().isDiskFull().getAsBoolean();
    long maxOffset = isStalled ? Long.MAX_VALUE : localOffset;
    if (maxOffset <= leader.getState().getLogStartOffset()) {
      return;
    }
    List<Integer> nodeIds = listOtherVoters(leader);
    client.requestOversizeOffsets(
        leader.getGroupId(),
        nodeIds,
        maxBytes,
        leader.getEndOffset(),
        responses -> {
          List<ReplicaResponse> sizes = responses.stream().filter(VoterSizePoll::hasSize).toList();
          boolean hasEnoughResponses =
              sizes.size() == nodeIds.size() || (mayIgnoreVoter && !responses.isEmpty());
          if (hasEnoughResponses) {
            long offset =
                (needsAllVoters ? sizes : selectMostComplete(sizes))
                    .stream().mapToLong(VoterSizePoll::getOffset).min().orElse(localOffset);
            callback.accept(Math.min(offset, maxOffset));
          }
        });
  }

  private List<Integer> listOtherVoters(PartitionReplica leader) {
    GroupStatus status = groups.getStatus(leader.getGroupId());
    return status == null
        ? List.of()
        : Stream.concat(status.voters().stream(), status.outgoingVoters().stream())
            .map(ReplicaId::nodeId)
            .filter(nodeId -> nodeId != leader.getSelf().nodeId())
            .distinct()
            .toList();
  }

  /** Prefers complete logs to backfilling ones, and those to full ones, which never advance. */
  private static List<ReplicaResponse> selectMostComplete(List<ReplicaResponse> sizes) {
    return Stream.<Predicate<ReplicaResponse>>of(
            size -> !size.hasMinOversizeOffset(), size -> !size.getIsFullFollower())
        .map(condition -> sizes.stream().filter(condition).toList())
        .filter(selected -> !selected.isEmpty())
        .findFirst()
        .orElse(sizes);
  }

  private static boolean hasSize(ReplicaResponse response) {
    return response.getError() == PartitionError.NONE.ordinal() || response.hasMinOversizeOffset();
  }

  private static long getOffset(ReplicaResponse size) {
    return size.hasMinOversizeOffset() ? size.getMinOversizeOffset() : size.getOffset();
  }
}

package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.QuotaReport;
import io.stretchlog.coordinator.proto.QuotaUsage;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Refuses growth of a shard's state beyond the {@link StateQuota} of any of its replicas. A
 * follower cannot refuse a committed write, so every broker polls the brokers with which it shares
 * a shard. The last answer of an unreachable broker stays in force.
 */
final class ReplicaQuotas {
  /** Sends one request to one broker, and ignores a failure. */
  interface Sender {
    void send(int nodeId, ShardRequest request, Consumer<ShardResponse> callback);
  }

  private final int localNodeId;
  private final MetadataSource metadata;
  private final StateQuota.Quotas quotas;
  private final Map<Long, OffsetsStateMachine> statesByGroupId;
  private final Map<Integer, QuotaReport> reportsByNodeId = new HashMap<>();

  /** {@code statesByGroupId} is the live map of this broker's replicas. */
  ReplicaQuotas(
      int localNodeId,
      MetadataSource metadata,
      StateQuota.Quotas quotas,
      Map<Long, OffsetsStateMachine> statesByGroupId) {
    this.localNodeId = localNodeId;
    this.metadata = metadata;
    this.quotas = quotas;
    this.statesByGroupId = statesByGroupId;
  }

  /** Leaves out the shards that broker {@code nodeId} counts itself. */
  QuotaReport createReport(int nodeId) {
    return QuotaReport.newBuilder()
        .setOffsets(getUnsharedUsage(nodeId, quotas.offsets()))
        .setMembers(getUnsharedUsage(nodeId, quotas.members()))
        .setTransactionalIds(getUnsharedUsage(nodeId, quotas.transactionalIds()))
        .build();
  }

  void requestReports(Sender sender) {
    Map<Integer, Long> shardsByNodeId = new TreeMap<>();
    for (long shard : statesByGroupId.keySet()) {
      listPeers(shard).forEach(nodeId -> shardsByNodeId.put(nodeId, shard));
    }
    reportsByNodeId.keySet().retainAll(shardsByNodeId.keySet());
    shardsByNodeId.forEach((nodeId, shard) ->
        sender.send(
            nodeId,
            ShardRequest.newBuilder()
                .setRaftGroupId(shard)
                .setQuotaRequesterNodeId(localNodeId)
                .build(),
            response -> {
              if (response.hasQuotaReport()) {
                reportsByNodeId.put(nodeId, response.getQuotaReport());
              } else {
                reportsByNodeId.remove(nodeId);
              }
            }));
  }

  void checkOffsetGrowth(long raftGroupId, long growthBytes) {
    checkGrowth(raftGroupId, growthBytes, quotas.offsets(), QuotaReport::getOffsets);
  }

  void checkMemberGrowth(long raftGroupId, long growthBytes) {
    checkGrowth(raftGroupId, growthBytes, quotas.members(), QuotaReport::getMembers);
  }

  void checkTransactionalIdGrowth(long raftGroupId, long growthBytes) {
    checkGrowth(
        raftGroupId, growthBytes, quotas.transactionalIds(), QuotaReport::getTransactionalIds);
  }

  private void checkGrowth(
      long raftGroupId,
      long growthBytes,
      StateQuota quota,
      Function<QuotaReport, QuotaUsage> usageGetter) {
    if (growthBytes <= 0) {
      return;
    }
    quota.checkGrowth(growthBytes, localNodeId, quota.getUsage());
    for (int nodeId : listPeers(raftGroupId)) {
      QuotaReport report = reportsByNodeId.get(nodeId);
      // The last report from before an upgrade lacks the newer kinds of state.
      if (report != null && usageGetter.apply(report).getMaxBytes() > 0) {
        // The peer may lag or be down, but will hold what it shares with this broker.
        QuotaUsage usage = usageGetter.apply(report);
        long usedBytes = usage.getUsedBytes() + sumSharedBytes(nodeId, quota);
        quota.checkGrowth(growthBytes, nodeId, usage.toBuilder().setUsedBytes(usedBytes).build());
      }
    }
  }

  private QuotaUsage getUnsharedUsage(int nodeId, StateQuota quota) {
    QuotaUsage usage = quota.getUsage();
    return usage.toBuilder()
        .setUsedBytes(usage.getUsedBytes() - sumSharedBytes(nodeId, quota))
        .build();
  }

  private long sumSharedBytes(int nodeId, StateQuota quota) {
    return statesByGroupId.entrySet().stream()
        .filter(entry -> listPeers(entry.getKey()).contains(nodeId))
        .mapToLong(entry -> entry.getValue().getUsedBytes(quota))
        .sum();
  }

  private List<Integer> listPeers(long raftGroupId) {
    Partition shard = metadata.getImage().findPartition(raftGroupId);
    return shard == null
        ? List.of()
        : shard.getReplicaNodeIds().stream().filter(nodeId -> nodeId != localNodeId).toList();
  }
}

package io.stretchlog.simulator.faults;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.partition.AppendListener;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.PartitionSettings;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.records.BatchHeader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Builds the {@link ModelLog}s from what replicas apply, and compares every replica with them. */
final class LogChecker {
  private final FaultCluster cluster;
  private final BatchRegistry registry;
  private final List<ModelLog> logs = new ArrayList<>();
  private final Set<RaftNode> observedReplicas = Collections.newSetFromMap(new IdentityHashMap<>());

  private final List<Runnable> gapListeners = new ArrayList<>();

  LogChecker(FaultCluster cluster, BatchRegistry registry) {
    this.cluster = cluster;
    this.registry = registry;
    cluster.addStepListener(this::checkNode);
    cluster.addImageListener(this::removeDeletedLogs);
  }

  /** Starts checking a partition that has no records yet. */
  ModelLog addLog(long groupId, PartitionSettings settings) {
    logs.add(new ModelLog(groupId, settings));
    cluster.brokers.forEach(this::checkNode);
    return logs.getLast();
  }

  /** Calls {@code listener} when a replica has skipped records by installing a snapshot. */
  void addGapListener(Runnable listener) {
    gapListeners.add(listener);
  }

  List<ModelLog> getLogs() {
    return logs;
  }

  void discardLogs() {
    logs.forEach(ModelLog::discard);
    logs.clear();
  }

  private void removeDeletedLogs() {
    for (ModelLog log : logs) {
      if (cluster.getImage().findPartition(log.groupId) == null) {
        log.discard();
        cluster.trace.recordEvent(
            log.getEndOffset() > 0 ? "topic-with-data-deleted" : "topic-deleted");
      }
    }
    logs.removeIf(ModelLog::isDiscarded);
  }

  /** Each entry is unapplied for at least one step of its leader. */
  private void recordEvictions(ModelLog log, RaftNode leader) {
    for (Entry entry : leader.getEntriesAfter(leader.getAppliedIndex())) {
      if (entry.type() == Entry.Type.COMMAND && !BatchHeader.isBatch(entry.payload())) {
        ProducerCommand command = parseControlCommand(entry).getProducerCommand();
        if (command.hasArchiveBelow()) {
          cluster.trace.recordEvent("producer-eviction", log.groupId);
        } else if (!command.getRestore().getState().isEmpty()) {
          cluster.trace.recordEvent("evicted-producer-restored", log.groupId);
        }
      }
    }
  }

  private static ControlCommand parseControlCommand(Entry entry) {
    try {
      return ControlCommand.parseFrom(entry.payload());
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkNode(ClusterNode node) {
    for (int i = 0; i < logs.size(); i++) {
      ModelLog log = logs.get(i);
      RaftNode raft = node.findRaftNode(log.groupId);
      if (raft == null) {
        continue;
      }
      if (raft.isLeader()) {
        recordEvictions(log, raft);
      }
      PartitionHost partitions = node.getProcess().getPartitions(log.groupId);
      if (observedReplicas.add(raft)) {
        partitions.addAppendListener(log.groupId, new ReplicaObserver(node, partitions, log));
      }
      if (partitions.getLogStartOffset(log.groupId) > log.getStartOffset()) {
        log.advanceStartOffset(partitions.getLogStartOffset(log.groupId));
        cluster.trace.recordEvent("log-start", log.groupId, log.getStartOffset());
        cluster.recordIfGapOpen("log-start", log.groupId);
      }
    }
  }

  /** Runs while a replica applies a batch or a snapshot, before any client can learn of it. */
  private final class ReplicaObserver implements AppendListener {
    private final ClusterNode node;
    private final PartitionHost partitions;
    private final ModelLog log;
    private long endOffset;

    ReplicaObserver(ClusterNode node, PartitionHost partitions, ModelLog log) {
      this.node = node;
      this.partitions = partitions;
      this.log = log;
      endOffset = partitions.getEndOffset(log.groupId);
    }

    @Override
    public void onAppend(long groupId) {
      if (!partitions.hasReplica(groupId) || log.isDiscarded()) {
        return;
      }
      long previousEndOffset = endOffset;
      endOffset = partitions.getEndOffset(groupId);
      Invariant.CONTIGUOUS_OFFSETS.check(
          endOffset >= previousEndOffset,
          "group %d: the end offset of %s fell from %d to %d",
          groupId,
          node,
          previousEndOffset,
          endOffset);
      // A client's read would need a lease on a compacted partition, and would renew it.
      var result = node.getProcess().findLog(groupId).readTail(previousEndOffset, endOffset, 1);
      if (endOffset > log.getEndOffset()) {
        ModelBatch batch =
            result == null ? null : registry.findBatch(result.batches().getFirst().bytes());
        Invariant.CONTIGUOUS_OFFSETS.check(
            batch != null && previousEndOffset == log.getEndOffset() && batch.groupId == groupId,
            "group %d: %s advanced from %d to %d, but the log ends at %d",
            groupId,
            node,
            previousEndOffset,
            endOffset,
            log.getEndOffset());
        log.appendBatch(batch, cluster.scheduler.getNowMillis());
      }
      if (result != null) {
        log.checkBatches(previousEndOffset, result.batches(), node);
      } else if (endOffset > previousEndOffset && node.getProcess().hasGaps(groupId)) {
        cluster.trace.recordEvent("gap", groupId, node, previousEndOffset, endOffset);
        gapListeners.forEach(Runnable::run);
      }
    }
  }
}

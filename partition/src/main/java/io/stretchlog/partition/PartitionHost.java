package io.stretchlog.partition;

import io.stretchlog.metadata.wire.Wire.ObjectAvailability;
import io.stretchlog.partition.backfill.Backfill;
import io.stretchlog.partition.backfill.BackfillReplica;
import io.stretchlog.partition.backfill.SourceGenerations;
import io.stretchlog.partition.producer.CancelledBatches;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.ProducerCommand;
import io.stretchlog.partition.remote.RemoteStats;
import io.stretchlog.partition.remote.RemoteStorage;
import io.stretchlog.partition.remote.RemoteTier;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SessionView;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.MutableLong;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/** The partition replicas of one loop; routes each call to one of them or to another broker. */
public final class PartitionHost implements Partitions {
  /** How long a replica may take to apply a batch that another one has acknowledged. */
  private static final int APPEND_TIME_WAIT_MILLIS = 1_000;

  /** The memory for filters of archived producers, per producer that the tables may hold. */
  private static final int FILTER_BYTES_PER_PRODUCER = 24;

  private final SessionView transport;
  private final Groups groups;
  private final GroupLocator locator;
  private final SourceGenerations assignedGenerations;
  private final Long2ObjectHashMap<PartitionReplica> replicas =
      new Long2ObjectHashMap<>(64, 0.6f, false);
  private final Long2ObjectHashMap<BackfillReplica> logsById =
      new Long2ObjectHashMap<>(64, 0.6f, false);
  private final PartitionReplica.Services services;
  private final ReplicaReader reader;
  private final ReplicaServer server;
  private final ReplicaClient client;
  private final MaintenanceSweep sweep;
  private final ClusterClock clock;
  private final FeatureLevelProposer featureLevels;
  private final ProducerFinder producerFinder;
  private final ProducerRestorer producerRestorer;
  private final DisplacementRecorder displacements;
  private final ParticipantHost transactions;
  private final RemoteTier.LoopServices remoteServices;

  /** Null if the region has no bucket. */
  private @Nullable RemoteTier remoteTier;

  /** See {@link PartitionNode}. {@code maxProducerCount} sizes this loop's archive filters. */
  PartitionHost(
      PartitionNode.LoopServices node,
      GroupLocator locator,
      SourceGenerations assignedGenerations,
      Executor worker,
      long maxProducerCount) {
    this.locator = locator;
    this.assignedGenerations = assignedGenerations;
    transport = node.sessions();
    groups = node.groups();
    clock = node.clock();
    EventLoop loop = node.loop();
    LoopStorage storage = node.storage();
    Backfill backfill = node.backfillFactory().apply(this::getSourceGeneration, logsById);
    services =
        new PartitionReplica.Services(
            loop,
            clock,
            worker,
            groups,
            storage.getSegments(),
            backfill,
            new PublishedReplicas(),
            new LookupQueue(loop),
            new LookupQueue(loop),
            () -> remoteTier,
            new ProducerArchive.Services(
                logsById,
                new LookupQueue(loop),
                new MutableLong(maxProducerCount * FILTER_BYTES_PER_PRODUCER)),
            node.isUnverifiedCopy(),
            storage.getWal()::isFull,
            transport::getFeatureLevel);
    remoteServices =
        new RemoteTier.LoopServices(
            loop,
            transport.getLocalNode(),
            node.loopCount(),
            clock::getTimeMillis,
            () -> storage.getStats().freeBytes(),
            node.settingsSource()::refreshSettings);
    reader = new ReplicaReader(loop, transport, groups, backfill, node.loopCount());
    server = new ReplicaServer(transport, groups, locator, replicas, reader);
    client =
        new ReplicaClient(
            loop,
            transport,
            groups.getReplicaHealth(),
            node.rpc(),
            backfill,
            this::getSourceGeneration,
            node.sessionKeeper());
    featureLevels = new FeatureLevelProposer(transport, groups);
    producerFinder = new ProducerFinder(groups, locator, replicas, client);
    producerRestorer = new ProducerRestorer(groups, producerFinder);
    displacements = new DisplacementRecorder(transport, groups);
    transactions = new ParticipantHost(groups, locator, replicas, client, this::getTimeMillis);
    sweep =
        new MaintenanceSweep(
            loop,
            clock,
            featureLevels,
            groups,
            locator,
            replicas.values(),
            client,
            transactions,
            node.settingsSource(),
            storage.getWal()::isFull,
            worker,
            node.maintenanceLimits());
  }

  ReplicaServer getServer() {
    return server;
  }

  /** Either the metadata or the group's own configuration can be the newer one. */
  private int getSourceGeneration(long logId, int nodeId) {
    long groupId = SegmentStore.getGroupId(logId);
    int generation = assignedGenerations.getGeneration(groupId, nodeId);
    GroupStatus status = groups.getStatus(groupId);
    if (status != null) {
      for (ReplicaId member : ReplicaMembers.listMembers(status)) {
        if (member.nodeId() == nodeId) {
          generation = Math.max(generation, member.generation());
        }
      }
    }
    return generation;
  }

  /** Thread-safe. */
  public PublishedReplicas getPublishedReplicas() {
    return services.published();
  }

  public ClusterClock getClock() {
    return clock;
  }

  /** Starts to renew the replica's read lease if that is due. */
  public void renewReadLease(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica != null) {
      replica.needsReadLease();
    }
  }

  /** Returns the ids of this loop's partition logs, whether or not they are open. */
  public List<Long> listStoredPartitionIds() {
    return services.segments().getLogIds().stream()
        .map(SegmentStore::getGroupId)
        .distinct()
        .toList();
  }

  /**
   * Returns the counters. Its cost grows with the number of gaps, so do not call it per request.
   */
  public PartitionStats getStats() {
    return new PartitionStats(
        replicas.size(),
        sweep.getEvictor().getProducerCount(),
        reader.getDiskReadCount(),
        reader.getGapReadCount(),
        client.getForwardedReadCount(),
        sweep.getCompactor().getPassCount(),
        sweep.getTransactionMaintenance().measureAgesMillis(),
        services.backfill().getStats(),
        remoteTier == null ? RemoteStats.NONE : remoteTier.getStats());
  }

  /** See {@link RemoteTier#checkObjects}. */
  public ObjectAvailability checkObjects(long groupId) {
    return remoteTier == null
        ? ObjectAvailability.OBJECTS_READABLE
        : remoteTier.checkObjects(groupId);
  }

  /** Call it before any partition is opened. */
  RemoteTier openRemoteTier(RemoteStorage remoteStorage) {
    remoteTier = new RemoteTier(remoteStorage, remoteServices);
    return remoteTier;
  }

  /** Enables transactions. {@code coordinator} must belong to this host's loop. */
  void setTransactionCoordinator(CoordinatorClient coordinator) {
    transactions.setCoordinator(coordinator);
  }

  @Override
  public PartitionTransactions getTransactions() {
    return transactions;
  }

  @Override
  public void openPartition(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      PartitionSettings settings) {
    if (hasReplica(groupId)) {
      throw new IllegalStateException("partition of group " + groupId + " is already open");
    }
    PartitionReplica replica = new PartitionReplica(groupId, self, settings, services);
    replicas.put(groupId, replica);
    logsById.put(groupId, replica);
    groups.openGroup(groupId, self, initialVoters, preferredLeaderNodeId, replica);
    replica.getInheritedLog().discardIfUnsafe();
    replica.startPublishing();
  }

  @Override
  public void deletePartition(long groupId) {
    PartitionReplica replica = replicas.remove(groupId);
    logsById.remove(groupId);
    groups.deleteGroup(groupId);
    featureLevels.forgetPartition(groupId);
    if (replica == null) {
      services.segments().openLog(groupId).delete();
      long archiveId = SegmentStore.getAuxiliaryLogId(groupId);
      if (services.segments().containsLog(archiveId)) {
        services.segments().openLog(archiveId).delete();
      }
    } else {
      replica.deleteReplica();
    }
  }

  @Override
  public void updateSettings(long groupId, PartitionSettings settings) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica != null) {
      replica.setSettings(settings);
    }
  }

  @Override
  public boolean hasReplica(long groupId) {
    return replicas.containsKey(groupId);
  }

  @Override
  public void append(long groupId, byte[] batch, AppendCallback callback) {
    // A committed command that cannot be applied would stop every replica, so check it here.
    if (!BatchHeader.isBatch(batch) || BatchHeader.getLastOffsetDelta(batch) < 0) {
      throw new IllegalArgumentException(
          "batch of " + batch.length + " bytes for group " + groupId + " has an invalid header");
    }
    byte[] command = batch;
    if (BatchHeader.hasLogAppendTime(batch)) {
      // An early stamp would expire early, and a late one would pin the partition's time.
      if (!clock.isTimeAgreed()) {
        client.keepSessions(locator.getReplicaNodeIds(groupId));
        callback.onComplete(PartitionError.UNAVAILABLE, UNKNOWN);
        return;
      }
      command = correctAppendTime(batch);
    }
    PartitionReplica replica = replicas.get(groupId);
    featureLevels.proposeIfNeeded(groupId, replica);
    if (!BatchHeader.isIdempotent(command) || BatchHeader.isTransactional(command)) {
      groups.propose(groupId, command, new ProposalAdapter(callback));
    } else if (displacements.detectRenumberedRetry(groupId, command)) {
      callback.onComplete(PartitionError.RENUMBERED_RETRY, UNKNOWN);
    } else {
      producerRestorer.proposeBatch(groupId, replica, command, new ProposalAdapter(callback));
    }
  }

  @Override
  public void findDuplicate(
      long groupId, byte[] batch, boolean cancelsBatch, AppendCallback callback) {
    if (transport.getFeatureLevel() < FeatureLevel.LEVEL_2
        || BatchHeader.getLastOffsetDelta(batch) < 0) {
      callback.onComplete(PartitionError.OUT_OF_ORDER_SEQUENCE, UNKNOWN);
      return;
    }
    PartitionReplica replica = replicas.get(groupId);
    featureLevels.proposeIfNeeded(groupId, replica);
    if (!cancelsBatch || transport.getFeatureLevel() < FeatureLevel.LEVEL_3) {
      producerRestorer.proposeBatch(
          groupId, replica, BatchHeader.copyHeader(batch), new ProposalAdapter(callback));
      return;
    }
    groups.propose(
        groupId,
        ControlCommands.encodeCommand(
            ProducerCommand.newBuilder().setCancelBatch(CancelledBatches.createBatchId(batch))),
        new ProposalAdapter((error, _) -> {
          if (error == PartitionError.NONE) {
            findDuplicate(groupId, batch, /* cancelsBatch= */ false, callback);
          } else {
            callback.onComplete(error, UNKNOWN);
          }
        }));
  }

  @Override
  public void recordDisplacement(
      long groupId, byte[] stored, byte[] sent, Consumer<Boolean> callback) {
    displacements.recordDisplacement(groupId, stored, sent, callback);
  }

  @Override
  public void removeDisplacement(long groupId, byte[] batch, Consumer<Boolean> callback) {
    displacements.removeDisplacement(groupId, batch, callback);
  }

  /** A gateway retries a batch with the stamp of its first attempt. */
  private byte[] correctAppendTime(byte[] batch) {
    long timeMillis = clock.getTimeMillis();
    return ClusterClock.isWithinTolerance(BatchHeader.getMaxTimestamp(batch), timeMillis)
        ? batch
        : BatchHeader.copyWithMaxTimestamp(batch, timeMillis);
  }

  @Override
  public long getTimeMillis() {
    return clock.getTimeMillis();
  }

  @Override
  public boolean isAgreedTime(long timeMillis) {
    return clock.isAgreedTime(timeMillis);
  }

  @Override
  public void findAppendTime(long groupId, long baseOffset, LongConsumer callback) {
    readAppendedBatch(
        groupId, baseOffset, result -> callback.accept(result.findAppendTime(baseOffset)));
  }

  @Override
  public void verifyBatch(
      long groupId, long baseOffset, byte[] batch, Consumer<PartitionError> callback) {
    BatchVerifier verifier = new BatchVerifier(services.loop(), services.worker());
    readAppendedBatch(
        groupId, baseOffset, result -> verifier.verifyBatch(result, baseOffset, batch, callback));
  }

  @Override
  public void findLastBatch(long groupId, long producerId, Consumer<ProducerBatch> callback) {
    producerFinder.findProducer(
        groupId, producerId, true, lookup -> callback.accept(lookup.lastBatch()));
  }

  private void readAppendedBatch(long groupId, long baseOffset, Consumer<ReadResult> onRead) {
    PartitionReplica replica = replicas.get(groupId);
    ReadRequest request =
        new ReadRequest(baseOffset, 1, APPEND_TIME_WAIT_MILLIS, IsolationLevel.READ_UNCOMMITTED);
    if (replica != null && replica.getEndOffset() <= baseOffset) {
      // The leader has answered for this replica, which may be far behind.
      client.read(groupId, replica.getSourceNodeIds(), request, onRead);
    } else {
      read(groupId, request, onRead);
    }
  }

  @Override
  public @Nullable ReadResult readFromMemory(long groupId, long offset, int maxBytes) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null || !replica.isTrusted() || replica.isFullFollower()
        ? null
        : ReplicaReader.readFromMemory(replica, offset, maxBytes);
  }

  @Override
  public void read(long groupId, ReadRequest request, Consumer<ReadResult> callback) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica != null) {
      // The view may date from a moment of a full disk that no sweep has seen.
      replica.onStatusChanged();
    }
    if (replica == null || !replica.isTrusted()) {
      forwardRead(groupId, request, callback);
      return;
    }
    reader.read(
        replica,
        request,
        result -> {
          if (result.error() == PartitionError.UNAVAILABLE) {
            forwardRead(groupId, request, callback);
          } else if (result.sizeBytes() > 0 && result.endOffset() == UNKNOWN) {
            // Only another replica knows whether these are the partition's last records.
            forwardRead(
                groupId,
                request.withoutWait(),
                forwarded -> callback.accept(forwarded.sizeBytes() > 0 ? forwarded : result));
          } else {
            callback.accept(result);
          }
        });
  }

  private void forwardRead(long groupId, ReadRequest request, Consumer<ReadResult> callback) {
    List<Integer> nodeIds = locator.getReplicaNodeIds(groupId);
    if (nodeIds.isEmpty()) {
      callback.accept(ReadResult.createFailure(PartitionError.UNKNOWN_PARTITION));
    } else {
      client.read(groupId, nodeIds, request, callback);
    }
  }

  @Override
  public @Nullable PartitionView findView(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null ? null : replica.createView();
  }

  @Override
  public long getEndOffset(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null ? UNKNOWN : replica.getEndOffset();
  }

  @Override
  public boolean isEndCurrent(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica != null && replica.isEndCurrent();
  }

  @Override
  public long getLogStartOffset(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null ? UNKNOWN : replica.getLogStartOffset();
  }

  @Override
  public long getSizeBytes(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null ? UNKNOWN : replica.getLog().getSizeBytes();
  }

  @Override
  public long getStoredBytes(long groupId) {
    PartitionReplica replica = replicas.get(groupId);
    return replica == null ? UNKNOWN : replica.getLog().getStoredBytes();
  }

  @Override
  public boolean addAppendListener(long groupId, AppendListener listener) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica != null) {
      replica.getListeners().addListener(listener);
    }
    return replica != null;
  }

  @Override
  public void removeAppendListener(long groupId, AppendListener listener) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica != null) {
      replica.getListeners().removeListener(listener);
    }
  }

  @Override
  public void listOffset(
      long groupId, long timestamp, IsolationLevel isolation, Consumer<OffsetResult> callback) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica == null || !replica.isTrusted()) {
      List<Integer> nodeIds = locator.getReplicaNodeIds(groupId);
      if (nodeIds.isEmpty()) {
        callback.accept(OffsetResult.createFailure(PartitionError.UNKNOWN_PARTITION));
      } else {
        client.listOffset(groupId, nodeIds, timestamp, isolation, callback);
      }
      return;
    }
    Runnable forwardLookup =
        () ->
            client.listOffset(groupId, replica.getSourceNodeIds(), timestamp, isolation, callback);
    OffsetFinder.listOffset(
        groups,
        replica,
        timestamp,
        isolation,
        forwardLookup,
        result -> {
          if (result.error() == PartitionError.UNAVAILABLE
              && (replica.hasGaps() || replica.getReplicaLog().findTier() != null)) {
            forwardLookup.run();
          } else {
            callback.accept(result);
          }
        });
  }

  @Override
  public void deleteRecords(long groupId, long offset, Consumer<OffsetResult> callback) {
    if (offset != -1) {
      proposeLogStart(groupId, offset, callback);
      return;
    }
    // A proposal can be applied after its request has failed, and so after newer records.
    listOffset(
        groupId,
        LATEST_TIMESTAMP,
        end -> {
          if (end.error() == PartitionError.NONE) {
            proposeLogStart(groupId, end.offset(), callback);
          } else {
            callback.accept(end);
          }
        });
  }

  private void proposeLogStart(long groupId, long offset, Consumer<OffsetResult> callback) {
    groups.propose(
        groupId,
        ControlCommand.newBuilder().setAdvanceLogStart(offset).build().toByteArray(),
        new ProposalAdapter((error, logStartOffset) ->
            callback.accept(new OffsetResult(error, logStartOffset, UNKNOWN))));
  }
}

package io.stretchlog.partition;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.stretchlog.partition.backfill.Backfill;
import io.stretchlog.partition.backfill.BackfillReplica;
import io.stretchlog.partition.cleanup.CompactionProgress;
import io.stretchlog.partition.producer.ProducerRegistry;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.LocalProgress;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.remote.RemoteTier;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of one partition: applies committed commands to the replicated {@link
 * PartitionState} and to the log. An idle replica has no timer.
 */
final class PartitionReplica implements StateMachine, BackfillReplica {
  static final long NO_TERM = -1;

  /** What all replicas of a broker share. */
  record Services(
      EventLoop loop,
      ClusterClock clock,
      Executor worker,
      Groups groups,
      SegmentStore segments,
      Backfill backfill,
      PublishedReplicas published,
      LookupQueue lookups,
      LookupQueue remoteLookups,
      Supplier<@Nullable RemoteTier> remoteTier,
      ProducerArchive.Services archives,
      BooleanSupplier isUnverifiedCopy,
      BooleanSupplier isDiskFull,
      IntSupplier clusterFeatureLevel) {}

  private final long groupId;
  private final ReplicaId self;
  private final Services services;
  private final AppendListeners listeners = new AppendListeners();
  private final CompactionProgress compaction = new CompactionProgress();
  private final AppendTimeline timeline = new AppendTimeline();
  private final ReplicaGaps gaps = new ReplicaGaps(this);
  private final InheritedLog inheritedLog = new InheritedLog(this);
  private final ReadLease readLease;
  private final PublishedReplica published;
  private final ReplicaLog replicaLog;

  /** Null until the partition archives a producer. */
  private @Nullable ProducerArchive archive;

  private PartitionState state = new PartitionState();
  private volatile PartitionSettings settings;
  private long leaderTerm = NO_TERM;
  private volatile boolean isDeleted;

  /** The value of {@link #getGapFreeIndex}. */
  private long gapFreeIndex = Long.MAX_VALUE;

  PartitionReplica(long groupId, ReplicaId self, PartitionSettings settings, Services services) {
    this.groupId = groupId;
    this.self = self;
    this.settings = settings;
    this.services = services;
    readLease = new ReadLease(services.loop(), services.groups(), groupId);
    replicaLog = new ReplicaLog(this);
    published = new PublishedReplica(readLease, getLog());
    compaction.addDirtyBytes(getLog().getSizeBytes());
    connectState();
    replicaLog.openTierIfNeeded();
  }

  private void connectState() {
    state.getProducers().setArchiveWriter(block -> openArchive().appendBlock(block));
    state.setControlBatchWriter(batch -> appendBatch(batch.baseOffset(), batch.bytes()));
  }

  private ProducerArchive openArchive() {
    if (archive == null) {
      archive = new ProducerArchive(this);
      services.archives().logsById().put(archive.getLogId(), archive);
    }
    return archive;
  }

  /** Passes what this replica knows of {@code producerId}, possibly inside the call. */
  void findProducer(long producerId, Consumer<ProducerLookup> callback) {
    ProducerRegistry producers = state.getProducers();
    if (producers.needsLookup(producerId)) {
      openArchive().findProducer(producerId, callback);
    } else {
      byte[] encodedState = producers.getTable().findEncodedState(producerId);
      callback.accept(ProducerLookup.createForState(encodedState, producers.getArchiveEndOffset()));
    }
  }

  @Override
  public long apply(long index, byte[] command) {
    long result = applyCommand(index, command);
    publishView();
    return result;
  }

  private long applyCommand(long index, byte[] command) {
    if (!BatchHeader.isBatch(command)) {
      long result =
          state.applyControlCommand(index, parseMessage(ControlCommand.parser(), command));
      if (state.getLogStartOffset() > getLog().getStartOffset()) {
        getLog().deleteBefore(state.getLogStartOffset());
        gaps.updateGapFreeIndex();
      }
      if (archive != null) {
        archive.deleteExpiredBlocks();
      }
      inheritedLog.discardIfUnsafe();
      replicaLog.openTierIfNeeded();
      replicaLog.storeCompactedEndOffset();
      return result;
    }
    replicaLog.lowerLogStartToStateEnd();
    long baseOffset = state.getEndOffset();
    long result = state.applyBatch(command);
    if (result == baseOffset) {
      appendBatch(baseOffset, state.orderAppendTime(command));
    }
    return state.markResumedEpoch(command, result);
  }

  private void appendBatch(long baseOffset, byte[] batch) {
    replicaLog.storeBatch(baseOffset, batch);
    compaction.addDirtyBytes(batch.length);
    if (settings.hasMaxCompactionLag() && !services.groups().hasCaughtUp(groupId)) {
      sampleReplayedBatch(new StoredBatch(baseOffset, batch));
    }
    listeners.notifyListeners(groupId);
  }

  /** A crash has lost the time of the append, so a timestamp from the past stands for it. */
  private void sampleReplayedBatch(StoredBatch batch) {
    long timestamp = batch.getMaxTimestamp();
    if (timestamp >= 0 && timestamp <= services.clock().getTimeMillis()) {
      timeline.addSample(batch.getEndOffset(), timestamp);
    }
  }

  @Override
  public void checkCommand(byte[] command) throws IOException {
    boolean isValid =
        BatchHeader.isBatch(command)
            ? StoredBatch.hasValidHeader(command)
            : ControlCommands.isValid(ControlCommand.parseFrom(command));
    if (!isValid) {
      throw new IOException(
          "malformed command of " + command.length + " bytes for group " + groupId);
    }
  }

  @Override
  public void checkSnapshot(byte[] snapshot) throws IOException {
    new PartitionState(PartitionSnapshot.parseFrom(snapshot)).checkInvariants();
  }

  @Override
  public boolean consumesDiskSpace(byte[] command) {
    return BatchHeader.isBatch(command)
        || parseMessage(ControlCommand.parser(), command).getProducerCommand().hasArchiveBelow();
  }

  @Override
  public byte[] createRecoveryCommand(long randomBits) {
    return ControlCommand.newBuilder().setRecordRecovery(true).build().toByteArray();
  }

  @Override
  public byte[] takeSnapshot() {
    LocalProgress.Builder progress =
        LocalProgress.newBuilder().setDiskId(self.diskId()).setGeneration(self.generation());
    gaps.writeProgress(progress);
    timeline.writeSamples(progress);
    if (services.clock().getConfirmedTimeMillis() != ClusterClock.UNKNOWN) {
      timeline.writeEndSample(progress, state.getEndOffset(), services.clock().getTimeMillis());
    }
    return state.buildSnapshot().setLocalProgress(progress).build().toByteArray();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    PartitionSnapshot parsed = parseMessage(PartitionSnapshot.parser(), snapshot);
    // The stored snapshot may be one that a leader sent.
    LocalProgress progress = parsed.getLocalProgress();
    if (progress.getDiskId() == self.diskId() && progress.getGeneration() == self.generation()) {
      gaps.recordGapFreePosition(progress.getGapFreeIndex(), progress.getGapFreeOffset());
    }
    loadSnapshot(parsed);
  }

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
    if (!hasGaps()) {
      gaps.recordGapFreePosition(appliedIndex, state.getEndOffset());
    }
    loadSnapshot(parseMessage(PartitionSnapshot.parser(), snapshot));
    inheritedLog.discardIfUnsafe();
    publishView();
    listeners.notifyListeners(groupId);
  }

  @Override
  public boolean prepareSnapshotOnFullDisk(byte[] snapshot) {
    // The log start is committed whether or not the snapshot is installed, and it frees space.
    // The state's end assigns the offsets if this copy is ever the only one, so it is the limit.
    long startOffset = parseMessage(PartitionSnapshot.parser(), snapshot).getLogStartOffset();
    getLog().deleteBefore(Math.min(startOffset, state.getEndOffset()));
    gaps.updateGapFreeIndex();
    publishView();
    return getLog().syncBatches() && (archive == null || archive.getLog().syncBatches());
  }

  private void loadSnapshot(PartitionSnapshot snapshot) {
    inheritedLog.markUnchecked();
    state = new PartitionState(snapshot);
    timeline.restoreSamples(snapshot.getLocalProgress());
    getLog().deleteBefore(state.getLogStartOffset());
    connectState();
    replicaLog.openTierIfNeeded();
    replicaLog.storeCompactedEndOffset();
    if (state.getProducers().hasArchive()
        || services.segments().containsLog(SegmentStore.getAuxiliaryLogId(groupId))) {
      openArchive().deleteExpiredBlocks();
    }
    gaps.handleNewGaps();
  }

  boolean isJoining() {
    return ReplicaMembers.isJoining(services.groups().getStatus(groupId), self);
  }

  void setGapFreeIndex(long index) {
    if (index != gapFreeIndex) {
      gapFreeIndex = index;
      services.groups().onGapsChanged(groupId);
    }
  }

  @Override
  public long getGapFreeIndex() {
    return gapFreeIndex;
  }

  @Override
  public void onLeadershipGained(long term) {
    leaderTerm = term;
    replicaLog.lowerLogStartToStateEnd();
    publishView();
  }

  @Override
  public void onLeadershipLost() {
    leaderTerm = NO_TERM;
    notifyIfFullFollower();
  }

  /** A leader sends such a replica no batches, so reads from its end need another replica. */
  boolean isFullFollower() {
    return leaderTerm == NO_TERM && services.isDiskFull().getAsBoolean();
  }

  /** Makes the readers that wait at the end of a full follower continue on another replica. */
  void notifyIfFullFollower() {
    publishView();
    if (isFullFollower()) {
      listeners.notifyListeners(groupId);
    }
  }

  /** See {@link Partitions#isEndCurrent}. */
  boolean isEndCurrent() {
    return !isFullFollower() && services.groups().hasCaughtUpWithLeader(groupId);
  }

  @Override
  public void onStatusChanged() {
    publishView();
  }

  /** Lets other loops find this replica. Call it once its group is open. */
  void startPublishing() {
    publishView();
    services.published().addReplica(groupId, published);
  }

  private void publishView() {
    inheritedLog.discardIfDue();
    long subscriberMask =
        published.publishState(isDeleted ? null : createView(), getLog(), isLeaseRequired());
    services.published().notifySubscribers(groupId, subscriberMask);
  }

  PartitionView createView() {
    return new PartitionView(
        getLogStartOffset(),
        getEndOffset(),
        state.getTransactionView(),
        isTrusted() && !isFullFollower(),
        isEndCurrent());
  }

  long getGroupId() {
    return groupId;
  }

  @Override
  public long getLogId() {
    return groupId;
  }

  @Override
  public PartitionLog getLog() {
    return replicaLog.getLog();
  }

  @Override
  public List<OffsetRange> getGaps() {
    List<OffsetRange> logGaps = replicaLog.getProvenGaps();
    return archive == null ? logGaps : OffsetRange.uniteRanges(logGaps, archive.getLogGaps());
  }

  @Override
  public List<OffsetRange> getLogGaps() {
    return getLog().getGaps(state.getEndOffset());
  }

  @Override
  public List<OffsetRange> getGapsToCopy() {
    return replicaLog.getGapsToCopy();
  }

  @Override
  public void abandonGaps(List<OffsetRange> ranges, Runnable onDurable) {
    gaps.abandonLogGaps(
        ranges, archive == null ? onDurable : () -> openArchive().abandonGaps(ranges, onDurable));
  }

  @Override
  public List<Integer> getSourceNodeIds() {
    return ReplicaMembers.listOtherNodeIds(services.groups().getStatus(groupId), self);
  }

  @Override
  public void onBackfilled(long sizeBytes) {
    compaction.recordBackfill(sizeBytes);
    gaps.updateGapFreeIndex();
  }

  /** Readers that wait at the end must continue on another replica. */
  @Override
  public void onDetached() {
    publishView();
    listeners.notifyListeners(groupId);
  }

  /** Deletes the log and wakes the listeners for the last time. */
  void deleteReplica() {
    isDeleted = true;
    services.published().removeReplica(groupId);
    publishView();
    leaderTerm = NO_TERM;
    replicaLog.deleteLog();
    if (archive != null) {
      archive.deleteArchive();
    }
    listeners.notifyListeners(groupId);
  }

  boolean isDeleted() {
    return isDeleted;
  }

  /**
   * Returns whether this replica is a member, and has checked any log that it found on its disk.
   * Tombstone marks wait for no other copy, so another may hold values of deleted keys.
   */
  boolean isTrusted() {
    Groups groups = services.groups();
    return !groups.isDetached(groupId) && (groups.hasCaughtUp(groupId) || !isJoining());
  }

  /** A peer asks only the replicas that it knows as members. */
  @Override
  public boolean canServePeers(int minGeneration) {
    return self.generation() >= minGeneration && isTrusted();
  }

  @Override
  public boolean needsReadLease() {
    return isLeaseRequired() && !readLease.tryUse();
  }

  private boolean isLeaseRequired() {
    return mayBeCompacted() || mayPredateCompaction();
  }

  /** No tombstone mark waits for a backup, whose settings and state can be of any age. */
  private boolean mayPredateCompaction() {
    return services.isUnverifiedCopy().getAsBoolean() && !services.groups().hasCaughtUp(groupId);
  }

  boolean mayBeCompacted() {
    return settings.isCompactEnabled() || state.getCleanup().getTombstoneMark().getOffset() > 0;
  }

  @Override
  public void renewReadLease(Consumer<Boolean> callback) {
    if (isFullFollower()) {
      // The renewal that needsReadLease has started times out if this replica lacks any batch.
      services.loop().execute(() -> callback.accept(false));
    } else {
      readLease.renewLease(callback);
    }
  }

  boolean hasGaps() {
    return gapFreeIndex != Long.MAX_VALUE;
  }

  /** Returns the offset below which tombstones may be removed: none while there is a gap. */
  long getPurgeableOffset() {
    return hasGaps() ? 0 : state.getCleanup().getTombstoneHorizon();
  }

  /**
   * Returns whether this replica has run every committed pass over the range from {@code offset}.
   */
  boolean isFullyCompactedFrom(long offset) {
    return state
        .getCleanup()
        .isFullyCompacted(offset, compaction.getCompactedOffset(), compaction.getPurgedHorizon());
  }

  /** After a restart, the log may know a committed start that the state has not applied again. */
  long getLogStartOffset() {
    return Math.max(state.getLogStartOffset(), getLog().getStartOffset());
  }

  long getEndOffset() {
    return Math.max(state.getEndOffset(), getLog().getStartOffset());
  }

  /** Returns the offset below which every transaction has ended. */
  long getLastStableOffset() {
    return state.getTransactionView().getLastStableOffset(getLogStartOffset(), getEndOffset());
  }

  /** Returns the term that this replica leads, or {@link #NO_TERM}. */
  long getLeaderTerm() {
    return leaderTerm;
  }

  Services getServices() {
    return services;
  }

  ReplicaId getSelf() {
    return self;
  }

  ReplicaGaps getGapTracker() {
    return gaps;
  }

  InheritedLog getInheritedLog() {
    return inheritedLog;
  }

  ReplicaLog getReplicaLog() {
    return replicaLog;
  }

  @Nullable ProducerArchive findArchive() {
    return archive;
  }

  PartitionState getState() {
    return state;
  }

  AppendListeners getListeners() {
    return listeners;
  }

  AppendTimeline getTimeline() {
    return timeline;
  }

  CompactionProgress getCompaction() {
    return compaction;
  }

  PartitionSettings getSettings() {
    return settings;
  }

  /** Returns whether this replica exists and has {@code expectedSettings}. Thread-safe. */
  boolean isOpenWith(PartitionSettings expectedSettings) {
    return !isDeleted && settings.equals(expectedSettings);
  }

  void setSettings(PartitionSettings settings) {
    this.settings = settings;
    getLog().setSegmentBytes(settings.getSegmentFileBytes());
    replicaLog.openTierIfNeeded();
    publishView();
  }

  private <M> M parseMessage(Parser<M> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(
          "group " + groupId + " cannot parse a committed message of " + bytes.length + " bytes",
          e);
    }
  }
}

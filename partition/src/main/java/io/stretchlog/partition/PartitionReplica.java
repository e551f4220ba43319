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
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The local replica of one partition: applies committed commands to the replicated {@link
 * PartitionState} and to the log. Its gaps are never stored: they are the committed offsets that
 * the log does not cover, which stays correct after any crash. An idle replica has no timer.
 */
final class PartitionReplica implements StateMachine, BackfillReplica {
  static final long NO_TERM = -1;

  /** What all replicas of a broker share. */
  record Services(
      EventLoop loop,
      Executor worker,
      Groups groups,
      SegmentStore segments,
      Backfill backfill,
      PublishedReplicas published,
      LookupQueue lookups,
      ProducerArchive.Services archives,
      BooleanSupplier isUnverifiedCopy,
      BooleanSupplier isDiskFull) {}

  private final long groupId;
  private final ReplicaId self;
  private final Services services;
  private final AppendListeners listeners = new AppendListeners();
  private final CompactionProgress compaction = new CompactionProgress();
  private final AppendTimeline timeline = new AppendTimeline();
  private final ReadLease readLease;
  private final PublishedReplica published;
  private PartitionLog log;

  /** Null until the partition archives a producer. */
  private @Nullable ProducerArchive archive;

  private PartitionState state = new PartitionState();
  private volatile PartitionSettings settings;
  private long leaderTerm = NO_TERM;
  private volatile boolean isDeleted;

  private boolean isGapCheckScheduled;

  /** Whether the log may hold records that no tombstone mark has waited for. */
  private boolean hasInheritedLog = true;

  /** The last tombstone mark for which {@link #discardInheritedLogIfUnsafe} has checked the log. */
  private long checkedMarkOffset;

  /** The last index applied without a gap, and the end offset at that index. */
  private long lastGapFreeIndex;

  private long lastGapFreeOffset;

  /** The value of {@link #getGapFreeIndex}. */
  private long gapFreeIndex = Long.MAX_VALUE;

  PartitionReplica(long groupId, ReplicaId self, PartitionSettings settings, Services services) {
    this.groupId = groupId;
    this.self = self;
    this.settings = settings;
    this.services = services;
    readLease = new ReadLease(services.loop(), services.groups(), groupId);
    log = openLog();
    published = new PublishedReplica(readLease, log);
    compaction.addDirtyBytes(log.getSizeBytes());
    connectState();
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

  private PartitionLog openLog() {
    PartitionLog opened = services.segments().openLog(groupId);
    opened.setSegmentBytes(settings.getSegmentFileBytes());
    opened.setDamageListener(this::handleNewGaps);
    return opened;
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
      if (state.getLogStartOffset() > log.getStartOffset()) {
        log.deleteBefore(state.getLogStartOffset());
        updateGapFreeIndex();
      }
      if (archive != null) {
        archive.deleteExpiredBlocks();
      }
      discardInheritedLogIfUnsafe();
      return result;
    }
    lowerLogStartToStateEnd();
    long baseOffset = state.getEndOffset();
    long result = state.applyBatch(command);
    if (result == baseOffset) {
      appendBatch(baseOffset, state.orderAppendTime(command));
    }
    return state.markResumedEpoch(command, result);
  }

  private void appendBatch(long baseOffset, byte[] batch) {
    storeBatch(baseOffset, batch);
    compaction.addDirtyBytes(batch.length);
    listeners.notifyListeners(groupId);
  }

  /**
   * Entries that are applied again hold uncompacted batches. Stored in place of a lost file, they
   * could restore values whose tombstones the later files no longer have, so that range stays a
   * gap.
   */
  private void storeBatch(long baseOffset, byte[] batch) {
    boolean mayBeCompacted = baseOffset < log.getUndamagedEndOffset() && mayBeCompacted();
    if (!mayBeCompacted || baseOffset < log.getStartOffset() || log.isCovered(baseOffset)) {
      log.append(baseOffset, batch);
    } else if (!isGapCheckScheduled) {
      // One check for all entries of a replay.
      isGapCheckScheduled = true;
      updateGapFreeIndex();
      services
          .loop()
          .execute(() -> {
            isGapCheckScheduled = false;
            handleNewGaps();
          });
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
  public byte[] takeSnapshot() {
    LocalProgress.Builder progress =
        LocalProgress.newBuilder()
            .setDiskId(self.diskId())
            .setGeneration(self.generation())
            .setGapFreeIndex(lastGapFreeIndex)
            .setGapFreeOffset(lastGapFreeOffset);
    timeline.writeSamples(progress);
    return state.buildSnapshot().setLocalProgress(progress).build().toByteArray();
  }

  @Override
  public void restoreSnapshot(long index, byte[] snapshot) {
    PartitionSnapshot parsed = parseMessage(PartitionSnapshot.parser(), snapshot);
    // The stored snapshot may be one that a leader sent.
    LocalProgress progress = parsed.getLocalProgress();
    if (progress.getDiskId() == self.diskId() && progress.getGeneration() == self.generation()) {
      lastGapFreeIndex = progress.getGapFreeIndex();
      lastGapFreeOffset = progress.getGapFreeOffset();
    }
    loadSnapshot(parsed);
  }

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
    if (!hasGaps()) {
      lastGapFreeIndex = appliedIndex;
      lastGapFreeOffset = state.getEndOffset();
    }
    loadSnapshot(parseMessage(PartitionSnapshot.parser(), snapshot));
    discardInheritedLogIfUnsafe();
    publishView();
    listeners.notifyListeners(groupId);
  }

  @Override
  public boolean prepareSnapshotOnFullDisk(byte[] snapshot) {
    // The log start is committed whether or not the snapshot is installed, and it frees space.
    // The state's end assigns the offsets if this copy is ever the only one, so it is the limit.
    long startOffset = parseMessage(PartitionSnapshot.parser(), snapshot).getLogStartOffset();
    log.deleteBefore(Math.min(startOffset, state.getEndOffset()));
    updateGapFreeIndex();
    publishView();
    return log.syncBatches() && (archive == null || archive.getLog().syncBatches());
  }

  private void loadSnapshot(PartitionSnapshot snapshot) {
    // Entries that were inherited in the WAL may have been applied since the last check.
    hasInheritedLog = true;
    state = new PartitionState(snapshot);
    timeline.restoreSamples(snapshot.getLocalProgress());
    log.deleteBefore(state.getLogStartOffset());
    connectState();
    if (state.getProducers().hasArchive()
        || services.segments().containsLog(SegmentStore.getAuxiliaryLogId(groupId))) {
      openArchive().deleteExpiredBlocks();
    }
    handleNewGaps();
  }

  /**
   * Discards the records that a joining replica found on its disk or has replayed, once tombstones
   * have been marked for removal. The mark did not wait for that copy, so it may hold values whose
   * tombstones no member has any more. A replica that has never voted holds no copy that a commit
   * counted on.
   */
  void discardInheritedLogIfUnsafe() {
    long markOffset = state.getCleanup().getTombstoneMark().getOffset();
    boolean isReplayedMark =
        markOffset > checkedMarkOffset && !services.groups().hasCaughtUp(groupId);
    if (!(hasInheritedLog || isReplayedMark) || markOffset <= state.getLogStartOffset()) {
      return;
    }
    checkedMarkOffset = markOffset;
    hasInheritedLog = false;
    if (log.getSizeBytes() > 0 && isJoining()) {
      replaceLog(state.getLogStartOffset());
    }
  }

  /**
   * A full disk under 0.1.0 or 0.2.0 can have left an empty log that starts after the state's end.
   * Replay or catch-up normally ends that, but after a single-copy recovery the log would drop the
   * new batches.
   */
  private void lowerLogStartToStateEnd() {
    if (log.getStartOffset() > state.getEndOffset()
        && log.getEndOffset() == log.getStartOffset()
        && services.groups().hasCaughtUpWithLeader(groupId)) {
      replaceLog(state.getEndOffset());
    }
  }

  private void replaceLog(long startOffset) {
    services.backfill().cancelGaps(groupId);
    log.delete();
    log = openLog();
    log.deleteBefore(startOffset);
    handleNewGaps();
  }

  /** A replica's generation exceeds that of each voter that preceded it in its region. */
  private boolean isJoining() {
    GroupStatus status = services.groups().getStatus(groupId);
    return status != null
        && Stream.concat(status.voters().stream(), status.outgoingVoters().stream())
            .noneMatch(voter ->
                voter.region().equals(self.region()) && voter.generation() >= self.generation());
  }

  void handleNewGaps() {
    if (isDeleted) {
      return;
    }
    List<OffsetRange> gaps = getLogGaps();
    if (!gaps.isEmpty()) {
      compaction.recordGap(gaps.getFirst().fromOffset());
      services.backfill().scheduleGaps(this);
    }
    if (archive != null) {
      services.backfill().scheduleGaps(archive);
    }
    updateGapFreeIndex();
  }

  void updateGapFreeIndex() {
    List<OffsetRange> gaps = getLogGaps();
    long index = Long.MAX_VALUE;
    if (archive != null && !archive.getLogGaps().isEmpty()) {
      index = 0;
    } else if (!gaps.isEmpty()) {
      // The index of an arbitrary offset is not known, so damage to older data counts as index 0.
      index = gaps.getFirst().fromOffset() >= lastGapFreeOffset ? lastGapFreeIndex : 0;
    }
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
    lowerLogStartToStateEnd();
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
    long subscriberMask =
        published.publishState(isDeleted ? null : createView(), log, isLeaseRequired());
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
    return log;
  }

  @Override
  public List<OffsetRange> getGaps() {
    return archive == null
        ? getLogGaps()
        : OffsetRange.uniteRanges(getLogGaps(), archive.getLogGaps());
  }

  @Override
  public List<OffsetRange> getLogGaps() {
    return log.getGaps(state.getEndOffset());
  }

  @Override
  public void abandonGaps(List<OffsetRange> ranges, Runnable onDurable) {
    abandonLogGaps(
        ranges, archive == null ? onDurable : () -> openArchive().abandonGaps(ranges, onDurable));
  }

  /** Covers the gaps without records, like a compacted range. The other replicas copy that. */
  private void abandonLogGaps(List<OffsetRange> ranges, Runnable onDurable) {
    List<OffsetRange> lost = OffsetRange.intersectRanges(getLogGaps(), ranges);
    if (isDeleted || lost.isEmpty()) {
      onDurable.run();
      return;
    }
    OffsetRange gap = lost.getFirst();
    // Without a last batch, a consumer would never reach the end offset.
    List<StoredBatch> batches =
        gap.toOffset() == state.getEndOffset()
            ? List.of(BatchRecords.createEmptyBatch(gap.toOffset() - 1))
            : List.of();
    log.backfill(
        gap.fromOffset(),
        gap.toOffset(),
        batches,
        () -> {
          if (!isDeleted) {
            services.backfill().cancelGaps(groupId);
            handleNewGaps();
          }
          abandonLogGaps(lost.subList(1, lost.size()), onDurable);
        });
  }

  @Override
  public List<Integer> getSourceNodeIds() {
    GroupStatus status = services.groups().getStatus(groupId);
    if (status == null) {
      return List.of();
    }
    return listMembers(status).stream()
        .map(ReplicaId::nodeId)
        .filter(nodeId -> nodeId != self.nodeId())
        .distinct()
        .toList();
  }

  @Override
  public void onBackfilled(long sizeBytes) {
    compaction.addDirtyBytes(sizeBytes);
    updateGapFreeIndex();
  }

  static List<ReplicaId> listMembers(GroupStatus status) {
    return Stream.of(status.voters(), status.outgoingVoters(), status.learners())
        .flatMap(List::stream)
        .distinct()
        .toList();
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
    services.backfill().cancelGaps(groupId);
    log.delete();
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

  private boolean mayBeCompacted() {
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

  /** Returns the offset that {@code retention.bytes} follow in this log, or else its start. */
  long findOversizeOffset() {
    return log.findRetentionOffset(-1, settings.isDeleteEnabled() ? settings.retentionBytes() : -1);
  }

  /**
   * Returns whether this replica has run every committed pass over the range from {@code offset}.
   */
  boolean isFullyCompactedFrom(long offset) {
    return state
        .getCleanup()
        .isFullyCompacted(offset, compaction.getCompactedOffset(), compaction.getPurgedHorizon());
  }

  /** Returns the end of the gap-free prefix of the committed log. */
  long getGapFreeOffset() {
    List<OffsetRange> gaps = hasGaps() ? getLogGaps() : List.of();
    return Math.min(getEndOffset(), gaps.isEmpty() ? Long.MAX_VALUE : gaps.getFirst().fromOffset());
  }

  /**
   * Passes an offset below which the log has no gap, and only timestamps below {@code timestamp}.
   */
  void findOffsetByTimestamp(long timestamp, LongConsumer callback) {
    long searchedOffset = getGapFreeOffset();
    log.findBatchByTimestamp(
        0,
        timestamp,
        batch -> {
          // The search skips the damage that it finds.
          long offset = Math.min(searchedOffset, getGapFreeOffset());
          callback.accept(batch == null ? offset : Math.min(offset, batch.baseOffset()));
        });
  }

  /** After a restart, the log may know a committed start that the state has not applied again. */
  long getLogStartOffset() {
    return Math.max(state.getLogStartOffset(), log.getStartOffset());
  }

  long getEndOffset() {
    return Math.max(state.getEndOffset(), log.getStartOffset());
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
    log.setSegmentBytes(settings.getSegmentFileBytes());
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

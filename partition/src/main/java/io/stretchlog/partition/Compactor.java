package io.stretchlog.partition;

import io.stretchlog.partition.cleanup.CompactionProgress;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * Decides which local replicas to compact and how far, and runs one pass at a time. The head of a
 * log, which corresponds to Kafka's active segment, is neither compacted nor supersedes older
 * records. See journal/compaction-head.md.
 *
 * <p>From feature level 2, a pass starts only once its limit is committed, so that retention by
 * size knows of it on every replica. See journal/compaction-intent.md.
 */
final class Compactor {
  /** What a sweep saw of a replica. A pass removes only what was removable then. */
  private record Candidate(
      PartitionReplica replica,
      PartitionSettings settings,
      long confirmedTimeMillis,
      long headOffset,
      long endOffset) {}

  /** A pass whose limit is committed, and whose settings have been confirmed. */
  private record CommittedPass(
      PartitionReplica replica, PartitionSettings settings, long limitOffset) {}

  private final EventLoop loop;
  private final Groups groups;
  private final Executor worker;
  private final SettingsConfirmer confirmer;
  private final BooleanSupplier isDiskFull;
  private final CompactionPermit.Client permit;

  /** By group id. Their settings have been confirmed. */
  private final SequencedMap<Long, Candidate> candidates = new LinkedHashMap<>();

  /** By group id. */
  private final SequencedMap<Long, CommittedPass> committedPasses = new LinkedHashMap<>();

  private boolean isRunning;

  /** The two queues alternate, so that neither starves the other. */
  private boolean isCandidateNext;

  private long passCount;

  Compactor(
      EventLoop loop,
      Groups groups,
      Executor worker,
      SettingsConfirmer confirmer,
      BooleanSupplier isDiskFull,
      CompactionPermit.Client permit) {
    this.loop = loop;
    this.groups = groups;
    this.worker = worker;
    this.confirmer = confirmer;
    this.isDiskFull = isDiskFull;
    this.permit = permit;
  }

  void compactIfNeeded(PartitionReplica replica, long confirmedTimeMillis) {
    if (!canCompact(replica) || replica.getReplicaLog().mayUploadCompactedRange()) {
      return;
    }
    boolean isCompactEnabled = replica.getSettings().isCompactEnabled();
    boolean isRetentionBlocked = isRetentionBlocked(replica);
    // A full follower receives no records, so its own dirty ratio would never start that pass.
    if (isRetentionBlocked || (isCompactEnabled && replica.hasGaps())) {
      requestMissedPass(replica);
    }
    if (isCompactEnabled && !isRetentionBlocked) {
      requestNewPass(replica, confirmedTimeMillis);
    }
  }

  /** Returns whether the log exceeds its size limit, and another replica's may be smaller. */
  private static boolean isRetentionBlocked(PartitionReplica replica) {
    long startOffset = replica.getLogStartOffset();
    return !replica.isFullyCompactedFrom(startOffset)
        && replica.getReplicaLog().findOversizeOffset() > startOffset;
  }

  /** Repeats the other replicas' passes, whatever {@code cleanup.policy} says by now. */
  private void requestMissedPass(PartitionReplica replica) {
    long limitOffset =
        Math.min(
            replica.getState().getCleanup().getCompactionOffset(), replica.getLastStableOffset());
    if (hasWorkBelow(replica, limitOffset)) {
      CommittedPass pass = new CommittedPass(replica, replica.getSettings(), limitOffset);
      confirmer.runIfConfirmed(replica, pass.settings(), () -> addCommittedPass(pass));
    }
  }

  private void requestNewPass(PartitionReplica replica, long confirmedTimeMillis) {
    long headOffset = limitNewPass(replica, findHeadOffset(replica, confirmedTimeMillis));
    if (mayBeOverdue(replica, confirmedTimeMillis) || isPassNeeded(replica, headOffset)) {
      Candidate candidate =
          new Candidate(
              replica,
              replica.getSettings(),
              confirmedTimeMillis,
              headOffset,
              replica.getEndOffset());
      confirmer.runIfConfirmed(replica, candidate.settings(), () -> addCandidate(candidate));
    }
  }

  private void addCandidate(Candidate candidate) {
    candidates.put(candidate.replica().getGroupId(), candidate);
    if (!isRunning) {
      startNextPass();
    }
  }

  private void addCommittedPass(CommittedPass pass) {
    committedPasses.put(pass.replica().getGroupId(), pass);
    if (!isRunning) {
      startNextPass();
    }
  }

  long getPassCount() {
    return passCount;
  }

  /**
   * A replica with a gap waits for backfill, except on a full disk, where backfill waits for space.
   */
  private boolean canCompact(PartitionReplica replica) {
    return !replica.hasGaps() || isDiskFull.getAsBoolean();
  }

  /**
   * A record of an open transaction may yet be aborted, and so supersedes none. The age of the
   * records in a gap is unknown unless a held record follows them.
   */
  private static long limitNewPass(PartitionReplica replica, long offset) {
    return replica
        .getReplicaLog()
        .excludeTrailingGap(Math.min(offset, replica.getLastStableOffset()));
  }

  private static long getDirtyOffset(PartitionReplica replica) {
    return CompactionPass.getStartOffset(replica);
  }

  private static boolean hasWorkBelow(PartitionReplica replica, long limitOffset) {
    return replica.getReplicaLog().excludeTrailingGap(limitOffset) > getDirtyOffset(replica)
        || hasPurgeableTombstones(replica, limitOffset)
        || !GapTombstoneReader.listUnreadGaps(replica, limitOffset).isEmpty();
  }

  private static boolean mayBeOverdue(PartitionReplica replica, long confirmedTimeMillis) {
    return replica.getSettings().maxCompactionLagMillis() < confirmedTimeMillis
        && getDirtyOffset(replica) < replica.getEndOffset();
  }

  /**
   * Returns where the records start that are within both {@code segment.bytes} and {@code
   * segment.ms} of the end.
   */
  private static long findHeadOffset(PartitionReplica replica, long confirmedTimeMillis) {
    PartitionSettings settings = replica.getSettings();
    long endOffset = replica.getEndOffset();
    long offset =
        Math.max(
            replica.getLog().findRetentionOffset(-1, settings.segmentBytes()),
            replica
                .getTimeline()
                .findOffsetOlderThan(settings.segmentMillis(), confirmedTimeMillis));
    // A pass copies the head too, so the head advances by at least half its length at a time.
    long dirtyOffset = getDirtyOffset(replica);
    if (offset - dirtyOffset < (endOffset - offset) / 2) {
      offset = dirtyOffset;
    }
    return Math.clamp(
        offset, replica.getState().getCleanup().getTombstoneMark().getOffset(), endOffset);
  }

  private static boolean hasPurgeableTombstones(PartitionReplica replica, long limitOffset) {
    return Math.min(replica.getPurgeableOffset(), limitOffset)
        > replica.getCompaction().getPurgedHorizon();
  }

  private static boolean isPassNeeded(PartitionReplica replica, long limitOffset) {
    CompactionProgress progress = replica.getCompaction();
    if (hasPurgeableTombstones(replica, limitOffset)) {
      return true;
    }
    long dirtyOffset = getDirtyOffset(replica);
    if (limitOffset <= dirtyOffset) {
      return false;
    }
    long sizeBytes = replica.getLog().getSizeBytes();
    long dirtyBytes =
        dirtyOffset <= replica.getLogStartOffset() ? sizeBytes : progress.getDirtyBytes();
    long heldEndOffset = replica.getReplicaLog().excludeTrailingGap(replica.getEndOffset());
    double eligibleFraction = (double) (limitOffset - dirtyOffset) / (heldEndOffset - dirtyOffset);
    double cleanableBytes = dirtyBytes * eligibleFraction;
    double cleanBytes = Math.max(0, sizeBytes - dirtyBytes);
    return cleanableBytes
        >= replica.getSettings().minCleanableDirtyRatio() * (cleanableBytes + cleanBytes);
  }

  private void startNextPass() {
    isRunning = !committedPasses.isEmpty() || !candidates.isEmpty();
    if (!candidates.isEmpty() && (committedPasses.isEmpty() || isCandidateNext)) {
      isCandidateNext = false;
      findPassLimit(candidates.pollFirstEntry().getValue());
    } else if (isRunning) {
      isCandidateNext = true;
      runPass(committedPasses.pollFirstEntry().getValue());
    }
  }

  private void findPassLimit(Candidate candidate) {
    PartitionSettings settings = candidate.settings();
    findOffsetByAge(
        candidate,
        settings.maxCompactionLagMillis(),
        overdueOffset -> {
          boolean isOverdue = overdueOffset > getDirtyOffset(candidate.replica());
          // Stopping at overdueOffset would make another pass overdue at every sweep.
          findOffsetByAge(
              candidate,
              isOverdue ? settings.maxCompactionLagMillis() / 2 : 0,
              maxOffset ->
                  findOffsetByLag(
                      candidate,
                      settings.minCompactionLagMillis(),
                      offset -> startPass(candidate, Math.min(offset, maxOffset), isOverdue)));
        });
  }

  /**
   * As {@link #findOffsetByLag}, but the time since the append counts too: one timestamp in the
   * future would hide the age of all later records.
   */
  private static void findOffsetByAge(Candidate candidate, long ageMillis, LongConsumer callback) {
    long appendedOffset =
        Math.min(
            candidate.endOffset(),
            candidate
                .replica()
                .getTimeline()
                .findOffsetOlderThan(ageMillis, candidate.confirmedTimeMillis()));
    findOffsetByLag(
        candidate, ageMillis, offset -> callback.accept(Math.max(offset, appendedOffset)));
  }

  /** Passes the offset below which all held timestamps are at least {@code lagMillis} old. */
  private static void findOffsetByLag(Candidate candidate, long lagMillis, LongConsumer callback) {
    if (lagMillis == 0) {
      callback.accept(candidate.endOffset());
    } else if (lagMillis >= candidate.confirmedTimeMillis()) {
      callback.accept(0);
    } else {
      candidate
          .replica()
          .getReplicaLog()
          .findHeldOffsetByTimestamp(
              candidate.confirmedTimeMillis() - lagMillis,
              offset -> callback.accept(Math.min(offset, candidate.endOffset())));
    }
  }

  private void startPass(Candidate candidate, long maxOffset, boolean isOverdue) {
    PartitionReplica replica = candidate.replica();
    long limitOffset =
        limitNewPass(replica, isOverdue ? maxOffset : Math.min(maxOffset, candidate.headOffset()));
    boolean isForced = isOverdue && limitOffset > getDirtyOffset(replica);
    if (!replica.isOpenWith(candidate.settings())
        || !canCompact(replica)
        || !(isForced || isPassNeeded(replica, limitOffset))) {
      loop.execute(this::startNextPass);
      return;
    }
    CommittedPass pass = new CommittedPass(replica, candidate.settings(), limitOffset);
    PartitionState state = replica.getState();
    if (state.getFeatureLevel() < FeatureLevel.LEVEL_2
        || limitOffset <= state.getCleanup().getCompactionOffset()) {
      runPass(pass);
    } else {
      proposePass(pass);
      loop.execute(this::startNextPass);
    }
  }

  private void proposePass(CommittedPass pass) {
    groups.propose(
        pass.replica().getGroupId(),
        ControlCommand.newBuilder().setCompactThrough(pass.limitOffset()).build().toByteArray(),
        new ProposalAdapter((error, _) -> {
          if (error == PartitionError.NONE) {
            addCommittedPass(pass);
          }
        }));
  }

  private void runPass(CommittedPass pass) {
    permit.runExclusively(releaseTask ->
        runPermittedPass(
            pass,
            () -> {
              releaseTask.run();
              loop.execute(this::startNextPass);
            }));
  }

  private void runPermittedPass(CommittedPass pass, Runnable onEnded) {
    PartitionReplica replica = pass.replica();
    long limitOffset = Math.min(pass.limitOffset(), replica.getLastStableOffset());
    if (!replica.isOpenWith(pass.settings())
        || !canCompact(replica)
        || !hasWorkBelow(replica, limitOffset)) {
      onEnded.run();
      return;
    }
    Runnable onFinished =
        () -> {
          passCount++;
          onEnded.run();
        };
    new CompactionPass(loop, worker, replica, pass.settings(), limitOffset, onFinished)
        .indexNextBatches();
  }
}

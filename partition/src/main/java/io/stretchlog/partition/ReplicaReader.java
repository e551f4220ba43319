package io.stretchlog.partition;

import io.stretchlog.partition.backfill.Backfill;
import io.stretchlog.partition.remote.TieredLog;
import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.SessionView;
import io.stretchlog.transport.Timer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads from a local replica. {@code OFFSET_OUT_OF_RANGE} resets a consumer, so it is
 * answered only for committed facts; every temporary condition gives an empty result.
 */
final class ReplicaReader {
  private static final int MAX_READ_BYTES = 8 << 20;

  /** Bounds the memory and the disk queue that consumers of history can occupy. */
  private static final long MAX_PENDING_DISK_BYTES = 128 << 20;

  private final EventLoop loop;
  private final SessionView transport;
  private final long maxPendingDiskBytes;
  private final Groups groups;
  private final Backfill backfill;
  private long pendingDiskBytes;
  private long diskReadCount;
  private long gapReadCount;

  ReplicaReader(
      EventLoop loop, SessionView transport, Groups groups, Backfill backfill, int loopCount) {
    maxPendingDiskBytes = Math.max(MAX_READ_BYTES, MAX_PENDING_DISK_BYTES / loopCount);
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    this.backfill = backfill;
  }

  /** See {@link Partitions#readFromMemory}. */
  static @Nullable ReadResult readFromMemory(PartitionReplica replica, long offset, int maxBytes) {
    long endOffset = replica.getEndOffset();
    if (offset == endOffset) {
      return createResult(replica, endOffset, List.of());
    }
    if (offset > endOffset || offset < replica.getLogStartOffset() || replica.needsReadLease()) {
      return null;
    }
    var tail = replica.getLog().readTail(offset, endOffset, limitBytes(maxBytes));
    return tail == null || tail.batches().isEmpty()
        ? null
        : createResult(replica, endOffset, tail.batches());
  }

  /**
   * See {@link Partitions#read}. The error is {@code UNAVAILABLE} if it gets no {@link ReadLease},
   * or reaches the end of a full follower.
   */
  void read(PartitionReplica replica, ReadRequest request, Consumer<ReadResult> callback) {
    new PendingRead(replica, request, callback).runStep();
  }

  long getDiskReadCount() {
    return diskReadCount;
  }

  long getGapReadCount() {
    return gapReadCount;
  }

  static int limitBytes(int maxBytes) {
    return Math.clamp(maxBytes, 1, MAX_READ_BYTES);
  }

  /** {@code readableEndOffset} is where the replica's log ends for this reader. */
  private static ReadResult createResult(
      PartitionReplica replica, long readableEndOffset, List<StoredBatch> batches) {
    PartitionView view = replica.createView();
    boolean reachesOutdatedEnd =
        replica.isFullFollower()
            && !batches.isEmpty()
            && batches.getLast().getEndOffset() >= readableEndOffset;
    return reachesOutdatedEnd
        ? ReadResult.createForBatches(
            view.logStartOffset(), Partitions.UNKNOWN, view.transactions(), batches)
        : view.createResult(batches);
  }

  /** One read. The replica may change during each asynchronous step, so each ends in a new step. */
  private final class PendingRead implements AppendListener {
    private final PartitionReplica replica;
    private final ReadRequest request;
    private final int maxBytes;
    private final long deadlineNanos;
    private final Consumer<ReadResult> callback;

    /** Advances over ranges that compaction has emptied. */
    private long offset;

    /** Taken before the log is read. */
    private TransactionView transactions = TransactionView.NONE;

    private boolean isConfirmationRequested;
    private boolean isEndConfirmed;
    private @Nullable Timer timer;

    PendingRead(PartitionReplica replica, ReadRequest request, Consumer<ReadResult> callback) {
      this.replica = replica;
      this.request = request;
      offset = request.offset();
      maxBytes = limitBytes(request.maxBytes());
      this.callback = callback;
      deadlineNanos = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(request.maxWaitMillis());
    }

    void runStep() {
      long endOffset = replica.getEndOffset();
      if (request.isReadCommitted()) {
        transactions = replica.getState().getTransactionView();
      }
      // It reads past the last stable offset, so that an emptied range before that ends in a batch.
      boolean hasBatches = offset < endOffset && request.offset() < transactions.firstOpenOffset();
      if (replica.isDeleted()) {
        callback.accept(ReadResult.createFailure(PartitionError.UNKNOWN_PARTITION));
      } else if (!replica.isTrusted()) {
        // The next read goes to another replica.
        callback.accept(ReadResult.createFailure(PartitionError.NONE));
      } else if (offset < replica.getLogStartOffset() || (offset > endOffset && isEndConfirmed)) {
        callback.accept(
            ReadResult.createEmpty(
                PartitionError.OFFSET_OUT_OF_RANGE, replica.getLogStartOffset(), endOffset));
      } else if (hasBatches && replica.needsReadLease()) {
        replica.renewReadLease(this::continueAfterRenewal);
      } else if (hasBatches) {
        readBatches(endOffset);
      } else if (replica.isFullFollower()) {
        callback.accept(ReadResult.createFailure(PartitionError.UNAVAILABLE));
      } else if (offset > endOffset && !isConfirmationRequested) {
        isConfirmationRequested = true;
        groups.confirmRead(
            replica.getGroupId(),
            isConfirmed -> {
              isEndConfirmed = isConfirmed;
              runStep();
            });
      } else {
        waitForAppend();
      }
    }

    private void continueAfterRenewal(boolean isLeaseHeld) {
      if (isLeaseHeld) {
        runStep();
      } else {
        callback.accept(ReadResult.createFailure(PartitionError.UNAVAILABLE));
      }
    }

    private void readBatches(long endOffset) {
      ReadResult fromMemory = readFromMemory(replica, offset, maxBytes);
      if (fromMemory != null) {
        finishRead(fromMemory.batches());
      } else if (!replica.getLog().isCovered(offset)) {
        readGap(endOffset);
      } else if (replica.getLog() instanceof TieredLog tiered && tiered.isOnlyRemote(offset)) {
        // The bucket has its own limits, so that it cannot delay reads from the disk.
        readLog(endOffset, /* reservedBytes= */ 0);
      } else if (pendingDiskBytes + maxBytes > maxPendingDiskBytes) {
        finishRead(List.of());
      } else {
        diskReadCount++;
        readLog(endOffset, maxBytes);
      }
    }

    private void readLog(long endOffset, int reservedBytes) {
      pendingDiskBytes += reservedBytes;
      replica
          .getLog()
          .read(
              offset,
              endOffset,
              maxBytes,
              result -> {
                pendingDiskBytes -= reservedBytes;
                if (!result.batches().isEmpty()) {
                  finishRead(result.batches());
                } else if (result.nextOffset() > offset || !replica.getLog().isCovered(offset)) {
                  offset = Math.min(result.nextOffset(), endOffset);
                  runStep();
                } else {
                  waitForAppend();
                }
              });
    }

    private void readGap(long endOffset) {
      gapReadCount++;
      if (backfill.awaitCopy(replica.getGroupId(), offset, this::readCopiedBatches)) {
        return;
      }
      backfill.readRemoteRange(
          replica.getGroupId(),
          NodeOrder.sortConnectedNodes(
              transport,
              groups.getReplicaHealth(),
              replica.getGroupId(),
              replica.getSourceNodeIds()),
          new OffsetRange(offset, endOffset),
          maxBytes,
          result -> finishRead(result.batches()));
    }

    private void readCopiedBatches() {
      if (replica.isDeleted() || replica.getLog().isCovered(offset)) {
        runStep();
      } else {
        finishRead(List.of());
      }
    }

    private void finishRead(List<StoredBatch> batches) {
      callback.accept(
          createResult(
              replica,
              Math.min(replica.getEndOffset(), transactions.firstOpenOffset()),
              transactions.filterBatches(request.offset(), batches)));
    }

    private void waitForAppend() {
      long remainingNanos = deadlineNanos - loop.nanoTime();
      if (remainingNanos <= 0) {
        finishRead(List.of());
        return;
      }
      replica.getListeners().addListener(this);
      timer = loop.scheduleNanos(remainingNanos, () -> onAppend(replica.getGroupId()));
    }

    @Override
    public void onAppend(long groupId) {
      replica.getListeners().removeListener(this);
      if (timer != null) {
        timer.cancel();
      }
      runStep();
    }
  }
}

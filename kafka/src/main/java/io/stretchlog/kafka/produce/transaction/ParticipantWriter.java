package io.stretchlog.kafka.produce.transaction;

import io.stretchlog.kafka.produce.transaction.ParticipantCheck.Mode;
import io.stretchlog.kafka.produce.transaction.TransactionalAppends.BatchAppender;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionTransactions.OrphanOutcome;
import io.stretchlog.partition.transaction.ParticipantState;
import io.stretchlog.records.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * The batches of one connection and producer epoch for one partition. The append and the {@link
 * ParticipantCheck} run in parallel, and a batch is acknowledged only after both, a duplicate too.
 *
 * <p>A refusal tells nothing of a batch that the client has abandoned, but its retry proves that
 * the client was still in that batch's transaction when it was refused. So the retry and the
 * connection's later batches get the transaction number that was known at the refusal as their
 * stamp. A connection that the client has abandoned never gets a higher one.
 */
final class ParticipantWriter {
  /** More than a client has in flight for one partition. */
  private static final int MAX_REFUSED_SEQUENCE_COUNT = 16;

  private final ProducerEpoch owner;
  private final long groupId;

  /** The writes that wait for the running check, in their order of arrival. */
  private @Nullable List<Write> checkedWrites;

  /** Whether the first of those waits for the check before its append, and so all of them. */
  private boolean holdsAppends;

  /** Whether the last check has succeeded. */
  private boolean isListed;

  /** The number that the last check has reported. */
  private long transactionNumber = ParticipantState.NO_STAMP;

  /** The first sequences of the batches whose retry confirms {@link #refusalNumber}. */
  private @Nullable IntHashSet refusedSequences;

  private long refusalNumber = ParticipantState.NO_STAMP;

  /** No further batch of this connection belongs to a transaction with a lower number. */
  private long stamp = ParticipantState.NO_STAMP;

  private boolean isCheckingBlockingTransaction;

  ParticipantWriter(ProducerEpoch owner, long groupId) {
    this.owner = owner;
    this.groupId = groupId;
  }

  void appendBatch(byte[] bytes, BatchAppender appender, AppendCallback callback) {
    boolean isRetry =
        refusedSequences != null && refusedSequences.remove(BatchHeader.getFirstSequence(bytes));
    if (isRetry) {
      stamp = Math.max(stamp, refusalNumber);
      if (owner.retryPolicy == RetryPolicy.OLDEST_BATCH) {
        BatchHeader.setResumable(bytes, true);
      }
    }
    Write write = new Write(BatchHeader.withTransactionStamp(bytes, stamp), appender, callback);
    boolean isHeld = checkedWrites == null ? !owner.isOwnerConfirmed : holdsAppends;
    write.isHeld = isHeld;
    if (isListed && owner.registersPartitions && checkedWrites == null) {
      write.checkError = PartitionError.NONE;
    } else {
      // The check precedes the append, so it does not take that batch for an open transaction.
      joinCheck(write, isListed ? Mode.VERIFY_UNLESS_OPEN : Mode.VERIFY);
    }
    if (!isHeld) {
      write.startAppend();
    }
  }

  private void joinCheck(Write write, Mode verificationMode) {
    if (checkedWrites != null) {
      checkedWrites.add(write);
      return;
    }
    List<Write> writes = new ArrayList<>(List.of(write));
    checkedWrites = writes;
    holdsAppends = write.isHeld;
    Mode mode = owner.registersPartitions ? Mode.REGISTER : verificationMode;
    owner.partitions.queryPartition(
        groupId,
        new ParticipantCheck(owner.producer, owner.epoch, groupId, mode),
        result -> finishCheck(writes, result));
  }

  private void finishCheck(List<Write> writes, ParticipantCheck.Result result) {
    isListed = result.error() == PartitionError.NONE;
    owner.isOwnerConfirmed |= isListed;
    transactionNumber = isListed ? result.number() : ParticipantState.NO_STAMP;
    // A callback can start the connection's next request, whose write must follow these.
    for (int index = 0; index < writes.size(); index++) {
      // The check may precede the AddPartitionsToTxn of a write that has joined it.
      boolean mayBeOutdated = index > 0 && result.error() == PartitionError.NOT_IN_TRANSACTION;
      writes.get(index).handleCheck(mayBeOutdated ? PartitionError.UNAVAILABLE : result.error());
    }
    checkedWrites = null;
  }

  private void recordRefusal(byte[] bytes) {
    if (refusedSequences == null
        || refusalNumber != transactionNumber
        || refusedSequences.size() >= MAX_REFUSED_SEQUENCE_COUNT) {
      refusedSequences = new IntHashSet();
      refusalNumber = transactionNumber;
    }
    refusedSequences.add(BatchHeader.getFirstSequence(bytes));
  }

  /** No marker follows an orphan of an earlier epoch, and the sweep takes up to 10 s to find it. */
  private void checkBlockingTransaction() {
    if (!isCheckingBlockingTransaction) {
      isCheckingBlockingTransaction = true;
      resolveOrphan((short) (owner.epoch - 1), _ -> isCheckingBlockingTransaction = false);
    }
  }

  private void resolveOrphan(short maxEpoch, Consumer<OrphanOutcome> callback) {
    long producerId = owner.producer.producerId();
    owner.partitions.queryPartition(
        groupId,
        (host, responder) ->
            host.getTransactions().resolveOrphan(groupId, producerId, maxEpoch, responder),
        callback);
  }

  private final class Write implements AppendCallback {
    private final byte[] bytes;
    private final BatchAppender appender;
    private final AppendCallback callback;

    /** Whether the append waits for the check. */
    boolean isHeld;

    /** Null until the check has finished. */
    @Nullable PartitionError checkError;

    /** Null until the append has an outcome that needs the check. */
    private @Nullable PartitionError appendError;

    private long baseOffset;
    private boolean isInResumedEpoch;
    private boolean hasRequestedNumber;

    Write(byte[] bytes, BatchAppender appender, AppendCallback callback) {
      this.bytes = bytes;
      this.appender = appender;
      this.callback = callback;
    }

    void startAppend() {
      appender.appendBatch(groupId, bytes, this);
    }

    void handleCheck(PartitionError error) {
      checkError = error;
      if (!isHeld) {
        finishIfComplete();
      } else if (error == PartitionError.NONE) {
        isHeld = false;
        startAppend();
      } else {
        failWrite(error);
      }
    }

    @Override
    public void onComplete(PartitionError error, long offset) {
      if (error == PartitionError.NONE || error == PartitionError.STAMP_REQUIRED) {
        appendError = error;
        baseOffset = offset;
        finishIfComplete();
      } else if (error == PartitionError.UNKNOWN_PRODUCER_ID
          && owner.retryPolicy == RetryPolicy.OLDEST_BATCH) {
        // The partition may have forgotten an idle producer. The retry can resume.
        recordRefusal(bytes);
        failWrite(PartitionError.UNAVAILABLE);
      } else if (error == PartitionError.MARKER_PENDING) {
        checkBlockingTransaction();
        failWrite(PartitionError.UNAVAILABLE);
      } else {
        failWrite(error);
      }
    }

    @Override
    public void onStoredInResumedEpoch(long offset) {
      isInResumedEpoch = true;
      onComplete(PartitionError.NONE, offset);
    }

    @Override
    public void onLeaderless() {
      callback.onLeaderless();
    }

    private void finishIfComplete() {
      if (checkError == null || appendError == null) {
        return;
      }
      if (appendError == PartitionError.STAMP_REQUIRED) {
        refuseForStamp(checkError);
      } else if (checkError == PartitionError.UNAVAILABLE) {
        failWrite(PartitionError.OUTCOME_UNKNOWN);
      } else if (checkError != PartitionError.NONE) {
        failAfterOrphanCheck(checkError);
      } else if (isInResumedEpoch) {
        callback.onStoredInResumedEpoch(baseOffset);
      } else {
        callback.onComplete(PartitionError.NONE, baseOffset);
      }
    }

    private void refuseForStamp(PartitionError error) {
      if (error != PartitionError.NONE) {
        failWrite(error);
      } else if (transactionNumber == ParticipantState.NO_STAMP && !hasRequestedNumber) {
        // A lagging replica has shown the aborted transaction as open.
        hasRequestedNumber = true;
        joinCheck(this, Mode.VERIFY);
      } else if (owner.retryPolicy == RetryPolicy.NEW_BATCHES
          && transactionNumber > BatchHeader.getTransactionStamp(bytes)) {
        stamp = transactionNumber;
        Write retry = new Write(BatchHeader.withTransactionStamp(bytes, stamp), appender, callback);
        retry.checkError = PartitionError.NONE;
        retry.startAppend();
      } else {
        recordRefusal(bytes);
        failWrite(PartitionError.UNAVAILABLE);
      }
    }

    /** Otherwise the next transaction of this epoch could commit the stored batch. */
    private void failAfterOrphanCheck(PartitionError error) {
      resolveOrphan(
          owner.epoch,
          outcome -> {
            boolean mayBeCommitted =
                error != PartitionError.INVALID_PRODUCER_EPOCH && outcome != OrphanOutcome.ENDED;
            failWrite(mayBeCommitted ? PartitionError.OUTCOME_UNKNOWN : error);
          });
    }

    private void failWrite(PartitionError error) {
      callback.onComplete(error, PartitionClient.UNKNOWN);
    }
  }
}

package io.stretchlog.partition;

import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.transport.AgreedTime;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * The Kafka partitions of the cluster as one event loop of a broker sees them, by group id.
 * Appends, reads, offset lookups and record deletion also work for a partition that has no replica
 * on this broker.
 *
 * <p>Every method must be called on that loop. Every callback runs there exactly once, within a
 * bounded time, and possibly before the method returns. Calls for one partition reach its owner in
 * call order.
 */
public interface PartitionClient extends AgreedTime {
  /** Value of an offset or timestamp that is not known or does not exist. */
  long UNKNOWN = -1;

  /** {@link #listOffset} query for the end offset. The values are those of the Kafka protocol. */
  long LATEST_TIMESTAMP = -1;

  /** {@link #listOffset} query for the log start offset. */
  long EARLIEST_TIMESTAMP = -2;

  /** {@link #listOffset} query for the first record that has the largest timestamp. */
  long MAX_TIMESTAMP = -3;

  /**
   * Replicates one record batch. Batches that this broker appends to one partition are applied in
   * call order. A LogAppendTime that is not near the regions' agreed time is replaced by it; while
   * there is none, such a batch fails with {@code UNAVAILABLE}.
   *
   * @param batch exactly one validated Kafka batch of magic 2 whose {@code lastOffsetDelta} and
   *     {@code maxTimestamp} are correct. Its base offset is ignored, except for {@link
   *     BatchHeader#setResumable}. The array is shared from now on and must not be modified.
   */
  void append(long groupId, byte[] batch, AppendCallback callback);

  /**
   * Like {@link #append}, for a sender that must see a failure before it appends again. If a batch
   * fails with a retriable error, so does each batch for that partition that {@code sender} has
   * passed after it and before its callback.
   *
   * @param sender compared with {@code equals}, on any thread
   */
  void appendInOrder(Object sender, long groupId, byte[] batch, AppendCallback callback);

  /** Returns the present state of the local replica, or null if this broker has none. */
  @Nullable PartitionView findView(long groupId);

  /** Runs {@code query} on the loop that owns the partition, and passes its answer. */
  <T> void queryPartition(long groupId, PartitionQuery<T> query, Consumer<T> callback);

  /**
   * Passes the LogAppendTime with which the batch at {@code baseOffset} is stored, or {@link
   * #UNKNOWN} if it has none, has been removed, or no replica answers.
   */
  void findAppendTime(long groupId, long baseOffset, LongConsumer callback);

  /**
   * Checks that the batch at {@code baseOffset}, which {@link #append} has returned for {@code
   * batch}, has the same records, because a retry is recognized by its sequence alone. Passes
   * {@code NONE} if it has; {@code OUT_OF_ORDER_SEQUENCE} if it differs or one of its records has
   * been removed; and {@code OUTCOME_UNKNOWN} if no replica answers.
   */
  void verifyBatch(long groupId, long baseOffset, byte[] batch, Consumer<PartitionError> callback);

  /**
   * Passes the last committed batch of {@code producerId}. The error is {@code UNKNOWN_PRODUCER_ID}
   * if the partition has no state of it or the replica is older than 0.2.1, and {@code UNAVAILABLE}
   * if no leader confirms the answer.
   */
  void findLastBatch(long groupId, long producerId, Consumer<ProducerBatch> callback);

  /**
   * Answers as {@link #append} would if the idempotent {@code batch} is already stored, but reads
   * only its header and stores nothing. The error is OUT_OF_ORDER_SEQUENCE if it is not stored, and
   * below feature level 2.
   *
   * @param cancelsBatch from feature level 3, no attempt of the batch is stored after that error
   */
  void findDuplicate(long groupId, byte[] batch, boolean cancelsBatch, AppendCallback callback);

  /**
   * Records that {@code sent} will be stored with the sequence that {@code stored} was sent with.
   * The records of either then get RENUMBERED_RETRY with any other sequence. Passes whether that
   * has succeeded.
   */
  void recordDisplacement(long groupId, byte[] stored, byte[] sent, Consumer<Boolean> callback);

  /** Lets the producer of {@code batch} store those records again. Passes whether it may. */
  void removeDisplacement(long groupId, byte[] batch, Consumer<Boolean> callback);

  /**
   * Reads without I/O. Returns the batches in memory from the one that contains {@code offset}, or
   * an empty result if {@code offset} is the local end offset. Returns null in every other case,
   * and on a full follower; call {@link #read} then.
   *
   * @param maxBytes size limit; the first batch is returned even if it is larger
   */
  @Nullable ReadResult readFromMemory(long groupId, long offset, int maxBytes);

  /**
   * Reads committed batches from the one that contains {@code offset}: from memory, from disk or
   * from another replica. The error is {@code OFFSET_OUT_OF_RANGE} only if {@code offset} is below
   * the committed log start or beyond an end offset that the leader confirmed. A range that is
   * temporarily unreadable gives an empty result without an error.
   *
   * @param maxBytes size limit; the first batch is returned even if it is larger
   * @param maxWaitMillis how long to wait if there is no record at {@code offset} yet
   */
  void read(
      long groupId, long offset, int maxBytes, int maxWaitMillis, Consumer<ReadResult> callback);

  /**
   * As {@link #readFromMemory}, for a {@code read_committed} consumer. See {@link
   * TransactionView#filterBatches}. The result is empty from the last stable offset to the end.
   */
  default @Nullable ReadResult readCommittedFromMemory(long groupId, long offset, int maxBytes) {
    PartitionView view = findView(groupId);
    if (view != null
        && view.isReadable()
        && offset >= view.getLastStableOffset()
        && offset <= view.endOffset()) {
      return view.createResult(List.of());
    }
    ReadResult result = readFromMemory(groupId, offset, maxBytes);
    if (result == null || result.transactions().equals(TransactionView.NONE)) {
      return result;
    }
    TransactionView transactions = result.transactions();
    return ReadResult.createForBatches(
        result.logStartOffset(),
        result.endOffset(),
        transactions,
        transactions.filterBatches(offset, result.batches()));
  }

  /**
   * As {@link #read}, for a {@code read_committed} consumer. It waits at the last stable offset.
   */
  default void readCommitted(
      long groupId, long offset, int maxBytes, int maxWaitMillis, Consumer<ReadResult> callback) {
    ReadRequest request =
        new ReadRequest(offset, maxBytes, maxWaitMillis, IsolationLevel.READ_COMMITTED);
    queryPartition(
        groupId, (owner, responder) -> owner.read(groupId, request, responder), callback);
  }

  /**
   * Registers {@code listener} until it is removed or the replica is deleted. It is called for each
   * append that a later {@link #readFromMemory} does not show, so register before reading.
   *
   * @return false, registering nothing, if this broker has no replica; use {@link #read} with a
   *     wait then
   */
  boolean addAppendListener(long groupId, AppendListener listener);

  void removeAppendListener(long groupId, AppendListener listener);

  /**
   * Looks up an offset. Without the leader's confirmation, the error is {@code UNAVAILABLE}.
   *
   * @param timestamp {@link #LATEST_TIMESTAMP}, {@link #EARLIEST_TIMESTAMP}, {@link
   *     #MAX_TIMESTAMP}, or epoch milliseconds to find the first record at or after that time
   */
  void listOffset(long groupId, long timestamp, Consumer<OffsetResult> callback);

  /** As {@link #listOffset}, but the log ends at the last stable offset. */
  default void listCommittedOffset(long groupId, long timestamp, Consumer<OffsetResult> callback) {
    queryPartition(
        groupId,
        (owner, responder) ->
            owner.listOffset(groupId, timestamp, IsolationLevel.READ_COMMITTED, responder),
        callback);
  }

  /**
   * Advances the log start on all replicas. The result's offset is the new log start offset.
   *
   * @param offset the first offset to keep, or -1 for the end offset
   */
  void deleteRecords(long groupId, long offset, Consumer<OffsetResult> callback);
}

package io.stretchlog.kafka;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.AppendListener;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionSettings;
import io.stretchlog.partition.PartitionTransactions;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.partition.Partitions;
import io.stretchlog.partition.ProducerBatch;
import io.stretchlog.partition.ReadRequest;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.TestProducerTable;
import io.stretchlog.partition.transaction.TransactionView;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;

/** In-memory partitions whose delays and failures a test controls. Used on the event loop. */
final class FakePartitions implements Partitions {
  private static final class Log {
    final List<StoredBatch> chunks = new ArrayList<>();
    final List<AppendListener> listeners = new ArrayList<>();
    final TestProducerTable producers = new TestProducerTable();
    long startOffset;
    long endOffset;
  }

  record HeldAppend(long groupId, byte[] batch, AppendCallback callback) {}

  private final EventLoop loop;
  private final Map<Long, Log> logs = new HashMap<>();
  final List<HeldAppend> heldAppends = new ArrayList<>();

  /** Groups that have no local replica, so that every read takes {@link #readDelayMillis}. */
  final Set<Long> remoteGroupIds = new HashSet<>();

  /** Whether no record is in memory. */
  boolean isOnDisk;

  /** Whether offsets past the end exist on the leader, which has not replicated them here. */
  boolean isLagging;

  /** Groups whose local replica forwards its reads. */
  final Set<Long> forwardingGroupIds = new HashSet<>();

  boolean isLeaderless;
  final List<Runnable> heldLookups = new ArrayList<>();
  boolean holdsLookups;
  boolean checksSequences;
  volatile int cancelledBatchCount;
  boolean holdsAppends;
  boolean refusesAppends;
  int remainingRefusalCount;
  boolean isUnavailable;
  volatile long clockErrorMillis;
  int readDelayMillis = 5;
  int memoryReadCount;
  int slowReadCount;

  FakePartitions(EventLoop loop) {
    this.loop = loop;
  }

  private Log getLog(long groupId) {
    return logs.computeIfAbsent(groupId, _ -> new Log());
  }

  int getListenerCount() {
    return logs.values().stream().mapToInt(log -> log.listeners.size()).sum();
  }

  @Override
  public void append(long groupId, byte[] batch, AppendCallback callback) {
    if (refusesAppends || remainingRefusalCount > 0) {
      remainingRefusalCount = Math.max(0, remainingRefusalCount - 1);
      callback.onComplete(PartitionError.UNAVAILABLE, UNKNOWN);
    } else if (holdsAppends) {
      heldAppends.add(new HeldAppend(groupId, batch, callback));
    } else {
      loop.execute(() -> commitAppend(new HeldAppend(groupId, batch, callback)));
    }
  }

  @Override
  public long getTimeMillis() {
    return loop.currentTimeMillis() + clockErrorMillis;
  }

  @Override
  public boolean isAgreedTime(long timeMillis) {
    return clockErrorMillis == 0;
  }

  @Override
  public void findAppendTime(long groupId, long baseOffset, LongConsumer callback) {
    callback.accept(readLog(getLog(groupId), baseOffset, 1).findAppendTime(baseOffset));
  }

  @Override
  public void verifyBatch(
      long groupId, long baseOffset, byte[] batch, Consumer<PartitionError> callback) {
    boolean differs =
        baseOffset < getLog(groupId).startOffset
            || getLog(groupId).chunks.stream()
                .anyMatch(stored ->
                    stored.baseOffset() == baseOffset
                        && !BatchRecords.hasSameRecords(stored, batch));
    callback.accept(differs ? PartitionError.OUT_OF_ORDER_SEQUENCE : PartitionError.NONE);
  }

  @Override
  public void findLastBatch(long groupId, long producerId, Consumer<ProducerBatch> callback) {
    callback.accept(getLog(groupId).producers.findLastBatch(producerId));
  }

  @Override
  public void findDuplicate(
      long groupId, byte[] batch, boolean cancelsBatch, AppendCallback callback) {
    cancelledBatchCount += cancelsBatch ? 1 : 0;
    Log log = getLog(groupId);
    if (log.producers.tryAdmitBatch(BatchHeader.copyHeader(batch), log.endOffset, callback)) {
      callback.onComplete(PartitionError.OUT_OF_ORDER_SEQUENCE, UNKNOWN);
    }
  }

  @Override
  public void recordDisplacement(
      long groupId, byte[] stored, byte[] sent, Consumer<Boolean> callback) {
    getLog(groupId).producers.recordDisplacement(stored, sent);
    callback.accept(true);
  }

  @Override
  public void removeDisplacement(long groupId, byte[] batch, Consumer<Boolean> callback) {
    getLog(groupId).producers.removeDisplacement(batch);
    callback.accept(true);
  }

  void commitAppend(HeldAppend append) {
    Log log = getLog(append.groupId());
    if (checksSequences
        && !log.producers.tryAdmitBatch(append.batch(), log.endOffset, append.callback())) {
      return;
    }
    long baseOffset = log.endOffset;
    log.chunks.add(new StoredBatch(baseOffset, append.batch()));
    log.endOffset +=
        ByteBuffer.wrap(append.batch()).getInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET);
    List.copyOf(log.listeners).forEach(listener -> listener.onAppend(append.groupId()));
    append.callback().onComplete(PartitionError.NONE, baseOffset);
  }

  @Override
  public ReadResult readFromMemory(long groupId, long offset, int maxBytes) {
    memoryReadCount++;
    Log log = getLog(groupId);
    boolean isInRange =
        offset >= (isOnDisk ? log.endOffset : log.startOffset) && offset <= log.endOffset;
    return hasReplica(groupId) && !forwardingGroupIds.contains(groupId) && isInRange
        ? readLog(log, offset, maxBytes)
        : null;
  }

  private ReadResult readLog(Log log, long offset, int maxBytes) {
    if (offset < log.startOffset || (offset > log.endOffset && !isLagging)) {
      return ReadResult.createEmpty(
          PartitionError.OFFSET_OUT_OF_RANGE, log.startOffset, log.endOffset);
    }
    List<StoredBatch> chunks = new ArrayList<>();
    int sizeBytes = 0;
    for (int i = 0; i < log.chunks.size(); i++) {
      StoredBatch chunk = log.chunks.get(i);
      long nextOffset =
          i + 1 < log.chunks.size() ? log.chunks.get(i + 1).baseOffset() : log.endOffset;
      if (nextOffset > offset) {
        if (sizeBytes > 0 && sizeBytes + chunk.bytes().length > maxBytes) {
          break;
        }
        chunks.add(chunk);
        sizeBytes += chunk.bytes().length;
      }
    }
    return new ReadResult(
        PartitionError.NONE,
        log.startOffset,
        log.endOffset,
        chunks,
        sizeBytes,
        TransactionView.NONE);
  }

  @Override
  public PartitionTransactions getTransactions() {
    return new DisabledTransactions();
  }

  @Override
  public void read(long groupId, ReadRequest request, Consumer<ReadResult> callback) {
    read(groupId, request.offset(), request.maxBytes(), request.maxWaitMillis(), callback);
  }

  @Override
  public void read(
      long groupId, long offset, int maxBytes, int maxWaitMillis, Consumer<ReadResult> callback) {
    slowReadCount++;
    if (isUnavailable) {
      callback.accept(ReadResult.createFailure(PartitionError.UNAVAILABLE));
      return;
    }
    loop.scheduleMillis(
        readDelayMillis,
        () -> {
          if (offset == getLog(groupId).endOffset && maxWaitMillis > 0) {
            slowReadCount--;
            read(groupId, offset, maxBytes, maxWaitMillis - readDelayMillis, callback);
          } else {
            callback.accept(readLog(getLog(groupId), offset, maxBytes));
          }
        });
  }

  @Override
  public boolean hasReplica(long groupId) {
    return !remoteGroupIds.contains(groupId);
  }

  @Override
  public PartitionView findView(long groupId) {
    Log log = getLog(groupId);
    boolean isReadable = !forwardingGroupIds.contains(groupId);
    return hasReplica(groupId)
        ? new PartitionView(
            log.startOffset, log.endOffset, TransactionView.NONE, isReadable, !isLeaderless)
        : null;
  }

  @Override
  public long getEndOffset(long groupId) {
    return getLog(groupId).endOffset;
  }

  @Override
  public boolean isEndCurrent(long groupId) {
    return !isLeaderless;
  }

  @Override
  public long getLogStartOffset(long groupId) {
    return getLog(groupId).startOffset;
  }

  @Override
  public long getStoredBytes(long groupId) {
    return getSizeBytes(groupId);
  }

  @Override
  public long getSizeBytes(long groupId) {
    return hasReplica(groupId)
        ? getLog(groupId).chunks.stream().mapToLong(batch -> batch.bytes().length).sum()
        : UNKNOWN;
  }

  @Override
  public boolean addAppendListener(long groupId, AppendListener listener) {
    return hasReplica(groupId) && getLog(groupId).listeners.add(listener);
  }

  @Override
  public void removeAppendListener(long groupId, AppendListener listener) {
    getLog(groupId).listeners.remove(listener);
  }

  @Override
  public void listOffset(
      long groupId, long timestamp, IsolationLevel isolation, Consumer<OffsetResult> callback) {
    if (holdsLookups) {
      heldLookups.add(() -> answerLookup(groupId, timestamp, callback));
    } else {
      answerLookup(groupId, timestamp, callback);
    }
  }

  private void answerLookup(long groupId, long timestamp, Consumer<OffsetResult> callback) {
    Log log = getLog(groupId);
    callback.accept(
        isUnavailable
            ? OffsetResult.createFailure(PartitionError.UNAVAILABLE)
            : OffsetResult.createForOffset(
                timestamp == EARLIEST_TIMESTAMP ? log.startOffset : log.endOffset));
  }

  @Override
  public void deleteRecords(long groupId, long offset, Consumer<OffsetResult> callback) {
    getLog(groupId).startOffset = offset;
    callback.accept(OffsetResult.createForOffset(offset));
  }

  @Override
  public void openPartition(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      PartitionSettings settings) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void deletePartition(long groupId) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void updateSettings(long groupId, PartitionSettings settings) {
    throw new UnsupportedOperationException();
  }
}

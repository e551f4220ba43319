package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.network.ChunkRecords;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.partition.AppendListener;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.partition.ReadResult;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.jspecify.annotations.Nullable;

/**
 * One consumer's position in one partition, and the records that have been read for it.
 *
 * <p>A read from disk or from another broker outlives the request that started it: a later request
 * for the same offset takes the result. So a slow partition neither delays the others nor starves.
 */
final class PartitionCursor implements AppendListener {
  /** The wait of a read at the end of a partition that is not readable from memory. */
  private static final int READ_WAIT_MILLIS = 500;

  /** Waiting reads are not counted against the response size, so they are small. */
  private static final int WAITING_READ_BYTES = 128 << 10;

  private final FetchContext context;
  private final CursorSet owner;
  private final PartitionKey key;
  private long groupId = TopicRoute.NO_GROUP;
  private Errors accessError = Errors.NONE;
  private boolean isListening;

  /** Whether a read at the end has succeeded from memory since the view last changed. */
  private boolean isFollowingEnd;

  private boolean hasUnreadAppend;

  /** The client's position. {@link #fetchOffset} is past it during a read-ahead. */
  private long requestedOffset = PartitionClient.UNKNOWN;

  private long fetchOffset = PartitionClient.UNKNOWN;
  private long rereadOffset = PartitionClient.UNKNOWN;
  private int maxBytes;

  /** Records or an error for {@link #fetchOffset} that have not been sent. */
  private @Nullable ReadResult result;

  private boolean isResultFromMemory;

  /** Identifies the outstanding read; a completion with another value is stale. */
  private int readGeneration;

  private boolean isReading;
  private boolean wasLastReadEmpty;

  /** The sequence of the request during which the last asynchronous read finished. */
  private int lastReadRequestSequence;

  private long endOffset = PartitionClient.UNKNOWN;
  private long lastStableOffset = PartitionClient.UNKNOWN;
  private long logStartOffset = PartitionClient.UNKNOWN;
  private long sentEndOffset = Long.MIN_VALUE;
  private long sentLogStartOffset = Long.MIN_VALUE;

  // Owned by CursorSet.
  boolean isStale;
  boolean isReportable;
  boolean isRemoved;
  int requestSequence;

  PartitionCursor(FetchContext context, CursorSet owner, PartitionKey key) {
    this.context = context;
    this.owner = owner;
    this.key = key;
  }

  PartitionKey getKey() {
    return key;
  }

  /** Looks the partition up in the current view and checks the client's access. */
  void resolve(KafkaRequest request) {
    isFollowingEnd = false;
    ClusterView view = context.view();
    String name = key.usesTopicId() ? null : key.topicName();
    TopicRoute route = name == null ? view.findTopic(key.topicId()) : view.findTopic(name);
    accessError = view.checkAccess(request, AclOperation.READ, route, name, key.partitionIndex());
    long newGroupId =
        route == null || accessError != Errors.NONE
            ? TopicRoute.NO_GROUP
            : route.getGroupId(key.partitionIndex());
    if (newGroupId != groupId) {
      release();
      groupId = newGroupId;
      endOffset = PartitionClient.UNKNOWN;
      lastStableOffset = PartitionClient.UNKNOWN;
      logStartOffset = PartitionClient.UNKNOWN;
    }
    owner.markStale(this);
  }

  void seek(long newFetchOffset, int newMaxBytes) {
    requestedOffset = newFetchOffset;
    if (newFetchOffset != fetchOffset || newMaxBytes != maxBytes) {
      fetchOffset = newFetchOffset;
      maxBytes = newMaxBytes;
      reset();
    }
  }

  /** Undoes the advance of {@link #takeResponse} if the client has not made the same one. */
  void seekToRequestedOffset() {
    seek(requestedOffset, maxBytes);
  }

  /** Discards records that were read before the log start passed them. */
  void discardDeletedRecords() {
    PartitionView replica = getResultBytes() > 0 ? context.partitions().findView(groupId) : null;
    if (replica != null && fetchOffset < replica.logStartOffset()) {
      reset();
    }
  }

  /**
   * Reads forwarded records again if they reach an end that an earlier request learned, which
   * cannot be reported. It does so once per offset, so that a slow replica's records are sent.
   */
  void rereadOutdatedEnd() {
    if (getResultBytes() > 0
        && !hasRecordsAfterResult()
        && rereadOffset != fetchOffset
        && updateLocalOffsets() == null) {
      rereadOffset = fetchOffset;
      reset();
    }
  }

  /** Discards what has been read, so that the next refresh reads again. */
  void reset() {
    abandonRead();
    setResult(null);
    owner.markStale(this);
  }

  /** Drops the records, the outstanding read and the append listener. */
  void release() {
    abandonRead();
    setResult(null);
    stopListening();
  }

  private void abandonRead() {
    readGeneration++;
    isReading = false;
    wasLastReadEmpty = false;
  }

  private void stopListening() {
    isFollowingEnd = false;
    if (isListening) {
      context.partitions().removeAppendListener(groupId, this);
      isListening = false;
    }
  }

  @Override
  public void onAppend(long appendedGroupId) {
    hasUnreadAppend = true;
    owner.onAppend(this);
  }

  /**
   * Reads from memory, or starts a read.
   *
   * @param availableBytes the unused size of the response
   * @param readableBytes {@code availableBytes} less the sizes of the outstanding reads
   */
  void refresh(int availableBytes, int readableBytes) {
    if (accessError != Errors.NONE) {
      owner.markUrgent(this);
      return;
    }
    if (result != null && !isResultFromMemory) {
      return;
    }
    if (isFollowingEnd && !hasUnreadAppend && isAtReadableEnd()) {
      // The read would be empty, and the listener reports the next append.
      return;
    }
    hasUnreadAppend = false;
    PartitionClient partitions = context.partitions();
    int limit = Math.max(1, Math.min(maxBytes, availableBytes + getResultBytes()));
    // Before the read, because another thread may append between the two.
    boolean wasListening = isListening;
    isListening = wasListening || partitions.addAppendListener(groupId, this);
    ReadResult memoryResult =
        owner.isReadCommitted()
            ? partitions.readCommittedFromMemory(groupId, fetchOffset, limit)
            : partitions.readFromMemory(groupId, fetchOffset, limit);
    if (memoryResult == null && wasListening) {
      // The replica may have been deleted, which ends the registration.
      stopListening();
      isListening = partitions.addAppendListener(groupId, this);
    }
    if (memoryResult != null) {
      abandonRead();
      if (!owner.hasMemory() && memoryResult.sizeBytes() > availableBytes + getResultBytes()) {
        isFollowingEnd = false;
        owner.markStale(this);
        return;
      }
      acceptResult(memoryResult, true);
      isFollowingEnd |= isListening && isAtReadableEnd();
      if (hasRecordsAfterResult()) {
        owner.markUrgent(this);
      }
    } else if (result == null && !isReading) {
      startRead(Math.min(limit, readableBytes));
    }
  }

  private void startRead(int limit) {
    updateLocalOffsets();
    boolean waits = wasLastReadEmpty || isAtReadableEnd();
    if (!waits && limit <= 0) {
      owner.markStale(this);
      return;
    }
    int readBytes =
        waits ? Math.clamp(maxBytes, 1, Math.min(WAITING_READ_BYTES, owner.getMaxBytes())) : limit;
    int reservedBytes = waits ? 0 : Math.max(readBytes, owner.getLastBatchBytes());
    int generation = ++readGeneration;
    long startNanos = context.loop().nanoTime();
    isReading = true;
    owner.onReadStarted(reservedBytes);
    Consumer<ReadResult> callback =
        readResult -> {
          if (generation == readGeneration) {
            long elapsedMillis =
                TimeUnit.NANOSECONDS.toMillis(context.loop().nanoTime() - startNanos);
            finishRead(readResult, reservedBytes, !waits || elapsedMillis >= READ_WAIT_MILLIS / 2);
          }
          owner.onReadFinished(reservedBytes);
        };
    int waitMillis = waits ? READ_WAIT_MILLIS : 0;
    if (owner.isReadCommitted()) {
      context.partitions().readCommitted(groupId, fetchOffset, readBytes, waitMillis, callback);
    } else {
      context.partitions().read(groupId, fetchOffset, readBytes, waitMillis, callback);
    }
  }

  /** Returns where the partition ends for this consumer. */
  private long getReadableEndOffset() {
    return owner.isReadCommitted() ? lastStableOffset : endOffset;
  }

  private boolean isAtReadableEnd() {
    return fetchOffset >= getReadableEndOffset() && fetchOffset <= endOffset;
  }

  /** A waiting read that ended early is repeated only by the next request, to avoid spinning. */
  private void finishRead(ReadResult readResult, int reservedBytes, boolean mayRepeatAtOnce) {
    isReading = false;
    acceptResult(readResult, false);
    wasLastReadEmpty = result == null;
    if (readResult.endOffset() != PartitionClient.UNKNOWN) {
      lastReadRequestSequence = owner.getRequestSequence();
    }
    if (getResultBytes() > 0) {
      owner.setLastBatchBytes(readResult.batches().getFirst().bytes().length);
    }
    if (getResultBytes() > reservedBytes && !owner.canHoldUnreservedBytes()) {

      reset();
    } else if (result != null) {
      owner.markUrgent(this);
    } else if (mayRepeatAtOnce) {
      owner.markStale(this);
    }
  }

  private void acceptResult(ReadResult newResult, boolean isFromMemory) {
    boolean hasError = convertError(newResult.error()) != Errors.NONE;
    if (hasError || newResult.endOffset() != PartitionClient.UNKNOWN) {
      setOffsets(newResult);
    }
    isResultFromMemory = isFromMemory;
    setResult(hasError || newResult.sizeBytes() > 0 ? newResult : null);
    owner.markReportable(this);
  }

  private void setOffsets(ReadResult source) {
    endOffset = source.endOffset();
    lastStableOffset = source.getLastStableOffset();
    logStartOffset = source.logStartOffset();
  }

  /** Takes the offsets of the local replica and returns its view, or null if it is unreadable. */
  private @Nullable PartitionView updateLocalOffsets() {
    PartitionView replica =
        groupId == TopicRoute.NO_GROUP ? null : context.partitions().findView(groupId);
    if (replica == null || !replica.isReadable()) {
      return null;
    }
    endOffset = replica.endOffset();
    lastStableOffset = replica.getLastStableOffset();
    logStartOffset = replica.logStartOffset();
    return replica;
  }

  /**
   * Returns the high watermark for a client whose position will be {@code nextOffset}. Clients take
   * an equal value as the end of the partition, so an outdated or lagging value is reported as
   * unknown instead.
   */
  private long getHighWatermark(long nextOffset) {
    PartitionView replica = updateLocalOffsets();
    boolean isCurrent =
        replica != null
            ? replica.isEndCurrent()
            : lastReadRequestSequence == owner.getRequestSequence();
    if (replica != null && !isCurrent) {
      // No append may follow the leader's return, and a fetch session must still learn the end.
      isFollowingEnd = false;
      owner.markStale(this);
    }
    return getReadableEndOffset() > nextOffset || (isCurrent && endOffset >= nextOffset)
        ? endOffset
        : PartitionClient.UNKNOWN;
  }

  private void setResult(@Nullable ReadResult newResult) {
    int previousBytes = getResultBytes();
    result = newResult;
    owner.addReadyBytes(getResultBytes() - previousBytes);
  }

  boolean hasResultOrError() {
    return result != null || accessError != Errors.NONE;
  }

  boolean hasRecordsAfterResult() {
    return result != null
        && result.sizeBytes() > 0
        && result.batches().getLast().getEndOffset() < getReadableEndOffset();
  }

  int getResultBytes() {
    return result == null ? 0 : result.sizeBytes();
  }

  /** A temporary failure is no error: the consumer keeps its position and does not spin. */
  private static Errors convertError(PartitionError error) {
    return switch (error) {
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case UNKNOWN_PARTITION -> Errors.NOT_LEADER_OR_FOLLOWER;
      default -> Errors.NONE;
    };
  }

  /**
   * Returns this partition's part of a response, or null if it is unchanged and not required.
   *
   * @param takesResult whether the result fits into the response
   */
  @Nullable PartitionData takeResponse(
      KafkaRequest request, boolean takesResult, boolean isRequired) {
    ReadResult taken = takesResult ? result : null;
    Errors error = taken == null ? accessError : convertError(taken.error());
    long nextOffset =
        taken == null || taken.batches().isEmpty()
            ? fetchOffset
            : taken.batches().getLast().getEndOffset();
    long highWatermark = error == Errors.NONE ? getHighWatermark(nextOffset) : endOffset;

    if (taken != null) {
      context.traffic().recordRead(request, groupId, taken.sizeBytes());
      if (!isResultFromMemory
          && hasRecordsAfterResult()
          && context.partitions().findView(groupId) != null) {
        fetchOffset = nextOffset;
        owner.markAdvanced(this);
      }
      setResult(null);
    }
    if (taken != null || error != Errors.NONE || (wasLastReadEmpty && !isReading)) {
      owner.markStale(this);
    }
    boolean isChanged = highWatermark != sentEndOffset || logStartOffset != sentLogStartOffset;
    if (taken == null && error == Errors.NONE && !isChanged && !isRequired) {
      return null;
    }
    sentEndOffset = error == Errors.NONE ? highWatermark : Long.MIN_VALUE;
    sentLogStartOffset = logStartOffset;
    return new PartitionData()
        .setPartitionIndex(key.partitionIndex())
        .setErrorCode(error.code())
        .setHighWatermark(highWatermark)
        .setLastStableOffset(Math.min(highWatermark, lastStableOffset))
        .setLogStartOffset(logStartOffset)
        .setRecords(
            taken == null
                ? MemoryRecords.EMPTY
                : new ChunkRecords(taken.batches(), taken.sizeBytes()));
  }
}

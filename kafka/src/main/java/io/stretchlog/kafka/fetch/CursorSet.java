package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchRequestData.ForgottenTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;

/**
 * The partitions that one connection fetches. Two queues hold those that need work, so a request
 * costs time in proportion to the partitions that changed, not to all of them. The queues are FIFO,
 * which shares a limited response size fairly.
 */
final class CursorSet {
  /** Learns that a waiting request should look again. */
  interface Listener {
    void onAppend();

    void onReadFinished();
  }

  private final FetchContext context;
  private final Listener listener;
  private final Map<PartitionKey, PartitionCursor> cursors = new LinkedHashMap<>();

  /** Cursors that must read again. */
  private final ArrayDeque<PartitionCursor> staleCursors = new ArrayDeque<>();

  /** Cursors that may have something to tell the client. */
  private final ArrayDeque<PartitionCursor> reportableCursors = new ArrayDeque<>();

  /** Cursors that read from disk, and have moved to the offset that the next request should ask. */
  private final List<PartitionCursor> advancedCursors = new ArrayList<>();

  private int maxBytes = 1;
  private boolean isReadCommitted;
  private int readyBytes;
  private int reservedBytes;
  private int lastBatchBytes;
  private int requestSequence;
  private boolean hasUrgentResult;
  private boolean isBehind;
  private boolean hasMemory;

  CursorSet(FetchContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /**
   * Applies a request's partitions.
   *
   * @param isFull whether the request lists every partition, instead of the changes
   */
  void applyRequest(KafkaRequest request, FetchRequestData body, int limitBytes, boolean isFull) {
    int newMaxBytes = Math.clamp(limitBytes, 1, context.maxFetchBytes());
    boolean readsCommitted = body.isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    if (newMaxBytes != maxBytes || readsCommitted != isReadCommitted) {
      maxBytes = newMaxBytes;
      isReadCommitted = readsCommitted;
      cursors.values().forEach(PartitionCursor::reset);
    }
    requestSequence++;
    for (FetchTopic topic : body.topics()) {
      for (FetchPartition partition : topic.partitions()) {
        PartitionKey key = new PartitionKey(topic.topic(), topic.topicId(), partition.partition());
        PartitionCursor cursor = cursors.get(key);
        if (cursor == null) {
          cursor = new PartitionCursor(context, this, key);
          cursors.put(key, cursor);
          cursor.resolve(request);
        }
        cursor.seek(partition.fetchOffset(), partition.partitionMaxBytes());
        cursor.requestSequence = requestSequence;
        if (isFull) {
          markReportable(cursor);
        }
      }
    }
    advancedCursors.forEach(PartitionCursor::seekToRequestedOffset);
    advancedCursors.clear();
    reportableCursors.forEach(PartitionCursor::discardDeletedRecords);
    if (ClientSoftware.isLegacyRequest(request)) {
      reportableCursors.forEach(PartitionCursor::rereadOutdatedEnd);
    }
    if (isFull) {
      removeUnlistedCursors();
    } else {
      removeForgottenCursors(body.forgottenTopicsData());
    }
    hasUrgentResult =
        hasUrgentResult && reportableCursors.stream().anyMatch(PartitionCursor::hasResultOrError);
    // Removed cursors leave the queues lazily; this bounds them if a queue is not being drained.
    if (staleCursors.size() > 2 * cursors.size()) {
      staleCursors.removeIf(cursor -> cursor.isRemoved);
    }
  }

  private void removeUnlistedCursors() {
    Iterator<PartitionCursor> iterator = cursors.values().iterator();
    while (iterator.hasNext()) {
      PartitionCursor cursor = iterator.next();
      if (cursor.requestSequence != requestSequence) {
        iterator.remove();
        releaseCursor(cursor);
      }
    }
  }

  private void removeForgottenCursors(List<ForgottenTopic> topics) {
    for (ForgottenTopic topic : topics) {
      for (int partitionIndex : topic.partitions()) {
        PartitionCursor cursor =
            cursors.remove(new PartitionKey(topic.topic(), topic.topicId(), partitionIndex));
        if (cursor != null) {
          releaseCursor(cursor);
        }
      }
    }
  }

  private static void releaseCursor(PartitionCursor cursor) {
    cursor.isRemoved = true;
    cursor.release();
  }

  void resolveCursors(KafkaRequest request) {
    cursors.values().forEach(cursor -> cursor.resolve(request));
  }

  void clear() {
    cursors.values().forEach(CursorSet::releaseCursor);
    cursors.clear();
    staleCursors.clear();
    advancedCursors.clear();
    reportableCursors.clear();
  }

  /**
   * Lets stale cursors read, until the response is full.
   *
   * @param allowanceBytes from {@link FetchMemory}; with 0, only a small response from memory is
   *     read
   */
  void refreshCursors(long allowanceBytes) {
    hasMemory = allowanceBytes > 0;
    int limit =
        (int) Math.min(maxBytes, Math.max(allowanceBytes, FetchMemory.SMALL_RESPONSE_BYTES));
    for (int count = staleCursors.size(); count > 0 && readyBytes < limit; count--) {
      PartitionCursor cursor = staleCursors.remove();
      cursor.isStale = false;
      if (!cursor.isRemoved) {
        cursor.refresh(limit - readyBytes, hasMemory ? limit - readyBytes - reservedBytes : 0);
      }
    }
    hasUrgentResult |= readyBytes >= limit;
  }

  /**
   * Starts the reads of the next response if the last one came from disk and left no read
   * outstanding, so that they overlap its transfer and the client's processing.
   */
  void readAhead(long allowanceBytes) {
    if (!advancedCursors.isEmpty() && !isReading() && allowanceBytes > 0) {
      refreshCursors(allowanceBytes);
    }
  }

  /** Returns whether the last refresh had an allowance. */
  boolean hasMemory() {
    return hasMemory;
  }

  /** Returns whether the last refresh left cursors unread because it had no allowance. */
  boolean needsMemory() {
    return !hasMemory && !staleCursors.isEmpty();
  }

  boolean canHoldUnreservedBytes() {
    return readyBytes <= FetchMemory.SMALL_RESPONSE_BYTES || context.budget().isHalfFree();
  }

  /** Returns the size of the unsent results and of the outstanding reads. */
  int getHeldBytes() {
    return readyBytes + reservedBytes;
  }

  /** Frees the unsent records; a later request reads them again. */
  void discardResults() {
    if (readyBytes > 0) {
      reportableCursors.forEach(PartitionCursor::reset);
    }
  }

  /** Returns the least that a read should reserve, since its first batch may exceed its limit. */
  int getLastBatchBytes() {
    return lastBatchBytes;
  }

  void setLastBatchBytes(int bytes) {
    lastBatchBytes = bytes;
  }

  int getRequestSequence() {
    return requestSequence;
  }

  boolean isSatisfied(int minBytes) {
    return hasUrgentResult || readyBytes >= Math.max(1, minBytes) || cursors.isEmpty();
  }

  /** Returns whether the last response may have left records behind. */
  boolean isBehind() {
    return isBehind;
  }

  /** Returns whether a read of existing records is outstanding. */
  boolean isReading() {
    return reservedBytes > 0;
  }

  /**
   * Moves the results into {@code response}, within the request's size limit except for the first
   * batch, and returns their size.
   *
   * @param withholdsRecords whether to leave every result with records for a later response
   */
  int takeResponse(
      KafkaRequest request, FetchResponseData response, boolean isFull, boolean withholdsRecords) {
    Map<Object, FetchableTopicResponse> topics = new HashMap<>(4);
    int sizeBytes = 0;
    isBehind = hasUrgentResult;
    hasUrgentResult = false;
    for (int count = reportableCursors.size(); count > 0; count--) {
      PartitionCursor cursor = reportableCursors.remove();
      cursor.isReportable = false;
      if (cursor.isRemoved) {
        continue;
      }
      int resultBytes = cursor.getResultBytes();
      boolean fits =
          resultBytes == 0
              || (!withholdsRecords && (sizeBytes == 0 || resultBytes <= maxBytes - sizeBytes));
      isBehind |= !fits || cursor.hasRecordsAfterResult();
      if (fits) {
        sizeBytes += resultBytes;
      } else {
        markUrgent(cursor);
      }
      PartitionData partition = cursor.takeResponse(request, fits, isFull);
      if (partition != null) {
        getTopicResponse(response, topics, cursor.getKey()).partitions().add(partition);
      }
    }
    return sizeBytes;
  }

  /** Some clients keep only the last entry of a topic, so each topic appears once. */
  private static FetchableTopicResponse getTopicResponse(
      FetchResponseData response, Map<Object, FetchableTopicResponse> topics, PartitionKey key) {
    Object topicKey = key.usesTopicId() ? key.topicId() : key.topicName();
    FetchableTopicResponse topic = topics.get(topicKey);
    if (topic == null) {
      topic = new FetchableTopicResponse().setTopic(key.topicName()).setTopicId(key.topicId());
      topics.put(topicKey, topic);
      response.responses().add(topic);
    }
    return topic;
  }

  int getSize() {
    return cursors.size();
  }

  boolean isReadCommitted() {
    return isReadCommitted;
  }

  int getMaxBytes() {
    return maxBytes;
  }

  void markStale(PartitionCursor cursor) {
    if (!cursor.isStale) {
      cursor.isStale = true;
      staleCursors.add(cursor);
    }
  }

  void markAdvanced(PartitionCursor cursor) {
    advancedCursors.add(cursor);
  }

  void markReportable(PartitionCursor cursor) {
    if (!cursor.isReportable) {
      cursor.isReportable = true;
      reportableCursors.add(cursor);
    }
  }

  /** The cursor has an error or old records, for which the client must not wait for more bytes. */
  void markUrgent(PartitionCursor cursor) {
    hasUrgentResult = true;
    markReportable(cursor);
  }

  void addReadyBytes(int bytes) {
    if (bytes != 0) {
      readyBytes += bytes;
      context.budget().acquire(bytes);
    }
  }

  void onAppend(PartitionCursor cursor) {
    markStale(cursor);
    listener.onAppend();
  }

  void onReadStarted(int bytes) {
    reservedBytes += bytes;
    context.budget().acquire(bytes);
  }

  void onReadFinished(int bytes) {
    reservedBytes -= bytes;
    context.budget().release(bytes);
    listener.onReadFinished();
  }
}

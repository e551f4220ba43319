package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.replication.partition.PartitionError;
import org.agrona.collections.Long2LongHashMap;

/**
 * Makes the sequence error of a batch retriable if it only follows from the failure of the batch
 * before it. librdkafka counts a batch with an unknown outcome as stored, and so treats its
 * successor's sequence error as fatal. See journal/promise-check.md.
 */
final class SequenceErrorFilter implements Connection.Attachment {
  /** The most batches that an idempotent producer has in flight for one partition. */
  private static final int MAX_SUCCESSOR_COUNT = 5;

  private final boolean isJavaClient;

  /** The limit lets a client that has dropped the failed batch learn of the gap. */
  private final Long2LongHashMap successorCountsByGroupId = new Long2LongHashMap(0);

  SequenceErrorFilter(Connection connection) {
    isJavaClient = ClientSoftware.isJavaClient(connection);
  }

  /** Takes the result of each append of the connection, and returns the one to report. */
  PartitionError filterError(long groupId, PartitionError error) {
    if (isJavaClient) {
      return error;
    }
    switch (error) {
      case OUTCOME_UNKNOWN, UNAVAILABLE, OVERLOADED, UNKNOWN_PARTITION ->
          successorCountsByGroupId.put(groupId, MAX_SUCCESSOR_COUNT);
      case OUT_OF_ORDER_SEQUENCE, UNKNOWN_PRODUCER_ID -> {
        long remainingCount = successorCountsByGroupId.remove(groupId);
        if (remainingCount > 1) {
          successorCountsByGroupId.put(groupId, remainingCount - 1);
        }
        return remainingCount > 0 ? PartitionError.UNAVAILABLE : error;
      }
      default -> successorCountsByGroupId.remove(groupId);
    }
    return error;
  }
}

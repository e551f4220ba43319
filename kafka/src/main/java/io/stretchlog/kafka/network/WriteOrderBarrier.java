package io.stretchlog.kafka.network;

import com.google.protobuf.ByteString;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.records.BatchHeader;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * Keeps a Java producer without idempotence from overtaking its own writes when new metadata gives
 * a partition another gateway. A connection's first request for a partition starts only after the
 * client's earlier requests for it have finished at the other brokers. The Java client numbers the
 * requests of all its connections in one sequence, so the waits form no cycle. See
 * journal/retries-without-idempotence.md.
 */
final class WriteOrderBarrier {
  /** Forgetting a partition costs only one more query. */
  private static final int MAX_PARTITION_COUNT = 50_000;

  private final BiConsumer<EarlierWriteQuery, Runnable> earlierWriteWaiter;
  private final ByteString clientAddress;
  private final Runnable onUnblocked;
  private final LongHashSet seenPartitionKeys = new LongHashSet();
  private boolean isBlocked;

  /** {@code earlierWriteWaiter} acts as {@link OtherGateways#awaitEarlierWrites}. */
  WriteOrderBarrier(
      BiConsumer<EarlierWriteQuery, Runnable> earlierWriteWaiter,
      ByteString clientAddress,
      Runnable onUnblocked) {
    this.earlierWriteWaiter = earlierWriteWaiter;
    this.clientAddress = clientAddress;
    this.onUnblocked = onUnblocked;
  }

  /** Returns whether {@code produce}, which is not validated yet, has a batch without an id. */
  static boolean lacksIdempotence(Frame.Request produce) {
    return ((ProduceRequest) produce.body())
        .data().topicData().stream()
            .flatMap(topic -> topic.partitionData().stream())
            .anyMatch(partition ->
                partition.records() instanceof MemoryRecords records
                    && records.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
                    && !BatchHeader.isIdempotent(records.buffer().array()));
  }

  /** Returns whether {@code produce} may start. If not, call again after {@code onUnblocked}. */
  boolean tryAdmitRequest(Frame.Request produce) {
    if (isBlocked) {
      return false;
    }
    List<Long> newKeys =
        streamPartitionKeys(produce).filter(key -> !seenPartitionKeys.contains(key)).toList();
    if (newKeys.isEmpty()) {
      return true;
    }
    if (seenPartitionKeys.size() > MAX_PARTITION_COUNT) {
      seenPartitionKeys.clear();
    }
    streamPartitionKeys(produce).forEach(seenPartitionKeys::add);
    isBlocked = true;
    earlierWriteWaiter.accept(
        EarlierWriteQuery.newBuilder()
            .setClientAddress(clientAddress)
            .setClientId(produce.header().clientId())
            .setCorrelationId(produce.header().correlationId())
            .addAllPartitionKeys(newKeys)
            .build(),
        () -> {
          isBlocked = false;
          onUnblocked.run();
        });
    return false;
  }

  /** Makes the next request for each partition wait again, because it may have been elsewhere. */
  void forgetPartitions() {
    seenPartitionKeys.clear();
  }

  static boolean precedesQuery(RequestHeader header, EarlierWriteQuery query) {
    return header.correlationId() - query.getCorrelationId() < 0;
  }

  static boolean matchesQuery(Frame frame, EarlierWriteQuery query) {
    return frame instanceof Frame.Request request
        && request.isProduce()
        && precedesQuery(request.header(), query)
        && streamPartitionKeys(request)
            .anyMatch(Set.copyOf(query.getPartitionKeysList())::contains);
  }

  private static Stream<Long> streamPartitionKeys(Frame.Request produce) {
    return ((ProduceRequest) produce.body())
        .data().topicData().stream()
            .flatMap(topic -> {
              long topicHash = topic.name().hashCode() ^ topic.topicId().hashCode();
              return topic.partitionData().stream()
                  .map(partition ->
                      topicHash << Integer.SIZE | Integer.toUnsignedLong(partition.index()));
            });
  }
}

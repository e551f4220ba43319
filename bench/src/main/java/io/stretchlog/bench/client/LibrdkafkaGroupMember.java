package io.stretchlog.bench.client;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** A librdkafka consumer of one topic. It does not report rebalances to the listener. */
public final class LibrdkafkaGroupMember implements GroupMember {
  private static final int MAX_POLL_RECORDS = 500;
  private static final int COMMIT_READ_TIMEOUT_MILLIS = 500;

  // Of rd_kafka_topic_partition_list_t and its elements.
  private static final long ELEMENTS_OFFSET = 8;
  private static final long ELEMENT_BYTES = 64;
  private static final long PARTITION_OFFSET = 8;
  private static final long COMMIT_OFFSET = 16;

  private final MemorySegment client;
  private final Map<TopicPartition, Long> positions = new HashMap<>();
  private String topic = "";
  private int pendingErrorCode;

  public LibrdkafkaGroupMember(Map<String, ?> settings) {
    client = Librdkafka.createClient(Librdkafka.CONSUMER_TYPE, settings);
    Librdkafka.POLL_SET_CONSUMER.callChecked(client);
  }

  @Override
  public void subscribeTopic(String topic, ConsumerRebalanceListener listener) {
    this.topic = topic;
    MemorySegment list = Librdkafka.LIST_NEW.callForPointer(1);
    try (Arena arena = Arena.ofConfined()) {
      Librdkafka.LIST_ADD.call(list, arena.allocateFrom(topic), -1);
      Librdkafka.SUBSCRIBE.callChecked(client, list);
    } finally {
      Librdkafka.LIST_DESTROY.call(list);
    }
  }

  @Override
  public ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout) {
    if (pendingErrorCode != 0) {
      int errorCode = pendingErrorCode;
      pendingErrorCode = 0;
      throw Librdkafka.createException(errorCode);
    }
    Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
    for (int count = 0; count < MAX_POLL_RECORDS && pendingErrorCode == 0; count++) {
      MemorySegment pointer =
          Librdkafka.CONSUMER_POLL.callForPointer(
              client, count == 0 ? (int) timeout.toMillis() : 0);
      if (pointer.address() == 0) {
        break;
      }
      LibrdkafkaMessage message = new LibrdkafkaMessage(pointer);
      pendingErrorCode = message.getErrorCode();
      if (pendingErrorCode == 0) {
        TopicPartition partition = new TopicPartition(topic, message.getPartition());
        records
            .computeIfAbsent(partition, _ -> new ArrayList<>())
            .add(
                new ConsumerRecord<>(
                    topic,
                    message.getPartition(),
                    message.getOffset(),
                    message.copyKey(),
                    message.copyValue()));
        positions.put(partition, message.getOffset() + 1);
      }
      Librdkafka.MESSAGE_DESTROY.call(pointer);
    }
    return new ConsumerRecords<>(records, Map.of());
  }

  @Override
  public void commitOffsets() {
    Librdkafka.COMMIT.callChecked(client, MemorySegment.NULL, 0);
  }

  @Override
  public Set<TopicPartition> getAssignment() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ADDRESS);
      Librdkafka.ASSIGNMENT.callChecked(client, result);
      MemorySegment list = result.get(ADDRESS, 0).reinterpret(ELEMENTS_OFFSET + ADDRESS.byteSize());
      int count = list.get(JAVA_INT, 0);
      MemorySegment elements =
          list.get(ADDRESS, ELEMENTS_OFFSET).reinterpret(count * ELEMENT_BYTES);
      Set<TopicPartition> assignment = new HashSet<>();
      for (int index = 0; index < count; index++) {
        assignment.add(
            new TopicPartition(
                topic, elements.get(JAVA_INT, index * ELEMENT_BYTES + PARTITION_OFFSET)));
      }
      Librdkafka.LIST_DESTROY.call(list);
      return assignment;
    }
  }

  /** The library knows no position until it has delivered a record. */
  @Override
  public boolean hasReachedOffset(TopicPartition partition, long offset) {
    return positions.getOrDefault(partition, 0L) >= offset || readCommit(partition) >= offset;
  }

  private long readCommit(TopicPartition partition) {
    MemorySegment list = Librdkafka.LIST_NEW.callForPointer(1);
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment element =
          Librdkafka.LIST_ADD.callForPointer(
              list, arena.allocateFrom(topic), partition.partition());
      // A failure leaves the offset negative.
      Librdkafka.COMMITTED.call(client, list, COMMIT_READ_TIMEOUT_MILLIS);
      return element.get(JAVA_LONG, COMMIT_OFFSET);
    } finally {
      Librdkafka.LIST_DESTROY.call(list);
    }
  }

  @Override
  public void close() {
    Librdkafka.DESTROY.call(client);
  }
}

package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Fingerprint.computeFingerprint;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads the last record of partitions. */
final class LastRecordReader {
  record LastRecord(long offset, Fingerprint fingerprint) {}

  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final int WINDOW_GROWTH_FACTOR = 16;

  private final Consumer<byte[], byte[]> consumer;
  private final Duration timeout;
  private final Map<TopicPartition, LastRecord> lastRecords = new HashMap<>();

  private LastRecordReader(Consumer<byte[], byte[]> consumer, Duration timeout) {
    this.consumer = consumer;
    this.timeout = timeout;
  }

  /**
   * Returns no entry for a partition without records.
   *
   * @throws TimeoutException if no partition is completed within {@code timeout}
   */
  static Map<TopicPartition, LastRecord> readLastRecords(
      Consumer<byte[], byte[]> consumer, Collection<TopicPartition> partitions, Duration timeout) {
    LastRecordReader reader = new LastRecordReader(consumer, timeout);
    Map<TopicPartition, Long> startOffsets = consumer.beginningOffsets(partitions);
    Map<TopicPartition, Long> endOffsets = new HashMap<>(consumer.endOffsets(partitions));
    // The last offsets can be transaction markers, or have been removed by compaction.
    for (long window = 1; !endOffsets.isEmpty(); window *= WINDOW_GROWTH_FACTOR) {
      Map<TopicPartition, Long> firstOffsets = new HashMap<>();
      for (var end : endOffsets.entrySet()) {
        long startOffset = startOffsets.getOrDefault(end.getKey(), 0L);
        if (end.getValue() > startOffset && !reader.lastRecords.containsKey(end.getKey())) {
          firstOffsets.put(end.getKey(), Math.max(startOffset, end.getValue() - window));
        }
      }
      reader.readRanges(firstOffsets, endOffsets);
      endOffsets = firstOffsets;
    }
    return reader.lastRecords;
  }

  private void readRanges(
      Map<TopicPartition, Long> firstOffsets, Map<TopicPartition, Long> endOffsets) {
    Set<TopicPartition> remaining = new HashSet<>(firstOffsets.keySet());
    consumer.assign(remaining);
    firstOffsets.forEach(consumer::seek);
    consumer.resume(remaining);
    long progressNanos = System.nanoTime();
    while (!remaining.isEmpty()) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
        lastRecords.put(
            new TopicPartition(record.topic(), record.partition()),
            new LastRecord(record.offset(), computeFingerprint(record)));
      }
      List<TopicPartition> completed =
          remaining.stream()
              .filter(partition ->
                  consumer.position(partition) >= endOffsets.getOrDefault(partition, 0L))
              .toList();
      consumer.pause(completed);
      completed.forEach(remaining::remove);
      if (!completed.isEmpty()) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
        throw new TimeoutException("no answer for partition " + remaining.iterator().next());
      }
    }
  }
}

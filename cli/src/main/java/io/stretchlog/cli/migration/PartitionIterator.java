package io.stretchlog.cli.migration;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Queue;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Reads a partition from its start. It invalidates the previous iterator of its consumer. */
final class PartitionIterator implements Iterator<ConsumerRecord<byte[], byte[]>> {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  private final Consumer<byte[], byte[]> consumer;
  private final TopicPartition partition;
  private final long endOffset;
  private final Duration timeout;
  private final Queue<ConsumerRecord<byte[], byte[]>> records = new ArrayDeque<>();

  PartitionIterator(
      Consumer<byte[], byte[]> consumer,
      TopicPartition partition,
      long endOffset,
      Duration timeout) {
    this.consumer = consumer;
    this.partition = partition;
    this.endOffset = endOffset;
    this.timeout = timeout;
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    consumer.resume(List.of(partition));
  }

  /** Throws {@link TimeoutException} if the position does not advance within the timeout. */
  @Override
  public boolean hasNext() {
    long progressNanos = System.nanoTime();
    while (records.isEmpty()) {
      long position = consumer.position(partition);
      if (position >= endOffset) {
        return false;
      }
      records.addAll(consumer.poll(POLL_TIMEOUT).records(partition));
      if (consumer.position(partition) > position) {
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
        throw new TimeoutException(
            "no answer for partition " + partition + " at offset " + position);
      }
    }
    return true;
  }

  @Override
  public ConsumerRecord<byte[], byte[]> next() {
    if (!hasNext()) {
      throw new NoSuchElementException("partition " + partition + " ends at offset " + endOffset);
    }
    return records.remove();
  }
}

package io.stretchlog.bench.client;

import java.time.Duration;
import java.util.OptionalDouble;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** One consumer of a client library. Only {@link #interruptCall} may use another thread. */
public interface GroupMember {
  void subscribeTopic(String topic, ConsumerRebalanceListener listener);

  ConsumerRecords<byte[], byte[]> pollRecords(Duration timeout);

  /** Commits the positions, and waits for the result. */
  void commitOffsets();

  Set<TopicPartition> getAssignment();

  /** Returns whether the position is known to be at least {@code offset}. */
  boolean hasReachedOffset(TopicPartition partition, long offset);

  /** Returns the recent average latency of automatic commits, if the library measures it. */
  default OptionalDouble getCommitLatencyMillis() {
    return OptionalDouble.empty();
  }

  /** Ends a blocking call early, if the library can. */
  default void interruptCall() {}

  void close();
}

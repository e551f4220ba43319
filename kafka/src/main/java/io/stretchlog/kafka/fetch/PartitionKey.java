package io.stretchlog.kafka.fetch;

import java.util.Comparator;
import org.apache.kafka.common.Uuid;

/**
 * A partition as a Fetch request names it.
 *
 * @param topicName empty from version 13 on
 * @param topicId zero before version 13
 */
record PartitionKey(String topicName, Uuid topicId, int partitionIndex)
    implements Comparable<PartitionKey> {
  private static final Comparator<PartitionKey> ORDER =
      Comparator.comparing(PartitionKey::topicName)
          .thenComparing(PartitionKey::topicId)
          .thenComparingInt(PartitionKey::partitionIndex);

  /** Keeps a HashMap fast when a client chooses names whose hash codes collide. */
  @Override
  public int compareTo(PartitionKey other) {
    return ORDER.compare(this, other);
  }

  boolean usesTopicId() {
    return topicName.isEmpty();
  }
}

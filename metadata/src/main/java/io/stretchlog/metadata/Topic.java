package io.stretchlog.metadata;

import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A Kafka topic.
 *
 * @param id the Kafka topic id; a deleted and recreated topic has a new one
 * @param groupIds the Raft group of each partition, by partition index
 */
public record Topic(UUID id, String name, List<Long> groupIds, TopicConfig config) {
  /** The internal topic whose partitions hold consumer group state instead of record batches. */
  public static final String CONSUMER_OFFSETS = "__consumer_offsets";

  private static final Pattern LEGAL_NAME = Pattern.compile("[a-zA-Z0-9._-]{1,249}");

  public Topic {
    groupIds = List.copyOf(groupIds);
  }

  public int getPartitionCount() {
    return groupIds.size();
  }

  /** Returns the group of a partition, or -1 if {@code partitionIndex} is out of range. */
  public long getGroupId(int partitionIndex) {
    return partitionIndex >= 0 && partitionIndex < groupIds.size()
        ? groupIds.get(partitionIndex)
        : -1;
  }

  public boolean isInternal() {
    return name.equals(CONSUMER_OFFSETS);
  }

  /** Returns whether Kafka accepts {@code name} as a topic name. */
  public static boolean isLegalName(String name) {
    return LEGAL_NAME.matcher(name).matches() && !name.equals(".") && !name.equals("..");
  }

  /** Returns the one of {@code shardGroupIds} that holds a consumer group, as Kafka chooses it. */
  public static long selectOffsetsShard(List<Long> shardGroupIds, String consumerGroupName) {
    int hash = consumerGroupName.hashCode();
    return shardGroupIds.get(
        (hash == Integer.MIN_VALUE ? 0 : Math.abs(hash)) % shardGroupIds.size());
  }
}

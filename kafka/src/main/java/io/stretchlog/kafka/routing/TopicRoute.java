package io.stretchlog.kafka.routing;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.replication.api.Groups;
import java.util.Arrays;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** A topic as one broker's request handlers need it, with its settings parsed. Immutable. */
public final class TopicRoute {
  /** The group id of a partition that does not exist. */
  public static final long NO_GROUP = -1;

  private final Topic topic;
  private final Uuid topicId;
  private final long[] groupIds;
  private final int[] localReplicaNodeIds;
  private final int[] distinctLocalNodeIds;
  private final int maxMessageBytes;
  private final boolean usesLogAppendTime;
  private final long maxTimestampLeadMillis;
  private final boolean isCompacted;
  private final long maxTimestampLagMillis;
  private final long maxDecompressedRecordBytes;
  private final @Nullable CompressionType compressionType;

  TopicRoute(Topic topic, MetadataImage image, String localRegion) {
    this.topic = topic;
    this.topicId =
        new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits());
    this.groupIds = topic.groupIds().stream().mapToLong(Long::longValue).toArray();
    this.localReplicaNodeIds =
        Arrays.stream(groupIds)
            .mapToObj(groupId -> image.getPartition(groupId).findReplicaInRegion(localRegion))
            .mapToInt(replica -> replica == null ? Groups.NO_NODE : replica.nodeId())
            .toArray();
    this.distinctLocalNodeIds = Arrays.stream(localReplicaNodeIds).distinct().toArray();
    TopicConfig config = topic.config();
    this.maxMessageBytes =
        (int)
            Math.min(
                config.getLong(TopicConfigKey.MAX_MESSAGE_BYTES), TopicConfigKey.MAX_BATCH_BYTES);
    this.usesLogAppendTime =
        config.getString(TopicConfigKey.MESSAGE_TIMESTAMP_TYPE).equals("LogAppendTime");
    this.maxTimestampLeadMillis = config.getLong(TopicConfigKey.MESSAGE_TIMESTAMP_AFTER_MAX_MS);
    this.isCompacted = config.getString(TopicConfigKey.CLEANUP_POLICY).contains("compact");
    this.maxTimestampLagMillis = config.getLong(TopicConfigKey.MESSAGE_TIMESTAMP_BEFORE_MAX_MS);
    this.maxDecompressedRecordBytes = config.getLong(TopicConfigKey.MAX_DECOMPRESSED_MESSAGE_BYTES);
    String compressionName = config.getString(TopicConfigKey.COMPRESSION_TYPE);
    this.compressionType =
        switch (compressionName) {
          case "producer" -> null;
          case "uncompressed" -> CompressionType.NONE;
          default -> CompressionType.forName(compressionName);
        };
  }

  public Topic getTopic() {
    return topic;
  }

  public String getName() {
    return topic.name();
  }

  public Uuid getTopicId() {
    return topicId;
  }

  /** Returns the partition's Raft group, or {@link #NO_GROUP}. */
  public long getGroupId(int partitionIndex) {
    return partitionIndex >= 0 && partitionIndex < groupIds.length
        ? groupIds[partitionIndex]
        : NO_GROUP;
  }

  public int getLocalReplicaNodeId(int partitionIndex) {
    return localReplicaNodeIds[partitionIndex];
  }

  public int getMaxMessageBytes() {
    return maxMessageBytes;
  }

  public boolean usesLogAppendTime() {
    return usesLogAppendTime;
  }

  /** Returns how far a record's timestamp may be ahead of the broker's clock. */
  public long getMaxTimestampLeadMillis() {
    return maxTimestampLeadMillis;
  }

  /** Returns how far a record's timestamp may be behind the broker's clock. */
  public long getMaxTimestampLagMillis() {
    return maxTimestampLagMillis;
  }

  public long getMaxDecompressedRecordBytes() {
    return maxDecompressedRecordBytes;
  }

  /** Returns the compression of stored batches, or null if they keep the producer's. */
  public @Nullable CompressionType getCompressionType() {
    return compressionType;
  }

  public boolean isCompacted() {
    return isCompacted;
  }
}

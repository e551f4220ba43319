package io.stretchlog.broker;

import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.api.CompressionPolicy;
import io.stretchlog.transport.CompressionScopes;
import java.util.Optional;

/**
 * Compresses all topics together, or, where their users do not trust each other, each by itself.
 */
record TopicCompressionPolicy(MetadataSource metadata, boolean separatesTopics)
    implements CompressionPolicy {
  /** Returns the policy that {@code transport.compression} selects, or nothing if that is off. */
  static Optional<CompressionPolicy> create(
      MetadataSource metadata, Tuning tuning, boolean hasAcls) {
    String mode = tuning.get(Settings.TRANSPORT_COMPRESSION);
    return mode.equals("off")
        ? Optional.empty()
        : Optional.of(new TopicCompressionPolicy(metadata, hasAcls && !mode.equals("shared")));
  }

  @Override
  public long getScope(long groupId) {
    if (!separatesTopics) {
      return CompressionScopes.SHARED;
    }
    MetadataImage image = metadata.getImage();
    Partition partition = image.findPartition(groupId);
    Topic topic = partition == null ? null : image.findTopic(partition.topicId());
    // An offsets shard holds the data of unrelated groups. Group ids are positive and never reused.
    return topic == null || topic.name().equals(Topic.CONSUMER_OFFSETS)
        ? CompressionScopes.NONE
        : topic.groupIds().getFirst();
  }

  @Override
  public long getOtherScope() {
    return separatesTopics ? CompressionScopes.NONE : CompressionScopes.SHARED;
  }
}

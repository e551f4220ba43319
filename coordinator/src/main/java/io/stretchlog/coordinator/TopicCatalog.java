package io.stretchlog.coordinator;

import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataDelta;
import org.apache.kafka.coordinator.common.runtime.CoordinatorMetadataImage;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard.DeletedTopic;
import org.jspecify.annotations.Nullable;

/** A view of a metadata image's topics in Kafka's types, as the coordinator library reads them. */
record TopicCatalog(MetadataImage image) implements CoordinatorMetadataImage {
  /** A topic. Every region serves every partition, so partitions have no racks. */
  record Item(String name, Uuid id, int partitionCount)
      implements CoordinatorMetadataImage.TopicMetadata {
    boolean hasPartition(int partitionIndex) {
      return partitionIndex >= 0 && partitionIndex < partitionCount;
    }

    @Override
    public List<String> partitionRacks(int partitionIndex) {
      // The library sorts the list in place.
      return new ArrayList<>();
    }
  }

  /** The differences from {@code image} to a later catalog; created topics are also changed. */
  record Delta(
      TopicCatalog image,
      Collection<Uuid> createdTopicIds,
      Collection<Uuid> changedTopicIds,
      Set<Uuid> deletedTopicIds)
      implements CoordinatorMetadataDelta {
    List<DeletedTopic> listDeletedTopics() {
      return deletedTopicIds.stream()
          .flatMap(id -> image.topicMetadata(id).stream())
          .map(topic -> new DeletedTopic(topic.id(), topic.name()))
          .toList();
    }
  }

  @Nullable Item findTopic(String name) {
    return toItem(image.findTopic(name));
  }

  @Nullable Item findTopic(Uuid id) {
    return toItem(
        image.findTopic(new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits())));
  }

  /** Returns the topic's id, or the zero id, which the library treats as matching any topic. */
  Uuid getTopicId(String name) {
    Item topic = findTopic(name);
    return topic == null ? Uuid.ZERO_UUID : topic.id();
  }

  /** Converts a delta whose base is this catalog's image. */
  Delta convertDelta(MetadataDelta delta) {
    List<Uuid> changed = delta.topics().stream().map(topic -> toUuid(topic.id())).toList();
    return new Delta(
        this,
        changed.stream().filter(id -> findTopic(id) == null).toList(),
        changed,
        delta.removedTopicIds().stream().map(TopicCatalog::toUuid).collect(Collectors.toSet()));
  }

  @Override
  public Set<Uuid> topicIds() {
    return image.getTopics().stream().map(topic -> toUuid(topic.id())).collect(Collectors.toSet());
  }

  /** The library matches regular expressions against these; the offsets topic cannot be read. */
  @Override
  public Set<String> topicNames() {
    return image.getTopics().stream()
        .filter(topic -> !topic.isInternal())
        .map(Topic::name)
        .collect(Collectors.toSet());
  }

  @Override
  public Optional<CoordinatorMetadataImage.TopicMetadata> topicMetadata(String name) {
    return Optional.ofNullable(findTopic(name));
  }

  @Override
  public Optional<CoordinatorMetadataImage.TopicMetadata> topicMetadata(Uuid id) {
    return Optional.ofNullable(findTopic(id));
  }

  @Override
  public CoordinatorMetadataDelta emptyDelta() {
    return new Delta(this, List.of(), List.of(), Set.of());
  }

  @Override
  public long version() {
    return image.getVersion();
  }

  @Override
  public boolean isEmpty() {
    return image.getVersion() == 0;
  }

  private static @Nullable Item toItem(@Nullable Topic topic) {
    return topic == null
        ? null
        : new Item(topic.name(), toUuid(topic.id()), topic.getPartitionCount());
  }

  private static Uuid toUuid(UUID id) {
    return new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());
  }
}

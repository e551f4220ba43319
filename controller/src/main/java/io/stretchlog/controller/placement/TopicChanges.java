package io.stretchlog.controller.placement;

import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Computes the metadata changes for topics and settings. Each method may throw {@link
 * RequestException}.
 */
public final class TopicChanges {
  /** Keeps one log entry, and the time that the controller's loop spends on it, small. */
  private static final int MAX_PARTITIONS_PER_REQUEST = 50_000;

  private static final int MAX_SETTING_COUNT = 100_000;
  private static final int MAX_RESERVED_NAME_COUNT = 10_000;
  private static final long MAX_SETTINGS_CHARACTERS = 8 << 20;
  private static final long MAX_TOPIC_CHARACTERS = 16 << 20;

  private final Tuning tuning;
  private final HeapCapacity heapCapacity;
  private final RandomGenerator random;

  public TopicChanges(
      Tuning tuning, RandomGenerator random, IntToLongFunction maxHeapBytesByBroker) {
    heapCapacity = new HeapCapacity(maxHeapBytesByBroker);
    this.tuning = tuning;
    this.random = random;
  }

  public void createTopic(
      MetadataImage image, MetadataDelta.Builder delta, Wire.CreateTopic request) {
    String name = request.getName();
    if (!Topic.isLegalName(name) || name.equals(Topic.CONSUMER_OFFSETS)) {
      throw new RequestException(
          ControllerError.INVALID_TOPIC,
          "topic name '"
              + name
              + "' must be 1 to 249 letters, digits, '.', '_' or '-', and none of '.', '..' and "
              + Topic.CONSUMER_OFFSETS);
    }
    if (image.findTopic(name) != null) {
      throw new RequestException(
          ControllerError.TOPIC_ALREADY_EXISTS, "topic '" + name + "' already exists");
    }
    DeletedTopics.requireReleased(image, name);
    // A lower factor is a minimum that three replicas satisfy; a higher one would not be met.
    if (request.getReplicationFactor() != -1
        && (request.getReplicationFactor() < 1
            || request.getReplicationFactor() > Partition.REPLICA_COUNT)) {
      throw new RequestException(
          ControllerError.INVALID_REPLICATION_FACTOR,
          "replication factor "
              + request.getReplicationFactor()
              + " is not 1 to 3: every partition has 3 replicas, one in each region");
    }
    int partitionCount =
        LiveSettings.resolvePartitionCount(
            tuning, image, request.getPartitionCount(), request.getAssignmentsCount());
    Map<String, String> settings = LiveSettings.getTopicDefaults(image);
    settings.putAll(request.getConfigsMap());
    addPartitions(
        image,
        delta,
        new Topic(
            generateTopicId(), name, List.of(), parseConfig(image, TopicConfig.DEFAULT, settings)),
        partitionCount,
        request.getAssignmentsList());
  }

  /** Creates {@link Topic#CONSUMER_OFFSETS}. */
  public void createOffsetsTopic(MetadataImage image, MetadataDelta.Builder delta) {
    addPartitions(
        image,
        delta,
        new Topic(generateTopicId(), Topic.CONSUMER_OFFSETS, List.of(), TopicConfig.DEFAULT),
        tuning.get(Settings.CONTROLLER_OFFSETS_PARTITION_COUNT),
        List.of());
  }

  public void createPartitions(
      MetadataImage image, MetadataDelta.Builder delta, Wire.CreatePartitions request) {
    addPartitions(
        image,
        delta,
        requireUserTopic(Assignments.requireTopic(image, request.getTopic())),
        request.getTotalCount(),
        request.getAssignmentsList());
  }

  public void deleteTopic(MetadataImage image, MetadataDelta.Builder delta, UUID topicId) {
    Topic topic = image.findTopic(topicId);
    if (topic == null) {
      throw new RequestException(
          ControllerError.UNKNOWN_TOPIC_OR_PARTITION, "no topic has id " + topicId);
    }
    if (image.getSettings().size() >= MAX_SETTING_COUNT + MAX_RESERVED_NAME_COUNT) {
      throw new RequestException(
          ControllerError.LIMIT_EXCEEDED,
          "at least " + MAX_RESERVED_NAME_COUNT + " deletions await their brokers' confirmation");
    }
    delta.removeTopic(requireUserTopic(topic).id());
    DeletedTopics.reserveName(image, delta, topic);
  }

  public void alterConfig(
      MetadataImage image, MetadataDelta.Builder delta, Wire.AlterTopicConfig request) {
    Topic topic = requireUserTopic(Assignments.requireTopic(image, request.getTopic()));
    if (!topic.config().hasValues(request.getExpectedValuesMap())) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "topic "
              + topic.name()
              + " no longer has the settings "
              + request.getExpectedValuesMap());
    }
    Map<String, String> settings =
        new TreeMap<>(request.getReplaceAll() ? Map.of() : topic.config().overrides());
    request.getRemovalsList().forEach(settings::remove);
    settings.putAll(request.getUpdatesMap());
    // Otherwise a reset could shorten the retention below the default that the operator has chosen.
    Map<String, String> defaults = LiveSettings.getTopicDefaults(image);
    defaults.keySet().retainAll(topic.config().overrides().keySet());
    defaults.forEach(settings::putIfAbsent);
    TopicConfig config = parseConfig(image, topic.config(), settings);
    if (!config.equals(topic.config())) {
      putTopic(image, delta, new Topic(topic.id(), topic.name(), topic.groupIds(), config));
    }
  }

  public void updateSettings(
      MetadataImage image, MetadataDelta.Builder delta, Wire.UpdateSettings request) {
    Map<String, String> settings = new HashMap<>(image.getSettings());
    request.getRemovalsList().forEach(settings::remove);
    settings.putAll(request.getUpdatesMap());
    long characterCount = countCharacters(settings);
    if (settings.size() > MAX_SETTING_COUNT || characterCount > MAX_SETTINGS_CHARACTERS) {
      throw new RequestException(
          ControllerError.LIMIT_EXCEEDED,
          "the replicated settings would have "
              + settings.size()
              + " keys and "
              + characterCount
              + " characters; the limits are "
              + MAX_SETTING_COUNT
              + " and "
              + MAX_SETTINGS_CHARACTERS);
    }
    request.getRemovalsList().forEach(delta::removeSetting);
    request.getUpdatesMap().forEach(delta::putSetting);
  }

  private void addPartitions(
      MetadataImage image,
      MetadataDelta.Builder delta,
      Topic topic,
      int totalCount,
      List<Wire.Assignment> assignments) {
    checkPartitionCount(image, topic, totalCount, assignments.size());
    for (String region : image.getRegions()) {
      if (image.getActiveBrokers(region).isEmpty()) {
        throw new RequestException(
            ControllerError.INVALID_REPLICATION_FACTOR,
            "region "
                + region
                + " has no registered broker; a partition needs one replica in each region");
      }
    }
    List<List<Node>> placements =
        assignments.isEmpty()
            ? new ReplicaPlacer(image, topic, tuning, random)
                .placePartitions(totalCount - topic.getPartitionCount())
            : assignments.stream()
                .map(assignment ->
                    Assignments.requireOnePerRegion(image, assignment.getBrokerIdsList()))
                .toList();
    if (!topic.isInternal()) {
      checkHeapCapacity(image, placements);
    }
    List<Long> groupIds = new ArrayList<>(topic.groupIds());
    for (List<Node> brokers : placements) {
      brokers.forEach(Assignments::requireActive);
      long groupId = delta.allocateGroupId();
      delta.putPartition(
          Partition.create(
              groupId,
              topic.id(),
              groupIds.size(),
              brokers.stream().map(broker -> broker.toReplicaId(0)).toList(),
              brokers.getFirst().nodeId()));
      groupIds.add(groupId);
    }
    putTopic(image, delta, new Topic(topic.id(), topic.name(), groupIds, topic.config()));
  }

  private static void putTopic(MetadataImage image, MetadataDelta.Builder delta, Topic topic) {
    Topic previous = image.findTopic(topic.id());
    long addedCount = countCharacters(topic) - (previous == null ? 0 : countCharacters(previous));
    if (addedCount > 0) {
      long totalCount =
          addedCount + image.getTopics().stream().mapToLong(TopicChanges::countCharacters).sum();
      if (totalCount > MAX_TOPIC_CHARACTERS) {
        throw new RequestException(
            ControllerError.LIMIT_EXCEEDED,
            "the names and settings of all topics would have %d characters; the limit is %d"
                .formatted(totalCount, MAX_TOPIC_CHARACTERS));
      }
    }
    delta.putTopic(topic);
  }

  private static long countCharacters(Topic topic) {
    return topic.name().length() + countCharacters(topic.config().overrides());
  }

  private static long countCharacters(Map<String, String> settings) {
    long count = 0;
    for (Map.Entry<String, String> entry : settings.entrySet()) {
      count += entry.getKey().length() + entry.getValue().length();
    }
    return count;
  }

  private void checkHeapCapacity(MetadataImage image, List<List<Node>> placements) {
    Map<Integer, Integer> replicaCounts = new HashMap<>();
    placements.forEach(brokers ->
        brokers.forEach(broker -> replicaCounts.merge(broker.nodeId(), 1, Integer::sum)));
    replicaCounts.forEach((brokerId, addedCount) ->
        heapCapacity.requireCapacity(image, brokerId, addedCount, ControllerError.LIMIT_EXCEEDED));
  }

  private void checkPartitionCount(
      MetadataImage image, Topic topic, int totalCount, int assignmentCount) {
    if (totalCount <= topic.getPartitionCount()) {
      throw new RequestException(
          ControllerError.INVALID_PARTITIONS,
          "partition count "
              + totalCount
              + " of topic '"
              + topic.name()
              + "' must be greater than "
              + topic.getPartitionCount());
    }
    int addedCount = totalCount - topic.getPartitionCount();
    if (assignmentCount != 0 && assignmentCount != addedCount) {
      throw new RequestException(
          ControllerError.INVALID_REPLICA_ASSIGNMENT,
          assignmentCount + " assignments were given for " + addedCount + " new partitions");
    }
    if (addedCount > MAX_PARTITIONS_PER_REQUEST) {
      throw new RequestException(
          ControllerError.LIMIT_EXCEEDED,
          "one request can add at most "
              + MAX_PARTITIONS_PER_REQUEST
              + " partitions, not "
              + addedCount);
    }
    int limit = tuning.get(Settings.CONTROLLER_MAX_PARTITION_COUNT);
    if (!topic.isInternal() && image.getPartitions().size() + addedCount > limit) {
      throw new RequestException(
          ControllerError.LIMIT_EXCEEDED,
          "the cluster has "
              + image.getPartitions().size()
              + " partitions; "
              + addedCount
              + " more would exceed controller.max_partition_count="
              + limit);
    }
  }

  private static Topic requireUserTopic(Topic topic) {
    if (topic.isInternal()) {
      throw new RequestException(
          ControllerError.INVALID_TOPIC,
          "internal topic " + topic.name() + " cannot be changed or deleted");
    }
    return topic;
  }

  private static TopicConfig parseConfig(
      MetadataImage image, TopicConfig previous, Map<String, String> settings) {
    try {
      TopicConfig config = TopicConfig.parse(settings);
      config.checkFeatureLevel(image.getFeatureLevel());
      config.checkObjectStorage(previous, image.getFeatureLevel());
      return config;
    } catch (IllegalArgumentException e) {
      throw new RequestException(ControllerError.INVALID_CONFIG, String.valueOf(e.getMessage()));
    }
  }

  /**
   * Kafka reserves the ids whose high bits are 0, and its tools misread an id whose Base64 form
   * starts with '-'.
   */
  private UUID generateTopicId() {
    return new UUID(random.nextLong(1, Long.MAX_VALUE), random.nextLong());
  }
}

package io.stretchlog.metadata;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SortedMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The cluster's metadata at one version. Immutable and safe to share between threads. Images share
 * structure, so applying a delta takes no time per unchanged partition. Collections are in key
 * order.
 */
public final class MetadataImage {
  public static final MetadataImage EMPTY = new MetadataImage();

  // Settings, because every release preserves those that it does not know.
  static final String FEATURE_LEVEL_KEY = "cluster/feature_level";
  static final String TARGET_FEATURE_LEVEL_KEY = "cluster/target_feature_level";

  private final long version;
  private final long nextGroupId;

  // Assigned only during construction.
  private TreePMap<Integer, Node> nodes = TreePMap.empty();
  private TreePMap<String, Topic> topicsByName = TreePMap.empty();
  private TreePMap<UUID, Topic> topicsById = TreePMap.empty();
  private TreePMap<Long, Partition> partitions = TreePMap.empty();
  private @Nullable Partition controllerGroup;
  private TreePMap<Long, Partition> movingGroups = TreePMap.empty();
  private TreePMap<Long, Partition> recoveredGroups = TreePMap.empty();
  private TreePMap<String, String> settings = TreePMap.empty();
  private TreePMap<Long, Permit> permits = TreePMap.empty();
  private MetadataHistory history = MetadataHistory.EMPTY;
  private List<Permit> openPermits = List.of();
  private Map<Integer, Node> nodesById = Map.of();
  private Map<Integer, BrokerCounts> countsByNodeId = Map.of();
  private List<Node> brokers = List.of();
  private Map<String, List<Node>> brokersByRegion = Map.of();

  private MetadataImage() {
    version = 0;
    nextGroupId = Partition.CONTROLLER_GROUP_ID + 1;
  }

  private MetadataImage(MetadataImage base, MetadataDelta delta) {
    version = delta.version();
    nextGroupId = delta.nextGroupId();
    nodes = base.nodes;
    topicsByName = base.topicsByName;
    topicsById = base.topicsById;
    partitions = base.partitions;
    controllerGroup = base.controllerGroup;
    movingGroups = base.movingGroups;
    recoveredGroups = base.recoveredGroups;
    settings = base.settings.minusAll(delta.removedSettings()).plusAll(delta.settings());
    history =
        delta.settings().isEmpty() && delta.removedSettings().isEmpty()
            ? base.history
            : MetadataHistory.parse(
                settings.get(MetadataHistory.BRANCHES_KEY),
                settings.get(MetadataHistory.RECOVERY_VERSION_KEY),
                settings.get(MetadataHistory.RESTORE_VERSION_KEY),
                settings.get(MetadataHistory.COLD_START_KEY),
                settings.get(MetadataHistory.RECOVERY_SOURCE_KEY));
    permits = base.permits.minusAll(delta.removedPermitIds());
    delta.nodes().forEach(node -> nodes = nodes.plus(node.nodeId(), node));
    countsByNodeId =
        delta.removedTopicIds().isEmpty() && delta.partitions().isEmpty()
            ? base.countsByNodeId
            : new HashMap<>(base.countsByNodeId);
    delta.removedTopicIds().forEach(this::removeTopic);
    for (Topic topic : delta.topics()) {
      topicsByName = topicsByName.plus(topic.name(), topic);
      topicsById = topicsById.plus(topic.id(), topic);
    }
    delta.partitions().forEach(this::putPartition);
    delta.permits().forEach(permit -> permits = permits.plus(permit.permitId(), permit));
    openPermits =
        delta.permits().isEmpty() && delta.removedPermitIds().isEmpty()
            ? base.openPermits
            : permits.values().stream().filter(permit -> !permit.state().isFinal()).toList();
    nodesById = base.nodesById;
    brokers = base.brokers;
    brokersByRegion = base.brokersByRegion;
    if (!delta.nodes().isEmpty()) {
      indexNodes();
    }
  }

  /** Returns the image after {@code delta}, whose base must be this version. */
  public MetadataImage apply(MetadataDelta delta) {
    if (delta.baseVersion() != version) {
      throw new IllegalArgumentException(
          "delta has baseVersion " + delta.baseVersion() + " but the image has version " + version);
    }
    return new MetadataImage(this, delta);
  }

  private void indexNodes() {
    nodesById = new HashMap<>(nodes);
    brokers =
        nodes.values().stream()
            .filter(node -> node.isBroker() && node.state() != Node.State.DECOMMISSIONED)
            .toList();
    brokersByRegion =
        brokers.stream()
            .collect(Collectors.groupingBy(Node::region, Collectors.toUnmodifiableList()));
  }

  private void removeTopic(UUID topicId) {
    Topic topic = getTopic(topicId);
    topicsById = topicsById.minus(topicId);
    topicsByName = topicsByName.minus(topic.name());
    topic.groupIds().forEach(this::uncountPartition);
    partitions = partitions.minusAll(topic.groupIds());
    movingGroups = movingGroups.minusAll(topic.groupIds());
    recoveredGroups = recoveredGroups.minusAll(topic.groupIds());
  }

  private void putPartition(Partition partition) {
    long groupId = partition.groupId();
    if (groupId == Partition.CONTROLLER_GROUP_ID) {
      controllerGroup = partition;
    } else {
      uncountPartition(groupId);
      BrokerCounts.countPartition(countsByNodeId, partition, 1);
      partitions = partitions.plus(groupId, partition);
    }
    movingGroups =
        partition.move() == null
            ? movingGroups.minus(groupId)
            : movingGroups.plus(groupId, partition);
    recoveredGroups =
        partition.recoveryGeneration() == 0
            ? recoveredGroups.minus(groupId)
            : recoveredGroups.plus(groupId, partition);
  }

  private void uncountPartition(long groupId) {
    Partition partition = partitions.get(groupId);
    if (partition != null) {
      BrokerCounts.countPartition(countsByNodeId, partition, -1);
    }
  }

  /** Takes constant time. */
  public BrokerCounts getBrokerCounts(int nodeId) {
    return countsByNodeId.getOrDefault(nodeId, BrokerCounts.NONE);
  }

  /** Returns the number of deltas applied since the cluster was created; 0 for {@link #EMPTY}. */
  public long getVersion() {
    return version;
  }

  /** Returns the id that all images since one {@code init} share, or 0 if there is none yet. */
  public long getHistoryId() {
    return history.getId();
  }

  public MetadataHistory getHistory() {
    return history;
  }

  /** Returns what identifies this image to {@link #compareCopy}. */
  public Wire.MetadataPosition encodePosition() {
    return history.encodePosition(version);
  }

  /** Returns how another node's image relates to this one. */
  public MetadataHistory.Relation compareCopy(Wire.MetadataPosition copy) {
    return history.compareCopy(copy, version);
  }

  /**
   * Returns whether {@code copy} may have placements that a recovery of the controllers has missed.
   * Its broker would delete current replicas, and reopen deleted ones, if it applied this image.
   */
  public boolean mustMergeCopy(Wire.MetadataPosition copy) {
    if (compareCopy(copy) != MetadataHistory.Relation.SUPERSEDED) {
      return false;
    }
    Wire.MetadataPosition source = history.findRecoverySource(copy.getVersion());
    return source != null && copy.getVersion() > source.getVersion();
  }

  /** Returns whether this image provably has every change of the one at {@code position}. */
  public boolean descendsFrom(Wire.MetadataPosition position) {
    return compareCopy(position) == MetadataHistory.Relation.ANCESTOR
        && history.isBranchKnown(position.getVersion());
  }

  /** Returns whether {@code partition}, which may be the controller group, has a tiered topic. */
  public boolean usesObjectStorage(Partition partition) {
    Topic topic = findTopic(partition.topicId());
    return topic != null && topic.config().usesObjectStorage();
  }

  /** Returns the lowest unused group id. A lower id without a partition has been deleted. */
  public long getNextGroupId() {
    return nextGroupId;
  }

  /** Returns all brokers and controllers, decommissioned ones included. */
  public Collection<Node> getNodes() {
    return nodes.values();
  }

  public @Nullable Node findNode(int nodeId) {
    return nodesById.get(nodeId);
  }

  /** Returns a node that is known to exist, such as the node of a replica or a permit. */
  public Node getNode(int nodeId) {
    return Objects.requireNonNull(findNode(nodeId), () -> "unknown nodeId " + nodeId);
  }

  /** Returns whether the node of {@code replica} has since registered with another disk. */
  public boolean isLost(ReplicaId replica) {
    return getNode(replica.nodeId()).diskId() != replica.diskId();
  }

  /** Returns the brokers that have not been decommissioned. */
  public List<Node> getBrokers() {
    return brokers;
  }

  /** Returns the brokers of {@code region} that have not been decommissioned. */
  public List<Node> getBrokers(String region) {
    return brokersByRegion.getOrDefault(region, List.of());
  }

  /**
   * Returns the names of the regions; empty until the controllers have elected their first leader.
   */
  public List<String> getRegions() {
    return controllerGroup == null
        ? List.of()
        : controllerGroup.replicas().stream().map(ReplicaId::region).toList();
  }

  public Collection<Topic> getTopics() {
    return topicsByName.values();
  }

  /** Returns the brokers of {@code region} that may receive new replicas. */
  public List<Node> getActiveBrokers(String region) {
    return getBrokers(region).stream().filter(node -> node.state() == Node.State.ACTIVE).toList();
  }

  public @Nullable Topic findTopic(String name) {
    return topicsByName.get(name);
  }

  public @Nullable Topic findTopic(UUID topicId) {
    return topicsById.get(topicId);
  }

  /** Returns a topic that is known to exist, such as the topic of a partition. */
  public Topic getTopic(UUID topicId) {
    return Objects.requireNonNull(topicsById.get(topicId), () -> "unknown topicId " + topicId);
  }

  /** Returns the partitions of all topics, without the controller group. */
  public Collection<Partition> getPartitions() {
    return partitions.values();
  }

  /** Returns the controller group, followed by the partitions of all topics. */
  public Stream<Partition> streamGroups() {
    return Stream.concat(Stream.ofNullable(controllerGroup), partitions.values().stream());
  }

  /** Returns the placement of a group, which may be the controller group, or null. */
  public @Nullable Partition findPartition(long groupId) {
    return groupId == Partition.CONTROLLER_GROUP_ID ? controllerGroup : partitions.get(groupId);
  }

  /**
   * As {@link #findPartition}, but null unless the group has had a single-copy recovery. Such
   * groups are rare, so it is cheap enough for every Raft message.
   */
  public @Nullable Partition findRecoveredPartition(long groupId) {
    return recoveredGroups.isEmpty() ? null : recoveredGroups.get(groupId);
  }

  /** Returns the placement of a group that is known to exist, such as one of a topic's. */
  public Partition getPartition(long groupId) {
    return Objects.requireNonNull(findPartition(groupId), () -> "unknown groupId " + groupId);
  }

  /**
   * Returns true, in constant time, if no group was added, changed or removed between this image
   * and {@code other}. False does not prove a difference.
   */
  @SuppressWarnings("ReferenceEquality") // Images share the structures that no delta has touched.
  public boolean sharesPlacementsWith(MetadataImage other) {
    return partitions == other.partitions && controllerGroup == other.controllerGroup;
  }

  /** Returns the groups that have a move. */
  public Collection<Partition> getMovingGroups() {
    return movingGroups.values();
  }

  /** Returns {@code topic-index}, or {@code controller} for the controller group. */
  public String formatName(Partition partition) {
    return partition.groupId() == Partition.CONTROLLER_GROUP_ID
        ? "controller"
        : getTopic(partition.topicId()).name() + "-" + partition.partitionIndex();
  }

  /** Returns the cluster's {@link FeatureLevel}. */
  public int getFeatureLevel() {
    String level = settings.get(FEATURE_LEVEL_KEY);
    return level == null ? FeatureLevel.INITIAL : Integer.parseInt(level);
  }

  /**
   * Returns the level for which nodes must prepare their data directories. It exceeds {@link
   * #getFeatureLevel} while an upgrade is being finalized.
   */
  public int getTargetFeatureLevel() {
    String level = settings.get(TARGET_FEATURE_LEVEL_KEY);
    return level == null ? getFeatureLevel() : Integer.parseInt(level);
  }

  /** Returns the replicated settings. Each user owns a key prefix, such as {@code acl/}. */
  public NavigableMap<String, String> getSettings() {
    return settings;
  }

  /** Returns the settings whose key starts with {@code prefix}. */
  public SortedMap<String, String> getSettings(String prefix) {
    return settings.subMap(prefix, prefix + Character.MAX_VALUE);
  }

  /** Returns the open permits and the most recent final ones. */
  public Collection<Permit> getPermits() {
    return permits.values();
  }

  /** Returns the permits that are not final. */
  public List<Permit> getOpenPermits() {
    return openPermits;
  }

  public @Nullable Permit findPermit(long permitId) {
    return permits.get(permitId);
  }

  /** Returns the node's permit that is not final, or null. A node has at most one. */
  public @Nullable Permit findOpenPermit(int nodeId) {
    for (Permit permit : openPermits) {
      if (permit.nodeId() == nodeId) {
        return permit;
      }
    }
    return null;
  }
}

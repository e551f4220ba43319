package io.stretchlog.metadata;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The difference between two images, and the only way in which metadata changes. The controller
 * log, the subscription and a broker's local copy all hold deltas; a snapshot is the delta from
 * {@link MetadataImage#EMPTY}.
 *
 * @param nodes added or changed nodes; likewise {@code topics}, {@code partitions} and so on
 * @param removedTopicIds deleted topics; their partitions are removed with them
 */
public record MetadataDelta(
    long baseVersion,
    long version,
    long nextGroupId,
    List<Node> nodes,
    List<Topic> topics,
    List<UUID> removedTopicIds,
    List<Partition> partitions,
    SortedMap<String, String> settings,
    List<String> removedSettings,
    List<Permit> permits,
    List<Long> removedPermitIds) {

  /**
   * Returns the delta that turns {@code base} into {@code target}, in time linear in their size.
   */
  public static MetadataDelta between(MetadataImage base, MetadataImage target) {
    Builder builder = new Builder(base);
    target.getNodes().stream()
        .filter(node -> !node.equals(base.findNode(node.nodeId())))
        .forEach(builder::putNode);
    target.getTopics().stream()
        .filter(topic -> !topic.equals(base.findTopic(topic.id())))
        .forEach(builder::putTopic);
    base.getTopics().stream()
        .map(Topic::id)
        .filter(id -> target.findTopic(id) == null)
        .forEach(builder::removeTopic);
    target
        .streamGroups()
        .filter(group -> !group.equals(base.findPartition(group.groupId())))
        .forEach(builder::putPartition);
    target
        .getSettings()
        .forEach((key, value) -> {
          if (!value.equals(base.getSettings().get(key))) {
            builder.putSetting(key, value);
          }
        });
    base.getSettings().keySet().stream()
        .filter(key -> !target.getSettings().containsKey(key))
        .forEach(builder::removeSetting);
    target.getPermits().stream()
        .filter(permit -> !permit.equals(base.findPermit(permit.permitId())))
        .forEach(builder::putPermit);
    base.getPermits().stream()
        .map(Permit::permitId)
        .filter(id -> target.findPermit(id) == null)
        .forEach(builder::removePermit);
    builder.advanceCounters(target.getVersion(), target.getNextGroupId());
    return builder.build();
  }

  /** Collects changes to one image. Of two puts with the same key, the later one wins. */
  public static final class Builder {
    private final long baseVersion;
    private final List<Node> nodes = new ArrayList<>();
    private final List<Topic> topics = new ArrayList<>();
    private final List<UUID> removedTopicIds = new ArrayList<>();
    private final List<Partition> partitions = new ArrayList<>();
    private final SortedMap<String, String> settings = new TreeMap<>();
    private final List<String> removedSettings = new ArrayList<>();
    private final List<Permit> permits = new ArrayList<>();
    private final List<Long> removedPermitIds = new ArrayList<>();
    private MetadataHistory history;
    private long version;
    private long nextGroupId;

    public Builder(MetadataImage base) {
      baseVersion = base.getVersion();
      history = base.getHistory();
      version = baseVersion + 1;
      nextGroupId = base.getNextGroupId();
    }

    /** Makes the delta skip to {@code newVersion} and {@code newNextGroupId}. */
    public void advanceCounters(long newVersion, long newNextGroupId) {
      version = newVersion;
      nextGroupId = newNextGroupId;
    }

    /** Makes this delta the first of a branch with the positive id {@code branchId}. */
    public void startBranch(long branchId) {
      putSetting(MetadataHistory.BRANCHES_KEY, history.formatWithBranch(version, branchId));
    }

    /** Records that this delta is the first of a cluster that was restored from a backup. */
    public void recordRestore() {
      putSetting(MetadataHistory.RESTORE_VERSION_KEY, Long.toString(version));
    }

    /** See {@link MetadataHistory#isColdStartedSince}. It needs feature level 3. */
    public void recordColdStart(long branchId) {
      putSetting(
          MetadataHistory.COLD_START_KEY, MetadataHistory.formatColdStart(version, branchId));
    }

    /** Records that this delta recovers {@code source}. Call {@link #advanceCounters} first. */
    public void recordRecovery(MetadataImage source) {
      history = source.getHistory();
      putSetting(MetadataHistory.RECOVERY_VERSION_KEY, Long.toString(version));
    }

    /** See {@link MetadataHistory#findRecoverySource}. It needs feature level 3. */
    public void setRecoverySource(MetadataImage source) {
      putSetting(
          MetadataHistory.RECOVERY_SOURCE_KEY,
          history.formatWithRecoverySource(source.encodePosition()));
    }

    /** Returns a group id that has never been used. */
    public long allocateGroupId() {
      return nextGroupId++;
    }

    public Builder putNode(Node node) {
      nodes.add(node);
      return this;
    }

    public Builder putTopic(Topic topic) {
      topics.add(topic);
      return this;
    }

    public Builder removeTopic(UUID topicId) {
      removedTopicIds.add(topicId);
      return this;
    }

    public Builder putPartition(Partition partition) {
      partitions.add(partition);
      nextGroupId = Math.max(nextGroupId, partition.groupId() + 1);
      return this;
    }

    public Builder setFeatureLevel(int level) {
      return putSetting(MetadataImage.FEATURE_LEVEL_KEY, Integer.toString(level));
    }

    public Builder setTargetFeatureLevel(int level) {
      return putSetting(MetadataImage.TARGET_FEATURE_LEVEL_KEY, Integer.toString(level));
    }

    public Builder putSetting(String key, String value) {
      settings.put(key, value);
      return this;
    }

    public Builder removeSetting(String key) {
      removedSettings.add(key);
      return this;
    }

    public Builder putPermit(Permit permit) {
      permits.add(permit);
      return this;
    }

    public Builder removePermit(long permitId) {
      removedPermitIds.add(permitId);
      return this;
    }

    public boolean isEmpty() {
      return settings.isEmpty()
          && Stream.of(
                  nodes,
                  topics,
                  removedTopicIds,
                  partitions,
                  removedSettings,
                  permits,
                  removedPermitIds)
              .allMatch(List::isEmpty);
    }

    public MetadataDelta build() {
      return new MetadataDelta(
          baseVersion,
          version,
          nextGroupId,
          List.copyOf(nodes),
          List.copyOf(topics),
          List.copyOf(removedTopicIds),
          List.copyOf(partitions),
          Collections.unmodifiableSortedMap(new TreeMap<>(settings)),
          List.copyOf(removedSettings),
          List.copyOf(permits),
          List.copyOf(removedPermitIds));
    }
  }
}

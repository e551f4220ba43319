package io.stretchlog.metadata;

import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.stream.Stream;

/**
 * The metadata version of the last change that a broker must have to renew its leases. Other
 * changes do not count, so that a broker keeps its leases while those wait on an overloaded link.
 */
public final class LeaseVersion {
  /** The replicated settings that decide a client's requests. */
  public static final List<String> CLIENT_SETTING_PREFIXES = List.of("acl/", "quota/", "scram/");

  private static final String KEY = "cluster/lease_version";

  private LeaseVersion() {}

  /**
   * Returns whether a broker with {@code image} needs leases. The target level decides, because
   * every node has stored it before the feature level rises.
   */
  public static boolean isEnabled(MetadataImage image) {
    return image.getTargetFeatureLevel() >= FeatureLevel.LEVEL_2;
  }

  public static long readFrom(MetadataImage image) {
    return Long.parseLong(image.getSettings().getOrDefault(KEY, "0"));
  }

  /** Builds a delta of {@code base}, which raises the lease version if its changes require that. */
  public static MetadataDelta buildDelta(MetadataImage base, MetadataDelta.Builder builder) {
    MetadataDelta delta = builder.build();
    return isRaisedBy(base, delta) && (isEnabled(base) || isEnabled(base.apply(delta)))
        ? builder.putSetting(KEY, Long.toString(delta.version())).build()
        : delta;
  }

  private static boolean isRaisedBy(MetadataImage base, MetadataDelta delta) {
    return Stream.concat(delta.settings().keySet().stream(), delta.removedSettings().stream())
            .anyMatch(key -> CLIENT_SETTING_PREFIXES.stream().anyMatch(key::startsWith))
        || delta.settings().containsKey(MetadataHistory.RECOVERY_VERSION_KEY)
        || !delta.removedTopicIds().isEmpty()
        || delta.nodes().stream().anyMatch(node -> node.state() == Node.State.DECOMMISSIONED)
        || delta.topics().stream().anyMatch(topic -> changesConfig(base, topic))
        || delta.partitions().stream().anyMatch(partition -> isRecovered(base, partition));
  }

  private static boolean changesConfig(MetadataImage base, Topic topic) {
    Topic previous = base.findTopic(topic.id());
    return previous != null && !previous.config().equals(topic.config());
  }

  private static boolean isRecovered(MetadataImage base, Partition partition) {
    Partition previous = base.findPartition(partition.groupId());
    return previous != null && previous.recoveryGeneration() != partition.recoveryGeneration();
  }
}

package io.stretchlog.partition;

import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.partition.remote.RemoteSettings;
import java.util.Map;

/**
 * The topic settings that govern the removal of records. They never affect how a command is
 * applied, so replicas may learn of a change at different times.
 *
 * @param isDeleteEnabled whether {@code cleanup.policy} includes {@code delete}
 * @param isCompactEnabled whether {@code cleanup.policy} includes {@code compact}
 * @param retentionMillis {@code retention.ms}; negative for unlimited
 * @param retentionBytes {@code retention.bytes}; negative for unlimited
 * @param deleteRetentionMillis {@code delete.retention.ms}: how long a tombstone stays readable
 * @param minCompactionLagMillis {@code min.compaction.lag.ms}
 * @param maxCompactionLagMillis {@code max.compaction.lag.ms}
 * @param minCleanableDirtyRatio {@code min.cleanable.dirty.ratio}
 * @param segmentBytes {@code segment.bytes}
 * @param segmentMillis {@code segment.ms}
 * @param remote the settings for object storage
 */
public record PartitionSettings(
    boolean isDeleteEnabled,
    boolean isCompactEnabled,
    long retentionMillis,
    long retentionBytes,
    long deleteRetentionMillis,
    long minCompactionLagMillis,
    long maxCompactionLagMillis,
    double minCleanableDirtyRatio,
    int segmentBytes,
    long segmentMillis,
    RemoteSettings remote) {

  /** A rewrite copies a whole file before it frees any space, and gets 256 MiB of a full disk. */
  private static final int MAX_COMPACTED_FILE_BYTES = 128 << 20;

  /** Parses validated topic configuration by its Kafka keys. Other keys are not read. */
  public static PartitionSettings parseTopicConfig(Map<String, String> overrides) {
    TopicConfig config = new TopicConfig(overrides);
    String policies = config.getString(TopicConfigKey.CLEANUP_POLICY);
    return new PartitionSettings(
        policies.contains("delete"),
        policies.contains("compact"),
        config.getLong(TopicConfigKey.RETENTION_MS),
        config.getLong(TopicConfigKey.RETENTION_BYTES),
        config.getLong(TopicConfigKey.DELETE_RETENTION_MS),
        config.getLong(TopicConfigKey.MIN_COMPACTION_LAG_MS),
        config.getLong(TopicConfigKey.MAX_COMPACTION_LAG_MS),
        Double.parseDouble(config.getString(TopicConfigKey.MIN_CLEANABLE_DIRTY_RATIO)),
        (int) config.getLong(TopicConfigKey.SEGMENT_BYTES),
        config.getLong(TopicConfigKey.SEGMENT_MS),
        RemoteSettings.parseTopicConfig(config));
  }

  boolean hasMaxCompactionLag() {
    return isCompactEnabled && maxCompactionLagMillis != Long.MAX_VALUE;
  }

  /** Returns the size of a segment file. */
  int getSegmentFileBytes() {
    return Math.min(
        segmentBytes,
        isCompactEnabled ? MAX_COMPACTED_FILE_BYTES : TopicConfigKey.MAX_SEGMENT_FILE_BYTES);
  }
}

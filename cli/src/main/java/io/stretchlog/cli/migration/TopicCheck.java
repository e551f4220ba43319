package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Finding.Severity.BLOCKER;
import static io.stretchlog.cli.migration.Finding.Severity.DIFFERENCE;

import io.stretchlog.cli.migration.Finding.Severity;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.TopicConfigKey;
import java.util.Map;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ConfigEntry.ConfigSource;

/** Compares one Kafka topic with the topic that MirrorMaker 2 would create in Stretchlog. */
record TopicCheck(String topicName, Findings findings) {
  /** Applies the rules of MirrorMaker's IdentityReplicationPolicy, which no setting changes. */
  void checkName() {
    if (topicName.matches("(__|\\.).*|mm2.*\\.internal|.*\\.checkpoints\\.internal")) {
      addFinding(
          BLOCKER, "MirrorMaker takes this name for an internal topic, and does not copy it");
    } else if (topicName.endsWith("heartbeats")) {
      addFinding(
          BLOCKER,
          "MirrorMaker puts 'kafka.' before a name that ends in 'heartbeats': change the name in"
              + " the applications");
    }
  }

  void checkReplicaCount(int replicaCount) {
    if (replicaCount > Partition.REPLICA_COUNT) {
      addFinding(
          DIFFERENCE,
          "replication factor %d is refused: every partition has %d replicas, one in each region"
              .formatted(replicaCount, Partition.REPLICA_COUNT));
    }
  }

  void checkSetting(ConfigEntry entry) {
    if (entry.value() == null) {
      return;
    }
    boolean isOverride = entry.source() == ConfigSource.DYNAMIC_TOPIC_CONFIG;
    boolean isMirrored = !entry.isDefault() && entry.source() != ConfigSource.STATIC_BROKER_CONFIG;
    TopicConfigKey key = TopicConfigKey.findByName(entry.name());
    if (key == null) {
      if (isMirrored) {
        addFinding(
            BLOCKER,
            "topic setting %s is not supported: add it to MirrorMaker's config.properties.exclude"
                .formatted(entry.name()));
      }
      return;
    }
    TopicConfig config;
    try {
      config = TopicConfig.parse(Map.of(entry.name(), entry.value()));
    } catch (IllegalArgumentException e) {
      addFinding(isOverride ? BLOCKER : DIFFERENCE, String.valueOf(e.getMessage()));
      return;
    }
    // Every legal min.insync.replicas behaves alike.
    if (!config.getString(key).equals(key.getDefaultValue())
        && key != TopicConfigKey.MIN_INSYNC_REPLICAS) {
      checkValidSetting(key, config, isMirrored);
    }
  }

  private void checkValidSetting(TopicConfigKey key, TopicConfig config, boolean isMirrored) {
    String setting = key.getSettingName() + "=" + config.getString(key);
    if (key == TopicConfigKey.REMOTE_STORAGE_ENABLE) {
      addFinding(
          DIFFERENCE,
          setting + " needs a bucket in each region, or the brokers' disks hold all records");
    } else if (key == TopicConfigKey.MESSAGE_TIMESTAMP_TYPE) {
      addFinding(
          DIFFERENCE, setting + " is not copied by MirrorMaker: set it before the producers move");
    } else if (key == TopicConfigKey.MESSAGE_TIMESTAMP_BEFORE_MAX_MS && isMirrored) {
      addFinding(
          BLOCKER,
          setting
              + " refuses the copies of older records, which stops MirrorMaker: remove it until the"
              + " topic has moved");
    } else if (key.isOnlyStored()) {
      if (isMirrored) {
        addFinding(DIFFERENCE, key.getSettingName() + " is stored, but has no effect");
      }
    } else if (!isMirrored) {
      addFinding(
          canDefaultLoseRecords(key, config) ? BLOCKER : DIFFERENCE,
          "%s is a broker default, which MirrorMaker does not copy: set it on the topic, or it becomes %s"
              .formatted(setting, key.getDefaultValue()));
    }
    if (key == TopicConfigKey.MAX_MESSAGE_BYTES
        && config.getLong(key) > TopicConfigKey.MAX_BATCH_BYTES) {
      addFinding(
          BLOCKER,
          "%s is accepted, but batches above %d bytes are refused"
              .formatted(setting, TopicConfigKey.MAX_BATCH_BYTES));
    }
  }

  /** Returns whether the default of {@code key} deletes or refuses what {@code config} keeps. */
  private static boolean canDefaultLoseRecords(TopicConfigKey key, TopicConfig config) {
    return switch (key) {
      case CLEANUP_POLICY -> true;
      case RETENTION_MS, DELETE_RETENTION_MS, MIN_COMPACTION_LAG_MS, MAX_MESSAGE_BYTES ->
          CleanupSettings.isLowerLimit(TopicConfig.DEFAULT.getLong(key), config.getLong(key));
      default -> false;
    };
  }

  private void addFinding(Severity severity, String message) {
    findings.addFinding(severity, "topic", topicName, message);
  }
}

package io.stretchlog.metadata;

import static io.stretchlog.metadata.TopicValueSyntax.BOOLEAN;
import static io.stretchlog.metadata.TopicValueSyntax.ofChoice;
import static io.stretchlog.metadata.TopicValueSyntax.ofInt;
import static io.stretchlog.metadata.TopicValueSyntax.ofList;
import static io.stretchlog.metadata.TopicValueSyntax.ofLong;

import io.stretchlog.transport.FeatureLevel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Kafka's topic settings and Stretchlog's own, with their defaults and legal values. Those that
 * clients can observe are honoured, and the others are only stored. A value that Kafka accepts is
 * refused only if it would break a promise, or asks for object storage.
 */
public enum TopicConfigKey {
  RETENTION_MS("retention.ms", 604_800_000, ofLong(-1)),
  RETENTION_BYTES("retention.bytes", -1, ofLong(Long.MIN_VALUE)),
  SEGMENT_BYTES("segment.bytes", 128 << 20, ofInt(1 << 20, Integer.MAX_VALUE)),
  SEGMENT_MS("segment.ms", 604_800_000, ofLong(1)),
  MAX_MESSAGE_BYTES("max.message.bytes", 1_048_588, ofInt(0, Integer.MAX_VALUE)),
  MAX_DECOMPRESSED_MESSAGE_BYTES(
      "max.decompressed.message.bytes", Integer.MAX_VALUE - 8, ofInt(1, Integer.MAX_VALUE - 8)),
  MESSAGE_TIMESTAMP_TYPE(
      "message.timestamp.type", "CreateTime", ofChoice("CreateTime", "LogAppendTime")),
  /**
   * A record from the future stops retention by time until then. The default is a day instead of
   * Kafka's hour, so that a client whose clock is off by a time zone can still write.
   */
  MESSAGE_TIMESTAMP_AFTER_MAX_MS("message.timestamp.after.max.ms", 86_400_000, ofLong(0)),
  MESSAGE_TIMESTAMP_BEFORE_MAX_MS("message.timestamp.before.max.ms", Long.MAX_VALUE, ofLong(0)),
  CLEANUP_POLICY("cleanup.policy", "delete", ofList("compact|delete", "compact and delete")),
  DELETE_RETENTION_MS("delete.retention.ms", 86_400_000, ofLong(0)),
  MIN_COMPACTION_LAG_MS("min.compaction.lag.ms", 0, ofLong(0)),
  MAX_COMPACTION_LAG_MS("max.compaction.lag.ms", Long.MAX_VALUE, ofLong(1)),
  MIN_CLEANABLE_DIRTY_RATIO("min.cleanable.dirty.ratio", 0.5, TopicValueSyntax.RATIO),
  COMPRESSION_TYPE(
      "compression.type",
      "producer",
      ofChoice("producer", "uncompressed", "gzip", "snappy", "lz4", "zstd")),
  /** Every write is acknowledged by two replicas, which satisfies both values. */
  MIN_INSYNC_REPLICAS(
      "min.insync.replicas", 2, ofInt(1, 2).withReason("writes continue while a region is down")),
  UNCLEAN_LEADER_ELECTION_ENABLE(
      "unclean.leader.election.enable",
      false,
      TopicValueSyntax.FALSE.withReason("an election never loses acknowledged records")),
  /** How many brokers of each region the topic is placed on; 0 means all. */
  BROKERS_PER_REGION("stretchlog.brokers.per.region", 0, ofInt(0, Integer.MAX_VALUE)),
  REMOTE_STORAGE_ENABLE("remote.storage.enable", false, BOOLEAN),
  REMOTE_LOG_COPY_DISABLE("remote.log.copy.disable", false, BOOLEAN),
  LOCAL_RETENTION_BYTES("local.retention.bytes", -2, ofLong(-2)),
  LOCAL_RETENTION_MS("local.retention.ms", -2, ofLong(-2)),

  // All the following settings are only stored.
  COMPRESSION_GZIP_LEVEL("compression.gzip.level", -1, ofInt(-1, 9)),
  COMPRESSION_LZ4_LEVEL("compression.lz4.level", 9, ofInt(1, 17)),
  COMPRESSION_ZSTD_LEVEL("compression.zstd.level", 3, ofInt(-131_072, 22)),
  ERRORS_DEADLETTERQUEUE_GROUP_ENABLE("errors.deadletterqueue.group.enable", false, BOOLEAN),
  FILE_DELETE_DELAY_MS("file.delete.delay.ms", 60_000, ofLong(0)),
  FLUSH_MESSAGES("flush.messages", Long.MAX_VALUE, ofLong(1)),
  FLUSH_MS("flush.ms", Long.MAX_VALUE, ofLong(0)),
  FOLLOWER_REPLICATION_THROTTLED_REPLICAS(
      "follower.replication.throttled.replicas", "", TopicValueSyntax.REPLICAS),
  INDEX_INTERVAL_BYTES("index.interval.bytes", 4096, ofInt(0, Integer.MAX_VALUE)),
  LEADER_REPLICATION_THROTTLED_REPLICAS(
      "leader.replication.throttled.replicas", "", TopicValueSyntax.REPLICAS),
  PREALLOCATE("preallocate", false, BOOLEAN),
  REMOTE_COPY_LAG_BYTES("remote.copy.lag.bytes", -1, ofLong(-1)),
  REMOTE_COPY_LAG_MS("remote.copy.lag.ms", 0, ofLong(-1)),
  REMOTE_LOG_DELETE_ON_DISABLE("remote.log.delete.on.disable", false, BOOLEAN),
  SEGMENT_INDEX_BYTES("segment.index.bytes", 10 << 20, ofInt(4, Integer.MAX_VALUE)),
  SEGMENT_JITTER_MS("segment.jitter.ms", 0, ofLong(0));

  /** The largest batch that is replicated, whatever {@code max.message.bytes} allows. */
  public static final int MAX_BATCH_BYTES = 16 << 20;

  /** The largest segment file, whatever {@code segment.bytes} allows. */
  public static final int MAX_SEGMENT_FILE_BYTES = 1 << 30;

  /** As in Kafka. */
  private static final int MAX_VALUE_LENGTH = Short.MAX_VALUE;

  private final String settingName;
  private final String defaultValue;

  @SuppressWarnings("ImmutableEnumChecker")
  private final TopicValueSyntax syntax;

  TopicConfigKey(String settingName, Object defaultValue, TopicValueSyntax syntax) {
    this.settingName = settingName;
    this.defaultValue = defaultValue.toString();
    this.syntax = syntax;
  }

  /** Returns the key with the Kafka name {@code settingName}, or null. */
  public static @Nullable TopicConfigKey findByName(String settingName) {
    return Arrays.stream(values())
        .filter(key -> key.settingName.equals(settingName))
        .findFirst()
        .orElse(null);
  }

  public String getSettingName() {
    return settingName;
  }

  public String getDefaultValue() {
    return defaultValue;
  }

  /** Returns whether the setting is accepted and described, but has no effect. */
  public boolean isOnlyStored() {
    return compareTo(COMPRESSION_GZIP_LEVEL) >= 0;
  }

  /** Returns the name of the value's type in Kafka's DescribeConfigs. */
  public String getTypeName() {
    return syntax.type().name();
  }

  /** Returns the canonical form of {@code value}, or throws {@link IllegalArgumentException}. */
  String normalizeValue(String value) {
    if (value.length() > MAX_VALUE_LENGTH) {
      throw new IllegalArgumentException(
          "topic setting %s has %d characters; the limit is %d"
              .formatted(settingName, value.length(), MAX_VALUE_LENGTH));
    }
    return syntax
        .normalizeValue(value)
        .orElseThrow(() ->
            new IllegalArgumentException(
                "topic setting %s=%s must be %s"
                    .formatted(settingName, value, syntax.description())));
  }

  /** Returns the feature level from which every node understands the canonical {@code value}. */
  int getFeatureLevel(String value) {
    boolean isInitial =
        switch (this) {
          case RETENTION_MS,
              MESSAGE_TIMESTAMP_TYPE,
              MESSAGE_TIMESTAMP_AFTER_MAX_MS,
              DELETE_RETENTION_MS,
              MIN_COMPACTION_LAG_MS,
              MIN_CLEANABLE_DIRTY_RATIO,
              MIN_INSYNC_REPLICAS,
              UNCLEAN_LEADER_ELECTION_ENABLE,
              BROKERS_PER_REGION ->
              true;
          case RETENTION_BYTES -> Long.parseLong(value) >= -1;
          case SEGMENT_BYTES -> Long.parseLong(value) <= MAX_SEGMENT_FILE_BYTES;
          case MAX_MESSAGE_BYTES -> Long.parseLong(value) <= MAX_BATCH_BYTES;
          case CLEANUP_POLICY -> !value.isEmpty();
          case COMPRESSION_TYPE -> value.equals(defaultValue);
          default -> false;
        };
    return isInitial ? FeatureLevel.INITIAL : FeatureLevel.LEVEL_1;
  }
}

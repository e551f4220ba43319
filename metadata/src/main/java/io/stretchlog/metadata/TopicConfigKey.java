package io.stretchlog.metadata;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The topic settings that Stretchlog honours, with their defaults and legal values. Any other
 * setting is refused, and none can weaken the two-region acknowledgement.
 */
public enum TopicConfigKey {
  RETENTION_MS("retention.ms", 604_800_000, -1, Long.MAX_VALUE),
  RETENTION_BYTES("retention.bytes", -1, -1, Long.MAX_VALUE),
  SEGMENT_BYTES("segment.bytes", 128 << 20, 1 << 20, 1 << 30),
  MAX_MESSAGE_BYTES("max.message.bytes", 1_048_588, 0, 16 << 20),
  MESSAGE_TIMESTAMP_TYPE("message.timestamp.type", "CreateTime", "LogAppendTime"),
  /**
   * A record from the future stops retention by time until then. The default is a day instead of
   * Kafka's hour, so that a broker whose clock is off by a time zone still accepts writes.
   */
  MESSAGE_TIMESTAMP_AFTER_MAX_MS("message.timestamp.after.max.ms", 86_400_000, 0, Long.MAX_VALUE),
  CLEANUP_POLICY("cleanup.policy", "delete", "compact", "compact,delete", "delete,compact"),
  DELETE_RETENTION_MS("delete.retention.ms", 86_400_000, 0, Long.MAX_VALUE),
  MIN_COMPACTION_LAG_MS("min.compaction.lag.ms", 0, 0, Long.MAX_VALUE),
  MIN_CLEANABLE_DIRTY_RATIO("min.cleanable.dirty.ratio", "0.5") {
    @Override
    String normalizeValue(String value) {
      if (!value.strip().matches("0?\\.[0-9]{1,17}|0|1(\\.0+)?")) {
        throw new IllegalArgumentException(
            "topic setting " + getSettingName() + "=" + value + " must be a number from 0 to 1");
      }
      return value.strip();
    }
  },
  COMPRESSION_TYPE("compression.type", "producer"),
  /** Every write is acknowledged by two replicas, which satisfies both values. */
  MIN_INSYNC_REPLICAS("min.insync.replicas", 2, 1, 2),
  UNCLEAN_LEADER_ELECTION_ENABLE("unclean.leader.election.enable", "false"),
  /** How many brokers of each region the topic is placed on; 0 means all. */
  BROKERS_PER_REGION("stretchlog.brokers.per.region", 0, 0, Integer.MAX_VALUE);

  private final String settingName;
  private final String defaultValue;
  private final long minimum;
  private final long maximum;

  @SuppressWarnings("ImmutableEnumChecker")
  private final List<String> choices;

  TopicConfigKey(String settingName, long defaultValue, long minimum, long maximum) {
    this.settingName = settingName;
    this.defaultValue = Long.toString(defaultValue);
    this.minimum = minimum;
    this.maximum = maximum;
    this.choices = List.of();
  }

  /** The first of {@code choices} is the default. */
  TopicConfigKey(String settingName, String... choices) {
    this.settingName = settingName;
    this.defaultValue = choices[0];
    this.minimum = 0;
    this.maximum = 0;
    this.choices = List.of(choices);
  }

  /** Returns the key with the Kafka name {@code settingName}, or null if it is not honoured. */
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

  /** Returns whether the value is an integer. */
  public boolean isNumeric() {
    return choices.isEmpty();
  }

  /** Returns the canonical form of {@code value}, or throws {@link IllegalArgumentException}. */
  String normalizeValue(String value) {
    if (isNumeric()) {
      return Long.toString(parseNumber(value));
    }
    String compact = value.replaceAll("\\s", "");
    return choices.stream()
        .filter(compact::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "topic setting "
                    + settingName
                    + "="
                    + value
                    + " is not supported; supported values: "
                    + choices));
  }

  private long parseNumber(String value) {
    String message =
        "topic setting "
            + settingName
            + "="
            + value
            + " must be an integer from "
            + minimum
            + " to "
            + maximum;
    long number;
    try {
      number = Long.parseLong(value.strip());
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(message, e);
    }
    if (number < minimum || number > maximum) {
      throw new IllegalArgumentException(message);
    }
    return number;
  }
}

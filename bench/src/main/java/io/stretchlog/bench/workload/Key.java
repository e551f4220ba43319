package io.stretchlog.bench.workload;

import java.util.Arrays;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The keys of a workload file, which {@code docs/benchmarking.md} explains. */
public enum Key {
  SEED(null, ValueType.ofInteger(Long.MIN_VALUE, Long.MAX_VALUE)),
  BROKERS_PER_REGION("3", ValueType.ofInteger(1, 100)),
  MIN_BROKERS("1", ValueType.ofInteger(1, 10_000)),
  REPLICATION_FACTOR("3", ValueType.ofInteger(1, 9)),
  NAME_PREFIX("load", ValueType.ofPattern("1 to 100 letters, digits or '-'", "[a-z0-9-]{1,100}")),
  TOPICS(null, ValueType.ofInteger(1, 1_000_000)),
  PARTITIONS_PER_TOPIC(null, ValueType.ofInteger(1, 1_000_000)),
  CLIENT_LIBRARY("java", ValueType.ofChoices("java", "librdkafka", "light")),
  LIGHT_THREADS("2", ValueType.ofInteger(1, 1000)),
  LIGHT_JAVA_PERCENT("0", ValueType.ofInteger(0, 100)),
  PRODUCERS(null, ValueType.ofInteger(1, 1_000_000)),
  TOPICS_PER_PRODUCER("1", ValueType.ofInteger(1, 1_000_000)),
  PRODUCER_REGION_WEIGHTS("1,1,1", ValueType.ofTriple(1_000_000)),
  RATE(null, ValueType.ofDecimal(1, 100_000_000)),
  RATE_STEPS("", ValueType.ofList(1, 100_000_000)),
  TOPIC_ZIPF("0", ValueType.ofDecimal(0, 10)),
  KEYS("100000", ValueType.ofInteger(0, 10_000_000)),
  KEY_ZIPF("0.9", ValueType.ofDecimal(0, 10)),
  VALUES("random", ValueType.ofChoices("random", "freight-json")),
  VALUES_FILE("", new ValueType("a path", text -> true)),
  SIZE_MEDIAN("1000", ValueType.ofDecimal(1, 100_000_000)),
  SIZE_SIGMA("0.25", ValueType.ofDecimal(0, 10)),
  SIZE_MAX("100000", ValueType.ofInteger(1, 100_000_000)),
  BURST_EVERY_S("0", ValueType.ofDecimal(0, 86_400)),
  BURST_LENGTH_S("0", ValueType.ofDecimal(0, 86_400)),
  BURST_FACTOR("1", ValueType.ofDecimal(0, 1000)),
  GROUPS(null, ValueType.ofInteger(0, 100_000)),
  MEMBERS_PER_GROUP("3", ValueType.ofInteger(1, 10_000)),
  GROUP_PROTOCOL("classic", ValueType.ofChoices("classic", "consumer", "mixed")),
  COMMIT("auto", ValueType.ofChoices("auto", "sync")),
  REPLAY_GROUPS("0", ValueType.ofInteger(0, 100_000)),
  REPLAY_AT_S("0", ValueType.ofInteger(0, 86_400)),
  GROUP_START_INTERVAL_MS("0", ValueType.ofInteger(0, 86_400)),
  WARMUP_S("20", ValueType.ofInteger(0, 86_400)),
  DURATION_S("60", ValueType.ofInteger(1, 86_400)),
  RTT_MS("20,30,40", ValueType.ofTriple(10_000)),
  LOSS_PERCENT("0", ValueType.ofDecimal(0, 50)),
  LINK_MBIT("0", ValueType.ofDecimal(0, 1_000_000)),
  FAULTS("", new ValueType("a fault schedule", text -> true)),
  ROLLING_RESTART_INTERVAL_S("15", ValueType.ofDecimal(0, 86_400)),
  DRAIN_TIMEOUT_S("120", ValueType.ofInteger(1, 86_400)),
  READBACK_TIMEOUT_S("300", ValueType.ofInteger(1, 86_400)),
  FAULT_MARGIN_MS("2000", ValueType.ofInteger(0, 3_600_000)),
  SLOW_SEND_MS("0", ValueType.ofInteger(0, 3_600_000)),
  MAX_WAIT_MS("0", ValueType.ofInteger(0, 3_600_000));

  /** Null for a required key. */
  final @Nullable String defaultValue;

  final ValueType type;

  Key(@Nullable String defaultValue, ValueType type) {
    this.defaultValue = defaultValue;
    this.type = type;
  }

  static Optional<Key> findByName(String name) {
    return Arrays.stream(values()).filter(key -> key.toString().equals(name)).findFirst();
  }

  /** Returns the name as written in a file. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '.');
  }
}

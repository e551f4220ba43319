package io.stretchlog.bench.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A validated, immutable workload. An invalid one is an {@link IllegalArgumentException}. */
public final class Workload {
  public static final List<String> REGIONS = List.of("a", "b", "c");

  private static final long MAX_PARTITION_COUNT = 10_000_000;

  private final Map<String, String> explicitValues = new TreeMap<>();
  private final List<Fault> faults;

  public Workload(Map<String, String> values) {
    values.forEach((name, value) -> addValue(WorkloadFile.normalizeKey(name), value.strip()));
    List<Key> missingKeys =
        Arrays.stream(Key.values()).filter(key -> key.defaultValue == null && !isSet(key)).toList();
    if (!missingKeys.isEmpty()) {
      throw new IllegalArgumentException("the workload lacks the required keys " + missingKeys);
    }
    faults =
        Fault.parseSchedule(
            getString(Key.FAULTS), getInt(Key.DURATION_S), getInt(Key.BROKERS_PER_REGION));
    validateCombinations();
    var _ = new RateSteps(this);
  }

  public static Workload readFile(Path file) throws IOException {
    return new Workload(WorkloadFile.readProperties(file));
  }

  public static Workload parseText(String text) {
    return new Workload(WorkloadFile.parseProperties(text));
  }

  public Workload withValues(Map<String, String> overrides) {
    Map<String, String> values = new LinkedHashMap<>(explicitValues);
    values.putAll(overrides);
    return new Workload(values);
  }

  /** Returns whether {@code key} has an explicit value rather than its default. */
  public boolean isSet(Key key) {
    return explicitValues.containsKey(key.toString());
  }

  public String getString(Key key) {
    return Objects.requireNonNull(explicitValues.getOrDefault(key.toString(), key.defaultValue));
  }

  public int getInt(Key key) {
    return Math.toIntExact(getLong(key));
  }

  public long getLong(Key key) {
    return Long.parseLong(getString(key));
  }

  public double getDouble(Key key) {
    return Double.parseDouble(getString(key));
  }

  public List<Double> getDoubles(Key key) {
    return Arrays.stream(getString(key).split(",")).map(Double::valueOf).toList();
  }

  /** Returns the value of a key whose unit is seconds, in microseconds. */
  public long getMicros(Key key) {
    return Math.round(getDouble(key) * 1e6);
  }

  public List<Fault> getFaults() {
    return faults;
  }

  /**
   * Returns the settings of {@code scope}, with "{region}" in values replaced by {@code region}.
   */
  public Map<String, String> getOverrides(OverrideScope scope, String region) {
    Map<String, String> overrides = new TreeMap<>();
    explicitValues.forEach((name, value) -> {
      if (name.startsWith(scope.getPrefix())) {
        overrides.put(
            name.substring(scope.getPrefix().length()), value.replace("{region}", region));
      }
    });
    return overrides;
  }

  /** Returns every key with its value or default. Credentials are masked. */
  public Map<String, String> getEffectiveValues() {
    Map<String, String> values = new TreeMap<>(explicitValues);
    values.replaceAll((name, value) ->
        name.matches(".*(password|secret|jaas\\.config|keystore\\.key)") ? "[hidden]" : value);
    for (Key key : Key.values()) {
      values.put(key.toString(), getString(key));
    }
    return values;
  }

  private void addValue(String name, String value) {
    for (OverrideScope scope : OverrideScope.values()) {
      if (name.startsWith(scope.getPrefix())) {
        scope.validateSetting(name, value);
        explicitValues.put(name, value);
        return;
      }
    }
    Key key =
        Key.findByName(name)
            .orElseThrow(() ->
                new IllegalArgumentException(
                    "unknown workload key '"
                        + name
                        + "'; expected client.config.*, producer.config.*, consumer.config.*,"
                        + " topic.config.*, server.config.* or one of "
                        + List.of(Key.values())));
    String normalized = key == Key.VALUES_FILE ? value : value.toLowerCase(Locale.ROOT);
    if (!key.type.isValid(normalized)) {
      throw new IllegalArgumentException(
          "workload key " + key + " is '" + value + "'; expected " + key.type.description());
    }
    explicitValues.put(name, normalized);
  }

  private void validateCombinations() {
    checkAtMost(Key.TOPICS_PER_PRODUCER, Key.TOPICS);
    checkAtMost(Key.BURST_LENGTH_S, Key.BURST_EVERY_S);
    checkAtMost(Key.REPLAY_AT_S, Key.DURATION_S);
    checkAtMost(Key.SIZE_MEDIAN, Key.SIZE_MAX);
    if (!getString(Key.VALUES_FILE).isEmpty() && !getString(Key.VALUES).equals("random")) {
      throw new IllegalArgumentException(
          "values=" + getString(Key.VALUES) + " with values.file; expected only one of them");
    }
    if (getString(Key.CLIENT_LIBRARY).equals("light")
        && !(getOverrides(OverrideScope.PRODUCER, "").isEmpty()
            && Set.of("client.rack").containsAll(getOverrides(OverrideScope.CONSUMER, "").keySet())
            && getString(Key.COMMIT).equals("auto"))) {
      throw new IllegalArgumentException(
          "client.library=light has fixed settings; expected commit=auto and no producer.config.*"
              + " or consumer.config.*, except client.rack");
    }
    long readerCount =
        Math.max(getLong(Key.TOPICS), getLong(Key.GROUPS) + getLong(Key.REPLAY_GROUPS));
    if (readerCount * getLong(Key.PARTITIONS_PER_TOPIC) > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "partitions.per.topic="
              + getString(Key.PARTITIONS_PER_TOPIC)
              + " times "
              + readerCount
              + " topics or groups exceeds "
              + MAX_PARTITION_COUNT);
    }
    List<Double> weights = getDoubles(Key.PRODUCER_REGION_WEIGHTS);
    int neededProducerCount =
        IntStream.range(0, weights.size()).filter(index -> weights.get(index) > 0).max().orElse(-1)
            + 1;
    if (neededProducerCount == 0 || getInt(Key.PRODUCERS) < neededProducerCount) {
      throw new IllegalArgumentException(
          "producer.region.weights="
              + getString(Key.PRODUCER_REGION_WEIGHTS)
              + " with producers="
              + getString(Key.PRODUCERS)
              + "; expected a positive weight, and a producer in every region that has one");
    }
  }

  private void checkAtMost(Key key, Key limit) {
    if (getDouble(key) > getDouble(limit)) {
      throw new IllegalArgumentException(
          "workload key "
              + key
              + " is '"
              + getString(key)
              + "'; expected at most "
              + limit
              + "="
              + getString(limit));
    }
  }
}

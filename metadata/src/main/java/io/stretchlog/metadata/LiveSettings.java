package io.stretchlog.metadata;

import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.Setting;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings that {@code stretchlog settings set} stores in the metadata. A region's value
 * overrides the cluster's, which overrides the configuration file. Keys that this release does not
 * know are ignored.
 */
public final class LiveSettings {
  /** Precedes a topic setting's name in the name of its default. */
  public static final String TOPIC_PREFIX = "topic.";

  private static final String KEY_PREFIX = "live/";

  /** Stands for the whole cluster in a key; it is not a legal name of a region. */
  private static final String CLUSTER_SCOPE = "*";

  private static final List<Setting<?>> REGIONAL_SETTINGS =
      List.of(
          Settings.BACKFILL_MAX_BYTES_PER_SECOND,
          Settings.BACKFILL_TARGET_DELAY_MS,
          Settings.SCRUB_BYTES_PER_SECOND,
          Settings.SCRUB_INTERVAL_MS,
          Settings.LOG_LEVEL);
  private static final List<Setting<?>> CLUSTER_SETTINGS =
      List.of(
          Settings.CONTROLLER_DEFAULT_PARTITION_COUNT,
          Settings.CONTROLLER_MAX_REBALANCE_MOVES,
          Settings.CONTROLLER_REBALANCE_DELAY_MS);
  private static final List<String> TUNING_NAMES =
      Stream.concat(REGIONAL_SETTINGS.stream(), CLUSTER_SETTINGS.stream())
          .map(Setting::name)
          .toList();

  private LiveSettings() {}

  /** Returns the values that are set for {@code region}, or for the cluster if that is null. */
  public static SortedMap<String, String> getValues(MetadataImage image, @Nullable String region) {
    String prefix = formatKey(region, "");
    SortedMap<String, String> values = new TreeMap<>();
    image
        .getSettings(prefix)
        .forEach((key, value) -> values.put(key.substring(prefix.length()), value));
    return values;
  }

  /** Returns {@code fileTuning} with the values of the cluster, and of {@code region} if given. */
  public static Tuning overrideTuning(
      Tuning fileTuning, MetadataImage image, @Nullable String region) {
    Map<String, String> values = getValues(image, null);
    values.putAll(getValues(image, region));
    Tuning tuning = fileTuning;
    for (String name : TUNING_NAMES) {
      String value = values.get(name);
      tuning = value == null ? tuning : tuning.with(name, value);
    }
    return tuning;
  }

  /** Passes a node's tuning to {@code listener} now, and after each change of a live setting. */
  public static void subscribeToTuning(
      MetadataSource metadata, Tuning fileTuning, String region, Consumer<Tuning> listener) {
    listener.accept(overrideTuning(fileTuning, metadata.getImage(), region));
    metadata.addListener((previous, image, _) -> {
      if (!previous.getSettings(KEY_PREFIX).equals(image.getSettings(KEY_PREFIX))) {
        listener.accept(overrideTuning(fileTuning, image, region));
      }
    });
  }

  /** Returns the settings that a new topic gets unless its creator names them. */
  public static Map<String, String> getTopicDefaults(MetadataImage image) {
    Map<String, String> defaults = new TreeMap<>();
    for (TopicConfigKey key : TopicConfigKey.values()) {
      String value = image.getSettings().get(formatKey(null, TOPIC_PREFIX + key.getSettingName()));
      if (value != null) {
        defaults.put(key.getSettingName(), value);
      }
    }
    return defaults;
  }

  /** Returns the partition count of a new topic; {@code requestedCount} is -1 for the default. */
  public static int resolvePartitionCount(
      Tuning fileTuning, MetadataImage image, int requestedCount, int assignmentCount) {
    if (requestedCount != -1) {
      return requestedCount;
    }
    return assignmentCount > 0
        ? assignmentCount
        : overrideTuning(fileTuning, image, null).get(Settings.CONTROLLER_DEFAULT_PARTITION_COUNT);
  }

  /**
   * Sets {@code name} to {@code text}, or removes its value if that is null.
   *
   * @throws IllegalArgumentException if the region, the name or the value is not allowed
   */
  public static void changeValue(
      MetadataImage image,
      MetadataDelta.Builder delta,
      @Nullable String region,
      String name,
      @Nullable String text) {
    checkScope(image, region, name);
    if (text == null) {
      delta.removeSetting(formatKey(region, name));
    } else {
      delta.putSetting(formatKey(region, name), normalizeValue(image, name, text));
    }
  }

  private static void checkScope(MetadataImage image, @Nullable String region, String name) {
    if (name.startsWith(TOPIC_PREFIX)) {
      TopicConfig.requireKey(name.substring(TOPIC_PREFIX.length()));
    } else if (!TUNING_NAMES.contains(name)) {
      throw new IllegalArgumentException(
          "'%s' is not a live setting; those are %s and %sNAME for a topic setting"
              .formatted(name, String.join(", ", TUNING_NAMES), TOPIC_PREFIX));
    }
    if (region == null) {
      return;
    }
    if (!image.getRegions().contains(region)) {
      throw new IllegalArgumentException(
          "region '" + region + "' is not one of " + image.getRegions());
    }
    if (REGIONAL_SETTINGS.stream().noneMatch(setting -> setting.name().equals(name))) {
      throw new IllegalArgumentException(
          "setting " + name + " applies to the whole cluster: omit the region");
    }
  }

  private static String normalizeValue(MetadataImage image, String name, String text) {
    if (name.startsWith(TOPIC_PREFIX)) {
      String topicSetting = name.substring(TOPIC_PREFIX.length());
      TopicConfig config = TopicConfig.parse(Map.of(topicSetting, text));
      if (config.usesObjectStorage()) {
        throw new IllegalArgumentException(
            "setting "
                + name
                + " cannot be a default, because a topic can never turn it off: set it on each"
                + " topic");
      }
      config.checkFeatureLevel(image.getFeatureLevel());
      return config.getString(TopicConfig.requireKey(topicSetting));
    }
    try {
      return String.valueOf(Settings.find(name).orElseThrow().parser().apply(text));
    } catch (ConfigException e) {
      throw new IllegalArgumentException("setting " + name + ": " + e.getMessage(), e);
    }
  }

  private static String formatKey(@Nullable String region, String name) {
    return KEY_PREFIX + Objects.requireNonNullElse(region, CLUSTER_SCOPE) + "/" + name;
  }
}

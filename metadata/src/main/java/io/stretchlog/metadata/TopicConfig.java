package io.stretchlog.metadata;

import io.stretchlog.transport.FeatureLevel;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * A topic's settings. The getters parse text, so callers on a hot path cache their results.
 *
 * @param overrides the settings that were set explicitly, ordered by name
 */
public record TopicConfig(Map<String, String> overrides) {
  public static final TopicConfig DEFAULT = new TopicConfig(Map.of());

  public TopicConfig {
    overrides = Collections.unmodifiableMap(new TreeMap<>(overrides));
  }

  /**
   * Validates user input.
   *
   * @throws IllegalArgumentException naming a setting that is unknown or has an illegal value
   */
  public static TopicConfig parse(Map<String, String> settings) {
    Map<String, String> overrides = new TreeMap<>(settings);
    overrides.replaceAll((name, value) -> requireKey(name).normalizeValue(value));
    return new TopicConfig(overrides);
  }

  /**
   * Throws {@link IllegalArgumentException} if a setting needs a level above {@code featureLevel}.
   */
  public void checkFeatureLevel(int featureLevel) {
    overrides.forEach((name, value) -> {
      int requiredLevel = requireKey(name).getFeatureLevel(value);
      if (requiredLevel > featureLevel) {
        throw new IllegalArgumentException(
            "topic setting %s=%s needs feature level %d: run 'stretchlog upgrade finalize'"
                .formatted(name, value, requiredLevel));
      }
    });
  }

  /**
   * Throws {@link IllegalArgumentException} unless object storage allows the change from {@code
   * previous}. Compaction cannot remove a value from an object, so a tiered topic must never be
   * compacted. Release 0.2.1 stored any combination, without effect.
   */
  public void checkObjectStorage(TopicConfig previous, int featureLevel) {
    boolean isEnabled = getBoolean(TopicConfigKey.REMOTE_STORAGE_ENABLE);
    if (featureLevel < FeatureLevel.LEVEL_2) {
      if (usesObjectStorage() && !previous.usesObjectStorage()) {
        throw new IllegalArgumentException(
            "topic setting remote.storage.enable=true needs feature level 2: run 'stretchlog"
                + " upgrade finalize'");
      }
    } else if (previous.usesObjectStorage() && !isEnabled) {
      throw new IllegalArgumentException(
          "topic setting remote.storage.enable cannot be turned off: set"
              + " remote.log.copy.disable=true to stop uploads");
    }
    boolean wasIgnored =
        previous.getBoolean(TopicConfigKey.REMOTE_STORAGE_ENABLE) && previous.isCompacted();
    if (isEnabled && isCompacted() && !wasIgnored) {
      throw new IllegalArgumentException(
          "topic setting remote.storage.enable=true cannot be combined with cleanup.policy="
              + getString(TopicConfigKey.CLEANUP_POLICY));
    }
  }

  /** Returns whether the topic's records move to object storage, from feature level 2. */
  public boolean usesObjectStorage() {
    return getBoolean(TopicConfigKey.REMOTE_STORAGE_ENABLE) && !isCompacted();
  }

  private boolean isCompacted() {
    return getString(TopicConfigKey.CLEANUP_POLICY).contains("compact");
  }

  /** Returns the key named {@code name}, or throws {@link IllegalArgumentException}. */
  public static TopicConfigKey requireKey(String name) {
    TopicConfigKey key = TopicConfigKey.findByName(name);
    if (key == null) {
      throw new IllegalArgumentException(
          "topic setting "
              + name
              + " is not supported; supported settings: "
              + Arrays.stream(TopicConfigKey.values())
                  .map(TopicConfigKey::getSettingName)
                  .toList());
    }
    return key;
  }

  /** Returns the override of {@code key}, or its default. */
  public String getString(TopicConfigKey key) {
    return overrides.getOrDefault(key.getSettingName(), key.getDefaultValue());
  }

  /** Returns whether each setting that {@code values} names has that value. */
  public boolean hasValues(Map<String, String> values) {
    return values.entrySet().stream()
        .allMatch(entry -> {
          TopicConfigKey key = TopicConfigKey.findByName(entry.getKey());
          return key != null && getString(key).equals(entry.getValue());
        });
  }

  public boolean getBoolean(TopicConfigKey key) {
    return Boolean.parseBoolean(getString(key));
  }

  public long getLong(TopicConfigKey key) {
    return Long.parseLong(getString(key));
  }
}

package io.stretchlog.metadata.config;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Validated overrides of {@link Settings}.
 *
 * @param sections the text of each overridden value, by section and key
 */
public record Tuning(@JsonValue Map<String, Map<String, String>> sections) {
  public static final Tuning DEFAULTS = new Tuning(Map.of());

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public Tuning {
    Map<String, Map<String, String>> copy = new TreeMap<>();
    sections.forEach((section, values) -> {
      if (values != null) {
        values.forEach((key, text) -> checkValue(section, key, text));
        copy.put(section, Collections.unmodifiableMap(new TreeMap<>(values)));
      }
    });
    sections = Collections.unmodifiableMap(copy);
  }

  public <T> T get(Setting<T> setting) {
    return findOverride(setting).orElse(setting.defaultValue());
  }

  public <T> Optional<T> findOverride(Setting<T> setting) {
    String[] parts = setting.name().split("\\.", 2);
    String text = sections.getOrDefault(parts[0], Map.of()).get(parts[1]);
    return Optional.ofNullable(text).map(setting.parser());
  }

  public <T> Tuning with(Setting<T> setting, T value) {
    return with(setting.name(), String.valueOf(value));
  }

  /**
   * Returns a copy in which the setting {@code name}, written {@code section.key}, is {@code text}.
   */
  public Tuning with(String name, String text) {
    String[] parts = name.split("\\.", 2);
    if (parts.length != 2) {
      throw createUnknownSettingException("", name);
    }
    return withOverrides(new Tuning(Map.of(parts[0], Map.of(parts[1], text))));
  }

  public Tuning withOverrides(Tuning overrides) {
    Map<String, Map<String, String>> merged = new TreeMap<>();
    for (Tuning source : List.of(this, overrides)) {
      source.sections.forEach((section, values) ->
          merged.computeIfAbsent(section, unused -> new TreeMap<>()).putAll(values));
    }
    return new Tuning(merged);
  }

  private static void checkValue(String section, String key, @Nullable String text) {
    String name = section + "." + key;
    String keyPath = "/" + section + "/" + key;
    Setting<?> setting =
        Settings.find(name).orElseThrow(() -> createUnknownSettingException(keyPath, name));
    try {
      var unused = setting.parser().apply(Objects.requireNonNullElse(text, ""));
    } catch (ConfigException e) {
      throw new ConfigException(keyPath, "setting " + name + ": " + e.getMessage());
    }
  }

  private static ConfigException createUnknownSettingException(String keyPath, String name) {
    return new ConfigException(
        keyPath, "unknown setting '" + name + "': 'stretchlog settings' lists the settings");
  }
}

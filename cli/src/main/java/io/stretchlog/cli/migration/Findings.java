package io.stretchlog.cli.migration;

import io.stretchlog.cli.migration.Finding.Severity;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Collects findings, and merges those that differ only in the resource's name. */
final class Findings {
  private record Key(Severity severity, String resourceType, String message) {}

  private final Map<Key, Set<String>> namesByKey =
      new TreeMap<>(
          Comparator.comparing(Key::severity)
              .thenComparing(Key::resourceType)
              .thenComparing(Key::message));

  void addFinding(Severity severity, String resourceType, String resourceName, String message) {
    namesByKey
        .computeIfAbsent(new Key(severity, resourceType, message), _ -> new TreeSet<>())
        .add(resourceName);
  }

  /** Returns the findings, most severe first. */
  List<Finding> toList() {
    return namesByKey.entrySet().stream()
        .map(entry ->
            new Finding(
                entry.getKey().severity(),
                entry.getKey().message(),
                entry.getKey().resourceType(),
                List.copyOf(entry.getValue())))
        .toList();
  }
}

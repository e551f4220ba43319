package io.stretchlog.coordinator;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An index of the evicted members of a shard that may not know of their eviction: no member has
 * joined from their region in their place, and their record has not been forgotten.
 */
final class EvictedMembers {
  private final Map<String, Map<MemberKey, String>> regionsByGroupId = new HashMap<>();

  boolean isEmpty() {
    return regionsByGroupId.isEmpty();
  }

  /** An empty {@code clientRegion} removes the member. */
  void putMember(MemberKey key, String clientRegion) {
    if (clientRegion.isEmpty()) {
      regionsByGroupId.computeIfPresent(
          key.groupId(),
          (_, regions) -> regions.remove(key) != null && regions.isEmpty() ? null : regions);
    } else {
      regionsByGroupId
          .computeIfAbsent(key.groupId(), _ -> new LinkedHashMap<>())
          .put(key, clientRegion);
    }
  }

  /** Returns {@code key} if it is evicted, otherwise any such member of its group and region. */
  @Nullable MemberKey findMember(MemberKey key, String clientRegion) {
    Map<MemberKey, String> regions = regionsByGroupId.getOrDefault(key.groupId(), Map.of());
    return regions.containsKey(key)
        ? key
        : regions.entrySet().stream()
            .filter(entry -> entry.getValue().equals(clientRegion))
            .map(Map.Entry::getKey)
            .findFirst()
            .orElse(null);
  }
}

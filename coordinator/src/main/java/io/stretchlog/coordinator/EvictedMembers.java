package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.MemberRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An index of the evicted members of a shard that may still hold records of before their eviction:
 * they have not rejoined under their own id, and their record has not been forgotten. A join under
 * another id removes none, because it can be that of a new instance.
 */
final class EvictedMembers {
  private final Map<String, Map<String, MemberRecord>> membersByGroupId = new HashMap<>();

  boolean isEmpty() {
    return membersByGroupId.isEmpty();
  }

  /** A record without an evicted region removes the member. */
  void putMember(MemberRecord record) {
    if (record.getEvictedRegion().isEmpty()) {
      membersByGroupId.computeIfPresent(
          record.getGroupId(),
          (_, members) ->
              members.remove(record.getMemberId()) != null && members.isEmpty() ? null : members);
    } else {
      membersByGroupId
          .computeIfAbsent(record.getGroupId(), _ -> new LinkedHashMap<>())
          .put(record.getMemberId(), record);
    }
  }

  boolean containsGroup(String groupId) {
    return membersByGroupId.containsKey(groupId);
  }

  boolean containsMember(MemberKey key) {
    return membersByGroupId.getOrDefault(key.groupId(), Map.of()).containsKey(key.memberId());
  }

  List<MemberRecord> listMembers(String groupId, String clientRegion) {
    return membersByGroupId.getOrDefault(groupId, Map.of()).values().stream()
        .filter(member -> member.getEvictedRegion().equals(clientRegion))
        .toList();
  }
}

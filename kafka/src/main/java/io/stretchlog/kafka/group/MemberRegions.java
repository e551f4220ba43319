package io.stretchlog.kafka.group;

import io.stretchlog.kafka.group.proto.MemberRecord;
import io.stretchlog.kafka.group.proto.MemberState;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the region through which each member of a shard connects, and keeps the members of
 * impaired regions out of every group that has another member.
 *
 * <p>A classic group is persisted only when a rebalance ends, so a successor coordinator can load
 * members that have already left, and would wait a session timeout for them. Departures are
 * therefore replicated at once, and {@link #load} repeats them.
 */
final class MemberRegions {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRegions.class);

  /**
   * librdkafka waits 60 s for a response from a silent broker, and keeps its metadata meanwhile.
   */
  private static final long STALL_MILLIS = 65_000;

  private final EventLoop loop;
  private final GroupCoordinatorShard shard;
  private final ShardWriter writer;
  private final ImpairedRegions regions;
  private final RebalanceWatches watches;
  private final Consumer<CoordinatorResult<?, CoordinatorRecord>> resultWriter;
  private final Map<MemberKey, MemberRecord> members = new LinkedHashMap<>();

  /** The members that had departed at the last {@link #sweep} and have not returned since. */
  private final Set<MemberKey> expiringMembers = new LinkedHashSet<>();

  /** The members whose gateway is silent, and that have sent no heartbeat through another. */
  private final Set<MemberKey> disconnectedMembers = new LinkedHashSet<>();

  /** By group id, the region whose evicted members would still fetch from a silent broker. */
  private final Map<String, String> stalledRegions = new HashMap<>();

  private int evictedCount;

  MemberRegions(
      EventLoop loop,
      GroupCoordinatorShard shard,
      ShardWriter writer,
      Consumer<CoordinatorResult<?, CoordinatorRecord>> resultWriter,
      ImpairedRegions regions,
      RebalanceWatches watches) {
    this.regions = regions;
    this.watches = watches;
    this.loop = loop;
    this.shard = shard;
    this.writer = writer;
    this.resultWriter = resultWriter;
  }

  void load(Collection<MemberRecord> records) {
    records.forEach(record -> members.put(MemberKey.of(record), record));
    records.stream()
        .filter(MemberRegions::isPresent)
        .map(MemberRecord::getRegion)
        .forEach(regions::addRegion);
    findMembers(member -> !isPresent(member))
        .forEach((groupId, memberIds) ->
            removeFromGroup(groupId, memberIds, "departed under an earlier coordinator"));
  }

  /** Records that a valid member has sent a request through {@code region}. */
  void recordRegion(String groupId, String memberId, String region) {
    MemberKey key = new MemberKey(groupId, memberId);
    disconnectedMembers.remove(key);
    MemberRecord known = members.get(key);
    if (known == null || !isPresent(known) || !known.getRegion().equals(region)) {
      expiringMembers.remove(key);
      putMember(key, MemberState.MEMBER_STATE_PRESENT, region);
    }
  }

  /** Assigns {@code region} to the member that a join has just added under a generated id. */
  void recordRegionOfNewMembers(String groupId, String region) {
    for (String memberId : listMemberIds(groupId)) {
      if (!members.containsKey(new MemberKey(groupId, memberId))) {
        recordRegion(groupId, memberId, region);
      }
    }
  }

  void recordDeparture(String groupId, String memberId) {
    MemberKey key = new MemberKey(groupId, memberId);
    if (members.containsKey(key)) {
      putMember(key, MemberState.MEMBER_STATE_DEPARTED, "");
    }
  }

  void removeUnusedId(MemberKey key) {
    removeFromGroup(key.groupId(), List.of(key.memberId()), "its member id was not used");
    recordDeparture(key.groupId(), key.memberId());
  }

  boolean isEvictionPending() {
    return regions.isEvictionPending();
  }

  /**
   * Throws a retriable error if a member that joins through {@code region} would delay the group.
   */
  void checkJoin(String groupId, String memberId, String region) {
    MemberRecord known = members.get(new MemberKey(groupId, memberId));
    boolean mayBeStalled =
        region.equals(stalledRegions.get(groupId)) && (known == null || !isPresent(known));
    if ((mayBeStalled || regions.isExcluded(region)) && hasMemberInHealthyRegion(groupId)) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "region " + region + " is degraded; its members can join when it has recovered");
    }
  }

  /** Evicts the members of excluded regions. */
  void evictMembers() {
    if (!regions.hasExcludedRegion()) {
      return;
    }
    for (var group :
        findMembers(member -> isPresent(member) && regions.isExcluded(member.getRegion()))
            .entrySet()) {
      if (hasMemberInHealthyRegion(group.getKey())) {
        evictFromGroup(group.getKey(), group.getValue(), "their region is unreachable or degraded");
      }
    }
  }

  /**
   * Evicts the members that a silent broker of {@code region} stalls.
   *
   * @param wasGateway whether that broker was the region's gateway for this shard
   */
  void evictStalledMembers(String region, StalledMemberFinder finder, boolean wasGateway) {
    for (var group :
        findMembers(member -> isPresent(member) && member.getRegion().equals(region)).entrySet()) {
      String groupId = group.getKey();
      if (wasGateway) {
        group.getValue().forEach(id -> disconnectedMembers.add(new MemberKey(groupId, id)));
      }
      Set<String> stalledIds = finder.findStalledMemberIds(groupId);
      stalledIds.retainAll(Set.copyOf(group.getValue()));
      if (!stalledIds.isEmpty() && !stalledIds.containsAll(listMemberIds(groupId))) {
        evictFromGroup(
            groupId, List.copyOf(stalledIds), "broker " + finder.silentNodeId() + " is silent");
        stalledRegions.put(groupId, region);
        loop.scheduleMillis(STALL_MILLIS, () -> stalledRegions.remove(groupId, region));
      }
    }
  }

  /** Keeps a classic rebalance from waiting for members that cannot learn of it. */
  void evictDisconnectedMembers(String groupId) {
    List<String> memberIds =
        disconnectedMembers.stream()
            .filter(key -> key.groupId().equals(groupId))
            .map(MemberKey::memberId)
            .toList();
    if (!memberIds.isEmpty()) {
      evictFromGroup(groupId, memberIds, "their gateway is silent");
    }
  }

  /** Returns the number of evictions since the previous call. */
  int takeEvictedCount() {
    int count = evictedCount;
    evictedCount = 0;
    return count;
  }

  private void evictFromGroup(String groupId, List<String> memberIds, String reason) {
    LOG.info("Evicting {} members of group {}: {}", memberIds.size(), groupId, reason);
    evictedCount += removeFromGroup(groupId, memberIds, reason);
    memberIds.forEach(memberId -> recordDeparture(groupId, memberId));
  }

  private boolean hasMemberInHealthyRegion(String groupId) {
    return listMemberIds(groupId).stream()
        .map(memberId -> members.get(new MemberKey(groupId, memberId)))
        .anyMatch(member ->
            member != null && isPresent(member) && !regions.isExcluded(member.getRegion()));
  }

  /** Marks the members that the library has dropped as departed; the next sweep forgets them. */
  void sweep() {
    expiringMembers.forEach(key -> putMember(key, MemberState.MEMBER_STATE_FORGOTTEN, ""));
    expiringMembers.clear();
    findMembers(MemberRegions::isPresent)
        .forEach((groupId, memberIds) -> {
          memberIds.removeAll(listMemberIds(groupId));
          memberIds.forEach(memberId -> recordDeparture(groupId, memberId));
        });
    members.values().stream()
        .filter(member -> !isPresent(member))
        .map(MemberKey::of)
        .forEach(expiringMembers::add);
  }

  private static boolean isPresent(MemberRecord member) {
    return member.getState() == MemberState.MEMBER_STATE_PRESENT;
  }

  private void putMember(MemberKey key, MemberState state, String region) {
    MemberRecord record =
        MemberRecord.newBuilder()
            .setGroupId(key.groupId())
            .setMemberId(key.memberId())
            .setState(state)
            .setRegion(region)
            .build();
    if (state == MemberState.MEMBER_STATE_FORGOTTEN) {
      members.remove(key);
    } else {
      members.put(key, record);
    }
    disconnectedMembers.remove(key);
    writer.appendMember(record);
  }

  /** Returns the ids of the matching members by group id. */
  private Map<String, List<String>> findMembers(Predicate<MemberRecord> filter) {
    Map<String, List<String>> memberIdsByGroupId = new LinkedHashMap<>();
    for (MemberRecord member : members.values()) {
      if (filter.test(member)) {
        memberIdsByGroupId
            .computeIfAbsent(member.getGroupId(), unused -> new ArrayList<>())
            .add(member.getMemberId());
      }
    }
    return memberIdsByGroupId;
  }

  /**
   * Returns the members of a group of either protocol; a description of the other type has none.
   */
  Set<String> listMemberIds(String groupId) {
    Set<String> memberIds = new LinkedHashSet<>();
    shard
        .describeGroups(ClientContext.INTERNAL, List.of(groupId), ShardRuntime.LATEST_STATE)
        .getFirst()
        .members()
        .forEach(member -> memberIds.add(member.memberId()));
    shard
        .consumerGroupDescribe(List.of(groupId), ShardRuntime.LATEST_STATE)
        .getFirst()
        .members()
        .forEach(member -> memberIds.add(member.memberId()));
    return memberIds;
  }

  /** Removes members of either protocol, and returns how many of them the group had. */
  private int removeFromGroup(String groupId, List<String> memberIds, String reason) {
    LeaveGroupRequestData request = new LeaveGroupRequestData().setGroupId(groupId);
    memberIds.forEach(memberId ->
        request.members().add(new MemberIdentity().setMemberId(memberId).setReason(reason)));
    CoordinatorResult<LeaveGroupResponseData, CoordinatorRecord> result;
    try {
      result = shard.classicGroupLeave(ClientContext.INTERNAL, request);
    } catch (UnknownMemberIdException groupNotFound) {
      return 0;
    }
    resultWriter.accept(result);
    watches.notifyGroupChanged(groupId);
    return (int)
        result.response().members().stream()
            .filter(member -> member.errorCode() == Errors.NONE.code())
            .count();
  }
}

package io.stretchlog.coordinator;

import io.stretchlog.coordinator.ImpairedRegions.Rank;
import io.stretchlog.coordinator.proto.BackgroundJoin;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.MemberState;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData.MemberIdentity;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the region through which each member of a shard connects, and keeps a member of an
 * impaired region out of its group while members with a better {@link Rank} can take over.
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

  private static final int DEFAULT_SESSION_TIMEOUT_MILLIS = 45_000;

  private final EventLoop loop;
  private final ClusterClock clock;
  private final GroupCoordinatorShard shard;
  private final ShardWriter writer;
  private final ImpairedRegions regions;
  private final RebalanceWatches watches;
  private final StoredMembers storedMembers;
  private final EvictedMembers evictedMembers;
  private final MemberFencer fencer;
  private final StartOffsets startOffsets;
  private final Consumer<CoordinatorResult<?, CoordinatorRecord>> resultWriter;
  private final Map<MemberKey, MemberRecord> members = new LinkedHashMap<>();
  private final RefusedProducers refusals = new RefusedProducers();

  /** The members that had departed at the last {@link #sweep} and have not returned since. */
  private final Set<MemberKey> expiringMembers = new LinkedHashSet<>();

  /** The evicted members whose region was still impaired at the last {@link #sweep}. */
  private final Set<MemberKey> excludedMembers = new HashSet<>();

  /** The members whose gateway is silent, and that have sent no heartbeat through another. */
  private final Set<MemberKey> disconnectedMembers = new LinkedHashSet<>();

  /** By group id, the region whose evicted members would still fetch from a silent broker. */
  private final Map<String, String> stalledRegions = new HashMap<>();

  /** The present members whose gateway is outside their client's region. */
  private final Map<MemberKey, MemberSilence> movedMembers = new HashMap<>();

  /** The last join of each present classic member, which is stored only when a rebalance ends. */
  private final Map<MemberKey, Supplier<TopicSubscription>> joinedSubscriptions = new HashMap<>();

  private int evictedCount;

  MemberRegions(
      EventLoop loop,
      ClusterClock clock,
      GroupCoordinatorShard shard,
      ShardWriter writer,
      Consumer<CoordinatorResult<?, CoordinatorRecord>> resultWriter,
      ImpairedRegions regions,
      RebalanceWatches watches,
      StoredMembers storedMembers,
      EvictedMembers evictedMembers,
      MemberFencer fencer,
      StartOffsets startOffsets) {
    this.startOffsets = startOffsets;
    this.evictedMembers = evictedMembers;
    this.fencer = fencer;
    this.storedMembers = storedMembers;
    this.regions = regions;
    this.watches = watches;
    this.loop = loop;
    this.clock = clock;
    this.shard = shard;
    this.writer = writer;
    this.resultWriter = resultWriter;
  }

  void load(Collection<MemberRecord> records) {
    records.forEach(this::applyRecord);
    findMembers(member -> !isPresent(member))
        .forEach((groupId, memberIds) ->
            removeFromGroup(groupId, memberIds, "departed under an earlier coordinator"));
  }

  /** Records the regions of a valid member's request. */
  void recordRegion(String groupId, String memberId, ShardCall call) {
    MemberKey key = new MemberKey(groupId, memberId);
    disconnectedMembers.remove(key);
    String region = call.getGatewayRegion();
    String clientRegion = call.getRequest().getClientRegion();
    MemberRecord known = findPresentMember(key);
    MemberRecord.Builder builder =
        known == null ? createRecord(key, MemberState.MEMBER_STATE_PRESENT) : known.toBuilder();
    if (known == null
        && (evictedMembers.containsMember(key)
            || !evictedMembers.listMembers(groupId, clientRegion).isEmpty())) {
      RejoinFence.markMember(builder, call.getRequest().getBackgroundJoin(), clock.getTimeMillis());
    }
    if (call.getRequest().getBackgroundJoin() != BackgroundJoin.BACKGROUND_JOIN_NEVER
        || call.getRequest().getApiKey() == ApiKeys.CONSUMER_GROUP_HEARTBEAT.id) {
      builder.setMayJoinInBackground(true);
    }
    MemberRecord record =
        builder
            .setRegion(region)
            .setClientRegion(clientRegion.equals(region) ? "" : clientRegion)
            .setMaySkipRecordsInRebalance(call.getRequest().getMaySkipRecordsInRebalance())
            .build();
    if (!Objects.equals(record, members.get(key))) {
      expiringMembers.remove(key);
      putMember(record);
    }
    recordActivity(groupId, memberId, call);
  }

  /** Records the producer that {@link MemberFencer} fences before the member's eviction. */
  void recordTransaction(MemberKey key, String transactionalId, long number) {
    MemberRecord known = findPresentMember(key);
    if (known != null) {
      putMember(MemberFencer.addProducer(known, transactionalId, number));
    }
  }

  /**
   * Records a TxnOffsetCommit without a member id, whose producer no eviction could fence. Throws
   * UNKNOWN_MEMBER_ID if it may belong to a member that was evicted before the first such request.
   */
  void admitAnonymousProducer(
      String groupId, String clientRegion, String transactionalId, long transactionNumber) {
    for (MemberRecord member : listPresentMembers(groupId)) {
      if (!member.getHasAnonymousProducer()) {
        putMember(member.toBuilder().setHasAnonymousProducer(true).build());
      }
    }
    if (!evictedMembers.listMembers(groupId, clientRegion).stream()
            .allMatch(MemberRecord::getIsReplaced)
        && !refusals.hasRejoined(groupId, clientRegion, transactionalId, transactionNumber)) {
      refusals.recordRefusal(groupId, clientRegion, transactionalId, transactionNumber);
      throw Errors.UNKNOWN_MEMBER_ID.exception(
          "an evicted member of region " + clientRegion + " has not rejoined");
    }
  }

  /**
   * Records a request that names a member; an evicted one learns of its eviction from the error.
   */
  void recordReturn(String groupId, String memberId) {
    MemberRecord known = members.get(new MemberKey(groupId, memberId));
    if (known != null && !known.getEvictedRegion().isEmpty() && !known.getHasReturned()) {
      putMember(known.toBuilder().setHasReturned(true).build());
    }
  }

  void recordOffsetFetch(MemberKey key) {
    MemberRecord known = findPresentMember(key);
    if (known != null && known.hasRejoin() && !known.getRejoin().getHasFetchedOffsets()) {
      MemberRecord.Builder next = known.toBuilder();
      next.getRejoinBuilder().setHasFetchedOffsets(true);
      putMember(next.build());
    }
  }

  void recordCommitWithoutTransaction(MemberKey key) {
    MemberRecord known = findPresentMember(key);
    if (known != null && !known.getCommitsWithoutTransaction()) {
      putMember(known.toBuilder().setCommitsWithoutTransaction(true).build());
    }
  }

  void recordActivity(String groupId, String memberId, ShardCall call) {
    MemberSilence silence = movedMembers.get(new MemberKey(groupId, memberId));
    if (silence != null) {
      silence.recordCall(call);
    }
  }

  /**
   * Records an accepted classic join; {@code memberId} is empty if the library has generated it.
   */
  void recordJoin(
      String groupId, String memberId, ShardCall call, Supplier<TopicSubscription> subscription) {
    List<String> memberIds =
        memberId.isEmpty()
            ? listMemberIds(groupId).stream()
                .filter(id -> !members.containsKey(new MemberKey(groupId, id)))
                .toList()
            : List.of(memberId);
    for (String id : memberIds) {
      recordRegion(groupId, id, call);
      if (joinedSubscriptions.put(new MemberKey(groupId, id), subscription) == null) {
        refusals.recordJoin(groupId, call.getRequest().getClientRegion());
        evictedMembers.listMembers(groupId, call.getRequest().getClientRegion()).stream()
            .filter(evicted -> evicted.getHasReturned() && !evicted.getIsReplaced())
            .findFirst()
            .ifPresent(evicted -> putMember(evicted.toBuilder().setIsReplaced(true).build()));
      }
    }
  }

  void recordDeparture(String groupId, String memberId) {
    MemberKey key = new MemberKey(groupId, memberId);
    if (!evictedMembers.containsMember(key)
        && (members.containsKey(key) || storedMembers.findClassicMember(key) != null)) {
      putMember(createRecord(key, MemberState.MEMBER_STATE_DEPARTED).build());
    }
  }

  /** Returns false if the id is kept, because its removal would start a harmful rebalance. */
  boolean removeUnusedId(MemberKey key) {
    if (maySkipRecordsInRebalance(key.groupId())) {
      return false;
    }
    removeFromGroup(key.groupId(), List.of(key.memberId()), "its member id was not used");
    recordDeparture(key.groupId(), key.memberId());
    return true;
  }

  boolean isEvictionPending() {
    return regions.isEvictionPending();
  }

  /**
   * Throws a retriable error if a member that joins through {@code region} would delay the group.
   */
  void checkJoin(
      String groupId, String memberId, String region, Supplier<TopicSubscription> subscription) {
    MemberRecord known = members.get(new MemberKey(groupId, memberId));
    boolean mayBeStalled =
        region.equals(stalledRegions.get(groupId)) && (known == null || !isPresent(known));
    Rank rank =
        mayBeStalled && !regions.isExcluded(region) ? Rank.DEGRADED : regions.getRank(region);
    if (rank != Rank.HEALTHY
        && createTakeoverTest(groupId, rank, Set.of(memberId)).test(subscription)
        && startOffsets.mayHaveKnownPositions(groupId)) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "region " + region + " is degraded; its members can join when it has recovered");
    }
  }

  /** Evicts the members of impaired regions. Runs once per tick. */
  void evictMembers() {
    movedMembers.values().forEach(MemberSilence::countTick);
    if (!regions.hasExcludedRegion()) {
      return;
    }
    findMembers(member -> isPresent(member) && getRank(member) == Rank.UNREACHABLE)
        .forEach((groupId, memberIds) ->
            evictIfReplaceable(
                groupId,
                () -> listMembersWithRank(groupId, memberIds, Rank.UNREACHABLE),
                Rank.UNREACHABLE,
                "their region is unreachable",
                () -> {}));
    findMembers(member -> isPresent(member) && getRank(member) == Rank.DEGRADED)
        .forEach((groupId, memberIds) -> {
          // A member that has only received its id has no subscription yet, and its join is
          // checked.
          memberIds.retainAll(listMemberIds(groupId));
          evictIfReplaceable(
              groupId,
              () -> listMembersWithRank(groupId, memberIds, Rank.DEGRADED),
              Rank.DEGRADED,
              "their region is degraded",
              () -> {});
        });
  }

  /** Returns those of {@code memberIds} that are present and have {@code rank} or a worse one. */
  private List<String> listMembersWithRank(String groupId, List<String> memberIds, Rank rank) {
    return memberIds.stream()
        .filter(id -> {
          MemberRecord member = findPresentMember(new MemberKey(groupId, id));
          return member != null && getRank(member).compareTo(rank) >= 0;
        })
        .toList();
  }

  /**
   * Evicts the members that a silent broker of {@code region} stalls.
   *
   * @param wasGateway whether that broker was the region's gateway for this shard
   * @param hasReturned whether that broker has answered again since this call
   */
  void evictStalledMembers(
      String region, StalledMemberFinder finder, boolean wasGateway, BooleanSupplier hasReturned) {
    for (var group :
        findMembers(member -> isPresent(member) && member.getRegion().equals(region)).entrySet()) {
      String groupId = group.getKey();
      if (wasGateway) {
        group.getValue().forEach(id -> disconnectedMembers.add(new MemberKey(groupId, id)));
      }
      Set<String> stalledIds = finder.findStalledMemberIds(groupId);
      stalledIds.retainAll(Set.copyOf(group.getValue()));
      if (!stalledIds.isEmpty()) {
        evictIfReplaceable(
            groupId,
            () -> hasReturned.getAsBoolean() ? List.of() : List.copyOf(stalledIds),
            Rank.DEGRADED,
            "broker " + finder.silentNodeId() + " is silent",
            () -> {
              stalledRegions.put(groupId, region);
              loop.scheduleMillis(STALL_MILLIS, () -> stalledRegions.remove(groupId, region));
            });
      }
    }
  }

  List<MemberKey> listRegionMembers(String region) {
    return members.values().stream()
        .filter(member -> isPresent(member) && member.getRegion().equals(region))
        .map(MemberKey::of)
        .toList();
  }

  /** Keeps a classic rebalance from waiting for members that cannot learn of it. */
  void evictDisconnectedMembers(String groupId) {
    evictFromGroup(
        groupId, () -> listDisconnectedMembers(groupId), "their gateway is silent", () -> {});
  }

  private List<String> listDisconnectedMembers(String groupId) {
    return disconnectedMembers.stream()
        .filter(key -> key.groupId().equals(groupId))
        .map(MemberKey::memberId)
        .toList();
  }

  /** Returns the number of evictions since the previous call. */
  int takeEvictedCount() {
    int count = evictedCount;
    evictedCount = 0;
    return count;
  }

  /**
   * Returns whether members may be removed before their session timeout, which needs a fence for
   * each of their writers. See journal/consumer-takeover.md.
   */
  private boolean isEvictionSafe(String groupId) {
    List<MemberRecord> present = listPresentMembers(groupId);
    if (storedMembers.isConnectGroup(groupId)
        || present.stream()
            .anyMatch(member ->
                member.getMaySkipRecordsInRebalance() || member.getHasAnonymousProducer())) {
      return false;
    }
    boolean hasTransactions =
        present.stream().anyMatch(member -> !member.getTransactionalId().isEmpty());
    boolean hasPlainCommits = present.stream().anyMatch(MemberRecord::getCommitsWithoutTransaction);
    if (storedMembers.isStreamsGroup(groupId)) {
      // Without transactions, an evicted instance writes its changelogs over its successor's.
      return hasTransactions && !hasPlainCommits;
    }
    // No generation fences the transactions of such a member, and its first may be under way.
    return present.stream().noneMatch(MemberRecord::getMayJoinInBackground)
        || (!hasTransactions && (hasPlainCommits || startOffsets.hasOnlyPlainCommits(groupId)));
  }

  /**
   * The remaining members skip records too: see journal/bugs/batch-consume-skips-at-eviction.md.
   */
  private boolean maySkipRecordsInRebalance(String groupId) {
    return listPresentMembers(groupId).stream()
        .anyMatch(MemberRecord::getMaySkipRecordsInRebalance);
  }

  private List<MemberRecord> listPresentMembers(String groupId) {
    return listMemberIds(groupId).stream()
        .map(memberId -> findPresentMember(new MemberKey(groupId, memberId)))
        .filter(Objects::nonNull)
        .toList();
  }

  @Nullable MemberRecord findPresentMember(MemberKey key) {
    MemberRecord member = members.get(key);
    return member != null && isPresent(member) ? member : null;
  }

  /** Calls {@code selector} again after the offsets' lookups, during which a fault can end. */
  private void evictFromGroup(
      String groupId, Supplier<List<String>> selector, String reason, Runnable onStart) {
    if (selector.get().isEmpty() || !isEvictionSafe(groupId)) {
      return;
    }
    startOffsets.runWithValidOffsets(
        groupId,
        () -> {
          List<String> memberIds = selector.get();
          if (!memberIds.isEmpty()
              && isEvictionSafe(groupId)
              && fenceMembers(groupId, memberIds, reason)) {
            onStart.run();
          }
        });
  }

  /** Returns false, and evicts nobody, if one of the members has a writer that is unknown. */
  private boolean fenceMembers(String groupId, List<String> memberIds, String reason) {
    boolean isStreams = storedMembers.isStreamsGroup(groupId);
    List<MemberRecord> groupMembers = isStreams ? listPresentMembers(groupId) : List.of();
    List<MemberRecord> candidates = new ArrayList<>();
    for (String memberId : memberIds) {
      MemberKey key = new MemberKey(groupId, memberId);
      MemberRecord member = findPresentMember(key);
      if (member == null) {
        continue;
      }
      // A member that no stored generation has cannot have tasks.
      if (isStreams && storedMembers.findClassicMember(key) != null) {
        String id = new StreamsProducers(storedMembers).findTransactionalId(member, groupMembers);
        if (id == null) {
          return false;
        }
        member = MemberFencer.addProducer(member, id, MemberFencer.ANY_INSTANCE);
      }
      candidates.add(member);
    }
    fencer.fenceMembers(
        candidates, isStreams, fencedIds -> evictFencedMembers(groupId, fencedIds, reason));
    return true;
  }

  private void evictFencedMembers(String groupId, List<String> memberIds, String reason) {
    LOG.info("Evicting {} members of group {}: {}", memberIds.size(), groupId, reason);
    startOffsets.recordEviction(groupId);
    refusals.removeGroup(groupId);
    List<MemberRecord> departures =
        memberIds.stream()
            .map(memberId -> findPresentMember(new MemberKey(groupId, memberId)))
            .filter(Objects::nonNull)
            .map(member ->
                createRecord(MemberKey.of(member), MemberState.MEMBER_STATE_DEPARTED)
                    .setEvictedRegion(
                        member.getClientRegion().isEmpty()
                            ? member.getRegion()
                            : member.getClientRegion())
                    .build())
            .toList();
    // Before the removal, which would otherwise convert a mixed group to the classic protocol.
    departures.forEach(evictedMembers::putMember);
    evictedCount += removeFromGroup(groupId, memberIds, reason);
    departures.forEach(this::putMember);
  }

  /**
   * Evicts those of {@code candidates} from which others can take over, and runs {@code onStart} if
   * there are any.
   */
  private void evictIfReplaceable(
      String groupId,
      Supplier<List<String>> candidates,
      Rank rank,
      String reason,
      Runnable onStart) {
    evictFromGroup(
        groupId, () -> listReplaceableMembers(groupId, candidates.get(), rank), reason, onStart);
  }

  private List<String> listReplaceableMembers(String groupId, List<String> memberIds, Rank rank) {
    var takeoverTest = createTakeoverTest(groupId, rank, new HashSet<>(memberIds));
    return memberIds.stream()
        .filter(id -> takeoverTest.test(() -> getSubscription(new MemberKey(groupId, id))))
        .toList();
  }

  /**
   * Returns a test of whether the group's members other than {@code ignoredIds} can take over from
   * one with {@code rank} and a given subscription. Eviction and admission share it, or they would
   * alternate. A degraded member still reads, so better ones must subscribe to all its topics. An
   * unreachable one cannot commit, and would only hold up rebalances.
   */
  private Predicate<Supplier<TopicSubscription>> createTakeoverTest(
      String groupId, Rank rank, Set<String> ignoredIds) {
    if (!isEvictionSafe(groupId)) {
      return _ -> false;
    }
    List<MemberKey> successors =
        listMemberIds(groupId).stream()
            .filter(id -> !ignoredIds.contains(id))
            .map(id -> new MemberKey(groupId, id))
            .filter(key -> {
              MemberRecord member = members.get(key);
              return member != null && isPresent(member) && getRank(member).compareTo(rank) < 0;
            })
            .toList();
    if (successors.isEmpty() || rank == Rank.UNREACHABLE) {
      return _ -> !successors.isEmpty();
    }
    TopicSubscription merged =
        TopicSubscription.mergeAll(successors.stream().map(this::getSubscription).toList());
    return subscription -> merged.covers(subscription.get());
  }

  /**
   * A member of an impaired region can work through another region's gateway, until it goes silent.
   */
  private Rank getRank(MemberRecord member) {
    if (!member.getClientRegion().isEmpty() && regions.isExcluded(member.getClientRegion())) {
      MemberKey key = MemberKey.of(member);
      var stored = storedMembers.findClassicMember(key);
      int sessionTimeoutMillis =
          stored == null ? DEFAULT_SESSION_TIMEOUT_MILLIS : stored.sessionTimeout();
      if (Objects.requireNonNull(movedMembers.get(key)).isSilent(sessionTimeoutMillis)) {
        return Rank.UNREACHABLE;
      }
    }
    return regions.getRank(member.getRegion());
  }

  private TopicSubscription getSubscription(MemberKey key) {
    Supplier<TopicSubscription> joined = joinedSubscriptions.get(key);
    return joined != null ? joined.get() : storedMembers.getSubscription(key);
  }

  /**
   * Marks the members that the library has dropped as departed. The next sweep forgets them, unless
   * the stored group still has them, or their region has kept them from rejoining.
   */
  void sweep() {
    expiringMembers.stream()
        .filter(key -> storedMembers.findClassicMember(key) == null)
        .forEach(this::expireMember);
    expiringMembers.clear();
    excludedMembers.clear();
    findMembers(MemberRegions::isPresent)
        .forEach((groupId, memberIds) -> {
          memberIds.removeAll(listMemberIds(groupId));
          memberIds.forEach(memberId -> recordDeparture(groupId, memberId));
        });
    members.values().stream()
        .filter(member -> !isPresent(member))
        .map(MemberKey::of)
        .forEach(expiringMembers::add);
    members.values().stream()
        .filter(member -> !member.getEvictedRegion().isEmpty())
        .filter(member -> regions.isExcluded(member.getEvictedRegion()))
        .map(MemberKey::of)
        .forEach(excludedMembers::add);
  }

  private void expireMember(MemberKey key) {
    MemberRecord member = members.get(key);
    if (member == null || !excludedMembers.contains(key)) {
      putMember(createRecord(key, MemberState.MEMBER_STATE_FORGOTTEN).build());
    } else if (!member.getIsReplaced()) {
      // The record stays for RejoinFence, but no longer refuses offsets without a member id.
      putMember(member.toBuilder().setIsReplaced(true).build());
    }
  }

  private static boolean isPresent(MemberRecord member) {
    return member.getState() == MemberState.MEMBER_STATE_PRESENT;
  }

  private static MemberRecord.Builder createRecord(MemberKey key, MemberState state) {
    return MemberRecord.newBuilder()
        .setGroupId(key.groupId())
        .setMemberId(key.memberId())
        .setState(state);
  }

  private void putMember(MemberRecord record) {
    applyRecord(record);
    writer.appendMember(record);
  }

  private void applyRecord(MemberRecord record) {
    MemberKey key = MemberKey.of(record);
    if (record.getState() == MemberState.MEMBER_STATE_FORGOTTEN) {
      members.remove(key);
    } else {
      members.put(key, record);
    }
    disconnectedMembers.remove(key);
    evictedMembers.putMember(record);
    if (!evictedMembers.containsGroup(key.groupId())) {
      refusals.removeGroup(key.groupId());
    }
    if (isPresent(record)) {
      regions.addRegion(record.getRegion());
    } else {
      joinedSubscriptions.remove(key);
    }
    if (record.getClientRegion().isEmpty()) {
      movedMembers.remove(key);
    } else {
      regions.addRegion(record.getClientRegion());
      movedMembers.computeIfAbsent(key, _ -> new MemberSilence());
    }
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

package io.stretchlog.coordinator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataKey;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupTargetAssignmentMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.jspecify.annotations.Nullable;

/** The members that a shard's records describe, which the library has no accessors for. */
final class StoredMembers {
  private static final String STREAMS_PROTOCOL_NAME = "stream";
  private static final String CONNECT_PROTOCOL_TYPE = "connect";

  private static final class GroupEntry {
    @Nullable String classicProtocolType;
    @Nullable String classicProtocolName;
    int classicGeneration;
    final Map<String, GroupMetadataValue.MemberMetadata> classicMembers = new HashMap<>();

    /** Includes the classic members of a group that uses the consumer protocol. */
    final Map<String, ConsumerGroupMemberMetadataValue> consumerMembers = new HashMap<>();

    final Map<String, List<String>> topicsByRegex = new HashMap<>();

    List<String> parseTopics(GroupMetadataValue.MemberMetadata member) {
      return List.copyOf(
          TopicSubscription.parseMetadata(classicProtocolType, member.subscription()).topics());
    }

    /** Apache Kafka converts such a group at once, but an eviction prevents that. */
    boolean hasLostConsumerProtocolMembers() {
      return !consumerMembers.isEmpty()
          && consumerMembers.values().stream()
              .allMatch(member -> member.classicMemberMetadata() != null);
    }

    /** Is lazy, so that a search ends at the first subscriber. */
    Iterator<List<String>> listTopics() {
      return Stream.concat(
              Stream.concat(
                  topicsByRegex.values().stream(),
                  consumerMembers.values().stream()
                      .map(ConsumerGroupMemberMetadataValue::subscribedTopicNames)),
              classicMembers.values().stream().map(this::parseTopics))
          .iterator();
    }
  }

  private final Map<String, GroupEntry> groups = new HashMap<>();

  /** By the id of a group of the consumer protocol. Unlike its entry, they outlast its members. */
  private final Map<String, Integer> groupEpochs = new HashMap<>();

  private final Map<String, Integer> assignmentEpochs = new HashMap<>();

  /** The groups of {@link #needsClassicJoin} whose topics may have changed since a join. */
  private final Set<String> outdatedGroupIds = new HashSet<>();

  /** Gets the id of each group whose members or assignment a record may have changed. */
  private final Consumer<String> changeListener;

  StoredMembers(Consumer<String> changeListener) {
    this.changeListener = changeListener;
  }

  /**
   * Applies {@code records}, and returns by group id the topics that have lost their last
   * subscriber.
   */
  Map<String, Set<String>> applyRecords(List<CoordinatorRecord> records) {
    Map<String, Set<String>> topicsByGroupId = new LinkedHashMap<>();
    records.forEach(record -> applyRecord(record, topicsByGroupId));
    topicsByGroupId.forEach((groupId, topics) -> {
      GroupEntry group = getGroup(groupId);
      for (var subscriptions = group.listTopics(); !topics.isEmpty() && subscriptions.hasNext(); ) {
        subscriptions.next().forEach(topics::remove);
      }
      if (group.classicMembers.isEmpty()
          && group.consumerMembers.isEmpty()
          && group.topicsByRegex.isEmpty()) {
        groups.remove(groupId);
        outdatedGroupIds.remove(groupId);
      }
    });
    topicsByGroupId.keySet().forEach(changeListener);
    topicsByGroupId.values().removeIf(Set::isEmpty);
    return topicsByGroupId;
  }

  /** Returns a member of a classic group as of the group's last completed rebalance, or null. */
  GroupMetadataValue.@Nullable MemberMetadata findClassicMember(MemberKey key) {
    GroupEntry group = groups.get(key.groupId());
    return group == null ? null : group.classicMembers.get(key.memberId());
  }

  /** Returns whether the assignor of Kafka Streams has given the group's members their tasks. */
  boolean isStreamsGroup(String groupId) {
    GroupEntry group = groups.get(groupId);
    return group != null && STREAMS_PROTOCOL_NAME.equals(group.classicProtocolName);
  }

  boolean hasMembers(String groupId) {
    return groups.containsKey(groupId);
  }

  /** Returns the epoch of the group's target assignment, or its last completed generation. */
  int getAssignmentEpoch(String groupId) {
    GroupEntry group = groups.get(groupId);
    return group == null || group.classicMembers.isEmpty()
        ? assignmentEpochs.getOrDefault(groupId, 0)
        : group.classicGeneration;
  }

  /** Returns the partitions of a classic group's last completed generation. */
  List<TopicPartition> listClassicPartitions(String groupId) {
    GroupEntry group = groups.get(groupId);
    return group == null || !ConsumerProtocol.PROTOCOL_TYPE.equals(group.classicProtocolType)
        ? List.of()
        : group.classicMembers.values().stream()
            .flatMap(member -> GroupMember.parseAssignment(member.assignment()).stream())
            .toList();
  }

  boolean isConnectGroup(String groupId) {
    GroupEntry group = groups.get(groupId);
    return group != null && CONNECT_PROTOCOL_TYPE.equals(group.classicProtocolType);
  }

  /**
   * Returns whether a group of the consumer protocol needs a new assignment, and has only classic
   * members. The library computes one for their joins, but not for their heartbeats.
   */
  boolean needsClassicJoin(String groupId) {
    GroupEntry group = groups.get(groupId);
    return group != null
        && (groupEpochs.getOrDefault(groupId, 0) > assignmentEpochs.getOrDefault(groupId, 0)
            || outdatedGroupIds.contains(groupId))
        && group.hasLostConsumerProtocolMembers();
  }

  /** Such a group has no leader that would rejoin for a change of its topics. */
  void recordTopicChanges(Predicate<String> isChanged) {
    groups.forEach((groupId, group) -> {
      if (group.hasLostConsumerProtocolMembers()
          && group.consumerMembers.values().stream()
              .anyMatch(member -> member.subscribedTopicNames().stream().anyMatch(isChanged))) {
        outdatedGroupIds.add(groupId);
      }
    });
  }

  void recordClassicJoin(String groupId) {
    outdatedGroupIds.remove(groupId);
  }

  /** Returns the stored member id of a classic group's static member, or null. */
  @Nullable String findStaticMemberId(String groupId, String instanceId) {
    GroupEntry group = groups.get(groupId);
    return group == null
        ? null
        : group.classicMembers.values().stream()
            .filter(member -> instanceId.equals(member.groupInstanceId()))
            .map(GroupMetadataValue.MemberMetadata::memberId)
            .findFirst()
            .orElse(null);
  }

  TopicSubscription getSubscription(MemberKey key) {
    GroupEntry group = groups.get(key.groupId());
    if (group == null) {
      return TopicSubscription.UNKNOWN;
    }
    var classicMember = group.classicMembers.get(key.memberId());
    if (classicMember != null) {
      return TopicSubscription.parseMetadata(
          group.classicProtocolType, classicMember.subscription());
    }
    var member = group.consumerMembers.get(key.memberId());
    if (member == null) {
      return TopicSubscription.UNKNOWN;
    }
    String regex = Objects.requireNonNullElse(member.subscribedTopicRegex(), "");
    return TopicSubscription.of(
        member.subscribedTopicNames(), regex, group.topicsByRegex.getOrDefault(regex, List.of()));
  }

  /** Returns the regular expressions of the group's members other than {@code key}. */
  Set<String> listOtherRegexes(MemberKey key) {
    Set<String> regexes = new HashSet<>();
    GroupEntry group = groups.get(key.groupId());
    if (group != null) {
      group.consumerMembers.forEach((memberId, member) -> {
        String regex = member.subscribedTopicRegex();
        if (regex != null && !regex.isEmpty() && !memberId.equals(key.memberId())) {
          regexes.add(regex);
        }
      });
    }
    return regexes;
  }

  /**
   * Adds the topics of what {@code record} replaces to its group's entry in {@code replacedTopics}.
   */
  private void applyRecord(CoordinatorRecord record, Map<String, Set<String>> replacedTopics) {
    ApiMessage value = record.value() == null ? null : record.value().message();
    if (record.key() instanceof GroupMetadataKey key) {
      GroupEntry group = getGroup(key.group());
      Set<String> topics = replacedTopics.computeIfAbsent(key.group(), _ -> new HashSet<>());
      group.classicMembers.values().forEach(member -> topics.addAll(group.parseTopics(member)));
      group.classicMembers.clear();
      if (value instanceof GroupMetadataValue metadata) {
        group.classicProtocolType = metadata.protocolType();
        group.classicProtocolName = metadata.protocol();
        group.classicGeneration = metadata.generation();
        metadata.members().forEach(member -> group.classicMembers.put(member.memberId(), member));
      }
    } else if (record.key() instanceof ConsumerGroupMetadataKey key) {
      groupEpochs.compute(
          key.groupId(),
          (_, _) -> value instanceof ConsumerGroupMetadataValue group ? group.epoch() : null);
    } else if (record.key() instanceof ConsumerGroupTargetAssignmentMetadataKey key) {
      assignmentEpochs.compute(
          key.groupId(),
          (_, _) ->
              value instanceof ConsumerGroupTargetAssignmentMetadataValue assignment
                  ? assignment.assignmentEpoch()
                  : null);
      replacedTopics.computeIfAbsent(key.groupId(), _ -> new HashSet<>());
    } else if (record.key() instanceof ConsumerGroupMemberMetadataKey key) {
      var members = getGroup(key.groupId()).consumerMembers;
      var previous =
          value instanceof ConsumerGroupMemberMetadataValue member
              ? members.put(key.memberId(), member)
              : members.remove(key.memberId());
      replacedTopics
          .computeIfAbsent(key.groupId(), _ -> new HashSet<>())
          .addAll(previous == null ? List.of() : previous.subscribedTopicNames());
    } else if (record.key() instanceof ConsumerGroupRegularExpressionKey key) {
      var topicsByRegex = getGroup(key.groupId()).topicsByRegex;
      List<String> previous =
          value instanceof ConsumerGroupRegularExpressionValue resolution
              ? topicsByRegex.put(key.regularExpression(), resolution.topics())
              : topicsByRegex.remove(key.regularExpression());
      replacedTopics
          .computeIfAbsent(key.groupId(), _ -> new HashSet<>())
          .addAll(previous == null ? List.of() : previous);
    }
  }

  private GroupEntry getGroup(String groupId) {
    return groups.computeIfAbsent(groupId, _ -> new GroupEntry());
  }
}

package io.stretchlog.controller.inspection;

import io.stretchlog.admin.GroupInfo;
import io.stretchlog.admin.GroupInfo.PartitionLag;
import io.stretchlog.admin.GroupList;
import io.stretchlog.admin.GroupList.Summary;
import io.stretchlog.controller.inspection.BrokerQueries.Answer;
import io.stretchlog.controller.inspection.BrokerQueries.Query;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes consumer lag from the coordinators' committed offsets and the leaders' logs. */
public final class LagSurvey {
  private static final long GROUP_TIMEOUT_MILLIS = 1_000;
  private static final int REUSE_TO_DURATION_RATIO = 10;

  /** Every scrape and status page gets a copy of the listing. */
  private static final int MAX_LISTING_JSON_BYTES = 8 << 20;

  private static final int SUMMARY_JSON_BYTES = 130;
  private static final int ESCAPED_CHARACTER_BYTES = 6;

  private record Findings(
      MetadataImage image,
      int unavailableShardCount,
      int omittedGroupCount,
      Collection<Inspection.Group> groups,
      Map<Long, Inspection.Log> logs) {}

  private final EventLoop loop;
  private final MetadataSource metadata;
  private final BrokerQueries brokers;
  private final SharedSurvey<GroupList> listing;

  public LagSurvey(EventLoop loop, MetadataSource metadata, BrokerQueries brokers) {
    this.loop = loop;
    this.metadata = metadata;
    this.brokers = brokers;
    listing =
        new SharedSurvey<>(
            loop,
            REUSE_TO_DURATION_RATIO,
            callback -> surveyGroups(null, findings -> callback.accept(summarizeGroups(findings))));
  }

  public void listGroups(Consumer<GroupList> callback) {
    listing.requestResult(callback);
  }

  public void describeGroup(
      String name, Consumer<GroupInfo> onSuccess, Consumer<ControllerResult> onFailure) {
    surveyGroups(
        name,
        findings -> {
          if (findings.unavailableShardCount() > 0) {
            onFailure.accept(
                new ControllerResult(
                    ControllerError.UNAVAILABLE,
                    "the coordinator of group '" + name + "' did not answer"));
          } else if (findings.groups().isEmpty()) {
            onFailure.accept(
                new ControllerResult(
                    ControllerError.NOT_FOUND, "group '" + name + "' does not exist"));
          } else {
            onSuccess.accept(computeLag(findings.groups().iterator().next(), findings));
          }
        });
  }

  /** Asks every replica of a shard, because the reported leader can be outdated. */
  private void surveyGroups(@Nullable String name, Consumer<Findings> callback) {
    MetadataImage image = metadata.getImage();
    Topic offsetsTopic = image.findTopic(Topic.CONSUMER_OFFSETS);
    List<Long> shardIds =
        offsetsTopic == null
            ? List.of()
            : name == null
                ? offsetsTopic.groupIds()
                : List.of(Topic.selectOffsetsShard(offsetsTopic.groupIds(), name));
    List<Query> queries = new ArrayList<>();
    for (long shardId : shardIds) {
      var query = Inspection.GroupQuery.newBuilder().setShardGroupId(shardId);
      var request =
          Inspection.Request.newBuilder()
              .setGroups(name == null ? query : query.setName(name))
              .build();
      image
          .getPartition(shardId)
          .getMembers()
          .forEach(member -> queries.add(new Query(member.nodeId(), request)));
    }
    brokers.sendQueries(
        queries,
        GROUP_TIMEOUT_MILLIS,
        answers -> {
          Set<Long> unavailableShardIds = new HashSet<>(shardIds);
          Map<String, Inspection.Group> groups = new TreeMap<>();
          for (Answer answer : answers) {
            if (answer.response().getIsCoordinator()) {
              unavailableShardIds.remove(answer.query().request().getGroups().getShardGroupId());
              answer
                  .response()
                  .getGroupsList()
                  .forEach(group -> groups.put(group.getName(), group));
            }
          }
          int omittedCount =
              answers.stream().mapToInt(answer -> answer.response().getOmittedGroupCount()).sum();
          brokers.queryLogs(
              image,
              collectOffsets(groups.values()),
              logs ->
                  callback.accept(
                      new Findings(
                          image, unavailableShardIds.size(), omittedCount, groups.values(), logs)));
        });
  }

  private static Map<Long, Set<Long>> collectOffsets(Collection<Inspection.Group> groups) {
    Map<Long, Set<Long>> offsetsByGroupId = new HashMap<>();
    for (Inspection.Group group : groups) {
      for (Inspection.Member member : group.getMembersList()) {
        member
            .getPartitionGroupIdsList()
            .forEach(groupId -> offsetsByGroupId.putIfAbsent(groupId, new HashSet<>()));
      }
      for (Inspection.CommittedOffset offset : group.getOffsetsList()) {
        offsetsByGroupId
            .computeIfAbsent(offset.getPartitionGroupId(), _ -> new HashSet<>())
            .add(offset.getOffset());
      }
    }
    return offsetsByGroupId;
  }

  private GroupList summarizeGroups(Findings findings) {
    List<Summary> summaries =
        findings.groups().stream()
            .map(group -> computeLag(group, findings).summary())
            .sorted(
                Comparator.comparingLong(Summary::lagMillis)
                    .thenComparingLong(Summary::lagRecords)
                    .reversed())
            .toList();
    List<Summary> listed = limitListing(summaries);
    return new GroupList(
        loop.currentTimeMillis(),
        findings.unavailableShardCount(),
        findings.omittedGroupCount() + summaries.size() - listed.size(),
        listed);
  }

  /** Returns the first summaries, up to {@link #MAX_LISTING_JSON_BYTES}. */
  static List<Summary> limitListing(List<Summary> summaries) {
    List<Summary> listed = new ArrayList<>();
    long jsonBytes = 0;
    for (Summary summary : summaries) {
      if (jsonBytes >= MAX_LISTING_JSON_BYTES) {
        break;
      }
      listed.add(summary);
      jsonBytes +=
          SUMMARY_JSON_BYTES
              + summary
                  .name()
                  .chars()
                  .map(code -> code < ' ' || code > '~' ? ESCAPED_CHARACTER_BYTES : 1)
                  .sum()
              + summary.topics().stream()
                  .mapToLong(topic -> topic.length() + "\"\",".length())
                  .sum();
    }
    return listed;
  }

  private static GroupInfo computeLag(Inspection.Group group, Findings findings) {
    Map<Long, Long> offsets = new HashMap<>();
    group
        .getOffsetsList()
        .forEach(offset -> offsets.put(offset.getPartitionGroupId(), offset.getOffset()));
    Map<Long, String> memberIds = new HashMap<>();
    List<GroupInfo.Member> members = new ArrayList<>();
    for (Inspection.Member member : group.getMembersList()) {
      member
          .getPartitionGroupIdsList()
          .forEach(groupId -> memberIds.put(groupId, member.getMemberId()));
      members.add(
          new GroupInfo.Member(
              member.getMemberId(),
              member.getClientId(),
              member.getAddress(),
              member.getPartitionGroupIdsCount()));
    }
    List<PartitionLag> partitions = new ArrayList<>();
    Stream.concat(offsets.keySet().stream(), memberIds.keySet().stream())
        .distinct()
        .forEach(groupId -> {
          Partition partition = findings.image().findPartition(groupId);
          if (partition != null) {
            partitions.add(
                computePartitionLag(
                    partition, offsets.get(groupId), memberIds.get(groupId), findings));
          }
        });
    partitions.sort(
        Comparator.comparing(PartitionLag::topic).thenComparingInt(PartitionLag::partition));
    return new GroupInfo(summarizeGroup(group, partitions), members, partitions);
  }

  private static PartitionLag computePartitionLag(
      Partition partition, @Nullable Long offset, @Nullable String memberId, Findings findings) {
    Inspection.Log log = findings.logs().get(partition.groupId());
    Long lagRecords = null;
    Long lagMillis = null;
    if (log != null && offset != null) {
      lagRecords = Math.max(0, log.getEndOffset() - Math.max(offset, log.getStartOffset()));
      lagMillis = log.getAgeMillisMap().get(offset);
    }
    return new PartitionLag(
        findings.image().getTopic(partition.topicId()).name(),
        partition.partitionIndex(),
        offset,
        log == null ? null : log.getEndOffset(),
        lagRecords,
        lagMillis,
        memberId);
  }

  private static Summary summarizeGroup(Inspection.Group group, List<PartitionLag> partitions) {
    long lagRecords = 0;
    long lagMillis = 0;
    int unknownCount = 0;
    for (PartitionLag partition : partitions) {
      lagRecords += Objects.requireNonNullElse(partition.lagRecords(), 0L);
      lagMillis = Math.max(lagMillis, Objects.requireNonNullElse(partition.lagMillis(), 0L));
      // Without a committed offset, only a partition that never had a record has a known lag.
      unknownCount +=
          partition.lagMillis() == null && !Objects.equals(partition.endOffset(), 0L) ? 1 : 0;
    }
    return new Summary(
        group.getName(),
        group.getState(),
        group.getMembersCount(),
        partitions.stream().map(PartitionLag::topic).distinct().toList(),
        lagRecords,
        lagMillis,
        unknownCount);
  }
}

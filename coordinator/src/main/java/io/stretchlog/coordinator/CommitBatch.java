package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitResponse;

/**
 * Consecutive offset commits of one member and connection, merged so that later offsets replace
 * earlier ones.
 */
final class CommitBatch {
  /** The last version of OffsetCommit that has topic names. */
  private static final int MAX_BODY_VERSION = 9;

  /**
   * One client request.
   *
   * @param response already holds the partitions that the gateway refused
   * @param mayBeResend see {@link CommitResends}
   */
  record Commit(
      KafkaRequest client,
      OffsetCommitRequestData request,
      OffsetCommitResponse.Builder response,
      boolean mayBeResend) {}

  private final long raftGroupId;
  private final List<Commit> commits = new ArrayList<>();

  /** By topic name and partition index. */
  private final Map<String, Long> offsets = new HashMap<>();

  CommitBatch(long raftGroupId) {
    this.raftGroupId = raftGroupId;
  }

  /**
   * Adds {@code commit} unless the coordinator could judge it differently from the others.
   *
   * @throws ApiException if it may be a resend and lowers an offset of this batch, which the
   *     coordinator would not see
   */
  boolean tryAdd(Commit commit) {
    if (!commits.isEmpty()) {
      Commit first = commits.getFirst();
      if (first.client().getVersion() != commit.client().getVersion()
          || first.request().generationIdOrMemberEpoch()
              != commit.request().generationIdOrMemberEpoch()
          || first.request().retentionTimeMs() != commit.request().retentionTimeMs()
          || !Objects.equals(
              first.request().groupInstanceId(), commit.request().groupInstanceId())) {
        return false;
      }
    }
    Map<String, Long> added = new HashMap<>();
    for (OffsetCommitRequestTopic topic : commit.request().topics()) {
      topic
          .partitions()
          .forEach(partition ->
              added.put(
                  topic.name() + "-" + partition.partitionIndex(), partition.committedOffset()));
    }
    if (commit.mayBeResend()
        && added.entrySet().stream()
            .anyMatch(
                entry -> entry.getValue() < offsets.getOrDefault(entry.getKey(), Long.MIN_VALUE))) {
      throw CommitResends.getRefusalError(commit.client()).exception();
    }
    offsets.putAll(added);
    return commits.add(commit);
  }

  boolean mayContainResend() {
    return commits.stream().anyMatch(Commit::mayBeResend);
  }

  KafkaRequest getFirstRequest() {
    return commits.getFirst().client();
  }

  boolean isAwaited() {
    return getFirstRequest().isConnected();
  }

  /** A client's close does not reach a broker that is cut off. */
  boolean isCertainlyAwaited(RoutingView routing) {
    return isAwaited() && !routing.mayBeAbandoned(getFirstRequest().getConnection());
  }

  void recordError(Errors error, long nowNanos) {
    CommitResends resends = CommitResends.of(getFirstRequest());
    commits.forEach(commit -> resends.recordError(commit.client(), error, nowNanos));
  }

  ShardRequest buildRequest(long gatewayIncarnation, long nowNanos) {
    Map<String, Uuid> topicIds = new HashMap<>();
    Map<String, Map<Integer, OffsetCommitRequestPartition>> partitionsByTopic =
        new LinkedHashMap<>();
    for (Commit commit : commits) {
      for (OffsetCommitRequestTopic topic : commit.request().topics()) {
        Uuid previousId = topicIds.put(topic.name(), topic.topicId());
        if (!topic.topicId().equals(previousId)) {
          // Also drops the offsets of a deleted topic of the same name.
          partitionsByTopic.put(topic.name(), new LinkedHashMap<>());
        }
        var partitions = Objects.requireNonNull(partitionsByTopic.get(topic.name()));
        topic
            .partitions()
            .forEach(partition -> partitions.put(partition.partitionIndex(), partition));
      }
    }
    Commit first = commits.getFirst();
    OffsetCommitRequestData merged = first.request().duplicate().setTopics(new ArrayList<>());
    partitionsByTopic.forEach((name, partitions) ->
        merged
            .topics()
            .add(
                new OffsetCommitRequestTopic()
                    .setName(name)
                    .setPartitions(List.copyOf(partitions.values()))));
    ShardRequest.Builder request =
        GroupGateway.createRequest(
            first.client(),
            raftGroupId,
            merged,
            Math.min(first.client().getVersion(), MAX_BODY_VERSION));
    merged
        .topics()
        .forEach(topic -> request.addTopicIds(String.valueOf(topicIds.get(topic.name()))));
    long openNanos = first.client().getConnection().getOpenNanos();
    return request
        .setGatewayIncarnation(gatewayIncarnation)
        .setConnectionId(openNanos)
        .setConnectionAgeNanos(nowNanos - openNanos)
        .setMinOpenMillis(0)
        .build();
  }

  /**
   * Answers every commit. The coordinator accepts or refuses a request as a whole, because the
   * gateway has already checked the one per-partition condition, the size of the metadata.
   */
  void respond(Errors error) {
    for (Commit commit : commits) {
      for (OffsetCommitRequestTopic topic : commit.request().topics()) {
        commit
            .response()
            .addPartitions(
                topic.topicId(),
                topic.name(),
                topic.partitions(),
                OffsetCommitRequestPartition::partitionIndex,
                error);
      }
      commit.client().respond(commit.response().build().data());
    }
  }
}

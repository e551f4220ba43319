package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.CommitOrigin;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.jspecify.annotations.Nullable;

/** Executes offset commits and fetches on a shard's coordinator. */
final class OffsetOperations {
  private OffsetOperations() {}

  /**
   * Commits offsets. A commit that lowers an offset is either a seek or a stale request, and only
   * its gateway can tell which: see {@link CommitQueue}. It takes effect only if it names the
   * offsets that it replaces, other than another member's.
   */
  static void commitOffsets(ShardRuntime runtime, ShardCall call, TopicCatalog catalog) {
    OffsetCommitRequestData request = call.decodeBody(new OffsetCommitRequestData());
    runtime.getMemberRegions().recordReturn(request.groupId(), request.memberId());
    Iterator<String> topicIds = call.getRequest().getTopicIdsList().iterator();
    request
        .topics()
        .forEach(topic -> topic.setTopicId(parseTopicId(topic.name(), topicIds.next(), catalog)));
    runtime
        .getSuspendedCommitters()
        .runWhenResumed(
            request.groupId(),
            call.getRequest(),
            waitNanos ->
                call.runIfOpen(() ->
                    executeCommit(
                        runtime,
                        call,
                        request,
                        runtime.createCommitOrder(call, request, waitNanos))));
  }

  private static void executeCommit(
      ShardRuntime runtime, ShardCall call, OffsetCommitRequestData request, CommitOrder order) {
    CoordinatorResult<OffsetCommitResponseData, CoordinatorRecord> result;
    try {
      result = runtime.getShard().commitOffset(call.getContext(), request);
    } catch (GroupIdNotFoundException e) {
      // The group was deleted after this member's removal. Clients rejoin only after this error.
      throw Errors.UNKNOWN_MEMBER_ID.exception(e.getMessage());
    }

    int generation = request.generationIdOrMemberEpoch();
    SuspendedCommitters committers = runtime.getSuspendedCommitters();
    List<@Nullable CommitOrigin> storedOrigins = runtime.listStoredOrigins(result.records());
    if (storedOrigins.stream().anyMatch(order::mayPrecede)) {
      storedOrigins.stream()
          .filter(order::mayPrecede)
          .forEach(origin -> committers.suspendCommitter(request.groupId(), origin));
      call.complete(
          ShardResponse.newBuilder().setStatus(ShardStatus.SHARD_STATUS_CONNECTION_SUPERSEDED));
      return;
    }
    List<Long> committedOffsets = listCommittedOffsets(runtime, request);
    List<Integer> rewindIndexes = listRewindIndexes(request, committedOffsets);
    if (rewindIndexes.stream()
        .map(storedOrigins::get)
        .anyMatch(origin -> origin == null || order.isOfAnotherMember(origin))) {
      MemberKey key = new MemberKey(request.groupId(), request.memberId());
      RejoinFence.checkRewind(runtime.getMemberRegions().findPresentMember(key), order.nowMillis());
    }
    List<Long> replacedOffsets = call.getRequest().getReplacedOffsetsList();
    boolean isConfirmed =
        replacedOffsets.size() == committedOffsets.size()
            && IntStream.range(0, replacedOffsets.size())
                .allMatch(index ->
                    replacedOffsets.get(index).equals(committedOffsets.get(index))
                        || order.isOfAnotherMember(storedOrigins.get(index)));
    if (!rewindIndexes.isEmpty() && !isConfirmed) {
      boolean followsMembers =
          generation < 0
              && storedOrigins.stream()
                  .allMatch(origin -> origin != null && CommitOrder.isMember(origin));
      call.complete(
          ShardResponse.newBuilder()
              .setStatus(ShardStatus.SHARD_STATUS_REWIND_UNCONFIRMED)
              .setFollowsMembers(followsMembers)
              .addAllReplacedOffsets(committedOffsets));
      return;
    }
    if (call.getRequest().hasMinOpenMillis()
        && call.getRequest().getMinOpenMillis() == 0
        && storedOrigins.stream().anyMatch(order::needsMinOpenTime)) {
      call.complete(
          ShardResponse.newBuilder()
              .setStatus(ShardStatus.SHARD_STATUS_OPEN_TIME_REQUIRED)
              .setTimeMillis(order.nowMillis()));
      return;
    }
    runtime.write(result, order::createNextOrigin);
    runtime
        .getMemberRegions()
        .recordCommitWithoutTransaction(new MemberKey(request.groupId(), request.memberId()));
    runtime.respondAfterCommit(call, result.response());
    for (CommitOrigin replaced : storedOrigins) {
      if (replaced != null && !order.isOfSameConnection(replaced)) {
        committers.resumeCommitter(request.groupId(), replaced);
      }
    }
  }

  static void fetchOffsets(ShardRuntime runtime, ShardCall call, TopicCatalog catalog) {
    OffsetFetchRequestData body = call.decodeBody(new OffsetFetchRequestData());
    OffsetFetchRequestGroup request = body.groups().getFirst();
    if (request.memberId() != null) {
      runtime
          .getMemberRegions()
          .recordOffsetFetch(new MemberKey(request.groupId(), request.memberId()));
    }
    // A read needs no fencing, and UNKNOWN_MEMBER_ID would make an evicted consumer's poll throw.
    request.setMemberId(null).setMemberEpoch(-1);
    if (OffsetFetchRequest.requestAllOffsets(request)) {
      respondWithOffsets(runtime, call, body, fetchAllOffsets(runtime, request, catalog));
      return;
    }
    Iterator<String> topicIds = call.getRequest().getTopicIdsList().iterator();
    request
        .topics()
        .forEach(topic -> topic.setTopicId(parseTopicId(topic.name(), topicIds.next(), catalog)));
    runtime
        .getStartOffsets()
        .runAfterCheck(
            request,
            () ->
                call.runIfOpen(
                    () -> respondWithOffsets(runtime, call, body, readOffsets(runtime, request))));
  }

  private static void respondWithOffsets(
      ShardRuntime runtime,
      ShardCall call,
      OffsetFetchRequestData body,
      OffsetFetchResponseGroup response) {
    if (body.requireStable()) {
      TransactionalOffsets.hideUnstableOffsets(runtime.getPendingOffsets(), response);
    }
    runtime.respondToRead(call, new OffsetFetchResponseData().setGroups(List.of(response)));
  }

  /**
   * Parses the id that the gateway has for topic {@code name}. If the topic was recreated and only
   * one of the two brokers knows it, the old id would hide or overwrite the new topic's offsets.
   */
  static Uuid parseTopicId(String name, String gatewayTopicId, TopicCatalog catalog) {
    Uuid topicId = Uuid.fromString(gatewayTopicId);
    TopicCatalog.Item known = catalog.findTopic(name);
    if (known != null && !topicId.equals(Uuid.ZERO_UUID) && !topicId.equals(known.id())) {
      throw Errors.COORDINATOR_LOAD_IN_PROGRESS.exception(
          "topic %s has id %s at the gateway and %s at the coordinator"
              .formatted(name, topicId, known.id()));
    }
    return topicId;
  }

  /**
   * Omits the offsets of an earlier topic of the same name. They can remain until a controller has
   * confirmed its deletion, and the library compares ids only for listed topics.
   */
  private static OffsetFetchResponseGroup fetchAllOffsets(
      ShardRuntime runtime, OffsetFetchRequestGroup request, TopicCatalog catalog) {
    List<OffsetFetchRequestTopics> topics = new ArrayList<>();
    for (OffsetFetchResponseTopics topic : readOffsets(runtime, request).topics()) {
      topics.add(
          new OffsetFetchRequestTopics()
              .setName(topic.name())
              .setTopicId(catalog.getTopicId(topic.name()))
              .setPartitionIndexes(
                  topic.partitions().stream()
                      .map(OffsetFetchResponsePartitions::partitionIndex)
                      .toList()));
    }
    OffsetFetchResponseGroup response = readOffsets(runtime, request.setTopics(topics));
    for (OffsetFetchResponseTopics topic : response.topics()) {
      topic
          .partitions()
          .removeIf(partition -> partition.committedOffset() == OffsetFetchResponse.INVALID_OFFSET);
    }
    response.topics().removeIf(topic -> topic.partitions().isEmpty());
    return response;
  }

  /** Returns the latest offset of each partition of {@code commit}, in its order; -1 for none. */
  private static List<Long> listCommittedOffsets(
      ShardRuntime runtime, OffsetCommitRequestData commit) {
    OffsetFetchRequestGroup request = new OffsetFetchRequestGroup().setGroupId(commit.groupId());
    for (OffsetCommitRequestTopic topic : commit.topics()) {
      request
          .topics()
          .add(
              new OffsetFetchRequestTopics()
                  .setName(topic.name())
                  .setTopicId(topic.topicId())
                  .setPartitionIndexes(
                      topic.partitions().stream()
                          .map(OffsetCommitRequestPartition::partitionIndex)
                          .toList()));
    }
    return readOffsets(runtime, request).topics().stream()
        .flatMap(topic -> topic.partitions().stream())
        .map(OffsetFetchResponsePartitions::committedOffset)
        .toList();
  }

  /** Returns the indexes of the {@code committedOffsets} that {@code commit} lowers. */
  private static List<Integer> listRewindIndexes(
      OffsetCommitRequestData commit, List<Long> committedOffsets) {
    List<Integer> indexes = new ArrayList<>();
    int index = 0;
    for (OffsetCommitRequestTopic topic : commit.topics()) {
      for (OffsetCommitRequestPartition partition : topic.partitions()) {
        if (partition.committedOffset() < committedOffsets.get(index)) {
          indexes.add(index);
        }
        index++;
      }
    }
    return indexes;
  }

  private static OffsetFetchResponseGroup readOffsets(
      ShardRuntime runtime, OffsetFetchRequestGroup request) {
    return runtime.getShard().fetchOffsets(request, ShardRuntime.LATEST_STATE);
  }
}

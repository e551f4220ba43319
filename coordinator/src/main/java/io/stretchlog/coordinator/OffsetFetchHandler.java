package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.resource.ResourceType;

/** Serves OffsetFetch: always from the coordinator, never from the gateway's own replica. */
final class OffsetFetchHandler implements RequestHandler {
  /** The version that has topic names, member epochs and a list of groups. */
  private static final int BODY_VERSION = 9;

  private static final int MAX_GROUPS_IN_FLIGHT = 1_000;

  /** Once the results have this size, the remaining groups get a retriable error. */
  private static final long MAX_RESULT_BYTES = 2L * MessageCodec.MAX_MESSAGE_BYTES;

  private final EventLoop loop;
  private final GroupGateway gateway;

  OffsetFetchHandler(EventLoop loop, GroupGateway gateway) {
    this.loop = loop;
    this.gateway = gateway;
  }

  @Override
  public void handle(KafkaRequest client) {
    List<OffsetFetchRequestGroup> groups =
        mergeGroups(((OffsetFetchRequest) client.getBody()).groups());
    List<OffsetFetchResponseGroup> results = new ArrayList<>();
    GroupGateway.respondWhenDone(
        client,
        fetchGroups(client, groups, results, 0)
            .thenApply(
                _ -> new OffsetFetchResponse.Builder(results).build(client.getVersion()).data()));
  }

  /** Names each group, topic and partition once, so that no offset is in the response twice. */
  private static List<OffsetFetchRequestGroup> mergeGroups(List<OffsetFetchRequestGroup> entries) {
    Map<String, List<OffsetFetchRequestGroup>> entriesByGroupId =
        entries.stream()
            .collect(
                Collectors.groupingBy(
                    OffsetFetchRequestGroup::groupId, LinkedHashMap::new, Collectors.toList()));
    List<OffsetFetchRequestGroup> groups = new ArrayList<>();
    entriesByGroupId.forEach((groupId, repeats) ->
        groups.add(
            new OffsetFetchRequestGroup()
                .setGroupId(groupId)
                .setMemberId(repeats.getFirst().memberId())
                .setTopics(
                    repeats.stream().anyMatch(OffsetFetchRequest::requestAllOffsets)
                        ? null
                        : mergeTopics(repeats))));
    return groups;
  }

  private static List<OffsetFetchRequestTopics> mergeTopics(List<OffsetFetchRequestGroup> entries) {
    Map<String, List<OffsetFetchRequestTopics>> topicsByKey =
        entries.stream()
            .flatMap(entry -> entry.topics().stream())
            .collect(
                Collectors.groupingBy(
                    topic -> topic.topicId() + topic.name(),
                    LinkedHashMap::new,
                    Collectors.toList()));
    return topicsByKey.values().stream()
        .map(repeats ->
            new OffsetFetchRequestTopics()
                .setName(repeats.getFirst().name())
                .setTopicId(repeats.getFirst().topicId())
                .setPartitionIndexes(
                    repeats.stream()
                        .flatMap(topic -> topic.partitionIndexes().stream())
                        .distinct()
                        .toList()))
        .toList();
  }

  /**
   * Appends the results of the groups that {@code results}, of {@code resultBytes}, still lacks.
   */
  private CompletableFuture<Void> fetchGroups(
      KafkaRequest client,
      List<OffsetFetchRequestGroup> groups,
      List<OffsetFetchResponseGroup> results,
      long resultBytes) {
    List<OffsetFetchRequestGroup> remaining = groups.subList(results.size(), groups.size());
    if (resultBytes >= MAX_RESULT_BYTES) {
      remaining.forEach(group ->
          results.add(
              OffsetFetchResponse.groupError(
                  group, Errors.COORDINATOR_LOAD_IN_PROGRESS, client.getVersion())));
      return CompletableFuture.completedFuture(null);
    }
    var round =
        GroupGateway.concatenate(
            remaining.stream()
                .limit(MAX_GROUPS_IN_FLIGHT)
                .map(group -> fetchGroup(client, group))
                .toList());
    if (remaining.size() <= MAX_GROUPS_IN_FLIGHT) {
      return round.thenAccept(results::addAll);
    }
    return round.thenComposeAsync(
        fetched -> {
          results.addAll(fetched);
          int fetchedBytes =
              new OffsetFetchResponseData()
                  .setGroups(fetched)
                  .size(new ObjectSerializationCache(), (short) BODY_VERSION);
          return fetchGroups(client, groups, results, resultBytes + fetchedBytes);
        },
        loop);
  }

  private CompletableFuture<List<OffsetFetchResponseGroup>> fetchGroup(
      KafkaRequest client, OffsetFetchRequestGroup group) {
    Errors accessError = gateway.checkAccess(client, AclOperation.DESCRIBE, group.groupId());
    // A read is correct through any gateway, and librdkafka cannot be redirected by an error.
    boolean ignoresRedirection =
        accessError == Errors.NOT_COORDINATOR
            && isLibrdkafka(client)
            && !gateway.listShards().isEmpty();
    if (accessError != Errors.NONE && !ignoresRedirection) {
      return CompletableFuture.completedFuture(List.of(createError(client, group, accessError)));
    }
    List<OffsetFetchResponseTopics> refusedTopics = new ArrayList<>();
    OffsetFetchRequestGroup forwarded = group.duplicate();
    boolean isFetchAll = OffsetFetchRequest.requestAllOffsets(group);
    if (!isFetchAll) {
      forwarded.topics().removeIf(topic -> !resolveTopic(client, topic, refusedTopics));
    }
    ShardRequest.Builder request =
        GroupGateway.createRequest(
            client,
            gateway.getShard(group.groupId()),
            new OffsetFetchRequestData()
                .setGroups(List.of(forwarded))
                .setRequireStable(((OffsetFetchRequest) client.getBody()).requireStable()),
            BODY_VERSION);
    if (!isFetchAll) {
      forwarded.topics().forEach(topic -> request.addTopicIds(topic.topicId().toString()));
    }
    return gateway
        .forward(
            client,
            request.build(),
            new OffsetFetchResponseData(),
            error ->
                new OffsetFetchResponseData()
                    .setGroups(
                        List.of(new OffsetFetchResponseGroup().setErrorCode(error.error().code()))))
        .thenApply(response -> {
          OffsetFetchResponseGroup result = response.groups().getFirst();
          if (result.errorCode() != Errors.NONE.code()) {
            return List.of(createError(client, group, Errors.forCode(result.errorCode())));
          }
          if (isFetchAll) {
            keepVisibleTopics(client, result.topics());
          } else {
            Iterator<OffsetFetchRequestTopics> requested = forwarded.topics().iterator();
            result.topics().forEach(topic -> topic.setTopicId(requested.next().topicId()));
          }
          result.topics().addAll(refusedTopics);
          return List.of(result);
        });
  }

  /**
   * After NOT_COORDINATOR, librdkafka never repeats the request, and leaves its partitions unread.
   * It repeats it after COORDINATOR_LOAD_IN_PROGRESS, and looks for another gateway after a
   * disconnection.
   */
  private OffsetFetchResponseGroup createError(
      KafkaRequest client, OffsetFetchRequestGroup group, Errors error) {
    if (error != Errors.NOT_COORDINATOR || !isLibrdkafka(client)) {
      return OffsetFetchResponse.groupError(group, error, client.getVersion());
    }
    if (gateway.shouldRedirect(client)) {
      client.getConnection().closeWhenIdle();
    }
    return OffsetFetchResponse.groupError(
        group, Errors.COORDINATOR_LOAD_IN_PROGRESS, client.getVersion());
  }

  private static boolean isLibrdkafka(KafkaRequest client) {
    return ClientSoftware.of(client.getConnection()).mayBeNamedLibrdkafka();
  }

  /** Completes the name and id of {@code topic}, or adds its refusal and returns false. */
  private boolean resolveTopic(
      KafkaRequest client,
      OffsetFetchRequestTopics topic,
      List<OffsetFetchResponseTopics> refusals) {
    if (OffsetFetchRequest.useTopicIds(client.getVersion())) {
      TopicCatalog.Item known = gateway.getCatalog().findTopic(topic.topicId());
      if (known == null) {
        refusals.add(createRefusal(topic, Errors.UNKNOWN_TOPIC_ID));
        return false;
      }
      topic.setName(known.name());
    } else {
      topic.setTopicId(gateway.getCatalog().getTopicId(topic.name()));
    }
    if (!client.isAuthorized(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name())) {
      refusals.add(createRefusal(topic, Errors.TOPIC_AUTHORIZATION_FAILED));
      return false;
    }
    return true;
  }

  /** Removes the topics that the client may not see or that its version cannot name. */
  private void keepVisibleTopics(KafkaRequest client, List<OffsetFetchResponseTopics> topics) {
    topics.removeIf(
        topic -> !client.hasPermission(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.name()));
    if (OffsetFetchRequest.useTopicIds(client.getVersion())) {
      topics.forEach(topic -> topic.setTopicId(gateway.getCatalog().getTopicId(topic.name())));
      topics.removeIf(topic -> topic.topicId().equals(Uuid.ZERO_UUID));
    }
  }

  private static OffsetFetchResponseTopics createRefusal(
      OffsetFetchRequestTopics topic, Errors error) {
    OffsetFetchResponseTopics refusal =
        new OffsetFetchResponseTopics().setName(topic.name()).setTopicId(topic.topicId());
    for (int partitionIndex : topic.partitionIndexes()) {
      refusal
          .partitions()
          .add(
              new OffsetFetchResponsePartitions()
                  .setPartitionIndex(partitionIndex)
                  .setCommittedOffset(OffsetFetchResponse.INVALID_OFFSET)
                  .setErrorCode(error.code()));
    }
    return refusal;
  }
}

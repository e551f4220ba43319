package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData.DescribedGroup;
import org.apache.kafka.common.message.DeleteGroupsRequestData;
import org.apache.kafka.common.message.DeleteGroupsResponseData;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResult;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ConsumerGroupDescribeRequest;
import org.apache.kafka.common.requests.DeleteGroupsRequest;
import org.apache.kafka.common.requests.DescribeGroupsRequest;
import org.apache.kafka.common.requests.OffsetDeleteRequest;
import org.apache.kafka.common.requests.OffsetDeleteResponse;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.utils.Utils;

/** Serves group administration requests, which may span many shards. */
final class AdminHandlers {
  private static final List<AclOperation> GROUP_OPERATIONS =
      List.of(
          AclOperation.READ,
          AclOperation.DESCRIBE,
          AclOperation.DELETE,
          AclOperation.DESCRIBE_CONFIGS,
          AclOperation.ALTER_CONFIGS);

  /**
   * An API with one result of type {@code T} per listed group, in a response of type {@code R}.
   *
   * @param errorFactory returns the response in which the given groups have the given error
   */
  private record MultiGroupApi<R extends ApiMessage, T>(
      AclOperation operation,
      Function<List<String>, ApiMessage> requestFactory,
      BiFunction<List<String>, Errors, R> errorFactory,
      Function<R, Collection<T>> resultGetter) {}

  private static final MultiGroupApi<
          DescribeGroupsResponseData, DescribeGroupsResponseData.DescribedGroup>
      DESCRIBE_CLASSIC =
          new MultiGroupApi<>(
              AclOperation.DESCRIBE,
              groupIds -> new DescribeGroupsRequestData().setGroups(groupIds),
              (groupIds, error) ->
                  new DescribeGroupsResponseData()
                      .setGroups(DescribeGroupsRequest.getErrorDescribedGroupList(groupIds, error)),
              DescribeGroupsResponseData::groups);

  private static final MultiGroupApi<ConsumerGroupDescribeResponseData, DescribedGroup>
      DESCRIBE_CONSUMER =
          new MultiGroupApi<>(
              AclOperation.DESCRIBE,
              groupIds -> new ConsumerGroupDescribeRequestData().setGroupIds(groupIds),
              (groupIds, error) ->
                  new ConsumerGroupDescribeResponseData()
                      .setGroups(
                          ConsumerGroupDescribeRequest.getErrorDescribedGroupList(groupIds, error)),
              ConsumerGroupDescribeResponseData::groups);

  private static final MultiGroupApi<DeleteGroupsResponseData, DeletableGroupResult> DELETE =
      new MultiGroupApi<>(
          AclOperation.DELETE,
          groupIds -> new DeleteGroupsRequestData().setGroupsNames(groupIds),
          (groupIds, error) ->
              new DeleteGroupsResponseData()
                  .setResults(DeleteGroupsRequest.getErrorResultCollection(groupIds, error)),
          DeleteGroupsResponseData::results);

  /** Every shard gets a copy of a ListGroups request, whose filters name a few states and types. */
  private static final int MAX_LIST_REQUEST_BYTES = 4_096;

  private final GroupGateway gateway;
  private final ListedShards listedShards;

  AdminHandlers(GroupGateway gateway, ListedShards listedShards) {
    this.gateway = gateway;
    this.listedShards = listedShards;
  }

  void describeClassicGroups(KafkaRequest client) {
    DescribeGroupsRequestData request = ((DescribeGroupsRequest) client.getBody()).data();
    GroupGateway.respondWhenDone(
        client,
        forwardByShard(client, DESCRIBE_CLASSIC, request.groups())
            .thenApply(groups -> {
              for (var group : groups) {
                if (request.includeAuthorizedOperations()
                    && group.errorCode() == Errors.NONE.code()) {
                  group.setAuthorizedOperations(getAuthorizedOperations(client, group.groupId()));
                }
              }
              return new DescribeGroupsResponseData().setGroups(groups);
            }));
  }

  void describeConsumerGroups(KafkaRequest client) {
    ConsumerGroupDescribeRequestData request =
        ((ConsumerGroupDescribeRequest) client.getBody()).data();
    GroupGateway.respondWhenDone(
        client,
        forwardByShard(client, DESCRIBE_CONSUMER, request.groupIds())
            .thenApply(groups ->
                new ConsumerGroupDescribeResponseData()
                    .setGroups(
                        groups.stream()
                            .map(group ->
                                authorizeDescription(
                                    client, group, request.includeAuthorizedOperations()))
                            .toList())));
  }

  void deleteGroups(KafkaRequest client) {
    List<String> groupIds = ((DeleteGroupsRequest) client.getBody()).data().groupsNames();
    GroupGateway.respondWhenDone(
        client,
        forwardByShard(client, DELETE, groupIds)
            .thenApply(results -> {
              DeleteGroupsResponseData response = new DeleteGroupsResponseData();
              results.forEach(result -> response.results().add(result.duplicate()));
              return response;
            }));
  }

  void listGroups(KafkaRequest client) {
    if (MessageCodec.encode(client.getBody().data(), client.getVersion()).size()
        > MAX_LIST_REQUEST_BYTES) {
      throw Errors.INVALID_REQUEST.exception(
          "the filters of ListGroups exceed " + MAX_LIST_REQUEST_BYTES + " bytes");
    }
    ListGroupsResponseData failure =
        new ListGroupsResponseData().setErrorCode(Errors.COORDINATOR_NOT_AVAILABLE.code());
    GroupGateway.respondWhenDone(
        client,
        listedShards
            .selectShards(client)
            .handle((shards, error) ->
                error == null
                    ? listShardGroups(client, shards, failure)
                    : CompletableFuture.completedFuture(failure))
            .thenCompose(Function.identity())
            .whenComplete((listing, error) -> {
              if (error != null || listing.errorCode() != Errors.NONE.code()) {
                disconnectIfErrorMayBeIgnored(client.getConnection());
              }
            }));
  }

  /** sarama takes a ListGroups error for an empty listing, and does not always name itself. */
  private static void disconnectIfErrorMayBeIgnored(Connection connection) {
    if (ClientSoftware.of(connection).getLibrary() == ClientSoftware.Library.OTHER) {
      connection.shutdownOutput(null);
    }
  }

  private CompletableFuture<ListGroupsResponseData> listShardGroups(
      KafkaRequest client, List<Long> shards, ListGroupsResponseData failure) {
    List<CompletableFuture<List<ListGroupsResponseData>>> parts = new ArrayList<>();
    for (long shard : shards) {
      parts.add(
          gateway
              .forward(
                  client,
                  shard,
                  client.getBody().data(),
                  new ListGroupsResponseData(),
                  _ -> failure)
              .thenApply(List::of));
    }
    return GroupGateway.concatenate(parts).thenApply(listings -> mergeListings(client, listings));
  }

  void deleteOffsets(KafkaRequest client) {
    OffsetDeleteRequestData request = ((OffsetDeleteRequest) client.getBody()).data();
    gateway.requireAccess(client, AclOperation.DELETE, request.groupId());
    if (request.groupId().isEmpty()) {
      throw Errors.INVALID_GROUP_ID.exception();
    }
    OffsetDeleteResponse.Builder refusals = new OffsetDeleteResponse.Builder();
    OffsetDeleteRequestData forwarded = request.duplicate();
    for (OffsetDeleteRequestTopic topic : forwarded.topics()) {
      TopicCatalog.Item known = gateway.getCatalog().findTopic(topic.name());
      boolean isAuthorized =
          client.isAuthorized(AclOperation.READ, ResourceType.TOPIC, topic.name());
      topic
          .partitions()
          .removeIf(partition -> {
            if (isAuthorized && known != null && known.hasPartition(partition.partitionIndex())) {
              return false;
            }
            refusals.addPartition(
                topic.name(),
                partition.partitionIndex(),
                isAuthorized
                    ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                    : Errors.TOPIC_AUTHORIZATION_FAILED);
            return true;
          });
    }
    GroupGateway.respondWhenDone(
        client,
        gateway
            .forward(
                client,
                gateway.getShard(request.groupId()),
                forwarded,
                new OffsetDeleteResponseData(),
                error -> new OffsetDeleteResponseData().setErrorCode(error.error().code()))
            .thenApply(response -> refusals.merge(response.duplicate()).build().data()));
  }

  /** Returns one result for each distinct group, in request order, with one request per shard. */
  private <R extends ApiMessage, T> CompletableFuture<List<T>> forwardByShard(
      KafkaRequest client, MultiGroupApi<R, T> api, List<String> groupIds) {
    Map<String, T> results = new LinkedHashMap<>();
    Map<Long, List<String>> groupIdsByShard = new LinkedHashMap<>();
    for (String groupId : new LinkedHashSet<>(groupIds)) {
      Errors error = gateway.checkAccess(client, api.operation(), groupId);
      // For a forwarded group this entry only fixes the order.
      results.put(
          groupId,
          api.resultGetter()
              .apply(api.errorFactory().apply(List.of(groupId), error))
              .iterator()
              .next());
      if (error == Errors.NONE) {
        groupIdsByShard
            .computeIfAbsent(gateway.getShard(groupId), unused -> new ArrayList<>())
            .add(groupId);
      }
    }
    List<CompletableFuture<?>> parts = new ArrayList<>();
    groupIdsByShard.forEach((shard, shardGroupIds) ->
        parts.add(
            gateway
                .forward(
                    client,
                    shard,
                    api.requestFactory().apply(shardGroupIds),
                    api.errorFactory().apply(List.of(), Errors.NONE),
                    error -> api.errorFactory().apply(shardGroupIds, error.error()))
                .thenAccept(response -> {
                  Iterator<T> shardResults = api.resultGetter().apply(response).iterator();
                  shardGroupIds.forEach(groupId -> results.put(groupId, shardResults.next()));
                })));
    return CompletableFuture.allOf(parts.toArray(CompletableFuture[]::new))
        .thenApply(unused -> List.copyOf(results.values()));
  }

  private static ListGroupsResponseData mergeListings(
      KafkaRequest client, List<ListGroupsResponseData> listings) {
    boolean maySeeAll =
        client.hasPermission(AclOperation.DESCRIBE, ResourceType.CLUSTER, Resource.CLUSTER_NAME);
    ListGroupsResponseData merged = new ListGroupsResponseData();
    for (ListGroupsResponseData listing : listings) {
      if (listing.errorCode() != Errors.NONE.code()) {
        return listing;
      }
      listing.groups().stream()
          .filter(group ->
              maySeeAll
                  || client.hasPermission(
                      AclOperation.DESCRIBE, ResourceType.GROUP, group.groupId()))
          .forEach(merged.groups()::add);
    }
    return merged;
  }

  /** Hides a group whose assignments name a topic that the client may not describe. */
  private static DescribedGroup authorizeDescription(
      KafkaRequest client, DescribedGroup group, boolean includeOperations) {
    boolean isVisible =
        group.members().stream()
            .flatMap(member -> Stream.of(member.assignment(), member.targetAssignment()))
            .flatMap(assignment -> assignment.topicPartitions().stream())
            .allMatch(topic ->
                client.isAuthorized(AclOperation.DESCRIBE, ResourceType.TOPIC, topic.topicName()));
    if (!isVisible) {
      return new DescribedGroup()
          .setGroupId(group.groupId())
          .setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
    }
    if (includeOperations && group.errorCode() == Errors.NONE.code()) {
      group.setAuthorizedOperations(getAuthorizedOperations(client, group.groupId()));
    }
    return group;
  }

  private static int getAuthorizedOperations(KafkaRequest client, String groupId) {
    return Utils.to32BitField(
        GROUP_OPERATIONS.stream()
            .filter(operation -> client.hasPermission(operation, ResourceType.GROUP, groupId))
            .map(AclOperation::code)
            .collect(Collectors.toSet()));
  }
}

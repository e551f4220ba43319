package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.partition.OffsetResult;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsTopicResult;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DeleteRecordsRequest;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** ListOffsets and DeleteRecords. Both are confirmed by the partition's leader. */
public final class OffsetHandlers {
  /** A negative timestamp names a query. */
  private static final Map<Long, Integer> FIRST_VERSION_BY_QUERY =
      Map.of(
          ListOffsetsRequest.LATEST_TIMESTAMP, 0,
          ListOffsetsRequest.EARLIEST_TIMESTAMP, 0,
          ListOffsetsRequest.MAX_TIMESTAMP, 7,
          ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP, 8,
          ListOffsetsRequest.LATEST_TIERED_TIMESTAMP, 9,
          ListOffsetsRequest.EARLIEST_PENDING_UPLOAD_TIMESTAMP, 11);

  private final ClusterView view;
  private final PartitionClient partitions;

  public OffsetHandlers(ClusterView view, PartitionClient partitions) {
    this.view = view;
    this.partitions = partitions;
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.LIST_OFFSETS, this::handleListOffsets);
    registry.register(ApiKeys.DELETE_RECORDS, this::handleDeleteRecords);
  }

  private void handleListOffsets(KafkaRequest request) {
    ListOffsetsResponseData response = new ListOffsetsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForPartitions(request, response);
    ListOffsetsRequest body = (ListOffsetsRequest) request.getBody();
    boolean isReadCommitted = body.data().isolationLevel() == IsolationLevel.READ_COMMITTED.id();
    for (ListOffsetsTopic topic : body.topics()) {
      TopicRoute route = view.findTopic(topic.name());
      ListOffsetsTopicResponse topicResult = new ListOffsetsTopicResponse().setName(topic.name());
      response.topics().add(topicResult);
      for (ListOffsetsPartition partition : topic.partitions()) {
        int index = partition.partitionIndex();
        Errors error = view.checkAccess(request, AclOperation.DESCRIBE, route, topic.name(), index);
        if (error == Errors.NONE) {
          error = checkQuery(body, new TopicPartition(topic.name(), index), partition.timestamp());
        }
        var result =
            new ListOffsetsPartitionResponse().setPartitionIndex(index).setErrorCode(error.code());
        topicResult.partitions().add(result);
        long timestamp =
            partition.timestamp() == ListOffsetsRequest.EARLIEST_LOCAL_TIMESTAMP
                ? PartitionClient.EARLIEST_TIMESTAMP
                : partition.timestamp();
        // The remaining queries concern tiered storage, and their answer is "no such offset".
        if (route != null && error == Errors.NONE && timestamp >= PartitionClient.MAX_TIMESTAMP) {
          assembler.addPart(done ->
              listOffset(route.getGroupId(index), timestamp, isReadCommitted, result, done));
        }
      }
    }
    assembler.startParts();
  }

  private static Errors checkQuery(
      ListOffsetsRequest request, TopicPartition partition, long timestamp) {
    if (request.duplicatePartitions().contains(partition)) {
      return Errors.INVALID_REQUEST;
    }
    return timestamp < 0
            && request.version() < FIRST_VERSION_BY_QUERY.getOrDefault(timestamp, Integer.MAX_VALUE)
        ? Errors.UNSUPPORTED_VERSION
        : Errors.NONE;
  }

  private void listOffset(
      long groupId,
      long timestamp,
      boolean isReadCommitted,
      ListOffsetsPartitionResponse result,
      Runnable done) {
    Consumer<OffsetResult> callback =
        found -> {
          result
              .setErrorCode(convertError(found.error()).code())
              .setOffset(found.offset())
              .setTimestamp(found.timestamp());
          done.run();
        };
    if (isReadCommitted) {
      partitions.listCommittedOffset(groupId, timestamp, callback);
    } else {
      partitions.listOffset(groupId, timestamp, callback);
    }
  }

  private void handleDeleteRecords(KafkaRequest request) {
    DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    ResponseAssembler assembler = ResponseAssembler.createForPartitions(request, response);
    for (DeleteRecordsTopic topic : ((DeleteRecordsRequest) request.getBody()).data().topics()) {
      TopicRoute route = view.findTopic(topic.name());
      DeleteRecordsTopicResult topicResult = new DeleteRecordsTopicResult().setName(topic.name());
      response.topics().add(topicResult);
      for (DeleteRecordsPartition partition : topic.partitions()) {
        int index = partition.partitionIndex();
        Errors error = view.checkAccess(request, AclOperation.DELETE, route, topic.name(), index);
        if (error == Errors.NONE && route != null) {
          error = checkDeletion(route, partition.offset());
        }
        var result =
            new DeleteRecordsPartitionResult()
                .setPartitionIndex(index)
                .setErrorCode(error.code())
                .setLowWatermark(PartitionClient.UNKNOWN);
        topicResult.partitions().add(result);
        if (route != null && error == Errors.NONE) {
          assembler.addPart(
              done -> deleteRecords(route.getGroupId(index), partition.offset(), result, done));
        }
      }
    }
    assembler.startParts();
  }

  private static Errors checkDeletion(TopicRoute route, long offset) {
    if (!route.getTopic().config().getString(TopicConfigKey.CLEANUP_POLICY).contains("delete")) {
      return Errors.POLICY_VIOLATION;
    }
    return offset < DeleteRecordsRequest.HIGH_WATERMARK ? Errors.OFFSET_OUT_OF_RANGE : Errors.NONE;
  }

  private void deleteRecords(
      long groupId, long offset, DeleteRecordsPartitionResult result, Runnable done) {
    partitions.deleteRecords(
        groupId,
        offset,
        deleted -> {
          result
              .setErrorCode(convertError(deleted.error()).code())
              .setLowWatermark(deleted.offset());
          done.run();
        });
  }

  private static Errors convertError(PartitionError error) {
    return switch (error) {
      case NONE -> Errors.NONE;
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case UNKNOWN_PARTITION -> Errors.NOT_LEADER_OR_FOLLOWER;
      default -> Errors.LEADER_NOT_AVAILABLE;
    };
  }
}

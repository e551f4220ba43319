package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Resolves and authorizes the topics of an OffsetCommit, and queues the accepted partitions. */
final class OffsetCommitHandler implements RequestHandler {
  private final EventLoop loop;
  private final GroupGateway gateway;
  private final CommitQueue queue;

  OffsetCommitHandler(EventLoop loop, GroupGateway gateway, CommitQueue queue) {
    this.loop = loop;
    this.gateway = gateway;
    this.queue = queue;
  }

  @Override
  public void handle(KafkaRequest client) {
    CommitResends resends = CommitResends.of(client);
    resends.recordGroupRequest(false, loop.nanoTime());
    try {
      queueCommit(client, resends);
    } catch (ApiException e) {
      resends.recordError(client, Errors.forException(e), loop.nanoTime());
      throw e;
    }
  }

  private void queueCommit(KafkaRequest client, CommitResends resends) {
    OffsetCommitRequestData request = ((OffsetCommitRequest) client.getBody()).data();
    gateway.requireAccess(client, AclOperation.READ, request.groupId());
    boolean usesTopicIds = OffsetCommitResponse.useTopicIds(client.getVersion());
    OffsetCommitResponse.Builder response = OffsetCommitResponse.newBuilder(usesTopicIds);
    TopicCatalog catalog = gateway.getCatalog();
    List<OffsetCommitRequestTopic> acceptedTopics = new ArrayList<>();
    for (OffsetCommitRequestTopic topic : request.topics()) {
      TopicCatalog.Item known =
          usesTopicIds ? catalog.findTopic(topic.topicId()) : catalog.findTopic(topic.name());
      Errors topicError = checkTopic(client, topic.name(), known, usesTopicIds);
      List<OffsetCommitRequestPartition> accepted = new ArrayList<>();
      for (OffsetCommitRequestPartition partition : topic.partitions()) {
        Errors error =
            known == null || topicError != Errors.NONE
                ? topicError
                : checkPartition(known, partition.partitionIndex(), partition.committedMetadata());
        if (error == Errors.NONE) {
          accepted.add(partition);
        } else {
          response.addPartition(topic.topicId(), topic.name(), partition.partitionIndex(), error);
        }
      }
      if (known != null && !accepted.isEmpty()) {
        acceptedTopics.add(
            new OffsetCommitRequestTopic()
                .setName(known.name())
                .setTopicId(known.id())
                .setPartitions(accepted));
      }
    }
    boolean mayBeResend = resends.mayBeResend(client, loop.nanoTime());
    // librdkafka resends only a commit all of whose partitions have failed.
    if (acceptedTopics.isEmpty() || CommitResends.isFromPlatformatic(client)) {
      response
          .build()
          .errorCounts()
          .keySet()
          .forEach(error -> resends.recordError(client, error, loop.nanoTime()));
    }
    if (acceptedTopics.isEmpty()) {
      client.respond(response.build().data());
    } else {
      OffsetCommitRequestData accepted = request.duplicate().setTopics(acceptedTopics);
      queue.add(
          gateway.getShard(request.groupId()),
          new CommitBatch.Commit(client, accepted, response, mayBeResend));
    }
  }

  static Errors checkTopic(
      KafkaRequest client,
      String requestedName,
      TopicCatalog.@Nullable Item known,
      boolean usesTopicIds) {
    if (known == null && usesTopicIds) {
      return Errors.UNKNOWN_TOPIC_ID;
    }
    String name = known == null ? requestedName : known.name();
    if (!client.isAuthorized(AclOperation.READ, ResourceType.TOPIC, name)) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    return known != null ? Errors.NONE : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }

  static Errors checkPartition(
      TopicCatalog.Item topic, int partitionIndex, @Nullable String metadata) {
    if (!topic.hasPartition(partitionIndex)) {
      return Errors.UNKNOWN_TOPIC_OR_PARTITION;
    }
    boolean isTooLarge =
        metadata != null && metadata.length() > CoordinatorLibrary.MAX_OFFSET_METADATA_LENGTH;
    return isTooLarge ? Errors.OFFSET_METADATA_TOO_LARGE : Errors.NONE;
  }
}

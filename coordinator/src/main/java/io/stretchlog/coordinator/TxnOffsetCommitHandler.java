package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.OffsetsRegistration;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitResponse;

/**
 * Serves TxnOffsetCommit. The transaction lists the group's shard before the offsets are sent there
 * with its number, so a marker always follows them, and they cannot join another transaction.
 */
record TxnOffsetCommitHandler(
    TransactionGateway gateway, ShardRouter router, ClusterClock clock, long incarnation)
    implements RequestHandler {
  /** The last version with topic names. */
  private static final int BODY_VERSION = 5;

  private static final int KAFKA_PYTHON_VERSION = 2;

  @Override
  public void handle(KafkaRequest client) {
    var request = (TxnOffsetCommitRequestData) client.getBody().data();
    gateway.requireWriteAccess(client, request.transactionalId());
    gateway.groups().requireAccess(client, AclOperation.READ, request.groupId());
    new Operation(client, request).start();
  }

  private final class Operation {
    private final KafkaRequest client;
    private final TxnOffsetCommitRequestData request;
    private final TxnOffsetCommitResponse.Builder response;
    private final List<TxnOffsetCommitRequestTopic> acceptedTopics = new ArrayList<>();
    private final long shard;

    /**
     * kafka-python hangs after any error, and names itself only on its bootstrap connection. It
     * resends a request after a disconnection, and ends no transaction until that is answered.
     */
    private final boolean retriesOnlyAfterDisconnection;

    Operation(KafkaRequest client, TxnOffsetCommitRequestData request) {
      this.client = client;
      this.request = request;
      response = TxnOffsetCommitResponse.newBuilder(usesTopicIds());
      shard = gateway.groups().getShard(request.groupId());
      retriesOnlyAfterDisconnection =
          ClientSoftware.isLegacyRequest(client)
              && client.getVersion() == KAFKA_PYTHON_VERSION
              && gateway.groups().getCatalog().image().getFeatureLevel() >= FeatureLevel.LEVEL_3;
    }

    void start() {
      request.topics().forEach(this::resolveTopic);
      if (acceptedTopics.isEmpty()) {
        respond(Errors.NONE);
        return;
      }
      ShardRequest.Builder forwarded = createShardRequest();
      TransactionCommand.Builder command =
          TransactionClient.createCommand(
              request.transactionalId(), request.producerId(), request.producerEpoch());
      if (client.getVersion() > TxnOffsetCommitRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2) {
        command.getRegisterBuilder().addParticipants(shard);
      } else {
        command.setVerifiedParticipant(shard);
      }
      gateway.registerParticipants(client, command, result -> forwardOffsets(forwarded, result));
    }

    private boolean usesTopicIds() {
      return TxnOffsetCommitResponse.useTopicIds(client.getVersion());
    }

    private void resolveTopic(TxnOffsetCommitRequestTopic topic) {
      TopicCatalog catalog = gateway.groups().getCatalog();
      TopicCatalog.Item known =
          usesTopicIds() ? catalog.findTopic(topic.topicId()) : catalog.findTopic(topic.name());
      Errors topicError =
          OffsetCommitHandler.checkTopic(client, topic.name(), known, usesTopicIds());
      List<TxnOffsetCommitRequestPartition> accepted = new ArrayList<>();
      for (TxnOffsetCommitRequestPartition partition : topic.partitions()) {
        Errors error =
            known == null || topicError != Errors.NONE
                ? topicError
                : OffsetCommitHandler.checkPartition(
                    known, partition.partitionIndex(), partition.committedMetadata());
        if (error == Errors.NONE) {
          accepted.add(partition);
        } else {
          response.addPartition(topic.topicId(), topic.name(), partition.partitionIndex(), error);
        }
      }
      if (known != null && !accepted.isEmpty()) {
        acceptedTopics.add(
            new TxnOffsetCommitRequestTopic()
                .setName(known.name())
                .setTopicId(known.id())
                .setPartitions(accepted));
      }
    }

    private ShardRequest.Builder createShardRequest() {
      ShardRequest.Builder forwarded =
          GroupGateway.createRequest(
                  client, shard, request.duplicate().setTopics(acceptedTopics), BODY_VERSION)
              .setGatewayIncarnation(incarnation)
              .setConnectionId(client.getConnection().getOpenNanos());
      acceptedTopics.forEach(topic -> forwarded.addTopicIds(topic.topicId().toString()));
      return forwarded;
    }

    private void forwardOffsets(ShardRequest.Builder forwarded, CoordinatorResult result) {
      if (result.status() != Status.OK) {
        respond(TransactionGateway.convertStatus(result.status()));
        return;
      }
      if (result.listing() != Listing.OPEN) {
        respond(Errors.INVALID_TXN_STATE);
        return;
      }
      long boundNumber =
          TransactionBindings.of(client)
              .getNumber(ApiKeys.TXN_OFFSET_COMMIT, request.producerId(), request.producerEpoch());
      OffsetsRegistration.Builder registration =
          forwarded
              .getRegistrationBuilder()
              .setNumber(result.number())
              .setIsRepeated(boundNumber == result.number());
      // A paused broker can accept a connection long after its client has closed it.
      if (retriesOnlyAfterDisconnection && client.isConnected()) {
        long ageNanos = gateway.loop().nanoTime() - client.getConnection().getOpenNanos();
        registration.setConnectionOpenMillis(
            clock.getTimeMillis() - TimeUnit.NANOSECONDS.toMillis(ageNanos));
      }
      router.send(
          forwarded.build(), client::isConnected, answer -> handleAnswer(answer, result.number()));
    }

    private void handleAnswer(ShardResponse answer, long number) {
      if (answer.getStatus() != ShardStatus.SHARD_STATUS_CONNECTION_SUPERSEDED) {
        respond(
            answer.getStatus() == ShardStatus.SHARD_STATUS_OK
                ? Errors.NONE
                : GroupGateway.getError(answer).error());
      } else if (retriesOnlyAfterDisconnection) {
        client.getConnection().closeWhenIdle();
        client.completeWithoutResponse();
      } else {
        TransactionBindings.bindRetry(
            client, request.producerId(), request.producerEpoch(), number);
        respond(Errors.COORDINATOR_LOAD_IN_PROGRESS);
      }
    }

    /** The shard accepts all partitions or none. */
    private void respond(Errors error) {
      for (TxnOffsetCommitRequestTopic topic : acceptedTopics) {
        response.addPartitions(
            topic.topicId(),
            topic.name(),
            topic.partitions(),
            TxnOffsetCommitRequestPartition::partitionIndex,
            TransactionGateway.adaptError(client, error));
      }
      client.respond(response.build().data());
    }
  }
}

package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.transaction.ProducerIds;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.AddOffsetsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData;
import org.apache.kafka.common.message.AddPartitionsToTxnRequestData.AddPartitionsToTxnTopic;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnPartitionResult;
import org.apache.kafka.common.message.AddPartitionsToTxnResponseData.AddPartitionsToTxnTopicResult;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.EndTxnResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Serves a producer's requests to its transaction coordinator. */
record TransactionHandlers(TransactionGateway gateway, int maxTimeoutMillis) {
  void initProducer(KafkaRequest client) {
    var request = (InitProducerIdRequestData) client.getBody().data();
    gateway.requireWriteAccess(client, request.transactionalId());
    if (request.transactionTimeoutMs() <= 0 || request.transactionTimeoutMs() > maxTimeoutMillis) {
      throw Errors.INVALID_TRANSACTION_TIMEOUT.exception();
    }
    if ((request.producerId() == RecordBatch.NO_PRODUCER_ID)
        != (request.producerEpoch() == RecordBatch.NO_PRODUCER_EPOCH)) {
      throw Errors.INVALID_REQUEST.exception();
    }
    GroupGateway groups = gateway.groups();
    GroupGateway.respondWhenDone(
        client,
        groups
            .forward(
                client,
                groups.getShard(request.transactionalId()),
                request,
                new InitProducerIdResponseData(),
                error ->
                    new InitProducerIdResponseData()
                        .setProducerEpoch(RecordBatch.NO_PRODUCER_EPOCH)
                        .setErrorCode(error.error().code()))
            .thenApply(response ->
                response.setErrorCode(
                    TransactionGateway.adaptError(client, Errors.forCode(response.errorCode()))
                        .code())));
  }

  /** Adds all partitions or none. */
  void addPartitions(KafkaRequest client) {
    var request = (AddPartitionsToTxnRequestData) client.getBody().data();
    gateway.requireWriteAccess(client, request.v3AndBelowTransactionalId());
    List<Long> groupIds = new ArrayList<>();
    var refusal = new AddPartitionsToTxnResponseData();
    boolean isRefused = false;
    for (AddPartitionsToTxnTopic requested : request.v3AndBelowTopics()) {
      Topic topic = gateway.groups().getCatalog().image().findTopic(requested.name());
      var result = new AddPartitionsToTxnTopicResult().setName(requested.name());
      refusal.resultsByTopicV3AndBelow().add(result);
      for (int index : requested.partitions()) {
        Errors error = checkPartition(client, requested.name(), topic, index);
        if (topic != null && error == Errors.NONE) {
          groupIds.add(topic.getGroupId(index));
          error = Errors.OPERATION_NOT_ATTEMPTED;
        } else {
          isRefused = true;
        }
        result
            .resultsByPartition()
            .add(
                new AddPartitionsToTxnPartitionResult()
                    .setPartitionIndex(index)
                    .setPartitionErrorCode(error.code()));
      }
    }
    if (isRefused || groupIds.isEmpty()) {
      client.respond(refusal);
      return;
    }
    registerParticipants(
        client,
        TransactionClient.createCommand(
            request.v3AndBelowTransactionalId(),
            request.v3AndBelowProducerId(),
            request.v3AndBelowProducerEpoch()),
        groupIds);
  }

  void addOffsets(KafkaRequest client) {
    var request = (AddOffsetsToTxnRequestData) client.getBody().data();
    gateway.requireWriteAccess(client, request.transactionalId());
    gateway.groups().requireAccess(client, AclOperation.READ, request.groupId());
    registerParticipants(
        client,
        TransactionClient.createCommand(
            request.transactionalId(), request.producerId(), request.producerEpoch()),
        List.of(gateway.groups().getShard(request.groupId())));
  }

  /** Answers once the decision is durable, without waiting for its markers. */
  void endTransaction(KafkaRequest client) {
    var request = (EndTxnRequestData) client.getBody().data();
    Errors accessError = gateway.checkAccess(client, AclOperation.WRITE, request.transactionalId());
    // KafkaJS would not retry, and looks its coordinator up again for each request.
    if (accessError != Errors.NOT_COORDINATOR || !mayBeKafkaJs(client)) {
      accessError.maybeThrow();
    }
    long producerId = request.producerId();
    short epoch = request.producerEpoch();
    TransactionCommand.Builder command =
        TransactionClient.createCommand(request.transactionalId(), producerId, epoch);
    boolean isVersion2 =
        client.getVersion() > EndTxnRequest.LAST_STABLE_VERSION_BEFORE_TRANSACTION_V2;
    boolean requiresInit = !isVersion2 && !request.committed() && canReinitializeInAbort(client);
    command
        .getEndBuilder()
        .setIsCommit(request.committed())
        .setBumpsEpoch(isVersion2 || requiresInit)
        .setNumber(TransactionBindings.of(client).getNumber(ApiKeys.END_TXN, producerId, epoch));
    proposeEnd(
        gateway.loop().nanoTime() + TimeUnit.MILLISECONDS.toNanos(ShardRouter.HOLD_MILLIS),
        client,
        command,
        result -> {
          var response =
              new EndTxnResponseData()
                  .setErrorCode(TransactionGateway.getError(client, result).code());
          if (result.status() == Status.OK && requiresInit) {
            response.setErrorCode(Errors.INVALID_PRODUCER_ID_MAPPING.code());
          } else if (result.status() == Status.OK && !isVersion2 && result.epoch() != epoch) {
            // The coordinator has ended the epoch, and this version cannot return the next one.
            response.setErrorCode(
                TransactionGateway.adaptError(client, Errors.PRODUCER_FENCED).code());
          } else if (result.status() == Status.OK) {
            response
                .setProducerId(
                    result.epoch() < epoch ? ProducerIds.getSuccessorId(producerId) : producerId)
                .setProducerEpoch(result.epoch());
          } else if (result.status() == Status.CONCURRENT) {
            TransactionBindings.bindRetry(client, producerId, epoch, result.number());
          }
          client.respond(response);
        });
  }

  /**
   * KafkaJS never resends EndTxn, and stops after its failure, so its request is of the current
   * transaction. Libraries that resemble it close the connection of a request that they abandon,
   * which shows within the round trip of the first proposal. So the gateway retries for KafkaJS.
   */
  private void proposeEnd(
      long deadlineNanos,
      KafkaRequest client,
      TransactionCommand.Builder command,
      Consumer<CoordinatorResult> callback) {
    EventLoop loop = gateway.loop();
    Runnable retry = () -> proposeEnd(deadlineNanos, client, command, callback);
    gateway
        .coordinator()
        .proposeCommand(
            command,
            result -> {
              boolean mayRetry =
                  mayBeKafkaJs(client)
                      && client.isConnected()
                      && loop.nanoTime() - deadlineNanos < 0;
              if (mayRetry && result.status() == Status.CONCURRENT) {
                command.getEndBuilder().setNumber(result.number());
                retry.run();
              } else if (mayRetry && result.status() == Status.UNAVAILABLE) {
                loop.scheduleMillis(TransactionGateway.RETRY_DELAY_MILLIS, retry);
              } else {
                callback.accept(result);
              }
            });
  }

  private static boolean mayBeKafkaJs(KafkaRequest endRequest) {
    String clientId = Objects.requireNonNullElse(endRequest.getHeader().clientId(), "");
    // These libraries send the same request and do resend it. Only their default ids identify them.
    return endRequest.getVersion() <= 1
        && !clientId.startsWith("kafka-python")
        && !clientId.equals("sarama")
        && ClientSoftware.isLegacyRequest(endRequest)
        && !ClientSoftware.of(endRequest.getConnection()).mayBeLibrdkafka();
  }

  /**
   * An abort should end its epoch, because the client may reuse the sequences of batches that are
   * stored or still in flight. Version 1 cannot return the next epoch. But since 2.0, librdkafka
   * requests it after INVALID_PRODUCER_ID_MAPPING (KIP-360), and reports the abort as successful.
   */
  private static boolean canReinitializeInAbort(KafkaRequest client) {
    ClientSoftware software = ClientSoftware.of(client.getConnection());
    return software.getLibrary() == ClientSoftware.Library.LIBRDKAFKA
        && !software.isOlderThan(2, 0);
  }

  private void registerParticipants(
      KafkaRequest client, TransactionCommand.Builder command, List<Long> groupIds) {
    command.getRegisterBuilder().addAllParticipants(groupIds);
    gateway.registerParticipants(
        client,
        command,
        result -> {
          if (result.status() == Status.OK) {
            TransactionBindings.of(client)
                .bindNumber(
                    ApiKeys.END_TXN, command.getProducerId(), result.epoch(), result.number());
          }
          Errors error = TransactionGateway.getError(client, result);
          client.respond(createRegistrationResponse(client, error));
        });
  }

  private static ApiMessage createRegistrationResponse(KafkaRequest client, Errors error) {
    return client.getBody() instanceof AddPartitionsToTxnRequest request
        ? new AddPartitionsToTxnResponseData()
            .setResultsByTopicV3AndBelow(
                request
                    .normalizeRequest()
                    .errorResponseForTransaction(request.data().v3AndBelowTransactionalId(), error)
                    .topicResults())
        : new AddOffsetsToTxnResponseData().setErrorCode(error.code());
  }

  private static Errors checkPartition(
      KafkaRequest client, String name, @Nullable Topic topic, int index) {
    if (!client.isAuthorized(AclOperation.WRITE, ResourceType.TOPIC, name)
        || (topic != null && topic.isInternal())) {
      return Errors.TOPIC_AUTHORIZATION_FAILED;
    }
    return topic != null && index >= 0 && index < topic.getPartitionCount()
        ? Errors.NONE
        : Errors.UNKNOWN_TOPIC_OR_PARTITION;
  }
}

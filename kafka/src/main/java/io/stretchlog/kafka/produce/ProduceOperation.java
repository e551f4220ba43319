package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.produce.FailedSequences.Attempt;
import io.stretchlog.kafka.produce.transaction.TransactionalAppends;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.metadata.Topic;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.records.BatchHeader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/** One Produce request: authorizes, validates and appends its batches, and responds. */
final class ProduceOperation {
  private final ProduceContext context;
  private final KafkaRequest request;
  private final ProduceRequest body;
  private final long startNanos;
  private final ProducerHandover handover;
  private final FailedSequences failedSequences;
  private final long requestIndex;
  private final ProduceResponseData response = new ProduceResponseData();
  private Errors lastError = Errors.NONE;
  private long sizeBytes;

  /** Whether {@link #mayBeReorderedByRetry} is true of any valid batch. */
  private boolean hasReorderableBatch;

  private boolean isRedirected;
  private boolean hasRenumberedRetry;

  /** Unfinished appends, plus one while {@link #start} runs. */
  private int pendingCount = 1;

  ProduceOperation(ProduceContext context, KafkaRequest request) {
    this.context = context;
    this.startNanos = context.loop().nanoTime();
    this.request = request;
    this.body = (ProduceRequest) request.getBody();
    Connection connection = request.getConnection();
    this.handover =
        connection.getAttachment(
            ProducerHandover.class, () -> new ProducerHandover(context.loop()));
    this.failedSequences =
        connection.getAttachment(
            FailedSequences.class, () -> new FailedSequences(context.loop(), connection));
    this.requestIndex = handover.startRequest();
  }

  void start() {
    context.counters().requestCount.add(1);
    context.counters().pendingRequestCount.add(1);
    context.validator().startRequest(body.transactionalId() != null);
    context.redirector().registerProducer(request.getConnection(), body.acks() != 0);
    long wireBytes = 0;
    boolean usesTopicIds = request.getVersion() >= ProduceContext.FIRST_TOPIC_ID_VERSION;
    for (TopicProduceData topic : body.data().topicData()) {
      String name = usesTopicIds ? null : topic.name();
      TopicRoute route = context.findRoute(request, topic);
      Object topicKey = name == null ? topic.topicId() : name;
      List<PartitionProduceResponse> results = new ArrayList<>(topic.partitionData().size());
      response
          .responses()
          .add(
              new TopicProduceResponse()
                  .setName(topic.name())
                  .setTopicId(topic.topicId())
                  .setPartitionResponses(results));
      for (PartitionProduceData partition : topic.partitionData()) {
        PartitionProduceResponse result =
            new PartitionProduceResponse().setIndex(partition.index());
        results.add(result);
        wireBytes += getBytes(partition).length;
        Errors error = checkRequest(route, name, partition);
        Attempt attempt =
            failedSequences.startAttempt(topicKey, partition.index(), getBytes(partition));
        if (route != null && (error == Errors.NONE || error == Errors.NOT_LEADER_OR_FOLLOWER)) {
          submitBatch(route, attempt, partition, result, error == Errors.NONE);
        } else {
          failBatch(result, error);
          if (name == null || Topic.isLegalName(name)) {
            attempt.recordRefusal(error.exception() instanceof RetriableException);
          }
        }
      }
    }
    raiseThrottleTime(context.quota().recordBytes(request, sizeBytes));
    context
        .pacer()
        .recordRequest(
            request.getConnection(),
            wireBytes,
            context.validator().getDecompressedBytes(),
            startNanos);
    finishPart();
  }

  private Errors checkRequest(
      @Nullable TopicRoute route, @Nullable String name, PartitionProduceData partition) {
    Errors transactionError =
        body.transactionalId() == null ? Errors.NONE : TransactionalAppends.checkRequest(request);
    if (transactionError != Errors.NONE) {
      return transactionError;
    }
    if (body.acks() < -1 || body.acks() > 1) {
      return Errors.INVALID_REQUIRED_ACKS;
    }
    return context.view().checkAccess(request, AclOperation.WRITE, route, name, partition.index());
  }

  private void submitBatch(
      TopicRoute route,
      Attempt attempt,
      PartitionProduceData partition,
      PartitionProduceResponse result,
      boolean isGateway) {
    long nowMillis = context.partitions().getTimeMillis();
    long groupId = route.getGroupId(partition.index());
    byte[] bytes;
    try {
      bytes =
          context
              .validator()
              .validateBatch(partition.records(), request.getVersion(), route, nowMillis);
    } catch (ApiException e) {
      if (e instanceof InvalidTimestampException && !context.partitions().isAgreedTime(nowMillis)) {
        refuseWithoutAgreedTime(attempt, partition, result);
        return;
      }
      attempt.recordRefusal(e instanceof RetriableException);
      pendingCount++;
      new ProducedBatch(
              context,
              this,
              groupId,
              getBytes(partition),
              attempt,
              route.usesLogAppendTime(),
              result)
          .refuseUnlessStored(e, context.validator().getRecordErrors());
      return;
    }
    sizeBytes += bytes.length;
    context.conversions().chargeGrowth(request, bytes.length - getBytes(partition).length);
    pendingCount++;
    boolean needsRetryOrder = mayBeReorderedByRetry(bytes);
    hasReorderableBatch |= needsRetryOrder;
    boolean isRetriedOutOfOrder =
        needsRetryOrder && ClientSoftware.isJavaClient(request.getConnection());
    boolean isRedirectDue =
        !isGateway && context.redirector().isRedirectDue(request, groupId, bytes);
    isRedirected |= isRedirectDue;
    boolean isForwardedFirstBatch =
        isRedirectDue && attempt.mayBeLostIfOvertaken() && context.view().canForwardWrites(request);
    // A refusal would lose a batch with acks=0, and reorder one that is retried out of order.
    boolean isRefused =
        body.acks() != 0
            && !isRetriedOutOfOrder
            && !isForwardedFirstBatch
            && shouldRefuseBatch(route, partition.index(), bytes, isRedirectDue);
    ProducedBatch batch =
        new ProducedBatch(
            context, this, groupId, bytes, attempt, route.usesLogAppendTime(), result);
    if (isRefused) {
      batch.onComplete(PartitionError.UNKNOWN_PARTITION, PartitionClient.UNKNOWN);
    } else if (context.view().mayHaveDeletedQuorum(groupId)) {
      // The records would be deleted once a controller returns.
      batch.onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
      if (needsRetryOrder) {
        request.getConnection().closeWhenIdle();
      }
    } else {
      batch.setRedirectsOnFailure(isForwardedFirstBatch);
      BatchHeader.setResumable(bytes, attempt.isResumable());
      if (body.transactionalId() == null) {
        appendBatch(groupId, bytes, batch);
      } else {
        getTransactionalAppends().appendBatch(request, groupId, bytes, this::appendBatch, batch);
      }
    }
  }

  private TransactionalAppends getTransactionalAppends() {
    return request
        .getConnection()
        .getAttachment(
            TransactionalAppends.class, () -> new TransactionalAppends(context.partitions()));
  }

  /** A client's own retries are in order with idempotence, and without a pipeline. */
  private boolean mayBeReorderedByRetry(byte[] bytes) {
    return body.acks() != 0
        && !BatchHeader.isIdempotent(bytes)
        && ClientSoftware.of(request.getConnection()).pipelinesBatches();
  }

  /** INVALID_TIMESTAMP is final, and the wrong clock may be this broker's. */
  private void refuseWithoutAgreedTime(
      Attempt attempt, PartitionProduceData partition, PartitionProduceResponse result) {
    attempt.recordRefusal(true);
    result.setErrorMessage("The timestamps cannot be checked until two regions agree on the time");
    failBatch(result, Errors.NOT_ENOUGH_REPLICAS);
    if (mayBeReorderedByRetry(getBytes(partition))) {
      request.getConnection().closeWhenIdle();
    }
  }

  private boolean shouldRefuseBatch(
      TopicRoute route, int partitionIndex, byte[] bytes, boolean isRedirectDue) {
    Connection connection = request.getConnection();
    BooleanSupplier needsRefresh =
        () -> context.refreshTrigger().shouldRefuseBatch(connection, route, partitionIndex, bytes);
    if (!mayBeReorderedByRetry(bytes)) {
      return isRedirectDue || needsRefresh.getAsBoolean();
    }
    RefusalFence fence =
        connection.getAttachment(
            RefusalFence.class,
            () ->
                new RefusalFence(
                    context.loop(), connection, context.validator(), context.refusedRecordCount()));
    long groupId = route.getGroupId(partitionIndex);
    if (isRedirectDue) {
      fence.recordRedirection(request, groupId);
      return true;
    }
    return !fence.tryAdmitBatch(request, groupId, bytes, needsRefresh);
  }

  private void appendBatch(long groupId, byte[] bytes, AppendCallback callback) {
    if (body.acks() == 0) {
      context.partitions().append(groupId, bytes, callback);
    } else {
      context
          .getRetries(request.getConnection())
          .appendBatch(request, groupId, bytes, mayBeReorderedByRetry(bytes), callback);
    }
  }

  private void raiseThrottleTime(int millis) {
    response.setThrottleTimeMs(Math.max(response.throttleTimeMs(), millis));
  }

  KafkaRequest getRequest() {
    return request;
  }

  /** Makes every error of the response final. */
  void markRenumberedRetry() {
    hasRenumberedRetry = true;
  }

  void failBatch(PartitionProduceResponse result, Errors error) {
    result
        .setErrorCode(error.code())
        .setBaseOffset(PartitionClient.UNKNOWN)
        .setLogAppendTimeMs(RecordBatch.NO_TIMESTAMP);
    lastError = error;
    context.counters().failedBatchCount.add(1);
  }

  void finishPart() {
    if (--pendingCount > 0) {
      return;
    }
    context.counters().pendingRequestCount.add(-1);
    context.heldRequests().removeRequest(request);
    context.conversions().removeRequest(request);
    if (lastError == Errors.NONE) {
      context.counters().latencyObserver.accept(context.loop().nanoTime() - startNanos);
    }
    if (hasReorderableBatch && ClientSoftware.isJavaClient(request.getConnection())) {
      if (context.view().shouldRedirect(request)
          || context.refreshTrigger().shouldDisconnect(request)) {
        raiseThrottleTime(ProducerHandover.THROTTLE_MILLIS);
        handover.closeAfterResponse(request, requestIndex);
      }
    } else if (hasReorderableBatch && isRedirected && context.view().shouldRedirect(request)) {
      // After a refusal, librdkafka would write to the new gateway with batches still in flight
      // here. After a disconnection, it resends all of them in order.
      request.getConnection().closeWhenIdle();
      request.completeWithoutResponse();
      return;
    }
    if (hasRenumberedRetry) {
      // KafkaJS retries the whole request if its first error is retriable.
      response.responses().stream()
          .flatMap(topic -> topic.partitionResponses().stream())
          .filter(result -> result.errorCode() != Errors.NONE.code())
          .forEach(result -> result.setErrorCode(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code()));
    }
    if (body.acks() != 0) {
      request.respond(response);
      return;
    }
    // Without a response, only a closed connection makes the client refresh its metadata.
    if (lastError != Errors.NONE) {
      request.getConnection().shutdownOutput("Produce with acks=0 failed: " + lastError);
    } else if (isRedirected
        && !(context.view().isDraining() && ClientSoftware.isLegacyRequest(request))) {
      // KafkaJS would reconnect after each batch, and the stop would reset a new connection.
      request.getConnection().shutdownOutput(null);
    }
    request.completeWithoutResponse();
  }

  private static byte[] getBytes(PartitionProduceData partition) {
    return partition.records() instanceof MemoryRecords records
        ? records.buffer().array()
        : new byte[0];
  }
}

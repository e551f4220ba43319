package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ApiRegistry.Ordering;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.TrafficSampler;
import io.stretchlog.kafka.failover.MetadataRefreshTrigger;
import io.stretchlog.kafka.produce.FailedSequences.Attempt;
import io.stretchlog.kafka.routing.ClusterView;
import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.kafka.security.ByteRateQuota;
import io.stretchlog.kafka.security.QuotaType;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.PartitionView;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.agrona.collections.MutableInteger;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.ProduceResponseData.TopicProduceResponse;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.jspecify.annotations.Nullable;

/**
 * Produce and InitProducerId. Whatever {@code acks} says, a batch is acknowledged only once it is
 * durable in two regions. Confined to the node's event loop.
 */
public final class ProduceHandler {
  private static final int FIRST_TOPIC_ID_VERSION = 13;

  /** Counters since the start, and the number of unanswered requests. */
  public record Stats(
      long requestCount,
      long acknowledgedBatchCount,
      long acknowledgedRecordCount,
      long acknowledgedBytes,
      long failedBatchCount,
      int pendingRequestCount) {}

  private final EventLoop loop;
  private final ClusterView view;
  private final PartitionClient partitions;
  private final TrafficSampler traffic;
  private final ControllerClient controller;
  private final MetadataRefreshTrigger refreshTrigger;
  private final ByteRateQuota quota;
  private final BatchValidator validator;
  private final ProducerRedirector redirector;
  private final SequenceConflicts sequenceConflicts;
  private final HeldRequests heldRequests;
  private final SecureRandom producerIdSource = new SecureRandom();
  private final MutableInteger refusedRecordCount = new MutableInteger();
  private long requestCount;
  private long acknowledgedBatchCount;
  private long acknowledgedRecordCount;
  private long acknowledgedBytes;
  private long failedBatchCount;
  private int pendingRequestCount;
  private LongConsumer latencyObserver = durationNanos -> {};

  public ProduceHandler(
      EventLoop loop,
      ClusterView view,
      PartitionClient partitions,
      ControllerClient controller,
      MetadataRefreshTrigger refreshTrigger,
      TrafficSampler traffic,
      Tuning tuning) {
    this.traffic = traffic;
    this.loop = loop;
    this.view = view;
    this.partitions = partitions;
    this.controller = controller;
    this.refreshTrigger = refreshTrigger;
    this.quota = new ByteRateQuota(loop, view::getImage, QuotaType.PRODUCER_BYTE_RATE, tuning);
    this.validator = new BatchValidator(tuning.get(Settings.KAFKA_MAX_DECOMPRESSED_BYTES));
    this.sequenceConflicts = new SequenceConflicts(partitions);
    // The other half of the request buffer remains for available partitions.
    this.heldRequests = new HeldRequests(tuning.get(Settings.KAFKA_REQUEST_BUFFER_BYTES) / 2);
    this.redirector =
        new ProducerRedirector(loop, view, tuning.get(Settings.KAFKA_FORWARDING_GRACE_MS));
  }

  public void registerHandlers(ApiRegistry registry) {
    registry.register(ApiKeys.PRODUCE, Ordering.PIPELINED, this::handleProduce);
    registry.register(ApiKeys.INIT_PRODUCER_ID, Ordering.DEFERRED, this::handleInitProducerId);
  }

  private void handleProduce(KafkaRequest request) {
    Connection connection = request.getConnection();
    if (!ClientSoftware.of(connection).pipelinesBatches() || !hasUnknownPartition(request)) {
      new Operation(request).start();
      return;
    }
    // Another broker may have named this gateway before the partition has reached its metadata.
    // After a refusal, the batch's successors would be stored first.
    getRetries(connection)
        .startAfterRefresh(
            request,
            controller,
            () -> hasUnknownPartition(request),
            () -> request.continueWith(_ -> new Operation(request).start()));
  }

  private boolean hasUnknownPartition(KafkaRequest request) {
    for (TopicProduceData topic : ((ProduceRequest) request.getBody()).data().topicData()) {
      TopicRoute route = findRoute(request, topic);
      for (PartitionProduceData partition : topic.partitionData()) {
        if (route == null || route.getGroupId(partition.index()) == TopicRoute.NO_GROUP) {
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable TopicRoute findRoute(KafkaRequest request, TopicProduceData topic) {
    return request.getVersion() >= FIRST_TOPIC_ID_VERSION
        ? view.findTopic(topic.topicId())
        : view.findTopic(topic.name());
  }

  private GatewayRetries getRetries(Connection connection) {
    return connection.getAttachment(
        GatewayRetries.class,
        () -> new GatewayRetries(loop, view, partitions, heldRequests, connection));
  }

  public void setLatencyObserver(LongConsumer observer) {
    latencyObserver = observer;
  }

  /** See {@link ProducerRedirector#isDrained}. */
  public boolean isDrained() {
    return redirector.isDrained();
  }

  public Stats getStats() {
    return new Stats(
        requestCount,
        acknowledgedBatchCount,
        acknowledgedRecordCount,
        acknowledgedBytes,
        failedBatchCount,
        pendingRequestCount);
  }

  /** Ids are random, so they need no controller and a wiped broker cannot repeat one. */
  private void handleInitProducerId(KafkaRequest request) {
    String transactionalId = ((InitProducerIdRequest) request.getBody()).data().transactionalId();
    if (transactionalId != null) {
      // The one error that every client treats as fatal instead of retrying.
      request.respondWithError(
          transactionalId.isEmpty()
              ? Errors.INVALID_REQUEST
              : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED);
      return;
    }
    request.respond(
        new InitProducerIdResponseData()
            .setProducerId(producerIdSource.nextLong() & Long.MAX_VALUE));
  }

  private static byte[] getBytes(PartitionProduceData partition) {
    return partition.records() instanceof MemoryRecords records
        ? records.buffer().array()
        : new byte[0];
  }

  /** The Java client splits a batch of several records that is too large, and keeps its epoch. */
  private static boolean startsNewJavaEpoch(byte[] batch, ApiException error) {
    return !(error instanceof RetriableException)
        && !(error instanceof RecordTooLargeException && BatchHeader.getLastOffsetDelta(batch) > 0);
  }

  private static Errors convertError(PartitionError error) {
    return switch (error) {
      case NONE -> Errors.NONE;
      // These two make clients retry at the same broker, without refreshing metadata.
      case UNAVAILABLE, OVERLOADED, LOOKUP_REQUIRED, MARKER_PENDING, STAMP_REQUIRED ->
          Errors.NOT_ENOUGH_REPLICAS;
      case OUTCOME_UNKNOWN -> Errors.NOT_ENOUGH_REPLICAS_AFTER_APPEND;
      case UNKNOWN_PARTITION -> Errors.NOT_LEADER_OR_FOLLOWER;
      case OFFSET_OUT_OF_RANGE -> Errors.OFFSET_OUT_OF_RANGE;
      case OUT_OF_ORDER_SEQUENCE, RENUMBERED_RETRY -> Errors.OUT_OF_ORDER_SEQUENCE_NUMBER;
      case DUPLICATE_SEQUENCE -> Errors.DUPLICATE_SEQUENCE_NUMBER;
      case INVALID_PRODUCER_EPOCH -> Errors.INVALID_PRODUCER_EPOCH;
      case UNKNOWN_PRODUCER_ID -> Errors.UNKNOWN_PRODUCER_ID;
      case TOO_MANY_ABORTS -> Errors.POLICY_VIOLATION;
      case NOT_IN_TRANSACTION -> Errors.INVALID_TXN_STATE;
    };
  }

  /** One Produce request. */
  private final class Operation {
    private final KafkaRequest request;
    private final ProduceRequest body;
    private final long startNanos = loop.nanoTime();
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

    Operation(KafkaRequest request) {
      this.request = request;
      this.body = (ProduceRequest) request.getBody();
      Connection connection = request.getConnection();
      this.handover =
          connection.getAttachment(ProducerHandover.class, () -> new ProducerHandover(loop));
      this.failedSequences =
          connection.getAttachment(
              FailedSequences.class, () -> new FailedSequences(loop, connection));
      this.requestIndex = handover.startRequest();
    }

    void start() {
      requestCount++;
      pendingRequestCount++;
      validator.startRequest();
      redirector.registerProducer(request.getConnection(), body.acks() != 0);
      boolean usesTopicIds = request.getVersion() >= FIRST_TOPIC_ID_VERSION;
      for (TopicProduceData topic : body.data().topicData()) {
        String name = usesTopicIds ? null : topic.name();
        TopicRoute route = findRoute(request, topic);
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
      raiseThrottleTime(quota.recordBytes(request, sizeBytes));
      finishPart();
    }

    private Errors checkRequest(
        @Nullable TopicRoute route, @Nullable String name, PartitionProduceData partition) {
      if (body.transactionalId() != null) {
        return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
      }
      if (body.acks() < -1 || body.acks() > 1) {
        return Errors.INVALID_REQUIRED_ACKS;
      }
      return view.checkAccess(request, AclOperation.WRITE, route, name, partition.index());
    }

    private void submitBatch(
        TopicRoute route,
        Attempt attempt,
        PartitionProduceData partition,
        PartitionProduceResponse result,
        boolean isGateway) {
      long nowMillis = partitions.getTimeMillis();
      long groupId = route.getGroupId(partition.index());
      byte[] bytes;
      try {
        bytes =
            validator.validateBatch(partition.records(), request.getVersion(), route, nowMillis);
      } catch (ApiException e) {
        if (e instanceof InvalidTimestampException && !partitions.isAgreedTime(nowMillis)) {
          refuseWithoutAgreedTime(attempt, partition, result);
          return;
        }
        attempt.recordRefusal(e instanceof RetriableException);
        pendingCount++;
        new Batch(groupId, getBytes(partition), attempt, route.usesLogAppendTime(), result)
            .refuseUnlessStored(e, validator.getRecordErrors());
        return;
      }
      sizeBytes += bytes.length;
      pendingCount++;
      boolean needsRetryOrder = mayBeReorderedByRetry(bytes);
      hasReorderableBatch |= needsRetryOrder;
      boolean isRetriedOutOfOrder =
          needsRetryOrder && ClientSoftware.isJavaClient(request.getConnection());
      boolean isRedirectDue =
          !isGateway && redirector.isRedirectDue(request.getConnection(), groupId);
      isRedirected |= isRedirectDue;
      boolean isForwardedFirstBatch =
          isRedirectDue
              && attempt.mayBeLostIfOvertaken()
              && view.canForwardWrites(request.getClientRegion());
      // A refusal would lose a batch with acks=0, and reorder one that is retried out of order.
      boolean isRefused =
          body.acks() != 0
              && !isRetriedOutOfOrder
              && !isForwardedFirstBatch
              && shouldRefuseBatch(route, partition.index(), bytes, isRedirectDue);
      Batch batch = new Batch(groupId, bytes, attempt, route.usesLogAppendTime(), result);
      Long withheldOffset =
          isRetriedOutOfOrder
              ? refreshTrigger.removeWithheldOffset(request.getConnection(), groupId, bytes)
              : null;
      if (isRefused) {
        batch.onComplete(PartitionError.UNKNOWN_PARTITION, PartitionClient.UNKNOWN);
      } else if (view.mayHaveDeletedQuorum(groupId)) {
        // The records would be deleted once a controller returns.
        batch.onComplete(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
        if (needsRetryOrder) {
          request.getConnection().closeWhenIdle();
        }
      } else if (withheldOffset != null) {
        batch.onComplete(PartitionError.NONE, withheldOffset);
      } else {
        // After its refresh, the client retries at the gateway.
        batch.mayWithholdOffset = isRetriedOutOfOrder && isGateway;
        batch.redirectsOnFailure = isForwardedFirstBatch;
        BatchHeader.setResumable(bytes, attempt.isResumable());
        appendBatch(groupId, bytes, batch);
      }
    }

    /** Returns null unless {@code bytes} are from an idempotent Java producer. */
    private @Nullable OldestBatches findOldestBatches(byte[] bytes) {
      Connection connection = request.getConnection();
      return bytes.length >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD
              && BatchHeader.isIdempotent(bytes)
              && ClientSoftware.isJavaClient(connection)
          ? connection.getAttachment(OldestBatches.class, OldestBatches::new)
          : null;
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
      result.setErrorMessage(
          "The timestamps cannot be checked until two regions agree on the time");
      failBatch(result, Errors.NOT_ENOUGH_REPLICAS);
      if (mayBeReorderedByRetry(getBytes(partition))) {
        request.getConnection().closeWhenIdle();
      }
    }

    /** KafkaJS keeps its producer id and epoch after a failed send, and reuses that sequence. */
    private boolean mayReplaceBatches(byte[] bytes) {
      return BatchHeader.isIdempotent(bytes)
          && BatchHeader.getProducerEpoch(bytes) == 0
          && ClientSoftware.isLegacyRequest(request)
          && !ClientSoftware.of(request.getConnection()).mayBeLibrdkafka();
    }

    private SequenceRefusals getSequenceRefusals() {
      return request.getConnection().getAttachment(SequenceRefusals.class, SequenceRefusals::new);
    }

    private boolean shouldRefuseBatch(
        TopicRoute route, int partitionIndex, byte[] bytes, boolean isRedirectDue) {
      Connection connection = request.getConnection();
      BooleanSupplier needsRefresh =
          () -> refreshTrigger.shouldRefuseBatch(connection, route, partitionIndex, bytes);
      if (!mayBeReorderedByRetry(bytes)) {
        return isRedirectDue || needsRefresh.getAsBoolean();
      }
      RefusalFence fence =
          connection.getAttachment(
              RefusalFence.class,
              () -> new RefusalFence(loop, connection, validator, refusedRecordCount));
      long groupId = route.getGroupId(partitionIndex);
      if (isRedirectDue) {
        fence.recordRedirection(request, groupId);
        return true;
      }
      return !fence.tryAdmitBatch(request, groupId, bytes, needsRefresh);
    }

    private void appendBatch(long groupId, byte[] bytes, AppendCallback callback) {
      if (body.acks() == 0) {
        partitions.append(groupId, bytes, callback);
      } else {
        getRetries(request.getConnection())
            .appendBatch(request, groupId, bytes, mayBeReorderedByRetry(bytes), callback);
      }
    }

    private void raiseThrottleTime(int millis) {
      response.setThrottleTimeMs(Math.max(response.throttleTimeMs(), millis));
    }

    private void failBatch(PartitionProduceResponse result, Errors error) {
      result
          .setErrorCode(error.code())
          .setBaseOffset(PartitionClient.UNKNOWN)
          .setLogAppendTimeMs(RecordBatch.NO_TIMESTAMP);
      lastError = error;
      failedBatchCount++;
    }

    private void finishPart() {
      if (--pendingCount > 0) {
        return;
      }
      pendingRequestCount--;
      heldRequests.removeRequest(request);
      if (lastError == Errors.NONE) {
        latencyObserver.accept(loop.nanoTime() - startNanos);
      }
      if (hasReorderableBatch && view.shouldRedirect(request.getClientRegion())) {
        if (ClientSoftware.isJavaClient(request.getConnection())) {
          raiseThrottleTime(ProducerHandover.THROTTLE_MILLIS);
          handover.closeAfterResponse(request, requestIndex);
        } else if (isRedirected) {
          // After a refusal, librdkafka would write to the new gateway with batches still in flight
          // here. After a disconnection, it resends all of them in order.
          request.getConnection().closeWhenIdle();
          request.completeWithoutResponse();
          return;
        }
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
      } else if (isRedirected && !(view.isDraining() && ClientSoftware.isLegacyRequest(request))) {
        // KafkaJS would reconnect after each batch, and the stop would reset a new connection.
        request.getConnection().shutdownOutput(null);
      }
      request.completeWithoutResponse();
    }

    /** One partition's part of the request. */
    private final class Batch implements AppendCallback {
      private final long groupId;
      private final byte[] bytes;
      private final Attempt attempt;
      private final boolean usesLogAppendTime;
      private final PartitionProduceResponse result;
      private boolean mayWithholdOffset;
      private boolean redirectsOnFailure;
      private Errors successCode = Errors.NONE;

      Batch(
          long groupId,
          byte[] bytes,
          Attempt attempt,
          boolean usesLogAppendTime,
          PartitionProduceResponse result) {
        this.groupId = groupId;
        this.bytes = bytes;
        this.attempt = attempt;
        this.usesLogAppendTime = usesLogAppendTime;
        this.result = result;
      }

      @Override
      public void onComplete(PartitionError error, long baseOffset) {
        if (error == PartitionError.NONE
            && BatchHeader.isIdempotent(bytes)
            && ClientSoftware.of(request.getConnection()).mayReuseSequences()) {
          partitions.verifyBatch(
              groupId, baseOffset, bytes, verdict -> handleVerdict(verdict, baseOffset));
        } else {
          handleVerdict(error, baseOffset);
        }
      }

      @Override
      public void onLeaderless() {
        request.releaseProduceWindow();
      }

      /**
       * After a plain success, librdkafka reports all earlier batches as delivered. It takes this
       * code for the success of this batch alone. See journal/librdkafka-first-batch-overtaken.md.
       */
      @Override
      public void onStoredInResumedEpoch(long baseOffset) {
        if (ClientSoftware.of(request.getConnection()).mayBeLibrdkafka()) {
          successCode = Errors.DUPLICATE_SEQUENCE_NUMBER;
        }
        onComplete(PartitionError.NONE, baseOffset);
      }

      /** A stored batch can be invalid at its retry, by its age or after a limit was lowered. */
      void refuseUnlessStored(ApiException cause, List<BatchIndexAndErrorMessage> recordErrors) {
        OldestBatches oldestBatches = findOldestBatches(bytes);
        AppendCallback onLookup =
            (error, baseOffset) -> {
              if (error == PartitionError.OUT_OF_ORDER_SEQUENCE) {
                result.setErrorMessage(cause.getMessage()).setRecordErrors(recordErrors);
                failBatch(result, Errors.forException(cause));
                finishBatch();
              } else {
                handleResult(error, baseOffset);
              }
            };
        if (oldestBatches == null || cause instanceof RetriableException) {
          onLookup.onComplete(PartitionError.OUT_OF_ORDER_SEQUENCE, PartitionClient.UNKNOWN);
        } else if (startsNewJavaEpoch(bytes, cause) && !oldestBatches.isOldest(groupId, bytes)) {
          oldestBatches.recordRetriableRefusal(groupId, bytes);
          result.setErrorMessage(cause.getMessage());
          handleResult(PartitionError.UNAVAILABLE, PartitionClient.UNKNOWN);
        } else {
          partitions.findDuplicate(groupId, bytes, onLookup);
        }
      }

      private void handleRenumberedRetry() {
        if (getSequenceRefusals().detectResentRecords(groupId, bytes)) {
          sequenceConflicts.appendResentRecords(groupId, bytes, this);
          return;
        }
        hasRenumberedRetry = true;
        result.setErrorMessage("These records are already stored with another sequence");
        failBatch(result, Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        finishBatch();
      }

      private void handleVerdict(PartitionError error, long baseOffset) {
        if (error == PartitionError.RENUMBERED_RETRY) {
          handleRenumberedRetry();
        } else if (error == PartitionError.OUT_OF_ORDER_SEQUENCE && mayReplaceBatches(bytes)) {
          boolean isKnownToReuse = getSequenceRefusals().detectSequenceReuse(groupId, bytes);
          sequenceConflicts.resolveConflict(groupId, bytes, isKnownToReuse, this::handleResult);
        } else {
          handleResult(error, baseOffset);
        }
      }

      private void handleResult(PartitionError appendError, long baseOffset) {
        PartitionError error = attempt.recordResult(appendError, view.getImage().getFeatureLevel());
        if (error == PartitionError.OUT_OF_ORDER_SEQUENCE) {
          refreshTrigger.recordSequenceGap(request.getConnection());
          if (mayReplaceBatches(bytes)) {
            getSequenceRefusals().recordRefusal(groupId, bytes);
          }
        }
        if (error != PartitionError.NONE) {
          Errors code = convertError(error);
          boolean isRedirect = redirectsOnFailure && code == Errors.NOT_ENOUGH_REPLICAS;
          failBatch(result, isRedirect ? Errors.NOT_LEADER_OR_FOLLOWER : code);
          finishBatch();
        } else if (mayWithholdOffset
            && refreshTrigger.shouldWithholdOffset(
                request.getConnection(), groupId, bytes, baseOffset)) {
          failBatch(result, Errors.NETWORK_EXCEPTION);
          finishBatch();
        } else {
          acknowledge(baseOffset);
        }
      }

      private void acknowledge(long baseOffset) {
        result.setErrorCode(successCode.code()).setBaseOffset(baseOffset);
        OldestBatches oldestBatches = findOldestBatches(bytes);
        if (oldestBatches != null) {
          oldestBatches.recordAcknowledgement(groupId, bytes);
        }
        acknowledgedBatchCount++;
        int recordCount = BatchHeader.getRecordCount(bytes);
        acknowledgedRecordCount += recordCount;
        traffic.recordWrite(request, groupId, recordCount, bytes.length);
        acknowledgedBytes += bytes.length;
        if (!usesLogAppendTime) {
          finishBatch();
          return;
        }
        // The stored time is that of the first attempt, raised to that of the preceding batch.
        partitions.findAppendTime(
            groupId,
            baseOffset,
            timeMillis -> {
              result.setLogAppendTimeMs(timeMillis);
              finishBatch();
            });
      }

      private void finishBatch() {
        // With UNKNOWN_PRODUCER_ID and a negative log start, the Java client retries forever.
        PartitionView replica = partitions.findView(groupId);
        result.setLogStartOffset(replica == null ? 0 : replica.logStartOffset());
        finishPart();
      }
    }
  }
}

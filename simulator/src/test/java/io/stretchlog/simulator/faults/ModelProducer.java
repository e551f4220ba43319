package io.stretchlog.simulator.faults;

import io.stretchlog.partition.AppendCallback;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.Partitions;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A producer with up to five batches in flight. With idempotence it resends until each batch is
 * acknowledged; without, it sends each batch once, so that any duplicate is the brokers' fault.
 */
final class ModelProducer extends ModelClient {
  private static final int MAX_IN_FLIGHT_COUNT = 5;

  private record Response(PartitionError error, long baseOffset) {}

  private final BatchRegistry registry;
  private final long producerId;
  private final List<ModelBatch> unacknowledgedBatches = new ArrayList<>();
  private ModelBatch lastBatch;
  private int nextSequence;
  private boolean isResendDue;
  private boolean isStopped;

  ModelProducer(
      FaultCluster cluster,
      BatchRegistry registry,
      ModelLog log,
      String region,
      boolean isIdempotent,
      int meanIntervalMillis) {
    super(cluster, log, region, meanIntervalMillis);
    this.registry = registry;
    producerId = isIdempotent ? cluster.random.nextLong(Long.MAX_VALUE) : -1;
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  @Override
  public boolean isCaughtUp() {
    return unacknowledgedBatches.isEmpty() && getPendingRequestCount() == 0;
  }

  @Override
  void sendRequests() {
    if (isResendDue) {
      isResendDue = false;
      unacknowledgedBatches.forEach(this::sendBatch);
    }
    for (int count = cluster.random.nextInt(8) == 0 ? MAX_IN_FLIGHT_COUNT : 1; count > 0; count--) {
      if (!isStopped
          && Math.max(unacknowledgedBatches.size(), getPendingRequestCount())
              < MAX_IN_FLIGHT_COUNT) {
        sendBatch(createBatch());
      }
    }
  }

  @Override
  void onDisconnected() {
    isResendDue = true;
    if (producerId < 0) {
      // Order is promised only within one connection.
      lastBatch = null;
    }
  }

  private ModelBatch createBatch() {
    ModelBatch batch = registry.createSuccessor(lastBatch, log.groupId, producerId, nextSequence);
    lastBatch = batch;
    nextSequence += batch.records.size();
    if (producerId >= 0) {
      unacknowledgedBatches.add(batch);
    }
    return batch;
  }

  private void sendBatch(ModelBatch batch) {
    long sendMillis = cluster.scheduler.getNowMillis();
    boolean hasPredecessor = batch.predecessor == null || batch.predecessor.isCommitted();
    this.<Response>sendRequest(
        (partitions, callback) ->
            partitions.append(
                log.groupId,
                batch.bytes,
                new AppendCallback() {
                  @Override
                  public void onComplete(PartitionError error, long baseOffset) {
                    callback.accept(new Response(error, baseOffset));
                  }

                  @Override
                  public LongConsumer createOutcomeListener() {
                    return baseOffset -> checkLateOutcome(batch, baseOffset);
                  }
                }),
        response -> checkResponse(batch, hasPredecessor, response),
        response -> {
          if (response.error() == PartitionError.NONE) {
            recordSuccess(sendMillis);
            // An acknowledgement implies all earlier sequences.
            unacknowledgedBatches.removeIf(earlier -> earlier.id <= batch.id);
          } else if (producerId >= 0 || getPendingRequestCount() == 0) {
            disconnect();
          }
        });
  }

  private static boolean isSequenceError(Response response) {
    return response.error() == PartitionError.OUT_OF_ORDER_SEQUENCE
        || response.error() == PartitionError.UNKNOWN_PRODUCER_ID;
  }

  /** A gateway answers a client's retry from this outcome, so it must be as final as a response. */
  private void checkLateOutcome(ModelBatch batch, long baseOffset) {
    boolean isStored = baseOffset != Partitions.UNKNOWN;
    cluster.trace.recordEvent(isStored ? "late-outcome-stored" : "late-outcome-absent", batch);
    Response response =
        new Response(isStored ? PartitionError.NONE : PartitionError.UNAVAILABLE, baseOffset);
    // The model learns of an applied batch after the step.
    if (!log.isDiscarded()) {
      cluster.scheduler.scheduleMillis(0, () -> checkResponse(batch, true, response));
    }
  }

  private void checkResponse(ModelBatch batch, boolean hadPredecessor, Response response) {
    cluster.trace.recordEvent(
        response.error() == PartitionError.NONE ? "produce" : "produce-error",
        this,
        batch,
        response);
    Invariant.ACKNOWLEDGED_OFFSET.check(
        response.error() == PartitionError.NONE
            ? batch.isStoredAt(response.baseOffset())
            : response.baseOffset() == Partitions.UNKNOWN,
        "%s got %s",
        batch,
        response);
    switch (response.error()) {
      case NONE, OUTCOME_UNKNOWN -> {}
      case UNAVAILABLE, OVERLOADED, UNKNOWN_PARTITION -> {
        batch.isRefused = producerId < 0;
        Invariant.REFUSAL_IS_FINAL.check(
            !batch.isRefused || !batch.isCommitted(), "%s got %s", batch, response);
      }
      case DUPLICATE_SEQUENCE ->
          Invariant.NO_FALSE_SEQUENCE_ERROR.check(
              batch.isCommitted() && !unacknowledgedBatches.contains(batch),
              "%s got %s",
              batch,
              response);
      default ->
          Invariant.NO_FALSE_SEQUENCE_ERROR.check(
              isSequenceError(response) && producerId >= 0 && !hadPredecessor,
              "%s got %s",
              batch,
              response);
    }
  }
}

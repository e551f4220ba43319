package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.clients.SimulatedClient;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/**
 * A producer to all partitions, which are of different topics. Like the stock ones, it pipelines
 * requests of one batch per partition, and retries each batch in order until it is acknowledged.
 */
final class ProtocolProducer extends ProtocolClient {
  private static final int MAX_IDEMPOTENT_IN_FLIGHT_COUNT = 5;

  /** A default Java batch holds this many messages of 1 KB. */
  private static final int MAX_MESSAGES_PER_BATCH = 16;

  /** An unacknowledged batch. {@code scheduledMillis} is the send time of its oldest message. */
  private static final class PendingBatch {
    final PartitionQueue queue;
    final ModelBatch batch;
    final long scheduledMillis;
    boolean isInFlight;
    boolean hadPredecessor;
    long sendMillis;
    long retryMillis;

    PendingBatch(PartitionQueue queue, ModelBatch batch, long scheduledMillis) {
      this.queue = queue;
      this.batch = batch;
      this.scheduledMillis = scheduledMillis;
    }
  }

  private final BatchRegistry registry;
  private final boolean isIdempotent;
  private final int meanIntervalMillis;
  private final List<PartitionQueue> queues;
  private LongConsumer acknowledgementListener = scheduledMillis -> {};
  private boolean isStopped;
  private int serverTimeoutMillis = 30_000;
  private boolean pipelinesRetries;

  ProtocolProducer(
      CheckedCluster checked,
      SimulatedClient client,
      boolean isIdempotent,
      int meanIntervalMillis) {
    super(checked.cluster, client);
    registry = checked.registry;
    this.isIdempotent = isIdempotent;
    this.meanIntervalMillis = meanIntervalMillis;
    queues = checked.logs.getLogs().stream().map(PartitionQueue::new).toList();
  }

  /** Passes the time at which the application sent the oldest message of an acknowledged batch. */
  void setAcknowledgementListener(LongConsumer listener) {
    acknowledgementListener = listener;
  }

  @Override
  public void start() {
    super.start();
    sendMessage();
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  /** Reverts {@link #stop}. */
  void resume() {
    isStopped = false;
    sendMessage();
  }

  @Override
  public List<Long> listGroupIds() {
    return queues.stream().map(queue -> queue.log.groupId).toList();
  }

  @Override
  public long getLastSuccessMillis() {
    return queues.stream().mapToLong(queue -> queue.lastSuccessMillis).min().orElseThrow();
  }

  @Override
  public boolean isCaughtUp() {
    return queues.stream()
        .allMatch(queue -> queue.batches.isEmpty() && queue.messageMillis.isEmpty());
  }

  private void sendMessage() {
    if (!isStopped) {
      cluster.chooseRandom(queues).messageMillis.add(cluster.scheduler.getNowMillis());
      client.wakeUp();
      cluster.scheduler.scheduleMillis(
          (long) (cluster.random.nextExponential() * meanIntervalMillis), this::sendMessage);
    }
  }

  @Override
  void sendRequests() {
    Map<Node, List<PendingBatch>> batchesByLeader = new LinkedHashMap<>();
    for (PartitionQueue queue : queues) {
      Node leader = client.findLeader(queue.partition);
      if (leader != null && queue.canSend(leader) && client.prepareToSend(leader)) {
        batchesByLeader
            .computeIfAbsent(leader, _ -> new ArrayList<>())
            .add(queue.takeBatch(leader));
      }
    }
    batchesByLeader.forEach(this::sendRequest);
  }

  /**
   * Lets librdkafka resend a batch while its predecessors are in flight to the same broker, as the
   * library does. By default it resends one batch per round trip, which prolongs its waits.
   */
  ProtocolProducer pipelineRetries() {
    pipelinesRetries = true;
    return this;
  }

  /**
   * Sends the client's own timeout, so that the gateway reports an unknown outcome in time. By
   * default the producer abandons a request that the gateway still holds.
   */
  ProtocolProducer sendOwnTimeout() {
    serverTimeoutMillis = client.requestTimeoutMillis;
    return this;
  }

  private void sendRequest(Node leader, List<PendingBatch> batches) {
    ProduceRequestData request =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(serverTimeoutMillis);
    Map<Uuid, PendingBatch> batchesByTopicId = new LinkedHashMap<>();
    for (PendingBatch pending : batches) {
      String topic = pending.queue.partition.topic();
      batchesByTopicId.put(client.getTopicId(topic), pending);
      MemoryRecords records = MemoryRecords.readableRecords(ByteBuffer.wrap(pending.batch.bytes));
      request
          .topicData()
          .add(
              new TopicProduceData()
                  .setName(topic)
                  .setTopicId(client.getTopicId(topic))
                  .setPartitionData(List.of(new PartitionProduceData().setRecords(records))));
    }
    client.send(
        leader,
        ProduceRequest.builder(request),
        response -> handleResponse(batchesByTopicId, response));
    client.wakeUp();
  }

  private void handleResponse(Map<Uuid, PendingBatch> batchesByTopicId, ClientResponse response) {
    if (response.responseBody() instanceof ProduceResponse body) {
      for (var topic : body.data().responses()) {
        PartitionProduceResponse result = topic.partitionResponses().getFirst();
        handleResult(
            batchesByTopicId.remove(topic.topicId()),
            Errors.forCode(result.errorCode()),
            result.baseOffset());
      }
      Invariant.NO_FATAL_CLIENT_ERROR.check(
          batchesByTopicId.isEmpty(), "%s got the incomplete %s", this, body);
    }
    batchesByTopicId
        .values()
        .forEach(pending -> handleResult(pending, Errors.NETWORK_EXCEPTION, -1));
  }

  private void handleResult(PendingBatch pending, Errors error, long baseOffset) {
    ModelBatch batch = pending.batch;
    PartitionQueue queue = pending.queue;
    cluster.trace.recordEvent(
        "kafka-produce-" + error, this, queue.leader, batch, pending.scheduledMillis);
    pending.isInFlight = false;
    pending.retryMillis = cluster.scheduler.getNowMillis() + SimulatedClient.RETRY_BACKOFF_MILLIS;
    switch (error) {
      case NONE, DUPLICATE_SEQUENCE_NUMBER -> {
        Invariant.ACKNOWLEDGED_OFFSET.check(
            error == Errors.NONE ? batch.isStoredAt(baseOffset) : batch.isCommitted(),
            "%s got %s and offset %d for %s",
            this,
            error,
            baseOffset,
            batch);
        queue.batches.remove(pending);
        queue.lastSuccessMillis = pending.sendMillis;
        acknowledgementListener.accept(pending.scheduledMillis);
      }
      case OUT_OF_ORDER_SEQUENCE_NUMBER, UNKNOWN_PRODUCER_ID ->
          Invariant.NO_FALSE_SEQUENCE_ERROR.check(
              !pending.hadPredecessor || !queue.batches.contains(pending),
              "%s got %s for %s",
              this,
              error,
              batch);
      case NOT_LEADER_OR_FOLLOWER, NOT_ENOUGH_REPLICAS -> prepareRetry(error);
      default -> {
        prepareRetry(error);
        batch.unsafeRetryCount += isIdempotent ? 0 : 1;
      }
    }
  }

  private final class PartitionQueue {
    final ModelLog log;
    final TopicPartition partition;
    final ArrayDeque<Long> messageMillis = new ArrayDeque<>();
    final List<PendingBatch> batches = new ArrayList<>();
    Node leader;
    long lastSuccessMillis;
    private final long producerId;
    private int nextSequence;
    private ModelBatch lastBatch;

    PartitionQueue(ModelLog log) {
      this.log = log;
      partition = cluster.getTopicPartition(log.groupId);
      producerId = isIdempotent ? cluster.random.nextLong(Long.MAX_VALUE) : -1;
    }

    boolean canSend(Node currentLeader) {
      PendingBatch failed = findFailedBatch();
      boolean isDrained = batches.stream().noneMatch(pending -> pending.isInFlight);
      // librdkafka waits only with idempotence. Always waiting leaves reordering to the brokers.
      if (client.library == SimulatedClient.Library.LIBRDKAFKA
          && !isDrained
          && ((failed != null && !canPipelineRetry(failed)) || !currentLeader.equals(leader))) {
        return false;
      }
      if (failed != null) {
        return failed.retryMillis <= cluster.scheduler.getNowMillis()
            && (!isIdempotent || failed == batches.getFirst());
      }
      return !messageMillis.isEmpty()
          && (!isIdempotent || batches.size() < MAX_IDEMPOTENT_IN_FLIGHT_COUNT);
    }

    private boolean canPipelineRetry(PendingBatch failed) {
      return pipelinesRetries
          && batches.stream().skip(batches.indexOf(failed)).noneMatch(later -> later.isInFlight);
    }

    PendingBatch takeBatch(Node currentLeader) {
      leader = currentLeader;
      PendingBatch pending = findFailedBatch();
      if (pending == null) {
        pending = createBatch();
        batches.add(pending);
      }
      ModelBatch predecessor = pending.batch.predecessor;
      pending.hadPredecessor = predecessor == null || predecessor.isCommitted();
      pending.isInFlight = true;
      pending.sendMillis = cluster.scheduler.getNowMillis();
      return pending;
    }

    private PendingBatch findFailedBatch() {
      return batches.stream().filter(pending -> !pending.isInFlight).findFirst().orElse(null);
    }

    private PendingBatch createBatch() {
      long scheduledMillis = messageMillis.element();
      for (int i = 0; i < MAX_MESSAGES_PER_BATCH; i++) {
        messageMillis.poll();
      }
      lastBatch = registry.createSuccessor(lastBatch, log.groupId, producerId, nextSequence);
      nextSequence += lastBatch.records.size();
      return new PendingBatch(this, lastBatch, scheduledMillis);
    }
  }
}

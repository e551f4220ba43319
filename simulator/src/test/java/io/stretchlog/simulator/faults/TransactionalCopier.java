package io.stretchlog.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.faults.TransactionChecker.Transaction;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopics;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestPartition;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData.TxnOffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnRequest;
import org.apache.kafka.common.requests.AddPartitionsToTxnRequest;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;

/**
 * One instance of a job that copies its inputs in transactions. It pipelines batches, and its
 * connections fail while some are stored or may still arrive. It aborts some transactions, also
 * then, and continues as its {@link TransactionalLibrary} does. After it has been fenced, it starts
 * again only while it is the job's active instance.
 */
final class TransactionalCopier {
  static final int TRANSACTION_TIMEOUT_MILLIS = 8_000;
  static final String INPUT_TOPIC = "input";

  private record Batch(String topic, int sequence, long firstInput, int recordCount) {}

  /** The instances of one job, whose name is their transactional id and their group id. */
  static final class Job {
    final String name;
    TransactionalCopier activeInstance;

    /** Whether the active instance stops once it has read the committed offset. */
    boolean isFinishing;

    Long finalOffset;
    int commitCount;

    /** The latest time at which an InitProducerId that has since succeeded was first sent. */
    private long lastInitStartNanos = Long.MIN_VALUE;

    Job(String name) {
      this.name = name;
    }
  }

  private final FaultCluster cluster;
  private final SimulatedClient client;
  private final TransactionalLibrary library;
  private final TransactionChecker checker;
  private final SequentialCaller caller;
  private final Job job;
  private final List<String> topics;
  private final boolean usesVersion2;
  private final Map<String, Integer> sequencesByTopic = new HashMap<>();
  private final Set<String> addedTopics = new HashSet<>();
  private long producerId;
  private short epoch;
  private boolean needsNewEpoch;
  private String abandonedTopic;
  private long initEndNanos;
  private Transaction transaction;

  TransactionalCopier(
      FaultCluster cluster,
      SimulatedClient client,
      TransactionalLibrary library,
      TransactionChecker checker,
      Job job,
      List<String> topics) {
    this.cluster = cluster;
    this.client = client;
    this.library = library;
    this.checker = checker;
    this.job = job;
    this.topics = topics;
    caller = new SequentialCaller(cluster, client, job.name);
    usesVersion2 = library == TransactionalLibrary.JAVA_4;
  }

  /** Starts as a new process. The previous active instance continues until it is fenced. */
  void activate() {
    job.activeInstance = this;
    crash();
    long startNanos = cluster.scheduler.getNowNanos();
    initProducer(
        new InitProducerIdRequestData(),
        () -> {
          initEndNanos = cluster.scheduler.getNowNanos();
          job.lastInitStartNanos = Math.max(job.lastInitStartNanos, startNanos);
          fetchOffset();
        });
  }

  private void initProducer(InitProducerIdRequestData request, Runnable onSuccess) {
    request.setTransactionalId(job.name).setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MILLIS);
    callCoordinator(
        new InitProducerIdRequest.Builder(request),
        response -> {
          var result = ((InitProducerIdResponse) response).data();
          startEpoch(result.producerId(), result.producerEpoch());
          onSuccess.run();
        });
  }

  /** Stops without ending the open transaction. */
  void crash() {
    caller.cancelCall();
  }

  private void startEpoch(long newProducerId, short newEpoch) {
    producerId = newProducerId;
    epoch = newEpoch;
    needsNewEpoch = false;
    sequencesByTopic.clear();
  }

  private void fetchOffset() {
    var topic = new OffsetFetchRequestTopics().setName(INPUT_TOPIC).setPartitionIndexes(List.of(0));
    var group = new OffsetFetchRequestGroup().setGroupId(job.name).setTopics(List.of(topic));
    var request = new OffsetFetchRequestData().setRequireStable(true).setGroups(List.of(group));
    callCoordinator(
        OffsetFetchRequest.Builder.forTopicNames(request, true),
        response -> {
          var result = ((OffsetFetchResponse) response).group(job.name);
          long offset =
              Math.max(0, result.topics().getFirst().partitions().getFirst().committedOffset());
          if (job.isFinishing) {
            job.finalOffset = offset;
          } else {
            beginTransaction(offset);
          }
        });
  }

  private void beginTransaction(long firstInput) {
    transaction =
        checker.beginTransaction(job.name, firstInput, firstInput + cluster.random.nextInt(1, 7));
    addedTopics.clear();
    if (cluster.random.nextInt(3) == 0) {
      caller.delayNextCall(cluster.random.nextInt(500));
    }
    copyInputs(firstInput);
  }

  private void copyInputs(long input) {
    if (input == transaction.endInput) {
      addOffsets();
      return;
    }
    boolean followsAbandonedBatches = abandonedTopic != null;
    String topic = followsAbandonedBatches ? abandonedTopic : cluster.chooseRandom(topics);
    abandonedTopic = null;
    List<Batch> batches = new ArrayList<>();
    int batchCount = cluster.random.nextInt(1, followsAbandonedBatches ? 3 : 5);
    long nextInput = input;
    while (batches.size() < batchCount && nextInput < transaction.endInput) {
      int count = nextInput + 1 < transaction.endInput && cluster.random.nextInt(4) == 0 ? 2 : 1;
      int endSequence = sequencesByTopic.merge(topic, count, Integer::sum);
      batches.add(new Batch(topic, endSequence - count, nextInput, count));
      nextInput += count;
    }
    long endInput = nextInput;
    Runnable onSent =
        () -> {
          releaseDelayedRequests(followsAbandonedBatches ? 0.7 : 0.1);
          copyInputs(endInput);
        };
    Runnable sendBatches = () -> sendBatches(batches, false, onSent);
    if (usesVersion2 || !addedTopics.add(topic)) {
      sendBatches.run();
    } else {
      callCoordinator(
          AddPartitionsToTxnRequest.Builder.forClient(
              job.name, producerId, epoch, List.of(new TopicPartition(topic, 0))),
          _ -> sendBatches.run());
    }
  }

  /** Removes each of {@code batches} once the library would report it as sent. */
  private void sendBatches(List<Batch> batches, boolean isRetry, Runnable onSent) {
    List<Batch> window = batches.stream().limit(library.getMaxInFlightCount(isRetry)).toList();
    releaseDelayedRequests(0.1);
    caller.callLeader(
        new TopicPartition(window.getFirst().topic(), 0),
        window.stream().<AbstractRequest.Builder<?>>map(this::createProduceRequest).toList(),
        cluster.random.nextInt(8) == 0 ? cluster.random.nextInt(window.size() + 1) : -1,
        errors -> {
          for (int index = 0; index < errors.size(); index++) {
            if (!handleBatchResult(batches, window.get(index), errors.get(index))) {
              return;
            }
          }
          boolean hasFailed = batches.stream().anyMatch(window::contains);
          if (batches.isEmpty()) {
            onSent.run();
          } else if (hasFailed
              && cluster.random.nextInt(errors.contains(Errors.NETWORK_EXCEPTION) ? 2 : 8) == 0) {
            abortWithBatches(batches);
          } else {
            sendBatches(batches, hasFailed, onSent);
          }
        });
  }

  /** Returns false if the producer cannot continue. */
  private boolean handleBatchResult(List<Batch> batches, Batch batch, Errors error) {
    if (error == Errors.NONE && library.isLibrdkafka()) {
      batches.subList(0, batches.indexOf(batch) + 1).clear();
    } else if (error == Errors.NONE
        || (error == Errors.DUPLICATE_SEQUENCE_NUMBER && library != TransactionalLibrary.KAFKAJS)) {
      batches.remove(batch);
    } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && library.reusesSequencesInEpoch()) {
      // An abandoned batch has been stored with this sequence.
      restartIfActive();
      return false;
    } else if (error != Errors.OUT_OF_ORDER_SEQUENCE_NUMBER || batch.equals(batches.getFirst())) {
      return shouldRetry(error);
    }
    return true;
  }

  private void abortWithBatches(List<Batch> batches) {
    cluster.trace.recordEvent("abandon-" + library, transaction, producerId, epoch);
    abandonedTopic = batches.getFirst().topic();
    needsNewEpoch = library == TransactionalLibrary.JAVA_3;
    if (!library.isJava()) {
      int recordCount = batches.stream().mapToInt(Batch::recordCount).sum();
      sequencesByTopic.merge(batches.getFirst().topic(), -recordCount, Integer::sum);
    }
    endTransaction(false);
  }

  private void releaseDelayedRequests(double probability) {
    if (cluster.random.nextDouble() < probability) {
      client.releaseStalledConnections();
      caller.delayNextCall(cluster.random.nextInt(100));
    }
  }

  private AbstractRequest.Builder<?> createProduceRequest(Batch batch) {
    SimpleRecord[] records =
        LongStream.range(batch.firstInput(), batch.firstInput() + batch.recordCount())
            .mapToObj(each -> transaction.formatRecord(each).getBytes(UTF_8))
            .map(bytes -> new SimpleRecord(0, bytes, bytes))
            .toArray(SimpleRecord[]::new);
    MemoryRecords encoded =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, batch.sequence(), records);
    var request =
        new ProduceRequestData()
            .setTransactionalId(job.name)
            .setAcks((short) -1)
            .setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(batch.topic())
                .setPartitionData(List.of(new PartitionProduceData().setRecords(encoded))));
    return new ProduceRequest.Builder(library.produceVersion, library.produceVersion, request);
  }

  private void addOffsets() {
    if (usesVersion2) {
      commitOffset();
      return;
    }
    var request =
        new AddOffsetsToTxnRequestData()
            .setTransactionalId(job.name)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setGroupId(job.name);
    callCoordinator(new AddOffsetsToTxnRequest.Builder(request), _ -> commitOffset());
  }

  private void commitOffset() {
    var partition = new TxnOffsetCommitRequestPartition().setCommittedOffset(transaction.endInput);
    var topic =
        new TxnOffsetCommitRequestTopic().setName(INPUT_TOPIC).setPartitions(List.of(partition));
    var request =
        new TxnOffsetCommitRequestData()
            .setTransactionalId(job.name)
            .setGroupId(job.name)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setTopics(List.of(topic));
    callCoordinator(
        TxnOffsetCommitRequest.Builder.forTopicNames(request, usesVersion2),
        _ -> endTransaction(cluster.random.nextInt(4) > 0));
  }

  private void endTransaction(boolean isCommit) {
    Transaction ended = transaction;
    ended.hasCommitCall = isCommit;
    ended.wasFencedBeforeCommit = job.lastInitStartNanos > initEndNanos;
    var request =
        new EndTxnRequestData()
            .setTransactionalId(job.name)
            .setProducerId(producerId)
            .setProducerEpoch(epoch)
            .setCommitted(isCommit);
    callCoordinator(
        new EndTxnRequest.Builder(request, usesVersion2),
        response -> {
          cluster.trace.recordEvent(
              (isCommit ? "commit-v" : "abort-v") + (usesVersion2 ? 2 : 1),
              ended,
              producerId,
              epoch);
          ended.isCommitAcknowledged = isCommit;
          job.commitCount += isCommit ? 1 : 0;
          var result = ((EndTxnResponse) response).data();
          if (usesVersion2) {
            startEpoch(result.producerId(), result.producerEpoch());
          }
          if (needsNewEpoch || result.errorCode() != Errors.NONE.code()) {
            initProducer(
                new InitProducerIdRequestData().setProducerId(producerId).setProducerEpoch(epoch),
                () -> beginTransaction(ended.firstInput));
          } else {
            beginTransaction(isCommit ? ended.endInput : ended.firstInput);
          }
        });
  }

  private void callCoordinator(
      AbstractRequest.Builder<?> request, Consumer<AbstractResponse> onSuccess) {
    caller.callCoordinator(
        request,
        (error, response) -> {
          boolean requiresInit =
              error == Errors.INVALID_PRODUCER_ID_MAPPING
                  && library == TransactionalLibrary.LIBRDKAFKA_2
                  && request instanceof EndTxnRequest.Builder end
                  && !end.data.committed();
          if (error == Errors.NONE || requiresInit) {
            onSuccess.accept(response);
          } else if (shouldRetry(error)) {
            callCoordinator(request, onSuccess);
          }
        });
  }

  /** Handles a fence. Any other error at which stock clients stop fails the run. */
  private boolean shouldRetry(Errors error) {
    if (error == Errors.PRODUCER_FENCED || error == Errors.INVALID_PRODUCER_EPOCH) {
      restartIfActive();
      return false;
    }
    Invariant.NO_FATAL_CLIENT_ERROR.check(
        error.exception() instanceof RetriableException,
        "%s got %s in %s",
        job.name,
        error,
        transaction);
    return true;
  }

  private void restartIfActive() {
    if (job.activeInstance == this) {
      activate();
    }
  }
}

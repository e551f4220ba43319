package io.stretchlog.simulator.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.faults.TransactionChecker.Transaction;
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
 * One instance of a job that copies its inputs in transactions. It aborts some, also while a batch
 * may still arrive, and in version 1 it then reuses that batch's sequence. After it has been
 * fenced, it starts again only while it is the job's active instance.
 */
final class TransactionalCopier {
  static final int TRANSACTION_TIMEOUT_MILLIS = 8_000;
  static final String INPUT_TOPIC = "input";

  private static final short VERSION_1_PRODUCE = 11;
  private static final short VERSION_2_PRODUCE = 12;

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
  private final TransactionChecker checker;
  private final SequentialCaller caller;
  private final Job job;
  private final List<String> topics;
  private final boolean usesVersion2;
  private final Map<String, Integer> sequencesByTopic = new HashMap<>();
  private final Set<String> addedTopics = new HashSet<>();
  private long producerId;
  private short epoch;
  private long initEndNanos;
  private Transaction transaction;

  TransactionalCopier(
      FaultCluster cluster,
      SimulatedClient client,
      TransactionChecker checker,
      Job job,
      List<String> topics) {
    this.cluster = cluster;
    this.checker = checker;
    this.job = job;
    this.topics = topics;
    caller = new SequentialCaller(cluster, client, job.name);
    usesVersion2 = client.library == SimulatedClient.Library.JAVA && cluster.random.nextInt(4) > 0;
  }

  /** Starts as a new process. The previous active instance continues until it is fenced. */
  void activate() {
    job.activeInstance = this;
    crash();
    long startNanos = cluster.scheduler.getNowNanos();
    var request =
        new InitProducerIdRequestData()
            .setTransactionalId(job.name)
            .setTransactionTimeoutMs(TRANSACTION_TIMEOUT_MILLIS);
    callCoordinator(
        new InitProducerIdRequest.Builder(request),
        response -> {
          var result = ((InitProducerIdResponse) response).data();
          startEpoch(result.producerId(), result.producerEpoch());
          initEndNanos = cluster.scheduler.getNowNanos();
          job.lastInitStartNanos = Math.max(job.lastInitStartNanos, startNanos);
          fetchOffset();
        });
  }

  /** Stops without ending the open transaction. */
  void crash() {
    caller.cancelCall();
  }

  private void startEpoch(long newProducerId, short newEpoch) {
    producerId = newProducerId;
    epoch = newEpoch;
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
        checker.beginTransaction(job.name, firstInput, firstInput + cluster.random.nextInt(1, 6));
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
    String topic = cluster.chooseRandom(topics);
    long endInput = Math.min(transaction.endInput, input + cluster.random.nextInt(1, 3));
    if (usesVersion2 || !addedTopics.add(topic)) {
      sendBatch(topic, input, endInput);
    } else {
      callCoordinator(
          AddPartitionsToTxnRequest.Builder.forClient(
              job.name, producerId, epoch, List.of(new TopicPartition(topic, 0))),
          _ -> sendBatch(topic, input, endInput));
    }
  }

  private void sendBatch(String topic, long input, long endInput) {
    caller.callLeader(
        new TopicPartition(topic, 0),
        () -> createProduceRequest(topic, input, endInput),
        (error, _) -> {
          if (error == Errors.NONE) {
            sequencesByTopic.merge(topic, (int) (endInput - input), Integer::sum);
            copyInputs(endInput);
          } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && !usesVersion2) {
            // An abandoned batch has been stored with this sequence.
            restartIfActive();
          } else if (shouldRetry(error)) {
            if (cluster.random.nextInt(4) == 0) {
              endTransaction(false);
            } else {
              sendBatch(topic, input, endInput);
            }
          }
        });
  }

  private AbstractRequest.Builder<?> createProduceRequest(String topic, long input, long endInput) {
    SimpleRecord[] records =
        LongStream.range(input, endInput)
            .mapToObj(each -> transaction.formatRecord(each).getBytes(UTF_8))
            .map(bytes -> new SimpleRecord(0, bytes, bytes))
            .toArray(SimpleRecord[]::new);
    MemoryRecords batch =
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, epoch, sequencesByTopic.getOrDefault(topic, 0), records);
    var request =
        new ProduceRequestData()
            .setTransactionalId(job.name)
            .setAcks((short) -1)
            .setTimeoutMs(30_000);
    request
        .topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(new PartitionProduceData().setRecords(batch))));
    short version = usesVersion2 ? VERSION_2_PRODUCE : VERSION_1_PRODUCE;
    return new ProduceRequest.Builder(version, version, request);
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
          if (usesVersion2) {
            var result = ((EndTxnResponse) response).data();
            startEpoch(result.producerId(), result.producerEpoch());
          }
          beginTransaction(isCommit ? ended.endInput : ended.firstInput);
        });
  }

  private void callCoordinator(
      AbstractRequest.Builder<?> request, Consumer<AbstractResponse> onSuccess) {
    caller.callCoordinator(
        request,
        (error, response) -> {
          if (error == Errors.NONE) {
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

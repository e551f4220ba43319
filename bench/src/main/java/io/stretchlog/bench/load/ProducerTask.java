package io.stretchlog.bench.load;

import io.stretchlog.bench.check.AckDigest;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.check.SendProgress;
import io.stretchlog.bench.client.LoadProducer;
import io.stretchlog.bench.light.LightProducer;
import io.stretchlog.bench.workload.Key;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends the messages of one producer on schedule. */
final class ProducerTask {
  private static final Logger LOG = LoggerFactory.getLogger(ProducerTask.class);

  private final ShardContext context;
  private final RunClock clock;
  private final long deadlineMicros;

  /** A longer wait is logged, at most once in this time. 0 disables that. */
  private final long slowSendMicros;

  private final Metrics metrics;
  private final MessageSource source;
  private final LoadProducer producer;

  /** Sequences that are neither acknowledged nor rejected before buffering. Guarded by this. */
  private final BitSet unknownSequences = new BitSet();

  /** Null for an idempotent producer. Guarded by this. */
  private final @Nullable SendProgress progress;

  private final CountDownLatch completion = new CountDownLatch(1);
  private MessageSource.@Nullable Message nextMessage;
  private boolean hasStarted;
  private boolean isSending;
  private volatile boolean isSealed;
  private volatile long nextLogMicros;

  ProducerTask(ShardContext context, MessageSource source, LoadProducer producer) {
    this.context = context;
    this.source = source;
    clock = context.clock();
    deadlineMicros = context.getSendDeadlineMicros();
    slowSendMicros = context.workload().getLong(Key.SLOW_SEND_MS) * 1000;
    metrics = context.metrics();
    this.producer = producer;
    progress = context.clients().isIdempotenceDisabled() ? SendProgress.createEmpty() : null;
  }

  int getProducerId() {
    return source.getProducerId();
  }

  /** Sends every message, and blocks in between. */
  void runOnThread() {
    try {
      sendWhile(_ -> true);
      producer.close(clock.getTimeUntil(deadlineMicros));
    } finally {
      completion.countDown();
    }
  }

  /** Returns a step that never blocks. {@code client} is this task's producer. */
  Runnable createLoopStep(LightProducer client) {
    return () -> {
      long nowMicros = clock.getMicros();
      sendWhile(message ->
          message.scheduledMicros() <= nowMicros
              && (client.acceptsRecords() || nowMicros > deadlineMicros));
      client.sendRequests();
      if (nextMessage == null && !client.hasOutstandingRecords()) {
        completion.countDown();
      }
    };
  }

  void awaitCompletion(Duration timeout) throws InterruptedException {
    completion.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Ignores all later completions, and returns the bit set of sequences of unknown outcome. */
  synchronized byte[] sealUnknownSequences() {
    isSealed = true;
    metrics.getCounter("unknown_outcome").add(unknownSequences.cardinality());
    if (progress != null) {
      metrics.recordSendProgress(getProducerId(), progress);
    }
    return unknownSequences.toByteArray();
  }

  /** Ends the task without waiting for outstanding sends. */
  void abort() {
    isSealed = true;
    producer.close(Duration.ZERO);
  }

  private void sendWhile(Predicate<MessageSource.Message> condition) {
    if (!hasStarted) {
      hasStarted = true;
      prepareTopics();
      nextMessage = source.createNextMessage();
    }
    while (nextMessage != null && !isSealed && condition.test(nextMessage)) {
      metrics.recordOffer(nextMessage.scheduledMicros());
      if (clock.getMicros() > deadlineMicros) {
        metrics.getCounter("not_sent").increment();
      } else {
        sendWhenDue(nextMessage);
      }
      nextMessage = source.createNextMessage();
    }
  }

  private void prepareTopics() {
    try {
      source.getTopicNames().forEach(producer::prepareTopic);
    } catch (RuntimeException e) {
      metrics.recordError("metadata", e);
    }
  }

  private void sendWhenDue(MessageSource.Message message) {
    long nowMicros = clock.getMicros();
    for (; nowMicros < message.scheduledMicros(); nowMicros = clock.getMicros()) {
      LockSupport.parkNanos((message.scheduledMicros() - nowMicros) * 1000);
    }
    metrics.getSeries(Metrics.SEND_LAG).recordLatency(message.scheduledMicros(), nowMicros);
    // The callback must not retain the value, which the client has copied into its buffer.
    Send send =
        new Send(
            message.id(),
            message.record().value().length,
            message.scheduledMicros(),
            nowMicros,
            Thread.currentThread());
    synchronized (this) {
      if (isSealed) {
        return;
      }
      unknownSequences.set(Payload.getSequence(send.id()));
      if (progress != null) {
        progress.recordSend(Payload.getSequence(send.id()), clock.toEpochMs(nowMicros));
      }
    }
    isSending = true;
    try {
      producer.sendRecord(
          message.record(),
          (metadata, error) -> {
            recordCompletion(send);
            if (error == null) {
              handleAck(send, metadata);
            } else {
              handleFailure(send, error);
            }
          });
    } catch (RuntimeException e) {
      handleFailure(send, e);
    }
    isSending = false;
  }

  private record Send(
      long id, int payloadBytes, long scheduledMicros, long sendMicros, Thread thread) {}

  private synchronized void recordCompletion(Send send) {
    if (progress != null && !isSealed) {
      progress.recordCompletion(Payload.getSequence(send.id()), clock.toEpochMs(clock.getMicros()));
    }
  }

  private void handleAck(Send send, RecordMetadata metadata) {
    long nowMicros = clock.getMicros();
    synchronized (this) {
      if (isSealed) {
        return;
      }
      unknownSequences.clear(Payload.getSequence(send.id()));
      context
          .acks()
          .merge(
              context.topology().getPartitionIndex(metadata.topic(), metadata.partition()),
              AckDigest.ofAck(metadata.offset(), send.id()),
              AckDigest::plus);
      if (metadata.offset() < 0) {
        metrics.getCounter(Metrics.ACKS_WITHOUT_OFFSET).increment();
      }
    }
    metrics.recordAck(send.scheduledMicros(), send.sendMicros(), nowMicros, send.payloadBytes());
    if (slowSendMicros > 0
        && nowMicros - send.sendMicros() > slowSendMicros
        && nowMicros >= nextLogMicros) {
      nextLogMicros = nowMicros + slowSendMicros;
      TopicPartition partition = new TopicPartition(metadata.topic(), metadata.partition());
      LOG.warn(
          "Slow send: producer={} partition={} sent-s={} wait-ms={} {}",
          getProducerId(),
          partition,
          (send.sendMicros() - clock.getWindowStartMicros()) / 1_000_000,
          (nowMicros - send.sendMicros()) / 1000,
          producer.describeSend(partition));
    }
  }

  private synchronized void handleFailure(Send send, Exception error) {
    if (isSealed) {
      return;
    }
    // A failure within the sending call occurred before buffering: the record must not be in the
    // log.
    if (Thread.currentThread().equals(send.thread()) && isSending) {
      unknownSequences.clear(Payload.getSequence(send.id()));
    }
    metrics.recordError("send", error);
    metrics
        .getSeries(Metrics.SEND_FAILURE)
        .recordLatency(send.scheduledMicros(), clock.getMicros());
  }
}

package io.stretchlog.bench.load;

import io.stretchlog.bench.client.GroupMember;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.Workload;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;

/** Polls one member of a consumer group, on its own thread. */
final class ConsumerTask extends MemberTask {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);
  private static final long COMMIT_SAMPLE_INTERVAL_MICROS = 5_000_000;

  private final RunClock clock;
  private final boolean isSyncCommit;
  private final GroupMember consumer;

  private long nextCommitSampleMicros;
  private volatile boolean isStopping;

  ConsumerTask(ShardContext context, int group) {
    super(context, group);
    clock = context.clock();
    nextCommitSampleMicros = clock.getWindowStartMicros();
    Workload workload = context.workload();
    isSyncCommit = workload.getString(Key.COMMIT).equals("sync");
    String protocol = workload.getString(Key.GROUP_PROTOCOL);
    if (protocol.equals("mixed")) {
      protocol = group % 2 == 0 ? "classic" : "consumer";
    }
    CommitInterceptor.Listener listener =
        (partition, offset) -> context.groupProgress().recordCommit(group, partition, offset);
    consumer =
        context
            .clients()
            .createGroupMember(
                Map.of(
                    "group.id",
                    context.topology().getGroupId(group),
                    "group.protocol",
                    protocol,
                    "auto.offset.reset",
                    "earliest",
                    "enable.auto.commit",
                    !isSyncCommit),
                listener);
  }

  @Override
  void requestStop() {
    if (!isStopping) {
      isStopping = true;
      consumer.interruptCall();
    }
  }

  @Override
  public void run() {
    while (!isStopping && !isStartDue()) {
      LockSupport.parkNanos(10_000_000);
    }
    consumer.subscribeTopic(topic, recorder);
    while (!isStopping) {
      try {
        pollRecords();
      } catch (WakeupException e) {
        break;
      } catch (RuntimeException e) {
        context.metrics().recordError("consume", e);
        LockSupport.parkNanos(50_000_000);
      }
    }
    try {
      consumer.close();
    } catch (KafkaException e) {
      context.metrics().recordError("close", e);
    }
  }

  private void pollRecords() {
    ConsumerRecords<byte[], byte[]> records = consumer.pollRecords(POLL_TIMEOUT);
    long nowMicros = clock.getMicros();
    recorder.recordPoll(records, nowMicros);
    if (isSyncCommit && !records.isEmpty()) {
      long startMicros = clock.getMicros();
      consumer.commitOffsets();
      context.metrics().getSeries("commit").recordLatency(startMicros, clock.getMicros());
    } else if (!isSyncCommit && nowMicros >= nextCommitSampleMicros) {
      nextCommitSampleMicros = nowMicros + COMMIT_SAMPLE_INTERVAL_MICROS;
      sampleAutoCommitLatency(nowMicros);
    }
    updateCaughtUp();
  }

  /** The client does not time automatic commits individually; this samples its windowed average. */
  private void sampleAutoCommitLatency(long nowMicros) {
    consumer
        .getCommitLatencyMillis()
        .ifPresent(millis ->
            context
                .metrics()
                .getSeries("auto_commit_client_average")
                .recordLatency(nowMicros, nowMicros + (long) (millis * 1000)));
  }

  @Override
  boolean hasReachedOffsets(IntToLongFunction endOffsets) {
    Set<TopicPartition> assignment = consumer.getAssignment();
    if (assignment.isEmpty()) {
      return context.workload().getInt(Key.MEMBERS_PER_GROUP)
          > context.workload().getInt(Key.PARTITIONS_PER_TOPIC);
    }
    return assignment.stream()
        .allMatch(partition ->
            consumer.hasReachedOffset(partition, endOffsets.applyAsLong(partition.partition())));
  }
}

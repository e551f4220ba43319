package io.stretchlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.bench.check.DeliveredRange;
import io.stretchlog.bench.check.Findings;
import io.stretchlog.bench.check.GroupProgress;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.check.Violation;
import io.stretchlog.bench.workload.TestWorkloads;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A member must not resume below a commit that was acknowledged before its assignment. */
class DeliveryRecorderTest {
  private static final TopicPartition PARTITION = new TopicPartition("load-0", 1);
  private static final long SCHEDULED_MICROS = 15_000_000;

  private final Workload workload = TestWorkloads.createWorkload();
  private final RunClock clock = new RunClock(workload, 0);
  private final ShardContext context =
      new ShardContext(
          new ShardId("a", 0, 1),
          workload,
          new Topology(workload),
          new Clients(workload, "a", () -> ""),
          clock,
          new Metrics(clock),
          Findings.createEmpty(),
          new GroupProgress(workload),
          new ConcurrentHashMap<>());
  private final DeliveryRecorder recorder = new DeliveryRecorder(context, 0, false);

  @Test
  void reportsResumeBelowCommittedOffset() {
    context.groupProgress().recordCommit(0, 1, 10);
    recorder.onPartitionsAssigned(List.of(PARTITION));
    deliverOffsets(9, 12, 1);
    assertThat(context.findings().violations())
        .containsOnlyKeys(Violation.COMMITTED_OFFSET_DECREASED);
  }

  @Test
  void acceptsCommitThatIsConcurrentWithTheAssignment() {
    context.groupProgress().recordCommit(0, 1, 10);
    recorder.onPartitionsAssigned(List.of(PARTITION));
    context.groupProgress().recordCommit(0, 1, 20);
    deliverOffsets(10, 12, 1);
    assertThat(context.findings().violations()).isEmpty();
  }

  @Test
  void reportsFetchedOffsetBelowTheHighestCommit() {
    context.groupProgress().recordCommit(0, 1, 10);
    context.groupProgress().recordCommit(0, 1, 4);
    context.groupProgress().getCommitBounds(1).checkOffset(1, 0, "fetched", context.findings());
    assertThat(context.findings().violations()).isEmpty();
    context.groupProgress().getCommitBounds(0).checkOffset(1, 9, "fetched", context.findings());
    assertThat(context.findings().violations())
        .containsOnlyKeys(Violation.COMMITTED_OFFSET_DECREASED);
  }

  @Test
  void separatesRedeliveriesFromFirstDeliveries() {
    deliverOffsets(0, 5, 100);
    deliverOffsets(5, 8, 200);
    deliverOffsets(2, 8, 9000);
    assertThat(recorder.listRanges())
        .map(range -> range.startOffset() + ".." + range.endOffset())
        .containsExactly("0..8", "2..8");
    assertThat(
            context
                .metrics()
                .createOutput(context.id(), context.findings(), List.of())
                .maxFirstDeliveryMicros())
        .isEqualTo(Map.of("b", Map.of(5, 200L)));
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 6000000", "4, 0, 9000000", "5, 3000000, 6000000", "5, 9000000, 9000000"})
  void lateDeliveryCountsUnlessAnotherShardHadItEarlier(
      long otherEndOffset, long otherDelayMicros, long expectedMicros) {
    deliverOffsets(0, 5, 9_000_000);
    deliverOffsets(5, 8, 6_000_000);
    List<DeliveredRange> ranges = new ArrayList<>(recorder.listRanges());
    ranges.add(
        new DeliveredRange(
            0,
            ranges.getFirst().partitionIndex(),
            0,
            otherEndOffset,
            0,
            DeliveredRange.computeDelayLevel(otherDelayMicros)));
    recorder.recordLateFirstDeliveries(ranges);
    assertThat(
            context
                .metrics()
                .createOutput(context.id(), context.findings(), List.of())
                .maxFirstDeliveryMicros())
        .isEqualTo(Map.of("b", Map.of(5, expectedMicros)));
  }

  private void deliverOffsets(int startOffset, int endOffset, long delayMicros) {
    List<ConsumerRecord<byte[], byte[]>> records =
        IntStream.range(startOffset, endOffset)
            .mapToObj(offset ->
                new ConsumerRecord<byte[], byte[]>(
                    PARTITION.topic(),
                    PARTITION.partition(),
                    offset,
                    null,
                    Payload.createValue(
                        null,
                        Payload.createId(1, offset),
                        SCHEDULED_MICROS,
                        50,
                        new SplittableRandom(1))))
            .toList();
    recorder.recordPoll(
        new ConsumerRecords<>(Map.of(PARTITION, records), Map.of()),
        SCHEDULED_MICROS + delayMicros);
  }
}

package io.stretchlog.bench.load;

import io.stretchlog.bench.check.CommitBounds;
import io.stretchlog.bench.check.DeliveredRange;
import io.stretchlog.bench.check.Payload;
import io.stretchlog.bench.workload.Topology;
import io.stretchlog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/** Records what one group member receives, and checks the offsets at which it resumes. */
final class DeliveryRecorder implements ConsumerRebalanceListener {

  private final ShardContext context;
  private final int group;
  private final boolean isReplay;
  private final List<LatencySeries> seriesBySourceRegion;
  private final Map<Integer, DeliveredRange> openRanges = new HashMap<>();
  private final List<DeliveredRange> closedRanges = new ArrayList<>();
  private final LateDeliveries lateDeliveries = new LateDeliveries();

  /** The assigned partitions that have delivered nothing yet. */
  private final Map<TopicPartition, CommitBounds> resumeBounds = new HashMap<>();

  DeliveryRecorder(ShardContext context, int group, boolean isReplay) {
    this.context = context;
    this.group = group;
    this.isReplay = isReplay;
    seriesBySourceRegion =
        Workload.REGIONS.stream()
            .map(region ->
                context
                    .metrics()
                    .getSeries(isReplay ? "replay_age" : Metrics.END_TO_END_FROM + region))
            .toList();
  }

  @Override
  public synchronized void onPartitionsAssigned(Collection<TopicPartition> partitions) {
    CommitBounds bounds = context.groupProgress().getCommitBounds(group);
    partitions.forEach(partition -> resumeBounds.put(partition, bounds));
  }

  @Override
  public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

  synchronized void recordPoll(ConsumerRecords<byte[], byte[]> records, long nowMicros) {
    for (TopicPartition partition : records.partitions()) {
      recordPartition(partition, records.records(partition), nowMicros);
    }
    context.metrics().recordPoll(records.count());
  }

  synchronized List<DeliveredRange> listRanges() {
    return Stream.concat(closedRanges.stream(), openRanges.values().stream()).toList();
  }

  /** Records the late deliveries that none of the group's {@code ranges} had made earlier. */
  synchronized void recordLateFirstDeliveries(List<DeliveredRange> ranges) {
    lateDeliveries.recordFirstDeliveries(
        ranges.stream().collect(Collectors.groupingBy(DeliveredRange::partitionIndex)),
        context.metrics());
  }

  private void recordPartition(
      TopicPartition partition, List<ConsumerRecord<byte[], byte[]>> records, long nowMicros) {
    CommitBounds bounds = resumeBounds.remove(partition);
    if (bounds != null) {
      bounds.checkOffset(
          partition.partition(), records.getFirst().offset(), "resumed", context.findings());
    }
    long firstNewOffset =
        context
            .groupProgress()
            .recordDelivery(group, partition.partition(), records.getLast().offset() + 1);
    int partitionIndex =
        context.topology().getPartitionIndex(partition.topic(), partition.partition());
    long[] ids = new long[records.size()];
    int delayLevel = 0;
    for (int index = 0; index < ids.length; index++) {
      ConsumerRecord<byte[], byte[]> record = records.get(index);
      ids[index] = Payload.readId(record.key(), record.value());
      if (ids[index] != Payload.CORRUPT_ID) {
        boolean isNew = !isReplay && record.offset() >= firstNewOffset;
        delayLevel =
            Math.max(delayLevel, recordDelay(partitionIndex, record, ids[index], isNew, nowMicros));
      }
    }
    DeliveredRange range = openRanges.get(partitionIndex);
    for (int index = 0; index < ids.length; index++) {
      long offset = records.get(index).offset();
      if (range != null && (range.endOffset() != offset || range.delayLevel() != delayLevel)) {
        closedRanges.add(range);
        range = null;
      }
      if (range == null) {
        range = DeliveredRange.createEmpty(group, partitionIndex, offset, delayLevel);
      }
      range = range.withNextRecord(ids[index]);
    }
    openRanges.put(partitionIndex, Objects.requireNonNull(range));
  }

  /** Returns the delivery's delay level. */
  private int recordDelay(
      int partitionIndex,
      ConsumerRecord<byte[], byte[]> record,
      long id,
      boolean isNew,
      long nowMicros) {
    int sourceIndex = Topology.getProducerRegion(Payload.getProducer(id));
    String sourceRegion = Workload.REGIONS.get(sourceIndex);
    long scheduledMicros =
        Payload.readScheduledEpochMicros(record.value()) - context.clock().getStartEpochMs() * 1000;
    seriesBySourceRegion.get(sourceIndex).recordLatency(scheduledMicros, nowMicros);
    int delayLevel = DeliveredRange.computeDelayLevel(nowMicros - scheduledMicros);
    if (isNew && delayLevel == 0) {
      context.metrics().recordFirstDelivery(sourceRegion, scheduledMicros, nowMicros);
    } else if (isNew && context.clock().isInWindow(scheduledMicros)) {
      lateDeliveries.addDelivery(
          partitionIndex, record.offset(), sourceRegion, scheduledMicros, nowMicros);
    }
    return delayLevel;
  }
}

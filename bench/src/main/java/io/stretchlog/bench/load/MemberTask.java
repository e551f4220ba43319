package io.stretchlog.bench.load;

import io.stretchlog.bench.check.AckDigest;
import io.stretchlog.bench.check.DeliveredRange;
import io.stretchlog.bench.workload.Key;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/** One reader of a consumer group, and what it has received. */
abstract class MemberTask implements Runnable {
  final ShardContext context;
  final int group;
  final String topic;
  final DeliveryRecorder recorder;

  private final long startMicros;
  private volatile @Nullable Map<Integer, AckDigest> finalAcks;
  private volatile boolean isCaughtUp;

  MemberTask(ShardContext context, int group) {
    this.context = context;
    this.group = group;
    topic = context.topology().getTopicName(context.topology().getGroupTopic(group));
    boolean isReplay = group >= context.workload().getInt(Key.GROUPS);
    recorder = new DeliveryRecorder(context, group, isReplay);
    long windowStartMicros = context.clock().getWindowStartMicros();
    long delayMicros = 1_000L * group * context.workload().getInt(Key.GROUP_START_INTERVAL_MS);
    if (isReplay) {
      startMicros = windowStartMicros + context.workload().getMicros(Key.REPLAY_AT_S);
    } else if (delayMicros > 0) {
      startMicros = windowStartMicros - context.workload().getMicros(Key.WARMUP_S) + delayMicros;
    } else {
      startMicros = Long.MIN_VALUE;
    }
  }

  abstract void requestStop();

  /** Returns whether this member has read all its partitions up to {@code endOffsets}. */
  abstract boolean hasReachedOffsets(IntToLongFunction endOffsets);

  final int getGroup() {
    return group;
  }

  final List<DeliveredRange> listRanges() {
    return recorder.listRanges();
  }

  final void recordLateFirstDeliveries(List<DeliveredRange> groupRanges) {
    recorder.recordLateFirstDeliveries(groupRanges);
  }

  /** Sets the acknowledgements of all shards, by partition index, that this member must reach. */
  final void setFinalAcks(Map<Integer, AckDigest> acks) {
    finalAcks = acks;
  }

  final boolean isCaughtUp() {
    return isCaughtUp;
  }

  final boolean isStartDue() {
    return context.clock().getMicros() >= startMicros;
  }

  final void updateCaughtUp() {
    Map<Integer, AckDigest> acks = finalAcks;
    isCaughtUp =
        acks != null
            && hasReachedOffsets(partition ->
                acks.getOrDefault(
                        context.topology().getPartitionIndex(topic, partition), AckDigest.EMPTY)
                    .endOffset());
  }
}

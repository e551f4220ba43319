package io.stretchlog.bench.load;

import io.stretchlog.bench.light.ClientLoop;
import io.stretchlog.bench.light.LightConsumer;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.OverrideScope;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Reads a fixed range of a group's partitions. A {@link ClientLoop} runs it in every tick. */
final class LightConsumerTask extends MemberTask {
  private final List<Integer> partitions;
  private final LightConsumer consumer;
  private volatile boolean isStopping;

  LightConsumerTask(ShardContext context, int group, int member, ClientLoop loop) {
    super(context, group);
    int partitionCount = context.workload().getInt(Key.PARTITIONS_PER_TOPIC);
    long memberCount = context.workload().getInt(Key.MEMBERS_PER_GROUP);
    partitions =
        IntStream.range(0, partitionCount)
            .filter(partition -> partition * memberCount / partitionCount == member)
            .boxed()
            .toList();
    consumer =
        new LightConsumer(
            loop,
            context.topology().getGroupId(group),
            context
                .workload()
                .getOverrides(OverrideScope.CONSUMER, context.id().region())
                .getOrDefault("client.rack", ""),
            topic,
            partitions,
            records -> recorder.recordPoll(records, context.clock().getMicros()),
            error -> context.metrics().recordError("consume", error));
  }

  @Override
  public void run() {
    if (!isStopping && isStartDue()) {
      consumer.run();
      updateCaughtUp();
    }
  }

  @Override
  void requestStop() {
    isStopping = true;
  }

  @Override
  boolean hasReachedOffsets(IntToLongFunction endOffsets) {
    return partitions.stream()
        .allMatch(
            partition -> consumer.getPosition(partition) >= endOffsets.applyAsLong(partition));
  }
}

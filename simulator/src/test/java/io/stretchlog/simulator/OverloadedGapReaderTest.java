package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.TestBatches;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

/** Region c returns with gaps of large batches, and a consumer reads each beside heavy writes. */
class OverloadedGapReaderTest {
  private static final long LINK_BYTES_PER_SECOND = 6_000_000;
  private static final String TOPIC = "history";
  private static final int PARTITION_COUNT = 12;
  private static final int BATCH_COUNT = 4;
  private static final int BATCH_BYTES = 1_000_000;

  private final OverloadedCluster load = new OverloadedCluster(1, 3.0 * LINK_BYTES_PER_SECOND);
  private final SimulatedCluster cluster = load.cluster;

  /** By group id, for the readers that are not at the end. */
  private final Map<Long, Long> lastReadMillis = new HashMap<>();

  private long longestWaitMillis;

  @Test
  void readersAdvanceDuringAnOverloadOfTheLinks() {
    createGaps();
    load.offerLoad(2);
    load.measureGoodput(5);
    cluster.network.heal();

    assertThat(measureLongestWaitMillis(30_000)).isLessThan(15_000);
  }

  private void createGaps() {
    cluster.getAdmin("a").createTopic(TOPIC, PARTITION_COUNT);
    cluster.awaitInSync();
    load.startProducers();
    load.offerLoad(0);
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(3_000);
    for (int count = 0; count < BATCH_COUNT; count++) {
      listGroupIds().forEach(this::appendBatch);
    }
    cluster.scheduler.runForMillis(3_000);
    listGroupIds().forEach(this::appendBatch);
    for (int index = 0; index < REGIONS.size(); index++) {
      cluster.network.setBytesPerSecond(
          REGIONS.get(index), REGIONS.get((index + 1) % REGIONS.size()), LINK_BYTES_PER_SECOND);
    }
  }

  private List<Long> listGroupIds() {
    return List.copyOf(cluster.getImage().findTopic(TOPIC).groupIds());
  }

  private void appendBatch(long groupId) {
    byte[] value = new byte[BATCH_BYTES];
    cluster.scheduler.getRandom().nextBytes(value);
    byte[] batch =
        TestBatches.createBatch(new SimpleRecord(cluster.scheduler.getWallClockMillis(), value));
    SimulatedProcess process = cluster.getProcess(1);
    List<PartitionError> errors = new ArrayList<>();
    process
        .getOwnerLoop(groupId)
        .execute(() ->
            process.getPartitions(groupId).append(groupId, batch, (error, _) -> errors.add(error)));
    cluster.scheduler.runUntil(() -> !errors.isEmpty(), 10_000);
    assertThat(errors).containsExactly(PartitionError.NONE);
  }

  private long measureLongestWaitMillis(long durationMillis) {
    for (long groupId : listGroupIds()) {
      lastReadMillis.put(groupId, cluster.scheduler.getNowMillis());
      readLater(groupId, 0);
    }
    cluster.scheduler.runForMillis(durationMillis);
    lastReadMillis.keySet().forEach(this::recordWait);
    return longestWaitMillis;
  }

  private void recordWait(long groupId) {
    longestWaitMillis =
        Math.max(longestWaitMillis, cluster.scheduler.getNowMillis() - lastReadMillis.get(groupId));
  }

  private void readLater(long groupId, long offset) {
    cluster.getProcess(3).getOwnerLoop(groupId).scheduleMillis(10, () -> readFrom(groupId, offset));
  }

  private void readFrom(long groupId, long offset) {
    if (offset >= BATCH_COUNT) {
      lastReadMillis.remove(groupId);
      return;
    }
    cluster
        .getProcess(3)
        .getPartitions(groupId)
        .read(
            groupId,
            offset,
            1 << 20,
            0,
            result -> {
              recordWait(groupId);
              if (!result.batches().isEmpty()) {
                lastReadMillis.put(groupId, cluster.scheduler.getNowMillis());
              }
              readLater(groupId, offset + result.batches().size());
            });
  }
}

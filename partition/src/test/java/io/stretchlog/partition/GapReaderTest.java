package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.StorageConfig;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Node 3 returns with a gap in every partition, and a consumer reads each from its start. */
class GapReaderTest {
  private PartitionCluster fixture;

  /** By group id, the time of the last read that returned records. */
  private long[] lastReadMillis;

  private long longestWaitMillis;

  @Test
  void manyReadersAllAdvanceWithinSeconds() {
    startReaders(150, 300, 1_000_000);
    assertThat(measureLongestWaitMillis(30_000)).isLessThan(8_000);
  }

  @Test
  void readersLeaveASourceWhosePathHasBecomeLonger() {
    startReaders(8, 2_500, 500_000);
    fixture.scheduler.runForMillis(4_000);
    fixture.cluster.network.setRoundTripMillis("a", "c", 200);
    assertThat(measureLongestWaitMillis(20_000)).isLessThan(8_000);
  }

  private void startReaders(int partitionCount, int missedBatchCount, long linkBytesPerSecond) {
    fixture = new PartitionCluster(1, partitionCount);
    fixture.cluster.storageConfig = StorageConfig.DEFAULT;
    fixture.start().cluster.kill(3);
    fixture.appendBatches(1, missedBatchCount);
    List.of("a", "b")
        .forEach(
            region -> fixture.cluster.network.setBytesPerSecond(region, "c", linkBytesPerSecond));
    fixture.cluster.start(3);
    fixture.awaitTail(3, 1);
    lastReadMillis = new long[partitionCount + 1];
    Arrays.fill(lastReadMillis, fixture.scheduler.getNowMillis());
    for (int groupId = 1; groupId <= partitionCount; groupId++) {
      readFrom(groupId, 0);
    }
    lastReadMillis[0] = Long.MAX_VALUE;
  }

  private void readFrom(int groupId, long offset) {
    if (offset == fixture.getHost(3).getEndOffset(groupId)) {
      lastReadMillis[groupId] = Long.MAX_VALUE;
      return;
    }
    fixture
        .getHost(3)
        .read(
            groupId,
            offset,
            64 << 10,
            0,
            result -> {
              long nowMillis = fixture.scheduler.getNowMillis();
              longestWaitMillis = Math.max(longestWaitMillis, nowMillis - lastReadMillis[groupId]);
              List<TestBatches.DecodedRecord> records = TestBatches.decodeRecords(result);
              long nextOffset = records.isEmpty() ? offset : records.getLast().offset() + 1;
              lastReadMillis[groupId] = records.isEmpty() ? lastReadMillis[groupId] : nowMillis;
              fixture.scheduler.scheduleMillis(1, () -> readFrom(groupId, nextOffset));
            });
  }

  private long measureLongestWaitMillis(long durationMillis) {
    fixture.scheduler.runForMillis(durationMillis);
    long oldestMillis = Arrays.stream(lastReadMillis).min().orElseThrow();
    long waitMillis = Math.max(longestWaitMillis, fixture.scheduler.getNowMillis() - oldestMillis);
    fixture.cluster.network.setRoundTripMillis("a", "c", 30);
    List.of("a", "b").forEach(region -> fixture.cluster.network.setBytesPerSecond(region, "c", 0));
    fixture.assertReplicasEqual(1, 3);
    return waitMillis;
  }
}

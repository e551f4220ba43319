package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Region c returns, and the other regions hold its gaps in small objects of slow buckets. */
class SmallObjectTest extends TieredFixture {
  private static final int PARTITION_COUNT = 100;
  private static final int OBJECT_COUNT = 5;

  private long longestWaitMillis;
  private int finishedReaderCount;

  /** With the small cache no object is small, so only the source's timeout serves the readers. */
  @ParameterizedTest
  @CsvSource({"16777216, 100, 8000", "32768, 8, 15000"})
  void readerOfEachPartitionAdvances(long cacheBytes, int readerCount, long maxWaitMillis) {
    this.cacheBytes = cacheBytes;
    List<Long> groupIds = startWithEvictedGaps();
    List.of(1, 2).forEach(brokerId -> getBucket(brokerId).latencyMillis = 100);
    cluster.start(3);
    waitUntil(
        "broker 3 has its gaps",
        () -> groupIds.stream().allMatch(id -> getEndOffset(3, id) == OBJECT_COUNT));

    for (long id : groupIds.reversed().subList(0, readerCount)) {
      cluster
          .getProcess(3)
          .getOwnerLoop(id)
          .execute(() -> readFrom(id, 0, cluster.scheduler.getNowMillis()));
    }
    waitUntil("every reader is at the end", () -> finishedReaderCount == readerCount);

    assertThat(longestWaitMillis).isBetween(100L, maxWaitMillis);
    cluster.awaitInSync();
  }

  private List<Long> startWithEvictedGaps() {
    cluster.startAll();
    Map<String, String> settings =
        Map.of("remote.storage.enable", "true", "segment.ms", "1000", "local.retention.ms", "0");
    admin.call("POST", "/v1/topics", new TopicInfo.CreateRequest(TOPIC, PARTITION_COUNT, settings));
    cluster.awaitInSync();
    List<Long> groupIds = new ArrayList<>(cluster.getImage().findTopic(TOPIC).groupIds());
    cluster.kill(3);
    cluster.scheduler.runForMillis(5_000);
    for (int round = 1; round <= OBJECT_COUNT; round++) {
      groupIds.forEach(this::appendRecord);
      int expectedCount = round * PARTITION_COUNT;
      for (int brokerId : List.of(1, 2)) {
        waitUntil(
            "the round is uploaded",
            () -> getBucket(brokerId).listDataKeys().size() == expectedCount);
      }
    }
    cluster.scheduler.runForMillis(20_000);
    for (int brokerId : List.of(1, 2)) {
      // The restart empties the memory tail.
      cluster.kill(brokerId);
      cluster.start(brokerId);
      cluster.scheduler.runForMillis(20_000);
    }
    return groupIds;
  }

  private void appendRecord(long id) {
    SimulatedProcess process = cluster.getProcess(1);
    byte[] batch =
        TestBatches.createBatch(
            TestBatches.createRecord(process.getLoop().currentTimeMillis(), "key", "value"));
    process
        .getOwnerLoop(id)
        .execute(() -> process.getPartitions(id).append(id, batch, (_, _) -> {}));
  }

  private long getEndOffset(int brokerId, long id) {
    SimulatedProcess process = cluster.getProcess(brokerId);
    return process.findLog(id) == null ? 0 : process.getPartitions(id).getEndOffset(id);
  }

  private void readFrom(long id, long offset, long lastRecordMillis) {
    if (offset == OBJECT_COUNT) {
      finishedReaderCount++;
      return;
    }
    SimulatedProcess process = cluster.getProcess(3);
    process
        .getPartitions(id)
        .read(
            id,
            offset,
            1 << 20,
            0,
            result -> {
              long nowMillis = cluster.scheduler.getNowMillis();
              longestWaitMillis = Math.max(longestWaitMillis, nowMillis - lastRecordMillis);
              List<DecodedRecord> read = TestBatches.decodeRecords(result);
              long nextOffset = read.isEmpty() ? offset : read.getLast().offset() + 1;
              process
                  .getOwnerLoop(id)
                  .scheduleMillis(
                      10,
                      () ->
                          readFrom(id, nextOffset, read.isEmpty() ? lastRecordMillis : nowMillis));
            });
  }
}

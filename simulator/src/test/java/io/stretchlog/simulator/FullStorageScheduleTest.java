package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.partition.PartitionError;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import io.stretchlog.storage.api.StorageConfig;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random schedules of writes, outages, restarts and elections while one disk and any buckets become
 * full. Nothing gets more space: the users only delete records and keys, and every partition must
 * then return to three complete copies. {@code -Dtiered.seedCount} adds seeds.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class FullStorageScheduleTest extends TieredFixture {
  private static final String COMPACTED_TOPIC = "state";
  private static final int STEP_COUNT = 20;
  private static final int MIN_FREE_BYTES = 4 << 20;
  private static final int MIN_QUOTA_BYTES = 30_000;

  /** Written before the faults, and deleted after them. */
  private static final int DELETED_KEY_COUNT = 300;

  private static final int UPDATED_KEY_COUNT = 10;
  private static final BackfillConfig SLOW_BACKFILL =
      new BackfillConfig(2, 5_000, 0, 3_600_000, true);

  private final RandomGenerator random;
  private final Map<String, String> valuesByKey = new TreeMap<>();
  private final int fullBrokerId;
  private final int writerId;
  private long compactedGroupId;

  FullStorageScheduleTest(long seed) {
    super(seed);
    random = cluster.scheduler.getRandom();
    fullBrokerId = 1 + random.nextInt(BROKER_IDS.size());
    writerId = fullBrokerId % BROKER_IDS.size() + 1;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("tiered.seedCount", 4));
  }

  @Test
  void deletionsLeadBackToThreeCompleteCopies() {
    startWithBothTopics();
    for (int step = 0; step < STEP_COUNT; step++) {
      runStep();
      cluster.scheduler.runForMillis(random.nextLong(6_000));
    }
    fillDisk();
    deleteData();

    cluster.waitUntil(
        "the disk has space",
        () -> !cluster.getProcess(fullBrokerId).storage().getWal().isFull(),
        2 * TIMEOUT_MILLIS);
    cluster.awaitInSync();
    appendRecords(writerId, 30);
    awaitEviction(1, 2, 3);
    for (int brokerId : BROKER_IDS) {
      long gapReadCount = cluster.getProcess(brokerId).getPartitionStats().gapReadCount();
      assertRecords(brokerId);
      assertThat(readValuesByKey(brokerId)).isEqualTo(valuesByKey);
      assertThat(cluster.getProcess(brokerId).getPartitionStats().gapReadCount())
          .isEqualTo(gapReadCount);
    }
  }

  private void startWithBothTopics() {
    // A rewrite of the smallest segment.bytes fits into half of this reserve.
    cluster.storageConfig =
        new StorageConfig(
            64 << 10, 128 << 10, 8 << 10, 1 << 10, 16 << 10, 16 << 10, MIN_FREE_BYTES);
    cluster.replicaLoopCounts = () -> random.nextInt(3);
    startWithEvictedHistory();
    Map<String, String> settings =
        Map.of(
            "cleanup.policy", "compact",
            "segment.ms", "1000",
            "segment.bytes", "1048576",
            "delete.retention.ms", "1000",
            "min.cleanable.dirty.ratio", "0",
            "min.compaction.lag.ms", "3600000");
    admin.call("POST", "/v1/topics", new TopicInfo.CreateRequest(COMPACTED_TOPIC, 1, settings));
    cluster.awaitInSync();
    compactedGroupId = cluster.getPartition(COMPACTED_TOPIC, 0).groupId();
    for (int index = 0; index < DELETED_KEY_COUNT; index++) {
      writeKey("deleted-" + index, drawValue());
    }
    cluster.awaitInSync();
  }

  private void runStep() {
    switch (random.nextInt(8)) {
      case 0 -> restartNode(1 + random.nextInt(BROKER_IDS.size()), 0);
      case 1 -> restartNode(SimulatedCluster.CONTROLLER_IDS.get(random.nextInt(3)), 5_000);
      case 2 -> {
        cluster.powerOff(fullBrokerId);
        cluster.scheduler.runForMillis(5_000);
        writeData();
        restartNode(fullBrokerId, 4_000);
      }
      case 3 -> fillDisk();
      case 4 -> setQuota(getBucket(1 + random.nextInt(BROKER_IDS.size())));
      default -> writeData();
    }
  }

  /** The full broker backfills slowly, so that live records accumulate behind its gaps. */
  private void restartNode(int nodeId, long outageMillis) {
    if (cluster.isRunning(nodeId)) {
      cluster.powerOff(nodeId);
    }
    cluster.scheduler.runForMillis(outageMillis);
    cluster.start(nodeId);
    if (nodeId == fullBrokerId) {
      setBackfillConfig(SLOW_BACKFILL);
    }
    cluster.scheduler.runForMillis(15_000);
  }

  private void setBackfillConfig(BackfillConfig config) {
    SimulatedProcess process = cluster.getProcess(fullBrokerId);
    process.getLoop().execute(() -> process.broker().setBackfillConfig(config));
  }

  private void fillDisk() {
    cluster.getDisk(fullBrokerId).setFreeBytes(MIN_FREE_BYTES + random.nextInt(-300_000, 100_000));
    cluster.scheduler.runForMillis(5_000);
  }

  private void setQuota(SimulatedObjectStore bucket) {
    long quotaBytes = Math.max(MIN_QUOTA_BYTES, random.nextLong(2 * sumBytes(bucket)));
    bucket.faults =
        request ->
            request.startsWith("PUT") && sumBytes(bucket) >= quotaBytes
                ? Fault.REFUSAL
                : Fault.NONE;
  }

  private static long sumBytes(SimulatedObjectStore bucket) {
    return bucket.objects.values().stream().mapToLong(content -> content.length).sum();
  }

  private void writeData() {
    appendRecords(writerId, 3 + random.nextInt(90));
    for (int count = random.nextInt(60); count > 0; count--) {
      writeKey(
          "updated-" + random.nextInt(UPDATED_KEY_COUNT),
          random.nextInt(10) == 0 ? null : drawValue());
    }
  }

  private void deleteData() {
    for (int index = 0; index < DELETED_KEY_COUNT; index++) {
      writeKey("deleted-" + index, null);
    }
    deleteRecords(writerId, records.lastKey() + 1);
    setBackfillConfig(BackfillConfig.DEFAULT);
    Map<String, String> settings = Map.of("min.compaction.lag.ms", "0");
    ControllerError error =
        cluster.callController(
            writerId,
            (client, done) ->
                client.alterTopicConfig(
                    COMPACTED_TOPIC, settings, List.of(), Map.of(), false, false, done));
    assertThat(error).isEqualTo(ControllerError.NONE);
  }

  private String drawValue() {
    byte[] bytes = new byte[4_000];
    random.nextBytes(bytes);
    return Base64.getEncoder().encodeToString(bytes);
  }

  private void writeKey(String key, String value) {
    long nowMillis = cluster.getProcess(writerId).getLoop().currentTimeMillis();
    byte[] batch = TestBatches.createBatch(TestBatches.createRecord(nowMillis, key, value));
    PartitionError error =
        callPartition(
            writerId,
            compactedGroupId,
            (host, done) ->
                host.append(compactedGroupId, batch, (result, _) -> done.accept(result)));
    assertThat(error).isEqualTo(PartitionError.NONE);
    valuesByKey.compute(key, (_, _) -> value);
  }

  private Map<String, String> readValuesByKey(int brokerId) {
    Map<String, String> values = new TreeMap<>();
    long endOffset =
        cluster.getProcess(writerId).getPartitions(compactedGroupId).getEndOffset(compactedGroupId);
    for (long offset = 0; offset < endOffset; ) {
      long fromOffset = offset;
      ReadResult result =
          callPartition(
              brokerId,
              compactedGroupId,
              (host, done) -> host.read(compactedGroupId, fromOffset, 1 << 20, 100, done));
      List<DecodedRecord> read = TestBatches.decodeRecords(result);
      assertThat(read).as("records of broker %d from offset %d", brokerId, offset).isNotEmpty();
      read.forEach(record -> values.compute(record.key(), (_, _) -> record.value()));
      offset = read.getLast().offset() + 1;
    }
    return values;
  }
}

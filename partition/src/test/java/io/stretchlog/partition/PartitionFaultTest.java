package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.backfill.BackfillConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random crashes, cuts and bit flips under writes, while gaps open and close. Partition 1 keeps all
 * records and partition 2 is compacted. Set {@code -Dpartition.seeds=N} for a longer search.
 */
class PartitionFaultTest {
  private static final int KEY_COUNT = 40;

  private final Map<Long, String> acknowledgedValues = new TreeMap<>();
  private final TreeMap<Long, DecodedRecord> acknowledgedUpdates = new TreeMap<>();
  private final Map<String, Integer> unknownOutcomeCounts = new HashMap<>();
  private PartitionCluster fixture;
  private Random random;
  private int writeCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("partition.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void acknowledgedRecordsSurviveAndDeletedKeysStayDeleted(long seed) {
    random = new Random(seed);
    fixture = new PartitionCluster(seed, 2);
    fixture.backfillConfig = new BackfillConfig(3, 30_000, 1 << 20, 5_000, false);
    fixture.start();
    for (int step = 0; step < 12; step++) {
      runFault(1 + random.nextInt(3));
    }
    fixture.scheduler.runForMillis(60_000);

    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.awaitNoGaps(nodeId);
      assertAllRecordsPresent(nodeId);
      assertLatestUpdatesPresent(nodeId);
    }
    assertThat(acknowledgedValues).hasSizeGreaterThan(500);
    assertThat(fixture.cluster.fatalErrors).isEmpty();
  }

  private void runFault(int nodeId) {
    enableCompaction();
    int kind = random.nextInt(4);
    switch (kind) {
      case 0 -> fixture.cluster.kill(nodeId);
      case 1 -> fixture.cluster.powerOff(nodeId);
      case 2 -> fixture.cluster.network.isolateNode(nodeId);
      // One disk only: damage to the same offsets everywhere is beyond repair.
      default -> fixture.cluster.getDisk(3).flipRandomBit("segments/");
    }
    // A long outage spans the maintenance sweeps that it takes to remove a tombstone.
    int maxOutageMillis = random.nextInt(3) == 0 ? 50_000 : 5_000;
    runWrites(1_000 + random.nextInt(maxOutageMillis), nodeId % 3 + 1);
    fixture.cluster.network.heal();
    if (kind < 2) {
      fixture.cluster.start(nodeId);
      enableCompaction();
    }
    runWrites(2_000 + random.nextInt(12_000), nodeId % 3 + 1);
  }

  private void enableCompaction() {
    PartitionSettings settings =
        PartitionSettings.parseTopicConfig(
            Map.of(
                "cleanup.policy",
                "compact",
                "segment.ms",
                "1",
                "delete.retention.ms",
                "0",
                "min.cleanable.dirty.ratio",
                "0.01"));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.getHost(nodeId).updateSettings(2, settings);
    }
  }

  private void runWrites(long durationMillis, int nodeId) {
    PartitionHost host = fixture.getHost(nodeId);
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 50) {
      String value = ++writeCount + "x".repeat(random.nextInt(600));
      host.append(
          1,
          createBatch(createRecord(1, "first", value), createRecord(1, "second", value)),
          (error, offset) -> {
            if (error == PartitionError.NONE) {
              assertThat(acknowledgedValues.put(offset, value)).isNull();
            }
          });
      appendUpdate(host, random.nextInt(3) == 0 ? null : value);
      fixture.scheduler.runForMillis(50);
    }
  }

  /** The key range moves, so that the last update of most keys happens during some fault. */
  private void appendUpdate(PartitionHost host, String value) {
    String key = "k" + (writeCount / 10 + random.nextInt(KEY_COUNT));
    unknownOutcomeCounts.merge(key, 1, Integer::sum);
    host.append(
        2,
        createBatch(createRecord(1, key, value)),
        (error, offset) -> {
          if (error == PartitionError.NONE) {
            acknowledgedUpdates.put(offset, new DecodedRecord(offset, 1, key, value));
          }
          if (error != PartitionError.OUTCOME_UNKNOWN) {
            unknownOutcomeCounts.merge(key, -1, Integer::sum);
          }
        });
  }

  private void assertAllRecordsPresent(int nodeId) {
    List<DecodedRecord> records = fixture.consumeAll(nodeId, 1);
    assertThat(records.stream().map(DecodedRecord::offset))
        .isEqualTo(LongStream.range(0, fixture.getHost(1).getEndOffset(1)).boxed().toList());
    acknowledgedValues.forEach(
        (offset, value) -> assertThat(records.get(offset.intValue()).value()).isEqualTo(value));
  }

  private void assertLatestUpdatesPresent(int nodeId) {
    Map<String, String> expected = materializeTable(List.copyOf(acknowledgedUpdates.values()));
    List<DecodedRecord> records = fixture.consumeAll(nodeId, 2);
    assertThat(materializeTable(records)).as("node %d", nodeId).isEqualTo(expected);
    assertThat(records).hasSizeLessThan(acknowledgedUpdates.size() / 2);
  }

  private Map<String, String> materializeTable(List<DecodedRecord> records) {
    Map<String, String> table = new TreeMap<>();
    records.forEach(record -> table.compute(record.key(), (key, old) -> record.value()));
    table.keySet().removeIf(key -> unknownOutcomeCounts.get(key) > 0);
    return table;
  }
}

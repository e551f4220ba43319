package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.RecoveryInfo.PartitionRecovery;
import io.stretchlog.metadata.Permit;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.partition.TestBatches;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.api.OffsetRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recovery of a partition with records that no remaining replica holds. */
class GapRecoveryTest extends GateFixture {
  private long groupId;

  /** The partition's content before the loss. */
  private TreeMap<Long, String> records;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumersSkipExactlyThePlannedRangesOfASurvivorWithAGap(boolean losesPowerAfterwards) {
    startWithGapOnBroker1();
    List.of(2, 3).forEach(cluster::kill);
    cluster.wipeDisk(2);
    cluster.start(2);
    cluster.scheduler.runForMillis(15_000);
    List<OffsetRange> lostRanges = recoverPartition(false).lostRanges();
    assertThat(lostRanges).isNotEmpty();
    assertThat(cluster.getProcess(1).hasGaps(groupId)).as("the plan changes nothing").isTrue();

    assertThat(recoverPartition(true).lostRanges()).isEqualTo(lostRanges);

    if (losesPowerAfterwards) {
      cluster.powerOff(1);
      cluster.start(1);
      cluster.scheduler.runForMillis(15_000);
      assertThat(recoverPartitions(true)).allMatch(partition -> partition.lostRanges().isEmpty());
    }
    removeRecords(lostRanges);
    assertThat(records).isNotEmpty();
    assertThat(readToEnd(1)).isEqualTo(records);
    load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    load.stop();
    cluster.start(3);
    cluster.awaitInSync();
    assertThat(readToEnd(1))
        .containsAllEntriesOf(records)
        .hasSizeGreaterThan(records.size())
        .isEqualTo(readToEnd(2))
        .isEqualTo(readToEnd(3));
    awaitState(admin.requestPermit(2), Permit.State.GRANTED);
  }

  @Test
  void gapIsNotAbandonedWhileAnotherReplicaHoldsItOrDoesNotAnswer() {
    startWithGapOnBroker1();
    assertThat(recoverPartitions(true)).isEmpty();
    cluster.kill(3);
    damageSegments(2);
    cluster.scheduler.runForMillis(5_000);
    assertThat(List.of(1, 2)).allMatch(brokerId -> cluster.getProcess(brokerId).hasGaps(groupId));

    assertThat(recoverPartitions(true)).isEmpty();

    cluster.start(3);
    cluster.scheduler.runForMillis(300_000);
    assertThat(readToEnd(1)).isEqualTo(records);
  }

  @Test
  void rangeThatEveryReplicaLacksIsAbandonedWithoutReplacingAny() {
    startWithGapOnBroker1();
    List.of(2, 3).forEach(this::damageSegments);
    cluster.scheduler.runForMillis(300_000);
    assertThat(admin.getStatus().underReplicatedCount()).isPositive();

    PartitionRecovery recovery = recoverPartition(true);

    assertThat(recovery.abandonedBrokerIds()).isEmpty();
    cluster.awaitInSync();
    removeRecords(recovery.lostRanges());
    assertThat(List.of(1, 2, 3)).map(this::readToEnd).containsOnly(records);
  }

  @Test
  void rangeIsAbandonedWhileTheThirdReplicasDiskIsLost() {
    startWithGapOnBroker1();
    cluster.kill(3);
    damageSegments(2);
    cluster.wipeDisk(3);
    cluster.start(3);
    cluster.scheduler.runForMillis(300_000);

    PartitionRecovery recovery = recoverPartition(true);
    assertThat(recovery.abandonedBrokerIds()).isEmpty();
    cluster.scheduler.runForMillis(300_000);
    cluster.awaitInSync();
    removeRecords(recovery.lostRanges());
    assertThat(List.of(1, 2, 3)).map(this::readToEnd).containsOnly(records);
  }

  private void startWithGapOnBroker1() {
    SimulatedCluster newCluster = new SimulatedCluster(7, 1);
    newCluster.backfillConfig = new BackfillConfig(2, 1 << 10, 4 << 20, 1_000, false);
    startCluster(newCluster, 1);
    cluster.kill(1);
    cluster.scheduler.runForMillis(20_000);
    load.stop();
    cluster.scheduler.runForMillis(60_000);
    cluster.start(1);
    groupId = cluster.getPartition("orders", 5).groupId();
    cluster.waitUntil("broker 1 has a gap", () -> cluster.getProcess(1).hasGaps(groupId), 10_000);
    records = new TreeMap<>(load.readPartition(2, groupId));
  }

  private void damageSegments(int brokerId) {
    SimulatedDisk disk = cluster.getDisk(brokerId);
    for (String path : disk.getPaths("segments/")) {
      if (disk.getSize(path) > 1_000) {
        disk.flipBit(path, disk.getSize(path) * Byte.SIZE / 2);
      }
    }
  }

  private void removeRecords(List<OffsetRange> ranges) {
    ranges.forEach(range -> records.subMap(range.fromOffset(), range.toOffset()).clear());
  }

  private List<PartitionRecovery> recoverPartitions(boolean acceptDataLoss) {
    return admin.recoverFromSingleCopy(1, acceptDataLoss).partitions();
  }

  private PartitionRecovery recoverPartition(boolean acceptDataLoss) {
    return recoverPartitions(acceptDataLoss).stream()
        .filter(partition -> partition.partition().equals("orders-5"))
        .findFirst()
        .orElseThrow();
  }

  /** Reads as a consumer does, which advances only past the batches that it receives. */
  private Map<Long, String> readToEnd(int brokerId) {
    SimulatedProcess process = cluster.getProcess(brokerId);
    Map<Long, String> values = new TreeMap<>();
    long position = 0;
    while (position < process.getPartitions(groupId).getEndOffset(groupId)) {
      ReadResult result = load.readBatches(brokerId, groupId, position);
      TestBatches.decodeRecords(result)
          .forEach(record -> values.put(record.offset(), record.value()));
      position = result.batches().getLast().getEndOffset();
    }
    return values;
  }
}

package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention by size counts no bytes that another replica may have compacted. */
class CompactionIntentTest {
  private static final long SETTLE_MILLIS = 30_000;
  private static final Map<String, String> SIZE_LIMIT = Map.of("retention.bytes", "50000");

  private final PartitionCluster fixture = new PartitionCluster(1, 1);

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.LEVEL_1, FeatureLevel.LEVEL_2})
  void outageOfTheOnlyCompactedReplicaDeletesNoKey(int featureLevelOfPass) {
    fixture.cluster.network.setFeatureLevel(featureLevelOfPass);
    compactOnlyNode1();
    fixture.raiseFeatureLevel(FeatureLevel.LEVEL_2);
    appendRecord(1, "last", "1");
    fixture.cluster.kill(1);

    updateSettings(SIZE_LIMIT, 2, 3);
    assertThat(listOffsets(2)).contains(0L, 100L, 101L);

    fixture.appendBatches(2, 100);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(fixture.getHost(2).getSizeBytes(1)).isBetween(50_000L, 55_000L);
  }

  @Test
  void retentionBySizeOfACompactedTopicWaitsForEveryReplicaBelowLevel2() {
    fixture.cluster.network.setFeatureLevel(FeatureLevel.LEVEL_1);
    compactOnlyNode1();
    fixture.cluster.kill(1);

    // The lag stands for replicas whose own pass is late.
    updateSettings(
        Map.of(
            "cleanup.policy", "compact,delete",
            "retention.bytes", "50000",
            "min.compaction.lag.ms", "3600000"),
        2,
        3);

    assertThat(listOffsets(2)).contains(0L, 100L);
  }

  @Test
  void restartedReplicaRepeatsAMissedPassOnlyAboveTheSizeLimit() {
    compactOnlyNode1();
    fixture.awaitResult(
        callback -> fixture.cluster.getNode(2).storage().checkpoint(() -> callback.accept(true)));
    fixture.cluster.kill(2);
    fixture.cluster.start(2);

    updateSettings(Map.of("retention.bytes", "500000"), 1, 2, 3);
    assertThat(listOffsets(2)).hasSize(101);

    updateSettings(SIZE_LIMIT, 1, 2, 3);
    assertThat(listOffsets(2)).containsExactly(0L, 100L);
  }

  @Test
  void replicaWithoutAQuorumStartsNoPass() {
    startWithSupersededRecords();
    fixture.cluster.network.isolateNode(3);

    updateSettings(Map.of("cleanup.policy", "compact", "segment.bytes", "1024"), 3);
    assertThat(fixture.getHost(3).getSizeBytes(1)).isGreaterThan(100_000);
  }

  @Test
  void continuousPassesDoNotStopRetentionBySize() {
    fixture.start();
    updateSettings(
        Map.of(
            "cleanup.policy", "compact,delete",
            "retention.bytes", "200000",
            "min.cleanable.dirty.ratio", "0",
            "segment.ms", "1"),
        1,
        2,
        3);

    for (int second = 0; second < 300; second++) {
      fixture.appendBatches(1, 2);
      fixture.scheduler.runForMillis(1_000);
      assertThat(fixture.getHost(1).getSizeBytes(1)).isLessThan(250_000);
    }
  }

  @Test
  void deletionThatIsCommittedAfterAnotherReplicasPassDoesNotApply() {
    PartitionState state = new PartitionState();
    state.applyControlCommand(
        1, ControlCommand.newBuilder().setRaiseFeatureLevel(FeatureLevel.LEVEL_2).build());
    state.applyBatch(TestBatches.createIdempotentBatch(1, 0, 0, 10));
    state.applyControlCommand(3, ControlCommand.newBuilder().setCompactThrough(8).build());
    ControlCommand.Builder deletion = ControlCommand.newBuilder();

    deletion.getDeleteBySizeBuilder().setLogStartOffset(2).setCompactedOffset(7);
    assertThat(state.applyControlCommand(4, deletion.build())).isZero();

    deletion.getDeleteBySizeBuilder().setCompactedOffset(8);
    assertThat(state.applyControlCommand(5, deletion.build())).isEqualTo(2);
  }

  private void startWithSupersededRecords() {
    fixture.start();
    appendRecord(1, "unchanged", "1");
    for (int index = 0; index < 100; index++) {
      appendRecord(1, "updated", "x".repeat(1_000));
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void compactOnlyNode1() {
    startWithSupersededRecords();
    updateSettings(Map.of("cleanup.policy", "compact", "segment.ms", "1"), 1);
    assertThat(listOffsets(1)).containsExactly(0L, 100L);
    assertThat(listOffsets(2)).hasSize(101);
  }

  private void updateSettings(Map<String, String> config, int... nodeIds) {
    for (int nodeId : nodeIds) {
      fixture.getHost(nodeId).updateSettings(1, PartitionSettings.parseTopicConfig(config));
    }
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void appendRecord(int nodeId, String key, String value) {
    fixture.append(nodeId, 1, createBatch(createRecord(fixture.getWallClockMillis(), key, value)));
  }

  private List<Long> listOffsets(int nodeId) {
    return fixture.consumeAll(nodeId, 1).stream().map(DecodedRecord::offset).toList();
  }
}

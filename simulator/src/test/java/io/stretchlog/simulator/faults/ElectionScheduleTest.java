package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.PartitionError;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Scripted schedules of elections and stalled commits, with all invariants checked after every
 * step.
 */
final class ElectionScheduleTest {
  private static final Map<String, String> SHORT_RETENTION = Map.of("retention.ms", "1000");

  @ParameterizedTest
  @CsvSource({"a,b", "b,a", "a,c", "c,a", "b,c", "c,b"})
  void leadershipSettlesAndAllRegionsWriteWithOneDirectionOfALinkCut(
      String fromRegion, String toRegion) {
    ScriptedCluster script = new ScriptedCluster(null);
    script.workload.addClients(script.log, 200);
    script.cluster.network.cutOneWay(fromRegion, toRegion);
    script.workload.waitForProgress(REGIONS);
    script.runForMillis(15_000);
    long term = script.getRaftNode(1).getTerm();
    script.runForMillis(15_000);
    script.workload.waitForProgress(REGIONS);
    assertThat(script.getRaftNode(1).getTerm()).isEqualTo(term);
    script.healAndVerify();
  }

  @Test
  void replicasConvergeAfterManyElectionsWithoutWrites() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.appendBatches(1, 3);
    for (int i = 0; i < 20; i++) {
      ClusterNode leader = script.cluster.findLeader(script.log.groupId);
      Runnable restart = script.startFault(Kind.KILL, leader.id);
      script.runUntil(() -> script.cluster.findLeader(script.log.groupId) != null);
      restart.run();
    }
    assertThat(
            script
                .cluster
                .findLeader(script.log.groupId)
                .findRaftNode(script.log.groupId)
                .getTerm())
        .isGreaterThan(20);
    script.appendBatches(5, 3);
    script.healAndVerify();
  }

  @Test
  void stalledFollowersLetNeitherReadsNorRetentionPassTheCommittedEnd() {
    ScriptedCluster script = new ScriptedCluster(null, SHORT_RETENTION);
    script.appendBatches(1, 30);
    script.runForMillis(100);
    long endOffset = script.log.getEndOffset();
    script.startFault(Kind.STALL_DISK, 2);
    script.startFault(Kind.STALL_DISK, 3);
    ModelBatch batch = script.registry.createBatch(script.log.groupId, -1, 0, 0);
    script
        .getNode(1)
        .getProcess()
        .getPartitions(script.log.groupId)
        .append(script.log.groupId, batch.bytes, (error, offset) -> {});
    for (int i = 0; i < 50; i++) {
      assertThat(script.readBatches(1, endOffset, 1)).isEqualTo(endOffset);
    }
    assertThat(batch.durableRegionBits).isEqualTo(1);
    assertThat(
            script
                .getNode(1)
                .getProcess()
                .getPartitions(script.log.groupId)
                .getLogStartOffset(script.log.groupId))
        .isLessThanOrEqualTo(endOffset);
    script.healAndVerify();
  }

  @Test
  void followerThatRetentionHasOvertakenLeadsAndServesValidOffsets() {
    ScriptedCluster script = new ScriptedCluster(null, SHORT_RETENTION);
    script.appendBatches(1, 3);
    Runnable restart = script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 100);
    script.runUntil(() -> script.log.getStartOffset() == script.log.getEndOffset());
    restart.run();
    script.transferLeadership(3);
    long offset = script.log.getEndOffset();
    assertThat(script.readBatches(3, offset, 1)).isEqualTo(offset);
    script.appendBatches(3, 1);
    assertThat(script.readBatches(3, offset, 1)).isEqualTo(script.log.getEndOffset());
    script.healAndVerify();
  }

  @Test
  void partitionWithoutAQuorumFailsWithinTheHoldTimeWhileItsGatewayServesAnother() {
    ScriptedCluster script = new ScriptedCluster(null);
    ModelLog otherLog = script.createPartition("other", Map.of(), List.of(1, 5, 6));
    script.startFault(Kind.POWER_OFF, 2);
    script.startFault(Kind.POWER_OFF, 3);
    long startMillis = script.cluster.scheduler.getNowMillis();
    for (int i = 0; i < 5; i++) {
      assertThat(script.appendBatch(1, script.log))
          .isIn(PartitionError.OUTCOME_UNKNOWN, PartitionError.UNAVAILABLE);
      assertThat(script.appendBatch(1, otherLog)).isEqualTo(PartitionError.NONE);
    }
    assertThat(script.cluster.scheduler.getNowMillis() - startMillis).isLessThan(3_500);
    script.healAndVerify();
  }
}

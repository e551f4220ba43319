package io.stretchlog.simulator.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import io.stretchlog.storage.api.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Scripted schedules of moves and permits, with all invariants checked after every step. */
final class MoveScheduleTest {
  @Test
  void sourceIsKeptWhileItsSuccessorLagsAndAnotherVoterHasAGap() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.startMove(5);
    script.runUntil(() -> script.getPartition().move().phase() == Move.Phase.SWAPPING);
    Runnable resumeControllers = script.startFault(Kind.KILL_CONTROLLERS, 1001);
    Runnable restartTarget = script.startFault(Kind.KILL, 5);
    Runnable restartRegionC = script.startFault(Kind.KILL, 3);
    script.appendBatches(1, 100);
    // Only brokers 1 and 2 hold these batches. A full disk keeps broker 3 from copying them.
    script.getNode(3).disk.setFreeBytes(StorageConfig.SIMULATION.minFreeBytes() - 1);
    restartRegionC.run();
    script.runUntil(() ->
        script.getNode(3).isRunning()
            && script.getNode(3).getProcess().hasGaps(script.log.groupId));
    resumeControllers.run();
    script.runForMillis(10_000);
    assertThat(script.getRaftNode(2)).isNotNull();
    script.audit.auditDisks();
    script.getNode(3).disk.setFreeBytes(Long.MAX_VALUE);
    restartTarget.run();
    script.runUntil(() -> script.getPartition().move() == null);
    script.audit.auditDisks();
    script.healAndVerify();
    assertThat(script.getPartition().getReplicaNodeIds()).containsExactly(1, 5, 3);
  }

  @Test
  void laggingConsumerIsNeverResetWhileItsReplicaMoves() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.appendBatches(2, 200);
    script.startMove(5);
    long offset = 0;
    while (script.getRaftNode(2) != null) {
      offset = script.readBatches(5, script.readBatches(2, offset, 1), 1);
      script.runForMillis(50);
    }
    assertThat(offset).isBetween(1L, script.log.getEndOffset() - 1);
    script.consumeAll(2);
    script.consumeAll(5);
    script.healAndVerify();
  }

  @Test
  void batchWhoseResponsesAreLostDuringMovesAppearsOnce() {
    ScriptedCluster script = new ScriptedCluster(null);
    ModelBatch batch = script.registry.createBatch(script.log.groupId, 7, 0, 0);
    for (int targetBrokerId : List.of(4, 5, 6)) {
      script.startMove(targetBrokerId);
      while (script.getPartition().move() != null) {
        for (int brokerId : List.of(targetBrokerId - 3, targetBrokerId)) {
          long baseOffset =
              script.<Long>callBroker(
                  brokerId,
                  script.log.groupId,
                  (partitions, callback) ->
                      partitions.append(
                          script.log.groupId,
                          batch.bytes,
                          (error, offset) -> callback.accept(offset)));
          assertThat(baseOffset).isZero();
        }
      }
    }
    assertThat(script.log.getEndOffset()).isEqualTo(batch.records.size());
    script.healAndVerify();
  }

  @Test
  void sourceServesItsClientsWhileARegionOutageDelaysTheEndOfTheMove() {
    ScriptedCluster script = new ScriptedCluster(null);
    script.startMove(5);
    script.runUntil(() -> script.isCommittedVoter(5));
    script.startFault(Kind.ISOLATE_REGION, 3);
    script.appendBatches(2, 100);
    script.consumeAll(2);
    assertThat(script.getPartition().move()).isNotNull();
    script.healAndVerify();
  }

  /** A fetch session at the end of a partition reads again only when its listener is called. */
  @Test
  void removedSourceWakesItsReadersWithAllControllersDown() {
    ScriptedCluster script = new ScriptedCluster(null);
    List<Long> notifiedGroupIds = new ArrayList<>();
    script
        .getNode(2)
        .getProcess()
        .getPartitions(script.log.groupId)
        .addAppendListener(script.log.groupId, notifiedGroupIds::add);
    script.startMove(5);
    script.runUntil(() -> script.isCommittedVoter(5));
    script.startFault(Kind.KILL_CONTROLLERS, 1001);
    script.appendBatches(1, 3);
    assertThat(script.getRaftNode(2)).isNotNull();
    assertThat(notifiedGroupIds).contains(script.log.groupId);
  }

  @Test
  void replicaThatMissedItsRemovalServesClientsWithAllControllersDown() {
    ScriptedCluster script = new ScriptedCluster(null);
    Runnable restartSource = script.startFault(Kind.KILL, 2);
    script.startMove(5);
    script.runUntil(() -> script.getPartition().move() == null);
    script.startFault(Kind.KILL_CONTROLLERS, 1001);
    restartSource.run();
    script.runForMillis(4_000);
    assertThat(script.getRaftNode(2)).isNotNull();
    script.appendBatches(2, 3);
    script.consumeAll(2);
    script.healAndVerify();
  }

  @Test
  void moveEndsAfterItsTargetIsDecommissionedAndAnotherRegionLosesItsDisk() {
    ScriptedCluster script = new ScriptedCluster("c");
    script.appendBatches(1, 10);
    script.startMove(5);
    script.runUntil(() -> script.isCommittedVoter(5));
    script.startFault(Kind.WIPE_DISK, 3);
    script.cluster.sendAdminRequest("b", "POST", "/v1/brokers/5/decommission", null, result -> {});
    script.runUntil(
        () -> script.cluster.getImage().getNode(5).state() == Node.State.DECOMMISSIONING);
    script.healAndVerify();
    assertThat(script.getPartition().getReplicaNodeIds()).containsExactly(1, 2, 3);
  }

  @Test
  void diskIsRebuiltWhileAPermitInAnotherRegionWaitsForIt() {
    ScriptedCluster script = new ScriptedCluster("c");
    ModelSupervisor supervisor = script.supervisors.getFirst();
    supervisor.requestPermit(script.getNode(1), false);
    script.runUntil(() ->
        script.cluster.getImage().getPermits().stream()
            .anyMatch(permit -> permit.state() == Permit.State.GRANTED));
    script.startFault(Kind.WIPE_DISK, 3).run();
    script.healAndVerify();
    assertThat(script.cluster.getImage().getPermits())
        .extracting(Permit::state)
        .containsExactly(Permit.State.RELEASED);
  }
}

package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.admin.RecoveryInfo;
import io.stretchlog.agent.lease.LeaseKind;
import io.stretchlog.partition.ReadResult;
import io.stretchlog.simulator.faults.FaultInjector.Kind;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Wipes the brokers of two regions under load, while the third may lag or have gaps, and recovers
 * from its copies. That discards committed entries, so it ends all other checks of the run.
 */
final class SingleCopyPhase {
  private final CheckedCluster checked;
  private final FaultCluster cluster;
  final String survivorRegion;
  private final List<ClusterNode> survivors;

  SingleCopyPhase(CheckedCluster checked) {
    this.checked = checked;
    cluster = checked.cluster;
    survivorRegion = cluster.chooseRandom(REGIONS);
    survivors = cluster.listNodes(survivorRegion).stream().filter(ClusterNode::isBroker).toList();
  }

  /** The cluster must be in sync. */
  void run() {
    ModelLog log = checked.createPartition("recovered", Map.of("retention.ms", "-1"), List.of());
    new Workload(cluster, checked.registry).addClients(log, 50);
    cluster.scheduler.runForMillis(cluster.random.nextInt(500, 2_000));
    if (cluster.random.nextBoolean()) {
      checked.faults.injectFault(Kind.ISOLATE_REGION, survivors.getFirst(), 4_000);
      survivors.forEach(node -> checked.faults.injectFault(Kind.STALL_BACKFILL, node, 60_000));
      cluster.scheduler.runForMillis(cluster.random.nextInt(3_000, 8_000));
    }
    cluster.recordIfGapOpen("single-copy-recovery", log.groupId);
    List<ModelBatch> survivingBatches = listSurvivingBatches(log);

    cluster.removeListeners();
    cluster.closeClients();
    checked.logs.discardLogs();
    cluster.brokers.stream()
        .filter(node -> !survivors.contains(node))
        .forEach(node -> checked.faults.injectFault(Kind.WIPE_DISK, node, 0));
    checked.faults.endAllFaults();
    recoverPartitions();

    ModelBatch newBatch =
        checked.registry.createBatch(log.groupId, -1, 0, cluster.scheduler.getWallClockMillis());
    newBatch.baseOffset =
        cluster.<Long>callBroker(
            cluster.getReplicaNode(log.groupId, survivorRegion),
            log.groupId,
            (partitions, callback) ->
                partitions.append(
                    log.groupId, newBatch.bytes, (_, offset) -> callback.accept(offset)));
    survivingBatches.add(newBatch);
    checked.convergence.waitUntilInSync(() -> null);
    REGIONS.forEach(
        region -> checkReadable(cluster.getReplicaNode(log.groupId, region), survivingBatches));
    cluster.trace.recordEvent("single-copy-recovery");
  }

  private List<ModelBatch> listSurvivingBatches(ModelLog log) {
    PartitionLog stored =
        cluster.getReplicaNode(log.groupId, survivorRegion).getProcess().findLog(log.groupId);
    return new ArrayList<>(
        LongStream.range(0, log.getEndOffset())
            .filter(stored::isCovered)
            .mapToObj(log::getBatch)
            .distinct()
            .toList());
  }

  /** Recovers from the copies in the survivor region, and waits until the cluster is in sync. */
  void recoverPartitions() {
    // For all that the controller knows, the processes on the former disks still hold their leases.
    cluster.scheduler.runForMillis(LeaseKind.WRITE.getDurationMillis());
    cluster.waitUntilResolved(
        Invariant.SINGLE_COPY_RECOVERY,
        60_000,
        () -> {
          for (ClusterNode survivor : survivors) {
            cluster.scheduler.runForMillis(2_000);
            executePlan(survivor.id);
          }
          return checked.convergence.findProblem();
        });
  }

  private void executePlan(int survivorId) {
    cluster
        .getAdmin(survivorRegion)
        .send(
            "POST",
            "/v1/recoveries",
            new RecoveryInfo.Request(survivorId, null, null),
            plan -> {
              if (plan.result().isSuccess()) {
                RecoveryInfo.Request request =
                    new RecoveryInfo.Request(
                        survivorId, null, plan.parse(RecoveryInfo.class).planId());
                cluster.scheduler.scheduleMillis(
                    0,
                    () ->
                        cluster.sendAdminRequest(
                            survivorRegion, "POST", "/v1/recoveries", request, _ -> {}));
              }
            });
  }

  /** Reads like a consumer, which an empty response leaves at its position. */
  private void checkReadable(ClusterNode node, List<ModelBatch> expectedBatches) {
    List<ModelBatch> unreadBatches = new ArrayList<>(expectedBatches);
    for (long position = 0; !unreadBatches.isEmpty(); ) {
      long offset = position;
      ReadResult result =
          cluster.callBroker(
              node,
              unreadBatches.getFirst().groupId,
              (partitions, callback) ->
                  partitions.read(unreadBatches.getFirst().groupId, offset, 1 << 20, 0, callback));
      Invariant.SINGLE_COPY_RECOVERY.check(
          !result.batches().isEmpty(),
          "%s answers %s at offset %d, before %s",
          node,
          result,
          offset,
          unreadBatches.getFirst());
      for (StoredBatch stored : result.batches()) {
        unreadBatches.removeIf(batch -> batch.isIdenticalTo(stored));
        position = stored.getEndOffset();
      }
    }
  }
}

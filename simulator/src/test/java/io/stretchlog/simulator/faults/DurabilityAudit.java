package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StorageConfig;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs production recovery on the durable content of the brokers' disks, as after a power failure
 * in all regions, and checks that two regions still hold every committed batch.
 */
final class DurabilityAudit {
  private final FaultCluster cluster;
  private final BatchRegistry registry;
  private final LogChecker logs;
  private final DiskLossBudget budget;

  DurabilityAudit(
      FaultCluster cluster, BatchRegistry registry, LogChecker logs, DiskLossBudget budget) {
    this.cluster = cluster;
    this.registry = registry;
    this.logs = logs;
    this.budget = budget;
  }

  void auditDisks() {
    cluster.trace.recordEvent("durability-audit");
    Map<Integer, Integer> regionBits = new HashMap<>();
    String lostRegion = budget.findLostRegion();
    for (ClusterNode broker : cluster.brokers) {
      // A former member may delete its copy at any time, so it does not count.
      List<ModelLog> hostedLogs =
          logs.getLogs().stream()
              .filter(log -> cluster.getImage().getPartition(log.groupId).hasMemberOn(broker.id))
              .toList();
      int regionBit = 1 << REGIONS.indexOf(broker.region);
      if (!hostedLogs.isEmpty() && !broker.region.equals(lostRegion)) {
        recoverBatches(
            broker,
            hostedLogs,
            batch -> regionBits.merge(batch.id, regionBit, (first, second) -> first | second));
      }
    }
    for (ModelLog log : logs.getLogs()) {
      for (long offset = log.getStartOffset();
          offset < log.getEndOffset();
          offset = log.getBatch(offset).getEndOffset()) {
        int bits = regionBits.getOrDefault(log.getBatch(offset).id, 0);
        Invariant.DURABLE_IN_TWO_REGIONS.check(
            Integer.bitCount(bits) >= (lostRegion == null ? 2 : 1),
            "recovery finds %s only in regionBits=%d; the region with lost disks is %s",
            log.getBatch(offset),
            bits,
            lostRegion);
      }
    }
  }

  private void recoverBatches(
      ClusterNode broker, List<ModelLog> hostedLogs, Consumer<ModelBatch> consumer) {
    SimulatedDisk disk = broker.disk.copyDurableContent();
    ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    Storage storage;
    try {
      if (DataDirectory.readIdentity(disk) == null) {
        return;
      }
      storage =
          Storage.open(
              disk,
              StorageConfig.SIMULATION,
              disk.createExecutors(tasks::add, tasks::add),
              () -> 0,
              new SplittableRandom(0));
    } catch (IOException e) {
      throw new Invariant.Violation(
          Invariant.DURABLE_IN_TWO_REGIONS, broker + " cannot recover: " + e, e);
    }
    Invariant.DURABLE_IN_TWO_REGIONS.check(
        !storage.getRecovery().damaged(), "%s would recover with damage", broker);
    for (ModelLog log : hostedLogs) {
      GroupState state = storage.getRecovery().groups().get(log.groupId);
      if (state != null) {
        Stream.concat(state.supersededStates().stream(), Stream.of(state))
            .flatMap(recovered -> recovered.entries().stream())
            .map(entry -> registry.findBatch(entry.payload()))
            .filter(Objects::nonNull)
            .forEach(consumer);
      }
      PartitionLog segments = storage.getSegments().openLog(log.groupId);
      verifySegments(segments, 0);
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
      for (long offset = log.getStartOffset();
          offset < log.getEndOffset();
          offset = log.getBatch(offset).getEndOffset()) {
        if (segments.isCovered(offset)) {
          consumer.accept(log.getBatch(offset));
        }
      }
    }
  }

  /** Turns every range whose bytes did not survive into a gap. */
  private static void verifySegments(PartitionLog segments, long offset) {
    if (offset >= 0) {
      segments.verify(offset, 1 << 20, result -> verifySegments(segments, result.nextOffset()));
    }
  }
}

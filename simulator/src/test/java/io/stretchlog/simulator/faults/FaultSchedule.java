package io.stretchlog.simulator.faults;

import io.stretchlog.metadata.Permit;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.DiskIdentity;
import io.stretchlog.storage.SimulatedDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Decides at random which faults to inject, when, and where. */
final class FaultSchedule {
  /** Enough for all nodes to restart, reconnect and exchange messages. */
  private static final long SETTLE_MILLIS = 5_000;

  private static final long DETECTION_MILLIS = 2_000;

  private final FaultCluster cluster;
  private final RandomGenerator random;
  private final FaultInjector injector;
  private final DiskLossBudget budget;
  private final List<FaultInjector.Kind> kinds = new ArrayList<>();
  private final int meanIntervalMillis;

  private boolean isRunning;

  FaultSchedule(CheckedCluster checked) {
    cluster = checked.cluster;
    injector = checked.faults;
    budget = checked.budget;
    random = cluster.random;
    double enabledShare = random.nextDouble(0.1, 0.8);
    while (kinds.isEmpty()) {
      Arrays.stream(FaultInjector.Kind.values())
          .filter(kind ->
              random.nextDouble() < enabledShare
                  && (!kind.losesData() || budget.getUnreliableRegion() != null))
          .forEach(kinds::add);
    }
    meanIntervalMillis = random.nextInt(400, 3_000);
    int transitionFaultPercent = random.nextInt(3) * 8;
    checked.raftChecker.setTransitionListener(() -> maybeInjectSoon(transitionFaultPercent, kinds));
    checked.logs.addGapListener(() -> {
      maybeInjectSoon(transitionFaultPercent, kinds);
      if (budget.getUnreliableRegion() != null) {
        maybeInjectSoon(25, List.of(FaultInjector.Kind.WIPE_DISK, FaultInjector.Kind.WIPE_REGION));
      }
    });
    cluster.addImageListener(() -> {
      if (cluster.getImage().getPermits().stream()
          .anyMatch(permit -> permit.state() == Permit.State.GRANTED)) {
        maybeInjectSoon(50, kinds);
      }
    });
  }

  /** Injects faults for {@code durationMillis}. Those that last longer remain active. */
  void runForMillis(long durationMillis) {
    long endMillis = cluster.scheduler.getNowMillis() + durationMillis;
    isRunning = true;
    while (cluster.scheduler.getNowMillis() < endMillis) {
      injectRandomFault(kinds);
      cluster.scheduler.runForMillis(
          Math.min(
              (long) (random.nextExponential() * meanIntervalMillis),
              endMillis - cluster.scheduler.getNowMillis()));
    }
    isRunning = false;
  }

  /**
   * Replaces the disk of {@code node} by {@code backup}, or by a copy that is only milliseconds
   * old. The schedules stay outside the undetectable case of docs/architecture.md.
   */
  void restoreDisk(ClusterNode node, SimulatedDisk backup) {
    if (random.nextInt(3) == 0) {
      restoreDiskAfterPowerLoss(node);
    }
    injector.endAllFaults();
    if (node.isBroker() && random.nextBoolean()) {
      // Configurations then keep naming the disk id that the node has lost in the meantime.
      injector.injectFault(
          FaultInjector.Kind.KILL_CONTROLLERS, node, SETTLE_MILLIS + DETECTION_MILLIS);
      injector.injectFault(FaultInjector.Kind.WIPE_DISK, node, random.nextInt(2_000));
    }
    cluster.scheduler.runForMillis(SETTLE_MILLIS);
    if (random.nextBoolean() && Objects.equals(readIdentity(node.disk), readIdentity(backup))) {
      // Every region has seen this disk during the last seconds, so any one of them is enough.
      injector.injectFault(
          FaultInjector.Kind.POWER_OFF_REGION,
          cluster.chooseRemoteNode(node),
          DETECTION_MILLIS * 3);
    }
    injector.restoreDisk(node, backup);
    cluster.scheduler.runForMillis(DETECTION_MILLIS);
  }

  /** Loses writes of which no peer has a record, while the third replica may lack them too. */
  private void restoreDiskAfterPowerLoss(ClusterNode node) {
    injector.injectFault(
        FaultInjector.Kind.ISOLATE_REGION, cluster.chooseRemoteNode(node), SETTLE_MILLIS);
    cluster.scheduler.runForMillis(random.nextInt(1_500));
    SimulatedDisk backup = node.disk.copy();
    long commitIndexSum = sumCommitIndexes(node);
    for (int millis = 0; millis < 1_000 && sumCommitIndexes(node) == commitIndexSum; millis++) {
      cluster.scheduler.runForMillis(1);
    }
    cluster.scheduler.runForMillis(random.nextInt(60));
    injector.injectFault(FaultInjector.Kind.POWER_OFF_ALL, node, 0);
    injector.restoreDisk(node, backup);
    injector.endAllFaults();
    injector.injectFault(
        FaultInjector.Kind.POWER_OFF_REGION, cluster.chooseRemoteNode(node), random.nextInt(2_000));
    cluster.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private long sumCommitIndexes(ClusterNode node) {
    return LongStream.range(0, cluster.getImage().getNextGroupId())
        .mapToObj(node::findRaftNode)
        .filter(Objects::nonNull)
        .mapToLong(RaftNode::getCommitIndex)
        .sum();
  }

  private static DiskIdentity readIdentity(SimulatedDisk disk) {
    try {
      return DataDirectory.readIdentity(disk.copyDurableContent());
    } catch (IOException damaged) {
      return null;
    }
  }

  /** Elections, configuration changes, gaps and grants are too short for random timing to hit. */
  private void maybeInjectSoon(int percent, List<FaultInjector.Kind> candidateKinds) {
    if (isRunning && random.nextInt(100) < percent) {
      cluster.scheduler.scheduleMillis(
          random.nextInt(60),
          () -> {
            if (isRunning) {
              injectRandomFault(candidateKinds);
            }
          });
    }
  }

  private void injectRandomFault(List<FaultInjector.Kind> candidateKinds) {
    FaultInjector.Kind kind = cluster.chooseRandom(candidateKinds);
    ClusterNode node =
        random.nextBoolean()
            ? cluster.findLeader(random.nextLong(cluster.getImage().getNextGroupId()))
            : null;
    if (kind.losesData()) {
      node = cluster.chooseRandom(cluster.listNodes(budget.getUnreliableRegion()));
    } else if (node == null) {
      node = cluster.chooseRandom(cluster.nodes);
    }
    // Mostly 30 ms to 9 s. A long outage lets retention and the tombstone horizon pass a replica.
    injector.injectFault(
        kind,
        node,
        random.nextInt(30) == 0 ? 25_000 : (long) (30 * Math.pow(300, random.nextDouble())));
  }
}

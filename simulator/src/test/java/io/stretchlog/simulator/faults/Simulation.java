package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.metadata.Node;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.simulator.SimulatedProcess;
import io.stretchlog.simulator.clients.SimulatedClient;
import io.stretchlog.simulator.clients.SimulatedClient.Library;
import io.stretchlog.storage.SimulatedDisk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * A period of faults and administration, then an outage that the cluster must tolerate, then a heal
 * after which it must converge.
 */
final class Simulation implements Scenario {
  private static final long FAULT_PERIOD_MILLIS = 8_000;
  private static final int MAX_EVENT_AUDIT_COUNT = 3;
  private static final List<Map<String, String>> TOPIC_CONFIGS =
      List.of(
          Map.of("retention.ms", "-1"),
          Map.of("retention.ms", "-1", "retention.bytes", "8000"),
          Map.of("retention.ms", "4000"),
          Map.of(
              "cleanup.policy",
              "compact",
              "segment.ms",
              "1",
              "delete.retention.ms",
              "1000",
              "min.cleanable.dirty.ratio",
              "0.1"));

  private final FaultCluster cluster;
  private final RandomGenerator random;
  private CheckedCluster checked;

  Simulation(long seed, boolean isTracePrinted) {
    cluster =
        new FaultCluster(
            seed, ClusterOptions.createRandom(new SplittableRandom(~seed)), isTracePrinted);
    cluster.drawLoopCounts();
    random = cluster.random;
  }

  @Override
  public FaultCluster getCluster() {
    return cluster;
  }

  @Override
  public void run() {
    boolean isFaultFree = random.nextInt(12) == 0;
    checked =
        new CheckedCluster(
            cluster, isFaultFree || random.nextBoolean() ? null : cluster.chooseRandom(REGIONS));
    for (int i = random.nextInt(2, 4); i > 0; i--) {
      checked.createPartition("topic" + i, cluster.chooseRandom(TOPIC_CONFIGS), List.of());
    }
    if (random.nextBoolean()) {
      addProtocolClients();
    } else {
      checked
          .logs
          .getLogs()
          .forEach(log -> checked.workload.addClients(log, random.nextInt(3) == 0 ? 800 : 200));
    }
    auditPlacementChanges();
    auditSnapshots();
    new ViewChecker(cluster, checked.logs).checkPeriodically();
    recordChunkedSnapshots();
    ModelOperator operator = new ModelOperator(checked);
    if (random.nextInt(3) > 0) {
      operator.start(random.nextInt(300, 2_000));
    }
    boolean isChurnEnabled = isFaultFree || random.nextInt(5) < 2;
    checked.supervisors.forEach(supervisor -> supervisor.setChurnEnabled(isChurnEnabled));
    if (random.nextInt(3) > 0) {
      checked.supervisors.forEach(ModelSupervisor::enableHungNodeRestarts);
    }
    checked.gateChecker.setFaultFree(isFaultFree);
    if (isFaultFree) {
      cluster.scheduler.runForMillis(3 * FAULT_PERIOD_MILLIS);
    } else {
      runFaultPeriods();
    }
    operator.stop();
    checked.supervisors.forEach(supervisor -> supervisor.setChurnEnabled(false));
    checked.gateChecker.setFaultFree(false);
    checkAvailability();
    checked.healAndVerify();
    if (random.nextInt(5) == 0) {
      new SingleCopyPhase(checked).run();
    }
    BudgetChecker.checkAllBudgets(cluster);
  }

  private void addProtocolClients() {
    List<OffsetCommitter> committers = new ArrayList<>();
    int meanIntervalMillis = random.nextInt(3) == 0 ? 250 : 60;
    for (String region : REGIONS) {
      Library library = cluster.chooseRandom(List.of(Library.values()));
      boolean isIdempotent = library == Library.JAVA || random.nextBoolean();
      checked.workload.addClient(
          new ProtocolProducer(
              checked, createClient(library, region), isIdempotent, meanIntervalMillis));
      checked.workload.addClient(new ProtocolConsumer(checked, createClient(library, region)));
      checked.workload.addClient(
          new OffsetCommitter(checked, createClient(Library.JAVA, region), committers));
    }
    checked.workload.addClient(
        new ProtocolProducer(
                checked, createClient(Library.JAVA, cluster.chooseRandom(REGIONS)), true, 250)
            .sendOwnTimeout());
  }

  /**
   * Its timeout is short, so that requests time out within a run, and arrive after their retries.
   */
  private SimulatedClient createClient(Library library, String region) {
    return cluster.createClient(library, region, random.nextInt(1_000, 6_000));
  }

  private void runFaultPeriods() {
    FaultSchedule schedule = new FaultSchedule(checked);
    String unreliableRegion = checked.budget.getUnreliableRegion();
    ClusterNode restoredNode =
        unreliableRegion != null && random.nextInt(3) == 0
            ? cluster.chooseRandom(cluster.listNodes(unreliableRegion))
            : null;
    SimulatedDisk backup = null;
    for (int remainingCount = random.nextInt(10) == 0 ? 5 : random.nextInt(1, 3);
        remainingCount > 0;
        remainingCount--) {
      if (restoredNode != null && (backup == null || random.nextBoolean())) {
        backup = restoredNode.disk.copy();
      }
      schedule.runForMillis(FAULT_PERIOD_MILLIS);
      checked.audit.auditDisks();
      if (restoredNode != null) {
        checked.supervisors.forEach(supervisor -> supervisor.setSuspended(true));
        schedule.restoreDisk(restoredNode, backup);
        checked.supervisors.forEach(supervisor -> supervisor.setSuspended(false));
      }
    }
  }

  /** A snapshot supersedes WAL entries, so the disks are audited just after some are durable. */
  private void auditSnapshots() {
    AtomicInteger auditCount = new AtomicInteger();
    checked.logs.addGapListener(() -> {
      if (random.nextBoolean() && auditCount.incrementAndGet() <= MAX_EVENT_AUDIT_COUNT) {
        cluster.scheduler.scheduleMillis(10, checked.audit::auditDisks);
      }
    });
  }

  private void recordChunkedSnapshots() {
    String kind =
        cluster.options.maxInlineSnapshotBytes() > 0 ? "large-snapshot" : "chunked-snapshot";
    Set<ReplicationNode> senders = new HashSet<>();
    cluster.addStepListener(node -> {
      ReplicationNode sender = node.getProcess().getReplication();
      if (sender.getStats().getChunkedSnapshotCount() > 0 && senders.add(sender)) {
        cluster.trace.recordEvent(kind, node);
      }
    });
  }

  /** The end of a move deletes a copy, so the remaining ones are audited at that step. */
  private void auditPlacementChanges() {
    Map<Long, List<ReplicaId>> placements = new HashMap<>();
    AtomicInteger auditCount = new AtomicInteger();
    cluster.addImageListener(() -> {
      for (ModelLog log : checked.logs.getLogs()) {
        List<ReplicaId> replicas = cluster.getImage().getPartition(log.groupId).replicas();
        List<ReplicaId> previous = placements.put(log.groupId, replicas);
        if (previous != null && !previous.equals(replicas)) {
          cluster.trace.recordEvent("move-completed", log.groupId, replicas);
          if (auditCount.incrementAndGet() <= MAX_EVENT_AUDIT_COUNT) {
            checked.audit.auditDisks();
          }
        }
      }
    });
  }

  /** Replaces all faults, without a pause for recovery, by one outage that must be tolerated. */
  private void checkAvailability() {
    checked.supervisors.forEach(supervisor -> supervisor.setSuspended(true));
    checked.faults.endAllFaults();
    String lostRegion = checked.budget.findLostRegion();
    String region = lostRegion != null ? lostRegion : cluster.chooseRandom(REGIONS);
    FaultInjector.Kind kind =
        cluster.chooseRandom(
            List.of(
                FaultInjector.Kind.ISOLATE_REGION,
                FaultInjector.Kind.POWER_OFF_REGION,
                FaultInjector.Kind.CUT_LINK,
                FaultInjector.Kind.CUT_ONE_WAY,
                FaultInjector.Kind.KILL_CONTROLLERS));
    checked.faults.injectFault(
        kind, cluster.chooseRandom(cluster.listNodes(region)), Integer.MAX_VALUE);
    boolean isRegionExcluded =
        lostRegion != null
            || kind == FaultInjector.Kind.ISOLATE_REGION
            || kind == FaultInjector.Kind.POWER_OFF_REGION;
    List<String> regions =
        REGIONS.stream().filter(other -> !isRegionExcluded || !other.equals(region)).toList();
    long startMillis = cluster.scheduler.getNowMillis();
    try {
      checked.workload.waitForProgress(regions);
    } catch (Invariant.Violation violation) {
      if (violation.invariant != Invariant.AVAILABILITY
          || kind != FaultInjector.Kind.KILL_CONTROLLERS) {
        throw violation;
      }
      String stall =
          checked.workload.findStalledClient(regions, startMillis, this::needsController);
      Invariant.AVAILABILITY.check(
          stall == null, "%s, and none of its partitions needs a controller", stall);
      cluster.trace.recordEvent("unconfirmed-placement", region);
      checked.faults.endAllFaults();
      checked.workload.waitForProgress(regions);
    }
    checked.supervisors.forEach(supervisor -> supervisor.setSuspended(false));
  }

  /**
   * Returns whether one voter's broker has lost its disk and another has restarted, and neither has
   * reached a controller since. No running node can then rule out a recovery from the lost disk.
   */
  private boolean needsController(long groupId) {
    boolean hasUnregisteredDisk = false;
    boolean hasUnconfirmedReplica = false;
    for (ReplicaId voter : cluster.getImage().getPartition(groupId).replicas()) {
      SimulatedProcess process = cluster.getNode(voter.nodeId()).getProcess();
      long diskId = process.getIdentity().diskId();
      if (diskId == voter.diskId()) {
        hasUnconfirmedReplica |= !process.broker().getAgent().hasCurrentPlacements();
      } else {
        Node registered = process.getImage().findNode(voter.nodeId());
        hasUnregisteredDisk |= registered == null || registered.diskId() != diskId;
      }
    }
    return hasUnregisteredDisk && hasUnconfirmedReplica;
  }
}

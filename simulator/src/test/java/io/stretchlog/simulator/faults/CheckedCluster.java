package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.metadata.NewTopic;
import io.stretchlog.partition.PartitionSettings;
import java.util.List;
import java.util.Map;

/** A started {@link FaultCluster} with all checks attached, for random and for scripted runs. */
class CheckedCluster {
  final FaultCluster cluster;
  final DiskLossBudget budget;
  final BatchRegistry registry;
  final RaftChecker raftChecker;
  final LogChecker logs;
  final GateChecker gateChecker;
  final DurabilityAudit audit;
  final ConvergenceChecker convergence;
  final FaultInjector faults;
  final Workload workload;
  final List<ModelSupervisor> supervisors;

  /** {@code unreliableRegion} may lose disks without a permit; null for none. */
  CheckedCluster(FaultCluster cluster, String unreliableRegion) {
    this.cluster = cluster;
    budget = new DiskLossBudget(cluster, unreliableRegion);
    registry = new BatchRegistry(cluster);
    raftChecker = new RaftChecker(cluster);
    logs = new LogChecker(cluster, registry);
    audit = new DurabilityAudit(cluster, registry, logs, budget);
    convergence = new ConvergenceChecker(cluster, logs);
    faults = new FaultInjector(cluster, budget);
    workload = new Workload(cluster, registry);
    cluster.start();
    gateChecker = new GateChecker(cluster, raftChecker);
    supervisors =
        REGIONS.stream()
            .map(region -> new ModelSupervisor(cluster, budget, gateChecker, region))
            .toList();
  }

  /** Creates a topic of one partition; {@code brokerIds} is empty for automatic placement. */
  ModelLog createPartition(String topic, Map<String, String> config, List<Integer> brokerIds) {
    long groupId =
        cluster
            .createTopic(
                new NewTopic(
                    topic, 1, -1, brokerIds.isEmpty() ? List.of() : List.of(brokerIds), config))
            .getFirst();
    return logs.addLog(groupId, PartitionSettings.parseTopicConfig(config));
  }

  /** Ends all faults and the workload, and checks that the cluster converges to the model. */
  void healAndVerify() {
    faults.endAllFaults();
    workload.stop();
    convergence.waitUntilInSync(workload::findUnfinishedClient);
    convergence.checkReplicaContents();
    BudgetChecker.checkWriteBudgets(cluster);
    audit.auditDisks();
  }
}

package io.stretchlog.kubernetes.reconcile;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Node;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The next step towards the desired number of brokers. The StatefulSet shrinks only past brokers
 * that the controller reports as decommissioned, or that never registered and do not run.
 *
 * @param replicaCount the size that the StatefulSet must have now
 * @param waits what a scale-down waits for
 */
record ScalePlan(
    int replicaCount,
    List<Integer> decommissionIds,
    List<Integer> recommissionIds,
    List<String> waits) {
  /** The schema's limit. A region's brokers with ids beyond this range are not the operator's. */
  private static final int MAX_BROKER_COUNT = 100;

  /**
   * Computes the plan.
   *
   * @param status null if the region's controller gave no current status
   */
  static ScalePlan computePlan(
      String region,
      RegionSpec.Brokers desired,
      int currentReplicaCount,
      List<NodePod> pods,
      @Nullable ClusterStatus status) {
    if (status == null) {
      return new ScalePlan(
          Math.max(desired.count(), currentReplicaCount),
          List.of(),
          List.of(),
          currentReplicaCount > desired.count()
              ? List.of("the controller has no current status")
              : List.of());
    }
    int replicaCount = desired.count();
    List<Integer> decommissionIds = new ArrayList<>();
    List<Integer> recommissionIds = new ArrayList<>();
    List<String> waits = new ArrayList<>();
    for (ClusterStatus.NodeStatus broker : status.brokers()) {
      int index = broker.id() - desired.firstId();
      if (!broker.region().equals(region) || index < 0 || index >= MAX_BROKER_COUNT) {
        continue;
      }
      if (index < desired.count()) {
        if (broker.state() != Node.State.ACTIVE
            && (broker.state() != Node.State.DECOMMISSIONED || broker.isUp())) {
          recommissionIds.add(broker.id());
        }
      } else if (broker.state() != Node.State.DECOMMISSIONED) {
        replicaCount = Math.max(replicaCount, index + 1);
        waits.add(
            "broker " + broker.id() + " has " + broker.replicaCount() + " replicas left to move");
        if (broker.state() == Node.State.ACTIVE) {
          decommissionIds.add(broker.id());
        }
      }
    }
    for (NodePod pod : pods) {
      int index = pod.nodeId() - desired.firstId();
      if (pod.role() == Role.BROKER
          && index >= desired.count()
          && pod.isRunning()
          && !pod.isTerminating()
          && pod.findNode(status).isEmpty()) {
        replicaCount = Math.max(replicaCount, index + 1);
        waits.add("broker " + pod.nodeId() + " runs but has not registered");
      }
    }
    return new ScalePlan(replicaCount, decommissionIds, recommissionIds, waits);
  }
}

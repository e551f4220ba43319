package io.stretchlog.kubernetes.reconcile;

import static io.stretchlog.kubernetes.Fixtures.createNode;
import static io.stretchlog.kubernetes.Fixtures.createPod;
import static io.stretchlog.kubernetes.Fixtures.createStatus;
import static io.stretchlog.kubernetes.Fixtures.createUpNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.RegionSpec;
import io.stretchlog.metadata.Node.State;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The StatefulSet never shrinks past a broker that may hold replicas. */
class ScalePlanTest {
  @Test
  void scaleDownDecommissionsFirst() {
    ScalePlan plan =
        computePlan(1, 3, List.of(), createUpNode(101), createUpNode(102), createUpNode(103));
    assertThat(plan.replicaCount()).isEqualTo(3);
    assertThat(plan.decommissionIds()).containsExactly(102, 103);
    assertThat(plan.waits()).contains("broker 103 has 5 replicas left to move");
  }

  @Test
  void onlyTrailingDecommissionedBrokersAreRemoved() {
    assertThat(
            computePlan(
                    1,
                    3,
                    List.of(),
                    createNode(102, State.DECOMMISSIONED, true),
                    createNode(103, State.DECOMMISSIONING, true))
                .replicaCount())
        .isEqualTo(3);
    assertThat(
            computePlan(
                    1,
                    3,
                    List.of(),
                    createNode(102, State.DECOMMISSIONING, true),
                    createNode(103, State.DECOMMISSIONED, true))
                .replicaCount())
        .isEqualTo(2);
  }

  @Test
  void statefulSetThatSomeoneShrankGrowsBack() {
    assertThat(
            computePlan(
                    2,
                    1,
                    List.of(),
                    createUpNode(101),
                    createNode(103, State.DECOMMISSIONING, false))
                .replicaCount())
        .isEqualTo(3);
  }

  @Test
  void unregisteredBrokerIsRemovedOnlyIfItDoesNotRun() {
    assertThat(computePlan(1, 2, List.of(createPod(102, true)), createUpNode(101)).replicaCount())
        .isEqualTo(2);
    assertThat(computePlan(1, 2, List.of(createPod(102, false)), createUpNode(101)).replicaCount())
        .isEqualTo(1);
  }

  @Test
  void scaleUpRecommissions() {
    assertThat(
            computePlan(
                3, 1, List.of(), createUpNode(101), createNode(102, State.DECOMMISSIONED, true)))
        .isEqualTo(new ScalePlan(3, List.of(), List.of(102), List.of()));
  }

  @Test
  void brokerWithoutAProcessIsNotRecommissioned() {
    NodeStatus absent = createNode(102, State.DECOMMISSIONED, false);
    assertThat(computePlan(2, 1, List.of(), createUpNode(101), absent))
        .isEqualTo(new ScalePlan(2, List.of(), List.of(), List.of()));
  }

  @Test
  void withoutStatusTheStatefulSetOnlyGrows() {
    assertThat(ScalePlan.computePlan("a", createBrokers(1), 3, List.of(), null).replicaCount())
        .isEqualTo(3);
    assertThat(ScalePlan.computePlan("a", createBrokers(5), 3, List.of(), null).replicaCount())
        .isEqualTo(5);
  }

  @Test
  void brokersOutsideTheIdRangeAreLeftAlone() {
    assertThat(computePlan(1, 1, List.of(), createUpNode(1), createUpNode(101), createUpNode(201)))
        .isEqualTo(new ScalePlan(1, List.of(), List.of(), List.of()));
  }

  private static ScalePlan computePlan(
      int desiredCount, int currentCount, List<NodePod> pods, NodeStatus... brokers) {
    return ScalePlan.computePlan(
        "a", createBrokers(desiredCount), currentCount, pods, createStatus(List.of(brokers)));
  }

  private static RegionSpec.Brokers createBrokers(int count) {
    return new RegionSpec.Brokers(count, 101, "$(POD_IP)", null, null, null);
  }
}

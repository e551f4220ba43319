package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Node;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The controller's limit on the replicas of a broker. Brokers 1 and 4 are in region a. */
class HeapCapacityTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2).startAll();
  private final SimulatedAdmin admin = cluster.getAdmin("b");

  @Test
  void defaultHeapAcceptsOnlyTheReplicasThatItCarriesThroughAnOutage() {
    List.of(1, 4).forEach(brokerId -> setHeapBytes(brokerId, 819L << 20));

    assertThat(validateTopic(2 * 13_000)).isEqualTo(ControllerError.NONE);
    assertThat(validateTopic(2 * 15_000)).isEqualTo(ControllerError.LIMIT_EXCEEDED);
  }

  @Test
  void requestedMoveToABrokerAtItsLimitIsRefused() {
    admin.createTopic("orders", 12);
    cluster.awaitInSync();
    int targetId = cluster.getPartition("orders", 0).hasMemberOn(1) ? 4 : 1;
    setHeapBytes(targetId, countReplicas(targetId) * (60L << 10));

    assertThat(admin.startMove("orders", 0, targetId).result().message())
        .contains("add brokers or raise -Xmx");

    setHeapBytes(targetId, (countReplicas(targetId) + 1) * (60L << 10));
    assertThat(admin.startMove("orders", 0, targetId).result().isSuccess()).isTrue();
  }

  @Test
  void clusterOverTheLimitServesAndReplacesABroker() {
    admin.createTopic("orders", 12);
    cluster.awaitInSync();
    long partitionCount = countReplicas(1) + countReplicas(4);
    setHeapBytes(2, countReplicas(2) * (20L << 10));
    setHeapBytes(1, partitionCount * (20L << 10));
    assertThat(validateTopic(12)).isEqualTo(ControllerError.LIMIT_EXCEEDED);
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    load.awaitWritesToAllPartitions(15_000);
    load.stop();

    admin.call("POST", "/v1/brokers/4/decommission", null);

    cluster.waitUntil(
        "the decommission ends",
        () -> cluster.getImage().getNode(4).state() == Node.State.DECOMMISSIONED,
        120_000);
  }

  private int countReplicas(int brokerId) {
    return cluster.getImage().getBrokerCounts(brokerId).replicaCount();
  }

  private void setHeapBytes(int brokerId, long heapBytes) {
    cluster
        .getProcess(brokerId)
        .broker()
        .getAgent()
        .addCounterSource(counters -> counters.put(BrokerAgent.MAX_HEAP_BYTES, heapBytes));
    cluster.scheduler.runForMillis(2_000);
  }

  private ControllerError validateTopic(int partitionCount) {
    NewTopic topic = new NewTopic("large", partitionCount, -1, List.of(), Map.of());
    return cluster.callController(
        1, (client, callback) -> client.createTopic(topic, true, callback));
  }
}

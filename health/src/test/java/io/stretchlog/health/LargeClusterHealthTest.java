package io.stretchlog.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Ninety brokers with sessions between all of them, as after many changes of gateway. */
class LargeClusterHealthTest {
  private static final int REGION_SIZE = 30;
  private static final int BROKER_COUNT = 3 * REGION_SIZE;
  private static final int MEASURED_SECONDS = 3;

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<NodeHealth> views = new ArrayList<>();

  /** Of all nodes, by the name of a method of {@link Transport}. */
  private final Map<String, Integer> callCounts = new HashMap<>();

  @BeforeEach
  void startNodes() {
    List<Integer> nodeIds = IntStream.rangeClosed(1, BROKER_COUNT).boxed().toList();
    for (int nodeId : nodeIds) {
      SimulatedNode node = network.startNode(nodeId, getRegion(nodeId), nodeId);
      nodeIds.forEach(
          id -> node.getTransport().declarePeer(SimulatedNetwork.getAddress(id, getRegion(id))));
      node.getTransport().raiseFeatureLevel(FeatureLevel.LEVEL_1);
      Transport transport = countCalls(node.getTransport());
      NodeHealth health =
          new NodeHealth(node.getLoop(), transport, Node.Role.BROKER, () -> DiskSample.UNUSED, 0);
      health.setServingClients(true);
      health.watchBrokers(nodeIds);
      nodes.add(node);
      views.add(health);
    }
    scheduler.runForMillis(2_000);
    for (int index = 0; index < BROKER_COUNT; index++) {
      views
          .get(index)
          .setActivePeers(
              Set.of(
                  (index + REGION_SIZE) % BROKER_COUNT + 1,
                  (index + 2 * REGION_SIZE) % BROKER_COUNT + 1));
    }
    scheduler.runForMillis(3_000);
    callCounts.clear();
  }

  @Test
  void statusUpdatesStayBoundedWhileAllNodesRespondLate() {
    Random random = new Random(1);
    for (int step = 0; step < MEASURED_SECONDS * 1_000 / 350; step++) {
      List<SimulatedNode> pausedNodes = nodes.stream().filter(_ -> random.nextInt(3) == 0).toList();
      pausedNodes.forEach(node -> node.getLoop().pauseThread());
      scheduler.runForMillis(300);
      pausedNodes.forEach(SimulatedNode::resume);
      scheduler.runForMillis(50);
    }

    assertThat(getRate("setLocalStatus")).as("updates of all statuses").isBetween(10, 70);
  }

  @Test
  void reportsThatChangeAtEveryTickAreNotAllBroadcast() {
    for (NodeHealth view : views) {
      view.setBrokerReporter(
          () -> BrokerReport.newBuilder().setTopicsVersion(scheduler.getWallClockMillis()).build());
    }
    scheduler.runForMillis(MEASURED_SECONDS * 1_000);

    // Broadcasts at every tick would be 1,780 per second.
    assertThat(getRate("getPeerHealthReport")).as("received reports").isBetween(200, 700);
  }

  @Test
  void manyAccusedNodesAreProbedInTurn() {
    nodes.subList(0, REGION_SIZE).forEach(node -> node.getLoop().pauseThread());
    scheduler.runForMillis(MEASURED_SECONDS * 1_000);

    assertThat(getRate("send")).as("probes and responses").isBetween(50, 200);
  }

  @Test
  void allNeighborsLearnOfASilentBrokerWithinASecond() {
    nodes.getFirst().getLoop().pauseThread();
    scheduler.runForMillis(1_000);

    assertThat(views.subList(1, REGION_SIZE))
        .allMatch(view -> view.getStatus(1).reason() == Reason.UNRESPONSIVE);
  }

  /** Returns the calls per node and second. */
  private int getRate(String methodName) {
    return callCounts.getOrDefault(methodName, 0) / BROKER_COUNT / MEASURED_SECONDS;
  }

  private Transport countCalls(Transport transport) {
    return (Transport)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Transport.class},
            (_, method, arguments) -> {
              callCounts.merge(method.getName(), 1, Integer::sum);
              return method.invoke(transport, arguments);
            });
  }

  private static String getRegion(int nodeId) {
    return List.of("a", "b", "c").get((nodeId - 1) / REGION_SIZE);
  }
}

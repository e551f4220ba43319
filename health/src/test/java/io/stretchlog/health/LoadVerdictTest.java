package io.stretchlog.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.NodeStatus.Reason;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Delays that load causes, on a broker or on a few of its connections, are no fault of it. */
class LoadVerdictTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Map<Integer, String> regions =
      new TreeMap<>(Map.of(1, "a", 2, "a", 3, "a", 11, "b", 12, "b", 21, "c", 22, "c"));
  private final Map<Integer, NodeHealth> views = new TreeMap<>();
  private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();

  @BeforeEach
  void startNodes() {
    regions.forEach((nodeId, region) -> {
      SimulatedNode node = network.startNode(nodeId, region, nodeId);
      regions.forEach((peerId, peerRegion) ->
          node.getTransport().declarePeer(SimulatedNetwork.getAddress(peerId, peerRegion)));
      node.getTransport().raiseFeatureLevel(FeatureLevel.LEVEL_1);
      NodeHealth health =
          new NodeHealth(
              node.getLoop(), node.getTransport(), Node.Role.BROKER, () -> DiskSample.UNUSED, 0);
      health.setServingClients(true);
      health.watchBrokers(List.copyOf(regions.keySet()));
      nodes.put(nodeId, node);
      views.put(nodeId, health);
    });
    scheduler.runForMillis(5_000);
    views.get(1).setActivePeers(Set.of(11, 21));
    views.get(11).setActivePeers(Set.of(1, 21));
    views.get(21).setActivePeers(Set.of(1, 11));
    scheduler.runForMillis(1_000);
  }

  @Test
  void aBrokerWhoseLoopIsAsLateAsItsNeighborsIsNotImpaired() {
    List.of(2, 3).forEach(nodeId -> views.get(nodeId).setActivePeers(Set.of(12, 22)));
    scheduler.runForMillis(1_000);
    List<NodeStatus> statuses = recordStatuses(1);

    pauseRepeatedly(200, 1, 2, 3);

    assertThat(statuses).noneMatch(NodeStatus::isImpaired);
  }

  @Test
  void aBrokerWhoseLoopAloneIsLateIsDegraded() {
    pauseRepeatedly(15, 1);

    assertThat(views.get(11).getStatus(1).isDegraded()).isTrue();
  }

  @Test
  void anIdleObserversStalledConnectionIsNoEvidenceWhileItsNeighborGetsResponses() {
    List<NodeStatus> statuses = recordStatuses(1);

    network.stallChannel(11, 1, Channel.LIVE);
    network.stallChannel(22, 1, Channel.LIVE);
    scheduler.runForMillis(3_000);

    assertThat(views.get(21).isSuspectedBy(11, 1)).isTrue();
    assertThat(statuses).noneMatch(NodeStatus::isImpaired);
  }

  @Test
  void aDegradedBrokerLeavesTheJudgementOfItsSuccessorToItsPredecessor() {
    pauseRepeatedly(30, 1);
    List<NodeStatus> statuses = recordStatuses(2);

    network.stallChannel(1, 2, Channel.LIVE);
    network.stallChannel(11, 2, Channel.LIVE);
    scheduler.runForMillis(2_000);

    assertThat(views.get(3).getStatus(1).isDegraded()).isTrue();
    assertThat(statuses).noneMatch(NodeStatus::isImpaired);
    nodes.get(2).getLoop().pauseThread();
    scheduler.runForMillis(1_200);
    assertThat(views.get(1).getStatus(2).reason()).isEqualTo(Reason.UNRESPONSIVE);
  }

  @Test
  void aDegradedBrokerJudgesItsOnlyNeighbor() {
    nodes.get(3).kill();
    pauseRepeatedly(30, 1);

    nodes.get(2).getLoop().pauseThread();
    scheduler.runForMillis(1_700);

    assertThat(views.get(1).getStatus(1).isDegraded()).isTrue();
    assertThat(views.get(1).getStatus(2).reason()).isEqualTo(Reason.UNRESPONSIVE);
  }

  /** Returns a list that receives every status of {@code nodeId} on any node. */
  private List<NodeStatus> recordStatuses(int nodeId) {
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeHealth view : views.values()) {
      statuses.add(view.getStatus(nodeId));
      view.addListener(() -> statuses.add(view.getStatus(nodeId)));
    }
    return statuses;
  }

  private void pauseRepeatedly(int pauseCount, Integer... nodeIds) {
    for (int index = 0; index < pauseCount; index++) {
      List.of(nodeIds).forEach(nodeId -> nodes.get(nodeId).getLoop().pauseThread());
      scheduler.runForMillis(90);
      List.of(nodeIds).forEach(nodeId -> nodes.get(nodeId).resume());
      scheduler.runForMillis(10);
    }
  }
}

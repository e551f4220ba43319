package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerAddress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A backup at other addresses stays apart from its original, while nodes that have moved join. */
class ClusterCopyTest {
  private static final List<Integer> NODE_IDS = List.of(1, 1001, 2, 1002, 1003, 3);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1).startAll();
  private final Map<Integer, SimulatedDisk> backup = new TreeMap<>();
  private final Map<Integer, SimulatedProcess> copies = new TreeMap<>();

  @BeforeEach
  void takeBackup() {
    cluster.getAdmin("a").createTopic("orders", 1);
    cluster.awaitInSync();
    NODE_IDS.forEach(cluster::kill);
    NODE_IDS.forEach(nodeId -> backup.put(nodeId, cluster.getDisk(nodeId).copy()));
    NODE_IDS.forEach(cluster::start);
    cluster.awaitInSync();
  }

  @Test
  void copyOfOneRegionDoesNotReplaceTheOriginalsStoppedNodes() throws IOException {
    List.of(1003, 3).forEach(cluster::kill);

    startCopies(List.of(1003, 3));

    assertSessionsOnlyBetweenCopies();
  }

  @Test
  void completeCopyElectsItsOwnLeadersBesideTheOriginal() throws IOException {
    cluster.kill(3);

    startCopies(NODE_IDS);

    assertSessionsOnlyBetweenCopies();
    long groupId = cluster.getPartition("orders", 0).groupId();
    assertThat(List.of(1, 2, 3))
        .allMatch(id -> copies.get(id).getGroups(groupId).hasCaughtUp(groupId));
  }

  /** The copy's metadata then names two of its own controllers, and one of the original. */
  @Test
  void copyOfTwoRegionsStaysApartAfterARestartAndOnAnEmptyDisk() throws IOException {
    List<Integer> nodeIds = List.of(1001, 1002, 1, 2);
    startCopies(nodeIds);
    for (int nodeId : nodeIds) {
      cluster.kill(nodeId);
      copies.get(nodeId).node().kill();
      backup.get(nodeId).killProcess();
    }
    backup.put(2, new SimulatedDisk(2));

    startCopies(nodeIds);

    assertSessionsOnlyBetweenCopies();
  }

  @Test
  void copyOfTwoRegionsStaysApartAfterOneOfItsControllersMoves() throws IOException {
    startCopies(List.of(1001, 1002, 1, 2));
    List.of(1001, 1).forEach(cluster::kill);
    copies.get(1002).node().kill();
    backup.get(1002).killProcess();
    PeerAddress movedAddress = new PeerAddress(1002, "b", "moved-1002", 9093);
    configureController(movedAddress);

    cluster.startProcess(movedAddress, backup.get(1002));
    cluster.scheduler.runForMillis(30_000);

    assertThat(copies.get(1001).node().getTransport().getPeers())
        .extracting(NodeInfo::address)
        .containsExactlyInAnyOrder(movedAddress, createCopyAddress(1), createCopyAddress(2));
  }

  @Test
  void regionThatIsRestoredWithTheOriginalsOtherControllersJoinsIt() {
    List<Integer> nodeIds = List.of(1003, 3);
    configureController(createCopyAddress(1003));
    for (int nodeId : nodeIds) {
      cluster.kill(nodeId);
      cluster.getDisk(nodeId).restore(backup.get(nodeId));
      cluster.relocate(createCopyAddress(nodeId));
      cluster.start(nodeId);
    }
    cluster.waitUntil(
        "both nodes take new disk ids",
        () -> nodeIds.stream().noneMatch(cluster::isRunning),
        10_000);

    nodeIds.forEach(cluster::start);

    cluster.awaitInSync();
    assertThat(cluster.getImage().getNode(3).peerAddress()).isEqualTo(createCopyAddress(3));
  }

  @Test
  void brokersWithAnOutdatedConfigurationFollowThreeControllerMoves() {
    List<PeerAddress> outdatedControllers = cluster.configuredControllers;
    for (int nodeId : CONTROLLER_IDS) {
      configureController(createCopyAddress(nodeId));
      restartNode(createCopyAddress(nodeId));
    }
    restartNode(createCopyAddress(1));
    cluster.configuredControllers = outdatedControllers;
    restartNode(cluster.getProcess(2).node().getAddress());

    assertAllNodesReconnect();
  }

  /** The simulated network ignores ports, so both addresses of a node reach it. */
  @Test
  void rollingRestartCanGiveEveryNodeAnotherNameForItsAddress() {
    IntFunction<PeerAddress> createAlias =
        nodeId -> new PeerAddress(nodeId, SimulatedCluster.getRegion(nodeId), "node-" + nodeId, 1);
    CONTROLLER_IDS.forEach(nodeId -> configureController(createAlias.apply(nodeId)));

    for (int nodeId : NODE_IDS) {
      restartNode(createAlias.apply(nodeId));
      assertAllNodesReconnect();
    }
  }

  private void startCopies(List<Integer> nodeIds) throws IOException {
    CONTROLLER_IDS.forEach(nodeId -> configureController(createCopyAddress(nodeId)));
    for (int nodeId : nodeIds) {
      copies.put(nodeId, cluster.startProcess(createCopyAddress(nodeId), backup.get(nodeId)));
    }
    cluster.scheduler.runForMillis(20_000);
  }

  private void restartNode(PeerAddress address) {
    cluster.kill(address.nodeId());
    cluster.relocate(address);
    cluster.start(address.nodeId());
    cluster.awaitInSync();
  }

  private void configureController(PeerAddress address) {
    cluster.configuredControllers =
        cluster.configuredControllers.stream()
            .map(previous -> previous.nodeId() == address.nodeId() ? address : previous)
            .toList();
  }

  private void assertSessionsOnlyBetweenCopies() {
    assertThat(cluster.fatalErrors).isEmpty();
    for (SimulatedProcess copy : copies.values()) {
      assertThat(copy.node().getTransport().getPeers())
          .isNotEmpty()
          .allMatch(peer -> peer.address().equals(createCopyAddress(peer.nodeId())));
    }
  }

  private void assertAllNodesReconnect() {
    NODE_IDS.forEach(cluster.network::isolateNode);
    cluster.scheduler.runForMillis(10_000);
    cluster.network.heal();
    cluster.scheduler.runForMillis(10_000);
    for (int nodeId : NODE_IDS) {
      assertThat(cluster.getProcess(nodeId).node().getTransport().getPeers())
          .as("peers of node %d", nodeId)
          .hasSize(NODE_IDS.size() - 1);
    }
    assertThat(cluster.fatalErrors).isEmpty();
  }

  private static PeerAddress createCopyAddress(int nodeId) {
    return new PeerAddress(nodeId, SimulatedCluster.getRegion(nodeId), "copy-" + nodeId, 9093);
  }
}

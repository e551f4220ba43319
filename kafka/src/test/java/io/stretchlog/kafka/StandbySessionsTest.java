package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stretchlog.health.DiskSample;
import io.stretchlog.health.NodeHealth;
import io.stretchlog.kafka.routing.StandbySessions;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Broker 2 is the substitute of broker 1, whose partition is also on brokers 11 and 21. */
class StandbySessionsTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final SimulatedNode substitute = network.startNode(2, "a", 2);

  @Test
  void remoteReplicasHaveSessionsFromTheDrainUntilTheBrokerHasAllItsClients() {
    FakeController metadata = new FakeController();
    metadata.createTopic(NewTopic.of("orders", 1), false, result -> {});
    Transport transport = substitute.getTransport();
    NodeHealth health =
        new NodeHealth(
            substitute.getLoop(), transport, Node.Role.BROKER, () -> DiskSample.UNUSED, 0);
    health.addListener(new StandbySessions(transport, health, metadata)::updateSessions);
    health.watchBrokers(List.of(1));
    startBroker(11, "b");
    startBroker(21, "c");
    SimulatedNode broker = startBroker(1, "a");
    assertSettledPeers(1);

    setServingFlags(broker, PeerFlags.DRAINING);
    assertSettledPeers(1, 11, 21);
    broker.kill();
    assertSettledPeers(11, 21);
    broker = startBroker(1, "a");
    setServingFlags(broker, PeerFlags.encodeWithheldShares(1));
    assertSettledPeers(1, 11, 21);

    setServingFlags(broker, 0);
    assertSettledPeers(1);
  }

  private SimulatedNode startBroker(int nodeId, String region) {
    substitute.getTransport().declarePeer(SimulatedNetwork.getAddress(nodeId, region));
    SimulatedNode broker = network.startNode(nodeId, region, nodeId);
    setServingFlags(broker, 0);
    return broker;
  }

  private static void setServingFlags(SimulatedNode broker, int flags) {
    broker.getTransport().setLocalStatus(PeerFlags.SERVING_CLIENTS | flags, ByteString.EMPTY);
  }

  private void assertSettledPeers(Integer... nodeIds) {
    scheduler.runForMillis(10_000);
    assertThat(substitute.getTransport().getPeers())
        .extracting(NodeInfo::nodeId)
        .containsExactly(nodeIds);
  }
}

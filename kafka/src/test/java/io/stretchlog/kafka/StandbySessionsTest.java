package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.routing.PeerLiveness;
import io.stretchlog.kafka.routing.StandbySessions;
import io.stretchlog.metadata.NewTopic;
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
    PeerLiveness liveness = new PeerLiveness(substitute.getLoop(), transport);
    liveness.addListener(new StandbySessions(transport, metadata)::updateSessions);
    liveness.watchBrokers(List.of(1));
    startBroker(11, "b");
    startBroker(21, "c");
    SimulatedNode broker = startBroker(1, "a");
    assertSettledPeers(1);

    broker.getTransport().setLocalFlags(PeerFlags.DRAINING, true);
    assertSettledPeers(1, 11, 21);
    broker.kill();
    assertSettledPeers(11, 21);
    broker = startBroker(1, "a");
    broker.getTransport().setLocalFlags(PeerFlags.getShareFlag(1), true);
    assertSettledPeers(1, 11, 21);

    broker.getTransport().setLocalFlags(PeerFlags.WITHHELD_SHARES, false);
    assertSettledPeers(1);
  }

  private SimulatedNode startBroker(int nodeId, String region) {
    substitute.getTransport().declarePeer(SimulatedNetwork.getAddress(nodeId, region));
    SimulatedNode broker = network.startNode(nodeId, region, nodeId);
    broker.getTransport().setLocalFlags(PeerFlags.SERVING_CLIENTS, true);
    return broker;
  }

  private void assertSettledPeers(Integer... nodeIds) {
    scheduler.runForMillis(10_000);
    assertThat(substitute.getTransport().getPeers())
        .extracting(NodeInfo::nodeId)
        .containsExactly(nodeIds);
  }
}

package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stretchlog.kafka.network.PeerGateways;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts when broker 1 has sent a query, and all others have a pending write. */
class PeerGatewaysTest {
  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private final Map<Integer, String> regions =
      new TreeMap<>(Map.of(1, "a", 2, "a", 3, "a", 4, "b"));
  private final Set<Integer> pendingNodeIds = new HashSet<>(Set.of(2, 3, 4));
  private final Map<Integer, SimulatedNode> nodes = new TreeMap<>();
  private int completionCount;

  @BeforeEach
  void sendQuery() {
    Map<Integer, PeerGateways> gateways = new TreeMap<>();
    regions.forEach((nodeId, region) -> {
      SimulatedNode node = network.startNode(nodeId, region, nodeId);
      Transport transport = node.getTransport();
      nodes.put(nodeId, node);
      regions.forEach((peerId, peerRegion) ->
          transport.declarePeer(SimulatedNetwork.getAddress(peerId, peerRegion)));
      transport.setLocalStatus(PeerFlags.SERVING_CLIENTS, ByteString.EMPTY);
      gateways.put(nodeId, new PeerGateways(node.getLoop(), transport));
      gateways
          .get(nodeId)
          .setQueryHandler((_, answer) -> answer.accept(pendingNodeIds.contains(nodeId)));
    });
    pendingNodeIds.forEach(nodeId ->
        nodes.get(1).getTransport().setInterest(Service.CLIENT_ROUTING, nodeId, PeerInterest.SLOW));
    scheduler.runForMillis(5_000);
    gateways
        .get(1)
        .awaitEarlierWrites(EarlierWriteQuery.getDefaultInstance(), () -> completionCount++);
  }

  private void assertCompletionCountAfter(long millis, int expectedCount) {
    scheduler.runForMillis(millis);
    assertThat(completionCount).isEqualTo(expectedCount);
  }

  @Test
  void waitsForEveryBrokerOfItsOwnRegion() {
    pendingNodeIds.remove(2);
    assertCompletionCountAfter(1_000, 0);
    pendingNodeIds.remove(3);
    assertCompletionCountAfter(100, 1);
    assertCompletionCountAfter(10_000, 1);
  }

  @Test
  void waitsHalfASecondForASilentBroker() {
    pendingNodeIds.remove(2);
    nodes.get(3).pause();
    assertCompletionCountAfter(400, 0);
    assertCompletionCountAfter(200, 1);
  }

  @Test
  void endsAtTheTimeout() {
    assertCompletionCountAfter(4_900, 0);
    assertCompletionCountAfter(200, 1);
  }
}

package io.stretchlog.kafka.pinning;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.pinning.proto.PinUpdate;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerFlags;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Broker 1 has a pinned producer, and broker 3 is killed and starts again. */
class PeerPinExchangeTest {
  private static final long CLIENT_KEY = 7;

  private final class Broker {
    final SimulatedNode node;
    final PeerPinExchange exchange;
    long lastAbsenceNanos;

    Broker(int nodeId) {
      node = network.startNode(nodeId, "a", nodeId);
      Transport transport = node.getTransport();
      lastAbsenceNanos = node.getLoop().nanoTime();
      exchange = new PeerPinExchange(node.getLoop(), transport, () -> lastAbsenceNanos);
      for (int peerId : List.of(1, 2, 3)) {
        transport.declarePeer(SimulatedNetwork.getAddress(peerId, "a"));
        transport.setInterest(Service.CLIENT_ROUTING, peerId, PeerInterest.FAST);
      }
    }

    Broker startServing() {
      node.getTransport().setLocalStatus(PeerFlags.SERVING_CLIENTS, ByteString.EMPTY);
      renewLease();
      return this;
    }

    private void renewLease() {
      exchange.publishMode(PinUpdate.Mode.SERVING, true);
      node.getLoop().scheduleMillis(250, this::renewLease);
    }

    boolean keepsProducerAtBroker1() {
      BrokerPins pins = exchange.getPinsByNodeId().get(1);
      long nowNanos = node.getLoop().nanoTime();
      return pins != null
          && pins.hasKey(CLIENT_KEY)
          && !pins.isExpired(nowNanos)
          && pins.keepsPartitions(Library.LIBRDKAFKA, nowNanos);
    }
  }

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private Broker owner;
  private Broker witness;

  @BeforeEach
  void pinProducerAndKillBroker3() {
    network.setFeatureLevel(FeatureLevel.LEVEL_2);
    owner = new Broker(1).startServing();
    witness = new Broker(2).startServing();
    Broker killed = new Broker(3).startServing();
    owner.exchange.announceKey(CLIENT_KEY, () -> {});
    scheduler.runUntil(killed::keepsProducerAtBroker1, 5_000);
    scheduler.runForMillis(1_000);
    killed.node.kill();
    scheduler.runForMillis(1_000);
  }

  @Test
  void brokerThatStartsDuringAPauseKeepsThePinsFromBeforeItServesUntilTheirLeaseEnds() {
    owner.node.pause();
    scheduler.runForMillis(2_000);
    Broker restarted = new Broker(3);
    scheduler.runUntil(restarted::keepsProducerAtBroker1, 2_000);
    restarted.startServing();

    scheduler.runUntil(() -> !restarted.keepsProducerAtBroker1(), 10_000);
    assertThat(witness.keepsProducerAtBroker1()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void brokerThatResumesDuringAnotherPauseKeepsThePinsUntilTheirLeaseEnds(boolean hasWitness) {
    if (!hasWitness) {
      witness.node.kill();
      scheduler.runForMillis(2_000);
    }
    Broker resumed = new Broker(3).startServing();
    scheduler.runForMillis(2_000);
    // A real broker can read the end of the session first, and then drops the queued renewals.
    network.stallChannel(1, 3, Channel.LIVE);
    resumed.node.pause();
    scheduler.runForMillis(6_700);
    owner.node.pause();
    scheduler.runForMillis(300);
    resumed.lastAbsenceNanos = resumed.node.getLoop().nanoTime();
    resumed.node.resume();

    for (int step = 0; step < 90; step++) {
      scheduler.runForMillis(100);
      assertThat(resumed.keepsProducerAtBroker1()).as("step %d", step).isTrue();
    }
    scheduler.runForMillis(1_500);
    assertThat(resumed.keepsProducerAtBroker1()).isFalse();
  }

  @Test
  void brokerThatResumesAfterAnExitLearnsOfItFromAWitness() {
    Broker resumed = new Broker(3).startServing();
    scheduler.runForMillis(2_000);
    resumed.node.pause();
    scheduler.runForMillis(4_000);
    owner.node.kill();
    scheduler.runForMillis(1_000);
    resumed.lastAbsenceNanos = resumed.node.getLoop().nanoTime();
    resumed.node.resume();

    scheduler.runForMillis(1_500);
    assertThat(resumed.keepsProducerAtBroker1()).isFalse();
  }

  @Test
  void copyFromBeforeALongStartIsRenewedWhenTheBrokerServes() {
    Broker restarted = new Broker(3);
    scheduler.runForMillis(15_000);
    owner.node.pause();
    restarted.startServing();

    scheduler.runForMillis(9_000);
    assertThat(restarted.keepsProducerAtBroker1()).isTrue();
    scheduler.runForMillis(1_100);
    assertThat(restarted.keepsProducerAtBroker1()).isFalse();
  }
}

package io.stretchlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.proto.Hello;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The session contract, on the simulator. */
class SessionTest {
  @Test
  void simultaneousDialsYieldOneSessionPerPair() {
    for (long seed = 0; seed < 100; seed++) {
      SimulatedMesh mesh = new SimulatedMesh(seed, 6);
      assertThat(mesh.getDownCount()).as("seed %d", seed).isZero();
      assertThat(mesh.getRelayedCount()).as("seed %d", seed).isZero();
      assertThat(mesh.recorders[0].upCount).hasValue(5);
    }
  }

  @Test
  void undeclaredPeerIsAcceptedAndAnsweredOnBothChannels() {
    SimulatedScheduler scheduler = new SimulatedScheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    Transport controller = network.startNode(1, "a", 11).getTransport();
    Transport broker = network.startNode(2, "b", 22).getTransport();
    SessionRecorder controllerEvents = new SessionRecorder(controller);
    SessionRecorder brokerEvents = new SessionRecorder(broker);
    broker.setLocalStatus(PeerFlags.SERVING_CLIENTS, ByteString.EMPTY);
    broker.setInterest(Service.METADATA, 1, PeerInterest.SLOW);
    broker.declarePeer(controller.getLocalNode().address());
    scheduler.runUntil(() -> controller.isUp(2), 500);

    assertThat(controller.getPeers()).containsExactly(broker.getLocalNode());
    assertThat(controller.getPeerFlags(2)).isEqualTo(PeerFlags.SERVING_CLIENTS);
    controllerEvents.sendNext(2, Channel.BULK, 100);
    controllerEvents.sendNext(2, Channel.LIVE, 100);
    scheduler.runUntil(() -> brokerEvents.receivedCount.get() == 2, 500);
  }

  @Test
  void handshakeThatTakesSecondsIsNotAbandoned() {
    SimulatedScheduler scheduler = new SimulatedScheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    network.setRoundTripMillis("a", "b", 1_200);
    Transport dialer = network.startNode(1, "a", 11).getTransport();
    dialer.declarePeer(network.startNode(2, "b", 22).getAddress());

    dialer.setInterest(Service.METADATA, 2, PeerInterest.SLOW);

    scheduler.runUntil(() -> dialer.isUp(2), 10_000);
  }

  @Test
  void nodeOfAnotherClusterOrRegionIsRefused() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    mesh.nodes[1].kill();
    SimulatedNode movedNode = mesh.network.startNode(1, "c", 101);
    mesh.network.setClusterId("other");
    SimulatedNode foreignNode = mesh.network.startNode(7, "a", 107);
    for (SimulatedNode node : List.of(movedNode, foreignNode)) {
      node.getTransport().declarePeer(mesh.nodes[0].getAddress());
      node.getTransport().setInterest(Service.REPLICATION, 0, PeerInterest.FAST);
    }
    mesh.scheduler.runForMillis(5_000);

    assertThat(mesh.getTransport(0).getPeers()).extracting(NodeInfo::nodeId).containsExactly(2);
  }

  @Test
  void peerIsRefusedUntilItSendsControllerAddresses() {
    SimulatedScheduler scheduler = new SimulatedScheduler(1);
    SimulatedNetwork network = new SimulatedNetwork(scheduler);
    List<PeerAddress> stored = List.of(SimulatedNetwork.getAddress(1001, "a"));
    List<PeerAddress> configured = List.of(new PeerAddress(1001, "a", "new-host", 9093));
    Transport dialer = network.startNode(1, "a", 11).getTransport();
    dialer.setControllerAddresses(new ControllerAddresses(configured, stored));
    SimulatedNode acceptor = network.startNode(2, "b", 22);
    dialer.declarePeer(acceptor.getAddress());

    dialer.setInterest(Service.METADATA, 2, PeerInterest.SLOW);
    scheduler.runForMillis(3_000);
    assertThat(dialer.isUp(2)).isFalse();

    acceptor.getTransport().setControllerAddresses(new ControllerAddresses(configured, stored));
    scheduler.runForMillis(3_000);
    assertThat(dialer.isUp(2)).isTrue();
  }

  @Test
  void restartStartsNewSessionWithNewIncarnation() {
    SimulatedMesh mesh = new SimulatedMesh(1, 3);
    long incarnation = mesh.getTransport(0).getPeer(1).incarnation();
    mesh.nodes[1].powerOff();
    mesh.startNode(1);

    mesh.scheduler.runUntil(() -> mesh.recorders[0].upCount.get() == 3, 350);
    assertThat(mesh.getTransport(0).getPeer(1).incarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void changedAddressIsDialed() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.nodes[1].kill();
    PeerAddress address = new PeerAddress(1, "b", "other-host", 1);
    mesh.network.startNode(mesh.scheduler.createLoop(), address, 101);
    mesh.scheduler.runForMillis(3_000);
    assertThat(mesh.recorders[0].isUp(1)).isFalse();

    mesh.getTransport(0).declarePeer(address);
    mesh.scheduler.runUntil(() -> mesh.recorders[0].isUp(1), 350);
  }

  @Test
  void removedPeerIsNotDialedAgain() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.getTransport(1).setInterest(Service.REPLICATION, 0, PeerInterest.NONE);
    mesh.getTransport(0).removePeer(1);
    mesh.scheduler.runForMillis(5_000);
    assertThat(mesh.isDisconnected(0, 1)).isTrue();
  }

  @Test
  void flagChangesArriveInOrderWithoutWaitingForHeartbeat() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2, PeerInterest.SLOW, SessionOptions.DEFAULT);
    mesh.getTransport(1).setLocalStatus(PeerFlags.SERVING_CLIENTS, ByteString.EMPTY);
    mesh.getTransport(1).setLocalStatus(PeerFlags.DISK_FULL, ByteString.EMPTY);
    mesh.getTransport(1).setLocalStatus(PeerFlags.DRAINING, ByteString.copyFromUtf8("report"));
    mesh.scheduler.runForMillis(25);
    assertThat(mesh.recorders[0].statusChanges).endsWith(PeerFlags.DRAINING);
    assertThat(mesh.getTransport(0).getPeerHealthReport(1).toStringUtf8()).isEqualTo("report");
  }

  @Test
  void latencyLevelArrivesWithTheNextHeartbeatWithoutNotifyingListeners() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.getTransport(1)
        .setLocalStatus(PeerFlags.encodeLevel(PeerFlags.WRITE_LATENCY, 3), ByteString.EMPTY);
    mesh.scheduler.runForMillis(125);
    assertThat(PeerFlags.decodeLevel(PeerFlags.WRITE_LATENCY, mesh.getTransport(0).getPeerFlags(1)))
        .isEqualTo(3);
    assertThat(mesh.recorders[0].statusChanges).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(Channel.class)
  void fullChannelReportsWhenItHasDrained(Channel channel) {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.network.setBytesPerSecond("a", "b", 10_000_000);
    int sentCount = 0;
    for (; mesh.getTransport(0).isWritable(1, channel); sentCount++) {
      mesh.recorders[0].sendNext(1, channel, 100_000);
    }
    assertThat(mesh.getTransport(0).getQueuedBytes(1, channel)).isGreaterThan(1_000_000);

    mesh.scheduler.runForMillis(2_000);
    assertThat(mesh.recorders[0].writableCount).hasValue(1);
    assertThat(mesh.getTransport(0).isWritable(1, channel)).isTrue();
    assertThat(mesh.recorders[1].receivedCount).hasValue(sentCount);
  }

  @Test
  void queueOverflowEndsSessionInLaterTask() {
    SimulatedMesh mesh =
        new SimulatedMesh(
            1, 2, PeerInterest.FAST, SessionOptions.DEFAULT.withMaxQueuedBytes(1_000_000));
    assertThat(mesh.recorders[0].sendNext(1, Channel.LIVE, 2_000_000)).isTrue();
    assertThat(mesh.recorders[0].sendNext(1, Channel.LIVE, 100)).isFalse();
    assertThat(mesh.getDownCount()).isZero();
    mesh.scheduler.runUntil(() -> mesh.getDownCount() == 2, 100);
  }

  @Test
  void oversizedMessageIsRejected() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    assertThatThrownBy(
            () -> mesh.recorders[0].sendNext(1, Channel.BULK, Transport.MAX_MESSAGE_BYTES + 1))
        .hasMessageContaining("exceeds the limit");
  }

  @Test
  void malformedMessageEndsSession() {
    SimulatedMesh mesh = new SimulatedMesh(1, 2);
    mesh.getTransport(1).registerHandler(Service.METADATA, Hello.parser(), (peer, hello) -> {});
    mesh.getTransport(0).send(1, Channel.LIVE, Service.METADATA, Payload.of(new byte[] {-1}));
    mesh.scheduler.runUntil(() -> mesh.getDownCount() == 2, 100);
  }

  @Test
  void contractHoldsUnderRandomFaultsAndSessionsRecover() {
    for (long seed = 0; seed < Long.getLong("seedCount", 100); seed++) {
      try {
        runRandomFaults(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed, e);
      }
    }
  }

  @Test
  void seedReproducesRun() {
    assertThat(runRandomFaults(7)).isEqualTo(runRandomFaults(7)).isNotEqualTo(runRandomFaults(8));
  }

  private static long runRandomFaults(long seed) {
    SimulatedMesh mesh = new SimulatedMesh(seed, 4);
    mesh.startTraffic(50);
    RandomGenerator random = mesh.scheduler.getRandom();
    for (int faultCount = 0; faultCount < 15; faultCount++) {
      injectFault(mesh, random);
      mesh.scheduler.runForMillis(
          random.nextBoolean() ? random.nextInt(300) : random.nextInt(4_000));
    }
    mesh.network.heal();
    Arrays.stream(mesh.nodes).forEach(SimulatedNode::resume);
    mesh.scheduler.runForMillis(20_000);
    int downCount = mesh.getDownCount();
    mesh.scheduler.runForMillis(2_000);
    assertThat(mesh.isFullyConnected()).isTrue();
    assertThat(mesh.getDownCount()).isEqualTo(downCount);
    mesh.scheduler.runUntil(() -> mesh.getRelayedCount() == 0, 60_000);
    return mesh.scheduler.getStepCount();
  }

  private static void injectFault(SimulatedMesh mesh, RandomGenerator random) {
    int first = random.nextInt(4);
    int second = (first + 1 + random.nextInt(3)) % 4;
    String region = SimulatedMesh.REGIONS.get(first % 3);
    String otherRegion = SimulatedMesh.REGIONS.get((first + 1) % 3);
    switch (random.nextInt(14)) {
      case 0 -> mesh.network.cut(region, otherRegion);
      case 1 -> mesh.network.cutOneWay(region, otherRegion);
      case 2 -> mesh.network.isolateRegion(region);
      case 3 -> mesh.network.resetConnections(first, second);
      case 4 -> mesh.network.stallChannel(first, second, Channel.values()[random.nextInt(2)]);
      case 5 -> mesh.nodes[first].pause();
      case 6 -> mesh.nodes[first].getLoop().pauseThread();
      case 7 -> {
        mesh.nodes[first].kill();
        mesh.startNode(first);
      }
      case 8 -> {
        mesh.nodes[first].powerOff();
        mesh.startNode(first);
      }
      case 9 -> mesh.network.setJitterMillis(region, otherRegion, random.nextInt(100));
      case 10 -> mesh.nodes[first].getLoop().setClockRate(random.nextDouble(0.9, 1.1));
      default -> {
        mesh.network.heal();
        Arrays.stream(mesh.nodes).forEach(SimulatedNode::resume);
      }
    }
  }
}

package io.stretchlog.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.DiskSample;
import io.stretchlog.health.NodeHealth;
import io.stretchlog.metadata.Node;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.SnapshotMetadata;
import io.stretchlog.raft.TermStart;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.storage.DataDirectory;
import io.stretchlog.storage.SimulatedDisk;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.PublicationStage;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedScheduler;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two nodes whose groups belong to a replica loop, with real sessions and no Raft. */
class ReplicaLoopLinksTest {
  private static final long GROUP_ID = 7;
  private static final int MALFORMED_NUMBER = -1;
  private static final int MIB = 1 << 20;
  private static final SnapshotMetadata SNAPSHOT_METADATA =
      new SnapshotMetadata(9, 1, Configuration.EMPTY, 0, List.of(new TermStart(1, 1)));

  private final class Endpoint implements GroupLinks.Listener, PeerLinks.NodeListener, WalListener {
    final SimulatedLoop coreLoop = scheduler.createLoop();
    final SimulatedLoop replicaLoop = coreLoop.startChildLoop("replica", 500_000);
    final List<Integer> receivedNumbers = new ArrayList<>();
    final Transport transport;
    final PeerLinks coreLinks;
    final GroupLinks links;

    Endpoint(int nodeId, String region) throws IOException {
      SimulatedDisk disk = new SimulatedDisk(nodeId);
      DataDirectory.initialize(disk, "simulated", nodeId, region, coreLoop.getRandom());
      Storage storage =
          Storage.open(
              disk,
              StorageConfig.SIMULATION,
              disk.createExecutors(coreLoop, coreLoop),
              coreLoop::nanoTime,
              coreLoop.getRandom());
      storage.start(this, _ -> null);
      long diskId = storage.getIdentity().diskId();
      transport =
          network
              .startNode(coreLoop, SimulatedNetwork.getAddress(nodeId, region), diskId)
              .getTransport();
      LoopTable table = new LoopTable(1);
      table.limitCoreGroups(0);
      coreLinks =
          new PeerLinks(
              new OwnerLoops(List.of(coreLoop, replicaLoop), table),
              transport,
              new DiskHistory(
                  storage.getWal(),
                  storage.getRecovery(),
                  diskId,
                  transport.getLocalNode().incarnation()),
              ReplicationOptions.SIMULATION,
              new NodeHealth(
                  coreLoop, transport, Node.Role.BROKER, () -> DiskSample.readFrom(storage), 0),
              storage.getWal(),
              this);
      coreLinks.addLoop(this);
      links = coreLinks.addLoop(this);
      coreLinks.start();
      storage.getWal().flush();
    }

    @Override
    public void onMessage(NodeInfo peer, PeerMessage message) throws IOException {
      replicaLoop.assertInEventLoop();
      int number = ((PeerMessage.Raft) message).senderGeneration();
      if (number == MALFORMED_NUMBER) {
        throw new IOException("number is " + number);
      }
      receivedNumbers.add(number);
    }

    @Override
    public void onDurable(long position) {
      coreLinks.advanceHandshakes();
    }

    @Override
    public void requestFlush() {
      coreLoop.executeAfterBatch(coreLinks::flush);
    }

    @Override
    public void onPeerConnected(int nodeId) {}

    @Override
    public void onPeerDisconnected(int nodeId) {}

    @Override
    public void onFailure(Throwable cause) {
      throw new AssertionError(cause);
    }

    @Override
    public void onDiskRolledBack(NodeInfo peer, DiskPosition seen) {
      throw new AssertionError("the disk was not rolled back");
    }

    @Override
    public void onDiskRefused() {
      throw new AssertionError("the disk was not replaced");
    }
  }

  private record Snapshot(int number) implements GroupLinks.LargeMessage {
    @Override
    public long getEstimatedBytes() {
      return 8 * MIB;
    }

    @Override
    public PeerMessage createMessage() {
      return ReplicaLoopLinksTest.createMessage(number, 1000);
    }

    @Override
    public void onDelivered() {}
  }

  private final SimulatedScheduler scheduler = new SimulatedScheduler(1);
  private final SimulatedNetwork network = new SimulatedNetwork(scheduler);
  private Endpoint sender;
  private Endpoint receiver;

  @BeforeEach
  void connectNodes() throws IOException {
    network.setRoundTripMillis("a", "b", 20);
    sender = new Endpoint(1, "a");
    receiver = new Endpoint(2, "b");
    sender.transport.declarePeer(SimulatedNetwork.getAddress(2, "b"));
    sender.transport.setInterest(Service.REPLICATION, 2, PeerInterest.FAST);
    scheduler.runUntil(() -> sender.links.isConnected(2) && receiver.links.isConnected(1), 10_000);
  }

  @Test
  void messagesOfALoopThatHasMissedANewSessionAreDropped() {
    sender.replicaLoop.pauseThread();
    sender.replicaLoop.execute(() -> {
      sender.links.send(2, createMessage(1, 10));
      sender.links.sendInChunks(2, new Snapshot(2));
    });
    replaceSession();
    sender.replicaLoop.resume();
    scheduler.runForMillis(1_000);

    send(3, 10);
    scheduler.runForMillis(1_000);
    assertThat(receiver.receivedNumbers).containsExactly(3);
  }

  @Test
  void snapshotWhoseSessionEndsDuringItsCreationReleasesItsSlot() {
    for (int number = 0; number < 4; number++) {
      sender.links.sendInChunks(2, new Snapshot(number));
      sender.replicaLoop.executeAfterBatch(
          PublicationStage.CLIENT_LOOPS, sender.replicaLoop::pauseThread);
      scheduler.runForMillis(100);
      replaceSession();
      sender.replicaLoop.resume();
      scheduler.runForMillis(100);
    }

    sender.links.sendInChunks(2, new Snapshot(9));
    scheduler.runForMillis(1_000);
    assertThat(receiver.receivedNumbers).containsExactly(9);
  }

  @Test
  void malformedMessageEndsTheSessionAndNoLaterOneIsHandled() {
    receiver.replicaLoop.pauseThread();
    for (int number : List.of(1, MALFORMED_NUMBER, 2)) {
      send(number, 10);
      scheduler.runForMillis(50);
    }
    receiver.replicaLoop.resume();
    scheduler.runForMillis(100);

    assertThat(receiver.receivedNumbers).containsExactly(1);
    assertThat(receiver.transport.getStats().endedSessionCount()).isOne();
  }

  @Test
  void stalledLoopStopsTheReadingOfItsPeers() {
    receiver.replicaLoop.pauseThread();
    IntStream.range(0, 120).forEach(number -> send(number, MIB / 10));
    scheduler.runForMillis(400);
    long limitBytes = ReplicationOptions.SIMULATION.maxPendingProposalBytes() / 8;
    assertThat(receiver.transport.getStats().receivedBytes()).isBetween(MIB / 4L, limitBytes + MIB);

    receiver.replicaLoop.resume();
    scheduler.runForMillis(1_000);
    assertThat(receiver.receivedNumbers).isEqualTo(IntStream.range(0, 120).boxed().toList());
  }

  @Test
  void lateLoopStopsTheReadingOfItsPeersFarBelowTheMemoryLimit() {
    receiver.replicaLoop.pauseThread();
    for (int number = 0; number < 20; number++) {
      send(number, MIB / 10);
      scheduler.runForMillis(20);
    }
    assertThat(receiver.transport.getStats().receivedBytes()).isLessThan(MIB / 2);

    receiver.replicaLoop.resume();
    scheduler.runForMillis(1_000);
    assertThat(receiver.receivedNumbers).isEqualTo(IntStream.range(0, 20).boxed().toList());
  }

  @Test
  void backlogCountsMessagesFromTheMomentTheyAreSent() {
    sender.coreLoop.pauseThread();
    assertThat(sender.links.isBacklogged(2)).isFalse();
    IntStream.range(0, 5).forEach(number -> send(number, MIB));
    assertThat(sender.links.isBacklogged(2)).as("within the batch").isTrue();
    scheduler.runForMillis(10);
    assertThat(sender.links.isBacklogged(2)).as("in the core loop's inbox").isTrue();

    sender.coreLoop.resume();
    scheduler.runForMillis(1_000);
    assertThat(sender.links.isBacklogged(2)).isFalse();
  }

  private void send(int number, int sizeBytes) {
    sender.links.send(2, createMessage(number, sizeBytes));
  }

  private void replaceSession() {
    sender.transport.endSession(2, "the test replaces it");
    scheduler.runUntil(() -> !sender.coreLinks.isConnected(2), 1_000);
    scheduler.runUntil(() -> sender.coreLinks.isConnected(2), 10_000);
  }

  /** The sender's generation carries {@code number}. */
  private static PeerMessage createMessage(int number, int sizeBytes) {
    return new PeerMessage.Raft(
        GROUP_ID,
        number,
        0,
        new Message.InstallSnapshot(1, SNAPSHOT_METADATA, new byte[sizeBytes]));
  }
}

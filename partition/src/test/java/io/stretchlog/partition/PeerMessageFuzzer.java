package io.stretchlog.partition;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.TransferRequest;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.ReplicaRequest;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.raft.SnapshotMetadata;
import io.stretchlog.raft.StateCodec;
import io.stretchlog.raft.TermStart;
import io.stretchlog.replication.TestPeerBatches;
import io.stretchlog.replication.proto.ReplicatedState;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Service;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Sends one message from node 2 to the leader or a follower of a live partition. No node may stop.
 * The first byte of the input selects the receiver and the service.
 */
public final class PeerMessageFuzzer {
  private static final List<Service> SERVICES =
      List.of(Service.REPLICATION, Service.PARTITION_READ, Service.BACKFILL);

  private PeerMessageFuzzer() {}

  public static List<byte[]> createSeeds() {
    byte[] batch = TestBatches.createIdempotentBatch(1, 0, 0, 1);
    byte[] command = ControlCommand.newBuilder().setAdvanceLogStart(1).build().toByteArray();
    Configuration configuration =
        Configuration.ofVoters(
            List.of(
                new ReplicaId(1, 0, "a", 0),
                new ReplicaId(2, 0, "b", 0),
                new ReplicaId(3, 0, "c", 0)));
    List<Entry> entries =
        List.of(
            new Entry(4, 2, Entry.Type.COMMAND, null, batch),
            new Entry(5, 2, Entry.Type.COMMAND, null, command),
            new Entry(
                6,
                2,
                Entry.Type.CONFIGURATION,
                null,
                StateCodec.encodeConfiguration(configuration)));
    var state = PartitionSnapshot.newBuilder().setVersion(1).setEndOffset(20);
    state.addProducersBuilder().setId(1).addFirstSequences(0).addLastSequences(0).addBaseOffsets(7);
    var snapshot =
        new Message.InstallSnapshot(
            2,
            new SnapshotMetadata(9, 1, configuration, 0, List.of(new TermStart(1, 1))),
            ReplicatedState.newBuilder()
                .setStateMachine(state.build().toByteString())
                .build()
                .toByteArray());
    var range = CopyRequest.Range.newBuilder().setGroupId(1).setStartOffset(1).setEndOffset(5);
    var read = ReplicaRequest.Read.newBuilder().setOffset(1).setMaxBytes(99).setMaxWaitMillis(9);
    return List.of(
        createForwardSeed(batch),
        createForwardSeed(command),
        createRaftSeed(1, new Message.Append(2, 3, 1, entries, 6, 6, 0, false, 0)),
        createRaftSeed(1, snapshot),
        createRaftSeed(0, new Message.AppendAck(1, 2, 2, 2, 0)),
        createRaftSeed(0, new Message.VoteRequest(2, 9, 1)),
        createRequestSeed(2, ReplicaRequest.newBuilder().setGroupId(1).setRead(read).build()),
        createRequestSeed(
            3, ReplicaRequest.newBuilder().setGroupId(1).setListOffsetTimestamp(5).build()),
        createRequestSeed(
            4,
            TransferRequest.newBuilder()
                .setStage(CopyRequest.newBuilder().setMaxBytes(99).addRanges(range))
                .build()));
  }

  private static byte[] createForwardSeed(byte[] command) {
    return createGroupSeed(
        0, TestPeerBatches.encodeForward(1, new ProposalId(2L << 40, 1, 1), command));
  }

  private static byte[] createRaftSeed(int selector, Message message) {
    return createGroupSeed(selector, TestPeerBatches.encodeRaftMessage(1, message));
  }

  private static byte[] createGroupSeed(int selector, byte[] bytes) {
    return ByteBuffer.allocate(1 + bytes.length).put((byte) selector).put(bytes).array();
  }

  private static byte[] createRequestSeed(int selector, MessageLite request) {
    byte[] bytes = request.toByteArray();
    return ByteBuffer.allocate(9 + bytes.length).put((byte) selector).putLong(1).put(bytes).array();
  }

  public static void fuzzerTestOneInput(byte[] input) {
    if (input.length == 0) {
      return;
    }
    PartitionCluster fixture = new PartitionCluster(1, 1).start();
    fixture.appendBatches(1, 2);
    fixture.scheduler.runForMillis(100);
    int selector = Math.floorMod(input[0], 2 * SERVICES.size());
    Payload payload = Payload.of(Arrays.copyOfRange(input, 1, input.length));
    fixture
        .cluster
        .getNode(2)
        .transport()
        .send(selector % 2 == 0 ? 1 : 3, Channel.LIVE, SERVICES.get(selector / 2), payload);
    fixture.scheduler.runForMillis(300);
    // A hello can truthfully report that the receiver's disk was rolled back.
    assertThat(fixture.cluster.fatalErrors)
        .allMatch(error -> error.getMessage().contains("data directory is older"));
  }
}

package io.stretchlog.replication;

import io.stretchlog.raft.Message;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.link.PeerBatchCodec;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.Payload;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes batches of one message, as a peer sends them. */
public final class TestPeerBatches {
  private TestPeerBatches() {}

  public static byte[] encodeRaftMessage(long groupId, Message message) {
    return encodeBatch(new PeerMessage.Raft(groupId, 0, 0, message));
  }

  public static byte[] encodeForward(long groupId, ProposalId id, byte[] command) {
    return encodeBatch(new PeerMessage.Forward(groupId, id, command, 0, false, false));
  }

  private static byte[] encodeBatch(PeerMessage message) {
    Payload payload =
        new PeerBatchCodec().encodeBatch(PeerBatch.getDefaultInstance(), List.of(message));
    ByteBuffer buffer = ByteBuffer.allocate(payload.getSize());
    payload.writeTo(buffer);
    return buffer.array();
  }
}

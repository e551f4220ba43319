package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.MessageCodec;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.replication.proto.GroupMessage;
import java.io.IOException;

/**
 * A message about one group, and its wire format: a type, then the fields in declaration order, as
 * Protobuf values without tags. Payloads are shared with the log until the message is written.
 */
public sealed interface PeerMessage {
  /** Bounds the type and the scalar fields of a message: eight varints and two flags. */
  int MAX_SCALAR_BYTES = 82;

  /** From this size a message is sent in fragments. No batch with the default limits has it. */
  int MIN_LARGE_BYTES = 2 << 20;

  long groupId();

  /** Returns an upper bound of the bytes that {@link #writeTo} writes. */
  int getMaxSize();

  void writeTo(CodedOutputStream output) throws IOException;

  /** Reads one message, which shares no memory with {@code input}. */
  static PeerMessage readFrom(CodedInputStream input) throws IOException {
    int type = input.readUInt32();
    return switch (type) {
      case Raft.TYPE -> Raft.readFields(input);
      case Forward.TYPE -> Forward.readFields(input);
      case Control.TYPE ->
          new Control(
              input.readMessage(GroupMessage.parser(), ExtensionRegistryLite.getEmptyRegistry()));
      default -> throw new IOException("peer message has unknown type " + type);
    };
  }

  /** Returns the group of the Raft or Forward message that begins with {@code prefix}, or -1. */
  static long peekGroupId(ByteString prefix) throws IOException {
    CodedInputStream input = prefix.newCodedInput();
    return input.readUInt32() == Control.TYPE ? -1 : input.readUInt64();
  }

  /** A Raft message between the replicas of the given generations. */
  record Raft(long groupId, int senderGeneration, int receiverGeneration, Message message)
      implements PeerMessage {
    private static final int TYPE = 1;

    @Override
    public int getMaxSize() {
      return MAX_SCALAR_BYTES + MessageCodec.getMaxSize(message);
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
      output.writeUInt32NoTag(TYPE);
      output.writeUInt64NoTag(groupId);
      output.writeUInt32NoTag(senderGeneration);
      output.writeUInt32NoTag(receiverGeneration);
      MessageCodec.writeMessage(message, output);
    }

    private static Raft readFields(CodedInputStream input) throws IOException {
      long groupId = input.readUInt64();
      try {
        return new Raft(
            groupId, input.readUInt32(), input.readUInt32(), MessageCodec.readMessage(input));
      } catch (IllegalArgumentException e) {
        throw new IOException("malformed Raft message of group " + groupId + ": " + e, e);
      }
    }
  }

  /**
   * A gateway's proposal to the leader.
   *
   * @param isResend the sender may complete this proposal from an earlier copy, and then lacks the
   *     payload
   * @param needsResult the sender applies the log late or never, so the leader must send it the
   *     result
   */
  record Forward(
      long groupId,
      ProposalId id,
      byte[] command,
      int attempt,
      boolean isResend,
      boolean needsResult)
      implements PeerMessage {
    private static final int TYPE = 2;

    @Override
    public int getMaxSize() {
      return MAX_SCALAR_BYTES + command.length;
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
      output.writeUInt32NoTag(TYPE);
      output.writeUInt64NoTag(groupId);
      id.writeTo(output);
      output.writeByteArrayNoTag(command);
      output.writeUInt32NoTag(attempt);
      output.writeBoolNoTag(isResend);
      output.writeBoolNoTag(needsResult);
    }

    private static Forward readFields(CodedInputStream input) throws IOException {
      return new Forward(
          input.readUInt64(),
          ProposalId.readFrom(input),
          input.readByteArray(),
          input.readUInt32(),
          input.readBool(),
          input.readBool());
    }
  }

  /** Any message that is rare enough for the cost of generated code. */
  record Control(GroupMessage message) implements PeerMessage {
    private static final int TYPE = 3;

    @Override
    public long groupId() {
      return message.getGroupId();
    }

    @Override
    public int getMaxSize() {
      return MAX_SCALAR_BYTES + message.getSerializedSize();
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
      output.writeUInt32NoTag(TYPE);
      output.writeMessageNoTag(message);
    }
  }
}

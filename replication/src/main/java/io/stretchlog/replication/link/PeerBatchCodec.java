package io.stretchlog.replication.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.replication.api.CompressionPolicy;
import io.stretchlog.replication.proto.PeerBatch;
import io.stretchlog.transport.CompressionScopes;
import io.stretchlog.transport.Payload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts a length-prefixed header and the messages that follow it, through one reused buffer. */
public final class PeerBatchCodec {
  private static final int MAX_REUSED_BYTES = 2 << 20;

  /** Less would not repay its span's header, and more would occupy the socket's loop for long. */
  private static final int MIN_COMPRESSED_BYTES = 128;

  private static final int MAX_COMPRESSED_BYTES = 4 << 20;

  private byte[] reusedBuffer = new byte[0];

  record Batch(PeerBatch header, List<PeerMessage> messages) {}

  /** The result is valid until the next call to this codec. */
  public Payload encodeBatch(PeerBatch header, List<PeerMessage> messages) {
    return encodeBatch(header, messages, null);
  }

  /** With {@code compression}, the result may be compressed. */
  Payload encodeBatch(
      PeerBatch header, List<PeerMessage> messages, @Nullable CompressionPolicy compression) {
    int maxSize = CodedOutputStream.computeMessageSizeNoTag(header);
    for (int i = 0; i < messages.size(); i++) {
      maxSize += messages.get(i).getMaxSize();
    }
    byte[] buffer = getBuffer(maxSize);
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    CompressionScopes scopes = new CompressionScopes();
    long otherScope = compression == null ? CompressionScopes.NONE : compression.getOtherScope();
    try {
      output.writeMessageNoTag(header);
      scopes.addSpan(output.getTotalBytesWritten(), otherScope);
      for (int i = 0; i < messages.size(); i++) {
        int start = output.getTotalBytesWritten();
        messages.get(i).writeTo(output);
        int end = output.getTotalBytesWritten();
        scopes.addSpan(
            end,
            compression == null || end - start < MIN_COMPRESSED_BYTES
                ? otherScope
                : compression.getScope(messages.get(i).groupId()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("batch exceeds its size bound of " + maxSize + " bytes", e);
    }
    int size = output.getTotalBytesWritten();
    boolean isCompressible =
        size >= MIN_COMPRESSED_BYTES
            && size <= MAX_COMPRESSED_BYTES
            && (scopes.getSpanCount() > 1 || otherScope != CompressionScopes.NONE);
    return Payload.of(buffer, size, isCompressible ? scopes : null);
  }

  /** Returns {@code message} alone, in memory of its own. */
  static ByteString encodeMessage(PeerMessage message) {
    byte[] buffer = new byte[message.getMaxSize()];
    CodedOutputStream output = CodedOutputStream.newInstance(buffer);
    try {
      message.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException("message exceeds its bound of " + buffer.length + " bytes", e);
    }
    return UnsafeByteOperations.unsafeWrap(buffer, 0, output.getTotalBytesWritten());
  }

  Batch decodeBatch(ByteBuffer payload) throws IOException {
    int size = payload.remaining();
    byte[] buffer = getBuffer(size);
    payload.get(buffer, 0, size);
    CodedInputStream input = CodedInputStream.newInstance(buffer, 0, size);
    PeerBatch header =
        input.readMessage(PeerBatch.parser(), ExtensionRegistryLite.getEmptyRegistry());
    List<PeerMessage> messages = new ArrayList<>();
    while (!input.isAtEnd()) {
      messages.add(PeerMessage.readFrom(input));
    }
    return new Batch(header, messages);
  }

  private byte[] getBuffer(int minSize) {
    if (minSize > MAX_REUSED_BYTES) {
      return new byte[minSize];
    }
    if (reusedBuffer.length < minSize) {
      reusedBuffer = new byte[Math.min(2 * minSize, MAX_REUSED_BYTES)];
    }
    return reusedBuffer;
  }
}

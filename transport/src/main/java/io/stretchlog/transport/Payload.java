package io.stretchlog.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A message that serializes itself straight into the outgoing buffer. */
public interface Payload {
  /** Returns the serialized size in bytes. */
  int getSize();

  /** Writes exactly {@link #getSize} bytes at the position of {@code target} and advances it. */
  void writeTo(ByteBuffer target);

  /**
   * Returns spans that cover the payload, or null if it must not be compressed. Compression needs
   * {@link FeatureLevel#LEVEL_2}.
   */
  default @Nullable CompressionScopes getCompressionScopes() {
    return null;
  }

  /** Returns the payload for a protobuf message. */
  static Payload of(MessageLite message) {
    return new Payload() {
      @Override
      public int getSize() {
        return message.getSerializedSize();
      }

      @Override
      public void writeTo(ByteBuffer target) {
        try {
          CodedOutputStream output = CodedOutputStream.newInstance(target);
          message.writeTo(output);
          output.flush();
        } catch (IOException e) {
          throw new UncheckedIOException("cannot serialize " + message.getClass().getName(), e);
        }
      }
    };
  }

  /** Returns the payload for a byte array. */
  static Payload of(byte[] bytes) {
    return of(bytes, bytes.length, null);
  }

  /** Returns the payload for the first {@code length} bytes of an array. */
  static Payload of(byte[] bytes, int length, @Nullable CompressionScopes scopes) {
    return new Payload() {
      @Override
      public @Nullable CompressionScopes getCompressionScopes() {
        return scopes;
      }

      @Override
      public int getSize() {
        return length;
      }

      @Override
      public void writeTo(ByteBuffer target) {
        target.put(bytes, 0, length);
      }
    };
  }
}

package io.stretchlog.simulator.clients;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.network.TransferableChannel;

/** Collects the bytes of a request. */
record SendBuffer(ByteBuffer bytes) implements TransferableChannel {
  static byte[] toByteArray(Send send) {
    ByteBuffer bytes = ByteBuffer.allocate((int) send.size());
    try {
      while (!send.completed()) {
        send.writeTo(new SendBuffer(bytes));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.array();
  }

  @Override
  public int write(ByteBuffer source) {
    int byteCount = source.remaining();
    bytes.put(source);
    return byteCount;
  }

  @Override
  public long write(ByteBuffer[] sources) {
    return write(sources, 0, sources.length);
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) {
    return Arrays.stream(sources, offset, offset + length).mapToLong(this::write).sum();
  }

  @Override
  public long transferFrom(FileChannel file, long position, long count) {
    throw new UnsupportedOperationException("no request contains a file");
  }

  @Override
  public boolean hasPendingWrites() {
    return false;
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public void close() {}
}

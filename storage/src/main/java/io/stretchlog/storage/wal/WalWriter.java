package io.stretchlog.storage.wal;

import com.google.protobuf.CodedOutputStream;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.FrameEncoder;
import io.stretchlog.storage.proto.WalFrame;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Writes WAL frames, each with one synchronous write. Owned by the running WAL task. */
final class WalWriter {
  private static final int MAX_REUSED_BYTES = 8 << 20;

  private final WalFiles files;
  private final FrameEncoder encoder = new FrameEncoder();
  private byte[] reusedPayload = new byte[0];
  private @Nullable DiskFile file;
  private long stamp;
  private long filePosition;

  /** A frame of {@code byteCount} bytes is durable in the file with {@code stamp}. */
  record Result(long stamp, int byteCount) {}

  /** The first write starts a new file: the last boot's may hold sectors of a torn frame. */
  WalWriter(WalFiles files, long bootStamp) {
    this.files = files;
    this.stamp = bootStamp;
  }

  /** May be repeated with the same {@code frame} after a full disk. */
  Result write(WalFrame frame) throws IOException {
    int length = frame.getSerializedSize();
    byte[] payload = reusedPayload.length >= length ? reusedPayload : new byte[length];
    if (payload.length <= MAX_REUSED_BYTES) {
      reusedPayload = payload;
    }
    frame.writeTo(CodedOutputStream.newInstance(payload));
    int frameBytes = FrameEncoder.getFrameBytes(length);
    if (filePosition > 0 && filePosition + frameBytes > files.getFileBytes()) {
      close();
    }
    if (file == null) {
      filePosition = 0;
      file = files.acquire(++stamp);
    }
    file.write(filePosition, encoder.encode(stamp, filePosition, payload, length));
    filePosition += frameBytes;
    return new Result(stamp, frameBytes);
  }

  void close() throws IOException {
    DiskFile closed = file;
    file = null;
    if (closed != null) {
      closed.close();
    }
  }
}

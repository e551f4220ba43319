package io.stretchlog.storage.wal;

import com.google.protobuf.CodedOutputStream;
import io.stretchlog.storage.StoredBatch;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.FrameEncoder;
import io.stretchlog.storage.disk.LayoutPrototype;
import io.stretchlog.storage.proto.WalFrame;
import io.stretchlog.storage.segment.BatchFormat;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Writes WAL frames, each with one synchronous write. Owned by the WAL queue's running task. */
final class WalWriter {
  private static final int MAX_REUSED_BYTES = 8 << 20;

  static final Queue<StoredBatch> QUEUED_BATCHES = new ConcurrentLinkedQueue<>();

  private final ByteBuffer batchBuffer =
      ByteBuffer.allocate(LayoutPrototype.IS_WAL ? MAX_REUSED_BYTES : 0);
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
    List<StoredBatch> batches = new ArrayList<>();
    if (LayoutPrototype.IS_WAL) {
      WalFrame.Builder stripped = frame.toBuilder();
      for (var record : stripped.getRecordsBuilderList()) {
        batches.add(Objects.requireNonNull(QUEUED_BATCHES.poll()));
        record.getEntryBuilder().clearPayload();
      }
      frame = stripped.build();
    }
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
    ByteBuffer encoded = encoder.encode(stamp, filePosition, payload, length);
    if (LayoutPrototype.IS_WAL) {
      encoded = batchBuffer.clear().put(encoded);
      for (StoredBatch batch : batches) {
        LayoutPrototype.WAL_LOCATIONS.put(
            batch.bytes(),
            new long[] {files.getLastFileNumber(), filePosition + encoded.position()});
        BatchFormat.encode(batch, encoded);
      }
      frameBytes = Math.ceilDiv(encoded.position(), 4096) * 4096;
      encoded.position(0).limit(frameBytes);
    }
    file.write(filePosition, encoded);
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

package io.stretchlog.storage.wal;

import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.proto.WalFrame;
import io.stretchlog.storage.proto.WalRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Prototype of the I/O of writing each batch once: a commit appends the payloads to their
 * partitions' files and syncs those, and the WAL frame omits them. It neither reads nor recovers.
 */
final class PayloadPlacement {
  private PayloadPlacement() {}

  static WalFrame writePayloads(Disk disk, WalFrame frame) {
    WalFrame.Builder stripped = frame.toBuilder();
    Map<Long, List<ByteBuffer>> payloads = new HashMap<>();
    for (WalRecord.Builder record : stripped.getRecordsBuilderList()) {
      payloads
          .computeIfAbsent(record.getGroupId(), id -> new ArrayList<>())
          .add(record.getEntry().getPayload().asReadOnlyByteBuffer());
      record.getEntryBuilder().clearPayload();
    }
    List.copyOf(payloads.keySet()).parallelStream()
        .forEach(id ->
            appendPayloads(
                disk, "segments/" + id + ".placed", payloads.getOrDefault(id, List.of())));
    return stripped.build();
  }

  private static void appendPayloads(Disk disk, String path, List<ByteBuffer> payloads) {
    try (DiskFile file = disk.open(path, Disk.Mode.WRITE)) {
      for (ByteBuffer payload : payloads) {
        file.write(file.getSize(), payload);
      }
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

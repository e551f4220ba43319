package io.stretchlog.storage.disk;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Files of frames in the root of a {@link Disk} that are replaced as a whole. */
public final class AtomicFiles {
  /** The stamp of every frame file except the WAL's and the indexes of salted segments. */
  public static final long STAMP = 1;

  /** The page cache joins small frames, and no single flush occupies the device for long. */
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  private AtomicFiles() {}

  /** Durably replaces {@code path} by one frame per payload. Returns the new size. */
  public static long replace(Disk disk, String path, Iterator<byte[]> payloads) throws IOException {
    return replace(disk, path, payloads, UnsafeByteOperations::unsafeWrap);
  }

  /** Durably replaces {@code path} by one frame per encoded item. Returns the new size. */
  public static <T> long replace(
      Disk disk, String path, Iterator<T> items, Function<T, ByteString> itemEncoder)
      throws IOException {
    String temporaryPath = path + ".tmp";
    FrameEncoder encoder = new FrameEncoder();
    long position = 0;
    long syncedPosition = 0;
    disk.delete(temporaryPath);
    try (DiskFile file = disk.open(temporaryPath, Disk.Mode.CACHED_WRITE)) {
      while (items.hasNext()) {
        position += encoder.writeFrame(file, STAMP, position, itemEncoder.apply(items.next()));
        if (position - syncedPosition >= MAX_UNSYNCED_BYTES) {
          file.sync();
          syncedPosition = position;
        }
      }
      file.sync();
    } catch (DiskFullException e) {
      disk.delete(temporaryPath);
      throw e;
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory("");
    return position;
  }

  /** Returns the payload of the first intact frame of the existing file {@code path}, or null. */
  public static byte @Nullable [] readFirstIntact(Disk disk, String path) throws IOException {
    return readFirstIntact(disk, path, STAMP);
  }

  /** As {@link #readFirstIntact(Disk, String)}, for a file that was written with {@code stamp}. */
  public static byte @Nullable [] readFirstIntact(Disk disk, String path, long stamp)
      throws IOException {
    List<byte[]> payloads = new ArrayList<>();
    FrameScanner.scan(disk, path, stamp, payloads::add);
    return payloads.isEmpty() ? null : payloads.getFirst();
  }
}

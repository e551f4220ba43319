package io.stretchlog.storage.api;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The zstd codec of stored and transferred history. Thread-safe; keep it off the event loops. */
public final class Compression {
  /** Higher levels gain 2% for five times the CPU; see journal/compression-at-rest.md. */
  private static final int LEVEL = 1;

  private Compression() {}

  /** Extracts the native library to {@code directory}, and throws a LinkageError at a failure. */
  public static void loadLibrary(Path directory) {
    Native.load(directory.toFile());
  }

  /** Returns the first {@code length} bytes compressed, or null if that does not shrink them. */
  public static byte @Nullable [] compress(byte[] source, int length) {
    byte[] target = new byte[Math.toIntExact(Zstd.compressBound(length))];
    long size = Zstd.compressByteArray(target, 0, target.length, source, 0, length, LEVEL);
    return size < length ? Arrays.copyOf(target, (int) size) : null;
  }

  /**
   * Decodes {@code source}. The caller bounds {@code length}; nothing more is allocated.
   *
   * @throws IOException if {@code source} is malformed or does not decode to {@code length} bytes
   */
  public static byte[] decompress(byte[] source, int length) throws IOException {
    byte[] target = new byte[length];
    long size;
    try {
      size = Zstd.decompressByteArray(target, 0, length, source, 0, source.length);
    } catch (ZstdException e) {
      // A lack of memory says nothing about the data.
      if (e.getErrorCode() == Zstd.errMemoryAllocation()) {
        throw e;
      }
      throw new IOException("zstd cannot decode " + length + " bytes: " + e.getMessage(), e);
    }
    if (size != length) {
      throw new IOException("zstd decoded " + size + " bytes; expected " + length);
    }
    return target;
  }
}

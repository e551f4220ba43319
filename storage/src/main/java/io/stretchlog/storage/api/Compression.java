package io.stretchlog.storage.api;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.File;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The zstd codec of stored and transferred history. Thread-safe; keep it off the event loops. */
public final class Compression {
  private static final Logger LOG = LoggerFactory.getLogger(Compression.class);

  /** Higher levels gain 2% for five times the CPU; see journal/compression-at-rest.md. */
  private static final int LEVEL = 1;

  private static final int MAX_LIBRARY_BYTES = 4 << 20;

  private Compression() {}

  /**
   * Loads the native library, so that a host that cannot run it fails at startup.
   *
   * @return false if there is no space to extract it, since a node must start on a full disk
   */
  public static boolean loadLibrary() throws IOException {
    try {
      Native.load();
      return true;
    } catch (LinkageError e) {
      File directory = new File(System.getProperty("java.io.tmpdir"));
      if (directory.isDirectory() && directory.getUsableSpace() < MAX_LIBRARY_BYTES) {
        LOG.error("Cannot load the zstd library; free space in {} and restart", directory, e);
        return false;
      }
      throw new IOException(
          "Cannot load the zstd library from java.io.tmpdir="
              + directory
              + "; expected a writable directory without noexec",
          e);
    }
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

package io.stretchlog.storage.api;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.jspecify.annotations.Nullable;

/** The zstd codec of stored and transferred history. Thread-safe; keep it off the event loops. */
public final class Compression {
  /** Higher levels gain 2% for five times the CPU; see journal/compression-at-rest.md. */
  private static final int LEVEL = 1;

  private static final int MAX_REUSED_BYTES = 2 << 20;

  /** At most one for each concurrent call so far. A thread-local context would never be freed. */
  private static final Deque<Workspace> IDLE_WORKSPACES = new ConcurrentLinkedDeque<>();

  private Compression() {}

  /** Extracts the native library to {@code directory}, and throws a LinkageError at a failure. */
  public static void loadLibrary(Path directory) {
    Native.load(directory.toFile());
  }

  /** Returns the first {@code length} bytes compressed, or null if that does not shrink them. */
  public static byte @Nullable [] compress(byte[] source, int length) {
    try (Workspace workspace = acquireWorkspace()) {
      byte[] target = workspace.getBuffer(Math.toIntExact(Zstd.compressBound(length)));
      int size =
          workspace.compressor.compressByteArray(target, 0, target.length, source, 0, length);
      return size < length ? Arrays.copyOf(target, size) : null;
    }
  }

  /**
   * Decodes {@code source}. The caller bounds {@code length}; nothing more is allocated.
   *
   * @throws IOException if {@code source} is malformed or does not decode to {@code length} bytes
   */
  public static byte[] decompress(byte[] source, int length) throws IOException {
    byte[] target = new byte[length];
    try (Workspace workspace = acquireWorkspace()) {
      workspace.decodeBytes(source, target, length);
    }
    return target;
  }

  /** Throws unless {@code source} decodes to the first {@code length} bytes of {@code expected}. */
  public static void verifyCompression(byte[] source, byte[] expected, int length)
      throws IOException {
    try (Workspace workspace = acquireWorkspace()) {
      byte[] target = workspace.getBuffer(length);
      workspace.decodeBytes(source, target, length);
      if (!Arrays.equals(target, 0, length, expected, 0, length)) {
        throw new IOException("the decoded bytes differ");
      }
    }
  }

  private static Workspace acquireWorkspace() {
    Workspace idle = IDLE_WORKSPACES.poll();
    return idle != null ? idle : new Workspace();
  }

  /** Contexts and a buffer, whose allocation costs as much as compressing a small block. */
  private static final class Workspace implements AutoCloseable {
    final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(LEVEL);
    private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
    private byte[] buffer = new byte[0];

    byte[] getBuffer(int minBytes) {
      if (minBytes > MAX_REUSED_BYTES) {
        return new byte[minBytes];
      }
      if (buffer.length < minBytes) {
        buffer = new byte[minBytes];
      }
      return buffer;
    }

    void decodeBytes(byte[] source, byte[] target, int length) throws IOException {
      int size;
      try {
        size = decompressor.decompressByteArray(target, 0, length, source, 0, source.length);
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
    }

    /** Each call of a context resets it, so it is reusable after a failure too. */
    @Override
    public void close() {
      IDLE_WORKSPACES.push(this);
    }
  }
}

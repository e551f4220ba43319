package io.stretchlog.storage.segment;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** Recently decoded blocks, so that small reads do not decode one repeatedly. Thread-safe. */
final class BlockCache {
  /** The heap that an entry takes besides its bytes. */
  private static final int ENTRY_BYTES = 200;

  private final long maxBytes;

  /** Least recently used first. */
  private final LinkedHashMap<Key, Block> blocks = new LinkedHashMap<>(16, 0.75f, true);

  private long byteCount;

  /** A process never reuses a file id, so the blocks of deleted files need no invalidation. */
  record Key(long fileId, long storedPosition) {}

  /** A decoded block. Use {@code bytes} by index only, because threads share it. */
  record Block(long position, ByteBuffer bytes, long nextStoredPosition) {
    long getEndPosition() {
      return position + bytes.limit();
    }
  }

  BlockCache(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  synchronized @Nullable Block findBlock(Key key) {
    return blocks.get(key);
  }

  synchronized void addBlock(Key key, Block block) {
    if (blocks.putIfAbsent(key, block) == null) {
      byteCount += ENTRY_BYTES + block.bytes().limit();
    }
    while (byteCount > maxBytes) {
      byteCount -= ENTRY_BYTES + blocks.pollFirstEntry().getValue().bytes().limit();
    }
  }
}

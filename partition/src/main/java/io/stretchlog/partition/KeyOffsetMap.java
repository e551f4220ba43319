package io.stretchlog.partition;

import io.stretchlog.records.BatchRecords;
import io.stretchlog.records.RecordCursor;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The latest offset of each key in a range of a log. Keys are held as 128 bits of their SHA-256, so
 * an entry's size does not depend on the key. Used by one thread at a time.
 */
final class KeyOffsetMap {
  record KeyDigest(long high, long low) {}

  /** About 40 MB of heap. A range with more keys takes several passes. */
  private static final int MAX_KEY_COUNT = 500_000;

  private final Map<KeyDigest, Long> offsetsByKey = new HashMap<>();
  private final MessageDigest sha256 = BatchRecords.createSha256();

  /** Reads the key of the record at {@code cursor}. Returns null if it has none. */
  @Nullable KeyDigest readKey(RecordCursor cursor) throws IOException {
    if (!cursor.digestKey(sha256)) {
      return null;
    }
    ByteBuffer digest = ByteBuffer.wrap(sha256.digest());
    return new KeyDigest(digest.getLong(), digest.getLong());
  }

  void putOffset(KeyDigest key, long offset) {
    offsetsByKey.merge(key, offset, Math::max);
  }

  /** Returns whether {@code key} has an offset above {@code offset}. */
  boolean isSuperseded(KeyDigest key, long offset) {
    return offsetsByKey.getOrDefault(key, offset) > offset;
  }

  boolean isEmpty() {
    return offsetsByKey.isEmpty();
  }

  boolean isFull() {
    return offsetsByKey.size() >= MAX_KEY_COUNT;
  }
}

package io.stretchlog.kafka.produce;

import io.stretchlog.replication.partition.BatchHeader;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a batch by which its retry is recognized. Validation changes none of them.
 *
 * @param digest of the records; null for an idempotent producer, whose sequence numbers already
 *     order and deduplicate its retries
 */
record BatchIdentity(long baseTimestamp, @Nullable ByteBuffer digest) {
  static BatchIdentity readFrom(byte[] batch) {
    return new BatchIdentity(
        BatchHeader.getBaseTimestamp(batch),
        BatchHeader.isIdempotent(batch)
            ? null
            : computeDigest(ByteBuffer.wrap(batch).position(BatchHeader.PRODUCER_ID_POSITION)));
  }

  boolean isCopyOf(BatchIdentity other) {
    return digest != null && equals(other);
  }

  private static ByteBuffer computeDigest(ByteBuffer bytes) {
    try {
      MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
      sha256.update(bytes);
      return ByteBuffer.wrap(sha256.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK provides no SHA-256", e);
    }
  }
}

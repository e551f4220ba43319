package io.stretchlog.bench.check;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The record value: CRC32C of the key and the remaining value (4 bytes), message id (8), scheduled
 * send time in epoch microseconds (8), then random bytes or text. An id is a producer and its
 * sequence number.
 */
public final class Payload {
  public static final long CORRUPT_ID = -1;
  public static final int HEADER_BYTES = 20;

  private static final int ID_OFFSET = 4;
  private static final int TIME_OFFSET = 12;

  private Payload() {}

  public static long createId(int producer, int sequence) {
    return (long) producer << 32 | sequence;
  }

  public static int getProducer(long id) {
    return (int) (id >> 32);
  }

  public static int getSequence(long id) {
    return (int) id;
  }

  public static byte[] createValue(
      byte @Nullable [] key,
      long id,
      long scheduledEpochMicros,
      int size,
      SplittableRandom random) {
    return writeHeader(key, id, scheduledEpochMicros, createRandomValue(size, random));
  }

  /** Returns a value for {@link #writeHeader}. */
  public static byte[] createRandomValue(int size, SplittableRandom random) {
    byte[] value = new byte[Math.max(size, HEADER_BYTES)];
    random.nextBytes(value);
    return value;
  }

  /** Returns a value for {@link #writeHeader}, with {@code text} after the header. */
  public static byte[] createTextValue(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(HEADER_BYTES + bytes.length).put(HEADER_BYTES, bytes).array();
  }

  /** Overwrites the start of {@code value}, and returns {@code value}. */
  public static byte[] writeHeader(
      byte @Nullable [] key, long id, long scheduledEpochMicros, byte[] value) {
    ByteBuffer buffer =
        ByteBuffer.wrap(value).putLong(ID_OFFSET, id).putLong(TIME_OFFSET, scheduledEpochMicros);
    buffer.putInt(0, computeChecksum(key, value));
    return value;
  }

  /** Returns {@link #CORRUPT_ID} if the checksum does not match. */
  public static long readId(byte @Nullable [] key, byte @Nullable [] value) {
    if (value == null || value.length < HEADER_BYTES) {
      return CORRUPT_ID;
    }
    ByteBuffer buffer = ByteBuffer.wrap(value);
    return buffer.getInt(0) == computeChecksum(key, value) ? buffer.getLong(ID_OFFSET) : CORRUPT_ID;
  }

  public static long readScheduledEpochMicros(byte[] value) {
    return ByteBuffer.wrap(value).getLong(TIME_OFFSET);
  }

  /** Returns the hash of a record at an offset. A digest is the sum of such hashes. */
  public static long hashRecord(long offset, long id) {
    return mixBits(mixBits(id + 1) + offset);
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private static int computeChecksum(byte @Nullable [] key, byte[] value) {
    CRC32C checksum = new CRC32C();
    if (key != null) {
      checksum.update(key);
    }
    checksum.update(value, ID_OFFSET, value.length - ID_OFFSET);
    return (int) checksum.getValue();
  }
}

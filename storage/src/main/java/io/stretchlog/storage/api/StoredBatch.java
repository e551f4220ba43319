package io.stretchlog.storage.api;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * One Kafka v2 record batch and its offset.
 *
 * @param bytes the whole batch, shared and never modified. Its first 8 bytes, the base offset
 *     field, are meaningless: use {@link #copyTo}, or write {@code baseOffset} in their place.
 */
public record StoredBatch(long baseOffset, byte[] bytes) {
  /** Size of a batch without records. */
  public static final int HEADER_BYTES = 61;

  private static final int LENGTH_POSITION = 8;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int MAX_TIMESTAMP_POSITION = 35;
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Returns whether {@code batch} has the length that it declares and covers an offset. */
  public static boolean hasValidHeader(byte[] batch) {
    return batch.length >= HEADER_BYTES
        && (int) INT.get(batch, LENGTH_POSITION) == batch.length - LENGTH_POSITION - Integer.BYTES
        && (int) INT.get(batch, LAST_OFFSET_DELTA_POSITION) >= 0;
  }

  /** Returns the offset after the batch's last record. */
  public long getEndOffset() {
    return baseOffset + (int) INT.get(bytes, LAST_OFFSET_DELTA_POSITION) + 1;
  }

  public long getMaxTimestamp() {
    return (long) LONG.get(bytes, MAX_TIMESTAMP_POSITION);
  }

  /** Writes the batch with its base offset to the big-endian {@code target}. */
  public void copyTo(ByteBuffer target) {
    target.putLong(baseOffset).put(bytes, Long.BYTES, bytes.length - Long.BYTES);
  }
}

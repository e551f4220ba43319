package io.stretchlog.replication.partition;

import io.stretchlog.storage.StoredBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads the header fields of a Kafka batch of magic 2 in place, without allocating. */
public final class BatchHeader {
  public static final int PRODUCER_ID_POSITION = 43;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int BASE_TIMESTAMP_POSITION = 27;
  private static final int PRODUCER_EPOCH_POSITION = 51;
  private static final int FIRST_SEQUENCE_POSITION = 53;

  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  private BatchHeader() {}

  /** Distinguishes a batch from a control command, which is always shorter than a header. */
  static boolean isBatch(byte[] command) {
    return command.length >= StoredBatch.HEADER_BYTES;
  }

  static int getLastOffsetDelta(byte[] batch) {
    return (int) INTS.get(batch, LAST_OFFSET_DELTA_POSITION);
  }

  public static long getBaseTimestamp(byte[] batch) {
    return (long) LONGS.get(batch, BASE_TIMESTAMP_POSITION);
  }

  public static boolean isIdempotent(byte[] batch) {
    return getProducerId(batch) >= 0;
  }

  /** Returns the producer id, which is negative for a producer without idempotence. */
  static long getProducerId(byte[] batch) {
    return (long) LONGS.get(batch, PRODUCER_ID_POSITION);
  }

  static short getProducerEpoch(byte[] batch) {
    return (short) SHORTS.get(batch, PRODUCER_EPOCH_POSITION);
  }

  static int getFirstSequence(byte[] batch) {
    return (int) INTS.get(batch, FIRST_SEQUENCE_POSITION);
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }
}

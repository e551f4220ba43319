package io.stretchlog.records;

import io.stretchlog.storage.api.StoredBatch;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.internals.Crc32C;

/** Accesses the header fields of a Kafka batch of magic 2 in place. */
public final class BatchHeader {
  public static final int PRODUCER_ID_POSITION = 43;

  /** In the base offset field, which the CRC does not cover and consumers never see. */
  private static final int RESUMABLE_FLAG_POSITION = 0;

  /** The other seven bytes of that field. */
  private static final long SEARCHED_OFFSET_MASK = -1L >>> Byte.SIZE;

  private static final int ATTRIBUTES_POSITION = 21;
  private static final int COMPRESSION_ATTRIBUTES = 0x07;
  private static final int LOG_APPEND_TIME_ATTRIBUTE = 0x08;
  private static final int TRANSACTIONAL_ATTRIBUTE = 0x10;
  private static final int CONTROL_ATTRIBUTE = 0x20;
  private static final int MAX_TIMESTAMP_POSITION = 35;
  private static final int LAST_OFFSET_DELTA_POSITION = 23;
  private static final int BASE_TIMESTAMP_POSITION = 27;
  private static final int PRODUCER_EPOCH_POSITION = 51;
  private static final int FIRST_SEQUENCE_POSITION = 53;

  /** Half of the sequence space: a sequence that is further behind may have wrapped instead. */
  private static final int MAX_SEQUENCE_DISTANCE = 1 << 30;

  private static final VarHandle SHORTS = createView(short[].class);
  private static final VarHandle INTS = createView(int[].class);
  private static final VarHandle LONGS = createView(long[].class);

  private BatchHeader() {}

  /** Distinguishes a batch from a control command, which is short or has no magic byte. */
  public static boolean isBatch(byte[] command) {
    return command.length >= StoredBatch.HEADER_BYTES && command[Records.MAGIC_OFFSET] != 0;
  }

  /** Returns whether {@code batch} is a result of {@link #copyHeader}. */
  public static boolean isHeaderOnly(byte[] batch) {
    return batch.length == StoredBatch.HEADER_BYTES;
  }

  /** Returns a batch with the producer and sequences of {@code batch}, and without records. */
  public static byte[] copyHeader(byte[] batch) {
    byte[] header = Arrays.copyOf(batch, StoredBatch.HEADER_BYTES);
    describeOffsets(header, getLastOffsetDelta(batch) + 1);
    return header;
  }

  /** Completes the header of {@code bytes}, so that a log stores them for {@code offsetCount}. */
  public static void describeOffsets(byte[] bytes, int offsetCount) {
    INTS.set(bytes, Records.SIZE_OFFSET, bytes.length - Records.LOG_OVERHEAD);
    bytes[Records.MAGIC_OFFSET] = DefaultRecordBatch.MAGIC_VALUE_V2;
    INTS.set(bytes, LAST_OFFSET_DELTA_POSITION, offsetCount - 1);
    updateCrc(bytes);
  }

  /**
   * Returns the end offset of the producer archive that lacks the producer of {@code batch}, or 0.
   */
  public static long getSearchedOffset(byte[] batch) {
    return (long) LONGS.get(batch, Records.OFFSET_OFFSET) & SEARCHED_OFFSET_MASK;
  }

  /** Returns {@code batch}, or a copy if {@link #getSearchedOffset} differs from {@code offset}. */
  public static byte[] withSearchedOffset(byte[] batch, long offset) {
    if (getSearchedOffset(batch) == offset) {
      return batch;
    }
    byte[] copy = batch.clone();
    LONGS.set(copy, Records.OFFSET_OFFSET, offset);
    copy[RESUMABLE_FLAG_POSITION] = batch[RESUMABLE_FLAG_POSITION];
    return copy;
  }

  /**
   * Returns the number of the transaction of {@code batch}, or 0. It has the position of the
   * searched offset, because transactional producers are never archived.
   */
  public static long getTransactionStamp(byte[] batch) {
    return getSearchedOffset(batch);
  }

  /**
   * Returns {@code batch}, or a copy if {@link #getTransactionStamp} differs from {@code stamp}.
   */
  public static byte[] withTransactionStamp(byte[] batch, long stamp) {
    return withSearchedOffset(batch, stamp);
  }

  public static boolean isTransactional(byte[] batch) {
    return ((short) SHORTS.get(batch, ATTRIBUTES_POSITION) & TRANSACTIONAL_ATTRIBUTE) != 0;
  }

  /** Returns whether {@code batch} is the marker that ends a transaction. */
  public static boolean isControlBatch(byte[] batch) {
    return ((short) SHORTS.get(batch, ATTRIBUTES_POSITION) & CONTROL_ATTRIBUTE) != 0;
  }

  public static int getLastOffsetDelta(byte[] batch) {
    return (int) INTS.get(batch, LAST_OFFSET_DELTA_POSITION);
  }

  public static long getBaseTimestamp(byte[] batch) {
    return (long) LONGS.get(batch, BASE_TIMESTAMP_POSITION);
  }

  public static boolean isIdempotent(byte[] batch) {
    return getProducerId(batch) >= 0;
  }

  /** Returns the producer id, which is negative for a producer without idempotence. */
  public static long getProducerId(byte[] batch) {
    return (long) LONGS.get(batch, PRODUCER_ID_POSITION);
  }

  public static short getProducerEpoch(byte[] batch) {
    return (short) SHORTS.get(batch, PRODUCER_EPOCH_POSITION);
  }

  public static int getFirstSequence(byte[] batch) {
    return (int) INTS.get(batch, FIRST_SEQUENCE_POSITION);
  }

  /** Returns whether {@code sequence} precedes {@code otherSequence}, allowing for a wrap. */
  public static boolean isSequenceBefore(int sequence, int otherSequence) {
    int distance = advanceSequence(otherSequence, -sequence);
    return distance > 0 && distance < MAX_SEQUENCE_DISTANCE;
  }

  /** Adds {@code delta} to a sequence, which wraps from the largest int to zero. */
  public static int advanceSequence(int sequence, int delta) {
    return (sequence + delta) & Integer.MAX_VALUE;
  }

  /** Returns whether {@code batch} starts after {@code sequence}, allowing for a wrap. */
  public static boolean isAfterSequence(byte[] batch, int sequence) {
    return isSequenceBefore(sequence, getFirstSequence(batch));
  }

  /**
   * Sets whether a partition that has no state of the batch's producer accepts it at any sequence.
   * That is safe only if the producer will not retry an earlier batch.
   */
  public static void setResumable(byte[] batch, boolean isResumable) {
    batch[RESUMABLE_FLAG_POSITION] = (byte) (isResumable ? 1 : 0);
  }

  public static boolean isResumable(byte[] batch) {
    return batch[RESUMABLE_FLAG_POSITION] == 1;
  }

  public static boolean hasLogAppendTime(byte[] batch) {
    return ((short) SHORTS.get(batch, ATTRIBUTES_POSITION) & LOG_APPEND_TIME_ATTRIBUTE) != 0;
  }

  static void setCompressionType(byte[] batch, CompressionType type) {
    int attributes = (short) SHORTS.get(batch, ATTRIBUTES_POSITION);
    SHORTS.set(
        batch, ATTRIBUTES_POSITION, (short) ((attributes & ~COMPRESSION_ATTRIBUTES) | type.id));
  }

  public static long getMaxTimestamp(byte[] batch) {
    return (long) LONGS.get(batch, MAX_TIMESTAMP_POSITION);
  }

  /** Returns a copy of {@code batch} with another maximum timestamp and the matching CRC. */
  public static byte[] copyWithMaxTimestamp(byte[] batch, long timestamp) {
    byte[] copy = batch.clone();
    LONGS.set(copy, MAX_TIMESTAMP_POSITION, timestamp);
    updateCrc(copy);
    return copy;
  }

  /**
   * Returns a copy of {@code batch} with another producer id and sequence, and the matching CRC.
   */
  public static byte[] copyWithProducer(byte[] batch, long producerId, int firstSequence) {
    byte[] copy = batch.clone();
    LONGS.set(copy, PRODUCER_ID_POSITION, producerId);
    INTS.set(copy, FIRST_SEQUENCE_POSITION, firstSequence);
    updateCrc(copy);
    return copy;
  }

  public static int getRecordCount(byte[] batch) {
    return (int) INTS.get(batch, DefaultRecordBatch.RECORDS_COUNT_OFFSET);
  }

  /** Updates the header of {@code batch}, whose records have been replaced. */
  static void describeRecords(byte[] batch, int recordCount, long maxTimestamp) {
    INTS.set(batch, Records.SIZE_OFFSET, batch.length - Records.LOG_OVERHEAD);
    INTS.set(batch, DefaultRecordBatch.RECORDS_COUNT_OFFSET, recordCount);
    LONGS.set(batch, MAX_TIMESTAMP_POSITION, maxTimestamp);
    updateCrc(batch);
  }

  public static void updateCrc(byte[] batch) {
    long crc = Crc32C.compute(batch, ATTRIBUTES_POSITION, batch.length - ATTRIBUTES_POSITION);
    INTS.set(batch, DefaultRecordBatch.CRC_OFFSET, (int) crc);
  }

  private static VarHandle createView(Class<?> arrayType) {
    return MethodHandles.byteArrayViewVarHandle(arrayType, ByteOrder.BIG_ENDIAN);
  }
}

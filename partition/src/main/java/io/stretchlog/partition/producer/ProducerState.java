package io.stretchlog.partition.producer;

import io.stretchlog.partition.proto.PartitionProto.Producer;
import io.stretchlog.records.BatchHeader;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * The last batches that one idempotent producer appended to one partition in one epoch. Their
 * sequences are consecutive. A table stores each state as a few varints, and decodes one at a time
 * into a reused instance.
 */
public final class ProducerState {
  /** The number of requests that an idempotent Kafka client keeps in flight. */
  private static final int MAX_BATCH_COUNT = 5;

  /** The first sequence of each batch, oldest first, and then the next expected sequence. */
  private final int[] sequences = new int[MAX_BATCH_COUNT + 1];

  private final long[] baseOffsets = new long[MAX_BATCH_COUNT];
  private int batchCount;
  private short epoch;

  /** Every sequence from this one to the last batch is in the log. A lower one may not be. */
  private int minStoredSequence;

  /** Returns whether a result of {@link #encodeState} has a positive {@link #minStoredSequence}. */
  static boolean hasResumed(byte[] encoded) {
    return encoded[Byte.BYTES + Short.BYTES] != 0;
  }

  /** Returns whether {@link #decodeState} accepts {@code encoded}. */
  public static boolean isDecodable(byte[] encoded) {
    try {
      new ProducerState().decodeState(encoded);
      return true;
    } catch (IllegalArgumentException | BufferUnderflowException e) {
      return false;
    }
  }

  /** Replaces the state by one without batches. */
  void startEpoch(short newEpoch, int firstSequence) {
    epoch = newEpoch;
    minStoredSequence = firstSequence;
    sequences[0] = firstSequence;
    batchCount = 0;
  }

  /** Adds the batch that starts at {@link #getNextSequence}. */
  void addBatch(int recordCount, long baseOffset) {
    if (batchCount == MAX_BATCH_COUNT) {
      System.arraycopy(sequences, 1, sequences, 0, batchCount);
      System.arraycopy(baseOffsets, 1, baseOffsets, 0, --batchCount);
    }
    sequences[batchCount + 1] = BatchHeader.advanceSequence(sequences[batchCount], recordCount);
    if (sequences[batchCount + 1] < sequences[batchCount]) {
      minStoredSequence = 0;
    }
    baseOffsets[batchCount++] = baseOffset;
  }

  public short getEpoch() {
    return epoch;
  }

  int getNextSequence() {
    return sequences[batchCount];
  }

  public int getLastSequence() {
    return getLastSequenceAt(batchCount - 1);
  }

  public int getLastFirstSequence() {
    return sequences[batchCount - 1];
  }

  public long getLastBaseOffset() {
    return baseOffsets[batchCount - 1];
  }

  /**
   * Returns the offset or the {@link BatchRefusal} of a batch that does not start at the next
   * sequence.
   */
  long classifyUnexpectedBatch(int firstSequence, int recordCount) {
    int lastSequence = BatchHeader.advanceSequence(firstSequence, recordCount - 1);
    for (int i = 0; i < batchCount; i++) {
      if (sequences[i] == firstSequence && getLastSequenceAt(i) == lastSequence) {
        return baseOffsets[i];
      }
    }
    boolean isStored =
        firstSequence >= minStoredSequence
            && firstSequence <= lastSequence
            && lastSequence < sequences[0]
            && BatchHeader.isSequenceBefore(firstSequence, sequences[0]);
    return (isStored ? BatchRefusal.DUPLICATE_SEQUENCE : BatchRefusal.OUT_OF_ORDER_SEQUENCE)
        .encodeResult();
  }

  /**
   * Returns the encoded state, in {@code reusableBytes} if that has the right length. The length is
   * rounded up to the JVM's object alignment, so it rarely changes.
   */
  byte[] encodeState(byte @Nullable [] reusableBytes) {
    int length = Math.ceilDiv(computeEncodedSize(), Long.BYTES) * Long.BYTES;
    byte[] bytes =
        reusableBytes != null && reusableBytes.length == length ? reusableBytes : new byte[length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes).put((byte) batchCount).putShort(epoch);
    ByteUtils.writeUnsignedVarint(minStoredSequence, buffer);
    ByteUtils.writeUnsignedVarint(sequences[0], buffer);
    for (int i = 0; i < batchCount; i++) {
      ByteUtils.writeUnsignedVarint(getRecordCount(i), buffer);
      ByteUtils.writeVarlong(getOffsetDelta(i), buffer);
    }
    Arrays.fill(bytes, buffer.position(), length, (byte) 0);
    return bytes;
  }

  /** Replaces the state by a result of {@link #encodeState}, and returns this instance. */
  public ProducerState decodeState(byte[] bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    int encodedBatchCount = checkBatchCount(buffer.get());
    startEpoch(buffer.getShort(), ByteUtils.readUnsignedVarint(buffer));
    sequences[0] = ByteUtils.readUnsignedVarint(buffer);
    long baseOffset = 0;
    for (int i = 0; i < encodedBatchCount; i++) {
      int recordCount = ByteUtils.readUnsignedVarint(buffer);
      baseOffset += ByteUtils.readVarlong(buffer);
      addBatch(recordCount, baseOffset);
    }
    return this;
  }

  /** Replaces the state by one of a snapshot of feature level 0, where every epoch starts at 0. */
  void parseProducer(Producer producer) {
    int parsedBatchCount = checkBatchCount(producer.getBaseOffsetsCount());
    startEpoch((short) producer.getEpoch(), 0);
    sequences[0] = producer.getFirstSequences(0);
    for (int i = 0; i < parsedBatchCount; i++) {
      addBatch(producer.getLastSequences(i) + 1 - getNextSequence(), producer.getBaseOffsets(i));
    }
  }

  /** Returns the state for a snapshot of feature level 0. */
  Producer buildProducer(long producerId) {
    Producer.Builder producer = Producer.newBuilder().setId(producerId).setEpoch(epoch);
    for (int i = 0; i < batchCount; i++) {
      producer
          .addFirstSequences(sequences[i])
          .addLastSequences(getLastSequenceAt(i))
          .addBaseOffsets(baseOffsets[i]);
    }
    return producer.build();
  }

  private static int checkBatchCount(int count) {
    if (count < 1 || count > MAX_BATCH_COUNT) {
      throw new IllegalArgumentException(
          "producer has " + count + " batches, expected 1 to " + MAX_BATCH_COUNT);
    }
    return count;
  }

  private int computeEncodedSize() {
    int size =
        Byte.BYTES
            + Short.BYTES
            + ByteUtils.sizeOfUnsignedVarint(minStoredSequence)
            + ByteUtils.sizeOfUnsignedVarint(sequences[0]);
    for (int i = 0; i < batchCount; i++) {
      size += ByteUtils.sizeOfUnsignedVarint(getRecordCount(i));
      size += ByteUtils.sizeOfVarlong(getOffsetDelta(i));
    }
    return size;
  }

  private int getRecordCount(int batchIndex) {
    return BatchHeader.advanceSequence(sequences[batchIndex + 1], -sequences[batchIndex]);
  }

  private int getLastSequenceAt(int batchIndex) {
    return BatchHeader.advanceSequence(sequences[batchIndex + 1], -1);
  }

  private long getOffsetDelta(int batchIndex) {
    return baseOffsets[batchIndex] - (batchIndex == 0 ? 0 : baseOffsets[batchIndex - 1]);
  }
}

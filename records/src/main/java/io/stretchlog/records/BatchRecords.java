package io.stretchlog.records;

import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LongSummaryStatistics;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Looks inside a stored batch. Records are streamed, never allocated. Thread-safe. */
public final class BatchRecords {
  /** Receives a cursor that is at the record of {@code offset}. */
  public interface RecordVisitor {
    void visitRecord(long offset, RecordCursor cursor) throws IOException;
  }

  /** Decides on the record of {@code offset}, at which {@code cursor} is. */
  public interface RecordFilter {
    boolean isRetained(long offset, RecordCursor cursor) throws IOException;
  }

  public record TimestampedOffset(long offset, long timestamp) {}

  private BatchRecords() {}

  /** Returns a batch without records, which moves a consumer's position past {@code offset}. */
  public static StoredBatch createEmptyBatch(long offset) {
    ByteBuffer buffer = ByteBuffer.allocate(StoredBatch.HEADER_BYTES);
    DefaultRecordBatch.writeEmptyHeader(
        buffer,
        RecordBatch.MAGIC_VALUE_V2,
        RecordBatch.NO_PRODUCER_ID,
        RecordBatch.NO_PRODUCER_EPOCH,
        RecordBatch.NO_SEQUENCE,
        offset,
        offset,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        TimestampType.CREATE_TIME,
        RecordBatch.NO_TIMESTAMP,
        false,
        false);
    return new StoredBatch(offset, buffer.array());
  }

  /** Returns the marker that ends a transaction of {@code producerId}. It takes one offset. */
  public static StoredBatch createControlBatch(
      long offset, long producerId, short epoch, boolean isCommit, long timestamp) {
    MemoryRecords records =
        MemoryRecords.withEndTransactionMarker(
            offset,
            Math.max(0, timestamp),
            RecordBatch.NO_PARTITION_LEADER_EPOCH,
            producerId,
            epoch,
            new EndTransactionMarker(
                isCommit ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0));
    return new StoredBatch(offset, Utils.toArray(records.buffer()));
  }

  /**
   * Returns whether each record of {@code sent} has the key, value and headers of the record at the
   * same position of {@code stored}, and both cover equally many offsets. Timestamps and
   * compression may differ. The result is false if compaction has removed a record from {@code
   * stored}. It decompresses both, so call it off the event loop.
   *
   * @param sent a validated batch
   */
  public static boolean hasSameRecords(StoredBatch stored, byte[] sent) {
    if (BatchHeader.getLastOffsetDelta(stored.bytes()) != BatchHeader.getLastOffsetDelta(sent)) {
      return false;
    }
    MessageDigest digest = createSha256();
    try (RecordCursor storedRecords = new RecordCursor(stored.bytes());
        RecordCursor sentRecords = new RecordCursor(sent)) {
      while (sentRecords.advance()) {
        if (!storedRecords.advance()
            || !Arrays.equals(
                storedRecords.digestContent(digest), sentRecords.digestContent(digest))) {
          return false;
        }
      }
      return true;
    } catch (IOException e) {
      throw createFailure(stored, e);
    }
  }

  /**
   * Returns a hash of the key, value and headers of the first {@code maxCount} offsets of {@code
   * batch}. It ignores timestamps and compression.
   */
  public static long computeContentHash(StoredBatch batch, int maxCount) {
    MessageDigest recordDigest = createSha256();
    MessageDigest batchDigest = createSha256();
    forEachRecord(
        batch,
        (_, cursor) -> {
          if (cursor.getOffsetDelta() < maxCount) {
            batchDigest.update(cursor.digestContent(recordDigest));
          }
        });
    return ByteBuffer.wrap(batchDigest.digest()).getLong();
  }

  public static void forEachRecord(StoredBatch batch, RecordVisitor visitor) {
    try (RecordCursor cursor = new RecordCursor(batch.bytes())) {
      while (cursor.advance()) {
        visitor.visitRecord(batch.baseOffset() + cursor.getOffsetDelta(), cursor);
      }
    } catch (IOException e) {
      throw createFailure(batch, e);
    }
  }

  /** Returns the first record that has at least {@code minOffset} and {@code minTimestamp}. */
  public static @Nullable TimestampedOffset findRecord(
      StoredBatch batch, long minOffset, long minTimestamp) {
    try (RecordCursor cursor = new RecordCursor(batch.bytes())) {
      while (cursor.advance()) {
        long offset = batch.baseOffset() + cursor.getOffsetDelta();
        if (offset >= minOffset && cursor.getTimestamp() >= minTimestamp) {
          return new TimestampedOffset(offset, cursor.getTimestamp());
        }
      }
      return null;
    } catch (IOException e) {
      throw createFailure(batch, e);
    }
  }

  /**
   * Returns {@code batch} if it keeps all its records, null if it keeps none, and otherwise a batch
   * of the retained records with the same offset range, compression and producer.
   */
  public static @Nullable StoredBatch filterRecords(StoredBatch batch, RecordFilter filter) {
    BitSet retainedDeltas = new BitSet();
    forEachRecord(
        batch,
        (offset, cursor) ->
            retainedDeltas.set(cursor.getOffsetDelta(), filter.isRetained(offset, cursor)));
    if (retainedDeltas.cardinality() == BatchHeader.getRecordCount(batch.bytes())) {
      return batch;
    }
    return retainedDeltas.isEmpty() ? null : copyRecords(batch, retainedDeltas);
  }

  private static StoredBatch copyRecords(StoredBatch batch, BitSet offsetDeltas) {
    LongSummaryStatistics timestamps = new LongSummaryStatistics();
    byte[] bytes;
    try (RecordCursor cursor = new RecordCursor(batch.bytes())) {
      bytes =
          BatchEncoder.encodeBatch(
              batch.bytes(),
              cursor.getHeader().compressionType(),
              (output, _) -> {
                while (cursor.advance()) {
                  if (offsetDeltas.get(cursor.getOffsetDelta())) {
                    // Retention takes the age of a record without a timestamp from its batch.
                    long timestamp = cursor.getTimestamp();
                    timestamps.accept(
                        timestamp == RecordBatch.NO_TIMESTAMP
                            ? batch.getMaxTimestamp()
                            : timestamp);
                    cursor.copyRecord(output);
                  }
                }
              });
    } catch (IOException e) {
      throw createFailure(batch, e);
    }
    BatchHeader.describeRecords(bytes, offsetDeltas.cardinality(), timestamps.getMax());
    return new StoredBatch(batch.baseOffset(), bytes);
  }

  public static MessageDigest createSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }

  private static UncheckedIOException createFailure(StoredBatch batch, IOException cause) {
    return new UncheckedIOException(
        "cannot decode the batch at offset " + batch.baseOffset(), cause);
  }
}

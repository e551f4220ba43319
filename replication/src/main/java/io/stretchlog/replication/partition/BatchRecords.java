package io.stretchlog.replication.partition;

import io.stretchlog.storage.StoredBatch;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.CloseableIterator;
import org.jspecify.annotations.Nullable;

/** Looks inside a stored batch. Records are decompressed one at a time. Thread-safe. */
final class BatchRecords {
  private BatchRecords() {}

  /** Returns a batch without records, which moves a consumer's position past {@code offset}. */
  static StoredBatch createEmptyBatch(long offset) {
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

  static void forEachRecord(StoredBatch batch, Consumer<Record> consumer) {
    try (CloseableIterator<Record> records = openRecords(parseBatch(batch))) {
      records.forEachRemaining(consumer);
    }
  }

  /** Tests the records in offset order and returns the first that matches, or null. */
  static @Nullable Record findRecord(StoredBatch batch, Predicate<Record> predicate) {
    try (CloseableIterator<Record> records = openRecords(parseBatch(batch))) {
      while (records.hasNext()) {
        Record record = records.next();
        if (predicate.test(record)) {
          return record;
        }
      }
      return null;
    }
  }

  /**
   * Returns {@code batch} if it keeps all its records, null if it keeps none, and otherwise a batch
   * of the retained records with the same offset range, compression and producer.
   */
  static @Nullable StoredBatch filterRecords(StoredBatch batch, Predicate<Record> isRetained) {
    if (findRecord(batch, isRetained.negate()) == null) {
      return batch;
    }
    if (findRecord(batch, isRetained) == null) {
      return null;
    }
    RecordBatch original = parseBatch(batch);
    try (MemoryRecordsBuilder builder = createBuilder(original);
        CloseableIterator<Record> records = openRecords(original)) {
      records.forEachRemaining(record -> {
        if (isRetained.test(record)) {
          builder.append(record);
        }
      });
      builder.overrideLastOffset(original.lastOffset());
      ByteBuffer buffer = builder.build().buffer();
      byte[] bytes = new byte[buffer.remaining()];
      buffer.get(bytes);
      return new StoredBatch(batch.baseOffset(), bytes);
    }
  }

  private static MemoryRecordsBuilder createBuilder(RecordBatch original) {
    boolean hasLogAppendTime = original.timestampType() == TimestampType.LOG_APPEND_TIME;
    return MemoryRecords.builder(
        ByteBuffer.allocate(original.sizeInBytes()),
        original.magic(),
        Compression.of(original.compressionType()).build(),
        original.timestampType(),
        original.baseOffset(),
        hasLogAppendTime ? original.maxTimestamp() : RecordBatch.NO_TIMESTAMP,
        original.producerId(),
        original.producerEpoch(),
        original.baseSequence(),
        original.isTransactional(),
        original.partitionLeaderEpoch());
  }

  private static RecordBatch parseBatch(StoredBatch batch) {
    ByteBuffer buffer = ByteBuffer.allocate(batch.bytes().length);
    batch.copyTo(buffer);
    return MemoryRecords.readableRecords(buffer.flip()).batchIterator().next();
  }

  private static CloseableIterator<Record> openRecords(RecordBatch batch) {
    return batch.streamingIterator(BufferSupplier.NO_CACHING);
  }
}

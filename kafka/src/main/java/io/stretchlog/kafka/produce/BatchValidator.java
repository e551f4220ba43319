package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.routing.TopicRoute;
import io.stretchlog.records.BatchEncoder;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.TransactionalIdAuthorizationException;
import org.apache.kafka.common.errors.UnsupportedCompressionTypeException;
import org.apache.kafka.common.message.ProduceResponseData.BatchIndexAndErrorMessage;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MutableRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;
import org.xerial.snappy.SnappyError;

/**
 * Checks a client's record batch and corrects its header in place. Compressed batches are
 * decompressed to check them, and stored as the client sent them. Confined to one thread.
 */
final class BatchValidator {
  private static final int FIRST_ZSTD_VERSION = 7;
  private static final byte[] SNAPPY_STREAM_MAGIC = {(byte) 0x82, 'S', 'N', 'A', 'P', 'P', 'Y', 0};
  private static final int SNAPPY_STREAM_HEADER_BYTES = 16;

  private final int maxDecompressedBytes;
  private final BufferSupplier buffers = BufferSupplier.create();
  private final RecordScanner scanner = new RecordScanner();
  private final RecordErrors recordErrors = new RecordErrors();
  private long remainingDecompressedBytes;
  private boolean hasTransactionalId;

  BatchValidator(int maxDecompressedBytes) {
    this.maxDecompressedBytes = maxDecompressedBytes;
  }

  /** Resets the limit on decompressed bytes, which the batches of one request share. */
  void startRequest(boolean isTransactional) {
    hasTransactionalId = isTransactional;
    remainingDecompressedBytes = maxDecompressedBytes;
    recordErrors.startRequest();
  }

  /** Returns the bytes of records that the request's batches have had so far. */
  long getDecompressedBytes() {
    return maxDecompressedBytes - remainingDecompressedBytes;
  }

  /** Returns the invalid records that the last {@link #validateBatch} found. */
  List<BatchIndexAndErrorMessage> getRecordErrors() {
    return recordErrors.toList();
  }

  /**
   * Returns the batch's bytes, ready to append.
   *
   * @param records as {@code RequestParser} returns them: alone in their backing array
   * @throws ApiException with the protocol's error for the batch
   */
  byte[] validateBatch(
      @Nullable BaseRecords records, short version, TopicRoute topic, long nowMillis) {
    recordErrors.startBatch();
    if (!(records instanceof MemoryRecords memoryRecords)) {
      throw new InvalidRecordException("The partition has no records");
    }
    if (records.sizeInBytes() > topic.getMaxMessageBytes()) {
      throw new RecordTooLargeException(
          "The batch has "
              + records.sizeInBytes()
              + " bytes but max.message.bytes is "
              + topic.getMaxMessageBytes());
    }
    try {
      DefaultRecordBatch batch = checkHeader(memoryRecords, version);
      byte[] bytes = memoryRecords.buffer().array();
      if (batch.compressionType() == CompressionType.SNAPPY) {
        checkSnappyBlocks(bytes);
      }
      long maxTimestamp = checkRecords(batch, bytes, topic, nowMillis);
      batch.setPartitionLeaderEpoch(RecordBatch.NO_PARTITION_LEADER_EPOCH);
      // Without any timestamp, a batch would never expire.
      if (topic.usesLogAppendTime() || maxTimestamp == RecordBatch.NO_TIMESTAMP) {
        batch.setMaxTimestamp(TimestampType.LOG_APPEND_TIME, nowMillis);
      } else {
        batch.setMaxTimestamp(TimestampType.CREATE_TIME, maxTimestamp);
      }
      CompressionType type = topic.getCompressionType();
      if (type == null || type == batch.compressionType()) {
        return bytes;
      }
      try (InputStream decompressed = batch.recordInputStream(buffers)) {
        return BatchEncoder.recompressBatch(bytes, decompressed, type, topic.getMaxMessageBytes());
      }
    } catch (ApiException e) {
      throw e;
    } catch (IOException | RuntimeException | SnappyError e) {
      throw new InvalidRecordException("The batch cannot be decoded: " + e.getMessage(), e);
    }
  }

  /** Returns a hash of each record's timestamp, key, value and headers, for a validated batch. */
  long[] computeFingerprints(byte[] bytes) {
    var batch =
        (DefaultRecordBatch)
            MemoryRecords.readableRecords(ByteBuffer.wrap(bytes)).batchIterator().next();
    int recordCount = (int) (batch.lastOffset() - batch.baseOffset()) + 1;
    long[] fingerprints = new long[recordCount];
    try (InputStream records = batch.recordInputStream(buffers)) {
      scanner.startStream(records);
      for (int index = 0; index < recordCount; index++) {
        scanner.readRecordSize();
        long checksum = scanner.readRecordChecksum();
        long timestamp = batch.baseTimestamp() + scanner.getTimestampDelta();
        fingerprints[index] = (timestamp << Integer.SIZE) ^ checksum;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fingerprints;
  }

  private DefaultRecordBatch checkHeader(MemoryRecords records, short version) {
    Iterator<MutableRecordBatch> batches = records.batches().iterator();
    if (!batches.hasNext()
        || !(batches.next() instanceof DefaultRecordBatch batch)
        || batch.sizeInBytes() != records.sizeInBytes()) {
      throw new InvalidRecordException("Expected exactly one complete batch of magic 2");
    }
    batch.ensureValid();
    if (batch.compressionType() == CompressionType.ZSTD && version < FIRST_ZSTD_VERSION) {
      throw new UnsupportedCompressionTypeException("zstd requires Produce version 7 or later");
    }
    if (batch.isTransactional() && !hasTransactionalId) {
      throw new TransactionalIdAuthorizationException(
          "A transactional batch needs a request with a transactional id");
    }
    if (hasTransactionalId && !(batch.isTransactional() && batch.hasProducerId())) {
      throw new InvalidRecordException(
          "A request with a transactional id needs transactional batches with a producer id");
    }
    if (batch.isControlBatch() || batch.deleteHorizonMs().isPresent()) {
      throw new InvalidRecordException("Clients may not write control batches or delete horizons");
    }
    if (batch.timestampType() == TimestampType.LOG_APPEND_TIME) {
      throw new InvalidTimestampException("Clients may not set the timestamp type LogAppendTime");
    }
    if (batch.hasProducerId() && (batch.baseSequence() < 0 || batch.producerEpoch() < 0)) {
      throw new InvalidRecordException(
          "A batch with a producer id has baseSequence "
              + batch.baseSequence()
              + " and producerEpoch "
              + batch.producerEpoch());
    }
    return batch;
  }

  private static void checkTimestampLead(long timestamp, long nowMillis, long maxLeadMillis) {
    if (timestamp - nowMillis > maxLeadMillis) {
      throw new InvalidTimestampException(
          "Timestamp %d is over message.timestamp.after.max.ms (%d) ahead of the broker's time %d"
              .formatted(timestamp, maxLeadMillis, nowMillis));
    }
  }

  private static void checkTimestampLag(long timestamp, long nowMillis, TopicRoute topic) {
    if (nowMillis - timestamp > topic.getMaxTimestampLagMillis()
        && timestamp != RecordBatch.NO_TIMESTAMP
        && !topic.usesLogAppendTime()) {
      throw new InvalidTimestampException(
          "Timestamp %d is over message.timestamp.before.max.ms (%d) behind the broker's time %d"
              .formatted(timestamp, topic.getMaxTimestampLagMillis(), nowMillis));
    }
  }

  /** Returns the largest timestamp. */
  private long checkRecords(
      DefaultRecordBatch batch, byte[] bytes, TopicRoute topic, long nowMillis) throws IOException {
    if (!batch.isCompressed()) {
      scanner.startArray(bytes);
      return scanRecords(batch, topic, nowMillis);
    }
    try (InputStream decompressed = batch.recordInputStream(buffers)) {
      scanner.startStream(decompressed);
      return scanRecords(batch, topic, nowMillis);
    }
  }

  private long scanRecords(DefaultRecordBatch batch, TopicRoute topic, long nowMillis)
      throws IOException {
    long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    long scannedBytes = 0;
    int recordCount = 0;
    while (scanner.hasRemaining()) {
      long recordBytes = scanner.readRecordSize() - scannedBytes;
      checkDecompressedSize(recordBytes);
      remainingDecompressedBytes -= recordBytes;
      scannedBytes += recordBytes;
      long bodyBytes = scanner.getBodyBytes();
      scanner.readRecordBody();
      try {
        checkRecord(batch, recordCount, bodyBytes, topic, nowMillis);
      } catch (InvalidRecordException | InvalidTimestampException e) {
        recordErrors.addError(recordCount, e);
      }
      maxTimestamp = Math.max(maxTimestamp, batch.baseTimestamp() + scanner.getTimestampDelta());
      recordCount++;
    }
    recordErrors.throwIfNotEmpty();
    long lastOffsetDelta = batch.lastOffset() - batch.baseOffset();
    if (recordCount == 0
        || batch.countOrNull() != recordCount
        || lastOffsetDelta != recordCount - 1) {
      throw new InvalidRecordException(
          "The batch has %d records, but declares %d and lastOffsetDelta %d"
              .formatted(recordCount, batch.countOrNull(), lastOffsetDelta));
    }
    return maxTimestamp;
  }

  /** Checks the record that the scanner has just read. */
  private void checkRecord(
      DefaultRecordBatch batch, int recordIndex, long bodyBytes, TopicRoute topic, long nowMillis) {
    if (batch.isCompressed() && bodyBytes > topic.getMaxDecompressedRecordBytes()) {
      throw new InvalidRecordException(
          "Record %d has %d bytes but max.decompressed.message.bytes is %d"
              .formatted(recordIndex, bodyBytes, topic.getMaxDecompressedRecordBytes()));
    }
    if (scanner.getOffsetDelta() != recordIndex) {
      throw new InvalidRecordException(
          "Record " + recordIndex + " has offset delta " + scanner.getOffsetDelta());
    }
    if (topic.isCompacted() && !scanner.hasKey()) {
      throw new InvalidRecordException(
          "Record " + recordIndex + " has no key, which a compacted topic requires");
    }
    long timestamp = batch.baseTimestamp() + scanner.getTimestampDelta();
    if (timestamp < RecordBatch.NO_TIMESTAMP) {
      throw new InvalidTimestampException("Record " + recordIndex + " has timestamp " + timestamp);
    }
    checkTimestampLag(timestamp, nowMillis, topic);
    if (!topic.usesLogAppendTime()) {
      checkTimestampLead(timestamp, nowMillis, topic.getMaxTimestampLeadMillis());
    }
  }

  /** The Snappy decoder allocates the sizes that a block declares before it checks the block. */
  private void checkSnappyBlocks(byte[] batch) {
    int start = DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
    ByteBuffer input = ByteBuffer.wrap(batch).position(start);
    if (!hasSnappyStreamHeader(batch, start)) {
      checkDecompressedSize(Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(input)));
      return;
    }
    while (input.hasRemaining()) {
      if (hasSnappyStreamHeader(batch, input.position())) {
        input.position(input.position() + SNAPPY_STREAM_HEADER_BYTES);
        continue;
      }
      int blockSize = input.getInt();
      ByteBuffer block = input.slice(input.position(), blockSize);
      checkDecompressedSize(Integer.toUnsignedLong(ByteUtils.readUnsignedVarint(block)));
      input.position(input.position() + blockSize);
    }
  }

  private static boolean hasSnappyStreamHeader(byte[] bytes, int position) {
    int magicLength = SNAPPY_STREAM_MAGIC.length;
    return bytes.length - position >= SNAPPY_STREAM_HEADER_BYTES
        && Arrays.equals(
            bytes, position, position + magicLength, SNAPPY_STREAM_MAGIC, 0, magicLength);
  }

  private void checkDecompressedSize(long additionalBytes) {
    if (additionalBytes > remainingDecompressedBytes) {
      throw new RecordTooLargeException(
          "The request decompresses to more than kafka.max_decompressed_bytes ("
              + maxDecompressedBytes
              + ")");
    }
  }
}

package io.stretchlog.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stretchlog.storage.api.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** Builds and decodes real Kafka batches. */
public final class TestBatches {
  /** A record as a consumer sees it. */
  public record DecodedRecord(
      long offset, long timestamp, @Nullable String key, @Nullable String value) {}

  private TestBatches() {}

  public static SimpleRecord createRecord(long timestamp, String key, @Nullable String value) {
    return new SimpleRecord(
        timestamp, key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
  }

  public static byte[] createBatch(SimpleRecord... records) {
    return createBatch(Compression.NONE, records);
  }

  public static byte[] createBatch(Compression compression, SimpleRecord... records) {
    return copyBytes(MemoryRecords.withRecords(compression, records));
  }

  public static byte[] createIdempotentBatch(
      long producerId, int epoch, int firstSequence, int recordCount) {
    SimpleRecord[] records = new SimpleRecord[recordCount];
    Arrays.fill(records, createRecord(0, "key", "value"));
    return copyBytes(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE, producerId, (short) epoch, firstSequence, records));
  }

  public static byte[] createTransactionalBatch(
      long producerId, int epoch, int firstSequence, SimpleRecord... records) {
    return copyBytes(
        MemoryRecords.withTransactionalRecords(
            Compression.NONE, producerId, (short) epoch, firstSequence, records));
  }

  public static List<DecodedRecord> decodeRecords(ReadResult result) {
    List<DecodedRecord> records = new ArrayList<>();
    for (StoredBatch batch : result.batches()) {
      records.addAll(decodeRecords(batch));
    }
    return records;
  }

  public static List<DecodedRecord> decodeRecords(StoredBatch batch) {
    List<DecodedRecord> records = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(batch.bytes().length);
    batch.copyTo(buffer);
    RecordBatch parsed = MemoryRecords.readableRecords(buffer.flip()).batchIterator().next();
    parsed.ensureValid();
    for (Record record : parsed) {
      records.add(
          new DecodedRecord(
              record.offset(),
              record.timestamp(),
              decodeText(record.key()),
              decodeText(record.value())));
    }
    return records;
  }

  private static @Nullable String decodeText(@Nullable ByteBuffer buffer) {
    return buffer == null ? null : UTF_8.decode(buffer).toString();
  }

  private static byte[] copyBytes(MemoryRecords records) {
    byte[] bytes = new byte[records.sizeInBytes()];
    records.buffer().get(bytes);
    return bytes;
  }
}

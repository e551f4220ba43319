package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.decodeRecords;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.sun.management.ThreadMXBean;
import io.stretchlog.partition.TestBatches.DecodedRecord;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchRecordsTest {
  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void filteringKeepsOffsetsTimestampsAndTheOffsetRange(String codec) {
    StoredBatch batch =
        new StoredBatch(
            100,
            createBatch(
                Compression.of(codec).build(),
                createRecord(10, "a", "1"),
                createRecord(20, "b", null),
                createRecord(30, "c", "3")));

    StoredBatch filtered = BatchRecords.filterRecords(batch, (offset, _) -> offset == 101);

    assertThat(decodeRecords(filtered)).containsExactly(new DecodedRecord(101, 20, "b", null));
    assertThat(filtered.baseOffset()).isEqualTo(100);
    assertThat(filtered.getEndOffset()).isEqualTo(103);
    assertThat(filtered.getMaxTimestamp()).isEqualTo(20);
    assertThat(BatchRecords.filterRecords(batch, (_, _) -> true)).isSameAs(batch);
    assertThat(BatchRecords.filterRecords(batch, (_, _) -> false)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 300, 200_000, 5_000_000})
  void filteredZstdBatchStatesItsContentSize(int valueBytes) {
    String value = "v".repeat(valueBytes);
    SimpleRecord retained = createRecord(10, "a", value);
    byte[] bytes = createBatch(Compression.zstd().build(), retained, createRecord(20, "b", "2"));
    byte[] uncompressed = createBatch(retained);
    byte[] expected =
        Arrays.copyOfRange(uncompressed, StoredBatch.HEADER_BYTES, uncompressed.length);

    StoredBatch filtered =
        BatchRecords.filterRecords(new StoredBatch(0, bytes), (offset, _) -> offset == 0);

    byte[] frame =
        Arrays.copyOfRange(filtered.bytes(), StoredBatch.HEADER_BYTES, filtered.bytes().length);
    assertThat(Zstd.getFrameContentSize(frame)).isEqualTo(expected.length);
    assertThat(Zstd.decompress(frame, expected.length)).isEqualTo(expected);
    assertThat(decodeRecords(filtered)).containsExactly(new DecodedRecord(0, 10, "a", value));
  }

  @Test
  void recordWithAMillionHeadersIsFoundAndCopiedWithoutAllocatingThem() {
    Header[] headers = new Header[1_000_000];
    Arrays.fill(headers, new RecordHeader("", new byte[0]));
    SimpleRecord large = new SimpleRecord(20, new byte[1], new byte[1], headers);
    byte[] bytes = createBatch(Compression.gzip().build(), createRecord(10, "a", "1"), large);
    StoredBatch batch = new StoredBatch(100, bytes);
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    BatchRecords.TimestampedOffset found = BatchRecords.findRecord(batch, 0, 15);
    StoredBatch filtered = BatchRecords.filterRecords(batch, (offset, _) -> offset == 101);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8 << 20);
    assertThat(found).isEqualTo(new BatchRecords.TimestampedOffset(101, 20));
    assertThat(decodeRecords(filtered)).containsExactly(new DecodedRecord(101, 20, "\0", "\0"));
    assertThat(BatchRecords.computeContentHash(filtered, 2))
        .isEqualTo(BatchRecords.computeContentHash(new StoredBatch(0, createBatch(large)), 1));
  }

  @Test
  void filteringKeepsAHeaderNameThatIsNotUtf8() {
    Header[] headers = {new RecordHeader("nam?", new byte[0])};
    byte[] bytes =
        createBatch(createRecord(1, "a", "1"), new SimpleRecord(2, new byte[1], null, headers));
    // The name's last byte precedes the length of the header's value.
    bytes[bytes.length - 2] = (byte) 0xfc;

    StoredBatch filtered =
        BatchRecords.filterRecords(new StoredBatch(0, bytes), (offset, _) -> offset == 1);

    assertThat(filtered.bytes()).endsWith('n', 'a', 'm', 0xfc, 0);
  }

  @Test
  void comparisonIgnoresTimestampsAndCompressionButNotRemovedRecords() {
    StoredBatch stored =
        new StoredBatch(7, createBatch(createRecord(1, "a", "1"), createRecord(2, "b", "")));
    StoredBatch compacted = BatchRecords.filterRecords(stored, (offset, _) -> offset == 8);
    byte[] retry =
        createBatch(
            Compression.lz4().build(), createRecord(500, "a", "1"), createRecord(900, "b", ""));
    byte[] other = createBatch(createRecord(1, "a", "1"), createRecord(2, "b", null));

    assertThat(BatchRecords.hasSameRecords(stored, retry)).isTrue();
    assertThat(BatchRecords.hasSameRecords(compacted, retry)).isFalse();
    assertThat(BatchRecords.hasSameRecords(stored, other)).isFalse();
    assertThat(BatchRecords.hasSameRecords(compacted, other)).isFalse();
    assertThat(BatchRecords.hasSameRecords(stored, createBatch(createRecord(1, "a", "1"))))
        .isFalse();
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Intact bytes at a wrong position become a gap. Each batch fills exactly one sector. */
class MisdirectedWriteTest {
  private static final int SECTOR_BYTES = 512;
  private static final int BODY_BYTES = SECTOR_BYTES - 65;
  private static final int SEGMENT_BATCH_COUNT = 128;
  private static final int BATCH_COUNT = 2 * SEGMENT_BATCH_COUNT;

  private final TestNode node = new TestNode(1);

  /** The distance between the offsets of batches, which is above 1 as in a compacted log. */
  private int offsetStep = 1;

  @ParameterizedTest
  @CsvSource({"1,1", "1,3", "2,1", "2,3", "3,1", "3,3"})
  void detectsSectorOfSameLog(int formatVersion, int step) throws IOException {
    node.formatVersion = formatVersion;
    offsetStep = step;
    restart();
    List<StoredBatch> batches = fillLog(1, BATCH_COUNT);
    node.runMaintenance();
    List<String> paths = node.disk.getPaths("segments/1-");
    SimulatedDisk original = node.disk.copy();
    for (String sourcePath : paths) {
      for (int source : List.of(0, 1, 2, 3, 5, SEGMENT_BATCH_COUNT - 1)) {
        for (int target : List.of(0, 1, 2, 3, SEGMENT_BATCH_COUNT - 1)) {
          if (source != target || !sourcePath.equals(paths.getFirst())) {
            node.disk.restore(original);
            copySector(sourcePath, source, paths.getFirst(), target);
            assertGapAndRepair(batches, target);
          }
        }
      }
    }
  }

  /** The other partition has the same offset at the same position. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void detectsSectorOfOtherPartition(int step) throws IOException {
    offsetStep = step;
    restart();
    List<StoredBatch> batches = fillLog(1, BATCH_COUNT);
    fillLog(2, BATCH_COUNT);
    node.runMaintenance();

    copySector(findPath("segments/2-"), 5, findPath("segments/1-"), 5);

    assertGapAndRepair(batches, 5);
  }

  @Test
  void detectsSectorOfSameFileOnOtherDisk() throws IOException {
    restart();
    List<StoredBatch> batches = fillLog(1, BATCH_COUNT);
    TestNode other = new TestNode(2);
    other.open();
    List<StoredBatch> otherBatches = createBatches(2, SEGMENT_BATCH_COUNT);
    other.awaitCompletion(
        done -> other.openLog(1).backfill(0, SEGMENT_BATCH_COUNT, otherBatches, done));
    String path = findPath("segments/1-");

    writeBytes(path, 0, readBytes(other.disk, path, 0, SECTOR_BYTES));

    assertGapAndRepair(batches, 0);
  }

  /** Sector 3 is the same batch of the other partition. */
  @ParameterizedTest
  @CsvSource({"0,false", "2,false", "3,false", "0,true", "2,true", "3,true"})
  void detectsSectorInExtent(int source, boolean isMerged) throws IOException {
    restart();
    List<StoredBatch> batches = createBatches(1, 3);
    List<StoredBatch> otherBatches = createBatches(2, 3);
    node.openLog(1).backfill(0, 3, batches, () -> {});
    node.awaitCompletion(done -> node.openLog(2).backfill(0, 3, otherBatches, done));
    String path = findPath("extents/");
    int target = source == 0 ? 1 : 0;

    copySector(path, source, path, target);
    for (int i = 0; isMerged && i < 2; i++) {
      node.runMaintenance();
    }

    assertThat(node.disk.getPaths("extents/").isEmpty()).isEqualTo(isMerged);
    assertGapAndRepair(batches, target);
  }

  /** The whole file is replaced, so that each block is intact and has its logical position. */
  @Test
  void detectsCompressedBlocksOfOtherPartition() throws IOException {
    restart();
    List<StoredBatch> batches = fillLog(1, SEGMENT_BATCH_COUNT + 1);
    fillLog(2, SEGMENT_BATCH_COUNT + 1);
    node.storage.setCompressionEnabled(true);
    node.runMaintenance();
    node.runMaintenance();
    String source = node.disk.getPaths("segments/2-").getLast();
    int byteCount = (int) node.disk.getSize(source);
    assertThat(byteCount).isBetween(2 * SECTOR_BYTES, SEGMENT_BATCH_COUNT * SECTOR_BYTES / 2);

    writeBytes(
        node.disk.getPaths("segments/1-").getLast(), 0, readBytes(node.disk, source, 0, byteCount));

    assertGapAndRepair(batches, 0);
  }

  /** Both indexes have the same end offset and size, but their blocks start at other offsets. */
  @Test
  void ignoresIndexOfOtherPartition() throws IOException {
    restart();
    List<StoredBatch> otherBatches = createBatches(2, BATCH_COUNT);
    List<StoredBatch> batches =
        otherBatches.stream()
            .map(batch -> {
              long offset = batch.baseOffset();
              return new StoredBatch(offset < 127 ? offset + 200 : offset + 300, batch.bytes());
            })
            .toList();
    storeBatches(1, batches);
    storeBatches(
        2,
        otherBatches.stream()
            .map(batch -> {
              long offset = batch.baseOffset();
              return new StoredBatch(offset < 127 ? 3 * offset : offset + 300, batch.bytes());
            })
            .toList());
    node.runMaintenance();
    String source = findPath("indexes/2-");

    writeBytes(
        findPath("indexes/1-"),
        0,
        readBytes(node.disk, source, 0, (int) node.disk.getSize(source)));
    restart();

    for (StoredBatch expected : batches.reversed()) {
      assertBatch(node.read(node.openLog(1), expected.baseOffset(), 1), expected);
    }
  }

  @Test
  void continuesInSaltedFileOnceFormatIsRaised() throws IOException {
    node.formatVersion = FormatVersion.SALTED_CHECKSUMS - 1;
    restart();
    fillLog(1, 64);
    fillLog(2, 64);
    node.awaitCompletion(
        done -> node.storage.raiseFormatVersion(FormatVersion.SALTED_CHECKSUMS, done));
    node.formatVersion = FormatVersion.SALTED_CHECKSUMS;
    List<StoredBatch> batches = fillLog(1, SEGMENT_BATCH_COUNT);
    fillLog(2, SEGMENT_BATCH_COUNT);

    copySector(
        node.disk.getPaths("segments/2-").getLast(),
        5,
        node.disk.getPaths("segments/1-").getLast(),
        5);

    assertGapAndRepair(batches, 64 + 5);
  }

  @Test
  void rewritesIncompressibleFilesOfAnEarlierFormatWithASalt() throws IOException {
    node.formatVersion = FormatVersion.SALTED_CHECKSUMS - 1;
    restart();
    List<StoredBatch> batches = List.of(new StoredBatch(0, TestBatches.create(1, 0, 4_000, 1)));
    storeBatches(1, batches);
    storeBatches(2, List.of(new StoredBatch(0, TestBatches.create(1, 0, 4_000, 2))));
    node.formatVersion = FormatVersion.SALTED_CHECKSUMS;
    node.restartAfterPowerLoss();
    for (int step = 0; step < 5; step++) {
      node.runMaintenance();
    }
    node.assertContent(node.openLog(1), batches);

    String source = findPath("segments/2-");
    int sizeBytes = (int) node.disk.getSize(source);
    writeBytes(findPath("segments/1-"), 0, readBytes(node.disk, source, 0, sizeBytes));
    restart();

    assertThat(node.readCovered(node.openLog(1), 0)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rewriteDoesNotCopyMisplacedBatch(int formatVersion) throws IOException {
    node.formatVersion = formatVersion;
    offsetStep = 3;
    restart();
    List<StoredBatch> batches = fillLog(1, BATCH_COUNT);
    copySector(findPath("segments/"), 4, findPath("segments/"), 5);
    restart();

    assertThat(
            node.<Boolean>await(
                done -> node.openLog(1).rewrite(Long.MAX_VALUE, batch -> batch, done)))
        .isFalse();
    assertGapAndRepair(batches, 5);
  }

  /** Reads from the overwritten batch, and from the start, on a fresh copy of the disk each. */
  private void assertGapAndRepair(List<StoredBatch> batches, int overwrittenIndex)
      throws IOException {
    SimulatedDisk damaged = node.disk.copy();
    long overwrittenOffset = batches.get(overwrittenIndex).baseOffset();
    long endOffset = batches.getLast().getEndOffset();
    for (int firstIndex : List.of(overwrittenIndex, 0)) {
      node.disk.restore(damaged);
      restart();
      PartitionLog log = node.openLog(1);
      for (StoredBatch expected : batches.subList(firstIndex, overwrittenIndex + 1)) {
        ReadResult result = node.read(log, expected.baseOffset(), 1);
        if (log.isCovered(expected.baseOffset())) {
          assertBatch(result, expected);
        }
      }
      assertThat(log.isCovered(overwrittenOffset)).isFalse();
      for (OffsetRange gap : log.getGaps(endOffset)) {
        assertThat(gap.toOffset() - gap.fromOffset()).isLessThanOrEqualTo(2L * offsetStep);
      }
      node.scrub(log);
      node.awaitCompletion(done -> log.backfill(0, endOffset, batches, done));
      node.assertContent(log, batches);
    }
  }

  private static void assertBatch(ReadResult result, StoredBatch expected) {
    assertThat(result.batches().stream().map(TestBatches::serialize))
        .containsExactly(TestBatches.serialize(expected));
  }

  private List<StoredBatch> createBatches(long logId, int batchCount) {
    return LongStream.range(0, batchCount)
        .mapToObj(index ->
            new StoredBatch(
                index * offsetStep,
                TestBatches.createCompressible(1, index, BODY_BYTES, logId * BATCH_COUNT + index)))
        .toList();
  }

  private List<StoredBatch> fillLog(long logId, int batchCount) {
    List<StoredBatch> batches = createBatches(logId, batchCount);
    storeBatches(logId, batches);
    return batches;
  }

  private void storeBatches(long logId, List<StoredBatch> batches) {
    PartitionLog log = node.openLog(logId);
    log.setSegmentBytes(SEGMENT_BATCH_COUNT * SECTOR_BYTES);
    node.awaitCompletion(done -> log.backfill(0, batches.getLast().getEndOffset(), batches, done));
  }

  private void restart() throws IOException {
    node.restartAfterPowerLoss();
    node.storage.setCompressionEnabled(false);
  }

  private String findPath(String prefix) {
    return node.disk.getPaths(prefix).getFirst();
  }

  private void copySector(String sourcePath, int source, String targetPath, int target)
      throws IOException {
    writeBytes(
        targetPath,
        target * SECTOR_BYTES,
        readBytes(node.disk, sourcePath, source * SECTOR_BYTES, SECTOR_BYTES));
  }

  private static ByteBuffer readBytes(Disk disk, String path, int position, int byteCount)
      throws IOException {
    try (DiskFile file = disk.open(path, Disk.Mode.READ)) {
      ByteBuffer bytes = ByteBuffer.allocate(byteCount);
      file.read(position, bytes);
      assertThat(bytes.hasRemaining()).isFalse();
      return bytes.flip();
    }
  }

  private void writeBytes(String path, int position, ByteBuffer bytes) throws IOException {
    try (DiskFile file = node.disk.open(path, Disk.Mode.CACHED_WRITE)) {
      file.write(position, bytes);
      file.sync();
    }
  }
}

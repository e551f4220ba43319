package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Raw segments shrink once they are closed, and nothing else about the log changes. */
class CompressionTest {
  private static final int BATCH_BYTES = 256;
  private static final int BLOCK_BATCH_COUNT = 4;
  private static final int SEGMENT_BATCH_COUNT = 32 * BLOCK_BATCH_COUNT;
  private static final int SEGMENT_BYTES = SEGMENT_BATCH_COUNT * BATCH_BYTES;
  private static final int BATCH_COUNT = 2 * SEGMENT_BATCH_COUNT + 8;
  private static final int BODY_BYTES = BATCH_BYTES - 65;
  private static final int BLOCK_HEADER_BYTES = 49;

  private final TestNode node = new TestNode(1);
  private List<StoredBatch> batches;
  private PartitionLog log;

  @Test
  void shrinksClosedSegmentsAndKeepsLogicalAnswers() throws IOException {
    fillLog();
    long retentionOffset = log.findRetentionOffset(-1, SEGMENT_BYTES + 8 * BATCH_BYTES);
    node.runMaintenance();

    StorageStats stats = node.storage.getStats();
    assertThat(stats.compressionInputBytes()).isEqualTo(2 * SEGMENT_BYTES);
    assertThat(stats.compressionOutputBytes()).isLessThan(SEGMENT_BYTES);
    restart();
    assertThat(log.getStoredBytes()).isEqualTo(stats.compressionOutputBytes() + 8 * BATCH_BYTES);
    assertThat(listFiles().subList(0, 2).stream().mapToLong(node.disk::getSize).sum())
        .isEqualTo(stats.compressionOutputBytes());
    assertThat(log.getSizeBytes()).isEqualTo(BATCH_COUNT * BATCH_BYTES);
    assertThat(log.findRetentionOffset(-1, SEGMENT_BYTES + 8 * BATCH_BYTES))
        .isEqualTo(retentionOffset);
    StoredBatch found =
        node.await(done -> log.findBatchByTimestamp(0, 1425, done, Assertions::fail));
    assertThat(found.baseOffset()).isEqualTo(143);
    assertEachOffsetIsCorrectOrGap();
    node.assertContent(log, batches);
  }

  @Test
  void writesNothingNewBeforeItsFormatVersion() throws IOException {
    node.formatVersion = FormatVersion.COMPRESSION - 1;
    fillLog();
    node.runMaintenance();
    assertThat(node.<Boolean>await(done -> log.rewrite(BATCH_COUNT, batch -> batch, done)))
        .isTrue();
    assertThat(log.getStoredBytes()).isEqualTo(log.getSizeBytes());

    node.awaitCompletion(done -> node.storage.raiseFormatVersion(FormatVersion.COMPRESSION, done));
    node.runMaintenance();
    assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
  }

  @Test
  void disabledCompressionReadsAndExpandsCompressedSegments() throws IOException {
    fillLog();
    node.runMaintenance();
    node.storage.setCompressionEnabled(false);
    node.assertContent(log, batches);

    assertThat(node.<Boolean>await(done -> log.rewrite(BATCH_COUNT, batch -> batch, done)))
        .isTrue();
    node.runMaintenance();
    assertThat(log.getStoredBytes()).isEqualTo(log.getSizeBytes());
    node.assertContent(log, batches);
  }

  @Test
  void compressesSegmentThatBackfillHasJoinedToTheNext() throws IOException {
    fillLog();
    log = node.openLog(2);
    node.storage.setCompressionEnabled(false);
    node.awaitCompletion(done -> log.backfill(0, 10, batches.subList(0, 10), done));
    node.awaitCompletion(done -> log.backfill(20, 21, batches.subList(20, 21), done));
    node.storage.setCompressionEnabled(true);
    node.runMaintenance();
    assertThat(log.getStoredBytes()).isEqualTo(log.getSizeBytes());

    node.awaitCompletion(done -> log.backfill(10, 20, batches.subList(10, 20), done));
    node.runMaintenance();
    assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
  }

  @Test
  void samplesIncompressibleSegmentsOnlyOnce() throws IOException {
    fillLog(offset -> TestBatches.create(1, offset, BODY_BYTES, offset));
    long syncCount = node.disk.getSyncCount();
    node.runMaintenance();
    assertThat(node.storage.getStats().incompressibleBytes()).isEqualTo(2 * SEGMENT_BYTES);
    assertThat(node.disk.getSyncCount()).isGreaterThan(syncCount);

    restart();
    node.runMaintenance();
    assertThat(node.storage.getStats().incompressibleBytes()).isZero();
    assertThat(node.storage.getStats().compressionInputBytes()).isZero();
    node.assertContent(log, batches);
  }

  @Test
  void readsBatchesThatSpanBlocksOfBothCodecs() throws IOException {
    fillLog(offset ->
        offset % 7 == 6
            ? TestBatches.create(1, offset, 2100, offset)
            : TestBatches.createCompressible(1, offset, (int) (offset * 37 % 6000), offset));
    node.runMaintenance();
    restart();

    assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
    assertEachOffsetIsCorrectOrGap();
    node.assertContent(log, batches);
  }

  @Test
  void recoversFromCrashAtEveryDiskOperation() throws IOException {
    fillLog();
    SimulatedDisk original = node.disk.copy();
    int operationCount = 0;
    for (boolean hasCrashed = true; hasCrashed; operationCount++) {
      for (boolean isKilledFirst : List.of(false, true)) {
        node.disk.restore(original);
        restart();
        node.disk.crashAfterOperations(operationCount);
        node.runMaintenance();
        node.runMaintenance();
        hasCrashed = node.disk.hasCrashed();
        if (isKilledFirst) {
          node.disk.killProcess();
          node.open();
        }

        restart();
        node.assertContent(log, batches);
        node.runMaintenance();
        node.assertContent(log, batches);
        assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
        assertThat(node.disk.getPaths("segments/")).hasSize(3);
      }
    }
    assertThat(operationCount).isGreaterThan(64);
  }

  /** Runs an operation after each possible number of the compression's tasks. */
  @ParameterizedTest
  @ValueSource(strings = {"read", "compact", "deleteBefore", "delete", "disable"})
  void toleratesConcurrentOperation(String operation) throws IOException {
    fillLog();
    SimulatedDisk original = node.disk.copy();
    boolean isRunning = true;
    for (int taskCount = 0; isRunning; taskCount++) {
      node.disk.restore(original);
      restart();
      node.storage.runMaintenance();
      for (int i = 0; i < taskCount && isRunning; i++) {
        isRunning = node.runTask();
      }
      List<StoredBatch> expected = runOperation(operation);
      node.runUntilIdle();
      assertThat(node.failures).isEmpty();
      assertThat(node.storage.getStats().damagedRangeCount()).isZero();
      List<String> paths = node.disk.getPaths("segments/");

      restart();
      assertThat(node.disk.getPaths("segments/")).as("used files").isEqualTo(paths);
      assertThat(node.readCovered(log, log.getStartOffset()).stream().map(TestBatches::serialize))
          .containsExactlyElementsOf(expected.stream().map(TestBatches::serialize).toList());
    }
  }

  /** Returns the batches that the log must have afterwards. */
  private List<StoredBatch> runOperation(String operation) {
    switch (operation) {
      case "read" -> node.assertContent(log, batches);
      case "disable" -> node.storage.setCompressionEnabled(false);
      case "compact" -> {
        boolean isComplete =
            node.await(done ->
                log.rewrite(
                    BATCH_COUNT, batch -> batch.baseOffset() % 3 == 0 ? batch : null, done));
        assertThat(isComplete).isTrue();
        assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
        return batches.stream().filter(batch -> batch.baseOffset() % 3 == 0).toList();
      }
      case "deleteBefore" -> {
        log.deleteBefore(SEGMENT_BATCH_COUNT + 5);
        return batches.subList(SEGMENT_BATCH_COUNT + 5, BATCH_COUNT);
      }
      default -> {
        log.delete();
        return List.of();
      }
    }
    return batches;
  }

  @Test
  void anyFlippedBitCostsOneBlockThatBackfillRepairs() throws IOException {
    fillLog();
    node.runMaintenance();
    node.runMaintenance();
    assertThat(node.disk.getPaths("indexes/")).hasSize(2);
    SimulatedDisk original = node.disk.copy();
    String path = listFiles().getFirst();
    for (long bit = 0; bit < 8 * original.getSize(path); bit += bit < 512 ? 7 : 991) {
      node.disk.restore(original);
      restart();
      node.read(log, bit * SEGMENT_BATCH_COUNT / (8 * original.getSize(path)), 1);
      node.disk.flipBit(path, bit);
      node.scrub(log);

      assertThat(log.getGaps(BATCH_COUNT)).hasSize(1);
      OffsetRange gap = log.getGaps(BATCH_COUNT).getFirst();
      assertThat(gap.toOffset() - gap.fromOffset()).isEqualTo(BLOCK_BATCH_COUNT);
      node.awaitCompletion(done -> log.backfill(0, BATCH_COUNT, batches, done));
      restart();
      node.assertContent(log, batches);
    }
  }

  @Test
  void editedFilesGiveCorrectBatchesOrGaps() throws IOException {
    fillLog();
    node.runMaintenance();
    node.runMaintenance();
    SimulatedDisk original = node.disk.copy();
    List<String> paths = new ArrayList<>(listFiles().subList(0, 2));
    paths.addAll(node.disk.getPaths("indexes/"));
    for (byte[] edits : DiskEdits.createSeeds()) {
      node.disk.restore(original);
      DiskEdits.applyEdits(node.disk, paths, edits);
      restart();
      assertEachOffsetIsCorrectOrGap();
    }
  }

  /** The header's checksum is valid. Its fields at 9 and 13 are the stored and the logical size. */
  @ParameterizedTest
  @CsvSource({
    "9,2147483647",
    "9,-1",
    "9,0",
    "13,2147483647",
    "13,1048576",
    "13,1023",
    "13,-1",
    "21,1"
  })
  void refusesBlockWithWrongSizeOrPosition(int fieldPosition, int value) throws IOException {
    fillLog();
    node.runMaintenance();
    try (DiskFile file = node.disk.open(listFiles().getFirst(), Disk.Mode.WRITE)) {
      ByteBuffer header = ByteBuffer.allocate(BLOCK_HEADER_BYTES);
      file.read(0, header);
      int mask = header.getInt(0) ^ computeHeaderChecksum(header);
      header.putInt(fieldPosition, value);
      file.write(0, header.putInt(0, mask ^ computeHeaderChecksum(header)).clear());
    }
    node.scrub(log);

    assertThat(log.getGaps(BATCH_COUNT)).containsExactly(new OffsetRange(0, BLOCK_BATCH_COUNT));
    assertEachOffsetIsCorrectOrGap();
  }

  private static int computeHeaderChecksum(ByteBuffer header) {
    CRC32C checksum = new CRC32C();
    checksum.update(header.array(), 4, BLOCK_HEADER_BYTES - 4);
    return (int) checksum.getValue();
  }

  @Test
  void summaryReplacesMissingIndexFile() throws IOException {
    fillLog();
    node.runMaintenance();
    node.runMaintenance();
    restart();
    assertThat(node.disk.getPaths("indexes/")).hasSize(2);
    for (String path : node.disk.getPaths("indexes/")) {
      node.disk.delete(path);
    }

    assertEachOffsetIsCorrectOrGap();
    node.assertContent(log, batches);
  }

  @Test
  void damagedSourceLosesOnlyItsBlock() throws IOException {
    fillLog();
    node.disk.flipBit(node.disk.getPaths("segments/").getFirst(), 8 * 41 * BATCH_BYTES);
    for (int second = 0; second < 12; second++) {
      node.runMaintenance();
    }
    restart();

    assertThat(log.getGaps(BATCH_COUNT)).containsExactly(new OffsetRange(40, 44));
    assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
    assertEachOffsetIsCorrectOrGap();
  }

  @Test
  void leavesHalfOfTheReserveAndResumesWithSpace() throws IOException {
    fillLog();
    node.disk.setFreeBytes(StorageConfig.SIMULATION.minFreeBytes() / 2);
    node.runMaintenance();
    assertThat(log.getStoredBytes()).isEqualTo(log.getSizeBytes());
    assertThat(node.disk.getPaths("segments/")).hasSize(3);

    node.disk.setFreeBytes(StorageConfig.SIMULATION.minFreeBytes() - 1);
    for (int second = 0; second < 12; second++) {
      node.runMaintenance();
    }
    assertThat(log.getStoredBytes()).isLessThan(log.getSizeBytes() / 2);
    node.assertContent(log, batches);
  }

  private void fillLog() throws IOException {
    fillLog(offset -> TestBatches.createCompressible(1, 10 * offset, BODY_BYTES, offset));
  }

  private void fillLog(LongFunction<byte[]> createBatch) throws IOException {
    batches =
        LongStream.range(0, BATCH_COUNT)
            .mapToObj(offset -> new StoredBatch(offset, createBatch.apply(offset)))
            .toList();
    restart();
    node.storage.setCompressionEnabled(false);
    node.awaitCompletion(done -> log.backfill(0, BATCH_COUNT, batches, done));
    // The first maintenance merges the last segment's extent.
    node.runMaintenance();
    restart();
  }

  private void restart() throws IOException {
    node.restartAfterPowerLoss();
    node.storage.setCompressionEnabled(true);
    log = node.openLog(1);
    log.setSegmentBytes(SEGMENT_BYTES);
  }

  /** Returns the files by offset after compression, when the active one has the lowest id. */
  private List<String> listFiles() {
    List<String> paths = new ArrayList<>(node.disk.getPaths("segments/"));
    paths.add(paths.removeFirst());
    return paths;
  }

  /** Reads in descending order, so that no read continues another. */
  private void assertEachOffsetIsCorrectOrGap() {
    for (StoredBatch expected : batches.reversed()) {
      List<StoredBatch> actual = node.read(log, expected.baseOffset(), 1).batches();
      if (log.isCovered(expected.baseOffset())) {
        assertThat(TestBatches.serialize(actual.getFirst()))
            .isEqualTo(TestBatches.serialize(expected));
      }
    }
    assertThat(node.failures).isEmpty();
  }
}

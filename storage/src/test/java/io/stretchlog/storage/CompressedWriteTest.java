package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.segment.BlockCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches are compressed before their first write to a segment or an extent. */
class CompressedWriteTest {
  private static final int KIB = 1024;
  private static final int BODY_BYTES = KIB - 65;
  private static final int INDEX_BATCH_COUNT = 64;

  private final TestNode node = new TestNode(1);
  private PartitionLog log;

  private record BlockRead(ReadResult result, List<CompressedBlock> blocks) {}

  @BeforeEach
  void openNode() throws IOException {
    node.config =
        new StorageConfig(
            1024 * KIB,
            2048 * KIB,
            2048 * KIB,
            INDEX_BATCH_COUNT * KIB,
            16 * KIB,
            4096 * KIB,
            256 * KIB);
    restart();
  }

  /** Writes of 8 batches become extents, and writes of 300 go to the segment file. */
  @ParameterizedTest
  @ValueSource(ints = {8, 300})
  void shrinksActiveSegmentAcrossRestarts(int writeBatchCount) throws IOException {
    List<StoredBatch> batches = createBatches(0, 900);
    storeBatches(batches.subList(0, 300), writeBatchCount);
    assertThat(node.disk.getPaths("extents/").isEmpty()).isEqualTo(writeBatchCount == 300);
    assertEachOffset(batches.subList(0, 300));
    restart();
    storeBatches(batches.subList(300, 900), writeBatchCount);

    assertEachOffset(batches);
    runMaintenance(20);
    restart();
    assertEachOffset(batches);
    assertThat(node.disk.getPaths("extents/")).isEmpty();
    assertThat(node.disk.getPaths("segments/")).hasSize(1);
    assertThat(log.getSizeBytes()).isEqualTo(900 * KIB);
    assertThat(log.getStoredBytes())
        .isEqualTo(node.disk.getSize(node.disk.getPaths("segments/").getFirst()))
        .isLessThan(300 * KIB);
    StoredBatch found =
        node.await(done -> log.findBatchByTimestamp(0, 4321, done, Assertions::fail));
    assertThat(found.baseOffset()).isEqualTo(433);
    assertThat(log.findRetentionOffset(4321, -1)).isEqualTo(6 * INDEX_BATCH_COUNT);
  }

  @Test
  void writesRawFilesBeforeItsFormatVersion() throws IOException {
    TestNode older = new TestNode(2);
    older.formatVersion = FormatVersion.COMPRESSION - 1;
    older.open();
    PartitionLog olderLog = older.openLog(1);
    List<StoredBatch> batches = createBatches(0, 4);
    List<CompressedBlock> blocks = List.of(BlockCodec.compressBlock(batches));
    older.awaitCompletion(done -> olderLog.backfill(0, 4, batches, blocks, done));

    assertThat(olderLog.getStoredBytes()).isEqualTo(4 * KIB);
    assertThat(older.storage.getStats().compressionInputBytes()).isZero();
  }

  @Test
  void backsOffForRandomBytesAndResumesAfterRewrite() {
    List<StoredBatch> batches = new ArrayList<>();
    for (long offset = 0; offset < 1000; offset++) {
      batches.add(new StoredBatch(offset, TestBatches.create(1, offset, BODY_BYTES, offset)));
    }
    storeBatches(batches, 8);
    assertThat(node.storage.getStats().compressionInputBytes()).isEqualTo(64 * KIB);

    batches.addAll(createBatches(1000, 2200));
    storeBatches(batches.subList(1000, 2200), 100);
    runMaintenance(5);
    batches.addAll(createBatches(2200, 4160));
    storeBatches(batches.subList(2200, 4160), 100);
    long storedBytes = log.getStoredBytes();
    batches.addAll(createBatches(4160, 4260));
    storeBatches(batches.subList(4160, 4260), 100);

    assertThat(log.getStoredBytes() - storedBytes).isLessThan(30 * KIB);
    node.assertContent(log, batches);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 300})
  void rewritesClosedSegmentOnlyIfItsWritesWereSmall(int writeBatchCount) throws IOException {
    List<StoredBatch> batches = createBatches(0, 2100);
    storeBatches(batches, writeBatchCount);
    long storedBytes = log.getStoredBytes();
    runMaintenance(20);
    restart();

    assertThat(log.getStoredBytes() < storedBytes).isEqualTo(writeBatchCount == 1);
    assertThat(node.disk.getPaths("indexes/")).hasSize(1);
    node.assertContent(log, batches);
  }

  @Test
  void keepsSyncedBatchesAfterCrashAtEveryDiskOperation() throws IOException {
    List<StoredBatch> batches = createBatches(0, 400);
    storeBatches(batches.subList(0, 20), 10);
    SimulatedDisk original = node.disk.copy();
    int operationCount = 0;
    for (boolean hasCrashed = true; hasCrashed; operationCount++) {
      node.disk.restore(original);
      restart();
      node.disk.crashAfterOperations(operationCount);
      List<Integer> durableCounts = new ArrayList<>(List.of(20));
      for (int count : List.of(30, 330, 340, 400)) {
        log.backfill(0, count, batches.subList(0, count), () -> durableCounts.add(count));
        node.runMaintenance();
      }
      hasCrashed = node.disk.hasCrashed();

      restart();
      assertThat(log.getEndOffset()).isGreaterThanOrEqualTo(durableCounts.getLast());
      node.assertContent(log, batches.subList(0, (int) log.getEndOffset()));
      storeBatches(batches, 400);
      node.assertContent(log, batches);
      assertThat(node.storage.getStats().damagedRangeCount()).isZero();
    }
    assertThat(operationCount).isGreaterThan(20);
  }

  /** Workers complete in a random order, while reads, syncs, merges and retention run. */
  @Test
  void readsBatchesWhileTheirWritesAreBeingCompressed() throws IOException {
    Random random = new Random(1);
    List<StoredBatch> batches = createBatches(0, 9000);
    for (StoredBatch batch : batches) {
      log.append(batch.baseOffset(), batch.bytes());
      StoredBatch expected = batches.get(random.nextInt((int) batch.getEndOffset()));
      switch (random.nextInt(300)) {
        case 0, 1, 2, 3 -> log.syncBatches();
        case 4 -> node.storage.runMaintenance();
        case 5, 6, 7, 8 ->
            log.read(
                expected.baseOffset(), Long.MAX_VALUE, 1, result -> assertBatch(result, expected));
        default -> {
          if (random.nextInt(6) == 0) {
            node.runTask();
          }
        }
      }
    }
    node.awaitCompletion(node.storage::close);
    assertThat(node.failures).isEmpty();

    restart();
    node.assertContent(log, batches);
  }

  @ParameterizedTest
  @ValueSource(strings = {"extents/", "segments/"})
  void damageInActiveSegmentCostsOneIndexBlock(String directory) throws IOException {
    List<StoredBatch> batches = createBatches(0, 400);
    storeBatches(batches.subList(0, 300), directory.equals("extents/") ? 100 : 300);
    String path = node.disk.getPaths(directory).getFirst();
    node.disk.flipBit(path, 8 * (node.disk.getSize(path) / 2));
    batches.subList(300, 400).forEach(batch -> log.append(batch.baseOffset(), batch.bytes()));
    node.scrub(log);
    restart();

    assertThat(log.getGaps(400)).containsExactly(new OffsetRange(128, 192));
    storeBatches(batches, 400);
    runMaintenance(20);
    restart();
    assertEachOffset(batches);
  }

  @Test
  void copiesBlocksBetweenLogsUnchanged() {
    List<StoredBatch> batches = createBatches(0, 640);
    storeBatches(batches, 640);
    PartitionLog copy = node.openLog(2);
    List<byte[]> payloads = new ArrayList<>();
    // The copy starts inside a block, so its own index would divide every other one.
    for (long offset = 10; offset < 640; ) {
      BlockRead read = readBlocks(log, offset, 230 * KIB);
      long fromOffset = offset;
      offset = read.result().nextOffset();
      node.awaitCompletion(done ->
          copy.backfill(
              fromOffset,
              read.result().nextOffset(),
              read.result().batches(),
              read.blocks(),
              done));
      read.blocks().forEach(block -> payloads.add(block.payload()));
    }

    assertThat(payloads).hasSize(9);
    assertThat(readBlocks(copy, 64, 1024 * KIB).blocks().stream().map(CompressedBlock::payload))
        .containsExactlyElementsOf(payloads);
    node.assertContent(copy, batches.subList(10, 640));
  }

  @Test
  void compressesAgainWhereOnlyPartOfBlockIsMissing() {
    List<StoredBatch> batches = createBatches(0, 40);
    storeBatches(batches.subList(10, 20), 10);
    List<CompressedBlock> blocks = List.of(BlockCodec.compressBlock(batches));
    node.awaitCompletion(done -> log.backfill(0, 40, batches, blocks, done));

    assertEachOffset(batches);
    assertThat(log.getSizeBytes()).isEqualTo(40 * KIB);
  }

  private BlockRead readBlocks(PartitionLog source, long offset, int maxBytes) {
    return node.await(done ->
        source.readBlocks(
            offset,
            Long.MAX_VALUE,
            maxBytes,
            (result, blocks) -> done.accept(new BlockRead(result, blocks))));
  }

  private static List<StoredBatch> createBatches(long fromOffset, long toOffset) {
    return LongStream.range(fromOffset, toOffset)
        .mapToObj(offset ->
            new StoredBatch(
                offset, TestBatches.createCompressible(1, 10 * offset, BODY_BYTES, offset)))
        .toList();
  }

  private void storeBatches(List<StoredBatch> batches, int writeBatchCount) {
    for (int index = 0; index < batches.size(); index += writeBatchCount) {
      List<StoredBatch> part =
          batches.subList(index, Math.min(batches.size(), index + writeBatchCount));
      node.awaitCompletion(done ->
          log.backfill(part.getFirst().baseOffset(), part.getLast().getEndOffset(), part, done));
    }
  }

  private void runMaintenance(int count) {
    for (int i = 0; i < count; i++) {
      node.runMaintenance();
    }
  }

  private void restart() throws IOException {
    node.restartAfterPowerLoss();
    log = node.openLog(1);
  }

  /** Reads in descending order, so that no read continues another. */
  private void assertEachOffset(List<StoredBatch> batches) {
    for (StoredBatch expected : batches.reversed()) {
      assertBatch(node.read(log, expected.baseOffset(), 1), expected);
    }
  }

  private static void assertBatch(ReadResult result, StoredBatch expected) {
    assertThat(result.batches().stream().map(TestBatches::serialize))
        .containsExactly(TestBatches.serialize(expected));
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The index of a full segment moves to a file, and reads lose no precision by that. */
class IndexFileTest {
  private static final int BLOCK_BYTES = 1024;
  private static final int SEGMENT_BLOCK_COUNT = 128;
  private static final int BATCH_COUNT = 3 * SEGMENT_BLOCK_COUNT + 1;

  /** Each batch is one block, and its timestamp is ten times its offset. */
  private static final List<StoredBatch> BATCHES =
      LongStream.range(0, BATCH_COUNT)
          .mapToObj(i -> new StoredBatch(i, TestBatches.create(1, 10 * i, BLOCK_BYTES - 65, i)))
          .toList();

  private final TestNode node = new TestNode(1);
  private PartitionLog log;

  @BeforeEach
  void fillSegmentsInInitialFormat() throws IOException {
    node.formatVersion = FormatVersion.INITIAL;
    restart();
    log.setSegmentBytes(SEGMENT_BLOCK_COUNT * BLOCK_BYTES);
    node.awaitCompletion(done -> log.backfill(0, BATCH_COUNT, BATCHES, done));
    node.runMaintenance();
    assertThat(node.disk.getPaths("indexes/")).isEmpty();
    node.awaitCompletion(
        onDurable -> node.storage.raiseFormatVersion(FormatVersion.MAX_SUPPORTED, onDurable));
  }

  @Test
  void shrinksTheRecordedIndex() throws IOException {
    int fullBytes = getRecordedIndexBytes();
    node.runMaintenance();

    assertThat(node.disk.getPaths("indexes/")).hasSize(3);
    assertThat(getRecordedIndexBytes()).isLessThan(fullBytes / 8);
  }

  @Test
  void seeksByOffsetAndTimestampReadOneBlock() throws IOException {
    node.runMaintenance();
    restart();

    assertThat(node.read(log, 15, 1).nextOffset()).isEqualTo(16);
    StoredBatch found =
        node.await(done -> log.findBatchByTimestamp(0, 1425, done, Assertions::fail));
    assertThat(found.baseOffset()).isEqualTo(143);
    assertThat(node.storage.getStats().segmentReadBytes()).isEqualTo(2 * BLOCK_BYTES);
  }

  @Test
  void damagedBatchCostsOneBlock() throws IOException {
    node.runMaintenance();
    restart();
    node.disk.flipBit(node.disk.getPaths("segments/").getFirst(), 8 * 20 * BLOCK_BYTES);
    node.scrub(log);

    assertThat(log.getGaps(BATCH_COUNT)).containsExactly(new OffsetRange(20, 21));
  }

  @Test
  void damagedIndexFilesCostNoData() throws IOException {
    node.runMaintenance();
    restart();
    node.disk.flipBit(node.disk.getPaths("indexes/").getFirst(), 500);
    node.disk.delete(node.disk.getPaths("indexes/").getLast());

    node.assertContent(log, BATCHES);
  }

  @Test
  void retentionKeepsRetainedBatchesAndDeletesIndexFiles() {
    node.runMaintenance();

    assertThat(log.findRetentionOffset(1500, -1)).isEqualTo(144);
    assertThat(log.findRetentionOffset(-1, (BATCH_COUNT - 150) * BLOCK_BYTES)).isEqualTo(144);
    log.deleteBefore(144);
    node.runUntilIdle();
    assertThat(node.disk.getPaths("indexes/")).hasSize(2);
    node.assertContent(log, BATCHES.subList(144, BATCH_COUNT));
  }

  @Test
  void deletionDuringTheWriteLeavesNoIndexFile() {
    node.storage.runMaintenance();
    log.delete();
    node.runUntilIdle();

    assertThat(node.disk.getPaths("indexes/")).isEmpty();
  }

  @Test
  void recoversFromPowerLossAtEveryDiskOperation() throws IOException {
    SimulatedDisk original = node.disk.copy();
    boolean hasCrashed = true;
    for (int operationCount = 0; hasCrashed; operationCount++) {
      node.disk.restore(original);
      restart();
      node.disk.crashAfterOperations(operationCount);
      node.runMaintenance();
      hasCrashed = node.disk.hasCrashed();

      restart();
      seeksByOffsetAndTimestampReadOneBlock();
      node.assertContent(log, BATCHES);
    }
  }

  private void restart() throws IOException {
    node.restartAfterPowerLoss();
    // Otherwise the segments of the initial format would be replaced by salted ones.
    node.storage.setCompressionEnabled(false);
    log = node.openLog(1);
  }

  private int getRecordedIndexBytes() throws IOException {
    CheckpointFile file = new CheckpointFile(node.disk.copy(), 0);
    file.load();
    return file.getValues(CheckpointKey.SEGMENT).values().stream()
        .mapToInt(value -> value.size())
        .sum();
  }
}

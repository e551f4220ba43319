package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads, gaps, retention, scrubbing and rewriting. Each batch has one record. */
class PartitionLogTest {
  private static final int BODY_BYTES = 435;
  private static final int STORED_BYTES = 500;

  private final TestNode node = new TestNode(1);
  private PartitionLog log;

  @BeforeEach
  void openLog() throws IOException {
    node.open();
    log = node.openLog(1);
  }

  @Test
  void servesTailFromMemoryAndHistoryFromDiskWithoutEviction() {
    append(0, 200);
    byte[] last = createBatch(200).bytes();
    log.append(200, last);

    assertThat(log.readTail(0, 201, 1000)).isNull();
    assertContent(0, 201);
    assertThat(log.readTail(200, 201, 1000).batches().getFirst().bytes()).isSameAs(last);
    assertThat(last).isEqualTo(createBatch(200).bytes());
    assertThat(node.storage.getStats().tailCacheBytes()).isLessThan(node.config.tailCacheBytes());
  }

  @Test
  void honoursReadLimitsButReturnsOneBatch() {
    append(0, 200);
    for (long offset : new long[] {1, 190}) {
      assertThat(node.read(log, offset, 1).nextOffset()).isEqualTo(offset + 1);
      assertThat(node.read(log, offset, 3 * STORED_BYTES).batches()).hasSize(3);
      ReadResult bounded = node.await(done -> log.read(offset, offset + 2, 100_000, done));
      assertThat(bounded.batches()).hasSize(2);
    }
    assertThat(node.read(log, 200, 1000)).isEqualTo(new ReadResult(List.of(), 200));
  }

  @Test
  void returnsBatchThatStraddlesOffset() throws IOException {
    log.deleteBefore(5);
    StoredBatch batch = new StoredBatch(0, TestBatches.create(10, 1, 100, 1));
    node.awaitCompletion(done -> log.backfill(0, 10, List.of(batch), done));
    restart();

    assertThat(node.read(log, 7, 1000).batches().getFirst().baseOffset()).isZero();
    assertThat(log.isCovered(4)).isFalse();
    assertThat(log.getGaps(10)).isEmpty();
  }

  @Test
  void reportsGapUntilBackfillIsDurable() throws IOException {
    append(0, 10);
    append(50, 60);
    assertThat(log.getGaps(70)).containsExactly(new OffsetRange(10, 50), new OffsetRange(60, 70));
    assertThat(node.read(log, 20, 1000).nextOffset()).isEqualTo(20);

    log.backfill(5, 30, createBatches(5, 30), () -> {});
    assertThat(log.getGaps(60)).containsExactly(new OffsetRange(10, 50));
    node.runUntilIdle();
    assertThat(log.getGaps(60)).containsExactly(new OffsetRange(30, 50));

    node.awaitCompletion(done -> log.backfill(30, 55, createBatches(30, 55), done));
    node.restartAfterPowerLoss();
    log = node.openLog(1);
    assertContent(0, 60);
  }

  @Test
  void rejectsCorruptBackfill() {
    List<StoredBatch> batches = createBatches(0, 3);
    batches.get(1).bytes()[100]++;

    assertThatThrownBy(() -> log.backfill(0, 3, batches, () -> {}))
        .hasMessageContaining("batch at offset 1");
    assertThat(log.isCovered(0)).isFalse();
  }

  @Test
  void turnsDamagedBlockIntoGapThatBackfillRepairs() throws IOException {
    append(0, 100);
    restart();
    SimulatedDisk original = node.disk.copy();
    String path = original.getPaths("segments/").get(1);
    for (int position = 0; position < original.getSize(path); position += 83) {
      node.disk.restore(original);
      node.disk.flipBit(path, 8L * position);
      node.open();
      log = node.openLog(1);
      AtomicInteger damageCount = new AtomicInteger();
      log.setDamageListener(damageCount::incrementAndGet);

      node.scrub(log);

      assertThat(damageCount).hasValue(1);
      restart();
      assertThat(log.getGaps(100)).hasSize(1);
      OffsetRange gap = log.getGaps(100).getFirst();
      assertThat(gap.toOffset() - gap.fromOffset()).isLessThanOrEqualTo(3);
      node.awaitCompletion(done -> log.backfill(0, 100, createBatches(0, 100), done));
      assertContent(0, 100);
    }
  }

  @Test
  void turnsMissingFileIntoGap() throws IOException {
    append(0, 100);
    restart();
    node.disk.delete(node.disk.getPaths("segments/").get(0));
    assertThat(node.read(log, 0, 1000).batches()).isEmpty();
    node.disk.delete(node.disk.getPaths("segments/").get(0));
    node.disk.syncDirectory("segments");
    restart();

    assertThat(log.getGaps(100)).containsExactly(new OffsetRange(0, 34));
    assertContent(34, 100);
  }

  @Test
  void replacesFileThatCannotBeOpenedOrDeleted() throws IOException {
    append(0, 100);
    restart();
    node.disk.damagedPaths.add(node.disk.getPaths("segments/").getFirst());

    assertThat(node.read(log, 0, 1000).batches()).isEmpty();
    node.awaitCompletion(done -> log.backfill(0, 17, createBatches(0, 17), done));
    restart();

    assertContent(0, 100);
    assertThat(node.failures).isEmpty();
  }

  @Test
  void writesToNoDamagedFileAfterAStart() throws IOException {
    node.formatVersion = FormatVersion.INITIAL;
    node.disk.wipe();
    openLog();
    append(0, 5);
    restart();
    node.disk.damagedPaths.addAll(node.disk.getPaths("segments/"));

    for (int startCount = 0; startCount < 2; startCount++) {
      restart();
      assertThat(log.getGaps(5)).containsExactly(new OffsetRange(0, 5));
    }
    append(0, 10);
    restart();

    assertContent(0, 10);
    assertThat(node.failures).isEmpty();
  }

  @Test
  void failedRewriteDeletesItsCopyWhileOtherWritesWait() throws IOException {
    append(0, 100);
    restart();
    List<String> paths = node.disk.getPaths("segments/");

    log.rewrite(
        100,
        _ -> {
          node.isBackgroundHeld = true;
          throw new IllegalStateException("the filter fails");
        },
        _ -> {});
    node.runUntilIdle();

    assertThat(node.isBackgroundHeld).isTrue();
    assertThat(node.disk.getPaths("segments/")).isEqualTo(paths);
  }

  @Test
  void rewriteUsesHalfOfTheReserveAndNoMore() throws IOException {
    append(0, 100);
    restart();
    node.disk.setFreeBytes(node.config.minFreeBytes() / 2 + 4 * STORED_BYTES);
    node.runMaintenance();
    assertThat(node.wal.isFull()).isTrue();

    assertThat(node.<Boolean>await(done -> log.rewrite(100, batch -> batch, done))).isFalse();
    assertThat(
            node.<Boolean>await(
                done -> log.rewrite(100, batch -> batch.baseOffset() == 1 ? batch : null, done)))
        .isTrue();

    assertThat(node.readCovered(log, 0)).map(StoredBatch::baseOffset).containsExactly(1L);
  }

  @Test
  void findsFirstBatchByUnorderedTimestamps() {
    append(0, 50);
    log.append(50, TestBatches.create(1, 9999, BODY_BYTES, 50));
    append(51, 100);

    assertThat(findOffsetByTimestamp(205)).isEqualTo(21);
    assertThat(findOffsetByTimestamp(800)).isEqualTo(50);
    assertThat(findOffsetByTimestamp(10_000)).isEqualTo(-1);
    assertThat(log.getMaxTimestamp()).isEqualTo(9999);
    log.deleteBefore(40);
    assertThat(findOffsetByTimestamp(0)).isEqualTo(40);
  }

  @Test
  void computesRetentionOffsetThatKeepsRetainedData() {
    append(0, 100);

    assertThat(log.getSizeBytes()).isEqualTo(100 * STORED_BYTES);
    assertThat(log.findRetentionOffset(-1, -1)).isZero();
    assertThat(log.findRetentionOffset(500, -1)).isBetween(48L, 50L);
    assertThat(log.findRetentionOffset(5000, -1)).isEqualTo(100);
    assertThat(log.findRetentionOffset(-1, 30 * STORED_BYTES)).isBetween(68L, 70L);
    append(150, 160);
    assertThat(log.findRetentionOffset(5000, -1)).isEqualTo(100);
  }

  @Test
  void closesSegmentsAtTheLogsOwnSize() throws IOException {
    log.setSegmentBytes(25 * STORED_BYTES);
    append(0, 100);
    restart();

    assertThat(node.disk.getPaths("segments/")).hasSize(4);
    assertContent(0, 100);
  }

  @Test
  void deletesFilesBeforeStartOffset() throws IOException {
    append(0, 100);
    log.deleteBefore(90);
    restart();

    assertThat(log.getStartOffset()).isEqualTo(90);
    assertThat(node.disk.getPaths("segments/")).hasSize(1);
    append(0, 100);
    assertThat(log.isCovered(89)).isFalse();
    assertContent(90, 100);
  }

  @Test
  void slowLogFreesDeletedDataLongBeforeASegmentIsFull() throws IOException {
    log.setSegmentBytes(1000 * STORED_BYTES);
    append(0, 20);
    for (int offset = 20; offset < 200; offset += 5) {
      append(offset, offset + 5);
      log.deleteBefore(offset - 15);
    }
    restart();

    long fileBytes = 0;
    for (String path : node.disk.getPaths("segments/")) {
      fileBytes += node.disk.getSize(path);
    }
    assertThat(fileBytes).isBetween(20L * STORED_BYTES, 50L * STORED_BYTES);
    assertContent(180, 200);
  }

  @Test
  void startsEmptyAfterDeletion() throws IOException {
    append(0, 100);
    log.deleteBefore(50);
    restart();
    log.delete();
    log.append(100, createBatch(100).bytes());
    assertThat(node.storage.getSegments().getLogIds()).isEmpty();
    log = node.openLog(1);
    append(0, 3);
    restart();
    node.runMaintenance();

    assertContent(0, 3);
    assertThat(node.disk.getPaths("segments/")).hasSize(1);
  }

  @Test
  void checkpointCompletesOnlyAfterTheDeletionOfALog() throws IOException {
    append(0, 100);
    restart();
    node.isBackgroundHeld = true;
    node.openLog(2).backfill(0, 1, createBatches(0, 1), () -> {});
    node.runUntilIdle();

    log.delete();
    List<SimulatedDisk> crashedDisks = new ArrayList<>();
    node.storage.checkpoint(() -> crashedDisks.add(node.disk.copyDurableContent()));
    node.runUntilIdle();
    while (crashedDisks.isEmpty()) {
      node.runHeldTask();
    }
    node.disk.restore(crashedDisks.getFirst());
    node.open();

    assertThat(node.storage.getSegments().getLogIds()).containsExactly(2L);
  }

  @Test
  void keepsCoverageAndMergesFilesInRewrite() throws IOException {
    append(0, 100);
    for (int pass = 0; pass < 2; pass++) {
      node.awaitCompletion(done ->
          log.rewrite(
              100, batch -> batch.baseOffset() % 40 == 1 ? batch : null, isFinished -> done.run()));
    }
    assertThat(log.readTail(99, 100, 1000)).isNull();
    node.restartAfterPowerLoss();
    log = node.openLog(1);

    assertThat(node.readCovered(log, 0)).map(StoredBatch::baseOffset).containsExactly(1L, 41L, 81L);
    assertThat(log.getGaps(100)).isEmpty();
    assertThat(node.disk.getPaths("segments/")).hasSize(1);
  }

  @Test
  void stopsRewriteAtFirstFailure() {
    append(0, 100);
    PartitionLog.BatchFilter filter =
        batch -> {
          if (batch.baseOffset() == 20) {
            throw new IllegalStateException("Undecodable batch");
          }
          return null;
        };
    node.awaitCompletion(done -> log.rewrite(100, filter, isFinished -> done.run()));

    assertContent(17, 100);
    assertThat(node.failures).isEmpty();
  }

  @Test
  void createsNoFileForIdleLogAndKeepsNoneOpen() {
    for (long groupId = 2; groupId < 200; groupId++) {
      node.openLog(groupId);
    }
    assertThat(node.disk.getPaths("segments/")).isEmpty();

    append(0, 100);
    assertThat(node.disk.getOpenFileCount()).isZero();
  }

  private long findOffsetByTimestamp(long timestamp) {
    StoredBatch batch =
        node.await(done -> log.findBatchByTimestamp(0, timestamp, done, Assertions::fail));
    return batch == null ? -1 : batch.baseOffset();
  }

  private void restart() throws IOException {
    node.awaitCompletion(node.storage::close);
    node.restartAfterPowerLoss();
    log = node.openLog(1);
  }

  private void append(long fromOffset, long toOffset) {
    createBatches(fromOffset, toOffset)
        .forEach(each -> log.append(each.baseOffset(), each.bytes()));
    node.runUntilIdle();
  }

  private void assertContent(long fromOffset, long toOffset) {
    node.assertContent(log, createBatches(fromOffset, toOffset));
  }

  private static List<StoredBatch> createBatches(long fromOffset, long toOffset) {
    return LongStream.range(fromOffset, toOffset).mapToObj(PartitionLogTest::createBatch).toList();
  }

  private static StoredBatch createBatch(long offset) {
    return new StoredBatch(offset, TestBatches.create(1, 10 * offset, BODY_BYTES, offset));
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small writes of many logs share files, until merges move them into their segment files. */
class ExtentTest {
  private static final int STORED_BYTES = 512;
  private static final int MERGE_BYTES = 8192;

  private final TestNode node = new TestNode(1);
  private int logCount = 100;
  private long endOffset;

  @BeforeEach
  void openStorage() throws IOException {
    node.config = new StorageConfig(64 << 10, 1 << 20, 2 * MERGE_BYTES, 1024, 1, 1 << 18, 1 << 18);
    node.open();
  }

  @Test
  void syncsFollowBytesAndNotLogs() {
    logCount = 5000;
    long previousSyncCount = node.disk.getSyncCount();
    appendToAllLogs(4);

    long mergeCount = logCount * endOffset * STORED_BYTES / MERGE_BYTES;
    assertThat(node.disk.getSyncCount() - previousSyncCount).isLessThan(2 * mergeCount);
    assertThat(node.storage.getStats().walRetainedBytes()).isZero();
  }

  @Test
  void boundsSharedFilesUnderSteadyLoad() throws IOException {
    appendToAllLogs(100);

    long fileBytes = node.disk.getPaths("extents/").stream().mapToLong(node.disk::getSize).sum();
    assertThat(fileBytes).isBetween(1L, logCount * MERGE_BYTES * 3L / 2);
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @Test
  void idleNodeMergesRecoveredExtentsAndDeletesTheirFiles() throws IOException {
    appendToAllLogs(5);
    node.restartAfterPowerLoss();
    mergeAllExtents();

    assertThat(node.disk.getPaths("extents/")).isEmpty();
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @Test
  void deletionDuringAMergeLeavesNoFile() {
    appendToAllLogs(3);
    node.storage.runMaintenance();
    listLogIds().forEach(logId -> node.openLog(logId).delete());
    node.runUntilIdle();

    assertThat(node.disk.getPaths("extents/")).isEmpty();
    assertThat(node.disk.getPaths("segments/")).isEmpty();
  }

  @Test
  void readAndRewriteThatAMergeOvertakesFindNoDamage() {
    PartitionLog log = node.openLog(logCount - 1);
    List<Runnable> operations =
        List.of(
            () -> log.read(0, endOffset, MERGE_BYTES, result -> {}),
            () -> log.rewrite(endOffset, batch -> batch, isFinished -> {}));
    for (Runnable operation : operations) {
      appendToAllLogs(1);
      node.isReadHeld = true;
      operation.run();
      node.runUntilIdle();
      node.isReadHeld = false;
      mergeAllExtents();
      node.runHeldTask();

      assertThat(node.storage.getStats().damagedRangeCount()).isZero();
      assertThat(node.disk.getPaths("extents/")).isEmpty();
    }
  }

  @Test
  void mergesWaitWhileTheWalHasABacklog() {
    appendToAllLogs(3);
    long extentBytes = node.storage.getStats().extentBytes();
    node.wal.putNodeValue("backlog", new byte[100_000]);
    listLogIds().forEach(logId -> node.runMaintenance());
    assertThat(node.storage.getStats().extentBytes()).isEqualTo(extentBytes);

    node.flush();
    mergeAllExtents();
  }

  @Test
  void mergeThatFindsTheDiskFullIsRepeated() throws IOException {
    appendToAllLogs(3);
    node.disk.setFreeBytes(0);
    node.runMaintenance();
    assertAllLogsAreComplete();

    node.disk.setFreeBytes(Long.MAX_VALUE);
    mergeAllExtents();
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @Test
  void deletedLogsFreeTheirSharedFilesWithLessThanHalfOfTheReserve() {
    appendToAllLogs(3);
    node.disk.setFreeBytes(node.config.minFreeBytes() / 8);
    node.runMaintenance();
    long extentBytes = node.storage.getStats().extentBytes();
    node.runMaintenance();
    assertThat(node.storage.getStats().extentBytes()).isPositive().isEqualTo(extentBytes);

    long keptLogId = logCount - 1;
    LongStream.range(0, keptLogId).forEach(logId -> node.openLog(logId).delete());
    mergeAllExtents();

    assertThat(node.disk.getPaths("extents/")).isEmpty();
    node.assertContent(node.openLog(keptLogId), createBatches(keptLogId));
  }

  @Test
  void mergeOnANearlyFullDiskCountsCompressedBytes() throws IOException {
    node.config = new StorageConfig(64 << 10, 1 << 20, 1 << 20, 1024, 1, 1 << 20, 1 << 20);
    node.restartAfterPowerLoss();
    node.disk.setFreeBytes(150_000);
    node.runMaintenance();
    node.openLog(0).append(0, TestBatches.createCompressible(1, 0, 100_000, 0));
    node.openLog(0).syncBatches();
    node.runUntilIdle();
    assertThat(node.storage.getStats().extentBytes()).isGreaterThan(100_000);

    mergeAllExtents();
  }

  @Test
  void writesThatFoundTheDiskFullSkipDeletedBatches() throws IOException {
    node.disk.setFreeBytes(0);
    endOffset = 1;
    for (long logId : listLogIds().reversed()) {
      node.openLog(logId).append(0, createBatch(logId, 0).bytes());
      node.openLog(logId).syncBatches();
    }
    node.openLog(1).append(1, TestBatches.create(1, 1, 10 * MERGE_BYTES, 1));
    node.runUntilIdle();
    listLogIds().subList(1, logCount).forEach(logId -> node.openLog(logId).delete());
    logCount = 1;
    node.disk.setFreeBytes(10 * MERGE_BYTES);
    node.runMaintenance();

    assertThat(node.openLog(0).syncBatches()).isTrue();
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flip", "flip-merge", "delete", "delete-merge", "delete-restart"})
  void damagedExtentsBecomeGapsThatBackfillRepairs(String steps) throws IOException {
    appendToAllLogs(1);
    String path = node.disk.getPaths("extents/").getLast();
    if (steps.startsWith("flip")) {
      node.disk.flipBit(path, 8 * node.disk.getSize(path) - 1);
    } else {
      node.disk.delete(path);
      node.disk.syncDirectory("extents");
    }
    if (steps.endsWith("merge")) {
      mergeAllExtents();
    }
    if (steps.endsWith("restart")) {
      node.restartAfterPowerLoss();
    } else {
      listLogIds().forEach(logId -> node.scrub(node.openLog(logId)));
    }
    assertThat(node.openLog(logCount - 1).getGaps(1)).containsExactly(new OffsetRange(0, 1));

    for (long logId : listLogIds()) {
      node.awaitCompletion(done -> node.openLog(logId).backfill(0, 1, createBatches(logId), done));
    }
    mergeAllExtents();
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "recreated", "truncated", "unreadable"})
  void mergeTurnsTheExtentsThatItCannotReadIntoGaps(String damage) throws IOException {
    appendToAllLogs(3);
    String path = node.disk.getPaths("extents/").getLast();
    switch (damage) {
      case "missing" -> node.disk.delete(path);
      case "recreated" -> {
        long size = node.disk.getSize(path);
        node.disk.delete(path);
        try (DiskFile file = node.disk.open(path, Disk.Mode.WRITE)) {
          file.write(size, ByteBuffer.allocate(1));
        }
      }
      case "unreadable" -> node.disk.makeBlockUnreadable(path, node.disk.getSize(path) - 1);
      default -> {
        try (DiskFile file = node.disk.open(path, Disk.Mode.WRITE)) {
          file.truncate(file.getSize() - 1);
        }
      }
    }

    mergeAllExtents();
    assertThat(node.openLog(logCount - 1).isCovered(2)).isFalse();
    long damagedRangeCount = node.storage.getStats().damagedRangeCount();
    listLogIds().forEach(logId -> node.scrub(node.openLog(logId)));

    assertThat(node.storage.getStats().damagedRangeCount()).isEqualTo(damagedRangeCount);
    node.restartAfterPowerLoss();
    assertThat(node.openLog(logCount - 1).isCovered(2)).isFalse();
    assertThat(node.openLog(logCount - 1).isCovered(0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersion.INITIAL, FormatVersion.MAX_SUPPORTED})
  void writeToAnUnreadableBlockStopsTheNodeOnlyOnce(int formatVersion) throws IOException {
    logCount = 1;
    node.disk.wipe();
    node.formatVersion = formatVersion;
    node.open();
    appendToAllLogs(3);
    mergeAllExtents();
    String path = node.disk.getPaths("segments/").getFirst();
    node.disk.makeBlockUnreadable(path, node.disk.getSize(path));
    node.openLog(0).append(endOffset, createBatch(0, endOffset++).bytes());
    node.openLog(0).syncBatches();
    node.runUntilIdle();
    node.runMaintenance();
    assertThat(node.failures).isNotEmpty();

    node.restartAfterPowerLoss();
    node.openLog(0).append(3, createBatch(0, 3).bytes());
    node.openLog(0).syncBatches();
    node.runUntilIdle();
    mergeAllExtents();

    assertThat(node.failures).isEmpty();
    node.scrub(node.openLog(0));
    node.awaitCompletion(done -> node.openLog(0).backfill(0, 4, createBatches(0), done));
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  @Test
  void writesExtentsOnlyAfterTheFormatVersionIsRaised() throws IOException {
    node.disk.wipe();
    node.formatVersion = FormatVersion.INITIAL;
    node.open();
    appendToAllLogs(3);
    assertThat(node.disk.getPaths("extents/")).isEmpty();

    node.awaitCompletion(
        onDurable -> node.storage.raiseFormatVersion(FormatVersion.MAX_SUPPORTED, onDurable));
    appendToAllLogs(3);
    assertThat(node.disk.getPaths("extents/")).isNotEmpty();
    node.restartAfterPowerLoss();
    assertAllLogsAreComplete();
  }

  /** Appends one batch to each log and checkpoints, {@code batchCount} times. */
  private void appendToAllLogs(int batchCount) {
    for (int i = 0; i < batchCount; i++, endOffset++) {
      for (long logId : listLogIds()) {
        node.openGroups.put(logId, new GroupState(1, null, 0, new byte[0], List.of(), 0));
        node.wal.saveHardState(logId, 1, null);
        node.openLog(logId).append(endOffset, createBatch(logId, endOffset).bytes());
      }
      node.awaitCompletion(node.storage::checkpoint);
    }
  }

  private void mergeAllExtents() {
    for (int i = 0; i <= 2 * logCount; i++) {
      node.runMaintenance();
    }
    assertThat(node.storage.getStats().extentBytes()).isZero();
  }

  private void assertAllLogsAreComplete() {
    for (long logId : listLogIds()) {
      node.assertContent(node.openLog(logId), createBatches(logId));
    }
    assertThat(node.failures).isEmpty();
  }

  private List<Long> listLogIds() {
    return LongStream.range(0, logCount).boxed().toList();
  }

  private List<StoredBatch> createBatches(long logId) {
    return LongStream.range(0, endOffset).mapToObj(offset -> createBatch(logId, offset)).toList();
  }

  private static StoredBatch createBatch(long logId, long offset) {
    int bodyBytes = STORED_BYTES - StoredBatch.HEADER_BYTES - Integer.BYTES;
    return new StoredBatch(offset, TestBatches.create(1, offset, bodyBytes, logId << 32 | offset));
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group commit, checkpoints, and the WAL's behaviour on a failing, stalled or full disk. */
class WalTest {
  private final TestNode node = new TestNode(1);

  @BeforeEach
  void openStorage() throws IOException {
    node.open(groupId -> new GroupState(1, null, 0, new byte[0], List.of(), 0));
  }

  @Test
  void commitsRecordsOfManyGroupsInOneWrite() {
    for (long groupId = 0; groupId < 500; groupId++) {
      node.wal.saveHardState(groupId, 1, null);
    }
    node.flush();

    assertThat(node.durablePosition).isEqualTo(500);
    assertThat(node.wal.getPendingBytes()).isZero();
    assertThat(node.storage.getStats().walWriteCount()).isOne();
  }

  @Test
  void stopsAfterFailedFsyncWithoutAcknowledging() {
    node.disk.failNextSync();
    node.wal.saveHardState(1, 1, null);
    node.flush();
    node.wal.saveHardState(1, 2, null);
    node.storage.runMaintenance();
    node.flush();

    assertThat(node.durablePosition).isZero();
    assertThat(node.failures).singleElement().isInstanceOf(IOException.class);
    node.awaitCompletion(node.storage::close);
  }

  @Test
  void keepsWalAfterFailedSegmentFsync() throws IOException {
    byte[] batch = TestBatches.create(1, 1, 100, 1);
    node.wal.appendEntry(1, createEntry(1, batch));
    node.flush();
    node.openLog(1).append(0, batch);
    node.disk.failNextSync();
    node.storage.checkpoint(() -> {});
    node.runUntilIdle();

    assertThat(node.failures).hasSize(1);
    assertThat(node.restartAfterPowerLoss().groups().get(1L).entries()).hasSize(1);
  }

  @Test
  void reportsAgeOfStalledWrite() {
    node.disk.setStalled(true);
    node.wal.saveHardState(1, 1, null);
    node.flush();
    node.nowNanos += 700;
    assertThat(node.wal.getRunningWriteNanos()).isEqualTo(700);
    assertThat(node.durablePosition).isZero();

    node.disk.setStalled(false);
    node.runUntilIdle();
    assertThat(node.wal.getRunningWriteNanos()).isZero();
    assertThat(node.durablePosition).isOne();
  }

  @Test
  void pushesBackUntilWritesCatchUp() {
    long index = 0;
    while (!node.wal.isBackpressured()) {
      node.wal.appendEntry(1, createEntry(++index, new byte[1000]));
    }
    assertThat(node.wal.getPendingBytes()).isLessThan(node.config.checkpointWalBytes());

    node.flush();
    assertThat(node.wal.isBackpressured()).isFalse();
  }

  @Test
  void reusesFilesSoThatDiskUseIsBounded() {
    for (long index = 1; index <= 2000; index++) {
      node.wal.appendEntry(1, createEntry(index, new byte[3000]));
      node.flush();
    }

    assertThat(node.storage.getStats().walWrittenBytes()).isGreaterThan(8_000_000);
    assertThat(node.disk.getUsedBytes()).isLessThan(600_000);
  }

  @Test
  void capturesOnlyDirtyGroupsAndInSlices() throws IOException {
    List<Long> capturedIds = new ArrayList<>();
    node.disk.losePower();
    node.open(groupId -> {
      capturedIds.add(groupId);
      return new GroupState(1, null, 0, new byte[0], List.of(), 0);
    });
    for (long groupId = 0; groupId < 33_000; groupId++) {
      node.wal.saveHardState(groupId, 1, null);
    }
    node.storage.checkpoint(() -> {});
    for (int before = 0; node.runTask(); before = capturedIds.size()) {
      assertThat(capturedIds.size() - before).isLessThanOrEqualTo(256);
    }
    assertThat(capturedIds).hasSize(33_000);

    capturedIds.clear();
    node.wal.saveHardState(7, 1, null);
    node.awaitCompletion(node.storage::checkpoint);
    assertThat(capturedIds).containsExactly(7L);
    assertThat(node.restartAfterPowerLoss().groups()).hasSize(33_000);
  }

  @Test
  void recoversAppliedEntriesThatSnapshotsSupersededBeforeTheirSync() throws IOException {
    byte[] batch = TestBatches.create(1, 1, 100, 1);
    node.wal.appendEntry(1, createEntry(1, batch));
    node.wal.appendEntry(1, createEntry(2, batch));
    node.openLog(1).append(0, batch);
    node.wal.saveSnapshot(1, 1, 50, new byte[] {1});
    node.wal.appendEntry(1, createEntry(51, batch));
    node.openLog(1).append(50, batch);
    node.wal.saveSnapshot(1, 51, 90, new byte[] {2});
    node.flush();
    assertThat(node.storage.getStats().segmentWrittenBytes()).isZero();

    // The second recovery reads the checkpoint of the group, which has not been opened.
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      GroupState state = node.restartAfterPowerLoss().groups().get(1L);
      assertThat(state.snapshotIndex()).isEqualTo(90);
      assertThat(state.supersededStates())
          .extracting(GroupState::snapshotIndex)
          .containsExactly(0L, 50L);
      assertThat(state.supersededStates())
          .flatExtracting(GroupState::entries)
          .extracting(Entry::index)
          .containsExactly(1L, 51L);
      node.openGroups.clear();
      node.awaitCompletion(node.storage::checkpoint);
    }
  }

  @Test
  void storesRecordLargerThanWalFile() throws IOException {
    byte[] snapshot = TestBatches.create(1, 1, 3 * node.config.walFileBytes(), 1);
    node.wal.saveSnapshot(1, 0, 5, snapshot);
    node.wal.flush();
    while (node.durablePosition == 0) {
      assertThat(node.runTask()).isTrue();
    }

    assertThat(node.restartAfterPowerLoss().groups().get(1L).snapshot()).isEqualTo(snapshot);
  }

  @Test
  void recoversSnapshotAbove64MibFromWalAndCheckpointAndEndsBackpressure() throws IOException {
    byte[] snapshot = TestBatches.create(1, 1, 65 << 20, 1);
    node.isBackgroundHeld = true;
    node.wal.saveSnapshot(1, 0, 5, snapshot);
    node.flush();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      byte[] recovered = node.restartAfterPowerLoss().groups().get(1L).snapshot();
      assertThat(Arrays.equals(recovered, snapshot)).isTrue();
      node.awaitCompletion(node.storage::checkpoint);
      assertThat(node.wal.getPressure()).isZero();
    }
  }

  @Test
  void acceptsVotesAndServesReadsOnFullDiskThenRecovers() {
    PartitionLog log = node.openLog(1);
    node.disk.setFreeBytes(0);
    for (int offset = 0; offset < 40; offset++) {
      log.append(offset, TestBatches.create(1, 1, 1000, offset));
    }
    assertThat(log.syncBatches()).isFalse();
    node.openLog(3).deleteBefore(50);
    node.wal.saveSnapshot(3, 0, 50, new byte[] {1});
    node.wal.saveSnapshot(1, 40, 50, new byte[] {1});
    long votePosition = node.wal.saveHardState(2, 9, null);
    node.flush();
    assertThat(node.wal.isFull()).isTrue();
    assertThat(node.durablePosition).isEqualTo(votePosition);
    assertThat(node.readCovered(log, 0)).hasSize(40);

    node.disk.setFreeBytes(Long.MAX_VALUE);
    node.storage.runMaintenance();
    node.runUntilIdle();
    assertThat(node.wal.isFull()).isFalse();
    assertThat(node.wal.isBackpressured()).isFalse();
    assertThat(node.readCovered(log, 0)).hasSize(40);
    assertThat(node.failures).isEmpty();
  }

  @Test
  void reportsFullBeforeSpaceRunsOut() {
    node.disk.setFreeBytes(node.config.minFreeBytes() + 50_000);
    for (int offset = 0; !node.wal.isFull(); offset++) {
      node.openLog(1).append(offset, TestBatches.create(1, 1, 1000, offset));
      node.runUntilIdle();
    }

    assertThat(node.disk.getFreeBytes()).isGreaterThan(node.config.minFreeBytes() / 2);
  }

  @Test
  void freesFullDiskByRetention() {
    PartitionLog log = node.openLog(1);
    for (int offset = 0; offset < 600; offset++) {
      log.append(offset, TestBatches.create(1, 1, 1000, offset));
      node.runUntilIdle();
    }
    node.disk.setFreeBytes(0);
    log.deleteBefore(590);
    node.runUntilIdle();
    assertThat(node.wal.isFull()).isTrue();

    for (int i = 0; i < 2; i++) {
      node.storage.runMaintenance();
      node.runUntilIdle();
    }
    assertThat(node.wal.isFull()).isFalse();
    assertThat(node.readCovered(log, 590)).hasSize(10);
  }

  @Test
  void closesAndRestartsOnFullDisk() throws IOException {
    node.wal.saveHardState(1, 4, null);
    node.flush();
    node.disk.setFreeBytes(0);
    node.awaitCompletion(node.storage::close);

    assertThat(node.open().groups().get(1L).term()).isEqualTo(4);
    assertThat(node.wal.isFull()).isTrue();
  }

  @Test
  void restartsRepeatedlyWhileAnotherFileTakesAllFreedSpace() throws IOException {
    for (int restartCount = 0; restartCount < 5; restartCount++) {
      node.disk.setFreeBytes(0);
      node.awaitCompletion(node.storage::close);
      node.open();
    }
    assertThat(node.failures).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repairsALostFileAtAStartWithoutAFreeByte(boolean isCheckpointLost) throws IOException {
    node.openLog(1).append(0, TestBatches.create(1, 1, 100_000, 0));
    node.wal.saveHardState(1, 4, null);
    node.awaitCompletion(node.storage::close);
    for (String path : node.disk.getPaths("segments/")) {
      node.disk.delete(path);
    }
    if (isCheckpointLost) {
      node.disk.delete("checkpoint");
    }
    node.disk.setFreeBytes(0);

    assertThat(node.open().damaged()).isEqualTo(isCheckpointLost);

    assertThat(node.openLog(1).isCovered(0)).isFalse();
    assertThat(node.failures).isEmpty();
  }

  @Test
  void smallFileIsReplacedRepeatedlyWhileSegmentWritesWaitForSpace() throws IOException {
    SmallFileStore files = node.storage.getSmallFiles();
    node.disk.setFreeBytes(0);
    node.openLog(1).append(0, TestBatches.create(1, 1, 100_000, 0));
    node.openLog(1).syncBatches();
    for (byte value = 0; value < 50; value++) {
      byte[] content = {value};
      node.awaitCompletion(onDurable -> files.write("value", content, onDurable));
      assertThat(files.read("value")).isEqualTo(content);
      node.disk.setFreeBytes(0);
    }
    assertThat(node.wal.isFull()).isTrue();
  }

  @Test
  void smallFileIsReplacedRepeatedlyWithoutAFreeInode() throws IOException {
    SmallFileStore files = node.storage.getSmallFiles();
    for (byte value = 0; value < 10; value++) {
      node.disk.exhaustInodes();
      byte[] content = {value};
      node.awaitCompletion(onDurable -> files.write("value", content, onDurable));
      assertThat(files.read("value")).isEqualTo(content);
    }
  }

  @Test
  void refusesACheckpointThatWasRestoredBesideTheWalOfALaterBoot() throws IOException {
    node.awaitCompletion(node.storage::close);
    long backupBytes;
    try (DiskFile checkpoint = node.disk.open("checkpoint", Disk.Mode.READ)) {
      backupBytes = checkpoint.getSize();
    }
    DiskIdentity identity = DataDirectory.readIdentity(node.disk);
    node.open();
    node.wal.saveHardState(1, 4, null);
    node.flush();
    node.awaitCompletion(node.storage::close);
    try (DiskFile checkpoint = node.disk.open("checkpoint", Disk.Mode.WRITE)) {
      checkpoint.truncate(backupBytes);
    }

    assertThatThrownBy(node::open).hasMessageContaining("empty the directory and restore it again");
    assertThat(DataDirectory.readIdentity(node.disk)).isEqualTo(identity);
  }

  @Test
  void refusesSecondUserOfDirectory() {
    assertThatThrownBy(node::open).hasMessageContaining("in use");
  }

  private static Entry createEntry(long index, byte[] payload) {
    return new Entry(index, 1, Entry.Type.COMMAND, null, payload);
  }
}

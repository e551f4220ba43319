package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Three loops share one WAL, one checkpoint file and the memory limits. Group i is on loop i. */
class SeveralLoopsTest {
  private static final int INTERVAL_BYTES = 1 << 20;
  private static final int WRITE_BUFFER_BYTES = 1 << 18;
  private static final int TAIL_CACHE_BYTES = 1 << 18;

  private final TestNode node = new TestNode(1);
  private final Map<Long, List<Entry>> unappliedEntries = new TreeMap<>();
  private byte[] snapshot = new byte[0];
  private long fillerIndex;
  private int captureCount;

  @BeforeEach
  void openStorage() throws IOException {
    node.config =
        new StorageConfig(
            64 << 10, INTERVAL_BYTES, 1 << 20, 1024, TAIL_CACHE_BYTES, WRITE_BUFFER_BYTES, 1 << 18);
    node.loopCount = 3;
    node.open(this::captureGroup);
  }

  @Test
  void reportsDurabilityInEachLoopsOwnSequences() {
    long firstSequence = appendEntry(1);
    appendEntry(2);
    appendEntry(2);
    node.getWal(2).flush();
    node.runUntilIdle();
    assertThat(node.getWal(1).getDurablePosition()).isLessThan(firstSequence);
    assertThat(node.getLoop(2).durableSequence).isEqualTo(2);

    node.getWal(1).flush();
    node.runUntilIdle();
    assertThat(node.getLoop(1).durableSequence).isEqualTo(firstSequence).isOne();
    assertThat(node.durablePosition).isEqualTo(3);
  }

  @Test
  void recordOfLoopZeroIsDurableWithTheLaterEntryOfAnotherLoop() throws IOException {
    node.wal.putNodeValue("peer", new byte[] {7});
    node.getLoop(0).isPaused = true;
    appendEntry(1);
    node.getWal(1).flush();
    node.runUntilIdle();

    Recovery recovery = node.restartAfterPowerLoss();
    assertThat(recovery.groups().get(1L).entries()).hasSize(1);
    assertThat(recovery.nodeValues().get("peer")).containsExactly(7);
  }

  @Test
  void loopZeroKnowsTheDurablePositionBeforeItIsNotified() {
    node.getLoop(0).isPaused = true;
    for (int writeCount = 0; writeCount < 3; writeCount++) {
      appendEntry(1);
      node.getWal(1).flush();
    }
    node.runUntilIdle();

    assertThat(node.getLoop(1).durableSequence).isEqualTo(3);
    assertThat(node.wal.getDurablePosition()).isEqualTo(3);
  }

  @Test
  void loopZeroCapturesFewGroupsAtATimeWhileOtherLoopsOwnMost() {
    IntStream.rangeClosed(1, 15).forEach(index -> appendEntry(3 * index));
    IntStream.rangeClosed(1, 100).forEach(index -> appendEntry(3 * index + 1));
    node.getWal(1).flush();
    node.isBackgroundHeld = true;

    node.storage.getLoopStorage(0).checkpoint(() -> {});
    node.runUntilIdle();

    assertThat(captureCount).isEqualTo(6);
  }

  @Test
  void checkpointKeepsTheRecordsOfALoopWhoseSliceIsUncommitted() throws IOException {
    writeFiller(2, 0.01);
    appendEntry(1);
    node.isBackgroundHeld = true;
    node.storage.getLoopStorage(1).checkpoint(() -> {});
    node.runUntilIdle();
    node.isBackgroundHeld = false;
    writeFiller(2, 1.5);
    checkpointLoops(0, 2);

    assertThat(node.restartAfterPowerLoss().groups().get(1L).entries()).hasSize(1);
  }

  @Test
  void checkpointKeepsTheRecordsOfALoopWhoseSliceFoundTheDiskFull() throws IOException {
    appendEntry(1);
    writeFiller(2, 0.2);
    snapshot = new byte[100_000];
    node.disk.setFreeBytes(50_000);
    node.storage.getLoopStorage(1).checkpoint(() -> {});
    node.runUntilIdle();
    assertThat(node.getWal(2).isFull()).isTrue();

    snapshot = new byte[0];
    node.disk.setFreeBytes(Long.MAX_VALUE);
    checkpointLoops(0, 2);
    node.disk.killProcess();

    Recovery recovery = node.open();
    assertThat(recovery.damaged()).isFalse();
    assertThat(recovery.groups().get(1L).entries()).hasSize(1);
  }

  @Test
  void replaysNoRecordOverTheCheckpointThatIncludesIt() throws IOException {
    node.getWal(1).saveSnapshot(1, 0, 0, new byte[] {1});
    snapshot = new byte[] {2};
    checkpointLoops(1);
    node.getWal(1).flush();
    node.runUntilIdle();

    assertThat(node.restartAfterPowerLoss().groups().get(1L).snapshot()).containsExactly(2);
  }

  @Test
  void checkpointIncludesARecordThatIsQueuedWhileItsCaptureWaits() throws IOException {
    node.storage.getLoopStorage(1).checkpoint(() -> {});
    node.getWal(1).saveSnapshot(1, 0, 0, new byte[] {1});
    snapshot = new byte[] {2};
    node.runUntilIdle();
    node.getWal(1).flush();
    node.runUntilIdle();

    assertThat(node.restartAfterPowerLoss().groups().get(1L).snapshot()).containsExactly(2);
  }

  @Test
  void idleLoopsDoNotRetainTheWal() throws IOException {
    appendEntry(1);
    node.getWal(1).putNodeValue("key", new byte[] {1});
    node.getWal(1).flush();
    for (int stepCount = 0; stepCount < 60; stepCount++) {
      writeFiller(2, 0.05);
      assertThat(node.wal.getPressure()).isZero();
    }
    assertThat(node.storage.getStats().checkpointCount()).isGreaterThanOrEqualTo(2);

    Recovery recovery = node.restartAfterPowerLoss();
    assertThat(node.storage.getStats().walRetainedBytes()).isLessThan(INTERVAL_BYTES * 5 / 4);
    assertThat(recovery.groups().get(1L).entries()).hasSize(1);
    assertThat(recovery.nodeValues().get("key")).containsExactly(1);
  }

  @Test
  void stuckLoopHoldsBackTheOthersUntilItResumes() {
    node.getLoop(1).isPaused = true;
    writeFiller(2, 2.1);
    assertThat(node.getWal(2).isBackpressured()).isTrue();

    node.getLoop(1).isPaused = false;
    node.runUntilIdle();
    assertThat(node.getWal(2).getPressure()).isZero();
  }

  @Test
  void recoveredExtentFileStaysUntilAllItsOwnersHaveMerged() throws IOException {
    node.loopCount = 1;
    node.restartAfterPowerLoss();
    byte[] batch = TestBatches.create(1, 1, 100, 1);
    for (long groupId = 0; groupId < 2; groupId++) {
      node.openLog(groupId).append(0, batch);
    }
    node.awaitCompletion(node.storage::close);
    node.loopCount = 2;
    node.restartAfterPowerLoss();
    long extentBytes = node.storage.getStats().extentBytes();

    node.storage.runMaintenance();
    node.runUntilIdle();
    assertThat(node.storage.getStats().extentBytes()).isEqualTo(extentBytes / 2).isPositive();
    assertThat(node.disk.getPaths("extents/")).hasSize(1);
    node.assertContent(node.openLog(1), List.of(new StoredBatch(0, batch)));

    node.runMaintenance();
    assertThat(node.disk.getPaths("extents/")).isEmpty();
    node.assertContent(node.openLog(1), List.of(new StoredBatch(0, batch)));
  }

  @Test
  void oneLoopUsesTheWholeWriteBufferUntilAnotherNeedsItsShare() {
    appendBatches(1, WRITE_BUFFER_BYTES * 2 / 5);
    assertThat(node.storage.getStats().segmentWrittenBytes()).isZero();

    node.runMaintenance();
    appendBatches(2, WRITE_BUFFER_BYTES * 2 / 5);
    node.runMaintenance();
    assertThat(node.storage.getStats().segmentUnwrittenBytes())
        .isLessThanOrEqualTo(WRITE_BUFFER_BYTES / 2);
  }

  @Test
  void oneLoopUsesTheWholeTailCacheUntilAnotherNeedsItsShare() {
    appendBatches(1, 2 * TAIL_CACHE_BYTES);
    assertThat(node.storage.getStats().tailCacheBytes()).isGreaterThan(TAIL_CACHE_BYTES * 9 / 10);

    node.runMaintenance();
    appendBatches(2, 2 * TAIL_CACHE_BYTES);
    node.runMaintenance();
    assertThat(node.storage.getStats().tailCacheBytes())
        .isBetween(TAIL_CACHE_BYTES * 9L / 10, (long) TAIL_CACHE_BYTES);
  }

  @Test
  void failedWriteStopsEveryLoop() {
    appendEntry(2);
    node.disk.failNextSync();
    node.getWal(2).flush();
    node.runUntilIdle();
    appendEntry(1);
    node.getWal(1).flush();
    node.runUntilIdle();

    assertThat(List.of(node.failures, node.getLoop(1).failures, node.getLoop(2).failures))
        .allSatisfy(failures -> assertThat(failures).hasSize(1));
    assertThat(node.wal.getDurablePosition()).isZero();
    node.awaitCompletion(node.storage::close);
  }

  @Test
  void refusesTheGroupOfAnotherLoop() {
    assertThatThrownBy(() -> node.getWal(1).saveCommitHint(2, 0))
        .hasMessage("Loop 1 does not own group 2");
    assertThatThrownBy(() -> node.storage.getSegments().openLog(2))
        .hasMessage("Loop 0 does not own group 2");
  }

  private GroupState captureGroup(long groupId) {
    captureCount++;
    List<Entry> entries = unappliedEntries.getOrDefault(groupId, List.of());
    long appliedIndex = groupId < node.loopCount ? 0 : fillerIndex;
    return new GroupState(1, null, appliedIndex, snapshot, List.copyOf(entries), appliedIndex);
  }

  private long appendEntry(int groupId) {
    List<Entry> entries = unappliedEntries.computeIfAbsent((long) groupId, id -> new ArrayList<>());
    entries.add(new Entry(entries.size() + 1, 1, Entry.Type.COMMAND, null, new byte[10]));
    return node.getWal(groupId % node.loopCount).appendEntry(groupId, entries.getLast());
  }

  /** Grows the WAL with applied entries of another group of the loop. */
  private void writeFiller(int loopIndex, double intervals) {
    long endBytes = node.storage.getStats().walWrittenBytes() + (long) (intervals * INTERVAL_BYTES);
    while (node.storage.getStats().walWrittenBytes() < endBytes) {
      Entry entry = new Entry(++fillerIndex, 1, Entry.Type.COMMAND, null, new byte[7000]);
      node.getWal(loopIndex).appendEntry(loopIndex + node.loopCount, entry);
      node.getWal(loopIndex).flush();
      node.runUntilIdle();
    }
  }

  private void appendBatches(long groupId, int byteCount) {
    for (int offset = 0; offset < byteCount / 1000; offset++) {
      node.openLog(groupId).append(offset, TestBatches.create(1, 1, 900, offset));
    }
    node.runUntilIdle();
  }

  private void checkpointLoops(int... loopIndexes) {
    for (int loopIndex : loopIndexes) {
      node.awaitCompletion(node.storage.getLoopStorage(loopIndex)::checkpoint);
    }
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.StorageConfig;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints are spread over the growth of the WAL, and push back one slice at a time. */
class CheckpointPacingTest {
  private static final int GROUP_COUNT = 200;
  private static final int SLICE_GROUP_COUNT = 20;
  private static final int INTERVAL_BYTES = 1 << 20;

  private final TestNode node = new TestNode(1);
  private byte[] snapshot = new byte[0];
  private List<Entry> entries = List.of();
  private long term;
  private int captureCount;

  @BeforeEach
  void openStorage() throws IOException {
    node.config = new StorageConfig(64 << 10, INTERVAL_BYTES, 8192, 1024, 1 << 30, 16384, 1 << 18);
    node.open(groupId -> {
      captureCount++;
      return new GroupState(term, null, 0, snapshot, entries, 0);
    });
  }

  @Test
  void capturesEachGroupOncePerIntervalAndRetainsOneInterval() {
    while (getWrittenIntervals() < 5) {
      int previousCount = captureCount;
      writeAllGroups();
      assertThat(captureCount - previousCount).isLessThanOrEqualTo(SLICE_GROUP_COUNT);
      assertThat(getRetainedIntervals()).isLessThanOrEqualTo(1);
      assertThat(node.wal.getPressure()).isZero();
    }
    assertThat(captureCount).isBetween(4 * GROUP_COUNT, 6 * GROUP_COUNT);
  }

  @Test
  void capturesLargeSnapshotsLessOften() {
    snapshot = new byte[INTERVAL_BYTES / 2 / GROUP_COUNT];
    while (getWrittenIntervals() < 20) {
      writeAllGroups();
      assertThat(node.wal.getPressure()).isZero();
    }
    assertThat(captureCount).isLessThanOrEqualTo(6 * GROUP_COUNT);
  }

  /** Large unapplied entries make slices of fewer groups. */
  @ParameterizedTest
  @ValueSource(ints = {0, INTERVAL_BYTES / 100})
  void raisesPressureGraduallyAndAdmitsWritesAfterEachSlice(int entryBytes) {
    entries = List.of(new Entry(1, 1, Entry.Type.COMMAND, null, new byte[entryBytes]));
    node.isBackgroundHeld = true;
    while (!node.wal.isBackpressured()) {
      double previousPressure = node.wal.getPressure();
      writeAllGroups();
      assertThat(node.wal.getPressure() - previousPressure).isBetween(0.0, 0.02);
    }
    assertThat(node.wal.getPressure()).isOne();

    for (int sliceCount = 0; sliceCount < 30; sliceCount++) {
      int previousCount = captureCount;
      while (node.wal.isBackpressured()) {
        node.runHeldTask();
      }
      assertThat(captureCount - previousCount).isLessThanOrEqualTo(SLICE_GROUP_COUNT);
      while (!node.wal.isBackpressured()) {
        writeAllGroups();
      }
      assertThat(getRetainedIntervals()).isLessThan(2.7);
    }
  }

  @Test
  void keepsUpWhenEachSliceTakesLongerThanItsShare() {
    node.isBackgroundHeld = true;
    for (double intervals = 0.25; intervals < 6; intervals += 0.25) {
      while (getWrittenIntervals() < intervals) {
        writeAllGroups();
      }
      assertThat(node.wal.getPressure()).isLessThan(1);
      node.runHeldTask();
    }
  }

  @Test
  void laterSliceDoesNotReleaseTheRecordsOfOneThatWaitsForSegments() throws IOException {
    node.isBackgroundHeld = true;
    node.wal.saveHardState(GROUP_COUNT, 1, null);
    node.openLog(GROUP_COUNT).append(0, TestBatches.create(1, 1, 100, 1));
    // This sync runs first, so that the first slice's is not yet queued.
    node.openLog(GROUP_COUNT + 1).backfill(0, 1, List.of(), () -> {});
    while (captureCount <= SLICE_GROUP_COUNT) {
      assertThat(getWrittenIntervals()).isLessThan(1);
      writeAllGroups();
    }
    while (node.storage.getStats().checkpointCount() == 0) {
      node.runHeldTask();
    }

    assertThat(node.restartAfterPowerLoss().groups()).containsKey((long) GROUP_COUNT);
  }

  @Test
  void releasesWalOfAnIdleNode() {
    for (int periodCount = 0; periodCount < 2; periodCount++) {
      writeAllGroups();
      node.nowNanos += TimeUnit.MINUTES.toNanos(5);
      node.storage.runMaintenance();
      node.runUntilIdle();
      assertThat(getRetainedIntervals()).isZero();
    }
  }

  @Test
  void doesNotDelayARequestedCheckpoint() {
    writeAllGroups();
    node.awaitCompletion(node.storage::checkpoint);
    assertThat(getRetainedIntervals()).isZero();
  }

  @Test
  void powerLossBetweenSlicesLosesNoGroup() throws IOException {
    while (getWrittenIntervals() < 1.5) {
      writeAllGroups();
    }
    assertThat(node.restartAfterPowerLoss().groups().values())
        .hasSize(GROUP_COUNT)
        .allMatch(group -> group.term() == term);
  }

  @Test
  void commitsNoCaptureBeforeItsWalRecordsAreDurable() throws IOException {
    writeAllGroups();
    node.isWalHeld = true;
    writeAllGroups();
    node.storage.checkpoint(() -> {});
    node.runUntilIdle();
    assertThat(captureCount).isPositive();

    Recovery recovery = node.restartAfterPowerLoss();

    assertThat(recovery.damaged()).isFalse();
    assertThat(recovery.groups().values()).allMatch(group -> group.term() == 1);
  }

  private void writeAllGroups() {
    term++;
    for (long groupId = 0; groupId < GROUP_COUNT; groupId++) {
      node.wal.saveHardState(groupId, term, null);
    }
    node.flush();
  }

  private double getWrittenIntervals() {
    return (double) node.storage.getStats().walWrittenBytes() / INTERVAL_BYTES;
  }

  private double getRetainedIntervals() {
    return (double) node.storage.getStats().walRetainedBytes() / INTERVAL_BYTES;
  }
}

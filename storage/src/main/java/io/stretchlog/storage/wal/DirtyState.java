package io.stretchlog.storage.wal;

import io.stretchlog.storage.api.CheckpointSource;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.disk.LoopTotal;
import java.util.ArrayDeque;
import java.util.function.Supplier;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The groups of one loop that have WAL records newer than their checkpoint. */
final class DirtyState {
  /** In the order of each group's first such record. */
  private final ArrayDeque<DirtyGroup> dirtyGroups = new ArrayDeque<>();

  private final LongHashSet dirtyGroupIds = new LongHashSet();
  private final LongHashSet deletedGroupIds = new LongHashSet();
  private final Long2LongHashMap lastSnapshotBytes = new Long2LongHashMap(Long.MIN_VALUE);
  private final Long2ObjectHashMap<GroupState> recoveredStates = new Long2ObjectHashMap<>();
  private final IoContext io;
  private final LoopTotal nodeGroupCount;
  private final LoopTotal nodeSnapshotBytes;
  private final LoopTotal.Part groupCount;
  private final LoopTotal.Part snapshotBytes;

  /** Recovery of the group needs the WAL from {@code mark}. */
  private record DirtyGroup(long groupId, WalMark mark) {}

  /** A group's state at a capture; null if it is deleted. */
  record Capture(long groupId, @Nullable GroupState state) {}

  DirtyState(IoContext io, LoopTotal nodeGroupCount, LoopTotal nodeSnapshotBytes) {
    this.io = io;
    this.nodeGroupCount = nodeGroupCount;
    this.nodeSnapshotBytes = nodeSnapshotBytes;
    groupCount = nodeGroupCount.createPart(io.loopIndex());
    snapshotBytes = nodeSnapshotBytes.createPart(io.loopIndex());
  }

  /** Keeps the replayed {@code state}, null if deleted, in case the group is never opened. */
  void markRecovered(long groupId, @Nullable GroupState state, WalMark replayStart) {
    markWritten(groupId, () -> replayStart);
    if (state == null) {
      markDeleted(groupId);
    } else {
      recoveredStates.put(groupId, state);
    }
  }

  /** {@code endMark} supplies a point before the record that is being written. */
  void markWritten(long groupId, Supplier<WalMark> endMark) {
    if (dirtyGroupIds.add(groupId)) {
      io.requireOwnedGroup(groupId);
      groupCount.addValue(1);
      dirtyGroups.add(new DirtyGroup(groupId, endMark.get()));
    }
    if (!deletedGroupIds.isEmpty() || !recoveredStates.isEmpty()) {
      deletedGroupIds.remove(groupId);
      recoveredStates.remove(groupId);
    }
  }

  /** Declares that the record of the last {@link #markWritten} deletes the group. */
  void markDeleted(long groupId) {
    deletedGroupIds.add(groupId);
  }

  int getGroupCount() {
    return dirtyGroups.size();
  }

  /** Returns the number of dirty groups of all loops. */
  long getNodeGroupCount() {
    return nodeGroupCount.getSum();
  }

  /** Returns the size that the snapshots of the loop's groups had at their last capture. */
  long getSnapshotBytes() {
    return snapshotBytes.getValue();
  }

  /** As {@link #getSnapshotBytes}, for all loops. Thread-safe. */
  long getNodeSnapshotBytes() {
    return nodeSnapshotBytes.getSum();
  }

  /** Returns the point from which the dirty groups need the WAL, or null if there are none. */
  @Nullable WalMark findOldestMark() {
    return dirtyGroups.isEmpty() ? null : dirtyGroups.element().mark();
  }

  /** Marks the group with the oldest record clean, and returns its state. */
  Capture captureOldest(CheckpointSource source) {
    long groupId = dirtyGroups.remove().groupId();
    dirtyGroupIds.remove(groupId);
    groupCount.addValue(-1);
    long previousBytes = Math.max(0, lastSnapshotBytes.remove(groupId));
    if (deletedGroupIds.remove(groupId)) {
      snapshotBytes.addValue(-previousBytes);
      return new Capture(groupId, null);
    }
    GroupState recovered = recoveredStates.remove(groupId);
    GroupState captured = source.capture(groupId);
    GroupState state = captured != null ? captured : recovered;
    if (state == null) {
      throw new IllegalStateException(
          "Group " + groupId + " has new WAL records, but the checkpoint source returned null");
    }
    lastSnapshotBytes.put(groupId, state.snapshot().length);
    snapshotBytes.addValue(state.snapshot().length - previousBytes);
    return new Capture(groupId, state);
  }
}

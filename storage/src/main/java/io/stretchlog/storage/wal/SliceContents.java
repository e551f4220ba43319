package io.stretchlog.storage.wal;

import com.google.protobuf.ByteString;
import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.wal.DirtyState.Capture;
import io.stretchlog.storage.wal.WalQueue.NodeValueCapture;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.agrona.collections.LongArrayList;

/**
 * The state that one checkpoint slice has captured. The loop runs other tasks between the steps of
 * a capture, so each group has the WAL position of its own step.
 */
final class SliceContents {
  private final int maxGroupCount;
  private final long maxSnapshotBytes;
  private final long maxEntryBytes;
  private final List<Capture> captures = new ArrayList<>();

  /** By index of {@link #captures}: the last WAL position that the capture includes. */
  private final LongArrayList positions = new LongArrayList();

  private final SortedMap<String, ByteString> nodeValues = new TreeMap<>();
  private long snapshotBytes;
  private long entryBytes;

  SliceContents(int maxGroupCount, long maxSnapshotBytes, long maxEntryBytes) {
    this.maxGroupCount = maxGroupCount;
    this.maxSnapshotBytes = maxSnapshotBytes;
    this.maxEntryBytes = maxEntryBytes;
  }

  boolean isFull() {
    return captures.size() >= maxGroupCount
        || snapshotBytes >= maxSnapshotBytes
        || entryBytes > maxEntryBytes;
  }

  void addGroup(Capture capture) {
    captures.add(capture);
    GroupState state = capture.state();
    if (state != null) {
      snapshotBytes += state.snapshot().length;
      for (Entry entry : state.entries()) {
        entryBytes += entry.payload().length;
      }
    }
  }

  /** Must be called in the same task as the step's {@link #addGroup} calls. */
  void endStep(NodeValueCapture capture) {
    nodeValues.putAll(capture.values());
    while (positions.size() < captures.size()) {
      positions.addLong(capture.end().position());
    }
  }

  long getSnapshotBytes() {
    return snapshotBytes;
  }

  List<Long> listGroupIds() {
    return captures.stream().map(Capture::groupId).toList();
  }

  List<Mutation> encodeMutations() {
    List<Mutation> mutations = new ArrayList<>();
    nodeValues.forEach((key, value) -> mutations.add(CheckpointKey.NODE_VALUE.put(key, value)));
    for (int index = 0; index < captures.size(); index++) {
      long groupId = captures.get(index).groupId();
      GroupState state = captures.get(index).state();
      mutations.add(
          state == null
              ? CheckpointKey.GROUP.delete(groupId)
              : RecordCodec.encodeGroup(groupId, state, positions.getLong(index)));
    }
    return mutations;
  }
}

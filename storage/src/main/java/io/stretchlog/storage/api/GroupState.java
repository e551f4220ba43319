package io.stretchlog.storage.api;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable state of one Raft group, as a checkpoint captures it and as recovery returns it.
 *
 * @param snapshotIndex the last index that {@code snapshot} includes; in a capture, the applied
 *     index
 * @param snapshot opaque bytes; empty if the group has neither a checkpoint nor a saved snapshot
 * @param entries consecutive entries from {@code snapshotIndex + 1}
 * @param commitHint an index known to be committed; after recovery it is between {@code
 *     snapshotIndex} and the last index
 * @param supersededStates earlier states that snapshots have replaced, oldest first. Their entries
 *     are committed and must be applied again, because the segments may lack their batches.
 */
public record GroupState(
    long term,
    @Nullable ReplicaId vote,
    long snapshotIndex,
    byte[] snapshot,
    List<Entry> entries,
    long commitHint,
    List<GroupState> supersededStates) {
  /** Creates a state without superseded ones, as every capture is. */
  public GroupState(
      long term,
      @Nullable ReplicaId vote,
      long snapshotIndex,
      byte[] snapshot,
      List<Entry> entries,
      long commitHint) {
    this(term, vote, snapshotIndex, snapshot, entries, commitHint, List.of());
  }
}

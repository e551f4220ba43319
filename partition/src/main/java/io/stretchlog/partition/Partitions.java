package io.stretchlog.partition;

import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.IsolationLevel;

/**
 * The partitions as the event loop that owns their local replicas sees them. Only that loop may
 * call it; others use a {@link PartitionClient}.
 */
public interface Partitions extends PartitionClient {
  /**
   * Opens the local replica and its Raft group. See {@code Groups.openGroup} for the parameters.
   */
  void openPartition(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      PartitionSettings settings);

  /** Stops the local replica, if it is open, and deletes its Raft state and its records. */
  void deletePartition(long groupId);

  /** Replaces the settings of the local replica. Does nothing if there is none. */
  void updateSettings(long groupId, PartitionSettings settings);

  boolean hasReplica(long groupId);

  /** Returns the local replica's committed end offset, which may lag, or {@link #UNKNOWN}. */
  long getEndOffset(long groupId);

  /** Returns whether the local replica has caught up with a leader, and still gets its batches. */
  boolean isEndCurrent(long groupId);

  /** Returns the local replica's log start offset, which may lag, or {@link #UNKNOWN}. */
  long getLogStartOffset(long groupId);

  /** Returns the size of the local replica's records, or {@link #UNKNOWN}. */
  long getSizeBytes(long groupId);

  /** As {@link #getSizeBytes}, after compression at rest. */
  long getStoredBytes(long groupId);

  PartitionTransactions getTransactions();

  void read(long groupId, ReadRequest request, Consumer<ReadResult> callback);

  @Override
  default void read(
      long groupId, long offset, int maxBytes, int maxWaitMillis, Consumer<ReadResult> callback) {
    read(
        groupId,
        new ReadRequest(offset, maxBytes, maxWaitMillis, IsolationLevel.READ_UNCOMMITTED),
        callback);
  }

  void listOffset(
      long groupId, long timestamp, IsolationLevel isolation, Consumer<OffsetResult> callback);

  @Override
  default void listOffset(long groupId, long timestamp, Consumer<OffsetResult> callback) {
    listOffset(groupId, timestamp, IsolationLevel.READ_UNCOMMITTED, callback);
  }

  @Override
  default void appendInOrder(Object sender, long groupId, byte[] batch, AppendCallback callback) {
    append(groupId, batch, callback);
  }

  @Override
  default <T> void queryPartition(long groupId, PartitionQuery<T> query, Consumer<T> callback) {
    query.runQuery(this, callback);
  }
}

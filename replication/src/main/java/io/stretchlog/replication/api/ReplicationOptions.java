package io.stretchlog.replication.api;

import io.stretchlog.raft.RaftOptions;

/**
 * Limits and timeouts of a {@code ReplicationHost}.
 *
 * @param holdMillis how long proposals wait for a leader before they fail
 * @param proposalTimeoutMillis how long proposals wait for a leader that has accepted them
 * @param maxPendingProposalBytes node-wide limit of unanswered proposals, and separately of the
 *     uncommitted entries at which leaders refuse proposals
 * @param retainedEntryBytes node-wide memory for applied entries; a follower that is further behind
 *     gets a snapshot
 * @param maxInlineSnapshotBytes a larger snapshot is sent in chunks on the bulk channel
 * @param diskCheckTimeoutMillis how long, after its first session, a starting node waits for
 *     unreachable peers to compare disk positions with
 * @param walStallMillis duration of one WAL write at which the node reports itself unhealthy
 * @param leaderReturnDelayMillis how long a preferred leader must stay connected before it gets
 *     leaderships back; doubles with each recent disconnection
 * @param maxProducerCount node-wide limit of remembered pairs of producer and partition
 */
public record ReplicationOptions(
    RaftOptions raft,
    long holdMillis,
    long proposalTimeoutMillis,
    long maxPendingProposalBytes,
    long retainedEntryBytes,
    int maxInlineSnapshotBytes,
    long diskCheckTimeoutMillis,
    long walStallMillis,
    long leaderReturnDelayMillis,
    long maxProducerCount) {

  /** Retains few entries, so that simulations reach snapshots and gaps after a short outage. */
  public static final ReplicationOptions SIMULATION =
      new ReplicationOptions(
          RaftOptions.DEFAULT,
          2000,
          10_000,
          16 << 20,
          16 << 10,
          16 << 10,
          1500,
          3000,
          2000,
          100_000);

  /** An upper estimate of the heap that one producer takes in one partition. */
  private static final int PRODUCER_STATE_BYTES = 100;

  /** Scales the memory limits to a heap of {@code heapBytes}. */
  public static ReplicationOptions createForHeap(long heapBytes) {
    return new ReplicationOptions(
        RaftOptions.DEFAULT,
        2000,
        10_000,
        heapBytes / 4,
        heapBytes / 8,
        16 << 10,
        1500,
        3000,
        10_000,
        heapBytes / 6 / PRODUCER_STATE_BYTES);
  }
}

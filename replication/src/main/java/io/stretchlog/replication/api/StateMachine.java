package io.stretchlog.replication.api;

import io.stretchlog.storage.api.OffsetRange;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic state of one Raft group. Every method runs on the node's event loop.
 *
 * <p>Forwarded proposals are deduplicated and ordered before they reach {@link #apply}.
 */
public interface StateMachine {
  /**
   * Applies a committed command. The result must be equal on every replica; it is returned to the
   * proposer. {@code command} is shared and must not be modified.
   */
  long apply(long index, byte[] command);

  /** Throws if a peer's {@code command} could not be applied. Must not read or change the state. */
  default void checkCommand(byte[] command) throws IOException {}

  /** Throws if a peer's {@code snapshot} could not be installed. Must not change the state. */
  default void checkSnapshot(byte[] snapshot) throws IOException {}

  /** Serializes the replicated state at the last applied index, for a checkpoint or a peer. */
  byte[] takeSnapshot();

  /**
   * Loads the snapshot of this replica's own last checkpoint. Called before any other method; a new
   * replica has no checkpoint. If a snapshot was installed while the group's partition log had
   * unsynced batches, recovery applies their commands again and then calls this method for that
   * snapshot too.
   */
  void restoreSnapshot(long index, byte[] snapshot);

  /**
   * Replaces the state with the leader's snapshot, skipping the committed entries in {@code
   * (appliedIndex, snapshotIndex]}.
   */
  void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot);

  /**
   * Precedes {@link #installSnapshot} while the disk is full. Returns false to defer the snapshot,
   * which would use up WAL space that no checkpoint can release yet.
   */
  default boolean prepareSnapshotOnFullDisk(byte[] snapshot) {
    return true;
  }

  /**
   * Returns the highest index up to which this replica durably holds all retained data, or {@link
   * Long#MAX_VALUE} if it has no gap. Call {@link Groups#onGapsChanged} when the value changes.
   */
  default long getGapFreeIndex() {
    return Long.MAX_VALUE;
  }

  /** Returns the ascending committed offset ranges that this replica does not hold durably. */
  default List<OffsetRange> getGaps() {
    return List.of();
  }

  /** Declares the records lost that this replica lacks in {@code ranges}, which ends those gaps. */
  default void abandonGaps(List<OffsetRange> ranges, Runnable onDurable) {
    onDurable.run();
  }

  /**
   * Returns whether applying {@code command} makes the stored data grow. Such commands are refused
   * while a disk is full; the others, such as retention, still pass.
   */
  default boolean consumesDiskSpace(byte[] command) {
    return false;
  }

  /**
   * Returns the command that follows the surviving entries of a single-copy recovery, which may
   * have lost their successors, or null for none. It is used from feature level 3.
   */
  default byte @Nullable [] createRecoveryCommand(long randomBits) {
    return null;
  }

  /** {@link Groups#isDetached} has become true, so no command may follow for a long time. */
  default void onDetached() {}

  /**
   * The membership, or whether the replica has caught up, may have changed. It is not called while
   * the replica stays caught up with a leader.
   */
  default void onStatusChanged() {}

  /** This replica leads {@code term} and has applied every entry of earlier terms. */
  default void onLeadershipGained(long term) {}

  /** Follows each {@link #onLeadershipGained}. */
  default void onLeadershipLost() {}
}

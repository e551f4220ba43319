package io.stretchlog.storage.api;

import org.jspecify.annotations.Nullable;

/** Supplies group state to checkpoints. Called on the loop, in a task of its own. */
public interface CheckpointSource {
  /**
   * Returns the state of {@code groupId}, reflecting every WAL call made for it so far, or null for
   * a recovered group that has not been opened. Storage keeps the result, so its list must be a
   * copy.
   */
  @Nullable GroupState capture(long groupId);
}

package io.stretchlog.metadata;

import org.jspecify.annotations.Nullable;

/** A node's current metadata. Used on the core loop. */
public interface MetadataSource {
  /** Returns the newest image that is durable on this node. It may lag behind the controller's. */
  MetadataImage getImage();

  /** Adds a listener for later changes; read the present state with {@link #getImage}. */
  void addListener(MetadataListener listener);

  /**
   * Returns a controller's latest summary, or null without one. Thread-safe; changes call no
   * listener.
   */
  default @Nullable ReplicaSyncState getReplicaSyncState() {
    return null;
  }

  /**
   * Returns whether a controller has answered the last fetch. Thread-safe; changes call no
   * listener.
   */
  default boolean reachesController() {
    return getReplicaSyncState() != null;
  }

  /**
   * Returns whether the broker holds its read lease, so that its image has every acknowledged
   * change of the ACLs, users, quotas and topic settings. Always true below feature level 2.
   * Thread-safe.
   */
  default boolean holdsLease() {
    return true;
  }

  /** Calls {@code listener} within 100 ms of each change of {@link #holdsLease}. */
  default void addLeaseListener(Runnable listener) {}
}

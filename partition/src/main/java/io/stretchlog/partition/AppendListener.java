package io.stretchlog.partition;

/** Observes one partition's local replica. */
@FunctionalInterface
public interface AppendListener {
  /**
   * The end offset advanced, the replica was detached or became a full follower, or it was deleted,
   * after which no call follows. Runs while an entry is applied, so it must be cheap. It may read,
   * and add or remove listeners.
   */
  void onAppend(long groupId);
}

package io.stretchlog.replication.api;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.replication.congestion.CongestionMonitor;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** The Raft groups of a node, over all its loops. Used on the core loop. */
public interface NodeGroups {
  OwnerLoops getLoops();

  /** Returns the groups of one loop, to be used on that loop. Thread-safe. */
  Groups getGroups(int loopIndex);

  /** Returns the health of this node and its peers, which decides where the leaders are. */
  NodeHealth getHealth();

  /** Returns the measurements by which producers and backfill are paced. */
  CongestionMonitor getCongestionMonitor();

  /**
   * Reports that every group is open that metadata newer than this process assigns to the node. A
   * group that is opened later cannot have had state that a restore of the directory has lost.
   */
  void onAssignedGroupsOpened();

  /** Lets the sessions outlast the groups. Otherwise they end, so that the peers elect at once. */
  void keepSessionsAfterStop();

  /** Returns whether the data directory is a copy whose replicas have not all caught up yet. */
  boolean isUnverifiedCopy();

  /** Returns the number of groups that name this node as their leader. */
  int getLedGroupCount();

  /** Evaluates {@code query} on every loop. See {@link OwnerLoops#queryAll}. */
  default <T> void queryGroups(Function<Groups, T> query, Consumer<List<T>> callback) {
    getLoops()
        .<T>queryAll(
            (loopIndex, onAnswer) -> onAnswer.accept(query.apply(getGroups(loopIndex))), callback);
  }
}

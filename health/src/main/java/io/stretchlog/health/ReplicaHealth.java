package io.stretchlog.health;

/** The judgements by which the replicas of one loop choose leaders and paths. */
public interface ReplicaHealth {
  /** Returns the status of any node, this one included. Cheap enough to call per request. */
  NodeStatus getStatus(int nodeId);

  /** Returns whether this disk is slow or full, so that others store an entry much sooner. */
  boolean hasImpairedDisk();

  /** Returns whether the link to {@code nodeId} is cut or slow while the third region's is not. */
  boolean hasLinkFault(int nodeId);

  /** Returns whether a probe to {@code nodeId} has recently queued for longer than writes do. */
  boolean isCongested(int nodeId);

  /** Returns the queues that load has built on this node's connections. */
  LinkLoad getLinkLoad();

  /** Returns whether {@link #hasLinkFault} holds for any peer. */
  boolean hasAnyLinkFault();

  /** Returns whether any node is impaired, but can still lead because it has a session. */
  boolean hasImpairedNode();

  /**
   * Returns false if this node should win an election only if no other voter can. While it
   * backfills, it replaces a leader that is gone, but not one that is only impaired.
   */
  boolean shouldCampaign();

  /** Returns whether a peer suspects a node, or the link to it. */
  boolean isSuspectedBy(int observerNodeId, int suspectNodeId);

  boolean hasDrainingRemotePeer();

  boolean isBackfilling();
}

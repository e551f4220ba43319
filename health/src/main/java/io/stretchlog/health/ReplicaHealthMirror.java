package io.stretchlog.health;

/** The {@link ReplicaHealth} of a replica loop: the last snapshot that it has received. */
public final class ReplicaHealthMirror implements ReplicaHealth {
  private ReplicaHealth snapshot;

  /** See {@link NodeHealth#takeSnapshot}. */
  public ReplicaHealthMirror(ReplicaHealth snapshot) {
    this.snapshot = snapshot;
  }

  public void setSnapshot(ReplicaHealth newSnapshot) {
    snapshot = newSnapshot;
  }

  @Override
  public NodeStatus getStatus(int nodeId) {
    return snapshot.getStatus(nodeId);
  }

  @Override
  public boolean hasImpairedDisk() {
    return snapshot.hasImpairedDisk();
  }

  @Override
  public boolean hasLinkFault(int nodeId) {
    return snapshot.hasLinkFault(nodeId);
  }

  @Override
  public boolean isCongested(int nodeId) {
    return snapshot.isCongested(nodeId);
  }

  @Override
  public LinkLoad getLinkLoad() {
    return snapshot.getLinkLoad();
  }

  @Override
  public boolean hasAnyLinkFault() {
    return snapshot.hasAnyLinkFault();
  }

  @Override
  public boolean hasImpairedNode() {
    return snapshot.hasImpairedNode();
  }

  @Override
  public boolean shouldCampaign() {
    return snapshot.shouldCampaign();
  }

  @Override
  public boolean isSuspectedBy(int observerNodeId, int suspectNodeId) {
    return snapshot.isSuspectedBy(observerNodeId, suspectNodeId);
  }

  @Override
  public boolean hasDrainingRemotePeer() {
    return snapshot.hasDrainingRemotePeer();
  }

  @Override
  public boolean isBackfilling() {
    return snapshot.isBackfilling();
  }
}

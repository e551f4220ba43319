package io.stretchlog.replication;

import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNode;
import io.stretchlog.transport.Transport;

/** One run of a simulated process of a {@link TestCluster}. */
public record TestNode(
    int nodeId, String region, SimulatedNode process, Storage storage, ReplicationHost host) {

  public SimulatedLoop loop() {
    return process.getLoop();
  }

  public Transport transport() {
    return process.getTransport();
  }

  /** Returns the identity of this node's replicas of generation 0. */
  public ReplicaId getReplicaId() {
    return new ReplicaId(nodeId, storage.getIdentity().diskId(), region, 0);
  }
}

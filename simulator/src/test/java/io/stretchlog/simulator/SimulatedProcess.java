package io.stretchlog.simulator;

import io.stretchlog.agent.StopControl;
import io.stretchlog.broker.BrokerNode;
import io.stretchlog.broker.ClientServices;
import io.stretchlog.controller.ControllerNode;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNode;

/**
 * One run of a broker or controller of a {@link SimulatedCluster}; exactly one of the two is
 * non-null. {@code clientServices} is null unless the process runs the Kafka layer.
 */
public record SimulatedProcess(
    SimulatedNode node,
    Storage storage,
    BrokerNode broker,
    ControllerNode controller,
    ClientServices clientServices) {
  int nodeId() {
    return node.getAddress().nodeId();
  }

  String region() {
    return node.getAddress().region();
  }

  public NodeInfo getIdentity() {
    return node.getTransport().getLocalNode();
  }

  public ReplicationHost getGroups() {
    return broker != null ? broker.getGroups() : controller.getGroups();
  }

  public MetadataImage getImage() {
    return (broker != null ? broker.getAgent().getMetadata() : controller.getMetadata()).getImage();
  }

  public SimulatedLoop getLoop() {
    return node.getLoop();
  }

  public PartitionHost getPartitions() {
    return broker.getPartitions();
  }

  /** Returns the log of an open partition replica, or null. */
  public PartitionLog findLog(long groupId) {
    return broker != null && getPartitions().hasReplica(groupId)
        ? storage.getSegments().openLog(groupId)
        : null;
  }

  /** Returns whether the storage lacks committed records of an open partition replica. */
  public boolean hasGaps(long groupId) {
    PartitionLog log = findLog(groupId);
    return log != null && !log.getGaps(getPartitions().getEndOffset(groupId)).isEmpty();
  }

  StopControl getStopControl() {
    return broker != null ? broker.getAgent().getStopControl() : controller.getStopControl();
  }

  /** Drains the node and closes its storage, as on SIGTERM. */
  public void shutDown(Runnable onClosed) {
    execute(() -> {
      if (clientServices != null) {
        clientServices.shutDown(onClosed);
      } else if (broker != null) {
        broker.getAgent().prepareToStop(() -> broker.close(onClosed));
      } else {
        controller.prepareToStop(() -> controller.close(onClosed));
      }
    });
  }

  /** Runs {@code task} on the process's loop, unless the process ends first. */
  public void execute(Runnable task) {
    node.getLoop().execute(task);
  }
}

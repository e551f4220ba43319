package io.stretchlog.simulator;

import io.stretchlog.agent.StopControl;
import io.stretchlog.broker.BrokerNode;
import io.stretchlog.broker.ClientServices;
import io.stretchlog.controller.ControllerNode;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.PartitionStats;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SimulatedLoop;
import io.stretchlog.transport.SimulatedNode;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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

  public ReplicationNode getReplication() {
    return broker != null ? broker.getReplication() : controller.getGroups().getNode();
  }

  private int getLoopIndex(long groupId) {
    return getReplication().getLoops().getTable().getLoopIndex(groupId);
  }

  /** Returns the groups of the loop that owns {@code groupId}. */
  public ReplicationHost getGroups(long groupId) {
    return getReplication().getGroups(getLoopIndex(groupId));
  }

  public SimulatedLoop getOwnerLoop(long groupId) {
    return (SimulatedLoop) getReplication().getLoops().getLoop(getLoopIndex(groupId));
  }

  public LoopStorage getStorage(long groupId) {
    return storage.getLoopStorage(getLoopIndex(groupId));
  }

  /** Returns the core loop and the replica loops. */
  public List<SimulatedLoop> listOwnerLoops() {
    return streamLoopIndexes()
        .map(index -> (SimulatedLoop) getReplication().getLoops().getLoop(index))
        .toList();
  }

  public List<Long> listStoredGroupIds() {
    return streamLoopIndexes()
        .flatMap(index -> getReplication().getGroups(index).listStoredGroupIds().stream())
        .sorted()
        .toList();
  }

  public List<Long> listStoredPartitionIds() {
    return streamLoopIndexes()
        .flatMap(index -> broker.getPartitions(index).listStoredPartitionIds().stream())
        .toList();
  }

  /** Returns the present counters of all loops. */
  public PartitionStats getPartitionStats() {
    return streamLoopIndexes()
        .map(index -> broker.getPartitions(index).getStats())
        .reduce(PartitionStats::add)
        .orElseThrow();
  }

  /** Checkpoints every loop. */
  public void checkpoint(Runnable onComplete) {
    getReplication()
        .getLoops()
        .runOnAll(
            (index, onDurable) -> storage.getLoopStorage(index).checkpoint(onDurable), onComplete);
  }

  private Stream<Integer> streamLoopIndexes() {
    return IntStream.range(0, getReplication().getLoops().getCount()).boxed();
  }

  public MetadataImage getImage() {
    return (broker != null ? broker.getAgent().getMetadata() : controller.getMetadata()).getImage();
  }

  public SimulatedLoop getLoop() {
    return node.getLoop();
  }

  /** Returns the partitions of the loop that owns {@code groupId}. */
  public PartitionHost getPartitions(long groupId) {
    return broker.getPartitions(getLoopIndex(groupId));
  }

  /** Returns the log of an open partition replica, or null. */
  public PartitionLog findLog(long groupId) {
    return broker != null && getPartitions(groupId).hasReplica(groupId)
        ? getStorage(groupId).getSegments().openLog(groupId)
        : null;
  }

  /** Returns whether the storage lacks committed records of an open partition replica. */
  public boolean hasGaps(long groupId) {
    PartitionLog log = findLog(groupId);
    return log != null && !log.getGaps(getPartitions(groupId).getEndOffset(groupId)).isEmpty();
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

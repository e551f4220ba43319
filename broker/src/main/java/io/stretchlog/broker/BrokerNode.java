package io.stretchlog.broker;

import io.stretchlog.agent.AgentConfig;
import io.stretchlog.agent.BrokerAgent;
import io.stretchlog.agent.FeatureLevelTracker;
import io.stretchlog.agent.PartitionReplicaHost;
import io.stretchlog.agent.ReplicaHost;
import io.stretchlog.metadata.Node;
import io.stretchlog.partition.PartitionClient;
import io.stretchlog.partition.PartitionHost;
import io.stretchlog.partition.PartitionNode;
import io.stretchlog.partition.PartitionStats;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.partition.loop.LoopPartitionClient;
import io.stretchlog.partition.loop.PartitionOwner;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.replication.host.ReplicationNode;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.StorageExecutors;
import io.stretchlog.storage.StorageStats;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.TransportStats;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A broker's core: replication, partitions and the agent that drives them from the metadata. It
 * reaches the clock, network and disk only through its arguments, so it also runs under simulation.
 * Create and use it on the core loop; the replica loops must not run until it is constructed.
 */
public final class BrokerNode {
  private final OwnerLoops loops;
  private final ReplicationNode groups;
  private final PartitionNode partitions;
  private final BrokerAgent agent;
  private final MissingRangeLog missingRangeLog = new MissingRangeLog();

  /**
   * Starts the storage and registers the peer services. No group opens before {@link #start}.
   *
   * @param worker runs CPU-bound work off the loop, such as {@link StorageExecutors#read}
   * @param onFatalError must stop the process
   */
  public BrokerNode(
      OwnerLoops loops,
      Transport transport,
      Storage storage,
      Executor worker,
      AgentConfig config,
      ReplicationOptions options,
      BackfillConfig backfillConfig,
      Consumer<Throwable> onFatalError)
      throws IOException {
    this.loops = loops;
    groups =
        new ReplicationNode(
            loops,
            transport,
            Node.Role.BROKER,
            storage,
            new MetadataLocator(),
            options,
            onFatalError);
    partitions =
        new PartitionNode(
            groups,
            transport,
            new MetadataLocator(),
            this::getGeneration,
            this::refreshSettings,
            storage,
            worker,
            backfillConfig,
            options.maxProducerCount());
    agent =
        new BrokerAgent(
            loops.getCoreLoop(),
            transport,
            groups,
            config,
            new BrokerAgent.Environment(
                storage.getSmallFiles(),
                worker,
                onDurable ->
                    loops.runOnAll(
                        (index, onComplete) -> storage.getLoopStorage(index).checkpoint(onComplete),
                        onDurable),
                IntStream.range(0, loops.getCount())
                    .<ReplicaHost>mapToObj(index -> new PartitionReplicaHost(getPartitions(index)))
                    .toList(),
                listStoredGroupIds(),
                message -> onFatalError.accept(new IOException(message))));
    FeatureLevelTracker featureLevel = new FeatureLevelTracker(transport, storage);
    featureLevel.subscribeTo(agent.getMetadata());
    agent.addReportSource(featureLevel::extendReport);
    agent.setObjectCheck(
        groupId -> getPartitions(loops.getTable().getLoopIndex(groupId)).checkObjects(groupId));
    agent.addCounterSource(
        counters -> addCounters(counters, storage.getStats(), transport.getStats()));
  }

  /** Sets the host of the consumer offsets topic. Call it before {@link #start}. */
  public void setOffsetsHost(ReplicaHost host) {
    agent.setOffsetsHost(host);
  }

  /** Opens the replicas of the stored metadata, and contacts the controllers. */
  public void start() {
    agent.start();
  }

  /**
   * Stops at once and closes the storage. For a drain, call {@link BrokerAgent#prepareToStop}
   * first.
   */
  public void close(Runnable onClosed) {
    agent.close();
    groups.close(() -> agent.confirmStop(onClosed));
  }

  public void setBackfillConfig(BackfillConfig config) {
    partitions.setBackfillConfig(config);
  }

  public OwnerLoops getLoops() {
    return loops;
  }

  public ReplicationNode getReplication() {
    return groups;
  }

  /** Returns the groups of the core loop, which include the consumer offsets topic. */
  public ReplicationHost getGroups() {
    return groups.getCoreGroups();
  }

  /** Creates the access to all partitions for {@code loop}. Call it on the core loop. */
  public PartitionClient createPartitionClient(EventLoop loop) {
    PartitionHost coreHost = getPartitions(LoopTable.CORE_LOOP_INDEX);
    if (loops.getCount() == 1 && loop.equals(loops.getCoreLoop())) {
      return coreHost;
    }
    List<PartitionOwner> owners = new ArrayList<>();
    for (int index = 0; index < loops.getCount(); index++) {
      PartitionHost host = getPartitions(index);
      owners.add(
          new PartitionOwner(
              loops.getLoop(index), host, host.getPublishedReplicas(), host::renewReadLease));
    }
    coreHost.getClock().keepRefreshed();
    return new LoopPartitionClient(
        loop,
        owners,
        loops.getTable()::getLoopIndex,
        coreHost.getClock(),
        groups.getHealth()::getLastAbsenceNanos);
  }

  public PartitionNode getPartitionNode() {
    return partitions;
  }

  /** Returns the partitions of one loop, to be used on that loop. Thread-safe. */
  public PartitionHost getPartitions(int loopIndex) {
    return partitions.getHost(loopIndex);
  }

  public BrokerAgent getAgent() {
    return agent;
  }

  private List<Long> listStoredGroupIds() {
    List<Long> groupIds = new ArrayList<>();
    for (int index = 0; index < loops.getCount(); index++) {
      groupIds.addAll(groups.getGroups(index).listStoredGroupIds());
      groupIds.addAll(getPartitions(index).listStoredPartitionIds());
    }
    return groupIds;
  }

  private int getGeneration(long groupId, int nodeId) {
    return agent.getGeneration(groupId, nodeId);
  }

  private void refreshSettings(Consumer<Boolean> callback) {
    agent.refreshSettings(callback);
  }

  private void addCounters(
      Map<String, Long> counters, StorageStats storage, TransportStats transport) {
    PartitionStats partitionStats = partitions.getStats();
    BucketReport.addCounters(counters, partitionStats.remote());
    BackfillStats backfill = partitionStats.backfill();
    counters.put(BrokerAgent.GAP_REPLICA_COUNT, (long) backfill.partitionCount());
    counters.put("backfillMissingRangeCount", (long) backfill.missingRanges().size());
    missingRangeLog.logNewRanges(backfill.missingRanges(), agent.getMetadata().getImage());
    counters.put("backfillRemainingBytes", backfill.remainingBytes());
    counters.put("backfillBytesPerSecond", backfill.bytesPerSecond());
    counters.put("backfillRemainingSeconds", backfill.remainingSeconds());
    counters.put("backfillCopiedBytes", backfill.copiedBytes());
    counters.put("electionWinCount", groups.getStats().getElectionWinCount());
    counters.put("leadershipTransferCount", groups.getStats().getLeadershipTransferCount());
    counters.put(BrokerAgent.IS_OVERLOADED, groups.getHealth().isOverloaded() ? 1L : 0L);
    counters.put("diskFreeBytes", storage.freeBytes());
    counters.put("diskTotalBytes", storage.totalBytes());
    counters.put("diskMinFreeBytes", storage.minFreeBytes());
    counters.put("walWrittenBytes", storage.walWrittenBytes());
    counters.put("crossRegionSentBytes", transport.crossRegionSentBytes());
  }

  private final class MetadataLocator implements GroupLocator {
    @Override
    public List<Integer> getReplicaNodeIds(long groupId) {
      return agent.getReplicaNodeIds(groupId);
    }

    @Override
    public List<Integer> getBrokerNodeIds(String region) {
      return agent.getMetadata().getImage().getBrokers(region).stream()
          .filter(broker -> broker.state() != Node.State.DECOMMISSIONED)
          .map(Node::nodeId)
          .toList();
    }

    @Override
    public boolean isCurrent() {
      return agent.hasCurrentPlacements();
    }

    @Override
    public boolean holdsWriteLease() {
      return agent.holdsWriteLease();
    }

    @Override
    public boolean isAssigned(long groupId) {
      return agent.isAssigned(groupId);
    }

    @Override
    public boolean canConfirmPlacement(long groupId) {
      return agent.canConfirmPlacement(groupId);
    }

    @Override
    public boolean isAbandoned(long groupId, int nodeId, int generation) {
      return agent.isAbandoned(groupId, nodeId, generation);
    }
  }
}

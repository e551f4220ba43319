package io.stretchlog.partition;

import io.stretchlog.partition.backfill.Backfill;
import io.stretchlog.partition.backfill.BackfillConfig;
import io.stretchlog.partition.backfill.BackfillReplica;
import io.stretchlog.partition.backfill.SourceGenerations;
import io.stretchlog.partition.backfill.TransferService;
import io.stretchlog.partition.proto.PartitionProto.ReplicaRequest;
import io.stretchlog.partition.proto.PartitionProto.ReplicaResponse;
import io.stretchlog.partition.remote.RemoteStorage;
import io.stretchlog.partition.remote.RemoteTier;
import io.stretchlog.partition.transaction.BridgedCoordinatorClient;
import io.stretchlog.partition.transaction.CoordinatorClient;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.Storage;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.OnDemandSessions;
import io.stretchlog.transport.Rpc;
import io.stretchlog.transport.RpcCaller;
import io.stretchlog.transport.Service;
import io.stretchlog.transport.SessionKeeper;
import io.stretchlog.transport.SessionMirror;
import io.stretchlog.transport.SessionView;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A broker's partitions over all its loops: one {@link PartitionHost} per loop, and the peer
 * services and the clock that they share. Runs on the core loop.
 */
public final class PartitionNode {
  private static final long STATS_INTERVAL_MILLIS = 250;

  /**
   * What one loop's host uses of the node. Each member is for that loop, or thread-safe.
   *
   * @param loopCount the number of loops that share the partitions, which divides node-wide limits
   */
  record LoopServices(
      EventLoop loop,
      int loopCount,
      SessionView sessions,
      SessionKeeper sessionKeeper,
      RpcCaller<ReplicaRequest, ReplicaResponse> rpc,
      Groups groups,
      LoopStorage storage,
      BooleanSupplier isUnverifiedCopy,
      ClusterClock clock,
      SettingsSource settingsSource,
      MaintenanceSweep.SharedLimits maintenanceLimits,
      BiFunction<SourceGenerations, Map<Long, BackfillReplica>, Backfill> backfillFactory) {}

  /** The ratio of the two budgets. The transaction indexes get about 4% of the heap. */
  static final int PRODUCERS_PER_TRANSACTION_ENTRY = 8;

  private final OwnerLoops loops;
  private final Transport transport;
  private final TransferService transfers;

  /** By loop index. Complete before any replica loop runs. */
  private final List<PartitionHost> hosts = new ArrayList<>();

  private List<PartitionStats> replicaLoopStats = List.of();

  /**
   * Registers the peer services and starts the timers. Call it in the task that creates the node,
   * before another loop runs.
   *
   * @param locator is called on every loop
   * @param assignedGenerations the members that the metadata names; called on every loop
   * @param settingsSource is called on the core loop
   * @param worker decodes records for compaction and lookups off the loop
   * @param maxProducerCount limit on the producer states of all replicas together
   */
  public PartitionNode(
      NodeGroups groups,
      Transport transport,
      GroupLocator locator,
      SourceGenerations assignedGenerations,
      SettingsSource settingsSource,
      Storage storage,
      Executor worker,
      BackfillConfig config,
      long maxProducerCount) {
    this.transport = transport;
    loops = groups.getLoops();
    EventLoop coreLoop = loops.getCoreLoop();
    transfers = new TransferService(groups, transport, storage, worker, config);
    Rpc<ReplicaRequest, ReplicaResponse> rpc =
        new Rpc<>(
            coreLoop,
            transport,
            Service.PARTITION_READ,
            ReplicaRequest.parser(),
            ReplicaResponse.parser());
    rpc.setHandler(this::routeRequest);
    OnDemandSessions readSessions = ReplicaClient.createSessions(coreLoop, transport);
    ClusterClock clock = new ClusterClock(coreLoop, transport);
    new ClockSkewStore(coreLoop, clock, storage).startStoring();
    CompactionPermit compactionPermit = new CompactionPermit();
    ProducerBudget producerBudget =
        new ProducerBudget("producer states", maxProducerCount, loops.getCount());
    ProducerBudget transactionBudget =
        new ProducerBudget(
            "transaction index entries",
            maxProducerCount / PRODUCERS_PER_TRANSACTION_ENTRY,
            loops.getCount());
    for (int index = 0; index < loops.getCount(); index++) {
      int loopIndex = index;
      LoopBridge bridge = loops.getBridge(loopIndex);
      SessionView sessions = SessionMirror.createView(transport, bridge);
      LoopServices services =
          new LoopServices(
              bridge.getOwnerLoop(),
              loops.getPartitionLoopCount(),
              sessions,
              readSessions.createKeeper(bridge),
              rpc.createCaller(bridge),
              groups.getGroups(loopIndex),
              storage.getLoopStorage(loopIndex),
              storage::isUnverifiedCopy,
              clock,
              callback -> bridge.callOnCore(settingsSource::refreshSettings, callback),
              new MaintenanceSweep.SharedLimits(
                  compactionPermit.createClient(bridge),
                  counts -> producerBudget.updateCounts(loopIndex, counts),
                  counts -> transactionBudget.updateCounts(loopIndex, counts)),
              (generations, logs) ->
                  transfers.createBackfill(loopIndex, sessions, generations, logs));
      hosts.add(
          new PartitionHost(
              services,
              locator,
              assignedGenerations,
              worker,
              maxProducerCount / loops.getPartitionLoopCount()));
    }
    if (hosts.size() > 1) {
      clock.keepRefreshed();
      coreLoop.execute(this::collectStats);
    }
  }

  /** Connects the partitions to the region's bucket. Call it in the task that creates the node. */
  public void setRemoteStorage(RemoteStorage remoteStorage) {
    List<RemoteTier> tiers =
        hosts.stream().map(host -> host.openRemoteTier(remoteStorage)).toList();
    tiers.getFirst().collectDeletedTopics(transport.getLocalNode().nodeId());
  }

  /** Lets the partitions take part in transactions. {@code coordinator} is the core loop's. */
  public void setTransactionCoordinator(CoordinatorClient coordinator) {
    for (int index = 0; index < hosts.size(); index++) {
      hosts
          .get(index)
          .setTransactionCoordinator(
              new BridgedCoordinatorClient(loops.getBridge(index), coordinator));
    }
  }

  /** Returns the partitions of one loop, to be used on that loop. Thread-safe. */
  public PartitionHost getHost(int loopIndex) {
    return hosts.get(loopIndex);
  }

  /**
   * Returns the counters; those of replica loops are a fraction of a second old. Its cost grows
   * with the number of gaps, so do not call it per request.
   */
  public PartitionStats getStats() {
    PartitionStats coreStats = hosts.getFirst().getStats();
    return replicaLoopStats.stream().reduce(coreStats, PartitionStats::add);
  }

  public void setBackfillConfig(BackfillConfig config) {
    transfers.setConfig(config);
  }

  /** See {@link TransferService#getServedBytes}. */
  public long getServedBytes() {
    return transfers.getServedBytes();
  }

  /** See {@link TransferService#getSavedBytes}. */
  public long getTransferSavedBytes() {
    return transfers.getSavedBytes();
  }

  private void collectStats() {
    loops.<PartitionStats>queryAll(
        (loopIndex, onAnswer) -> onAnswer.accept(hosts.get(loopIndex).getStats()),
        stats -> {
          replicaLoopStats = stats.subList(1, stats.size());
          loops.getCoreLoop().scheduleAligned(STATS_INTERVAL_MILLIS, this::collectStats);
        });
  }

  private void routeRequest(
      NodeInfo peer, ReplicaRequest request, Consumer<ReplicaResponse> responder) {
    int loopIndex = loops.getTable().getLoopIndex(request.getGroupId());
    LoopBridge bridge = loops.getBridge(loopIndex);
    ReplicaServer server = hosts.get(loopIndex).getServer();
    bridge.<ReplicaResponse>callOnOwner(
        onResponse -> server.onRequest(peer, request, onResponse),
        response -> {
          // Batches that would queue on the live channel are left to a paced transfer.
          if (response.getBatchesCount() == 0
              || transport.isWritable(peer.nodeId(), Channel.LIVE)) {
            responder.accept(response);
          } else if (request.getIsReadCommitted()) {
            bridge.callOnOwner(
                onResponse -> onResponse.accept(server.deferRead(request)), responder);
          } else {
            responder.accept(response.toBuilder().clearBatches().setRequiresTransfer(true).build());
          }
        });
  }
}

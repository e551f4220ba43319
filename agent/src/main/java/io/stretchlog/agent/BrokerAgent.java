package io.stretchlog.agent;

import io.stretchlog.agent.lease.BrokerLeases;
import io.stretchlog.agent.lease.LeaseGrantor;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.partition.SettingsSource;
import io.stretchlog.partition.backfill.SourceGenerations;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/**
 * Connects a broker to the controllers: it keeps the metadata image, makes the local replicas match
 * it, and takes part in the permit protocol. Runs on the core loop, except for the methods that
 * implement {@link GroupLocator} and {@link SourceGenerations}, which are thread-safe.
 */
public final class BrokerAgent {
  /** The counter that holds the number of local replicas with a gap. */
  public static final String GAP_REPLICA_COUNT = "gapReplicaCount";

  /** The counter that is 1 while added load delays the broker, and otherwise 0. */
  public static final String IS_OVERLOADED = "isOverloaded";

  /** The counter that is equal on brokers that share their free space. */
  public static final String DISK_VOLUME_ID = "diskVolumeId";

  /** The counter by which the controller limits the replicas of a broker. */
  public static final String MAX_HEAP_BYTES = "maxHeapBytes";

  /**
   * How long a starting broker waits for current metadata before it serves from its stored copy.
   */
  private static final long REGISTRATION_TIMEOUT_MILLIS = 2_000;

  private static final long REFRESH_TIMEOUT_MILLIS = 5_000;
  private static final long POLL_MILLIS = 20;

  /**
   * The parts of the broker that the agent drives.
   *
   * @param worker runs CPU-bound work off the loop
   * @param checkpoint runs its argument once everything written or deleted so far is durable
   * @param partitionHosts by loop index
   * @param storedGroupIds the groups that had any state on disk at the start
   * @param onRejected receives the reason for which the cluster refuses this broker
   */
  public record Environment(
      SmallFileStore files,
      Executor worker,
      Consumer<Runnable> checkpoint,
      List<ReplicaHost> partitionHosts,
      List<Long> storedGroupIds,
      Consumer<String> onRejected) {}

  private final EventLoop loop;
  private final Transport transport;
  private final NodeGroups groups;
  private final MetadataSubscription metadata;
  private final ReplicaManager replicas;
  private final NodeAgent nodeAgent;
  private final BrokerLeases leases;
  private final PeerMetadataFetcher peerMetadata;
  private final ClientRamp clientRamp;
  private final ControllerClient controllerClient;
  private final List<Consumer<Map<String, Long>>> counterSources = new ArrayList<>();
  private final List<Runnable> servingListeners = new ArrayList<>();
  private boolean isServing;
  private boolean isClosed;

  /** Loads the stored metadata; blocks. */
  public BrokerAgent(
      EventLoop loop,
      Transport transport,
      NodeGroups groups,
      AgentConfig config,
      Environment environment)
      throws IOException {
    this.loop = loop;
    this.transport = transport;
    this.groups = groups;
    ControllerChannel controllers = NodeAgent.createChannel(loop, transport, config);
    metadata =
        new MetadataSubscription(
            loop, environment.worker(), environment.files(), controllers, this::holdsReadLease);
    LoopTable table = groups.getLoops().getTable();
    limitCoreGroups(table, metadata.getImage());
    // The first listener, so that nothing acts on a group before it has its owner.
    metadata.addListener((_, image, _) -> limitCoreGroups(table, image));
    replicas = new ReplicaManager(loop, transport, groups, metadata, environment);
    clientRamp =
        new ClientRamp(
            loop,
            transport,
            groups,
            metadata,
            config.tuning().get(Settings.CONTROLLER_MAX_CLIENT_RAMP_MS),
            this::startServing);
    controllerClient = new RemoteControllerClient(loop, controllers, metadata, environment.files());
    nodeAgent =
        new NodeAgent(
            loop,
            transport,
            groups,
            replicas,
            metadata,
            controllers,
            config,
            new NodeAgent.Owner() {
              @Override
              public boolean isServing() {
                return isServing;
              }

              @Override
              public void onRejected(String message) {
                environment.onRejected().accept(message);
              }
            });
    nodeAgent.addReportSource(this::addLinksAndCounters);
    peerMetadata = new PeerMetadataFetcher(loop, nodeAgent.getAgentRpc());
    List<Integer> controllerIds = config.controllers().stream().map(PeerAddress::nodeId).toList();
    leases = new BrokerLeases(loop, transport, metadata, controllerIds, new LeaseHolder());
    nodeAgent.setLeaseGrantor(new LeaseGrantor(loop, transport, metadata, leases));
  }

  /** Creates the table with which to recover {@code disk}, from its stored metadata; blocks. */
  public static LoopTable createLoopTable(Disk disk, int replicaLoopCount) throws IOException {
    LoopTable table = new LoopTable(replicaLoopCount);
    if (replicaLoopCount > 0) {
      limitCoreGroups(
          table, StoredMetadata.readFrom(name -> Storage.readSmallFile(disk, name)).image());
    }
    return table;
  }

  /** The coordinators call the groups of the consumer offsets topic synchronously. */
  private static void limitCoreGroups(LoopTable table, MetadataImage image) {
    Topic offsetsTopic = image.findTopic(Topic.CONSUMER_OFFSETS);
    if (offsetsTopic != null) {
      table.limitCoreGroups(Collections.max(offsetsTopic.groupIds()));
    }
  }

  /** Sets the host of {@link Topic#CONSUMER_OFFSETS}. Call it before {@link #start}. */
  public void setOffsetsHost(ReplicaHost host) {
    replicas.setOffsetsHost(host);
  }

  /** See {@link NodeAgent#setObjectCheck}. */
  public void setObjectCheck(LongFunction<Wire.ObjectAvailability> check) {
    nodeAgent.setObjectCheck(check);
  }

  /** See {@link NodeAgent#addReportSource}. */
  public void addReportSource(Consumer<Wire.NodeReport.Builder> source) {
    nodeAgent.addReportSource(source);
  }

  /** Adds a source of named counters for the cluster status. It is called about once a second. */
  public void addCounterSource(Consumer<Map<String, Long>> source) {
    counterSources.add(source);
  }

  public void start() {
    replicas.start();
    nodeAgent.start();
    metadata.start(peerMetadata);
    leases.start();
    awaitStartup(loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REGISTRATION_TIMEOUT_MILLIS));
  }

  /** Stops all activity, without a drain. */
  public void close() {
    isClosed = true;
    nodeAgent.close();
    clientRamp.close();
    replicas.close();
    metadata.close();
    leases.close();
  }

  /** See {@link NodeAgent#confirmStop}. */
  public void confirmStop(Runnable onSent) {
    nodeAgent.confirmStop(onSent);
  }

  public MetadataSource getMetadata() {
    return metadata;
  }

  public ControllerClient getControllerClient() {
    return controllerClient;
  }

  /** Implements {@link SettingsSource}, by a linearizable read of the metadata. */
  public void refreshSettings(Consumer<Boolean> callback) {
    controllerClient.refreshMetadata(
        REFRESH_TIMEOUT_MILLIS,
        result -> {
          // Without a registration, the leader may be that of another history of the metadata.
          if (result.isSuccess() && nodeAgent.isRegistered()) {
            awaitIdleReplicas(() -> callback.accept(true));
          } else {
            callback.accept(false);
          }
        });
  }

  /** An image reaches the replicas in slices. */
  private void awaitIdleReplicas(Runnable callback) {
    if (isClosed) {
      return;
    }
    if (replicas.isIdle()) {
      callback.run();
    } else {
      loop.scheduleMillis(POLL_MILLIS, () -> awaitIdleReplicas(callback));
    }
  }

  /** Implements {@link SourceGenerations}. */
  public int getGeneration(long groupId, int nodeId) {
    Partition partition = metadata.getImage().findPartition(groupId);
    return partition == null
        ? 0
        : partition.getMembers().stream()
            .filter(member -> member.nodeId() == nodeId)
            .mapToInt(ReplicaId::generation)
            .max()
            .orElse(0);
  }

  /** See {@link GroupLocator#isAbandoned}. Only the survivor predates a recovery. */
  public boolean isAbandoned(long groupId, int nodeId, int generation) {
    Partition partition = metadata.getImage().findRecoveredPartition(groupId);
    return partition != null
        && generation < partition.recoveryGeneration()
        && partition.getMembers().stream()
            .noneMatch(member -> member.nodeId() == nodeId && member.generation() == generation);
  }

  /** See {@link GroupLocator#isAssigned}. */
  public boolean isAssigned(long groupId) {
    Partition partition = metadata.getImage().findPartition(groupId);
    NodeInfo local = transport.getLocalNode();
    return partition != null && partition.findMember(local.nodeId(), local.diskId()) != null;
  }

  /** See {@link GroupLocator#canConfirmPlacement}. A registration follows all former disks' use. */
  public boolean canConfirmPlacement(long groupId) {
    MetadataImage image = metadata.getImage();
    NodeInfo local = transport.getLocalNode();
    Node registered = image.findNode(local.nodeId());
    return registered != null
        && registered.diskId() == local.diskId()
        && (image.findPartition(groupId) != null || groupId >= image.getNextGroupId());
  }

  /** See {@link GroupLocator#isCurrent}. */
  public boolean hasCurrentPlacements() {
    return replicas.hasAppliedCurrentImage();
  }

  /** See {@link GroupLocator#holdsWriteLease}. */
  public boolean holdsWriteLease() {
    return leases.holdsWriteLease();
  }

  private boolean holdsReadLease() {
    return leases.holdsReadLease();
  }

  /** Implements {@link GroupLocator}. */
  public List<Integer> getReplicaNodeIds(long groupId) {
    Partition partition = metadata.getImage().findPartition(groupId);
    if (partition == null) {
      return List.of();
    }
    List<Integer> nodeIds = partition.getReplicaNodeIds();
    Move move = partition.move();
    if (move != null && !nodeIds.contains(move.target().nodeId())) {
      nodeIds.add(move.target().nodeId());
    }
    return nodeIds;
  }

  /**
   * Returns whether the broker has metadata and has opened its replicas. It stays true in a drain.
   */
  public boolean isServing() {
    return isServing;
  }

  /** Calls {@code listener} once, when {@link #isServing} becomes true. */
  public void addServingListener(Runnable listener) {
    servingListeners.add(listener);
  }

  /** Returns whether clients must be routed to other brokers. */
  public boolean isDraining() {
    return nodeAgent.isDraining();
  }

  /** Makes each drain last until {@code condition} holds. */
  public void setClientDrainCondition(BooleanSupplier condition) {
    nodeAgent.setClientDrainCondition(condition);
  }

  /** Calls {@code listener} whenever {@link #isDraining} has changed. */
  public void addDrainListener(Runnable listener) {
    nodeAgent.addDrainListener(listener);
  }

  /** May be called on any thread. */
  public StopControl getStopControl() {
    return nodeAgent.getStopControl();
  }

  /** See {@link NodeAgent#prepareToStop}. */
  public void prepareToStop(Runnable onReady) {
    nodeAgent.prepareToStop(onReady);
  }

  private void awaitStartup(long registrationDeadlineNanos) {
    if (isClosed) {
      return;
    }
    boolean hasStoredCopy = metadata.getImage().findNode(transport.getLocalNode().nodeId()) != null;
    boolean hasMetadata =
        nodeAgent.isRegistered()
            || (hasStoredCopy && loop.nanoTime() - registrationDeadlineNanos >= 0);
    if (hasMetadata && replicas.isIdle()) {
      clientRamp.start();
    } else {
      loop.scheduleMillis(POLL_MILLIS, () -> awaitStartup(registrationDeadlineNanos));
    }
  }

  private void startServing() {
    isServing = true;
    groups.getHealth().setServingClients(true);
    servingListeners.forEach(Runnable::run);
  }

  private void addLinksAndCounters(Wire.NodeReport.Builder report) {
    Map<String, Wire.Link.Builder> links = new TreeMap<>();
    for (int peerId : replicas.getPeerNodeIds()) {
      Wire.Link.Builder link =
          links.computeIfAbsent(
              metadata.getImage().getNode(peerId).region(),
              region -> Wire.Link.newBuilder().setRegion(region));
      link.setPeerCount(link.getPeerCount() + 1);
      if (transport.isUp(peerId)) {
        link.setConnectedPeerCount(link.getConnectedPeerCount() + 1)
            .setRelayedPeerCount(link.getRelayedPeerCount() + (transport.isRelayed(peerId) ? 1 : 0))
            .setTotalRoundTripNanos(
                link.getTotalRoundTripNanos() + transport.getRoundTripTime(peerId).recentNanos());
      }
    }
    links.values().forEach(report::addLinks);
    Map<String, Long> counters = new TreeMap<>();
    counterSources.forEach(source -> source.accept(counters));
    report.putAllCounters(counters);
  }

  private final class LeaseHolder implements BrokerLeases.Holder {
    @Override
    public boolean hasAppliedImage() {
      return replicas.isIdle();
    }

    @Override
    public boolean isUnverifiedCopy() {
      return groups.isUnverifiedCopy();
    }

    @Override
    public void onReadLeaseChanged() {
      metadata.notifyLeaseListeners();
    }

    @Override
    public void onPeerMetadata(NodeInfo peer, long version) {
      // In a restored cluster, a node that was not restored has changes that the controllers lack.
      if (!isUnverifiedCopy()) {
        peerMetadata.recordVersion(peer, version, metadata.getImage().getVersion());
      }
    }
  }
}

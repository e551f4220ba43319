package io.stretchlog.replication.host;

import io.stretchlog.health.DiskSample;
import io.stretchlog.health.NodeHealth;
import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.health.ReplicaHealthMirror;
import io.stretchlog.metadata.Node;
import io.stretchlog.replication.api.CompressionPolicy;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.api.NodeGroups;
import io.stretchlog.replication.api.OwnerLoops;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.link.DiskHistory;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.replication.link.PeerLinks;
import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopBridge;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.OnDemandSessions;
import io.stretchlog.transport.SessionMirror;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * What all Raft groups of a node share: one WAL, one session per peer, the disk's history, health
 * and the memory limits. Each loop's groups are in its {@link ReplicationHost}. Runs on the core
 * loop. The caller declares the peers to the transport.
 */
public final class ReplicationNode implements NodeGroups {
  static final long TICK_MILLIS = 100;
  static final int TICKS_PER_MAINTENANCE = 10;

  private final OwnerLoops loops;
  private final Transport transport;
  private final Storage storage;
  private final GroupLocator locator;
  private final ReplicationOptions options;
  private final Consumer<Throwable> onFatalError;
  private final DiskHistory history;
  private final NodeHealth health;
  private final PeerLinks links;
  private final NodeLimits limits;
  private final LeaderCounts leaderCounts = new LeaderCounts();
  private final OnDemandSessions remoteSessions;

  /** By loop index. Complete before any replica loop runs. */
  private final List<ReplicationHost> hosts = new ArrayList<>();

  /** By loop index, minus one. */
  private final List<ReplicaHealthMirror> healthMirrors = new ArrayList<>();

  private final Map<Integer, Set<Integer>> activePeersByLoop = new HashMap<>();

  /** By loop index, when the tick was sent that the loop has not completed. */
  private final Map<Integer, Long> pendingTickNanos = new HashMap<>();

  private long tickCount;
  private boolean isBootDurable;
  private boolean isStopped;
  private boolean keepsSessionsAfterStop;

  /**
   * Starts {@code storage} and the hosts. Call it on the core loop, before another loop runs.
   *
   * @param locator is called on every loop
   * @param onFatalError must stop the process: storage has failed, or the disk was restored from an
   *     older copy and has been given a new id, which applies from the next start
   */
  public ReplicationNode(
      OwnerLoops loops,
      Transport transport,
      Node.Role role,
      Storage storage,
      GroupLocator locator,
      ReplicationOptions options,
      Consumer<Throwable> onFatalError) {
    NodeInfo localNode = transport.getLocalNode();
    if (localNode.nodeId() < 0 || localNode.nodeId() > OriginTable.MAX_NODE_ID) {
      throw new IllegalArgumentException(
          "node id must be 0.." + OriginTable.MAX_NODE_ID + ", but is " + localNode.nodeId());
    }
    this.loops = loops;
    this.transport = transport;
    this.storage = storage;
    this.locator = locator;
    this.options = options;
    this.onFatalError = onFatalError;
    EventLoop loop = loops.getCoreLoop();
    IntStream.range(0, loops.getCount()).forEach(this::startStorage);
    WriteAheadLog wal = storage.getWal();
    history =
        new DiskHistory(wal, storage.getRecovery(), localNode.diskId(), localNode.incarnation());
    health =
        new NodeHealth(
            loop,
            transport,
            role,
            () -> DiskSample.readFrom(storage),
            options.leaderReturnDelayMillis());
    links = new PeerLinks(loops, transport, history, options, health, wal, new LinkEvents());
    limits = NodeLimits.create(options, loops.getCount());
    remoteSessions = Forwarder.createRemoteSessions(loop, transport);
    IntStream.range(0, loops.getCount()).forEach(index -> hosts.add(createHost(index)));
    // A later task, because a status can change inside a Raft callback.
    health.addListener(() -> loop.execute(this::onHealthChanged));
    addHealthChecks(role);
    links.start();
    wal.flush();
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
  }

  /** See {@link PeerLinks#setCompressionPolicy}. */
  public void setCompressionPolicy(CompressionPolicy policy) {
    links.setCompressionPolicy(policy);
  }

  private void startStorage(int loopIndex) {
    storage
        .getLoopStorage(loopIndex)
        .start(new WalEvents(loopIndex), groupId -> hosts.get(loopIndex).captureState(groupId));
  }

  private ReplicationHost createHost(int loopIndex) {
    LoopBridge bridge = loops.getBridge(loopIndex);
    return new ReplicationHost(
        this,
        storage.getLoopStorage(loopIndex),
        (replicas, listener) -> createContext(loopIndex, replicas, links.addLoop(listener)),
        remoteSessions.createKeeper(bridge),
        limits.pendingProposals().getShare(loopIndex),
        nodeIds -> bridge.runOnCore(() -> setActivePeers(loopIndex, nodeIds)));
  }

  private LoopContext createContext(
      int loopIndex, Long2ObjectHashMap<Replica> replicas, GroupLinks loopLinks) {
    LoopBridge bridge = loops.getBridge(loopIndex);
    EventLoop loop = bridge.getOwnerLoop();
    LoopStorage loopStorage = storage.getLoopStorage(loopIndex);
    WriteAheadLog wal = loopStorage.getWal();
    int loopCount = loops.getPartitionLoopCount();
    if (!bridge.isDirect()) {
      health.watchReplicaLoop(loop);
      healthMirrors.add(new ReplicaHealthMirror(health.takeSnapshot()));
    }
    return new LoopContext(
        transport.getLocalNode().nodeId(),
        loop,
        loopCount,
        SessionMirror.createView(transport, bridge),
        wal,
        loopLinks,
        new FlushScheduler(
            loop,
            wal,
            bridge.isDirect() ? links::flush : () -> {},
            limits.unreportedWrites().getShare(loopIndex)),
        new RetainedEntries(limits.retainedEntries().getShare(loopIndex)),
        limits.pinnedEntries().getShare(loopIndex),
        new UncommittedLimit(limits.uncommittedEntries().getShare(loopIndex), loopCount),
        new ActiveReplicas(),
        new StoppedReplicas(
            wal,
            loopStorage.getRecovery(),
            groupId -> loops.getTable().getLoopIndex(groupId) == loopIndex),
        new SessionChanges(loop, replicas, loopCount),
        leaderCounts,
        bridge.isDirect() ? health : healthMirrors.getLast(),
        locator,
        options,
        new ReplicationStats());
  }

  private void addHealthChecks(Node.Role role) {
    long stallNanos = TimeUnit.MILLISECONDS.toNanos(options.walStallMillis());
    long loopStallNanos =
        TimeUnit.MILLISECONDS.toNanos(transport.getOptions().stallTimeoutMillis());
    transport.addHealthCheck("not shutting down", () -> !isStopped || keepsSessionsAfterStop);
    transport.addHealthCheck(
        "replica loops",
        () ->
            pendingTickNanos.values().stream()
                .allMatch(
                    sentNanos -> loops.getCoreLoop().nanoTime() - sentNanos < loopStallNanos));
    transport.addHealthCheck(
        "WAL",
        () -> {
          boolean isStalled = storage.getWal().getRunningWriteNanos() >= stallNanos;
          // A broker without space needs its sessions, to learn of the deletions that free some.
          boolean isOutOfSpace = isStalled && role == Node.Role.BROKER && storage.isWalBlocked();
          links.setOutOfSpace(isOutOfSpace);
          return !isStalled || isOutOfSpace;
        });
  }

  /** Stops all groups, and closes the storage after a checkpoint. */
  public void close(Runnable onClosed) {
    stop(() -> storage.close(onClosed));
  }

  @Override
  public void keepSessionsAfterStop() {
    keepsSessionsAfterStop = true;
  }

  @Override
  public OwnerLoops getLoops() {
    return loops;
  }

  @Override
  public ReplicationHost getGroups(int loopIndex) {
    return hosts.get(loopIndex);
  }

  public ReplicationHost getCoreGroups() {
    return getGroups(LoopTable.CORE_LOOP_INDEX);
  }

  @Override
  public NodeHealth getHealth() {
    loops.getCoreLoop().assertInEventLoop();
    return health;
  }

  @Override
  public CongestionMonitor getCongestionMonitor() {
    loops.getCoreLoop().assertInEventLoop();
    return links.getCongestionMonitor();
  }

  @Override
  public void onAssignedGroupsOpened() {
    if (isUnverifiedCopy()) {
      runOnHosts(ReplicationHost::onAssignedGroupsOpened);
    }
  }

  @Override
  public boolean isUnverifiedCopy() {
    return storage.isUnverifiedCopy();
  }

  @Override
  public int getLedGroupCount() {
    return leaderCounts.getReplicaCount(LeaderCounts.Leader.THIS_NODE);
  }

  /** Returns the number of stored groups that know no leader, or are not open. */
  public int getLeaderlessGroupCount() {
    return leaderCounts.getReplicaCount(LeaderCounts.Leader.NONE);
  }

  /** Returns the sums of all loops' counters. */
  public ReplicationStats getStats() {
    ReplicationStats total = new ReplicationStats();
    hosts.forEach(host -> total.addCounts(host.getStats()));
    return total;
  }

  public NodeLimits getLimits() {
    return limits;
  }

  /** Returns the size of the messages that wait for their peers' links. */
  public long getQueuedMessageBytes() {
    return links.getQueuedBytes();
  }

  /** Returns the size of the entries that are kept only for the receivers of snapshots. */
  public long getPinnedEntryBytes() {
    return limits.pinnedEntries().getUsedBytes();
  }

  /** Returns the size of this node's unanswered proposals. */
  public long getPendingProposalBytes() {
    return limits.pendingProposals().getUsedBytes();
  }

  private void setActivePeers(int loopIndex, Set<Integer> nodeIds) {
    activePeersByLoop.put(loopIndex, nodeIds);
    IntHashSet allNodeIds = new IntHashSet();
    activePeersByLoop.values().forEach(allNodeIds::addAll);
    health.setActivePeers(allNodeIds);
  }

  private void onHealthChanged() {
    publishHealth();
    runOnHosts(ReplicationHost::onHealthChanged);
  }

  private void publishHealth() {
    if (healthMirrors.isEmpty()) {
      return;
    }
    ReplicaHealth snapshot = health.takeSnapshot();
    for (int index = 0; index < healthMirrors.size(); index++) {
      ReplicaHealthMirror mirror = healthMirrors.get(index);
      loops.getBridge(index + 1).runOnOwner(() -> mirror.setSnapshot(snapshot));
    }
  }

  private void runTick() {
    if (isStopped) {
      return;
    }
    loops.getCoreLoop().scheduleAligned(TICK_MILLIS, this::runTick);
    if (history.hasUnsavedPeers()) {
      getCoreGroups().getScheduler().requestFlush();
    }
    publishHealth();
    IntStream.range(0, hosts.size()).forEach(this::sendTick);
    if (++tickCount % TICKS_PER_MAINTENANCE == 0) {
      links.announcePosition();
      confirmCopyIfVerified();
    }
  }

  private void sendTick(int loopIndex) {
    LoopBridge bridge = loops.getBridge(loopIndex);
    if (pendingTickNanos.putIfAbsent(loopIndex, bridge.getCoreLoop().nanoTime()) == null) {
      bridge.runOnOwner(() -> {
        hosts.get(loopIndex).runTick();
        bridge.runOnCore(() -> pendingTickNanos.remove(loopIndex));
      });
    }
  }

  private void confirmCopyIfVerified() {
    if (!isUnverifiedCopy()) {
      return;
    }
    loops.<Boolean>queryAll(
        (loopIndex, onAnswer) -> onAnswer.accept(hosts.get(loopIndex).verifyCopiedReplicas()),
        answers -> {
          if (!answers.contains(false) && isUnverifiedCopy() && !isStopped) {
            storage.confirmCopy();
          }
        });
  }

  private void runOnHosts(Consumer<ReplicationHost> task) {
    for (int index = 0; index < hosts.size(); index++) {
      ReplicationHost host = hosts.get(index);
      loops.getBridge(index).runOnOwner(() -> task.accept(host));
    }
  }

  /** No message reaches or leaves a group from now on, even if its loop has not stopped yet. */
  private void stop(Runnable onStopped) {
    isStopped = true;
    links.stop();
    loops.runOnAll(
        (loopIndex, onComplete) -> {
          hosts.get(loopIndex).stop();
          onComplete.run();
        },
        onStopped);
  }

  /** Runs on the loop whose index it has. */
  private final class WalEvents implements WalListener {
    private final int loopIndex;

    WalEvents(int loopIndex) {
      this.loopIndex = loopIndex;
    }

    @Override
    public void onDurable(long position) {
      if (loopIndex == LoopTable.CORE_LOOP_INDEX && !isBootDurable && history.isBootDurable()) {
        isBootDurable = true;
        links.advanceHandshakes();
      }
      hosts.get(loopIndex).getScheduler().reportDurableWrites();
    }

    @Override
    public void onFailure(Throwable cause) {
      hosts.get(loopIndex).stop();
      if (loopIndex == LoopTable.CORE_LOOP_INDEX) {
        stop(() -> {});
        onFatalError.accept(cause);
      }
    }
  }

  private final class LinkEvents implements PeerLinks.NodeListener {
    @Override
    public void onDiskRolledBack(NodeInfo peer, DiskPosition seen) {
      String message =
          "the data directory is older than WAL position %d, which %s has seen; it now has a new disk id, and rejoins its groups as a learner after a restart"
              .formatted(seen.getWalPosition(), peer.address());
      stop(() -> {});
      storage.replaceDiskId(_ -> onFatalError.accept(new IOException(message)));
    }

    @Override
    public void onDiskRefused() {
      stop(() -> {});
      onFatalError.accept(
          new IOException(
              "nodes of both other regions refuse the data directory, which is not of the backup"
                  + " that the cluster was restored from. Move its content away to rejoin with an"
                  + " empty disk"));
    }

    @Override
    public void requestFlush() {
      getCoreGroups().getScheduler().requestFlush();
    }
  }
}

package io.stretchlog.replication.host;

import io.stretchlog.health.DiskSample;
import io.stretchlog.health.NodeHealth;
import io.stretchlog.metadata.Node;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.GroupStatus.ReplicaProgress;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.link.DiskHistory;
import io.stretchlog.replication.link.PeerLinks;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.proto.DiskPosition;
import io.stretchlog.replication.proto.ForwardResult;
import io.stretchlog.replication.proto.GroupMessage;
import io.stretchlog.storage.Storage;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Transport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Hosts all Raft groups of one node on one WAL and one session per peer. Everything runs on the
 * node's event loop. The caller declares the peers to the transport.
 */
public final class ReplicationHost implements Groups {
  private static final long TICK_MILLIS = 100;
  private static final int TICKS_PER_MAINTENANCE = 10;

  private final Storage storage;
  private final GroupLocator locator;
  private final Consumer<Throwable> onFatalError;
  private final SortedMap<Long, GroupState> unopenedGroups;
  private final Long2ObjectHashMap<Replica> replicas = new Long2ObjectHashMap<>();
  private final DiskHistory history;
  private final PeerLinks links;
  private final HostContext context;
  private final Forwarder forwarder;
  private final LeaderBalancer balancer;
  private final LeaderReplacer replacer;

  /** If the data directory is a copy: the groups opened from it that have not caught up. */
  private final Set<Long> copiedGroupIds = new TreeSet<>();

  private boolean isOpeningCopiedReplicas;
  private long tickCount;
  private boolean isCampaignAllowed = true;
  private boolean hasImpairedDisk;
  private boolean isStopped;

  /**
   * Starts {@code storage} and the host. Call it on the loop.
   *
   * @param onFatalError must stop the process: storage has failed, or the disk was restored from an
   *     older copy and has been given a new id, which applies from the next start
   */
  public ReplicationHost(
      EventLoop loop,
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
    this.storage = storage;
    this.locator = locator;
    this.onFatalError = onFatalError;
    unopenedGroups = storage.getRecovery().groups();
    isOpeningCopiedReplicas = storage.isUnverifiedCopy();
    Events events = new Events();
    storage.start(events, this::captureState);
    WriteAheadLog wal = storage.getWal();
    history =
        new DiskHistory(wal, storage.getRecovery(), localNode.diskId(), localNode.incarnation());
    NodeHealth health =
        new NodeHealth(
            loop,
            transport,
            role,
            () -> DiskSample.readFrom(storage),
            options.leaderReturnDelayMillis());
    links = new PeerLinks(loop, transport, history, options, health, wal, events);
    context =
        new HostContext(
            localNode.nodeId(),
            loop,
            transport,
            wal,
            links,
            new FlushScheduler(loop, wal, links::flush, options.maxPendingProposalBytes() / 2),
            new RetainedEntries(options.retainedEntryBytes()),
            new UncommittedLimit(options.maxPendingProposalBytes()),
            new ActiveReplicas(),
            new StoppedReplicas(wal, storage.getRecovery()),
            new SessionChanges(loop, replicas),
            health,
            locator,
            options,
            new ReplicationStats());
    forwarder = new Forwarder(context, replicas, locator);
    balancer = new LeaderBalancer(context);
    replacer = new LeaderReplacer(context);
    // A later task, because a status can change inside a Raft callback.
    health.addListener(() -> loop.execute(this::onHealthChanged));

    long stallNanos = TimeUnit.MILLISECONDS.toNanos(options.walStallMillis());
    transport.addHealthCheck("not shutting down", () -> !isStopped);
    transport.addHealthCheck(
        "WAL",
        () -> {
          boolean isStalled = wal.getRunningWriteNanos() >= stallNanos;
          // A broker without space needs its sessions, to learn of the deletions that free some.
          boolean isOutOfSpace = isStalled && role == Node.Role.BROKER && storage.isWalBlocked();
          links.setOutOfSpace(isOutOfSpace);
          return !isStalled || isOutOfSpace;
        });
    links.start();
    wal.flush();
    loop.scheduleAligned(TICK_MILLIS, this::runTick);
  }

  /** Stops all groups, and closes the storage after a checkpoint. */
  public void close(Runnable onClosed) {
    stop();
    storage.close(onClosed);
  }

  /** Returns the live counters. */
  public ReplicationStats getStats() {
    return context.stats();
  }

  @Override
  public CongestionMonitor getCongestionMonitor() {
    return links.getCongestionMonitor();
  }

  /** Returns the size of the messages that wait for their peers' links. */
  public long getQueuedMessageBytes() {
    return links.getQueuedBytes();
  }

  /** Returns the size of the entries that are kept only for the receivers of snapshots. */
  public long getPinnedEntryBytes() {
    return context.retainedEntries().getPinnedBytes();
  }

  /** Returns the size of this node's unanswered proposals. */
  public long getPendingProposalBytes() {
    return forwarder.getPendingBytes();
  }

  @Override
  public void openGroup(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      StateMachine stateMachine) {
    NodeInfo localNode = context.transport().getLocalNode();
    if (replicas.containsKey(groupId)
        || self.nodeId() != localNode.nodeId()
        || self.diskId() != localNode.diskId()
        || !self.region().equals(localNode.region())) {
      throw new IllegalArgumentException(
          "group " + groupId + " is already open, or " + self + " is not on " + localNode);
    }
    if (isOpeningCopiedReplicas) {
      copiedGroupIds.add(groupId);
    }
    Replica replica =
        new Replica(
            groupId,
            self,
            initialVoters,
            preferredLeaderNodeId,
            stateMachine,
            unopenedGroups.remove(groupId),
            (nodeId, hasOtherDisk) -> isRequiredVoter(groupId, nodeId, hasOtherDisk),
            context,
            forwarder);
    replicas.put(groupId, replica);
    TreeSet<Integer> peerNodeIds = new TreeSet<>(locator.getReplicaNodeIds(groupId));
    replica.getRaft().getConfiguration().listMembers().forEach(m -> peerNodeIds.add(m.nodeId()));
    peerNodeIds.forEach(replica.getMessenger()::sendReset);
    replica.start(isCampaignAllowed);
    forwarder.reroute(groupId);
  }

  /**
   * A copied directory may lack entries that only the absent voter has, unless its disk is gone.
   * Stored placements may name a group that was deleted since, or that was recovered from the
   * absent voter alone.
   */
  private boolean isRequiredVoter(long groupId, int nodeId, boolean hasOtherDisk) {
    return ((copiedGroupIds.contains(groupId) && !hasOtherDisk) || !locator.isCurrent())
        && locator.getReplicaNodeIds(groupId).contains(nodeId);
  }

  @Override
  public void onAssignedGroupsOpened() {
    isOpeningCopiedReplicas = false;
  }

  @Override
  public boolean isUnverifiedCopy() {
    return storage.isUnverifiedCopy();
  }

  @Override
  public List<Long> listStoppedGroupIds() {
    return context.stoppedReplicas().listGroupIds();
  }

  @Override
  public void setPreferredLeader(long groupId, int nodeId) {
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      replica.setPreferredLeaderNodeId(nodeId);
    }
  }

  @Override
  public void deleteGroup(long groupId) {
    Replica replica = replicas.remove(groupId);
    copiedGroupIds.remove(groupId);
    if (replica != null) {
      replica.close();
      for (ReplicaId member : replica.getRaft().getConfiguration().listMembers()) {
        replica.getMessenger().sendReset(member.nodeId());
      }
    }
    if (unopenedGroups.remove(groupId) != null || replica != null) {
      context.wal().deleteGroup(groupId);
      context.stoppedReplicas().remove(groupId);
      context.scheduler().requestFlush();
    }
    forwarder.onGroupDeleted(groupId);
  }

  @Override
  public List<Long> listStoredGroupIds() {
    TreeSet<Long> groupIds = new TreeSet<>(unopenedGroups.keySet());
    groupIds.addAll(replicas.keySet());
    return List.copyOf(groupIds);
  }

  @Override
  public Set<Long> pollChangedGroupIds() {
    return context.activeReplicas().pollChangedGroupIds();
  }

  @Override
  public void propose(long groupId, byte[] command, ProposalCallback callback) {
    forwarder.propose(groupId, command, callback);
  }

  @Override
  public void proposeAsLeader(long groupId, long term, byte[] command, ProposalCallback callback) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      callback.onFailed(ProposalFailure.UNKNOWN_GROUP);
    } else {
      replica.proposeAsLeader(term, command, callback);
    }
  }

  @Override
  public void confirmRead(long groupId, Consumer<Boolean> callback) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      callback.accept(false);
    } else {
      replica.confirmRead(callback);
    }
  }

  @Override
  public boolean isDetached(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.isDetached();
  }

  @Override
  public boolean hasCaughtUp(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.hasAppliedLeaderLog();
  }

  @Override
  public boolean hasCaughtUpWithLeader(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.getRaft().hasCaughtUpWithLeader();
  }

  @Override
  public int getLeaderNodeId(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? NO_NODE : replica.getLeaderNodeId();
  }

  @Override
  public @Nullable GroupStatus getStatus(long groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return null;
    }
    replica.applySessionChanges();
    RaftNode raft = replica.getRaft();
    Configuration configuration = raft.getConfiguration();
    List<ReplicaProgress> progress = new ArrayList<>();
    if (raft.isLeaderReady()) {
      raft.listMemberStatuses().forEach(member -> progress.add(describeProgress(member)));
    }
    return new GroupStatus(
        raft.getTerm(),
        replica.getLeaderNodeId(),
        raft.isLeaderReady(),
        raft.getLastIndex(),
        raft.getLastTerm(),
        raft.getCommitIndex(),
        configuration.voters(),
        configuration.outgoingVoters(),
        configuration.learners(),
        raft.getConfigurationIndex(),
        progress);
  }

  @Override
  public boolean transferLeadership(long groupId, int targetNodeId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.modifyRaft().transferLeadership(targetNodeId);
  }

  @Override
  public @Nullable String changeMembership(
      long groupId, List<ReplicaId> voters, List<ReplicaId> learners) {
    Replica replica = replicas.get(groupId);
    return replica == null
        ? "group " + groupId + " is not open"
        : replica.modifyRaft().changeMembership(voters, learners);
  }

  @Override
  public @Nullable String forceVoters(long groupId, List<ReplicaId> voters) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      return "group " + groupId + " is not open";
    }
    String refusal = replica.modifyRaft().forceConfiguration(voters);
    if (refusal == null) {
      // The operator has accepted the loss of whatever the other voters hold.
      copiedGroupIds.remove(groupId);
      context.stoppedReplicas().remove(groupId);
    }
    return refusal;
  }

  @Override
  public boolean hasGaps(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica != null && replica.getGapFreeIndex() != Long.MAX_VALUE;
  }

  @Override
  public List<OffsetRange> getGaps(long groupId) {
    return Objects.requireNonNull(replicas.get(groupId)).getStateMachine().getGaps();
  }

  @Override
  public void abandonGaps(long groupId, List<OffsetRange> ranges, Runnable onDurable) {
    Objects.requireNonNull(replicas.get(groupId)).getStateMachine().abandonGaps(ranges, onDurable);
  }

  @Override
  public void onGapsChanged(long groupId) {
    Replica replica = replicas.get(groupId);
    if (replica != null) {
      replica.onGapsChanged();
    }
  }

  @Override
  public NodeHealth getHealth() {
    return context.health();
  }

  private ReplicaProgress describeProgress(MemberStatus member) {
    int nodeId = member.replica().nodeId();
    NodeInfo node =
        nodeId == context.nodeId()
            ? context.transport().getLocalNode()
            : links.findConnectedPeer(nodeId);
    return new ReplicaProgress(
        member.replica(),
        member.isConnected() && node != null,
        node == null ? 0 : node.incarnation(),
        member.matchIndex(),
        member.gapFreeIndex());
  }

  private @Nullable GroupState captureState(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? null : replica.captureState();
  }

  private void onHealthChanged() {
    if (isStopped) {
      return;
    }
    NodeHealth health = context.health();
    if (isCampaignAllowed != health.shouldCampaign()) {
      isCampaignAllowed = !isCampaignAllowed;
      replicas.values().forEach(replica -> replica.setCampaignAllowed(isCampaignAllowed));
    }
    if (health.hasImpairedDisk() && !hasImpairedDisk) {
      forwarder.rerouteAll();
    }
    hasImpairedDisk = health.hasImpairedDisk();
    if (health.hasImpairedNode() || health.hasAnyLinkFault()) {
      // The next ticks reach the idle groups.
      balancer.handOverLeaderships(context.activeReplicas().listOpenReplicas());
      replacer.requestReplacements(forwarder.listWaitingReplicas());
    }
  }

  private void updateActivePeers() {
    IntHashSet nodeIds = new IntHashSet();
    Stream.concat(
            context.activeReplicas().listOpenReplicas().stream(),
            forwarder.listWaitingReplicas().stream())
        .flatMap(replica -> replica.getRaft().getConfiguration().voters().stream())
        .forEach(voter -> nodeIds.add(voter.nodeId()));
    context.health().setActivePeers(nodeIds);
  }

  private void runTick() {
    if (isStopped) {
      return;
    }
    context.loop().scheduleAligned(TICK_MILLIS, this::runTick);
    if (history.hasUnsavedPeers()) {
      context.scheduler().requestFlush();
    }
    if (context.health().hasDrainingRemotePeer()) {
      context.retainedEntries().expectRestart(context.loop().nanoTime());
    }
    balancer.handOverLeaderships(replicas.values());
    replacer.requestReplacements(replicas.values());
    if (!context.health().hasActivePeers()) {
      updateActivePeers();
    }
    if (++tickCount % TICKS_PER_MAINTENANCE == 0) {
      List<Replica> activeReplicas = context.activeReplicas().listOpenReplicas();
      updateActivePeers();
      balancer.returnLeaderships(activeReplicas, TICK_MILLIS * TICKS_PER_MAINTENANCE);
      context.uncommittedLimit().sampleReplicas(activeReplicas, replicas.size());
      for (Replica replica : activeReplicas) {
        replica.saveCommitHint();
        replica.queryMembershipIfLeaderless();
      }
      context.activeReplicas().removeIdleReplicas(Replica::hasPeriodicWork);
      links.announcePosition();
      storage.runMaintenance();
      confirmCopyIfVerified();
    }
  }

  private void confirmCopyIfVerified() {
    copiedGroupIds.removeIf(this::hasCaughtUp);
    if (storage.isUnverifiedCopy() && !isOpeningCopiedReplicas && copiedGroupIds.isEmpty()) {
      storage.confirmCopy();
    }
  }

  private void stop() {
    isStopped = true;
    links.stop();
    context.scheduler().stop();
  }

  private void handleForward(int nodeId, PeerMessage.Forward forward) throws IOException {
    long groupId = forward.groupId();
    Replica replica = replicas.get(groupId);
    ProposalId id = forward.id();
    byte[] command = forward.command();
    if (replica != null) {
      MessageValidator.checkProposal(
          id, command, replica.getApplier().getState().getStateMachine());
    }
    if (replica != null && replica.acceptProposal(id, command)) {
      replica.getMessenger().onForwardAccepted(forward);
    } else {
      forwarder.sendRefusal(nodeId, groupId, forward.attempt(), getLeaderNodeId(groupId));
    }
  }

  private void sendAbandonment(int nodeId, long groupId, int generation) {
    links.send(
        nodeId,
        GroupMessage.newBuilder()
            .setGroupId(groupId)
            .setNotMember(true)
            .setAbandonedGeneration(generation)
            .build());
  }

  /** A log end releases the sender's guard, so it also confirms the sender's stored placement. */
  private void answerLogEndQuery(int nodeId, GroupMessage query, @Nullable Replica replica) {
    long groupId = query.getGroupId();
    // A stored group announces its opening with a reset, and the peer then asks again.
    boolean isOpening = unopenedGroups.containsKey(groupId) && locator.isAssigned(groupId);
    if (query.hasQueryGeneration()
        && locator.isAbandoned(groupId, nodeId, query.getQueryGeneration())) {
      sendAbandonment(nodeId, groupId, query.getQueryGeneration());
    } else if (replica != null || (!isOpening && locator.canConfirmPlacement(groupId))) {
      ElectionGuard.sendLogEnd(links, nodeId, groupId, replica);
    }
  }

  /** Dispatches the events of the WAL and the peers to the groups. */
  private final class Events implements WalListener, PeerLinks.Listener {
    private boolean isBootDurable;

    @Override
    public void onDurable(long position) {
      if (!isBootDurable && history.isBootDurable()) {
        isBootDurable = true;
        links.advanceHandshakes();
      }
      context.scheduler().reportDurableWrites();
    }

    @Override
    public void onFailure(Throwable cause) {
      stop();
      onFatalError.accept(cause);
    }

    @Override
    public void onPeerConnected(int nodeId) {
      context.sessionChanges().recordChange(nodeId);
    }

    @Override
    public void onPeerDisconnected(int nodeId) {
      context.sessionChanges().recordChange(nodeId);
      forwarder.onPeerDisconnected(nodeId);
    }

    @Override
    public void onMessage(NodeInfo peer, PeerMessage message) throws IOException {
      switch (message) {
        case PeerMessage.Raft envelope -> {
          Replica replica = replicas.get(envelope.groupId());
          if (locator.isAbandoned(envelope.groupId(), peer.nodeId(), envelope.senderGeneration())) {
            // Raft would follow it into a higher term, whatever its history.
            sendAbandonment(peer.nodeId(), envelope.groupId(), envelope.senderGeneration());
          } else if (replica != null) {
            replica.handleRaftMessage(peer, envelope);
          }
        }
        case PeerMessage.Forward forward -> handleForward(peer.nodeId(), forward);
        case PeerMessage.Control control -> handleControlMessage(peer, control.message());
      }
    }

    private void handleControlMessage(NodeInfo peer, GroupMessage message) {
      long groupId = message.getGroupId();
      Replica replica = replicas.get(groupId);
      if (replica != null) {
        replica.applySessionChanges();
      }
      switch (message.getBodyCase()) {
        case RESET -> {
          if (replica != null) {
            replica.onPeerReset(peer.nodeId());
          }
        }
        case MEMBERSHIP_QUERY -> {
          if (replica != null) {
            replica.getMessenger().answerMembershipQuery(peer, message.getSenderGeneration());
          }
        }
        case NOT_MEMBER -> {
          if (replica != null && message.hasAbandonedGeneration()) {
            replica.onAbandoned(message.getAbandonedGeneration());
          } else if (replica != null) {
            replica.onExcluded();
          }
        }
        case LOG_END_QUERY -> answerLogEndQuery(peer.nodeId(), message, replica);
        case LOG_END -> {
          if (replica != null) {
            replica.onLogEnd(peer.nodeId(), message.getLogEnd());
          }
        }
        case REPLACEMENT_REQUEST_TERM -> {
          if (replica != null) {
            replacer.handleRequest(peer.nodeId(), replica, message.getReplacementRequestTerm());
          }
        }
        case REPLACEMENT_START_TERM -> {
          if (replica != null) {
            replacer.handleStart(peer.nodeId(), replica, message.getReplacementStartTerm());
          }
        }
        case FORWARD_REFUSAL ->
            forwarder.onRefusal(peer.nodeId(), groupId, message.getForwardRefusal());
        case FORWARD_RESULT -> {
          ForwardResult result = message.getForwardResult();
          forwarder.onResult(groupId, result.getOrigin(), result.getSequence(), result.getResult());
        }
        case BODY_NOT_SET ->
            context.transport().endSession(peer.nodeId(), "unknown message for group " + groupId);
      }
    }

    @Override
    public void onDiskRolledBack(NodeInfo peer, DiskPosition seen) {
      stop();
      String message =
          "the data directory is older than WAL position %d, which %s has seen; it now has a new disk id, and rejoins its groups as a learner after a restart"
              .formatted(seen.getWalPosition(), peer.address());
      storage.replaceDiskId(_ -> onFatalError.accept(new IOException(message)));
    }

    @Override
    public void onDiskRefused() {
      stop();
      onFatalError.accept(
          new IOException(
              "nodes of both other regions refuse the data directory, which is not of the backup"
                  + " that the cluster was restored from. Move its content away to rejoin with an"
                  + " empty disk"));
    }

    @Override
    public void requestFlush() {
      context.scheduler().requestFlush();
    }
  }
}

package io.stretchlog.replication.host;

import io.stretchlog.health.NodeHealth;
import io.stretchlog.health.ReplicaHealth;
import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.GroupStatus;
import io.stretchlog.replication.api.GroupStatus.ReplicaProgress;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationStats;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.congestion.CongestionMonitor;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.storage.LoopStorage;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionKeeper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The Raft groups of one loop of a {@link ReplicationNode}. Confined to that loop. */
public final class ReplicationHost implements Groups {
  private final ReplicationNode node;
  private final LoopStorage storage;
  private final GroupLocator locator;
  private final SortedMap<Long, GroupState> unopenedGroups;
  private final Long2ObjectHashMap<Replica> replicas = new Long2ObjectHashMap<>();
  private final LoopContext context;
  private final Forwarder forwarder;
  private final MessageDispatcher dispatcher;
  private final LeadershipMaintenance leaderships;

  /** If the data directory is a copy: the groups opened from it that have not caught up. */
  private final Set<Long> copiedGroupIds = new TreeSet<>();

  private boolean isOpeningCopiedReplicas;
  private long tickCount;
  private boolean isStopped;

  /**
   * Call it before the loop runs a task.
   *
   * @param contextFactory receives the loop's replicas and the receiver of its peer events
   */
  ReplicationHost(
      ReplicationNode node,
      LoopStorage storage,
      BiFunction<Long2ObjectHashMap<Replica>, GroupLinks.Listener, LoopContext> contextFactory,
      SessionKeeper remoteSessions,
      SharedLimit.Share pendingLimit,
      Consumer<Set<Integer>> onActivePeersChanged) {
    this.node = node;
    this.storage = storage;
    unopenedGroups = storage.getRecovery().groups();
    isOpeningCopiedReplicas = node.isUnverifiedCopy();
    context = contextFactory.apply(replicas, new PeerEvents());
    locator = context.locator();
    forwarder = new Forwarder(context, replicas, remoteSessions, pendingLimit);
    LeaderReplacer replacer = new LeaderReplacer(context);
    dispatcher = new MessageDispatcher(context, replicas, unopenedGroups, forwarder, replacer);
    leaderships =
        new LeadershipMaintenance(context, replicas, forwarder, replacer, onActivePeersChanged);
    context.leaderCounts().addReplicas(LeaderCounts.Leader.NONE, unopenedGroups.size());
  }

  /** Returns the node. Thread-safe. */
  public ReplicationNode getNode() {
    return node;
  }

  /** Returns the live counters of this loop. */
  public ReplicationStats getStats() {
    return context.stats();
  }

  @Override
  public CongestionMonitor getCongestionMonitor() {
    return node.getCongestionMonitor();
  }

  @Override
  public void openGroup(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      StateMachine stateMachine) {
    context.loop().assertInEventLoop();
    NodeInfo localNode = context.sessions().getLocalNode();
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
    GroupState stored = unopenedGroups.remove(groupId);
    context.leaderCounts().addReplicas(LeaderCounts.Leader.NONE, stored == null ? 1 : 0);
    Replica replica =
        new Replica(
            groupId,
            self,
            initialVoters,
            preferredLeaderNodeId,
            stateMachine,
            stored,
            (nodeId, hasOtherDisk) -> isRequiredVoter(groupId, nodeId, hasOtherDisk),
            context,
            forwarder);
    replicas.put(groupId, replica);
    TreeSet<Integer> peerNodeIds = new TreeSet<>(locator.getReplicaNodeIds(groupId));
    replica.getRaft().getConfiguration().listMembers().forEach(m -> peerNodeIds.add(m.nodeId()));
    peerNodeIds.forEach(replica.getMessenger()::sendReset);
    replica.start(leaderships.isCampaignAllowed());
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

  void onAssignedGroupsOpened() {
    isOpeningCopiedReplicas = false;
  }

  @Override
  public List<Long> listStoppedGroupIds() {
    return context.stoppedReplicas().listGroupIds();
  }

  @Override
  public void setPreferredLeader(long groupId, int nodeId) {
    Replica replica = findReplica(groupId);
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
    boolean wasUnopened = unopenedGroups.remove(groupId) != null;
    context.leaderCounts().addReplicas(LeaderCounts.Leader.NONE, wasUnopened ? -1 : 0);
    if (wasUnopened || replica != null) {
      context.wal().deleteGroup(groupId);
      context.stoppedReplicas().remove(groupId);
      context.scheduler().requestFlush();
    }
    forwarder.onGroupDeleted(groupId);
  }

  @Override
  public List<Long> listOpenGroupIds() {
    context.loop().assertInEventLoop();
    return replicas.keySet().stream().sorted().toList();
  }

  @Override
  public @Nullable ReplicaId findIdentity(long groupId) {
    Replica replica = findReplica(groupId);
    return replica == null ? null : replica.getRaft().getSelf();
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
    context.loop().assertInEventLoop();
    forwarder.propose(groupId, command, callback);
  }

  @Override
  public void proposeAsLeader(long groupId, long term, byte[] command, ProposalCallback callback) {
    Replica replica = findReplica(groupId);
    if (replica == null) {
      callback.onFailed(ProposalFailure.UNKNOWN_GROUP);
    } else {
      replica.proposeAsLeader(term, command, callback);
    }
  }

  @Override
  public void confirmRead(long groupId, Consumer<Boolean> callback) {
    Replica replica = findReplica(groupId);
    if (replica == null) {
      callback.accept(false);
    } else {
      replica.confirmRead(callback);
    }
  }

  @Override
  public boolean isDetached(long groupId) {
    Replica replica = findReplica(groupId);
    return replica != null && replica.isDetached();
  }

  @Override
  public boolean hasCaughtUp(long groupId) {
    Replica replica = findReplica(groupId);
    return replica != null && replica.hasAppliedLeaderLog();
  }

  @Override
  public boolean hasCaughtUpWithLeader(long groupId) {
    Replica replica = findReplica(groupId);
    return replica != null && replica.getRaft().hasCaughtUpWithLeader();
  }

  @Override
  public int getLeaderNodeId(long groupId) {
    Replica replica = findReplica(groupId);
    return replica == null ? NO_NODE : replica.getLeaderNodeId();
  }

  @Override
  public @Nullable GroupStatus getStatus(long groupId) {
    Replica replica = findReplica(groupId);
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
    Replica replica = findReplica(groupId);
    return replica != null && replica.modifyRaft().transferLeadership(targetNodeId);
  }

  @Override
  public @Nullable String changeMembership(
      long groupId, List<ReplicaId> voters, List<ReplicaId> learners) {
    Replica replica = findReplica(groupId);
    return replica == null
        ? "group " + groupId + " is not open"
        : replica.modifyRaft().changeMembership(voters, learners);
  }

  @Override
  public @Nullable String forceVoters(long groupId, List<ReplicaId> voters) {
    Replica replica = findReplica(groupId);
    if (replica == null) {
      return "group " + groupId + " is not open";
    }
    byte[] command =
        context.sessions().getFeatureLevel() >= FeatureLevel.LEVEL_3
            ? replica.getStateMachine().createRecoveryCommand(context.loop().getRandom().nextLong())
            : null;
    String refusal = replica.modifyRaft().forceConfiguration(voters, command);
    if (refusal == null) {
      // The operator has accepted the loss of whatever the other voters hold.
      copiedGroupIds.remove(groupId);
      context.stoppedReplicas().remove(groupId);
    }
    return refusal;
  }

  @Override
  public boolean hasGaps(long groupId) {
    Replica replica = findReplica(groupId);
    return replica != null && replica.getGapFreeIndex() != Long.MAX_VALUE;
  }

  @Override
  public List<OffsetRange> getGaps(long groupId) {
    return Objects.requireNonNull(findReplica(groupId)).getStateMachine().getGaps();
  }

  @Override
  public void abandonGaps(long groupId, List<OffsetRange> ranges, Runnable onDurable) {
    Objects.requireNonNull(findReplica(groupId)).getStateMachine().abandonGaps(ranges, onDurable);
  }

  @Override
  public void onGapsChanged(long groupId) {
    Replica replica = findReplica(groupId);
    if (replica != null) {
      replica.onGapsChanged();
    }
  }

  @Override
  public NodeHealth getHealth() {
    return node.getHealth();
  }

  @Override
  public ReplicaHealth getReplicaHealth() {
    return context.health();
  }

  private ReplicaProgress describeProgress(MemberStatus member) {
    int nodeId = member.replica().nodeId();
    NodeInfo peer =
        nodeId == context.nodeId()
            ? context.sessions().getLocalNode()
            : context.links().findConnectedPeer(nodeId);
    return new ReplicaProgress(
        member.replica(),
        member.isConnected() && peer != null,
        peer == null ? 0 : peer.incarnation(),
        member.matchIndex(),
        member.gapFreeIndex());
  }

  @Nullable GroupState captureState(long groupId) {
    Replica replica = findReplica(groupId);
    return replica == null ? null : replica.captureState();
  }

  private @Nullable Replica findReplica(long groupId) {
    context.loop().assertInEventLoop();
    return replicas.get(groupId);
  }

  FlushScheduler getScheduler() {
    return context.scheduler();
  }

  void onHealthChanged() {
    if (!isStopped) {
      leaderships.onHealthChanged();
    }
  }

  void runTick() {
    if (isStopped) {
      return;
    }
    if (context.health().hasDrainingRemotePeer()) {
      context.retainedEntries().expectRestart(context.loop().nanoTime());
    }
    leaderships.runTick();
    if (++tickCount % ReplicationNode.TICKS_PER_MAINTENANCE == 0) {
      List<Replica> activeReplicas = context.activeReplicas().listOpenReplicas();
      leaderships.returnLeaderships(
          activeReplicas, ReplicationNode.TICK_MILLIS * ReplicationNode.TICKS_PER_MAINTENANCE);
      context.uncommittedLimit().sampleReplicas(activeReplicas, replicas.size());
      for (Replica replica : activeReplicas) {
        replica.saveCommitHint();
        replica.getLeaderTracker().queryMembershipIfLeaderless();
      }
      context.activeReplicas().removeIdleReplicas(Replica::hasPeriodicWork);
      storage.runMaintenance();
    }
  }

  /** Returns whether every replica that was opened from a copied directory has caught up. */
  boolean verifyCopiedReplicas() {
    copiedGroupIds.removeIf(this::hasCaughtUp);
    return !isOpeningCopiedReplicas && copiedGroupIds.isEmpty();
  }

  void stop() {
    isStopped = true;
    context.scheduler().stop();
  }

  private final class PeerEvents implements GroupLinks.Listener {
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
      dispatcher.dispatchMessage(peer, message);
    }
  }
}

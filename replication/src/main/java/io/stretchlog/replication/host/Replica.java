package io.stretchlog.replication.host;

import static io.stretchlog.replication.api.Groups.NO_NODE;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.HardState;
import io.stretchlog.raft.Message;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.RaftHost;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.RecoveredState;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.raft.SnapshotMetadata;
import io.stretchlog.replication.api.Groups;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.replication.proto.LogEnd;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Timer;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** One open group on this node: connects its {@link RaftNode} to the WAL, peers and timers. */
public final class Replica implements RaftHost {
  /** Estimated heap cost of a retained entry beside its payload. */
  private static final int ENTRY_OVERHEAD_BYTES = 160;

  private static final long MAX_RANDOM_TERM_INCREMENT = 1024;

  private final long groupId;
  private final LoopContext context;
  private final Forwarder forwarder;
  private final RaftNode raft;
  private final ReplicaMessenger messenger;
  private final CommandApplier applier;
  private final SnapshotSender snapshotSender;
  private final LeaderTracker leaderTracker;
  private @Nullable Long2ObjectHashMap<Consumer<Boolean>> pendingReads;
  private @Nullable Timer timer;
  private @Nullable ElectionGuard electionGuard;

  private RetainedEntries.@Nullable AppliedRange retainedRange;
  private int preferredLeaderNodeId;

  private long newlyAppliedBytes;
  private long commitHint;
  private long appliedSessionVersion;
  private boolean hasAppliedLeaderLog;

  /** Whether the last flush found this replica caught up with its present leader. */
  private boolean wasCaughtUp;

  private boolean hasChangedGaps;
  private boolean isDirty;
  private boolean isClosed;

  /** Owned by {@link ActiveReplicas}. */
  boolean isActive;

  /** {@code requiredVoters} selects the node ids for which {@link ElectionGuard} has no timeout. */
  Replica(
      long groupId,
      ReplicaId self,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId,
      StateMachine stateMachine,
      @Nullable GroupState stored,
      ElectionGuard.RequiredVoters requiredVoters,
      LoopContext context,
      Forwarder forwarder) {
    this.groupId = groupId;
    this.context = context;
    this.forwarder = forwarder;
    this.preferredLeaderNodeId = preferredLeaderNodeId;
    ReplicatedStateHolder state = new ReplicatedStateHolder(groupId, stateMachine);
    RecoveredState recovered = stored == null ? RecoveredState.EMPTY : state.recover(stored);
    raft =
        new RaftNode(
            groupId,
            self,
            context.options().raft(),
            this,
            recovered,
            initialVoters,
            preferredLeaderNodeId);
    messenger = new ReplicaMessenger(groupId, raft, stateMachine, context, forwarder);
    applier = new CommandApplier(groupId, raft, state, messenger, context, forwarder);
    snapshotSender = new SnapshotSender(groupId, raft, state, context);
    electionGuard = new ElectionGuard(this, context, requiredVoters);
    commitHint = recovered.commitHint();
    appliedSessionVersion = context.sessionChanges().getVersion();
    leaderTracker = new LeaderTracker(this, context, forwarder);
  }

  /** Starts Raft, and applies the entries that are known to be committed. */
  public void start(boolean isCampaignAllowed) {
    raft.setCampaignAllowed(isCampaignAllowed);
    if (context.stoppedReplicas().contains(groupId)) {
      raft.startStopped();
    } else {
      raft.start();
    }
    context.activeReplicas().add(this);
    flush();
  }

  /** Needs no flush, so it leaves an idle replica idle. */
  public void setCampaignAllowed(boolean isAllowed) {
    raft.setCampaignAllowed(isAllowed);
  }

  public void close() {
    isClosed = true;
    leaderTracker.close();
    context.activeReplicas().add(this);
    if (timer != null) {
      timer.cancel();
    }
    applier.endLeadership();
    snapshotSender.close();
    if (pendingReads != null) {
      List<Consumer<Boolean>> callbacks = List.copyOf(pendingReads.values());
      pendingReads = null;
      callbacks.forEach(callback -> callback.accept(false));
    }
  }

  public boolean isClosed() {
    return isClosed;
  }

  public long getGroupId() {
    return groupId;
  }

  /** Returns the Raft node for getters; use {@link #modifyRaft} for every other call. */
  public RaftNode getRaft() {
    return raft;
  }

  /** Returns the Raft node, and schedules the flush that must follow a call to it. */
  public RaftNode modifyRaft() {
    applySessionChanges();
    if (!isDirty) {
      isDirty = true;
      context.scheduler().addDirtyReplica(this);
      context.activeReplicas().add(this);
    }
    return raft;
  }

  public CommandApplier getApplier() {
    return applier;
  }

  public ReplicaMessenger getMessenger() {
    return messenger;
  }

  public int getPreferredLeaderNodeId() {
    return preferredLeaderNodeId;
  }

  public void setPreferredLeaderNodeId(int nodeId) {
    preferredLeaderNodeId = nodeId;
    context.activeReplicas().add(this);
  }

  public int getLeaderNodeId() {
    ReplicaId leader = raft.getLeader();
    return leader == null ? NO_NODE : leader.nodeId();
  }

  LeaderTracker getLeaderTracker() {
    return leaderTracker;
  }

  /** Returns whether this replica can expect to apply new entries. */
  public boolean isMember() {
    return raft.getLeader() != null
        ? raft.getConfiguration().isMember(raft.getSelf())
        : leaderTracker.expectsLeader();
  }

  /** See {@link Groups#isDetached}. */
  public boolean isDetached() {
    return raft.getLeader() == null && !isMember();
  }

  /** Returns whether the group has had no leader for longer than requests may be held. */
  public boolean isHoldExpired() {
    return raft.getLeader() == null && leaderTracker.isHoldExpired();
  }

  /** Appends a proposal of any gateway; returns false if this replica cannot take it now. */
  public boolean acceptProposal(ProposalId id, byte[] command) {
    return raft.canPropose()
        && context.locator().holdsWriteLease()
        && (isLargeCommandPending(id, command)
            || (context.uncommittedLimit().hasCapacity(raft)
                && messenger.hasDiskSpaceFor(command)
                && modifyRaft().propose(id, command) != RaftNode.REFUSED));
  }

  /** A second copy would only be skipped, but after it had crossed the links as well. */
  private boolean isLargeCommandPending(ProposalId id, byte[] command) {
    return command.length >= PeerMessage.MIN_LARGE_BYTES
        && applier
            .getState()
            .getOrigins()
            .isAppliedBy(id, raft.getEntriesAfter(raft.getAppliedIndex()));
  }

  public void proposeAsLeader(long term, byte[] command, ProposalCallback callback) {
    applySessionChanges();
    if (raft.getTerm() != term || !raft.canPropose() || !context.locator().holdsWriteLease()) {
      callback.onFailed(ProposalFailure.NO_LEADER);
    } else {
      applier.awaitApply(modifyRaft().propose(null, command), term, callback);
    }
  }

  public void confirmRead(Consumer<Boolean> callback) {
    if (isHoldExpired() || leaderTracker.isExcluded() || raft.isStopped()) {
      callback.accept(false);
      return;
    }
    if (pendingReads == null) {
      pendingReads = new Long2ObjectHashMap<>();
    }
    long readId = context.loop().getRandom().nextLong(1, Long.MAX_VALUE);
    pendingReads.put(readId, callback);
    modifyRaft().requestRead(readId);
    expediteElection();
  }

  public void handleRaftMessage(NodeInfo peer, PeerMessage.Raft envelope) throws IOException {
    applySessionChanges();
    Message message = messenger.unwrapMessage(peer, envelope);
    if (message == null) {
      return;
    }
    ReplicaId sender = messenger.identifySender(peer, envelope.senderGeneration());
    if (message instanceof Message.PreVoteRequest && raft.getLeader() != null) {
      // Raft holds the request until this node has detected the leader's failure too.
      context.sessionChanges().watchReplica(this);
    }
    if (message instanceof Message.Append append
        && !append.entries().isEmpty()
        && context.scheduler().isSaturated()) {
      context.scheduler().getDroppedEntries().recordDrop(this, sender, append);
      // Answering probes prevents an election.
      if (append.isProbe()) {
        deliverMessage(sender, append.withEntries(List.of()));
      }
    } else {
      deliverMessage(sender, message);
    }
  }

  private void deliverMessage(ReplicaId sender, Message message) {
    if (electionGuard == null) {
      modifyRaft().step(sender, message);
    } else {
      electionGuard.handleMessage(sender, message);
    }
  }

  public void onLogEnd(int nodeId, LogEnd logEnd) {
    if (electionGuard != null) {
      electionGuard.onLogEnd(nodeId, logEnd);
    }
  }

  private void notifyElectionGuard(int nodeId) {
    if (electionGuard != null) {
      electionGuard.onSessionChanged(nodeId);
    }
  }

  /** Tells Raft of the sessions that have started or ended since the last call. */
  public void applySessionChanges() {
    long previousVersion = appliedSessionVersion;
    appliedSessionVersion = context.sessionChanges().getVersion();
    if (previousVersion != appliedSessionVersion && !isClosed) {
      context.sessionChanges().reportChanges(this, previousVersion);
    }
  }

  void onSessionChanged(int nodeId) {
    if (!messenger.isRelated(nodeId)) {
      return;
    }
    snapshotSender.onSessionChanged(nodeId);
    if (context.links().isConnected(nodeId)) {
      messenger.disableReferences();
      modifyRaft().onPeerConnected(nodeId);
    } else {
      modifyRaft().onPeerDisconnected(nodeId);
    }
    notifyElectionGuard(nodeId);
    if (messenger.isIgnoringNode()
        && !raft.getConfiguration()
            .hasQuorum(voter -> voter.equals(raft.getSelf()) || isPeerConnected(voter.nodeId()))) {
      stopIgnoringNode();
    }
  }

  /** Returns whether this replica has caught up with a leader since it was opened. */
  public boolean hasCaughtUp() {
    return electionGuard == null;
  }

  /** See {@link Groups#hasCaughtUp}. */
  public boolean hasAppliedLeaderLog() {
    hasAppliedLeaderLog |= raft.hasCaughtUpWithLeader();
    return hasAppliedLeaderLog && !raft.isStopped();
  }

  /** Treats the leader as disconnected until another is elected, or {@link #stopIgnoringNode}. */
  public void ignoreLeader() {
    int nodeId = getLeaderNodeId();
    stopIgnoringNode();
    messenger.replaceIgnoredNode(nodeId);
    modifyRaft().onPeerDisconnected(nodeId);
    expediteElection();
  }

  /** Returns whether a node was still ignored. */
  public boolean stopIgnoringNode() {
    int nodeId = messenger.replaceIgnoredNode(NO_NODE);
    if (nodeId == NO_NODE || isClosed) {
      return false;
    }
    messenger.sendReset(nodeId);
    onPeerReset(nodeId);
    return true;
  }

  /** Starts the election now if the leader is lost, because a request is waiting for one. */
  public void expediteElection() {
    applySessionChanges();
    if (raft.isAwaitingSuccessor()) {
      modifyRaft().expediteElection();
    }
  }

  public void onPeerReset(int nodeId) {
    messenger.disableReferences();
    modifyRaft().onPeerReset(nodeId);
    notifyElectionGuard(nodeId);
  }

  /** Deferred, because state machines report it from inside Raft callbacks. */
  public void onGapsChanged() {
    hasChangedGaps = true;
    modifyRaft();
  }

  void onDurable(long position) {
    if (!isClosed) {
      modifyRaft().onDurable(position);
    }
  }

  void flush() {
    // Raft's callbacks call modifyRaft, which must then have nothing to report.
    applySessionChanges();
    isDirty = false;
    if (isClosed) {
      return;
    }
    if (electionGuard != null && electionGuard.isFinished()) {
      electionGuard = null;
    }
    if (hasChangedGaps) {
      hasChangedGaps = false;
      raft.onGapsChanged();
    }
    raft.flush();
    boolean isCaughtUp = raft.hasCaughtUpWithLeader() && !raft.isStopped();
    hasAppliedLeaderLog |= isCaughtUp;
    if (!isCaughtUp || !wasCaughtUp) {
      wasCaughtUp = isCaughtUp;
      applier.getState().getStateMachine().onStatusChanged();
    }
    snapshotSender.releaseEntries();
    if (messenger.pollWithheldAppend()) {
      // The full follower then gets snapshots, whose log start lets it free space.
      raft.compactTo(raft.getAppliedIndex());
    }
    if (newlyAppliedBytes > 0) {
      retainedRange =
          context
              .retainedEntries()
              .add(
                  this,
                  retainedRange,
                  raft.getAppliedIndex(),
                  newlyAppliedBytes,
                  context.loop().nanoTime());
      newlyAppliedBytes = 0;
    }
  }

  /** See {@link SnapshotSender#isSending}. */
  public boolean isSendingSnapshot() {
    return snapshotSender.isSending();
  }

  void compactTo(long index) {
    if (!isClosed) {
      snapshotSender.compactTo(index);
    }
  }

  /** Lets a restarted replica serve what it has applied without waiting for a leader. */
  public void saveCommitHint() {
    if (raft.getAppliedIndex() > commitHint) {
      commitHint = raft.getAppliedIndex();
      context.wal().saveCommitHint(groupId, commitHint);
      context.scheduler().requestFlush();
    }
  }

  /** Returns whether periodic work remains even if no further event arrives. */
  public boolean hasPeriodicWork() {
    return isDirty
        || raft.getUncommittedBytes() > 0
        || raft.getLeader() == null
        || (raft.isLeader() && preferredLeaderNodeId != context.nodeId());
  }

  public GroupState captureState() {
    // Raft defers its WAL calls to a flush, and the capture must equal what those calls describe.
    flush();
    return applier.getState().capture(raft);
  }

  @Override
  public void send(ReplicaId to, Message message) {
    messenger.send(to, message);
  }

  @Override
  public long persistHardState(HardState hardState) {
    long position = context.wal().saveHardState(groupId, hardState.term(), hardState.votedFor());
    context.scheduler().awaitDurableHardState(position, this);
    return position;
  }

  @Override
  public long persistEntries(List<Entry> entries) {
    long position = 0;
    long sizeBytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      position = context.wal().appendEntry(groupId, entries.get(i));
      sizeBytes += entries.get(i).payload().length + ENTRY_OVERHEAD_BYTES;
    }
    context.scheduler().awaitDurable(position, this, sizeBytes);
    return position;
  }

  @Override
  public long persistSnapshot(long appliedIndex, SnapshotMetadata metadata, byte[] state) {
    byte[] snapshot = ReplicatedStateHolder.encodeStoredSnapshot(metadata, state);
    return trackWrite(
        context.wal().saveSnapshot(groupId, appliedIndex, metadata.index(), snapshot));
  }

  @Override
  public void apply(Entry entry) {
    newlyAppliedBytes += entry.payload().length + ENTRY_OVERHEAD_BYTES;
    applier.apply(entry);
  }

  @Override
  public byte @Nullable [] createSnapshot(ReplicaId member) {
    return messenger.isReachable(member) ? snapshotSender.createSnapshot(member) : null;
  }

  @Override
  public long getMaxInFlightBytes(ReplicaId member) {
    return context.links().isBacklogged(member.nodeId())
        ? 0
        : snapshotSender.getCatchUpWindowBytes(member);
  }

  @Override
  public boolean isTransferringEntries(ReplicaId member) {
    return context.links().isTransferringEntries(member.nodeId(), groupId);
  }

  @Override
  public boolean prepareSnapshotInstall(byte[] state) {
    return !context.wal().isFull() || applier.getState().prepareInstallOnFullDisk(state);
  }

  @Override
  public void installSnapshot(long appliedIndex, SnapshotMetadata metadata, byte[] state) {
    context.stats().installedSnapshotCount++;
    applier.endLeadership();
    applier.getState().install(appliedIndex, metadata.index(), state);
    context.loop().executeAfterBatch(applier::reportSkippedResults);
  }

  @Override
  public long getGapFreeIndex() {
    return getStateMachine().getGapFreeIndex();
  }

  public StateMachine getStateMachine() {
    return applier.getState().getStateMachine();
  }

  @Override
  public boolean isPeerConnected(int nodeId) {
    return messenger.isPeerConnected(nodeId);
  }

  /**
   * The wall clock is all that a rollback of the disk leaves intact. It also gives the later of two
   * histories the higher term, so that the replica that stops is the one that was absent.
   */
  @Override
  public long chooseNextTerm(long term) {
    long nowMillis = context.loop().currentTimeMillis();
    return nowMillis > term
        ? nowMillis
        : term + context.loop().getRandom().nextLong(1, MAX_RANDOM_TERM_INCREMENT);
  }

  @Override
  public void scheduleTimer(long minDelayMillis) {
    if (timer != null) {
      timer.cancel();
    }
    long delayMillis = minDelayMillis + context.loop().getRandom().nextLong(minDelayMillis + 1);
    timer = context.loop().scheduleMillis(delayMillis, () -> modifyRaft().onTimer());
  }

  @Override
  public void onLeaderChanged(long term, @Nullable ReplicaId leader) {
    wasCaughtUp = false;
    leaderTracker.recordLeader(leader);
    if (leader != null && messenger.isIgnoringNode()) {
      context.loop().executeAfterBatch(this::stopIgnoringNode);
    }
    if (isDetached()) {
      applier.getState().getStateMachine().onDetached();
    }
    if (raft.isLeader()) {
      context.stats().electionWinCount++;
      messenger.disableReferences();
    }
    applier.endLeadershipBefore(raft.isLeader() ? term : Long.MAX_VALUE);
    forwarder.reroute(groupId);
  }

  @Override
  public void onLeaderReady(long term) {
    applier.beginLeadership(term);
  }

  @Override
  public void onProposalsResumed() {
    forwarder.reroute(groupId);
  }

  @Override
  public void onReadCompleted(long readId, boolean isConfirmed) {
    Consumer<Boolean> callback = pendingReads == null ? null : pendingReads.remove(readId);
    if (callback != null) {
      callback.accept(isConfirmed);
    }
  }

  @Override
  public void onStopped(String reason, boolean hasDiverged) {
    context.stoppedReplicas().add(groupId, reason, hasDiverged);
    context.scheduler().requestFlush();
  }

  private long trackWrite(long position) {
    context.scheduler().awaitDurable(position, this, 0);
    return position;
  }
}

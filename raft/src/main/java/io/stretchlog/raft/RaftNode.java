package io.stretchlog.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica of one Raft group: a deterministic state machine without I/O, threads, clock or
 * randomness. Effects leave through {@link RaftHost}. One thread owns a node.
 *
 * <p>After one or more calls that are not getters, the host must call {@link #flush}, which applies
 * entries, delivers notifications and sends coalesced appends and acknowledgements.
 *
 * <p>Safety holds under loss, duplication and reordering of messages. Liveness assumes peer
 * sessions: delivery is reliable and ordered until the host reports the end of the session.
 */
public final class RaftNode {
  /** Result of {@link #propose} when nothing was appended. */
  public static final long REFUSED = -1;

  private final ReplicaState replica;

  /**
   * Creates the node without calling {@code host}; {@link #start} must follow.
   *
   * @param groupId spreads the designated successors of different groups over the voters
   * @param initialVoters the voters that the group was created with, or empty for a joining
   *     replica; any configuration in {@code recovered} takes precedence
   * @param preferredLeaderNodeId campaigns first until this replica has known a leader
   */
  public RaftNode(
      long groupId,
      ReplicaId self,
      RaftOptions options,
      RaftHost host,
      RecoveredState recovered,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId) {
    replica =
        new ReplicaState(
            groupId, self, options, host, recovered, initialVoters, preferredLeaderNodeId);
  }

  /** Starts looking for a leader. The next flush applies the entries up to the commit hint. */
  public void start() {
    replica.election.seekLeader();
  }

  /** Instead of {@link #start}, for a replica that has diverged: see {@link RaftHost#onStopped}. */
  public void startStopped() {
    replica.setStopped(true);
  }

  /** Stops a replica whose group has continued with another history. */
  public void stopAsDiverged(String reason) {
    replica.stop(reason, true);
  }

  public boolean isStopped() {
    return replica.isStopped();
  }

  /** Handles a message. Its entries must not be of type {@link Entry.Type#REFERENCE}. */
  public void step(ReplicaId from, Message message) {
    replica.step(from, message);
  }

  /** Performs the deferred work of all calls since the last flush. Not reentrant. */
  public void flush() {
    replica.flush();
  }

  /** Reports that every write up to {@code position} is durable. */
  public void onDurable(long position) {
    replica.writer.onDurable(position);
  }

  /** Reports that the timer of {@link RaftHost#scheduleTimer} has expired. */
  public void onTimer() {
    replica.onTimer();
  }

  /** Reports a new session with {@code nodeId}, before any of its messages. */
  public void onPeerConnected(int nodeId) {
    replica.onSessionChanged(nodeId);
  }

  /** Reports the end of a session; {@link RaftHost#isPeerConnected} must already return false. */
  public void onPeerDisconnected(int nodeId) {
    replica.onSessionChanged(nodeId);
  }

  /** Reports that {@code nodeId} has opened or closed its replica; messages may have been lost. */
  public void onPeerReset(int nodeId) {
    replica.onSessionChanged(nodeId);
  }

  /** Reports that {@link RaftHost#getGapFreeIndex} has changed. */
  public void onGapsChanged() {
    replica.follower.requestAck();
  }

  /** Returns whether the leader is lost, and its designated successor has not campaigned yet. */
  public boolean isAwaitingSuccessor() {
    return replica.election.isAwaitingSuccessor();
  }

  /** If {@link #isAwaitingSuccessor}, sends a pre-vote, which makes the successor campaign. */
  public void expediteElection() {
    if (isAwaitingSuccessor()) {
      replica.election.startPreVote();
    }
  }

  /** While false, this replica campaigns only if no equally complete voter can. */
  public void setCampaignAllowed(boolean isAllowed) {
    replica.election.setCampaignAllowed(isAllowed);
  }

  /** Appends a command and returns its index, or {@link #REFUSED} unless {@link #canPropose}. */
  public long propose(@Nullable ProposalId proposalId, byte[] command) {
    return replica.leadership == null ? REFUSED : replica.leadership.propose(proposalId, command);
  }

  /** Returns whether this replica leads and no leadership transfer is running. */
  public boolean canPropose() {
    return replica.leadership != null && !replica.leadership.isTransferring();
  }

  /**
   * Starts a linearizable read, on any member. {@link RaftHost#onReadCompleted} confirms it when
   * every entry that any replica knew to be committed at this call is applied here. Without a
   * leader the read is held; it fails after three timer periods.
   *
   * @param readId never reused by this replica, not even after a restart: count from a random value
   */
  public void requestRead(long readId) {
    replica.reads.add(readId);
  }

  /**
   * Starts a leadership transfer, which ends with {@link RaftHost#onLeaderChanged} or {@link
   * RaftHost#onProposalsResumed}. Returns false unless this replica leads, {@code targetNodeId}
   * hosts another voter that is connected, and no transfer to a different voter is running.
   */
  public boolean transferLeadership(int targetNodeId) {
    return replica.leadership != null && replica.leadership.startTransfer(targetNodeId, false);
  }

  /**
   * Like {@link #transferLeadership}, but does not wait for this replica's disk. The entries that
   * it has not fsynced have reached no follower and are discarded, so the target needs the third
   * vote.
   */
  public boolean transferLeadershipWithoutSync(int targetNodeId) {
    return replica.leadership != null && replica.leadership.startTransfer(targetNodeId, true);
  }

  /**
   * Takes the next step towards the given membership; call it again until {@link #getConfiguration}
   * is the result and is committed. A new voter first becomes a learner, and is promoted by joint
   * consensus once it is connected and gap-free up to the latest configuration entry. The leader
   * leaves the joint configuration by itself, and transfers its leadership if it was removed.
   *
   * @return null if a step was started or none is needed, otherwise the reason for the refusal
   */
  public @Nullable String changeMembership(List<ReplicaId> voters, List<ReplicaId> learners) {
    return MembershipChange.takeNextStep(replica, voters, learners);
  }

  /**
   * Operator's last resort when a majority is lost for good: replaces the configuration without
   * consensus. Entries that this replica lacks are lost, and all that it holds become committed.
   * {@code voters} are this replica and new, empty replicas; the commit rule is unchanged. The
   * former members must never run again.
   *
   * @param command applied between the surviving entries and all later ones, unless it is null
   * @return null on success, otherwise the reason for the refusal
   */
  public @Nullable String forceConfiguration(List<ReplicaId> voters, byte @Nullable [] command) {
    return MembershipChange.force(replica, voters, command);
  }

  /** Drops the entries up to {@code index}, at most the applied ones, from memory. */
  public void compactTo(long index) {
    replica.log.compactTo(Math.min(index, replica.getAppliedIndex()));
  }

  /** Returns the metadata of a checkpoint at the applied index. */
  public SnapshotMetadata getSnapshotMetadata() {
    return replica.log.getSnapshotMetadata(replica.getAppliedIndex());
  }

  /** Returns a copy of the entries after {@code index}, which is at least first retained - 1. */
  public List<Entry> getEntriesAfter(long index) {
    return replica.log.getEntries(index + 1, replica.log.getLastIndex(), Long.MAX_VALUE);
  }

  /** Returns the entry at {@code index}, which must be retained. */
  public Entry getEntry(long index) {
    return replica.log.getEntry(index);
  }

  /** Returns the memory held by retained entries: payloads plus a fixed overhead for each. */
  public long getRetainedBytes() {
    return replica.log.getBytesBetween(0, replica.log.getLastIndex());
  }

  /** Returns the part of {@link #getRetainedBytes} in (afterIndex, toIndex]. */
  public long getRetainedBytesBetween(long afterIndex, long toIndex) {
    return replica.log.getBytesBetween(afterIndex, toIndex);
  }

  /** Returns the part of {@link #getRetainedBytes} that is not known to be committed. */
  public long getUncommittedBytes() {
    return replica.log.getBytesBetween(replica.getCommitIndex(), replica.log.getLastIndex());
  }

  /** Returns the lowest index in memory, or the last index + 1 if there is none. */
  public long getFirstRetainedIndex() {
    return replica.log.getBaseIndex() + 1;
  }

  public ReplicaId getSelf() {
    return replica.self;
  }

  public HardState getHardState() {
    return replica.writer.getHardState();
  }

  public long getTerm() {
    return replica.getTerm();
  }

  public @Nullable ReplicaId getLeader() {
    return replica.getLeader();
  }

  public boolean isLeader() {
    return replica.leadership != null;
  }

  /** Returns whether this replica leads and has applied an entry of its term. */
  public boolean isLeaderReady() {
    return replica.leadership != null && replica.leadership.isReady();
  }

  /**
   * Returns whether this replica has a leader, and has applied every entry that was committed when
   * it last found that leader.
   */
  public boolean hasCaughtUpWithLeader() {
    return isLeader() ? isLeaderReady() : replica.follower.hasCaughtUp();
  }

  public long getLastIndex() {
    return replica.log.getLastIndex();
  }

  public long getLastTerm() {
    return replica.log.getLastTerm();
  }

  public long getCommitIndex() {
    return replica.getCommitIndex();
  }

  /** During {@link RaftHost#apply}, this is already the index of the entry being applied. */
  public long getAppliedIndex() {
    return replica.getAppliedIndex();
  }

  /** Returns the latest configuration, which may be uncommitted. */
  public Configuration getConfiguration() {
    return replica.log.getConfiguration();
  }

  public long getConfigurationIndex() {
    return replica.log.getConfigurationIndex();
  }

  /** Returns the progress of every member, this one included; empty unless this replica leads. */
  public List<MemberStatus> listMemberStatuses() {
    return replica.leadership == null ? List.of() : replica.leadership.listMemberStatuses();
  }
}

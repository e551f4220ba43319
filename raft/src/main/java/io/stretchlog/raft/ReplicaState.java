package io.stretchlog.raft;

import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.Message.AppendAck;
import io.stretchlog.raft.Message.AppendRejection;
import io.stretchlog.raft.Message.InstallSnapshot;
import io.stretchlog.raft.Message.PreVoteRequest;
import io.stretchlog.raft.Message.PreVoteResponse;
import io.stretchlog.raft.Message.ReadRequest;
import io.stretchlog.raft.Message.ReadResponse;
import io.stretchlog.raft.Message.StepDown;
import io.stretchlog.raft.Message.TimeoutNow;
import io.stretchlog.raft.Message.VoteRequest;
import io.stretchlog.raft.Message.VoteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state that all roles share, the transitions between roles, and message dispatch.
 *
 * <p>A replica leads ({@code leadership} is set), follows ({@code leader} is another replica) or is
 * leaderless, in which case {@link Election} may be campaigning. Only this class changes the role.
 */
final class ReplicaState {
  final ReplicaId self;
  final RaftOptions options;
  final RaftHost host;
  final RaftLog log;
  final LogWriter writer;
  final Election election;
  final Follower follower;
  final ReadQueue reads;
  @Nullable Leadership leadership;

  private @Nullable ReplicaId leader;
  private boolean isLeaderChangeUnreported;
  private boolean isTimerScheduled;
  private boolean isStopped;
  private long commitIndex;
  private long appliedIndex;

  ReplicaState(
      long groupId,
      ReplicaId self,
      RaftOptions options,
      RaftHost host,
      RecoveredState recovered,
      List<ReplicaId> initialVoters,
      int preferredLeaderNodeId) {
    this.self = Interner.REPLICA_IDS.intern(self);
    this.options = options;
    this.host = host;
    log = new RaftLog(recovered, initialVoters);
    writer = new LogWriter(host, log, recovered.hardState());
    appliedIndex = log.getBaseIndex();
    commitIndex = Math.clamp(recovered.commitHint(), appliedIndex, log.getLastIndex());
    election = new Election(this, new SuccessorOrder(groupId, preferredLeaderNodeId));
    follower = new Follower(this);
    reads = new ReadQueue(this);
  }

  long getTerm() {
    return writer.getTerm();
  }

  @Nullable ReplicaId getLeader() {
    return leader;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  boolean isConfigurationCommitted() {
    return log.getConfigurationIndex() <= commitIndex;
  }

  /** An earlier identity of this node is a member that can never be reached. */
  boolean isReachable(ReplicaId member) {
    return member.nodeId() == self.nodeId()
        ? member.equals(self)
        : host.isPeerConnected(member.nodeId());
  }

  /**
   * Returns whether a follower may conclude that an entry of the leader's term is committed from
   * the fact that both have fsynced it. See journal/one-round-trip.md.
   */
  boolean isCommittingPair(ReplicaId first, ReplicaId second) {
    return isConfigurationCommitted()
        && !log.getConfiguration().isJoint()
        && isQuorum(first, second);
  }

  boolean isQuorum(ReplicaId first, ReplicaId second) {
    return log.getConfiguration().hasQuorum(voter -> voter.equals(first) || voter.equals(second));
  }

  void send(ReplicaId to, Message message) {
    if (to.nodeId() != self.nodeId()) {
      writer.send(to, message);
    }
  }

  void commitTo(long index) {
    Invariants.check(
        index <= log.getLastIndex(),
        "commit index %d is beyond last index %d",
        index,
        log.getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  void restartTimer(long minDelayMillis) {
    isTimerScheduled = true;
    host.scheduleTimer(minDelayMillis);
  }

  /** Leaves a pending timer alone, so that a busy group schedules one per period. */
  void ensureTimer(long minDelayMillis) {
    if (!isTimerScheduled) {
      restartTimer(minDelayMillis);
    }
  }

  boolean isStopped() {
    return isStopped;
  }

  void setStopped(boolean newValue) {
    isStopped = newValue;
  }

  /** See {@link RaftHost#onStopped}. */
  void stop(String reason, boolean hasDiverged) {
    isStopped = true;
    dropLeader(true);
    host.onStopped(reason, hasDiverged);
  }

  void step(ReplicaId from, Message message) {
    if (isStopped) {
      return;
    }
    switch (message) {
      case Append append -> {
        if (acceptLeader(from, append.term())) {
          follower.onAppend(from, append);
        }
      }
      case InstallSnapshot snapshot -> {
        if (acceptLeader(from, snapshot.term())) {
          follower.onInstallSnapshot(snapshot);
        }
      }
      case AppendAck ack -> {
        Leadership current = findLeadership(from, ack.term());
        if (current != null && ack.matchIndex() > log.getLastIndex()) {
          stop(
              "%s has acknowledged index %d, beyond last index %d"
                  .formatted(from, ack.matchIndex(), log.getLastIndex()),
              false);
        } else if (current != null) {
          current.onAck(from, ack);
        }
      }
      case AppendRejection rejection -> {
        Leadership current = findLeadership(from, rejection.term());
        if (current != null) {
          current.onRejection(from, rejection);
        }
      }
      case ReadRequest request -> {
        Leadership current = findLeadership(from, request.term());
        if (current != null) {
          current.onReadRequest(from, request.readId());
        }
      }
      case ReadResponse response -> reads.onResponse(response);
      case PreVoteRequest request -> election.onPreVoteRequest(from, request);
      case PreVoteResponse response -> election.onPreVoteResponse(from, response);
      case VoteRequest request -> election.onVoteRequest(from, request);
      case VoteResponse response -> election.onVoteResponse(from, response);
      case TimeoutNow timeoutNow -> election.onTimeoutNow(from, timeoutNow);
      case StepDown stepDown -> {
        if (from.equals(leader) && stepDown.term() >= getTerm()) {
          dropLeader(stepDown.needsSuccessor());
        }
      }
    }
  }

  /** Follows {@code from}, unless {@code term} is stale. */
  private boolean acceptLeader(ReplicaId from, long term) {
    if (term < getTerm()) {
      send(from, new AppendRejection(getTerm(), 0, 0, 0));
      return false;
    }
    if (term > getTerm()) {
      enterTerm(term, null);
      endLeadership(false);
      setLeader(from);
    } else if (leader == null) {
      setLeader(from);
    }
    if (!from.equals(leader)) {
      stop("both %s and %s lead term %d".formatted(leader, from, term), false);
    }
    return !isStopped;
  }

  /** Returns this replica's leadership if it is the one that a follower of {@code term} means. */
  private @Nullable Leadership findLeadership(ReplicaId from, long term) {
    if (term > getTerm()) {
      adoptTerm(term, true);
    } else if (term == getTerm() && leadership == null) {
      send(from, new StepDown(term, true));
    }
    return term == getTerm() ? leadership : null;
  }

  /** Becomes a leaderless follower of the higher {@code term}. */
  void adoptTerm(long term, boolean needsSuccessor) {
    enterTerm(term, null);
    dropLeader(needsSuccessor);
  }

  /** Starts {@code term} with a vote for this replica. */
  void startOwnTerm(long term) {
    enterTerm(term, self);
    dropLeader(false);
  }

  private void enterTerm(long term, @Nullable ReplicaId votedFor) {
    writer.setHardState(term, votedFor);
    follower.resetTerm();
  }

  /** Forgets the leader, or steps down and announces it. The term stays. */
  void dropLeader(boolean needsSuccessor) {
    endLeadership(needsSuccessor);
    if (leader != null) {
      setLeader(null);
    }
    election.onLeaderLost(needsSuccessor);
  }

  private void endLeadership(boolean needsSuccessor) {
    if (leadership != null) {
      leadership.announceStepDown(needsSuccessor);
      leadership = null;
    }
  }

  void becomeLeader(List<Election.Vote> votes) {
    setLeader(self);
    leadership = new Leadership(this);
    leadership.start(votes);
  }

  private void setLeader(@Nullable ReplicaId newLeader) {
    leader = newLeader;
    isLeaderChangeUnreported = true;
    follower.onLeaderChanged();
    if (newLeader != null) {
      election.onLeaderFound(newLeader);
      reads.requestResend();
    }
  }

  void onSessionChanged(int nodeId) {
    election.dropHeldPreVote(nodeId);
    if (leadership != null) {
      leadership.onSessionChanged(nodeId);
    } else if (leader == null) {
      election.onSessionChanged(nodeId);
    } else if (leader.nodeId() == nodeId) {
      dropLeader(true);
    }
  }

  void onTimer() {
    isTimerScheduled = false;
    reads.onTimer();
    if (leadership != null) {
      leadership.onTimer();
    } else if (leader == null) {
      election.onTimer();
    }
  }

  /** Callbacks run before anything is sent, so that what they propose or read is included. */
  void flush() {
    if (leadership != null) {
      leadership.advanceCommit();
    } else {
      follower.advanceCommit();
    }
    // Applying only durable entries makes every applied index a safe commit hint.
    applyTo(Math.min(commitIndex, writer.getDurableIndex()));
    if (leadership != null) {
      leadership.reportResumedProposals();
    }
    reads.flush();
    if (leadership != null) {
      leadership.flush();
    } else if (leader != null) {
      follower.sendAck(leader);
    }
    writer.writeHardState();
    if (isLeaderChangeUnreported) {
      // A removed leader has just handed over; it cannot lead again without a message.
      flush();
    }
  }

  /** Reports a leader change first, so that the host never applies under a stale leadership. */
  private void applyTo(long index) {
    if (isLeaderChangeUnreported) {
      isLeaderChangeUnreported = false;
      host.onLeaderChanged(getTerm(), leader);
    }
    while (appliedIndex < index) {
      Entry entry = log.getEntry(++appliedIndex);
      host.apply(entry);
      if (leadership != null && entry.index() == leadership.getTermStartIndex()) {
        host.onLeaderReady(entry.term());
      }
    }
  }

  /**
   * Applies every committed entry of the log, then jumps to the snapshot unless the host defers it.
   */
  boolean installSnapshot(SnapshotMetadata metadata, byte[] state) {
    applyTo(commitIndex);
    if (!host.prepareSnapshotInstall(state)) {
      return false;
    }
    host.installSnapshot(appliedIndex, metadata, state);
    long provenIndex = commitIndex;
    commitIndex = metadata.index();
    appliedIndex = metadata.index();
    writer.replaceLog(provenIndex, metadata, state);
    return true;
  }
}

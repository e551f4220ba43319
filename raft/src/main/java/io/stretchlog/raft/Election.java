package io.stretchlog.raft;

import io.stretchlog.raft.Message.PreVoteRequest;
import io.stretchlog.raft.Message.PreVoteResponse;
import io.stretchlog.raft.Message.TimeoutNow;
import io.stretchlog.raft.Message.VoteRequest;
import io.stretchlog.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Pre-votes and votes, as candidate and as voter. Safety rests on {@link #onVoteRequest} and {@link
 * #onVoteResponse} alone; the rest decides who campaigns when. See journal/brokers-fail.md.
 *
 * <p>A replica answers regardless of its own configuration, which may be stale or empty. Candidates
 * count only the identities that theirs names.
 */
final class Election {
  /** A new group's replicas open at different times, so the preferred leader gets more time. */
  private static final int NEW_GROUP_TIMEOUT_FACTOR = 4;

  private static final int LAST_RESORT_TIMEOUT_FACTOR = 2;

  private static final int MAX_DOUBLING_COUNT = 3;

  /** A granted vote, and the end of the voter's log. */
  record Vote(ReplicaId voter, long lastIndex, long lastTerm) {}

  private record HeldPreVote(ReplicaId from, PreVoteRequest request) {}

  private enum Phase {
    IDLE,
    PRE_VOTE,
    VOTE
  }

  private final ReplicaState replica;
  private final SuccessorOrder successorOrder;

  private Phase phase = Phase.IDLE;

  /** Granted in the current phase. */
  private List<Vote> votes = List.of();

  /** Received while a leader was known; at most one per node. */
  private @Nullable List<HeldPreVote> heldPreVotes;

  /** Once set, ties are no longer broken by rank, so a stuck favourite cannot block the group. */
  private boolean hasTimedOut;

  /** The votes that this replica has cast since a leader was known or a session changed. */
  private int castVoteCount;

  private boolean isCampaignAllowed = true;
  private boolean isAwaitingSuccessor;

  Election(ReplicaState replica, SuccessorOrder successorOrder) {
    this.replica = replica;
    this.successorOrder = successorOrder;
  }

  void setCampaignAllowed(boolean isAllowed) {
    isCampaignAllowed = isAllowed;
  }

  boolean isAwaitingSuccessor() {
    return isAwaitingSuccessor;
  }

  void onLeaderFound(ReplicaId leader) {
    setPhase(Phase.IDLE);
    hasTimedOut = false;
    castVoteCount = 0;
    successorOrder.setLastLeader(leader);
  }

  void onLeaderLost(boolean needsSuccessor) {
    setPhase(Phase.IDLE);
    List<HeldPreVote> held = heldPreVotes;
    heldPreVotes = null;
    if (canCampaign()) {
      replica.restartTimer(getTimeoutMillis());
    }
    if (needsSuccessor && !replica.isStopped()) {
      seekLeader();
      isAwaitingSuccessor = phase == Phase.IDLE && canCampaign();
      if (held != null) {
        held.forEach(preVote -> answerPreVote(preVote.from(), preVote.request(), true));
      }
    }
  }

  /** Campaigns if this replica is the designated successor, and otherwise waits for the timer. */
  void seekLeader() {
    if (replica.getLeader() != null || phase != Phase.IDLE || !canCampaign()) {
      return;
    }
    List<ReplicaId> voters = replica.log.getConfiguration().voters();
    if (replica.self.equals(successorOrder.findSuccessor(voters, replica::isReachable))) {
      startPreVote();
    } else {
      replica.ensureTimer(getTimeoutMillis());
    }
  }

  void onSessionChanged(int nodeId) {
    castVoteCount = 0;
    if (!canCampaign()) {
      setPhase(Phase.IDLE);
      hasTimedOut = false;
    } else if (phase == Phase.IDLE) {
      seekLeader();
    } else {
      for (ReplicaId member : replica.log.getConfiguration().listMembers()) {
        if (member.nodeId() == nodeId) {
          sendRequest(member);
        }
      }
    }
  }

  /** Without a reachable quorum the timer stops; the next session restarts it. */
  void onTimer() {
    if (canCampaign()) {
      hasTimedOut = true;
      startPreVote();
    }
  }

  /**
   * A voter that an uncommitted configuration removes still campaigns, without counting its own
   * vote: it may be the only holder of that entry, so that nobody else can win.
   */
  private boolean canCampaign() {
    Configuration configuration = replica.log.getConfiguration();
    Configuration previous =
        replica.isConfigurationCommitted() ? null : replica.log.getPreviousConfiguration();
    return !replica.isStopped()
        && (configuration.isVoter(replica.self)
            || (previous != null && previous.isVoter(replica.self)))
        && configuration.hasQuorum(replica::isReachable);
  }

  /** Backs off, because votes that queue for longer than a fixed timeout would elect nobody. */
  private long getTimeoutMillis() {
    int doublingCount = Math.clamp(castVoteCount - 1, 0, MAX_DOUBLING_COUNT);
    long timeoutMillis = replica.options.electionTimeoutMillis() << doublingCount;
    if (replica.getTerm() == 0) {
      return timeoutMillis * NEW_GROUP_TIMEOUT_FACTOR;
    }
    return isCampaignAllowed ? timeoutMillis : timeoutMillis * LAST_RESORT_TIMEOUT_FACTOR;
  }

  private void setPhase(Phase newPhase) {
    phase = newPhase;
    isAwaitingSuccessor = false;
    votes = newPhase == Phase.IDLE ? List.of() : new ArrayList<>(2);
  }

  void startPreVote() {
    replica.restartTimer(getTimeoutMillis());
    startPhase(Phase.PRE_VOTE);
  }

  private void startVote() {
    castVoteCount++;
    long unforcedTerm = replica.getTerm() % MembershipChange.FORCED_TERM_INCREMENT;
    long increment = replica.host.chooseNextTerm(unforcedTerm) - unforcedTerm;
    replica.startOwnTerm(replica.getTerm() + increment);
    startPhase(Phase.VOTE);
  }

  private void startPhase(Phase newPhase) {
    setPhase(newPhase);
    replica.log.getConfiguration().listMembers().forEach(this::sendRequest);
  }

  private void sendRequest(ReplicaId to) {
    RaftLog log = replica.log;
    if (!log.getConfiguration().isVoter(to) || !replica.isReachable(to)) {
      return;
    }
    if (phase == Phase.PRE_VOTE) {
      replica.send(
          to,
          new PreVoteRequest(
              replica.getTerm() + 1, log.getLastIndex(), log.getLastTerm(), !isCampaignAllowed));
    } else if (phase == Phase.VOTE) {
      replica.send(to, new VoteRequest(replica.getTerm(), log.getLastIndex(), log.getLastTerm()));
    }
  }

  void onPreVoteRequest(ReplicaId from, PreVoteRequest request) {
    if (replica.leadership != null) {
      replica.leadership.onPreVoteRequest(from);
    } else if (replica.getLeader() == null) {
      answerPreVote(from, request, false);
    } else {
      // Failure detectors fire at different times. A refusal would cost the sender a timeout.
      dropHeldPreVote(from.nodeId());
      if (heldPreVotes == null) {
        heldPreVotes = new ArrayList<>(1);
      }
      heldPreVotes.add(new HeldPreVote(from, request));
    }
  }

  void dropHeldPreVote(int nodeId) {
    if (heldPreVotes != null) {
      heldPreVotes.removeIf(held -> held.from().nodeId() == nodeId);
    }
  }

  private void answerPreVote(ReplicaId from, PreVoteRequest request, boolean wasHeld) {
    boolean isTermNew = request.term() > replica.getTerm();
    int logOrder = replica.log.compareLogEnd(request.lastIndex(), request.lastTerm());
    boolean shouldTakeOver =
        isTermNew && (logOrder < 0 || (logOrder == 0 && winsTie(from, request))) && canCampaign();
    if (isTermNew && logOrder >= 0 && !shouldTakeOver) {
      if (phase != Phase.VOTE) {
        // Two pre-candidates that both went on would split the vote.
        setPhase(Phase.IDLE);
      }
      replica.send(from, new PreVoteResponse(request.term(), true));
      return;
    }
    replica.send(from, new PreVoteResponse(replica.getTerm(), false));
    if (!shouldTakeOver) {
      return;
    }
    // The request shows what a grant would: its sender has no leader, and neither a higher term nor
    // a longer log. A held request does not, because its sender may have found the leader since.
    if (!wasHeld
        && phase != Phase.VOTE
        && request.term() == replica.getTerm() + 1
        && replica.isQuorum(replica.self, from)) {
      startVote();
    } else if (phase == Phase.IDLE) {
      startPreVote();
    } else {
      sendRequest(from);
    }
  }

  private boolean winsTie(ReplicaId from, PreVoteRequest request) {
    if (hasTimedOut) {
      return false;
    }
    boolean isLastResort = !isCampaignAllowed;
    if (isLastResort != request.isLastResort()) {
      return request.isLastResort();
    }
    return phase == Phase.PRE_VOTE && successorOrder.precedes(replica.self, from);
  }

  void onPreVoteResponse(ReplicaId from, PreVoteResponse response) {
    if (response.isGranted()) {
      if (phase == Phase.PRE_VOTE
          && response.term() == replica.getTerm() + 1
          && recordVote(new Vote(from, 0, 0))) {
        startVote();
      }
    } else if (response.term() > replica.getTerm()) {
      boolean shouldRetry = phase == Phase.PRE_VOTE;
      replica.adoptTerm(response.term(), !shouldRetry);
      if (shouldRetry) {
        startPreVote();
      }
    }
  }

  void onVoteRequest(ReplicaId from, VoteRequest request) {
    RaftLog log = replica.log;
    boolean isLogComplete = log.compareLogEnd(request.lastIndex(), request.lastTerm()) >= 0;
    if (request.term() > replica.getTerm()) {
      // A leader that refuses the candidate cannot tell its followers that a successor exists.
      replica.adoptTerm(request.term(), replica.leadership != null && !isLogComplete);
    }
    ReplicaId votedFor = replica.writer.getHardState().votedFor();
    boolean isGranted =
        request.term() == replica.getTerm()
            && isLogComplete
            && (votedFor == null || votedFor.equals(from));
    if (isGranted) {
      castVoteCount++;
      replica.writer.setHardState(request.term(), from);
      setPhase(Phase.IDLE);
    }
    replica.send(
        from,
        new VoteResponse(replica.getTerm(), isGranted, log.getLastIndex(), log.getLastTerm()));
  }

  void onVoteResponse(ReplicaId from, VoteResponse response) {
    if (response.term() > replica.getTerm()) {
      replica.adoptTerm(response.term(), true);
    } else if (phase == Phase.VOTE
        && response.term() == replica.getTerm()
        && response.isGranted()
        && recordVote(new Vote(from, response.lastIndex(), response.lastTerm()))) {
      // The own vote and log are durable: the requests were held until then.
      replica.becomeLeader(votes);
    }
  }

  /** Returns whether the phase has a quorum now. */
  private boolean recordVote(Vote vote) {
    if (!hasVoted(vote.voter())) {
      votes.add(vote);
    }
    return replica.log.getConfiguration().hasQuorum(this::hasVoted);
  }

  private boolean hasVoted(ReplicaId voter) {
    return voter.equals(replica.self)
        || votes.stream().anyMatch(vote -> vote.voter().equals(voter));
  }

  void onTimeoutNow(ReplicaId from, TimeoutNow timeoutNow) {
    if (from.equals(replica.getLeader())
        && timeoutNow.term() == replica.getTerm()
        && replica.log.compareLogEnd(timeoutNow.lastIndex(), timeoutNow.term()) <= 0
        && canCampaign()) {
      startVote();
    }
  }
}

package io.stretchlog.raft;

import io.stretchlog.raft.Message.AppendAck;
import io.stretchlog.raft.Message.AppendRejection;
import io.stretchlog.raft.Message.StepDown;
import io.stretchlog.raft.Message.TimeoutNow;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state of a leader, from its election to its step-down. */
final class Leadership {
  private static final byte[] NO_PAYLOAD = {};

  private final ReplicaState replica;
  private final LeaderReads reads;

  /** Every member of the latest configuration except this replica. */
  private final List<Progress> followers = new ArrayList<>(2);

  private final long termStartIndex;
  private boolean isTermTablePruned;

  private @Nullable Progress transferTarget;
  private boolean transferSkipsUnsyncedEntries;
  private boolean isTimeoutNowSent;
  private boolean isResumeUnreported;

  Leadership(ReplicaState replica) {
    this.replica = replica;
    reads = new LeaderReads(replica);
    termStartIndex = replica.log.getLastIndex() + 1;
  }

  /** Appends the term's first entry. {@code votes} tell where the voters' logs end. */
  void start(List<Election.Vote> votes) {
    updateFollowers();
    if (replica.log.getConfigurationIndex() == 0) {
      // Index 1 holds the initial configuration, so that every non-empty log defines one.
      appendConfiguration(replica.log.getConfiguration());
    } else {
      append(Entry.Type.NO_OP, null, NO_PAYLOAD);
    }
    for (Election.Vote vote : votes) {
      Progress follower = findFollower(vote.voter());
      if (follower != null) {
        follower.probeFrom(vote.lastIndex(), vote.lastTerm());
      }
    }
  }

  long getTermStartIndex() {
    return termStartIndex;
  }

  boolean isReady() {
    return replica.getAppliedIndex() >= termStartIndex;
  }

  boolean isTransferring() {
    return transferTarget != null;
  }

  long propose(@Nullable ProposalId proposalId, byte[] command) {
    return isTransferring() ? RaftNode.REFUSED : append(Entry.Type.COMMAND, proposalId, command);
  }

  void appendConfiguration(Configuration configuration) {
    append(Entry.Type.CONFIGURATION, null, StateCodec.encodeConfiguration(configuration));
    updateFollowers();
  }

  private long append(Entry.Type type, @Nullable ProposalId proposalId, byte[] payload) {
    long index = replica.log.getLastIndex() + 1;
    replica.writer.append(List.of(new Entry(index, replica.getTerm(), type, proposalId, payload)));
    return index;
  }

  private void updateFollowers() {
    Configuration configuration = replica.log.getConfiguration();
    for (int i = followers.size() - 1; i >= 0; i--) {
      if (!configuration.isMember(followers.get(i).member)) {
        ReplicaId removed = followers.remove(i).member;
        // A newer identity on the same node would take the message as its own.
        if (configuration.listMembers().stream()
            .noneMatch(member -> member.nodeId() == removed.nodeId())) {
          replica.send(removed, new StepDown(replica.getTerm(), false));
        }
      }
    }
    followers.forEach(Progress::onConfigurationChanged);
    for (ReplicaId member : configuration.listMembers()) {
      if (!member.equals(replica.self) && findFollower(member) == null) {
        followers.add(new Progress(replica, member));
      }
    }
  }

  @Nullable Progress findFollower(ReplicaId member) {
    for (int i = 0; i < followers.size(); i++) {
      if (followers.get(i).member.equals(member)) {
        return followers.get(i);
      }
    }
    return null;
  }

  /** Returns whether this replica, if it votes, and the matching followers are a quorum. */
  boolean hasQuorum(Configuration configuration, Predicate<Progress> isIncluded) {
    return configuration.hasQuorum(voter -> {
      Progress follower = findFollower(voter);
      return follower == null ? voter.equals(replica.self) : isIncluded.test(follower);
    });
  }

  void onAck(ReplicaId from, AppendAck ack) {
    Progress follower = findFollower(from);
    if (follower != null) {
      follower.onAck(ack);
      if (!reads.isEmpty()) {
        reads.respond(round ->
            hasQuorum(replica.log.getConfiguration(), other -> other.getAckedReadRound() >= round));
      }
    }
  }

  void onRejection(ReplicaId from, AppendRejection rejection) {
    Progress follower = findFollower(from);
    if (follower != null) {
      follower.onRejection(rejection);
    }
  }

  void onReadRequest(ReplicaId from, long readId) {
    if (from.equals(replica.self) || findFollower(from) != null) {
      reads.add(from, readId);
    }
  }

  /** A member that campaigns does not know this leader; a probe tells it. */
  void onPreVoteRequest(ReplicaId from) {
    Progress follower = findFollower(from);
    if (follower != null) {
      follower.restartProbing();
    }
  }

  void onSessionChanged(int nodeId) {
    for (Progress follower : followers) {
      if (follower.member.nodeId() == nodeId) {
        follower.onSessionChanged();
      }
    }
    checkQuorum(transferTarget != null && transferTarget.member.nodeId() == nodeId);
  }

  void onTimer() {
    followers.forEach(Progress::onTimer);
    checkQuorum(isTransferring());
  }

  private void checkQuorum(boolean hasTransferFailed) {
    Configuration configuration = replica.log.getConfiguration();
    if (!hasQuorum(configuration, Progress::isAlive) || (hasTransferFailed && isRemoved())) {
      replica.dropLeader(true);
    } else if (hasTransferFailed) {
      transferTarget = null;
      isResumeUnreported = true;
    }
  }

  private boolean isRemoved() {
    return replica.isConfigurationCommitted()
        && !replica.log.getConfiguration().isVoter(replica.self);
  }

  void announceStepDown(boolean needsSuccessor) {
    for (Progress follower : followers) {
      replica.send(follower.member, new StepDown(replica.getTerm(), needsSuccessor));
    }
  }

  /** Commits what a quorum has fsynced, then takes the steps that wait for a commit. */
  void advanceCommit() {
    Configuration configuration = replica.log.getConfiguration();
    for (int i = 0; i < followers.size(); i++) {
      long index = Math.min(followers.get(i).getMatchIndex(), replica.writer.getDurableIndex());
      // An entry of an earlier term commits only through one of this term.
      if (index > replica.getCommitIndex()
          && index >= termStartIndex
          && hasQuorum(configuration, follower -> follower.getMatchIndex() >= index)) {
        replica.commitTo(index);
      }
    }
    if (replica.getCommitIndex() < termStartIndex
        || !replica.isConfigurationCommitted()
        || isTransferring()) {
      return;
    }
    if (configuration.isJoint()) {
      leaveJointIfGapFree(configuration);
    } else if (isRemoved()) {
      transferToMostCompleteVoter();
    } else if (!isTermTablePruned
        && replica.log.getTermTableRowCount() > replica.options.maxTermTableRows()) {
      pruneTermTable();
    }
  }

  /**
   * The new voters can have acknowledged the joint configuration on top of snapshots. An outgoing
   * voter may then have the second copy of earlier entries, and only a member serves backfill.
   */
  private void leaveJointIfGapFree(Configuration joint) {
    Configuration next = new Configuration(joint.voters(), List.of(), joint.learners());
    List<ReplicaId> gapFreeMembers =
        listMemberStatuses().stream()
            .filter(status -> status.gapFreeIndex() >= replica.log.getConfigurationIndex())
            .map(MemberStatus::replica)
            .toList();
    if (next.hasQuorum(gapFreeMembers::contains)) {
      appendConfiguration(next);
    }
  }

  private void pruneTermTable() {
    if (followers.stream().allMatch(follower -> follower.getMatchIndex() >= termStartIndex)) {
      isTermTablePruned = true;
      replica.log.pruneTermTable(termStartIndex);
      followers.forEach(follower -> follower.announceTermTableStart(termStartIndex));
    }
  }

  private void transferToMostCompleteVoter() {
    Progress best = null;
    for (Progress follower : followers) {
      if (isTransferCandidate(follower)
          && (best == null || follower.getMatchIndex() > best.getMatchIndex())) {
        best = follower;
      }
    }
    if (best == null) {
      replica.dropLeader(true);
    } else {
      startTransfer(best.member.nodeId(), false);
    }
  }

  private boolean isTransferCandidate(Progress follower) {
    return follower.isConnected()
        && replica.log.getConfiguration().voters().contains(follower.member);
  }

  boolean startTransfer(int targetNodeId, boolean skipsUnsyncedEntries) {
    if (transferTarget != null) {
      return transferTarget.member.nodeId() == targetNodeId;
    }
    for (Progress follower : followers) {
      if (follower.member.nodeId() == targetNodeId && isTransferCandidate(follower)) {
        transferTarget = follower;
        transferSkipsUnsyncedEntries = skipsUnsyncedEntries;
        isTimeoutNowSent = false;
        isResumeUnreported = false;
        replica.restartTimer(replica.options.electionTimeoutMillis());
        return true;
      }
    }
    return false;
  }

  void reportResumedProposals() {
    if (isResumeUnreported) {
      isResumeUnreported = false;
      replica.host.onProposalsResumed();
    }
  }

  void flush() {
    if (replica.writer.getDurableIndex() < termStartIndex) {
      // The first probe waits one fsync for the term's first entry, which saves a round trip.
      return;
    }
    if (isTransferring() && isTimeoutNowSent && transferSkipsUnsyncedEntries) {
      // An entry that became durable since would make the other follower refuse the target.
      return;
    }
    long readRound = reads.startRound();
    for (int i = 0; i < followers.size(); i++) {
      Progress follower = followers.get(i);
      follower.flush(readRound);
      if (follower.isAwaitingResponse()) {
        replica.ensureTimer(replica.options.replicationTimeoutMillis());
      }
    }
    long lastIndex =
        transferSkipsUnsyncedEntries
            ? replica.writer.getDurableIndex()
            : replica.log.getLastIndex();
    // The session delivers the entries first, so there is no need to wait for their ack.
    if (transferTarget != null && !isTimeoutNowSent && transferTarget.hasBeenSent(lastIndex)) {
      isTimeoutNowSent = true;
      replica.send(transferTarget.member, new TimeoutNow(replica.getTerm(), lastIndex));
      if (isRemoved()) {
        // The target asks only voters, so nothing else would tell this replica of the new term.
        replica.dropLeader(false);
      }
    }
  }

  List<MemberStatus> listMemberStatuses() {
    long durableIndex = replica.writer.getDurableIndex();
    List<MemberStatus> statuses = new ArrayList<>();
    for (ReplicaId member : replica.log.getConfiguration().listMembers()) {
      Progress follower = findFollower(member);
      statuses.add(
          follower != null
              ? follower.getStatus()
              : new MemberStatus(
                  member,
                  true,
                  durableIndex,
                  Math.min(durableIndex, replica.host.getGapFreeIndex())));
    }
    return statuses;
  }
}

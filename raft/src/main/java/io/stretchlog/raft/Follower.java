package io.stretchlog.raft;

import io.stretchlog.raft.Message.Append;
import io.stretchlog.raft.Message.AppendAck;
import io.stretchlog.raft.Message.AppendRejection;
import io.stretchlog.raft.Message.InstallSnapshot;
import java.util.List;

/** The follower's half of replication. Its state is valid for one term, which has one leader. */
final class Follower {
  private final ReplicaState replica;

  /** The log equals the leader's up to this index, which need not be durable yet. */
  private long verifiedIndex;

  /** Covers every entry that was committed when this replica found its current leader. */
  private long catchUpIndex = Long.MAX_VALUE;

  private long leaderDurableIndex;
  private long readRound;
  private long ackedIndex;
  private boolean isAckRequested;

  Follower(ReplicaState replica) {
    this.replica = replica;
  }

  void resetTerm() {
    verifiedIndex = 0;
    leaderDurableIndex = 0;
    readRound = 0;
    ackedIndex = 0;
  }

  void onLeaderChanged() {
    catchUpIndex = Long.MAX_VALUE;
  }

  boolean hasCaughtUp() {
    return replica.getAppliedIndex() >= catchUpIndex;
  }

  void requestAck() {
    isAckRequested = true;
  }

  void onAppend(ReplicaId leader, Append append) {
    RaftLog log = replica.log;
    if (!checkAppend(append)) {
      return;
    }
    // Not the commit index: a new leader's can be below that of its predecessor.
    catchUpIndex = Math.min(catchUpIndex, append.durableIndex());
    long previousIndex = append.previousIndex();
    // The rows of committed entries may be pruned.
    if (previousIndex > log.getLastIndex()
        || (previousIndex > replica.getCommitIndex()
            && log.getTerm(previousIndex) != append.previousTerm())) {
      long hintIndex =
          Math.max(
              replica.getCommitIndex(),
              log.findPossibleMatchIndex(previousIndex, append.previousTerm()));
      replica.send(
          leader,
          new AppendRejection(append.term(), previousIndex, hintIndex, log.getTerm(hintIndex)));
      return;
    }
    appendNewEntries(append.entries());
    verifiedIndex = Math.max(verifiedIndex, previousIndex + append.entries().size());
    leaderDurableIndex = Math.max(leaderDurableIndex, append.durableIndex());
    replica.commitTo(Math.min(append.commitIndex(), verifiedIndex));
    isAckRequested |= append.isProbe() || append.readRound() > readRound;
    readRound = Math.max(readRound, append.readRound());
    if (append.termTableStartIndex() != 0) {
      log.pruneTermTable(append.termTableStartIndex());
    }
  }

  /** Stops the replica and returns false if {@code append} contradicts it or itself. */
  private boolean checkAppend(Append append) {
    if (!checkTerm(append.previousIndex(), append.previousTerm())) {
      return false;
    }
    long previousTerm = append.previousTerm();
    for (int i = 0; i < append.entries().size(); i++) {
      Entry entry = append.entries().get(i);
      if (entry.term() < Math.max(1, previousTerm) || entry.term() > append.term()) {
        replica.stop(
            "entry %d has term %d, outside %d..%d"
                .formatted(entry.index(), entry.term(), previousTerm, append.term()),
            false);
        return false;
      }
      if (!checkTerm(entry.index(), entry.term())) {
        return false;
      }
      previousTerm = entry.term();
    }
    return true;
  }

  /**
   * Stops the replica and returns false if the leader has another entry at an index that is
   * committed or verified. The former means that a disk has lost entries and then voted.
   */
  private boolean checkTerm(long index, long leaderTerm) {
    if (index > Math.max(replica.getCommitIndex(), verifiedIndex)) {
      return true;
    }
    long term = replica.log.getTerm(index);
    if (term == leaderTerm
        || term == TermTable.UNKNOWN_TERM
        || leaderTerm == TermTable.UNKNOWN_TERM) {
      return true;
    }
    replica.stop(
        "entry %d has term %d here, where the commit index is %d, but term %d on leader %s"
            .formatted(index, term, replica.getCommitIndex(), leaderTerm, replica.getLeader()),
        index <= replica.getCommitIndex());
    return false;
  }

  /** Stops the replica and returns false if {@code snapshot} contradicts it or itself. */
  private boolean checkSnapshot(InstallSnapshot snapshot) {
    SnapshotMetadata metadata = snapshot.metadata();
    TermTable terms = new TermTable(metadata.termTable());
    if (terms.getTerm(metadata.index()) != metadata.term()
        || terms.getTerm(Long.MAX_VALUE) != metadata.term()
        || metadata.term() > snapshot.term()) {
      replica.stop("a snapshot of term " + snapshot.term() + " has metadata " + metadata, false);
      return false;
    }
    long index = Math.min(replica.getCommitIndex(), metadata.index());
    return checkTerm(index, terms.getTerm(index));
  }

  /** Skips the entries that the log has, so that only a term conflict truncates. */
  private void appendNewEntries(List<Entry> entries) {
    RaftLog log = replica.log;
    for (int i = 0; i < entries.size(); i++) {
      Entry entry = entries.get(i);
      if (entry.index() > log.getBaseIndex() && log.getTerm(entry.index()) != entry.term()) {
        Invariants.check(
            entry.index() > replica.getCommitIndex(),
            "entry %d conflicts with the log committed up to %d",
            entry.index(),
            replica.getCommitIndex());
        replica.writer.append(i == 0 ? entries : entries.subList(i, entries.size()));
        return;
      }
    }
  }

  void onInstallSnapshot(InstallSnapshot snapshot) {
    if (!checkSnapshot(snapshot)) {
      return;
    }
    SnapshotMetadata metadata = snapshot.metadata();
    replica.commitTo(findProvenIndex(metadata));
    if (replica.getCommitIndex() < metadata.index()
        && !replica.installSnapshot(metadata, snapshot.state())) {
      return;
    }
    if (metadata.term() == snapshot.term()) {
      catchUpIndex = Math.min(catchUpIndex, metadata.index());
    }
    verifiedIndex = Math.max(verifiedIndex, metadata.index());
    isAckRequested = true;
  }

  /**
   * Returns the highest index at which the log agrees with the snapshot's term table. Entries up to
   * it are committed, and this replica may hold their second copy without knowing so.
   */
  private long findProvenIndex(SnapshotMetadata metadata) {
    TermTable committedTerms = new TermTable(metadata.termTable());
    long index = Math.min(replica.log.getLastIndex(), metadata.index());
    while (index > replica.getCommitIndex()
        && replica.log.getTerm(index) != committedTerms.getTerm(index)) {
      index--;
    }
    return index;
  }

  /** Follower-side commit: an entry of the leader's term that both replicas have fsynced. */
  void advanceCommit() {
    ReplicaId leader = replica.getLeader();
    long index = Math.min(getMatchIndex(), leaderDurableIndex);
    if (leader != null
        && index > replica.getCommitIndex()
        && replica.log.getTerm(index) == replica.getTerm()
        && replica.isCommittingPair(leader, replica.self)) {
      replica.commitTo(index);
    }
  }

  void sendAck(ReplicaId leader) {
    long matchIndex = getMatchIndex();
    if (isAckRequested || matchIndex > ackedIndex) {
      isAckRequested = false;
      ackedIndex = matchIndex;
      long gapFreeIndex = Math.min(matchIndex, replica.host.getGapFreeIndex());
      replica.send(
          leader,
          new AppendAck(
              replica.getTerm(), matchIndex, replica.getCommitIndex(), gapFreeIndex, readRound));
    }
  }

  private long getMatchIndex() {
    return Math.min(verifiedIndex, replica.writer.getDurableIndex());
  }
}

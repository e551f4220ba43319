package io.stretchlog.replication.api;

/** Counters since the node started. One loop writes them; other threads may read older values. */
public final class ReplicationStats {
  public long electionWinCount;
  public long leadershipTransferCount;
  public long appliedCommandCount;
  public long installedSnapshotCount;
  public long chunkedSnapshotCount;
  public long referenceCount;
  public long referenceMissCount;
  public long resentProposalCount;
  public long failedProposalCount;

  public void addCounts(ReplicationStats other) {
    electionWinCount += other.electionWinCount;
    leadershipTransferCount += other.leadershipTransferCount;
    appliedCommandCount += other.appliedCommandCount;
    installedSnapshotCount += other.installedSnapshotCount;
    chunkedSnapshotCount += other.chunkedSnapshotCount;
    referenceCount += other.referenceCount;
    referenceMissCount += other.referenceMissCount;
    resentProposalCount += other.resentProposalCount;
    failedProposalCount += other.failedProposalCount;
  }

  /** Returns how often a local replica became leader, by transfer too. */
  public long getElectionWinCount() {
    return electionWinCount;
  }

  /** Returns how many leadership transfers this node has started. */
  public long getLeadershipTransferCount() {
    return leadershipTransferCount;
  }

  public long getAppliedCommandCount() {
    return appliedCommandCount;
  }

  public long getInstalledSnapshotCount() {
    return installedSnapshotCount;
  }

  /** Returns how many snapshots this node has started to send in chunks. */
  public long getChunkedSnapshotCount() {
    return chunkedSnapshotCount;
  }

  /** Returns how many entries arrived as a reference and were resolved locally. */
  public long getReferenceCount() {
    return referenceCount;
  }

  public long getReferenceMissCount() {
    return referenceMissCount;
  }

  public long getResentProposalCount() {
    return resentProposalCount;
  }

  public long getFailedProposalCount() {
    return failedProposalCount;
  }
}

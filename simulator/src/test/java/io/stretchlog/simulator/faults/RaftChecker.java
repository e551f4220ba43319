package io.stretchlog.simulator.faults;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;

import io.stretchlog.raft.Configuration;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks leaders, committed entries and configurations on the node that has just run a task. */
final class RaftChecker {
  /** What all replicas of one group have revealed so far. */
  private static final class GroupHistory {
    final Map<Long, ReplicaId> leadersByTerm = new HashMap<>();
    final Map<Long, Entry> committedEntries = new HashMap<>();
    final Map<ClusterNode, Cursor> cursors = new IdentityHashMap<>();
    final AcknowledgementHistory acknowledgements = new AcknowledgementHistory();
    final TreeMap<Long, Long> commitIndexesByTerm = new TreeMap<>();
    Configuration committedConfiguration = Configuration.EMPTY;
    long committedConfigurationIndex = -1;
  }

  /** How far one open replica has been checked. */
  private static final class Cursor {
    RaftNode raft;
    long commitIndex;
    long leaderTerm;
    long openedTerm;
    boolean lacksAcknowledgedEntries;
    Configuration configuration;
  }

  private final FaultCluster cluster;
  private final List<GroupHistory> histories = new ArrayList<>();
  private Runnable transitionListener = () -> {};

  RaftChecker(FaultCluster cluster) {
    this.cluster = cluster;
    cluster.addStepListener(this::checkNode);
  }

  /** Calls {@code listener} right after an election or a leader's configuration change. */
  void setTransitionListener(Runnable listener) {
    transitionListener = listener;
  }

  Configuration getCommittedConfiguration(long groupId) {
    return getHistory(groupId).committedConfiguration;
  }

  private GroupHistory getHistory(long groupId) {
    while (histories.size() <= groupId) {
      histories.add(new GroupHistory());
    }
    return histories.get((int) groupId);
  }

  private void checkNode(ClusterNode node) {
    for (long groupId = 0; groupId < cluster.getImage().getNextGroupId(); groupId++) {
      RaftNode raft = node.findRaftNode(groupId);
      if (raft == null) {
        continue;
      }
      GroupHistory history = getHistory(groupId);
      Cursor cursor = history.cursors.get(node);
      if (cursor == null || cursor.raft != raft) {
        cursor = new Cursor();
        cursor.raft = raft;
        cursor.openedTerm = raft.getTerm();
        cursor.lacksAcknowledgedEntries = history.acknowledgements.hasDetectableLoss(raft);
        history.cursors.put(node, cursor);
      }
      Invariant.REPLICAS_AGREE.check(
          !raft.isStopped(), "group %d: a peer has contradicted %s", groupId, raft.getSelf());
      if (cursor.lacksAcknowledgedEntries) {
        Invariant.NO_AMNESIA.check(
            raft.getLeader() == null && raft.getTerm() == cursor.openedTerm,
            "group %d: %s takes part in term %d",
            groupId,
            raft.getSelf(),
            raft.getTerm());
      }
      if (raft.isLeader() && cursor.leaderTerm != raft.getTerm()) {
        checkLeader(groupId, history, cursor);
        cluster.recordIfGapOpen("election", groupId);
      }
      if (raft.getConfiguration() != cursor.configuration) {
        if (cursor.configuration != null && raft.isLeader()) {
          cluster.recordIfGapOpen("membership-change", groupId);
        }
        checkConfiguration(groupId, cursor);
      }
      if (raft.getCommitIndex() != cursor.commitIndex) {
        checkCommit(groupId, history, cursor);
        history.acknowledgements.recordProgress(node.getProcess(), raft);
      }
    }
  }

  private void checkLeader(long groupId, GroupHistory history, Cursor cursor) {
    RaftNode raft = cursor.raft;
    cursor.leaderTerm = raft.getTerm();
    cluster.trace.recordEvent(
        "election", groupId, raft.getSelf().nodeId(), raft.getTerm(), raft.getLastIndex());
    ReplicaId previous = history.leadersByTerm.put(raft.getTerm(), raft.getSelf());
    Invariant.ONE_LEADER_PER_TERM.check(
        previous == null,
        "group %d, term %d: %s leads after %s",
        groupId,
        raft.getTerm(),
        raft.getSelf(),
        previous);
    long commitIndex =
        history.commitIndexesByTerm.headMap(raft.getTerm()).values().stream().reduce(0L, Math::max);
    Entry committed = history.committedEntries.get(commitIndex);
    Invariant.LEADER_COMPLETENESS.check(
        commitIndex < raft.getLastIndex()
            && (committed == null
                || commitIndex < raft.getFirstRetainedIndex()
                || raft.getEntry(commitIndex).term() == committed.term()),
        "group %d, term %d: %s leads without the committed index %d",
        groupId,
        raft.getTerm(),
        raft.getSelf(),
        commitIndex);
    transitionListener.run();
  }

  private void checkConfiguration(long groupId, Cursor cursor) {
    Configuration configuration = cursor.raft.getConfiguration();
    cursor.configuration = configuration;
    for (List<ReplicaId> voters : List.of(configuration.voters(), configuration.outgoingVoters())) {
      List<String> regions =
          voters.stream().map(voter -> cluster.getNode(voter.nodeId()).region).sorted().toList();
      Invariant.PLACEMENT.check(
          regions.isEmpty() || regions.equals(REGIONS),
          "group %d has configuration %s",
          groupId,
          configuration);
    }
    if (cursor.raft.isLeader() && cursor.raft.getConfigurationIndex() > 1) {
      cluster.trace.recordEvent(
          "configuration-change", groupId, cursor.raft.getConfigurationIndex(), configuration);
      transitionListener.run();
    }
  }

  private void checkCommit(long groupId, GroupHistory history, Cursor cursor) {
    RaftNode raft = cursor.raft;
    Invariant.REPLICAS_AGREE.check(
        raft.getCommitIndex() > cursor.commitIndex,
        "group %d: the commit index of %s fell below %d",
        groupId,
        raft.getSelf(),
        cursor.commitIndex);
    for (long index = Math.max(cursor.commitIndex + 1, raft.getFirstRetainedIndex());
        index <= raft.getCommitIndex();
        index++) {
      Entry entry = raft.getEntry(index);
      Entry expected = history.committedEntries.putIfAbsent(index, entry);
      Invariant.REPLICAS_AGREE.check(
          expected == null
              || (expected.term() == entry.term()
                  && Arrays.equals(expected.payload(), entry.payload())),
          "group %d: %s committed %s, another replica %s",
          groupId,
          raft.getSelf(),
          entry,
          expected);
    }
    cursor.commitIndex = raft.getCommitIndex();
    history.commitIndexesByTerm.merge(raft.getTerm(), cursor.commitIndex, Math::max);

    if (raft.getConfigurationIndex() <= cursor.commitIndex
        && raft.getConfigurationIndex() > history.committedConfigurationIndex) {
      history.committedConfigurationIndex = raft.getConfigurationIndex();
      history.committedConfiguration = raft.getConfiguration();
    }
  }
}

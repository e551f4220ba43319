package io.stretchlog.replication.host;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.forwarding.OriginTable;
import java.util.ArrayDeque;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Applies a group's committed commands exactly once, and routes each result to its proposer. */
public final class CommandApplier {
  private static final long NO_TERM = 0;

  private record LeaderProposal(long index, long term, ProposalCallback callback) {}

  private final long groupId;
  private final RaftNode raft;
  private final ReplicatedStateHolder state;
  private final ReplicaMessenger messenger;
  private final LoopContext context;
  private final Forwarder forwarder;
  private @Nullable ArrayDeque<LeaderProposal> leaderProposals;

  /** The term announced by {@link StateMachine#onLeadershipGained}, until it is lost. */
  private long leadingTerm = NO_TERM;

  CommandApplier(
      long groupId,
      RaftNode raft,
      ReplicatedStateHolder state,
      ReplicaMessenger messenger,
      LoopContext context,
      Forwarder forwarder) {
    this.groupId = groupId;
    this.raft = raft;
    this.state = state;
    this.messenger = messenger;
    this.context = context;
    this.forwarder = forwarder;
  }

  public ReplicatedStateHolder getState() {
    return state;
  }

  void awaitApply(long index, long term, ProposalCallback callback) {
    if (leaderProposals == null) {
      leaderProposals = new ArrayDeque<>();
    }
    leaderProposals.add(new LeaderProposal(index, term, callback));
  }

  void apply(Entry entry) {
    if (leadingTerm != NO_TERM && entry.term() > leadingTerm) {
      endLeadership();
    }
    if (entry.type() != Entry.Type.COMMAND) {
      return;
    }
    ProposalId id = entry.proposalId();
    if (id == null) {
      completeLeaderProposal(entry, applyCommand(entry));
      return;
    }
    OriginTable origins = state.getOrigins();
    switch (origins.check(id)) {
      case APPLY -> {
        long result = applyCommand(entry);
        origins.recordResult(id, result);
        reportResult(id, result);
      }
      case DUPLICATE -> {
        OptionalLong result = origins.findResult(id.origin(), id.sequence());
        if (result.isPresent()) {
          reportResult(id, result.getAsLong());
        }
      }
      case OUT_OF_ORDER -> reportSkipped(id);
    }
  }

  /** Completes the local proposals whose entries an installed snapshot has skipped. */
  void reportSkippedResults() {
    if (context.locator().holdsWriteLease()) {
      forwarder.onSnapshotInstalled(groupId);
    } else {
      forwarder.reroute(groupId);
    }
  }

  void beginLeadership(long term) {
    endLeadershipBefore(term);
    leadingTerm = term;
    state.getStateMachine().onLeadershipGained(term);
  }

  void endLeadership() {
    endLeadershipBefore(Long.MAX_VALUE);
  }

  /** Ends everything that this replica started as the leader of a term below {@code term}. */
  void endLeadershipBefore(long term) {
    if (leadingTerm != NO_TERM && leadingTerm < term) {
      leadingTerm = NO_TERM;
      state.getStateMachine().onLeadershipLost();
    }
    while (leaderProposals != null
        && !leaderProposals.isEmpty()
        && leaderProposals.getFirst().term() < term) {
      leaderProposals.remove().callback().onFailed(ProposalFailure.OUTCOME_UNKNOWN);
    }
    messenger.refuseRemoteProposers();
  }

  private long applyCommand(Entry entry) {
    context.stats().appliedCommandCount++;
    return state.getStateMachine().apply(entry.index(), entry.payload());
  }

  private void completeLeaderProposal(Entry entry, long result) {
    if (leaderProposals != null && !leaderProposals.isEmpty()) {
      LeaderProposal first = leaderProposals.getFirst();
      if (first.index() == entry.index() && first.term() == entry.term()) {
        leaderProposals.remove();
        if (context.locator().holdsWriteLease()) {
          first.callback().onApplied(result);
        } else {
          first.callback().onFailed(ProposalFailure.OUTCOME_UNKNOWN);
        }
      }
    }
  }

  private void reportResult(ProposalId id, long result) {
    if (!context.locator().holdsWriteLease()) {
      // The proposer sends the command again, and gets this result from the origin table.
      reportSkipped(id);
    } else if (OriginTable.getNodeId(id.origin()) == context.nodeId()) {
      forwarder.onResult(groupId, id.origin(), id.sequence(), result);
    } else if (raft.isLeader()) {
      messenger.sendResultIfNeeded(id, result);
    }
  }

  private void reportSkipped(ProposalId id) {
    if (OriginTable.getNodeId(id.origin()) == context.nodeId()) {
      forwarder.onSkipped(groupId, id);
    } else {
      messenger.refuseRemoteProposer(id.origin());
    }
  }
}

package io.stretchlog.replication.host;

import static io.stretchlog.replication.api.Groups.NO_NODE;

import io.stretchlog.replication.api.OutcomeQuery;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This node's unanswered proposals to one group, in sequence order, and where they were sent. */
final class ProposalQueue {
  /** One unanswered proposal. */
  static final class Proposal {
    final long sequence;
    final byte[] command;
    final ProposalCallback callback;
    final long createdNanos;
    boolean wasSent;

    /** Whether this is a no-op that has taken over the sequence of a failed proposal. */
    boolean isPlaceholder;

    Proposal(long sequence, byte[] command, ProposalCallback callback, long createdNanos) {
      this.sequence = sequence;
      this.command = command;
      this.callback = callback;
      this.createdNanos = createdNanos;
    }

    int getSizeBytes() {
      return isPlaceholder ? PLACEHOLDER_BYTES : command.length;
    }
  }

  /** Estimated heap cost of a placeholder and its callback. */
  private static final int PLACEHOLDER_BYTES = 400;

  private static final ProposalCallback IGNORE_OUTCOME =
      new ProposalCallback() {
        @Override
        public void onApplied(long result) {}

        @Override
        public void onFailed(ProposalFailure failure) {}
      };

  final long groupId;
  final long origin;
  final ArrayDeque<Proposal> proposals = new ArrayDeque<>(2);
  long nextSequence = 1;

  /** The node that is sent the proposals, or {@code NO_NODE} if all must be sent again. */
  int targetNodeId = NO_NODE;

  /** The refusals since the last result or the last news of a leader. */
  int refusalCount;

  /** Whether the target has been sent only the oldest proposal, whose result the others await. */
  boolean isProbing;

  /** Whether the target was asked to send results, because no local replica applies the log. */
  boolean isRemote;

  /** Counts the changes of target, so that refusals of an earlier attempt are ignored. */
  int attempt;

  /** Without a local replica: the node to try first. */
  int leaderHintNodeId = NO_NODE;

  /** Whether the queue has lacked a target since its last result, and since when. */
  boolean isHeld;

  long heldSinceNanos;
  long retryNanos;

  /**
   * When this node was last transferring a large message of the group; the timeout counts from it.
   */
  long lastTransferNanos;

  /** Whether the forwarder's timer watches this queue. */
  boolean isWatched;

  ProposalQueue(long groupId, long origin) {
    this.groupId = groupId;
    this.origin = origin;
  }

  /** Returns the oldest proposal that is not a placeholder; all placeholders precede it. */
  @Nullable Proposal findOldestCommand() {
    for (Proposal proposal : proposals) {
      if (!proposal.isPlaceholder) {
        return proposal;
      }
    }
    return null;
  }

  /**
   * If any of the just removed {@code failed} proposals has an {@link OutcomeQuery}, adds
   * placeholders for all of them, because the queue's sequences must be contiguous.
   */
  void addPlaceholders(List<Proposal> failed, long nowNanos) {
    List<@Nullable OutcomeQuery> queries = new ArrayList<>();
    byte[] noOp = null;
    // Proposals are sent in order, so the unsent ones are a suffix, and their sequences are reused.
    for (int i = 0; i < failed.size() && failed.get(i).wasSent; i++) {
      OutcomeQuery query = failed.get(i).callback.createOutcomeQuery(failed.get(i).command);
      queries.add(query);
      noOp = query == null ? noOp : query.getNoOpCommand();
    }
    if (noOp == null) {
      return;
    }
    nextSequence = failed.getFirst().sequence;
    for (OutcomeQuery query : queries) {
      Proposal placeholder =
          new Proposal(nextSequence++, noOp, query == null ? IGNORE_OUTCOME : query, nowNanos);
      placeholder.wasSent = true;
      placeholder.isPlaceholder = true;
      proposals.add(placeholder);
    }
  }
}

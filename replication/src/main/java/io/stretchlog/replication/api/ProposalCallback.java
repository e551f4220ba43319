package io.stretchlog.replication.api;

import org.jspecify.annotations.Nullable;

/**
 * Receives the outcome of one proposal. Either {@link #onApplied} or {@link #onFailed} is called,
 * once.
 */
public interface ProposalCallback {
  /** The command is durable in two regions; {@code result} is from {@link StateMachine#apply}. */
  void onApplied(long result);

  void onFailed(ProposalFailure failure);

  /** The proposal has waited for a leader for longer than a transfer takes. May be repeated. */
  default void onLeaderless() {}

  /**
   * Called before a failure with {@link ProposalFailure#OUTCOME_UNKNOWN}. Returns how to determine
   * the outcome later, or null if it is not needed.
   */
  default @Nullable OutcomeQuery createOutcomeQuery(byte[] command) {
    return null;
  }
}

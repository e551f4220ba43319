package io.stretchlog.replication.api;

import org.jspecify.annotations.Nullable;

/** Receives the outcome of one proposal. Exactly one method is called, once. */
public interface ProposalCallback {
  /** The command is durable in two regions; {@code result} is from {@link StateMachine#apply}. */
  void onApplied(long result);

  void onFailed(ProposalFailure failure);

  /**
   * Called before a failure with {@link ProposalFailure#OUTCOME_UNKNOWN}. Returns how to determine
   * the outcome later, or null if it is not needed.
   */
  default @Nullable OutcomeQuery createOutcomeQuery(byte[] command) {
    return null;
  }
}

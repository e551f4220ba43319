package io.stretchlog.replication.api;

/**
 * Determines whether a failed proposal was applied, without sending its command again. A command
 * without effect takes over the proposal's sequence, so exactly one of the two is applied, and this
 * callback receives the result of that one.
 */
public interface OutcomeQuery extends ProposalCallback {
  /** A query fails after the longest default delivery timeout of the Kafka clients. */
  long TIMEOUT_MILLIS = 300_000;

  /** Returns a command that does not change the state machine. */
  byte[] getNoOpCommand();
}

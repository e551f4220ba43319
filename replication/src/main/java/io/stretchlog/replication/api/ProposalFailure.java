package io.stretchlog.replication.api;

/** Why a proposal has no result. Every failure is retriable. */
public enum ProposalFailure {
  /** The command was never sent to a leader and will not be applied. */
  NO_LEADER,
  /** The command reached, or may have reached, a leader; it may still be applied. */
  OUTCOME_UNKNOWN,
  /** The node's proposal memory or disk is full; the command will not be applied. */
  OVERLOADED,
  /** The group is unknown or was deleted. */
  UNKNOWN_GROUP
}

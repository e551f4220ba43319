package io.stretchlog.simulator.faults;

/** The properties that a simulation checks. docs/testing.md says when each is checked. */
enum Invariant {
  ONE_LEADER_PER_TERM,
  /** A new leader holds every entry that any replica has committed in an earlier term. */
  LEADER_COMPLETENESS,
  /**
   * A replica that lacks committed entries that it has acknowledged never takes part again, unless
   * the acknowledgement has had no effect on any disk or running process.
   */
  NO_AMNESIA,
  /** Replicas commit equal entries at each index, and store equal batches at each offset. */
  REPLICAS_AGREE,
  /** The voters of every configuration are three replicas in three regions. */
  PLACEMENT,
  DURABLE_IN_TWO_REGIONS,
  /** An acknowledgement names the offset at which the log holds the batch. */
  ACKNOWLEDGED_OFFSET,
  /** A batch is not in the log if its producer was told that nothing was written. */
  REFUSAL_IS_FINAL,
  /** A sequence error is returned only while a predecessor of the batch may be missing. */
  NO_FALSE_SEQUENCE_ERROR,
  NO_DUPLICATES,
  PRODUCER_ORDER,
  /** Offsets never repeat or skip, except for records that compaction may remove. */
  CONTIGUOUS_OFFSETS,
  NO_READ_PAST_COMMIT,
  NO_FALSE_OUT_OF_RANGE,
  /** The view of a replica that other loops read is the one that its owner would compute. */
  PUBLISHED_VIEW,
  /** A latest offset includes everything that any replica had applied when it was requested. */
  LATEST_OFFSET_MONOTONIC,
  /** A group's fetched offset includes every commit that was acknowledged or fetched before. */
  COMMITTED_OFFSET_MONOTONIC,
  /** Clients get only complete responses, and only errors after which stock clients retry. */
  NO_FATAL_CLIENT_ERROR,
  /** The log start passes only records that retention or a deletion request may remove. */
  LOG_START,
  /** Every replica of a compacted partition yields the latest value of each key, and no other. */
  COMPACTED_STATE,
  /** No permitted stop leaves a group without an in-sync majority in the other two regions. */
  GATE,
  /** A process fails, or gives up its disk id, only because of an injected disk fault. */
  NO_UNEXPECTED_FAILURE,
  /** Writes and reads resume within 15 s with one region, one link or all controllers down. */
  AVAILABILITY,
  /** With one degraded broker, link or region, waits stay within the bounds of that fault. */
  BOUNDED_WAIT,
  /** A recovery from one copy completes, and every region then serves that copy and new batches. */
  SINGLE_COPY_RECOVERY,
  /** A {@code read_committed} consumer gets no record of a transaction without a commit call. */
  ABORTED_READ,
  /** Every record of an acknowledged commit reaches those consumers. */
  COMMITTED_RECORD_LOST,
  /** A transaction's records and offsets take effect together or not at all. */
  TORN_TRANSACTION,
  /** All those consumers get the same records at the same offsets. */
  REGIONS_DISAGREE,
  /** A commit that begins after a successor's InitProducerId has returned takes no effect. */
  FENCED_PRODUCER_COMMITTED,
  /** Each input below a copy job's committed offset has exactly one output. */
  INPUT_NOT_PROCESSED_ONCE,
  /** Those consumers pass an abandoned transaction within its timeout plus 15 s. */
  HANGING_TRANSACTION,
  /** After the traffic has ended, each memory budget returns to zero. */
  BUDGETS_RELEASED,
  /** After all faults end, moves and permits finish, gaps close and clients catch up. */
  CONVERGENCE;

  /** Throws a {@link Violation} unless {@code condition} holds. */
  void check(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new Violation(this, format.formatted(arguments), null);
    }
  }

  /** An error rather than an exception, so that no handler in production code catches it. */
  static final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    final Invariant invariant;

    Violation(Invariant invariant, String detail, Throwable cause) {
      super(invariant + ": " + detail, cause);
      this.invariant = invariant;
    }
  }
}

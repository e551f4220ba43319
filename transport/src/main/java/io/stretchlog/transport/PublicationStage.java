package io.stretchlog.transport;

/**
 * The order in which a loop shows the work of one batch to other threads. A thread that sees the
 * effect of one stage can also see the effects of all earlier stages.
 */
public enum PublicationStage {
  /** The tasks of {@link EventLoop#executeAfterBatch(Runnable)}. */
  LOCAL,
  /** Records get their WAL positions. */
  WAL,
  /** Immutable snapshots replace their predecessors. */
  VIEWS,
  REPLICA_LOOPS,
  CORE_LOOP,
  CLIENT_LOOPS
}

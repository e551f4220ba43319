package io.stretchlog.partition.backfill;

import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import java.util.List;
import java.util.function.Consumer;

/** A log of a local partition replica, as backfill sees it. */
public interface BackfillReplica {
  /** Returns the id of the group, or of its auxiliary log. */
  long getLogId();

  PartitionLog getLog();

  /** Returns the ascending committed ranges that this replica does not hold durably. */
  List<OffsetRange> getLogGaps();

  /** Returns the part of {@link #getLogGaps} that is to be copied from other replicas now. */
  default List<OffsetRange> getGapsToCopy() {
    return getLogGaps();
  }

  /** Returns the nodes of the group's other members. */
  List<Integer> getSourceNodeIds();

  /** Returns whether others may read this log, if they expect at least {@code minGeneration}. */
  boolean canServePeers(int minGeneration);

  /** Returns whether this replica must renew its lease before it returns records to a client. */
  boolean needsReadLease();

  /** Passes whether the lease is held after a renewal; never inside the call. */
  void renewReadLease(Consumer<Boolean> callback);

  /** A copied range of {@code sizeBytes} has become durable. */
  void onBackfilled(long sizeBytes);
}

package io.stretchlog.partition.backfill;

import io.stretchlog.partition.backfill.BackfillProto.CopyRequest;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One loop's access to the node's {@link TransferClient}. Callbacks run on that loop. */
interface Transfers {
  /**
   * Returns a transfer size that takes a few round trips at the current rate from a source. It can
   * exceed the largest transfer.
   */
  int getTransferBytes(int nodeId);

  /** Reports whether any of {@code nodeIds} transfers many times faster than {@code slowNodeId}. */
  void compareSources(int slowNodeId, List<Integer> nodeIds, Consumer<Boolean> callback);

  /**
   * Reports that a consumer's read has waited for {@link BackfillScheduler#READER_TIMEOUT_MILLIS}.
   */
  void recordStalledReader();

  /**
   * Copies ranges from a node. The callback receives null on any failure.
   *
   * @param isConsumerRead whether a consumer waits; reads and backfill share a link equally
   */
  void copyRanges(
      int nodeId,
      CopyRequest request,
      boolean isConsumerRead,
      Consumer<@Nullable CopyResponse> callback);
}

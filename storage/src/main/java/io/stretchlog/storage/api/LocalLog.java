package io.stretchlog.storage.api;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link PartitionLog} on this node's disk, with what a tier in object storage needs of it. */
public interface LocalLog extends PartitionLog {
  /** As {@link PartitionLog#findBatchByTimestamp}. A disk is never unavailable. */
  void findBatchByTimestamp(
      long fromOffset, long timestamp, Consumer<@Nullable StoredBatch> callback);

  @Override
  default void findBatchByTimestamp(
      long fromOffset,
      long timestamp,
      Consumer<@Nullable StoredBatch> callback,
      Runnable onUnavailable) {
    findBatchByTimestamp(fromOffset, timestamp, callback);
  }

  /** Returns the ascending blocks of the index, from the one that holds the start offset. */
  List<BatchRange> listBlocks();

  /** Returns the ascending ranges of the segments. */
  List<OffsetRange> listSegments();

  /**
   * Removes the segments whose retained offsets are all in {@code range}, without moving the start
   * offset. A segment that continues past the range stops growing, so that it can follow.
   */
  void evictSegments(OffsetRange range);

  /** Returns the values that {@link #putCatalogPage} has stored. They are deleted with the log. */
  Collection<ByteString> getCatalogPages();

  /** Stores or, if it is empty, deletes a value. It is durable no later than a later eviction. */
  void putCatalogPage(long pageId, ByteString page);
}

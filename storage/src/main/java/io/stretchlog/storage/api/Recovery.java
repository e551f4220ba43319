package io.stretchlog.storage.api;

import java.util.SortedMap;

/**
 * What {@code Storage.open} found on disk. The maps are mutable and belong to the caller, which
 * should remove each group as it opens it, to release the entries.
 *
 * @param endPosition position of the last durable WAL record; 0 on a new disk
 * @param damaged whether once-durable WAL or checkpoint data was lost. Storage has then already
 *     replaced the disk id, and each group has a valid but possibly older state.
 */
public record Recovery(
    SortedMap<Long, GroupState> groups,
    SortedMap<String, byte[]> nodeValues,
    long endPosition,
    boolean damaged) {}

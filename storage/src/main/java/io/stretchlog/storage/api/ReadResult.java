package io.stretchlog.storage.api;

import java.util.List;

/**
 * All batches with records between the requested offset and {@code nextOffset}.
 *
 * @param batches the first may start before the requested offset; empty after compaction
 * @param nextOffset where to continue. It equals the requested offset if the log does not cover
 *     that offset: it is deleted, in a gap, or at or past the end.
 */
public record ReadResult(List<StoredBatch> batches, long nextOffset) {}

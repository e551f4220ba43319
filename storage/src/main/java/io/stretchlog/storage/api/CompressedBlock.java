package io.stretchlog.storage.api;

import java.util.List;

/**
 * Adjacent batches together with their compressed form, which any log can store unchanged.
 *
 * @param payload a zstd frame that decodes to exactly {@code batches}, in the layout of a segment;
 *     shared and never modified
 */
public record CompressedBlock(List<StoredBatch> batches, byte[] payload) {}

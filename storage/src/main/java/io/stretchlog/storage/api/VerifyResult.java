package io.stretchlog.storage.api;

/**
 * The outcome of {@link PartitionLog#verify}.
 *
 * @param nextOffset the offset to continue from, or -1 at the end of the log
 * @param byteCount the size of the verified batches
 */
public record VerifyResult(long nextOffset, long byteCount) {}

package io.stretchlog.transport;

/** The sizes of the frames that were offered for compression, before it and as they were sent. */
public record CompressionStats(long inputBytes, long outputBytes) {}

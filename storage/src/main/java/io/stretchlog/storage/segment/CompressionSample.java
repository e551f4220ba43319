package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The sizes of a few blocks of a segment, which show whether a rewrite would shrink it. */
record CompressionSample(long logicalBytes, long storedBytes) {
  static final int BLOCK_COUNT = 4;

  /** Compression that leaves more than this is not worth its cost. */
  static final double MAX_SIZE_RATIO = 0.9;

  boolean isSmallerThan(Segment segment) {
    double ratio = (double) segment.getStoredBytesFrom(0) / segment.getBytesFrom(0);
    return storedBytes <= MAX_SIZE_RATIO * ratio * logicalBytes;
  }

  /** Call it on the loop, for a sealed and synced {@code segment}. */
  static void testSegment(
      SegmentContext context, Segment segment, Consumer<CompressionSample> callback) {
    long[] positions =
        IntStream.range(0, BLOCK_COUNT)
            .mapToLong(i -> segment.getBlockPosition(i * segment.getBlockCount() / BLOCK_COUNT))
            .distinct()
            .toArray();
    long endPosition = segment.getEndPosition();
    SegmentReader.Source source = segment.createSource(segment.getFromOffset(), null);
    context.extentFiles.retain(source.extents());
    context
        .io
        .scheduler()
        .submit(
            context.io.readExecutor(),
            () -> compressBlocks(context, source, positions, endPosition),
            sample -> {
              context.extentFiles.release(source.extents());
              callback.accept(sample);
            });
  }

  /** Runs on an I/O thread. Damage is left for the copy, which turns it into a gap. */
  private static CompressionSample compressBlocks(
      SegmentContext context, SegmentReader.Source source, long[] positions, long endPosition)
      throws IOException {
    int blockBytes = context.config.indexIntervalBytes();
    BlockWriter writer = new BlockWriter(blockBytes, Salt.NONE);
    BlockWriter.Output discardingOutput = (filePosition, block) -> {};
    for (long position : positions) {
      BatchCollector collector = new BatchCollector(0, Long.MAX_VALUE, blockBytes);
      if (SegmentReader.read(context.io.disk(), source, position, endPosition, collector).damage()
          != null) {
        return new CompressionSample(0, 0);
      }
      for (StoredBatch batch : collector.toResult().batches()) {
        writer.addBatch(discardingOutput, batch);
      }
      writer.endIndexBlock(discardingOutput);
    }
    return new CompressionSample(writer.getLogicalPosition(), writer.getFileBytes());
  }
}

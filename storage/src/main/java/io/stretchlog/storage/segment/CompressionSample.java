package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Estimates from a few of its blocks whether a raw segment is worth compressing. */
final class CompressionSample {
  static final int BLOCK_COUNT = 4;
  private static final double MAX_SIZE_RATIO = 0.9;

  private CompressionSample() {}

  /** Call it on the loop, for a sealed and synced {@code segment}. */
  static void testSegment(SegmentContext context, Segment segment, Consumer<Boolean> callback) {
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
            () -> isCompressible(context, source, positions, endPosition),
            isCompressible -> {
              context.extentFiles.release(source.extents());
              callback.accept(isCompressible);
            });
  }

  /** Runs on an I/O thread. Damage is left for the copy, which turns it into a gap. */
  private static boolean isCompressible(
      SegmentContext context, SegmentReader.Source source, long[] positions, long endPosition)
      throws IOException {
    int blockBytes = context.config.indexIntervalBytes();
    BlockWriter writer = new BlockWriter(blockBytes, Salt.NONE);
    BlockWriter.Output discardingOutput = (filePosition, block) -> {};
    for (long position : positions) {
      BatchCollector collector = new BatchCollector(0, Long.MAX_VALUE, blockBytes);
      if (SegmentReader.read(context.io.disk(), source, position, endPosition, collector).damage()
          != null) {
        return true;
      }
      for (StoredBatch batch : collector.toResult().batches()) {
        writer.addBatch(discardingOutput, batch);
      }
      writer.endIndexBlock(discardingOutput);
    }
    return writer.getFileBytes() <= MAX_SIZE_RATIO * writer.getLogicalBytes();
  }
}

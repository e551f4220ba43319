package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Finds the stored blocks that hold only batches of one read. Used by one thread at a time. */
final class BlockCollector {
  /** A smaller block shrinks by over a tenth more if it is joined with its neighbors. */
  private static final int MIN_BLOCK_BYTES = 32 << 10;

  private final List<CompressedBlock> blocks = new ArrayList<>();

  private record Payload(long position, int logicalBytes, byte[] bytes) {}

  /** As {@link SegmentReader#read}. */
  SegmentReader.Outcome read(
      Disk disk,
      SegmentReader.Source source,
      long position,
      long limitPosition,
      BatchCollector collector)
      throws IOException {
    List<Payload> payloads = new ArrayList<>();
    if (source.blocks() != null) {
      source
          .blocks()
          .setPayloadListener((start, logicalBytes, bytes) ->
              payloads.add(new Payload(start, logicalBytes, bytes)));
    }
    SegmentReader.Outcome outcome =
        SegmentReader.read(disk, source, position, limitPosition, collector);
    if (outcome.damage() == null && !payloads.isEmpty()) {
      matchPayloads(payloads, collector.toResult().batches(), outcome.position());
    }
    return outcome;
  }

  /** The adjacent {@code batches} end at {@code endPosition}. */
  private void matchPayloads(List<Payload> payloads, List<StoredBatch> batches, long endPosition) {
    long[] positions = new long[batches.size() + 1];
    positions[batches.size()] = endPosition;
    for (int i = batches.size() - 1; i >= 0; i--) {
      positions[i] = positions[i + 1] - BatchFormat.getStoredBytes(batches.get(i));
    }
    for (Payload payload : payloads) {
      int fromIndex = Arrays.binarySearch(positions, payload.position());
      int toIndex = Arrays.binarySearch(positions, payload.position() + payload.logicalBytes());
      if (fromIndex >= 0 && toIndex >= 0 && payload.logicalBytes() >= MIN_BLOCK_BYTES) {
        blocks.add(new CompressedBlock(batches.subList(fromIndex, toIndex), payload.bytes()));
      }
    }
  }

  List<CompressedBlock> getBlocks() {
    return blocks;
  }

  /** Drops a long remainder after the last block, so that the next read starts at a whole one. */
  ReadResult trimResult(ReadResult result) {
    if (blocks.isEmpty()) {
      return result;
    }
    StoredBatch last = blocks.getLast().batches().getLast();
    List<StoredBatch> batches = result.batches();
    int count = batches.lastIndexOf(last) + 1;
    return BatchFormat.getStoredBytes(batches.subList(count, batches.size())) < MIN_BLOCK_BYTES
        ? result
        : new ReadResult(batches.subList(0, count), last.getEndOffset());
  }
}

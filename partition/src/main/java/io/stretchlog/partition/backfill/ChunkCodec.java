package io.stretchlog.partition.backfill;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.backfill.BackfillProto.Block;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse.Chunk;
import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.segment.BlockCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Converts chunks to and from their peer format. Compressed batches travel as the blocks of a
 * segment, so that neither side compresses stored blocks again. A block holds one partition, so no
 * size depends on the content of two. Keep compression off the event loops.
 */
final class ChunkCodec {
  /** Of the blocks of one response. A source adds at most one block to the requested size. */
  static final int MAX_DECODED_BYTES = 4 * TransferServer.MAX_TRANSFER_BYTES;

  private static final int TARGET_BLOCK_BYTES = 512 << 10;

  private ChunkCodec() {}

  /** Uses the blocks that {@code chunks} have, and with {@code shouldCompress} creates more. */
  static CopyResponse encodeChunks(List<CopiedChunk> chunks, boolean shouldCompress) {
    CopyResponse.Builder response = CopyResponse.newBuilder();
    for (CopiedChunk chunk : chunks) {
      Chunk.Builder encoded =
          Chunk.newBuilder()
              .setEndOffset(chunk.endOffset())
              .setNextHeldOffset(chunk.nextHeldOffset());
      List<StoredBatch> rest = chunk.batches();
      for (CompressedBlock block : chunk.blocks()) {
        int index = rest.indexOf(block.batches().getFirst());
        addBatches(encoded, rest.subList(0, index), shouldCompress);
        addBlock(encoded, block);
        rest = rest.subList(index + block.batches().size(), rest.size());
      }
      addBatches(encoded, rest, shouldCompress);
      response.addChunks(encoded);
    }
    return response.build();
  }

  /** After a run that does not shrink, the remaining ones are not tried. */
  private static void addBatches(
      Chunk.Builder chunk, List<StoredBatch> batches, boolean shouldCompress) {
    int index = 0;
    while (shouldCompress && index < batches.size()) {
      List<StoredBatch> run = takeRun(batches.subList(index, batches.size()));
      CompressedBlock block = run.isEmpty() ? null : BlockCodec.compressBlock(run);
      if (block != null) {
        addBlock(chunk, block);
        index += run.size();
      } else if (run.isEmpty()) {
        chunk.addBatches(BatchCodec.encodeBatch(batches.get(index++)));
      } else {
        break;
      }
    }
    batches
        .subList(index, batches.size())
        .forEach(batch -> chunk.addBatches(BatchCodec.encodeBatch(batch)));
  }

  /** Returns the batches of the next block; none if the first batch is too large for one. */
  private static List<StoredBatch> takeRun(List<StoredBatch> batches) {
    int count = 0;
    long byteCount = 0;
    while (count < batches.size() && byteCount < TARGET_BLOCK_BYTES) {
      byteCount += BlockCodec.getLogicalBytes(batches.get(count));
      if (byteCount <= BlockCodec.MAX_BLOCK_BYTES) {
        count++;
      }
    }
    return batches.subList(0, count);
  }

  private static void addBlock(Chunk.Builder chunk, CompressedBlock block) {
    chunk
        .addBlocksBuilder()
        .setPayload(UnsafeByteOperations.unsafeWrap(block.payload()))
        .setLogicalBytes(block.batches().stream().mapToInt(BlockCodec::getLogicalBytes).sum());
  }

  /** Returns by how many bytes the blocks of {@code response} have shrunk; 0 if it has none. */
  static long countSavedBytes(CopyResponse response) {
    return response.getChunksList().stream()
        .flatMap(chunk -> chunk.getBlocksList().stream())
        .mapToLong(
            block -> Math.max(1L, (long) block.getLogicalBytes() - block.getPayload().size()))
        .sum();
  }

  /** Throws if a block is malformed, or before it would exceed {@link #MAX_DECODED_BYTES}. */
  static List<CopiedChunk> decodeChunks(CopyResponse response) throws IOException {
    List<CopiedChunk> chunks = new ArrayList<>();
    int remainingBytes = MAX_DECODED_BYTES;
    for (Chunk chunk : response.getChunksList()) {
      List<StoredBatch> batches = new ArrayList<>(BatchCodec.decodeBatches(chunk.getBatchesList()));
      List<CompressedBlock> blocks = new ArrayList<>();
      for (Block block : chunk.getBlocksList()) {
        int logicalBytes = block.getLogicalBytes();
        if (logicalBytes > remainingBytes) {
          throw new IOException(
              "logical_bytes=" + logicalBytes + "; expected at most " + remainingBytes);
        }
        blocks.add(BlockCodec.decodeBlock(block.getPayload().toByteArray(), logicalBytes));
        batches.addAll(blocks.getLast().batches());
        remainingBytes -= logicalBytes;
      }
      if (!blocks.isEmpty()) {
        batches.sort(Comparator.comparingLong(StoredBatch::baseOffset));
      }
      chunks.add(new CopiedChunk(chunk.getEndOffset(), chunk.getNextHeldOffset(), batches, blocks));
    }
    return chunks;
  }
}

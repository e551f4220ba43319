package io.stretchlog.partition.backfill;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse.Chunk;
import io.stretchlog.storage.api.Compression;
import java.io.IOException;

/**
 * Compresses each chunk of a response by itself, so that no size depends on the content of two
 * partitions. Keep it off the event loops.
 */
final class ChunkCompression {
  /** A larger response, which has a very large batch, is sent uncompressed. */
  static final int MAX_DECODED_BYTES = 4 * TransferServer.MAX_TRANSFER_BYTES;

  private ChunkCompression() {}

  /** Leaves the chunks that do not shrink as they are. */
  static CopyResponse compressChunks(CopyResponse response) {
    if (response.getSerializedSize() > MAX_DECODED_BYTES) {
      return response;
    }
    CopyResponse.Builder result = CopyResponse.newBuilder();
    for (Chunk chunk : response.getChunksList()) {
      byte[] bytes = chunk.toByteArray();
      byte[] compressed = Compression.compress(bytes, bytes.length);
      result.addChunks(
          compressed == null
              ? chunk
              : Chunk.newBuilder()
                  .setCompressedChunk(UnsafeByteOperations.unsafeWrap(compressed))
                  .setDecodedBytes(bytes.length)
                  .build());
    }
    return result.build();
  }

  static boolean hasCompressedChunk(CopyResponse response) {
    return response.getChunksList().stream().anyMatch(ChunkCompression::isCompressed);
  }

  /** Throws if a chunk is malformed, or before it would exceed {@link #MAX_DECODED_BYTES}. */
  static CopyResponse decompressChunks(CopyResponse response) throws IOException {
    CopyResponse.Builder result = CopyResponse.newBuilder();
    int remainingBytes = MAX_DECODED_BYTES;
    for (Chunk chunk : response.getChunksList()) {
      int length = chunk.getDecodedBytes();
      if (length < 0 || length > remainingBytes) {
        throw new IOException("decoded_bytes=" + length + "; expected 0 to " + remainingBytes);
      }
      remainingBytes -= length;
      result.addChunks(
          isCompressed(chunk)
              ? Chunk.parseFrom(
                  Compression.decompress(chunk.getCompressedChunk().toByteArray(), length))
              : chunk);
    }
    return result.build();
  }

  private static boolean isCompressed(Chunk chunk) {
    return !chunk.getCompressedChunk().isEmpty();
  }
}

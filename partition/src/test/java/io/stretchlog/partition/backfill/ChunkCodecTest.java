package io.stretchlog.partition.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import io.stretchlog.storage.TestBatches;
import io.stretchlog.storage.api.CompressedBlock;
import io.stretchlog.storage.api.Compression;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.segment.BlockCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCodecTest {
  @Test
  void compressesOnlyChunksThatShrink() throws IOException {
    CopiedChunk random = createChunk(new StoredBatch(0, TestBatches.create(1, 0, 5000, 0)));
    List<CopiedChunk> chunks =
        List.of(createChunk(createBatch(0, 5000)), random, CopiedChunk.createEmpty(3, 9));
    CopyResponse response = ChunkCodec.encodeChunks(chunks, true);

    assertThat(response.getChunks(0).getSerializedSize()).isLessThan(1500);
    assertThat(response.getChunks(1))
        .isEqualTo(ChunkCodec.encodeChunks(List.of(random), false).getChunks(0));
    assertDecodesTo(response, chunks);
  }

  @Test
  void sendsStoredBlockUnchangedBetweenOtherBatches() throws IOException {
    List<StoredBatch> batches =
        List.of(
            createBatch(0, 5000),
            createBatch(1, BlockCodec.MAX_BLOCK_BYTES),
            createBatch(2, 5000),
            createBatch(3, 5000),
            createBatch(5, 5000));
    CompressedBlock stored = BlockCodec.compressBlock(batches.subList(2, 4));
    List<CopiedChunk> chunks = List.of(new CopiedChunk(7, 0, batches, List.of(stored)));
    CopyResponse response = ChunkCodec.encodeChunks(chunks, true);

    assertThat(response.getChunks(0).getBatchesCount()).as("batches above a block").isOne();
    assertThat(response.getChunks(0).getBlocksCount()).isEqualTo(3);
    assertThat(ChunkCodec.decodeChunks(response).getFirst().blocks().get(1).payload())
        .isEqualTo(stored.payload());
    assertDecodesTo(response, chunks);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 100, 5064, 5066, 100_000, Integer.MAX_VALUE})
  void refusesWrongLogicalSize(int logicalBytes) {
    CopyResponse.Builder response = encodeBatch(5000).toBuilder();
    response.getChunksBuilder(0).getBlocksBuilder(0).setLogicalBytes(logicalBytes);

    assertRefused(response.build());
  }

  @Test
  void refusesBlocksThatTogetherExceedTheLimit() {
    CopyResponse.Chunk chunk = encodeBatch(1_000_000).getChunks(0);

    assertRefused(CopyResponse.newBuilder().addAllChunks(Collections.nCopies(9, chunk)).build());
  }

  /** The checksum of the batch's header is valid. Its length field is at 12. */
  @ParameterizedTest
  @ValueSource(ints = {-100, 0, 6000, Integer.MAX_VALUE - 100})
  void refusesBatchWithWrongLength(int length) throws IOException {
    CopyResponse.Builder response = encodeBatch(5000).toBuilder();
    BackfillProto.Block.Builder block = response.getChunksBuilder(0).getBlocksBuilder(0);
    byte[] bytes =
        Compression.decompress(block.getPayload().toByteArray(), block.getLogicalBytes());
    CRC32C checksum = new CRC32C();
    checksum.update(ByteBuffer.wrap(bytes).putInt(12, length).array(), 4, StoredBatch.HEADER_BYTES);
    ByteBuffer.wrap(bytes).putInt(0, (int) checksum.getValue());
    block.setPayload(ByteString.copyFrom(Compression.compress(bytes, bytes.length)));

    assertRefused(response.build());
  }

  private static void assertRefused(CopyResponse response) {
    assertThatThrownBy(() -> ChunkCodec.decodeChunks(response)).isInstanceOf(IOException.class);
  }

  private static void assertDecodesTo(CopyResponse response, List<CopiedChunk> expected)
      throws IOException {
    assertThat(ChunkCodec.decodeChunks(response).stream().map(ChunkCodecTest::listContent))
        .containsExactlyElementsOf(expected.stream().map(ChunkCodecTest::listContent).toList());
  }

  private static List<Object> listContent(CopiedChunk chunk) {
    return List.of(
        chunk.endOffset(),
        chunk.nextHeldOffset(),
        chunk.batches().stream().map(TestBatches::serialize).map(ByteString::copyFrom).toList());
  }

  private static CopyResponse encodeBatch(int bodyBytes) {
    return ChunkCodec.encodeChunks(List.of(createChunk(createBatch(0, bodyBytes))), true);
  }

  private static CopiedChunk createChunk(StoredBatch batch) {
    return new CopiedChunk(7, 0, List.of(batch), List.of());
  }

  private static StoredBatch createBatch(long offset, int bodyBytes) {
    return new StoredBatch(offset, TestBatches.createCompressible(1, 0, bodyBytes, offset));
  }
}

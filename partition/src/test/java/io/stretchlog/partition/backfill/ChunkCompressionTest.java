package io.stretchlog.partition.backfill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.backfill.BackfillProto.Batch;
import io.stretchlog.partition.backfill.BackfillProto.CopyResponse;
import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChunkCompressionTest {
  @Test
  void compressesOnlyChunksThatShrink() throws IOException {
    byte[] randomBytes = new byte[5000];
    new Random(1).nextBytes(randomBytes);
    CopyResponse response = createResponse(new byte[5000], randomBytes, new byte[0]);
    CopyResponse compressed = ChunkCompression.compressChunks(response);

    assertThat(compressed.getChunks(0).getSerializedSize()).isLessThan(100);
    assertThat(compressed.getChunks(1)).isEqualTo(response.getChunks(1));
    assertThat(ChunkCompression.decompressChunks(compressed)).isEqualTo(response);
  }

  @Test
  void leavesResponseAboveTheReceiversLimitUncompressed() {
    CopyResponse response = createResponse(new byte[ChunkCompression.MAX_DECODED_BYTES]);

    assertThat(ChunkCompression.hasCompressedChunk(ChunkCompression.compressChunks(response)))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 100, 100_000, Integer.MAX_VALUE})
  void refusesWrongDecodedSize(int decodedBytes) {
    CopyResponse.Builder response =
        ChunkCompression.compressChunks(createResponse(new byte[5000])).toBuilder();
    response.getChunksBuilder(0).setDecodedBytes(decodedBytes);

    assertThatThrownBy(() -> ChunkCompression.decompressChunks(response.build()))
        .isInstanceOf(IOException.class);
  }

  /** Returns one chunk for each of {@code batches}. */
  private static CopyResponse createResponse(byte[]... batches) {
    CopyResponse.Builder response = CopyResponse.newBuilder();
    for (byte[] batch : batches) {
      response
          .addChunksBuilder()
          .setEndOffset(7)
          .addBatches(Batch.newBuilder().setData(ByteString.copyFrom(batch)));
    }
    return response.build();
  }
}

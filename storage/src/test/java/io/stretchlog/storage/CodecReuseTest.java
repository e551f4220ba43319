package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.management.ThreadMXBean;
import io.stretchlog.storage.api.Compression;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Calls of {@link Compression} share contexts and buffers, but no state. */
class CodecReuseTest {
  private static final int BLOCK_BYTES = 256 << 10;

  private final byte[] block = TestBatches.createCompressible(1, 0, BLOCK_BYTES, 1);
  private final byte[] compressed = Compression.compress(block, block.length);

  @Test
  void allocatesOnlyTheCompressedBytes() throws IOException {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int count = 0; count < 100; count++) {
      Compression.verifyCompression(Compression.compress(block, block.length), block, block.length);
    }
    assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / 100)
        .isLessThan(compressed.length + BLOCK_BYTES / 2);
  }

  @Test
  void earlierCallsAndFailuresDoNotChangeResults() throws IOException {
    byte[] truncated = Arrays.copyOf(compressed, compressed.length / 2);
    assertThatIOException().isThrownBy(() -> Compression.decompress(truncated, block.length));
    assertThat(Compression.compress(block, 1)).isNull();

    assertThat(Compression.compress(block, block.length)).isEqualTo(compressed);
    assertThat(Compression.decompress(compressed, block.length)).isEqualTo(block);
  }

  @Test
  void verificationRejectsOtherBytesAndOtherLengths() throws IOException {
    Compression.verifyCompression(compressed, block, block.length);
    byte[] prefix = Compression.compress(block, block.length / 2);
    assertThatIOException()
        .isThrownBy(() -> Compression.verifyCompression(prefix, block, block.length));
    assertThatIOException()
        .isThrownBy(() -> Compression.verifyCompression(compressed, block, block.length - 1));
    block[block.length - 1]++;
    assertThatIOException()
        .isThrownBy(() -> Compression.verifyCompression(compressed, block, block.length));
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A tenth of a broker with 8 TB in 5,000 partitions takes a tenth of the 100 MB that it may. */
class LargeDirectoryTest {
  private static final long LOG_BYTES = 800_000_000_000L;

  @Test
  void indexOfStoredBytesTakesLittleHeap(@TempDir Path directory) throws IOException {
    // The first opening also loads classes.
    LargeDirectory.measureOpening(directory);
    long emptyHeapBytes = LargeDirectory.measureOpening(directory).heapBytes();
    LargeDirectory.generate(directory, 500, LOG_BYTES);

    LargeDirectory.Measurement measurement = LargeDirectory.measureOpening(directory);

    assertThat(measurement.logBytes()).isGreaterThanOrEqualTo(LOG_BYTES);
    assertThat(measurement.heapBytes() - emptyHeapBytes).isBetween(1L, 10_000_000L);
  }
}

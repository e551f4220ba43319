package io.stretchlog.storage.segment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.stretchlog.storage.api.StoredBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The loop that loads a write's batches before their encoding also checks their total size. */
class SegmentWriteTest {
  private final SegmentFile file = new SegmentFile(null, 1, Salt.NONE);

  @Test
  void writeHasOnlyTheBatchesThatWereNotSubmitted() {
    appendBatch(0, 100);
    long firstBytes = new SegmentWrite(file).byteCount;
    StoredBatch second = appendBatch(1, 200);
    StoredBatch third = appendBatch(2, 300);

    assertThat(new SegmentWrite(file).toRun())
        .isEqualTo(new SegmentWriter.RawRun(Salt.NONE, firstBytes, List.of(second, third)));
  }

  @Test
  void rawWriteChecksEveryBatchBeforeItsEncoding() {
    SegmentWrite write = createWriteWithUncountedBatch();

    assertThatIllegalStateException()
        .isThrownBy(write::toRun)
        .withMessageContaining("expected " + write.byteCount);
  }

  @Test
  void compressedWriteChecksEveryBatchBeforeItsEncoding() {
    file.layout = new BlockLayout();
    SegmentWrite write = createWriteWithUncountedBatch();

    assertThatIllegalStateException()
        .isThrownBy(write::compressBatches)
        .withMessageContaining("expected " + write.byteCount);
  }

  private SegmentWrite createWriteWithUncountedBatch() {
    appendBatch(0, 100);
    file.unwritten.add(new StoredBatch(1, new byte[100]));
    return new SegmentWrite(file);
  }

  private StoredBatch appendBatch(long baseOffset, int sizeBytes) {
    StoredBatch batch = new StoredBatch(baseOffset, new byte[sizeBytes]);
    file.unwritten.add(batch);
    file.appendedBytes += BatchFormat.getStoredBytes(batch);
    return batch;
  }
}

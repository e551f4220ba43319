package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * After any damage to files of batches, each offset is either read correctly or reported as a gap.
 */
public final class SegmentFuzzer {
  private static final int BATCH_COUNT = 100;

  private static final int SECTOR_FILLING_BODY_BYTES = 447;

  private SegmentFuzzer() {}

  public static List<byte[]> createSeeds() {
    return DiskEdits.createSeeds();
  }

  public static void fuzzerTestOneInput(byte[] input) throws IOException {
    TestNode node = new TestNode(1);
    node.open();
    PartitionLog log = node.openLog(1);
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      log.append(offset, createBatch(offset).bytes());
    }
    node.awaitCompletion(node.storage::close);
    node.disk.losePower();
    List<String> paths = new ArrayList<>(node.disk.getPaths("segments/"));
    paths.addAll(node.disk.getPaths("extents/"));
    DiskEdits.applyEdits(node.disk, paths, input);

    node.open();
    log = node.openLog(1);
    for (int offset = 0; offset < BATCH_COUNT; offset++) {
      List<StoredBatch> batches = node.read(log, offset, 1).batches();
      if (batches.isEmpty()) {
        assertThat(log.isCovered(offset)).as("offset %d is covered", offset).isFalse();
      } else {
        assertThat(TestBatches.serialize(batches.getFirst()))
            .isEqualTo(TestBatches.serialize(createBatch(offset)));
      }
    }
    node.scrub(log);
    assertThat(node.failures).isEmpty();
  }

  private static StoredBatch createBatch(long offset) {
    return new StoredBatch(
        offset, TestBatches.create(1, offset, SECTOR_FILLING_BODY_BYTES, offset));
  }
}

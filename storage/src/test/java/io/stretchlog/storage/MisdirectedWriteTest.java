package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A known issue: this test fails once a batch at a wrong position becomes a gap. */
class MisdirectedWriteTest {
  private static final int SECTOR_BYTES = 512;
  private static final int BODY_BYTES = SECTOR_BYTES - 65;
  private static final int BATCH_COUNT = 256;

  @Test
  void knownIssueStillSkipsTheOverwrittenOffset() throws IOException {
    TestNode node = new TestNode(1);
    List<StoredBatch> batches =
        LongStream.range(0, BATCH_COUNT)
            .mapToObj(offset ->
                new StoredBatch(
                    offset, TestBatches.createCompressible(1, offset, BODY_BYTES, offset)))
            .toList();
    node.restartAfterPowerLoss();
    node.storage.setCompressionEnabled(false);
    PartitionLog log = node.openLog(1);
    node.awaitCompletion(done -> log.backfill(0, BATCH_COUNT, batches, done));
    node.runMaintenance();
    try (DiskFile file =
        node.disk.open(node.disk.getPaths("segments/").getFirst(), Disk.Mode.CACHED_WRITE)) {
      ByteBuffer sector = ByteBuffer.allocate(SECTOR_BYTES);
      file.read(0, sector);
      file.write(SECTOR_BYTES, sector.flip());
      file.sync();
    }
    node.restartAfterPowerLoss();

    PartitionLog reopened = node.openLog(1);

    assertThat(node.read(reopened, 1, 1).batches().getFirst().baseOffset()).isEqualTo(2);
    assertThat(reopened.isCovered(1)).isTrue();
  }
}

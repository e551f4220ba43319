package io.stretchlog.storage.wal;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's unapplied entries can take a quarter of the heap, so few copies of them fit. */
class CheckpointMemoryTest {
  private static final int TOTAL_BYTES = 32 << 20;

  @ParameterizedTest
  @ValueSource(ints = {64 << 10, 8 << 20})
  void entriesAreWrittenWithoutCopyAndRecoveredWithOne(int entryBytes, @TempDir Path directory)
      throws IOException {
    GroupState state = createState(entryBytes);
    Disk disk = new FileSystemDisk(directory);
    CheckpointFile file = new CheckpointFile(disk, TOTAL_BYTES);
    file.rewrite(WalRecovery.createInitialCheckpoint());
    // Loads the classes, which also allocates.
    file.commit(
        List.of(
            RecordCodec.encodeGroup(1, new GroupState(1, null, 0, new byte[0], List.of(), 0), 0)));
    recoverGroup(disk);

    long startBytes = getAllocatedBytes();
    file.commit(List.of(RecordCodec.encodeGroup(1, state, 0)));
    file.rewrite(List.of());
    long writeBytes = getAllocatedBytes() - startBytes;
    GroupState recovered = recoverGroup(disk);
    long recoveryBytes = getAllocatedBytes() - startBytes - writeBytes;

    assertThat(writeBytes).isLessThan(TOTAL_BYTES / 2);
    assertThat(recoveryBytes).isLessThan(5L * TOTAL_BYTES / 2);
    assertThat(recovered.entries()).hasSameSizeAs(state.entries());
    for (int i = 0; i < state.entries().size(); i++) {
      assertThat(RecordCodec.encodeEntry(recovered.entries().get(i)))
          .withFailMessage("entry %d differs", i + 1)
          .isEqualTo(RecordCodec.encodeEntry(state.entries().get(i)));
    }
  }

  private static GroupState createState(int entryBytes) {
    Random random = new Random(1);
    List<Entry> entries = new ArrayList<>();
    for (int index = 1; index <= TOTAL_BYTES / entryBytes; index++) {
      byte[] payload = new byte[entryBytes];
      random.nextBytes(payload);
      entries.add(new Entry(index, 1, Entry.Type.COMMAND, new ProposalId(7, index, 1), payload));
    }
    return new GroupState(1, null, 0, new byte[0], entries, 0);
  }

  private static GroupState recoverGroup(Disk disk) throws IOException {
    CheckpointFile file = new CheckpointFile(disk, TOTAL_BYTES);
    file.load();
    WalRecovery recovery = new WalRecovery(disk, StorageConfig.DEFAULT, file);
    assertThat(recovery.getDamage()).isNull();
    return recovery.toRecovery(groupId -> true).groups().get(1L);
  }

  private static long getAllocatedBytes() {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
  }
}

package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The production disk and threads. */
class FileSystemStorageTest implements WalListener {
  private static final int LOG_COUNT = 20;

  @TempDir Path directory;
  private final List<Throwable> failures = new CopyOnWriteArrayList<>();

  @Test
  void restoresGroupsAndLogsAfterClose() throws IOException {
    byte[] large = TestBatches.create(3, 1, 3 << 20, 1);
    Entry entry = new Entry(1, 1, Entry.Type.COMMAND, null, large);
    GroupState state = new GroupState(1, null, 0, new byte[0], List.of(entry), 0);
    try (ThreadedNode node = new ThreadedNode(directory, StorageConfig.SIMULATION)) {
      node.loop.execute(() -> {
        node.storage.start(this, groupId -> state);
        node.storage.getWal().appendEntry(0, entry);
        for (int logId = 0; logId < LOG_COUNT; logId++) {
          byte[] batch = logId == 0 ? large : TestBatches.create(3, 1, 500, logId);
          node.storage.getSegments().openLog(logId).append(40, batch);
        }
      });
    }

    try (ThreadedNode node = new ThreadedNode(directory, StorageConfig.SIMULATION)) {
      Recovery recovery = node.storage.getRecovery();
      assertThat(recovery.damaged()).isFalse();
      assertThat(recovery.groups().get(0L).entries().getFirst().payload()).isEqualTo(large);
      assertThat(node.storage.getSegments().getLogIds()).hasSize(LOG_COUNT);
      ReadResult result =
          node.await(done -> node.storage.getSegments().openLog(0).read(41, 43, 1, done));
      assertThat(TestBatches.serialize(result.batches().getFirst()))
          .isEqualTo(TestBatches.serialize(new StoredBatch(40, large)));
    }
    assertThat(failures).isEmpty();
  }

  @Test
  void locksDirectoryUntilClose() throws IOException {
    try (ThreadedNode _ = new ThreadedNode(directory, StorageConfig.SIMULATION)) {
      assertThatThrownBy(() -> new FileSystemDisk(directory).lock())
          .hasMessageContaining("already open");
    }
    new FileSystemDisk(directory).lock().close();
  }

  @Override
  public void onDurable(long position) {}

  @Override
  public void onFailure(Throwable cause) {
    failures.add(cause);
  }
}

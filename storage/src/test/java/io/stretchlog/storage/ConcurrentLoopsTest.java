package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.WalListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real threads write through one WAL, with limits so small that all background work overlaps. */
class ConcurrentLoopsTest {
  private static final int LOOP_COUNT = 3;
  private static final int GROUP_COUNT = 30;
  private static final int ENTRY_COUNT = Integer.getInteger("storage.entryCount", 100);

  @TempDir Path directory;

  @Test
  void storesEveryBatchOfEveryLoop() throws IOException {
    try (ThreadedNode node = new ThreadedNode(directory, StorageConfig.SIMULATION, LOOP_COUNT)) {
      List<LoopWriter> writers =
          IntStream.range(0, LOOP_COUNT)
              .mapToObj(index -> new LoopWriter(node.storage.getLoopStorage(index), index))
              .toList();
      writers.forEach(writer -> node.loops.get(writer.loopIndex).execute(writer::start));
      writers.forEach(writer -> writer.completion.orTimeout(1, TimeUnit.MINUTES).join());
      assertThat(node.storage.getStats().checkpointCount()).isPositive();
    }

    try (ThreadedNode node = new ThreadedNode(directory, StorageConfig.SIMULATION)) {
      assertThat(node.storage.getRecovery().damaged()).isFalse();
      assertThat(node.storage.getRecovery().groups().values())
          .hasSize(GROUP_COUNT)
          .allMatch(group -> group.snapshotIndex() == ENTRY_COUNT);
      IntStream.range(0, GROUP_COUNT).forEach(groupId -> verifyLog(node, groupId));
    }
  }

  private static void verifyLog(ThreadedNode node, int groupId) {
    PartitionLog log = node.await(done -> done.accept(node.storage.getSegments().openLog(groupId)));
    long offset = 0;
    while (offset < ENTRY_COUNT) {
      long fromOffset = offset;
      ReadResult result = node.await(done -> log.read(fromOffset, ENTRY_COUNT, 1 << 20, done));
      assertThat(result.batches()).isNotEmpty();
      for (StoredBatch batch : result.batches()) {
        assertThat(TestBatches.serialize(batch))
            .isEqualTo(
                TestBatches.serialize(new StoredBatch(offset, createBatch(groupId, ++offset))));
      }
    }
  }

  private static byte[] createBatch(long groupId, long index) {
    return TestBatches.create(1, index, 300, groupId << 32 | index);
  }

  /** Keeps one entry of each of the loop's groups in the WAL, and applies it once it is durable. */
  private static final class LoopWriter implements WalListener {
    final CompletableFuture<Boolean> completion = new CompletableFuture<>();
    final int loopIndex;
    private final LoopStorage storage;
    private final ArrayDeque<Write> writes = new ArrayDeque<>();
    private final long[] appliedIndexes = new long[GROUP_COUNT];

    private record Write(long sequence, int groupId, Entry entry) {}

    LoopWriter(LoopStorage storage, int loopIndex) {
      this.storage = storage;
      this.loopIndex = loopIndex;
    }

    void start() {
      storage.start(this, this::captureGroup);
      for (int groupId = loopIndex; groupId < GROUP_COUNT; groupId += LOOP_COUNT) {
        appendEntry(groupId);
      }
    }

    private void appendEntry(int groupId) {
      long index = appliedIndexes[groupId] + 1;
      Entry entry = new Entry(index, 1, Entry.Type.COMMAND, null, createBatch(groupId, index));
      writes.add(new Write(storage.getWal().appendEntry(groupId, entry), groupId, entry));
      storage.getWal().flush();
    }

    private GroupState captureGroup(long groupId) {
      List<Entry> entries =
          writes.stream().filter(write -> write.groupId() == groupId).map(Write::entry).toList();
      long appliedIndex = appliedIndexes[(int) groupId];
      return new GroupState(1, null, appliedIndex, new byte[1], entries, appliedIndex);
    }

    @Override
    public void onDurable(long sequence) {
      while (!writes.isEmpty() && writes.element().sequence() <= sequence) {
        Write write = writes.remove();
        long index = ++appliedIndexes[write.groupId()];
        storage.getSegments().openLog(write.groupId()).append(index - 1, write.entry().payload());
        if (index < ENTRY_COUNT) {
          appendEntry(write.groupId());
        } else {
          // A checkpoint may have captured the entry unapplied, and only a write causes another.
          storage.getWal().saveCommitHint(write.groupId(), index);
        }
      }
      if (writes.isEmpty()) {
        storage.checkpoint(() -> completion.complete(true));
      }
    }

    @Override
    public void onFailure(Throwable cause) {
      completion.completeExceptionally(cause);
    }
  }
}

package io.stretchlog.storage;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.WalListener;
import io.stretchlog.storage.api.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/**
 * Drives storage on a real disk as a broker would: each batch goes to the WAL, and to its log once
 * it is durable. A fifth of the traffic goes to ten partitions.
 *
 * <p>Arguments: directory, partition count, batch bytes, batches per second, seconds, and
 * optionally {@code crash} to end without closing storage, so that a second run times crash
 * recovery.
 */
public final class StorageBenchmark implements WalListener {
  private static final long TICK_NANOS = 1_000_000;
  private static final int HOT_PARTITION_COUNT = 10;

  /** Limits the uncommitted batches, as the Produce windows of gateways do. */
  private static final int WINDOW_BATCH_COUNT = Integer.getInteger("window", Integer.MAX_VALUE);

  /** The state of about 20 producers. */
  private static final int SNAPSHOT_BYTES = Integer.getInteger("snapshotBytes", 2000);

  private final Storage storage;
  private final byte[] template;
  private final long[] appliedIndexes;
  private final long[] lastIndexes;
  private final List<ArrayDeque<Entry>> unappliedEntries;
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final LongArrayList latencies = new LongArrayList();
  private final Random random = new Random();
  private long scheduledCount;
  private long lastCommitNanos = Long.MAX_VALUE;
  private long maxPauseNanos;
  private long lastMaintenanceNanos = System.nanoTime();

  private record Write(long position, int groupId, long scheduledNanos) {}

  private StorageBenchmark(Storage storage, int partitionCount, int batchBytes) {
    this.storage = storage;
    template = TestBatches.create(1, 1, batchBytes - StoredBatch.HEADER_BYTES, 1);
    appliedIndexes = new long[partitionCount];
    unappliedEntries = Stream.generate(ArrayDeque<Entry>::new).limit(partitionCount).toList();
    storage
        .getRecovery()
        .groups()
        .forEach((groupId, state) -> {
          appliedIndexes[groupId.intValue()] = state.snapshotIndex();
          state.entries().forEach(entry -> applyEntry(groupId.intValue(), entry));
        });
    storage.getRecovery().groups().clear();
    lastIndexes = appliedIndexes.clone();
  }

  /** Runs the load and prints one line of results. */
  public static void main(String[] args) throws IOException {
    int batchBytes = Integer.parseInt(args[2]);
    long intervalNanos = 1_000_000_000L / Integer.parseInt(args[3]);
    int seconds = Integer.parseInt(args[4]);
    long openNanos = System.nanoTime();
    ThreadedNode node = new ThreadedNode(Path.of(args[0]));
    System.out.printf(
        "open %d ms, replayed %d MB; ",
        (System.nanoTime() - openNanos) / 1_000_000,
        node.storage.getStats().walRetainedBytes() / 1_000_000);
    StorageBenchmark benchmark =
        node.await(done -> {
          var created = new StorageBenchmark(node.storage, Integer.parseInt(args[1]), batchBytes);
          node.storage.start(created, created::capture);
          done.accept(created);
        });
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < seconds * 1_000_000_000L) {
      node.loop.execute(() -> benchmark.appendDueBatches(startNanos, intervalNanos));
      LockSupport.parkNanos(TICK_NANOS);
    }
    String report = node.await(done -> done.accept(benchmark.formatReport(seconds, batchBytes)));
    System.out.println(report);
    if (!args[args.length - 1].equals("crash")) {
      node.close();
    }
    Runtime.getRuntime().halt(0);
  }

  private void appendDueBatches(long startNanos, long intervalNanos) {
    WriteAheadLog wal = storage.getWal();
    if (System.nanoTime() - lastMaintenanceNanos > 1_000_000_000L) {
      lastMaintenanceNanos = System.nanoTime();
      storage.runMaintenance();
    }
    applyDurableWrites();
    long dueCount = (System.nanoTime() - startNanos) / intervalNanos;
    while (scheduledCount < dueCount
        && writes.size() < WINDOW_BATCH_COUNT
        && !wal.isBackpressured()) {
      int groupId =
          random.nextInt(random.nextInt(5) == 0 ? HOT_PARTITION_COUNT : lastIndexes.length);
      Entry entry =
          new Entry(++lastIndexes[groupId], 1, Entry.Type.COMMAND, null, template.clone());
      unappliedEntries.get(groupId).add(entry);
      long scheduledNanos = startNanos + ++scheduledCount * intervalNanos;
      writes.add(new Write(wal.appendEntry(groupId, entry), groupId, scheduledNanos));
    }
    wal.flush();
  }

  @Override
  public void onDurable(long position) {
    applyDurableWrites();
  }

  private void applyDurableWrites() {
    WriteAheadLog wal = storage.getWal();
    long nowNanos = System.nanoTime();
    while (!writes.isEmpty()
        && writes.element().position() <= wal.getDurablePosition()
        && !wal.isBackpressured()) {
      maxPauseNanos = Math.max(maxPauseNanos, nowNanos - Math.min(nowNanos, lastCommitNanos));
      lastCommitNanos = nowNanos;
      Write write = writes.remove();
      latencies.addLong(nowNanos - write.scheduledNanos());
      applyEntry(write.groupId(), unappliedEntries.get(write.groupId()).remove());
    }
  }

  private void applyEntry(int groupId, Entry entry) {
    storage.getSegments().openLog(groupId).append(entry.index() - 1, entry.payload());
    appliedIndexes[groupId] = entry.index();
  }

  private GroupState capture(long groupId) {
    long appliedIndex = appliedIndexes[(int) groupId];
    List<Entry> entries = List.copyOf(unappliedEntries.get((int) groupId));
    return new GroupState(1, null, appliedIndex, new byte[SNAPSHOT_BYTES], entries, appliedIndex);
  }

  @Override
  public void onFailure(Throwable cause) {
    System.err.println("Storage failed: " + cause);
    Runtime.getRuntime().halt(1);
  }

  private String formatReport(int seconds, int batchBytes) {
    long[] sorted = latencies.toLongArray();
    Arrays.sort(sorted);
    StorageStats stats = storage.getStats();
    return "%.1f MB/s, commit p50 %.1f p99 %.1f max %.1f ms, longest pause %.1f ms, %d checkpoints"
        .formatted(
            1e-6 * sorted.length * batchBytes / seconds,
            1e-6 * sorted[sorted.length / 2],
            1e-6 * sorted[(int) (0.99 * sorted.length)],
            1e-6 * sorted[sorted.length - 1],
            1e-6 * maxPauseNanos,
            stats.checkpointCount());
  }
}

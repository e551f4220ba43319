package io.stretchlog.storage;

import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.api.SegmentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Reads every log of a directory that {@link StorageBenchmark} has filled, as consumers of history
 * would: 1 MiB at a time, taking turns among the logs.
 *
 * <p>Arguments: directory, number of concurrent reads.
 */
public final class ReplayBenchmark {
  private static final int READ_BYTES = 1 << 20;

  private record Cursor(PartitionLog log, long offset) {}

  private final ArrayDeque<Cursor> cursors = new ArrayDeque<>();
  private final int maxRunningCount;
  private final Consumer<Long> onComplete;
  private int runningCount;
  private long byteCount;

  private ReplayBenchmark(SegmentStore segments, int maxRunningCount, Consumer<Long> onComplete) {
    this.maxRunningCount = maxRunningCount;
    this.onComplete = onComplete;
    segments.getLogIds().forEach(logId -> cursors.add(new Cursor(segments.openLog(logId), 0)));
  }

  /** Runs the reads and prints one line of results. */
  public static void main(String[] args) throws IOException {
    ThreadedNode node = new ThreadedNode(Path.of(args[0]));
    int maxRunningCount = Integer.parseInt(args[1]);
    long startNanos = System.nanoTime();
    long byteCount =
        node.<Long>await(done ->
            new ReplayBenchmark(node.storage.getSegments(), maxRunningCount, done).startReads());
    double seconds = 1e-9 * (System.nanoTime() - startNanos);
    System.out.printf(
        "replayed %d MB at %.1f MB/s%n", byteCount / 1_000_000, 1e-6 * byteCount / seconds);
    Runtime.getRuntime().halt(0);
  }

  private void startReads() {
    while (runningCount < maxRunningCount && !cursors.isEmpty()) {
      Cursor cursor = cursors.remove();
      runningCount++;
      cursor
          .log()
          .read(
              cursor.offset(), Long.MAX_VALUE, READ_BYTES, result -> completeRead(cursor, result));
    }
    if (runningCount == 0) {
      onComplete.accept(byteCount);
    }
  }

  private void completeRead(Cursor cursor, ReadResult result) {
    runningCount--;
    result.batches().forEach(batch -> byteCount += batch.bytes().length);
    if (result.nextOffset() > cursor.offset()) {
      cursors.add(new Cursor(cursor.log(), result.nextOffset()));
    }
    startReads();
  }
}

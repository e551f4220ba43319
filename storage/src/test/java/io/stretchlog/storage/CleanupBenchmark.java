package io.stretchlog.storage;

import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * On a directory that {@link StorageBenchmark} has filled, expires nine logs of ten, and compacts
 * each tenth to half of its batches.
 *
 * <p>Argument: directory.
 */
public final class CleanupBenchmark {
  private CleanupBenchmark() {}

  /** Prints the time of the compaction, and the bytes that remain in logs and in files. */
  public static void main(String[] args) throws IOException {
    Path directory = Path.of(args[0]);
    try (ThreadedNode node = new ThreadedNode(directory)) {
      SegmentStore segments = node.storage.getSegments();
      List<LocalLog> logs =
          node.await(
              done -> done.accept(segments.getLogIds().stream().map(segments::openLog).toList()));
      long startNanos = System.nanoTime();
      long logBytes = 0;
      for (int i = 0; i < logs.size(); i++) {
        PartitionLog log = logs.get(i);
        if (i % 10 == 0) {
          logBytes +=
              node.<Long>await(done ->
                  log.rewrite(
                      log.getEndOffset(),
                      batch -> batch.baseOffset() % 2 == 0 ? batch : null,
                      isFinished -> done.accept(log.getSizeBytes())));
        } else {
          node.loop.execute(() -> log.deleteBefore(log.getEndOffset()));
        }
      }
      System.out.printf(
          "cleanup %.1f s, logs %d MB, ",
          1e-9 * (System.nanoTime() - startNanos), logBytes / 1_000_000);
    }
    System.out.printf("files %d MB%n", sumFileBytes(directory) / 1_000_000);
  }

  private static long sumFileBytes(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.mapToLong(path -> path.toFile().length()).sum();
    }
  }
}

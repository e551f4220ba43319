package io.stretchlog.storage;

import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.disk.FileSystemDisk;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.SegmentRecord;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Generates a data directory with seven days of segments as sparse files, and measures how it
 * opens.
 *
 * <p>Arguments: directory, partition count and gigabytes to generate it; only the directory to
 * measure it.
 */
public final class LargeDirectory {
  private static final StorageConfig CONFIG = StorageConfig.DEFAULT;
  private static final int BLOCKS_PER_SEGMENT = CONFIG.segmentBytes() / CONFIG.indexIntervalBytes();
  private static final int RECORDS_PER_BLOCK = 480;
  private static final long FIRST_TIMESTAMP = 1_800_000_000_000L;

  record Measurement(long openMillis, long heapBytes, long logBytes, long checkpointFileBytes) {}

  private LargeDirectory() {}

  public static void main(String[] args) throws IOException {
    Path directory = Path.of(args[0]);
    if (args.length == 1) {
      System.out.println(measureOpening(directory));
    } else {
      generate(directory, Integer.parseInt(args[1]), Long.parseLong(args[2]) * 1_000_000_000);
    }
  }

  /** Records each segment with its full index, and lets storage move the indexes to files. */
  static void generate(Path directory, int logCount, long totalBytes) throws IOException {
    new ThreadedNode(directory).close();
    long segmentsPerLog = 1 + Math.ceilDiv(totalBytes / logCount, CONFIG.segmentBytes());
    createSegments(directory, logCount, segmentsPerLog);
    try (ThreadedNode node = new ThreadedNode(directory)) {
      // The sparse files hold no batches, so a sample would find damage.
      node.storage.setCompressionEnabled(false);
      while (countFiles(directory.resolve("indexes")) < logCount * (segmentsPerLog - 1)) {
        for (int i = 0; i < 100; i++) {
          node.loop.execute(node.storage::runMaintenance);
          awaitQueuedSyncs(node);
        }
      }
      awaitQueuedSyncs(node);
    }
  }

  private static void awaitQueuedSyncs(ThreadedNode node) {
    node.<Boolean>await(done ->
        node.storage.getSegments().openLog(0).backfill(0, 0, List.of(), () -> done.accept(true)));
  }

  private static void createSegments(Path directory, int logCount, long segmentsPerLog)
      throws IOException {
    long blockMillis = TimeUnit.DAYS.toMillis(7) / (segmentsPerLog * BLOCKS_PER_SEGMENT);
    List<Mutation> mutations = new ArrayList<>();
    for (long id = 0; id < segmentsPerLog * logCount; id++) {
      long logId = id % logCount;
      long firstBlock = id / logCount * BLOCKS_PER_SEGMENT;
      // The logs' last segments are filled to all degrees.
      long blockCount =
          id / logCount == segmentsPerLog - 1 ? 1 + logId % BLOCKS_PER_SEGMENT : BLOCKS_PER_SEGMENT;
      SegmentRecord.Builder record =
          SegmentRecord.newBuilder()
              .setLogId(logId)
              .setFileId(id)
              .setToOffset((firstBlock + blockCount) * RECORDS_PER_BLOCK)
              .setEndPosition(blockCount * CONFIG.indexIntervalBytes());
      for (long block = 0; block < blockCount; block++) {
        record
            .addBlockOffsets((firstBlock + block) * RECORDS_PER_BLOCK)
            .addBlockPositions(block * CONFIG.indexIntervalBytes())
            .addBlockMaxTimestamps(FIRST_TIMESTAMP + (firstBlock + block) * blockMillis);
      }
      mutations.add(CheckpointKey.SEGMENT.put(id, record.build().toByteString()));
      Path path = directory.resolve("segments/" + logId + "-" + id + ".log");
      try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
        file.setLength(record.getEndPosition());
      }
    }
    CheckpointFile checkpointFile = new CheckpointFile(new FileSystemDisk(directory), 0);
    checkpointFile.load();
    checkpointFile.rewrite(mutations);
  }

  private static long countFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.count();
    }
  }

  static Measurement measureOpening(Path directory) throws IOException {
    long previousHeapBytes = measureHeapBytes();
    long startNanos = System.nanoTime();
    try (ThreadedNode node = new ThreadedNode(directory)) {
      long openMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      SegmentStore segments = node.storage.getSegments();
      long logBytes =
          node.<Long>await(done ->
              done.accept(
                  segments.getLogIds().stream()
                      .mapToLong(logId -> segments.openLog(logId).getSizeBytes())
                      .sum()));
      return new Measurement(
          openMillis,
          measureHeapBytes() - previousHeapBytes,
          logBytes,
          Files.size(directory.resolve(CheckpointFile.PATH)));
    }
  }

  private static long measureHeapBytes() {
    System.gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}

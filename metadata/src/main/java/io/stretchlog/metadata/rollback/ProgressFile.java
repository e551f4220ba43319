package io.stretchlog.metadata.rollback;

import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.metadata.ProgressHistory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file outside the volume that holds the node's {@link ProgressHistory}. No failure of it stops
 * a node.
 */
final class ProgressFile {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressFile.class);

  private final Path file;
  private final boolean isReadOnly;
  private final ProgressHistory initialHistory;

  /** Its own thread, so that a stall of the other file system delays nothing else. */
  private final Executor writer =
      new ThreadPoolExecutor(
          0,
          1,
          10,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(1),
          Thread.ofPlatform().name("progress-writer").daemon().factory(),
          new ThreadPoolExecutor.DiscardOldestPolicy());

  private volatile boolean hasWriteFailed;

  /**
   * Reads {@code file}. If {@code isReadOnly}, the scheduler updates it from the node's reports. A
   * file that cannot be read is not overwritten either, because it may hold evidence.
   */
  ProgressFile(Path file, boolean isReadOnly) {
    this.file = file;
    Optional<ProgressHistory> history = readHistory(file);
    this.isReadOnly = isReadOnly || history.isEmpty();
    initialHistory = history.orElse(ProgressHistory.EMPTY);
  }

  /** Returns what the file held before this process wrote it. */
  ProgressHistory getInitialHistory() {
    return initialHistory;
  }

  private static Optional<ProgressHistory> readHistory(Path file) {
    try {
      String text = Files.readString(file, StandardCharsets.ISO_8859_1);
      ProgressHistory history = ProgressHistory.parseLines(text);
      if (history.disks().isEmpty()) {
        LOG.warn("{} has no line with three numbers, so it cannot show a rollback", file);
      }
      return Optional.of(history);
    } catch (NoSuchFileException e) {
      return Optional.of(ProgressHistory.EMPTY);
    } catch (IOException e) {
      LOG.warn("Cannot read {}, so it cannot show a rollback: {}", file, e.toString());
      return Optional.empty();
    }
  }

  /** Blocks until {@code progress} is durable. */
  void writeDurably(DiskProgress progress) {
    writeProgress(progress, StandardOpenOption.CREATE, StandardOpenOption.SYNC);
  }

  /** Returns at once. It needs no fsync, because a lost update leaves a valid lower bound. */
  void writeInBackground(DiskProgress progress) {
    writer.execute(() -> writeProgress(progress, StandardOpenOption.CREATE));
  }

  /** Overwrites without truncating, which a crash or a full disk cannot leave half done. */
  private void writeProgress(DiskProgress progress, OpenOption... options) {
    if (isReadOnly) {
      return;
    }
    try {
      Files.writeString(file, initialHistory.withProgress(progress).formatLines(), options);
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("Cannot update {}, so it may miss a rollback: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }
}

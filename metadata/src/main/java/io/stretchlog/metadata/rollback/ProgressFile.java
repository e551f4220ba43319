package io.stretchlog.metadata.rollback;

import io.stretchlog.metadata.DiskProgress;
import java.io.IOException;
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
 * The file outside the volume that holds its {@link DiskProgress}. No failure of it stops a node.
 */
final class ProgressFile {
  private static final Logger LOG = LoggerFactory.getLogger(ProgressFile.class);

  private final Path file;
  private final boolean isReadOnly;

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

  /** If {@code isReadOnly}, the scheduler updates {@code file} from the node's reports. */
  ProgressFile(Path file, boolean isReadOnly) {
    this.file = file;
    this.isReadOnly = isReadOnly;
  }

  Optional<DiskProgress> readProgress() {
    try {
      Optional<DiskProgress> progress = DiskProgress.parseLine(Files.readString(file));
      if (progress.isEmpty()) {
        LOG.warn("{} does not hold three numbers, so it cannot show a rollback", file);
      }
      return progress;
    } catch (NoSuchFileException e) {
      return Optional.empty();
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
      Files.writeString(file, progress.formatLine(), options);
      hasWriteFailed = false;
    } catch (IOException e) {
      if (!hasWriteFailed) {
        LOG.warn("Cannot update {}, so it may miss a rollback: {}", file, e.toString());
      }
      hasWriteFailed = true;
    }
  }
}

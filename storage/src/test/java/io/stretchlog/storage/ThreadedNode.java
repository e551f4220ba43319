package io.stretchlog.storage;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Runs one {@link Storage} on the file system, with production threads. */
final class ThreadedNode implements AutoCloseable {
  final List<ExecutorService> loops;
  final ExecutorService loop;
  final Storage storage;
  private final StorageThreads threads = new StorageThreads();

  /** Uses the sizes that a node with this process's heap has. */
  ThreadedNode(Path directory) throws IOException {
    this(directory, StorageConfig.createForHeap(Runtime.getRuntime().maxMemory()));
  }

  ThreadedNode(Path directory, StorageConfig config) throws IOException {
    this(directory, config, 1);
  }

  /** Loop {@code groupId % loopCount} owns a group. */
  ThreadedNode(Path directory, StorageConfig config, int loopCount) throws IOException {
    loops = Stream.generate(Executors::newSingleThreadExecutor).limit(loopCount).toList();
    loop = loops.getFirst();
    StorageLoops owners =
        new StorageLoops(
            List.copyOf(loops.subList(1, loopCount)), groupId -> (int) (groupId % loopCount));
    Disk disk = new FileSystemDisk(directory);
    Random random = new Random();
    DataDirectory.initialize(disk, "cluster", 1, "a", random);
    TestDirectories.raiseFormatVersion(
        disk, Integer.getInteger("formatVersion", FormatVersion.MAX_SUPPORTED));
    storage =
        Storage.open(disk, config, threads.getExecutors(loop), owners, System::nanoTime, random);
  }

  /** Starts {@code operation} on the loop and waits for the value that it passes on. */
  <T> T await(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> operation.accept(result::complete));
    return result.orTimeout(5, TimeUnit.MINUTES).join();
  }

  @Override
  public void close() {
    this.<Boolean>await(done -> storage.close(() -> done.accept(true)));
    threads.close();
    loops.forEach(ExecutorService::close);
  }
}

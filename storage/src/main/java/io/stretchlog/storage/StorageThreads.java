package io.stretchlog.storage;

import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** The I/O threads of one production node. */
public final class StorageThreads implements AutoCloseable {
  private static final int READ_THREAD_COUNT = 8;
  private static final int CODEC_THREAD_COUNT = 4;

  private final ExecutorService wal = createPool("storage-wal-", 1);
  private final ExecutorService background = createPool("storage-background-", 1);
  private final ExecutorService read = createPool("storage-read-", READ_THREAD_COUNT);
  private final ExecutorService codec = createPool("storage-codec-", CODEC_THREAD_COUNT);

  private static ExecutorService createPool(String namePrefix, int threadCount) {
    return Executors.newFixedThreadPool(
        threadCount, Thread.ofPlatform().daemon().name(namePrefix, 0).factory());
  }

  /** Returns executors that complete on {@code loop}. */
  public StorageExecutors getExecutors(Executor loop) {
    return new StorageExecutors(loop, wal, background, read, codec);
  }

  /** Waits for running I/O. Call it after {@link Storage#close} has completed, off the loop. */
  @Override
  public void close() {
    wal.close();
    background.close();
    read.close();
    codec.close();
  }
}

package io.stretchlog.storage;

import java.util.concurrent.Executor;

/**
 * Where storage runs its work. Except for {@code walFlush}, an executor must not run a task inside
 * {@code execute}. Storage orders its tasks itself, so no ordering is required of the I/O
 * executors. {@link StorageThreads} provides the production executors.
 *
 * @param loop loop 0, which runs every callback except those of another loop's {@link LoopStorage}
 * @param wal WAL writes
 * @param background segment writes, checkpoints and small files
 * @param read segment reads, scrubbing and rewriting
 * @param codec compression of segment writes, which must not wait behind reads
 * @param walFlush starts WAL writes on the calling thread; it may first let other loops submit
 *     records
 */
public record StorageExecutors(
    Executor loop,
    Executor wal,
    Executor background,
    Executor read,
    Executor codec,
    Executor walFlush) {
  /** Starts each WAL write at once. */
  public StorageExecutors(
      Executor loop, Executor wal, Executor background, Executor read, Executor codec) {
    this(loop, wal, background, read, codec, Runnable::run);
  }

  public StorageExecutors withWalFlush(Executor executor) {
    return new StorageExecutors(loop, wal, background, read, codec, executor);
  }
}

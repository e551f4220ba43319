package io.stretchlog.storage;

import io.stretchlog.storage.disk.IoContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Checkpoints all loops, stops their I/O, and then releases the files. Owned by loop 0. */
final class StorageCloser {
  private final List<Executor> loops;
  private final List<IoContext> ioContexts;
  private final List<StorageShard> shards;
  private final Consumer<Runnable> releaseFiles;
  private final List<Runnable> callbacks = new ArrayList<>();
  private State state = State.OPEN;

  private enum State {
    OPEN,
    CHECKPOINTING,
    STOPPING,
    CLOSED
  }

  /** The lists are by loop index. {@code releaseFiles} runs its argument on loop 0 afterwards. */
  StorageCloser(
      List<Executor> loops,
      List<IoContext> ioContexts,
      List<StorageShard> shards,
      Consumer<Runnable> releaseFiles) {
    this.loops = loops;
    this.ioContexts = ioContexts;
    this.shards = shards;
    this.releaseFiles = releaseFiles;
  }

  void close(boolean canCheckpoint, Runnable onClosed) {
    if (state == State.CLOSED) {
      loops.getFirst().execute(onClosed);
      return;
    }
    callbacks.add(onClosed);
    if (state != State.OPEN) {
      return;
    }
    state = State.CHECKPOINTING;
    if (canCheckpoint) {
      // With all records submitted first, every checkpoint releases the whole WAL.
      runOnEachLoop(this::flushLoop, this::checkpointLoops);
    } else {
      stopIfClosing();
    }
  }

  private void flushLoop(int loopIndex, Runnable onComplete) {
    shards.get(loopIndex).getWal().flush();
    onComplete.run();
  }

  private void checkpointLoops() {
    runOnEachLoop(
        (index, onComplete) -> shards.get(index).checkpointForClose(onComplete),
        this::stopIfClosing);
  }

  /** Stops waiting for the checkpoints of {@link #close}, if it has been called. */
  void stopIfClosing() {
    if (state == State.CHECKPOINTING) {
      state = State.STOPPING;
      runOnEachLoop(
          (index, onIdle) -> ioContexts.get(index).scheduler().stop(onIdle),
          () -> releaseFiles.accept(this::finishClosing));
    }
  }

  private void finishClosing() {
    state = State.CLOSED;
    callbacks.forEach(Runnable::run);
  }

  /** Starts {@code step} with each loop's index on that loop, and awaits all its callbacks. */
  private void runOnEachLoop(BiConsumer<Integer, Runnable> step, Runnable onComplete) {
    int[] remainingCount = {loops.size()};
    Runnable countDown =
        () -> {
          if (--remainingCount[0] == 0) {
            onComplete.run();
          }
        };
    step.accept(0, countDown);
    for (int index = 1; index < loops.size(); index++) {
      int loopIndex = index;
      loops
          .get(index)
          .execute(() -> step.accept(loopIndex, () -> loops.getFirst().execute(countDown)));
    }
  }
}

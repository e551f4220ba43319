package io.stretchlog.replication.api;

import io.stretchlog.storage.StorageLoops;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopBridge;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** The loops that own a node's groups: the core loop and the replica loops. Thread-safe. */
public final class OwnerLoops {
  /** A question to one loop, on which it runs. */
  public interface Query<T> {
    void run(int loopIndex, Consumer<T> onAnswer);
  }

  /** A hand-off waits for at most this long, and one wake-up serves all that arrive within it. */
  private static final long POLL_INTERVAL_NANOS = 500_000;

  private final LoopTable table;
  private final List<LoopBridge> bridges;

  /** {@code loops} has one element for each index of {@code table}. */
  public OwnerLoops(List<? extends EventLoop> loops, LoopTable table) {
    if (loops.size() != table.getLoopCount()) {
      throw new IllegalArgumentException(
          "table has %d loops, but loops has %d".formatted(table.getLoopCount(), loops.size()));
    }
    this.table = table;
    bridges = loops.stream().map(loop -> new LoopBridge(loops.getFirst(), loop)).toList();
  }

  public static OwnerLoops createWithoutReplicaLoops(EventLoop coreLoop) {
    return new OwnerLoops(List.of(coreLoop), new LoopTable(0));
  }

  /** Starts the replica loops that {@code table} names. They end with {@code coreLoop}. */
  public static OwnerLoops startReplicaLoops(EventLoop coreLoop, LoopTable table) {
    List<EventLoop> loops = new ArrayList<>(List.of(coreLoop));
    while (loops.size() < table.getLoopCount()) {
      loops.add(coreLoop.startChildLoop("replica-" + loops.size(), POLL_INTERVAL_NANOS));
    }
    return new OwnerLoops(loops, table);
  }

  /** Returns the division of the groups with which to open the storage. */
  public StorageLoops createStorageLoops() {
    return new StorageLoops(
        bridges.stream().skip(1).<Executor>map(LoopBridge::getOwnerLoop).toList(),
        table::assignStoredGroup);
  }

  public LoopTable getTable() {
    return table;
  }

  public int getCount() {
    return bridges.size();
  }

  /** Returns the number of loops over which the ordinary partitions are spread. */
  public int getPartitionLoopCount() {
    return Math.max(1, bridges.size() - 1);
  }

  public EventLoop getCoreLoop() {
    return getLoop(LoopTable.CORE_LOOP_INDEX);
  }

  public EventLoop getLoop(int loopIndex) {
    return getBridge(loopIndex).getOwnerLoop();
  }

  public LoopBridge getBridge(int loopIndex) {
    return bridges.get(loopIndex);
  }

  /**
   * Runs {@code query} on every loop, after everything that was sent to it, and passes the answers
   * by loop index. Call it on the core loop, where {@code callback} runs, possibly at once.
   */
  public <T> void queryAll(Query<T> query, Consumer<List<T>> callback) {
    SortedMap<Integer, T> answers = new TreeMap<>();
    for (int index = 0; index < bridges.size(); index++) {
      int loopIndex = index;
      getBridge(loopIndex)
          .<T>callOnOwner(
              onAnswer -> query.run(loopIndex, onAnswer),
              answer -> {
                answers.put(loopIndex, answer);
                if (answers.size() == bridges.size()) {
                  callback.accept(List.copyOf(answers.values()));
                }
              });
    }
  }

  /** Like {@link #queryAll}, for an operation that passes no result to its continuation. */
  public void runOnAll(BiConsumer<Integer, Runnable> operation, Runnable onComplete) {
    this.<Boolean>queryAll(
        (loopIndex, onAnswer) -> operation.accept(loopIndex, () -> onAnswer.accept(true)),
        _ -> onComplete.run());
  }
}

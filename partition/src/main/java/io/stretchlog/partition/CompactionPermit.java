package io.stretchlog.partition;

import io.stretchlog.transport.LoopBridge;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Lets one compaction pass of a broker run at a time, in the order of the requests, because each
 * needs a key index on the heap and space for a copy on the disk. Its state is on the core loop.
 */
final class CompactionPermit {
  /** One loop's access to the permit. */
  interface Client {
    /** Calls {@code operation} with the permit, which its argument releases. */
    void runExclusively(Consumer<Runnable> operation);
  }

  /** The first one holds the permit. */
  private final ArrayDeque<Runnable> grantTasks = new ArrayDeque<>();

  Client createClient(LoopBridge bridge) {
    Runnable releaseTask = () -> bridge.runOnCore(this::release);
    return operation ->
        bridge.runOnCore(
            () -> acquire(() -> bridge.runOnOwner(() -> operation.accept(releaseTask))));
  }

  private void acquire(Runnable grantTask) {
    grantTasks.add(grantTask);
    if (grantTasks.size() == 1) {
      grantTask.run();
    }
  }

  private void release() {
    grantTasks.remove();
    if (!grantTasks.isEmpty()) {
      grantTasks.element().run();
    }
  }
}

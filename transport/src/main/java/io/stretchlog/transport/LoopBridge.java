package io.stretchlog.transport;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The two mailboxes between the core loop and one loop that owns groups. All their traffic uses it,
 * so each direction has one order. If that loop is the core loop, every method runs its task at
 * once.
 */
public final class LoopBridge {
  private final EventLoop coreLoop;
  private final EventLoop ownerLoop;
  private final LoopMailbox<Runnable> toOwner;
  private final LoopMailbox<Runnable> toCore;

  public LoopBridge(EventLoop coreLoop, EventLoop ownerLoop) {
    this.coreLoop = coreLoop;
    this.ownerLoop = ownerLoop;
    toOwner = LoopMailbox.createForTasks(coreLoop, ownerLoop, PublicationStage.REPLICA_LOOPS);
    toCore = LoopMailbox.createForTasks(ownerLoop, coreLoop, PublicationStage.CORE_LOOP);
  }

  public EventLoop getCoreLoop() {
    return coreLoop;
  }

  public EventLoop getOwnerLoop() {
    return ownerLoop;
  }

  /** Returns whether the owner is the core loop. */
  public boolean isDirect() {
    return toOwner.isDirect();
  }

  /** Call it on the core loop. */
  public void runOnOwner(Runnable task) {
    toOwner.send(task);
  }

  /** Call it on the owner. */
  public void runOnCore(Runnable task) {
    toCore.send(task);
  }

  /** Runs {@code operation} on the owner, and passes what it returns back to the core loop. */
  public <T extends @Nullable Object> void callOnOwner(
      Consumer<Consumer<T>> operation, Consumer<T> callback) {
    runOnOwner(() -> operation.accept(result -> runOnCore(() -> callback.accept(result))));
  }

  /** Runs {@code operation} on the core loop, and passes what it returns back to the owner. */
  public <T extends @Nullable Object> void callOnCore(
      Consumer<Consumer<T>> operation, Consumer<T> callback) {
    runOnCore(() -> operation.accept(result -> runOnOwner(() -> callback.accept(result))));
  }
}

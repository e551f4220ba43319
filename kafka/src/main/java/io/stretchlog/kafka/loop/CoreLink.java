package io.stretchlog.kafka.loop;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.LoopMailbox;
import io.stretchlog.transport.PublicationStage;
import java.util.function.Consumer;

/**
 * The two mailboxes between one client loop and the core loop. If they are the same loop, each
 * method runs its task at once.
 */
public final class CoreLink {
  private final EventLoop coreLoop;
  private final EventLoop clientLoop;
  private final LoopMailbox<Runnable> toCore;
  private final LoopMailbox<Runnable> toClientLoop;

  public CoreLink(EventLoop coreLoop, EventLoop clientLoop) {
    this.coreLoop = coreLoop;
    this.clientLoop = clientLoop;
    toCore = LoopMailbox.createForTasks(clientLoop, coreLoop, PublicationStage.CORE_LOOP);
    toClientLoop = LoopMailbox.createForTasks(coreLoop, clientLoop, PublicationStage.CLIENT_LOOPS);
  }

  public EventLoop getCoreLoop() {
    return coreLoop;
  }

  public EventLoop getClientLoop() {
    return clientLoop;
  }

  /** Returns whether the core loop serves the clients itself. */
  public boolean isDirect() {
    return toCore.isDirect();
  }

  /** Call it on the client loop. */
  public void runOnCore(Runnable task) {
    toCore.send(task);
  }

  /** Call it on the core loop. */
  public void runOnClientLoop(Runnable task) {
    toClientLoop.send(task);
  }

  /** Starts {@code operation} on the core loop, and runs {@code onDone} here once it has ended. */
  public void callOnCore(Consumer<Runnable> operation, Runnable onDone) {
    runOnCore(() -> operation.accept(() -> runOnClientLoop(onDone)));
  }
}

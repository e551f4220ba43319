package io.stretchlog.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Carries messages from one loop to another, in order and without loss. The messages of one batch
 * travel in one task, so a message costs no synchronization. The sender bounds their number.
 *
 * <p>If both loops are the same, {@link #send} calls the handler. Otherwise, two mailboxes keep no
 * order between them within one batch and stage.
 *
 * @param <M> immutable, or not used by the sender after {@link #send}
 */
public final class LoopMailbox<M> {
  private final EventLoop sender;
  private final EventLoop receiver;
  private final PublicationStage stage;
  private final Consumer<M> handler;
  private final boolean isDirect;
  private final Runnable postTask = this::postMessages;
  private List<M> messages = new ArrayList<>();

  /**
   * May be called on any thread.
   *
   * @param stage the role of {@code receiver}
   * @param handler runs on {@code receiver}
   */
  public LoopMailbox(
      EventLoop sender, EventLoop receiver, PublicationStage stage, Consumer<M> handler) {
    this.sender = sender;
    this.receiver = receiver;
    this.stage = stage;
    this.handler = handler;
    isDirect = sender.equals(receiver);
  }

  /** Returns a mailbox whose messages are tasks. */
  public static LoopMailbox<Runnable> createForTasks(
      EventLoop sender, EventLoop receiver, PublicationStage stage) {
    return new LoopMailbox<>(sender, receiver, stage, Runnable::run);
  }

  /** Returns whether {@link #send} calls the handler. */
  public boolean isDirect() {
    return isDirect;
  }

  /** Must be called on the sender's loop. */
  public void send(M message) {
    sender.assertInEventLoop();
    if (isDirect) {
      handler.accept(message);
      return;
    }
    if (messages.isEmpty()) {
      sender.executeAfterBatch(stage, postTask);
    }
    messages.add(message);
  }

  private void postMessages() {
    List<M> batch = messages;
    messages = new ArrayList<>(batch.size());
    receiver.execute(() -> batch.forEach(handler));
  }
}

package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.audit.BoundedEventQueue;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.storage.SmallFileStore;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Logs a broker's audit events, and resends them until the controllers have committed them. From
 * feature level 3, a file keeps them while that takes long.
 */
final class AuditEventSender {
  private static final String FILE_NAME = "audit-events";
  private static final int MAX_QUEUED_BYTES = 1 << 20;
  private static final long STORE_DELAY_MILLIS = 500;
  private static final int MAX_BATCH_COUNT = 200;
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** See {@link ControllerChannel#callLeader}. */
  interface LeaderChannel {
    void callLeader(
        Wire.ControllerRequest request,
        long timeoutMillis,
        Consumer<Wire.ControllerResponse> callback);
  }

  private final EventLoop loop;
  private final LeaderChannel channel;
  private final Supplier<MetadataImage> imageSupplier;

  private final SmallFileStore files;

  /** The sequences are this broker's own. The controllers replace them. */
  private final BoundedEventQueue queue = new BoundedEventQueue(MAX_QUEUED_BYTES);

  private record Waiter(long sequence, Runnable task) {}

  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private long lastSequence;

  /** The last event that has been passed to the file; 0 while the file is empty. */
  private long storedSequence;

  private boolean isSending;

  /** Loads the stored events, and sends them in a later task; blocks. */
  AuditEventSender(
      EventLoop loop,
      LeaderChannel channel,
      Supplier<MetadataImage> imageSupplier,
      SmallFileStore files)
      throws IOException {
    this.loop = loop;
    this.channel = channel;
    this.imageSupplier = imageSupplier;
    this.files = files;
    byte[] stored = files.read(FILE_NAME);
    if (stored != null) {
      Wire.AuditEvents.parseFrom(stored)
          .getEventsList()
          .forEach(event -> enqueueEvent(event.toBuilder()));
    }
    storedSequence = lastSequence;
    if (lastSequence > 0) {
      isSending = true;
      loop.execute(this::sendBatch);
    }
  }

  /** Only logs {@code event} below feature level 2. */
  void addEvent(Wire.AuditEvent.Builder event) {
    AuditEvents.logEvent(event.setTimeMillis(loop.currentTimeMillis()).build());
    if (imageSupplier.get().getFeatureLevel() >= FeatureLevel.LEVEL_2) {
      enqueueEvent(event.setResendId(loop.getRandom().nextLong(1, Long.MAX_VALUE)));
      if (!isSending) {
        isSending = true;
        sendBatch();
      }
    }
  }

  private void enqueueEvent(Wire.AuditEvent.Builder event) {
    queue.addEvent(event.setSequence(++lastSequence).build(), true);
  }

  /** See {@link ControllerClient#awaitDurableEvents}. */
  void awaitDurableEvents(Runnable task) {
    if (!isSending || imageSupplier.get().getFeatureLevel() < FeatureLevel.LEVEL_3) {
      task.run();
      return;
    }
    long sequence = lastSequence;
    waiters.add(new Waiter(sequence, task));
    loop.scheduleMillis(
        storedSequence > 0 ? 0 : STORE_DELAY_MILLIS,
        () -> {
          if (sequence > storedSequence
              && !waiters.isEmpty()
              && waiters.element().sequence() <= sequence) {
            storeQueue();
          }
        });
  }

  private void storeQueue() {
    long sequence = lastSequence;
    storedSequence = queue.getEvents().isEmpty() ? 0 : sequence;
    files.write(
        FILE_NAME,
        Wire.AuditEvents.newBuilder().addAllEvents(queue.getEvents()).build().toByteArray(),
        () -> runWaiters(sequence));
  }

  private void runWaiters(long durableSequence) {
    while (!waiters.isEmpty() && waiters.element().sequence() <= durableSequence) {
      waiters.remove().task().run();
    }
  }

  private void sendBatch() {
    List<Wire.AuditEvent> batch = queue.getEvents().stream().limit(MAX_BATCH_COUNT).toList();
    channel.callLeader(
        Wire.ControllerRequest.newBuilder()
            .setRecordEvents(Wire.AuditEvents.newBuilder().addAllEvents(batch))
            .build(),
        TIMEOUT_MILLIS,
        response -> {
          if (MetadataCodec.decodeResult(response).isSuccess()) {
            finishBatch(batch.getLast().getSequence());
          } else {
            loop.scheduleMillis(RETRY_DELAY_MILLIS, this::sendBatch);
          }
        });
  }

  private void finishBatch(long committedSequence) {
    queue.removeEventsThrough(committedSequence);
    if (storedSequence > 0) {
      storeQueue();
    }
    isSending = !queue.getEvents().isEmpty();
    if (isSending) {
      sendBatch();
    }
    runWaiters(committedSequence);
  }
}

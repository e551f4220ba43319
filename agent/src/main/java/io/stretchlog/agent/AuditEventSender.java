package io.stretchlog.agent;

import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Logs a broker's audit events, and resends them until the controllers have committed them. */
final class AuditEventSender {
  static final int MAX_QUEUED_COUNT = 5_000;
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

  /** Starts with the batch in flight, if it is not empty. */
  private final Deque<Wire.AuditEvent> queue = new ArrayDeque<>();

  AuditEventSender(EventLoop loop, LeaderChannel channel, Supplier<MetadataImage> imageSupplier) {
    this.loop = loop;
    this.channel = channel;
    this.imageSupplier = imageSupplier;
  }

  /** Only logs {@code event} below feature level 2, or if the queue is full. */
  void addEvent(Wire.AuditEvent.Builder event) {
    AuditEvents.logEvent(event.setTimeMillis(loop.currentTimeMillis()).build());
    if (imageSupplier.get().getFeatureLevel() >= FeatureLevel.LEVEL_2
        && queue.size() < MAX_QUEUED_COUNT) {
      queue.add(event.setResendId(loop.getRandom().nextLong(1, Long.MAX_VALUE)).build());
      if (queue.size() == 1) {
        sendBatch();
      }
    }
  }

  private void sendBatch() {
    List<Wire.AuditEvent> batch = queue.stream().limit(MAX_BATCH_COUNT).toList();
    channel.callLeader(
        Wire.ControllerRequest.newBuilder()
            .setRecordEvents(Wire.AuditEvents.newBuilder().addAllEvents(batch))
            .build(),
        TIMEOUT_MILLIS,
        response -> {
          if (!MetadataCodec.decodeResult(response).isSuccess()) {
            loop.scheduleMillis(RETRY_DELAY_MILLIS, this::sendBatch);
            return;
          }
          batch.forEach(_ -> queue.remove());
          if (!queue.isEmpty()) {
            sendBatch();
          }
        });
  }
}

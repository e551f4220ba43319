package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.network.proto.EarlierWriteQuery;
import org.jspecify.annotations.Nullable;

/** Decides when one connection's Produce requests may start. Confined to its loop. */
final class ProduceGate {
  /** A turn costs a round trip to the core loop, so it covers several small requests. */
  private static final int MAX_TURN_BYTES = 64 << 10;

  private final ClientConnection connection;
  private final ListenerContext context;
  private final KafkaListener listener;
  private final OtherGateways otherGateways;
  private final Iterable<Frame> waitingFrames;
  private final SharedProduceWindow.Flow flow;
  private @Nullable WriteOrderBarrier writeOrderBarrier;
  private boolean hasProduced;
  private boolean awaitsAnnouncement;

  ProduceGate(
      ClientConnection connection,
      ListenerContext context,
      KafkaListener listener,
      Iterable<Frame> waitingFrames) {
    this.connection = connection;
    this.context = context;
    this.listener = listener;
    this.waitingFrames = waitingFrames;
    otherGateways = listener.getOtherGateways();
    flow =
        listener
            .getProduceWindow()
            .createFlow(
                context.link(), connection::advance, this::sumTurnBytes, connection::isSocketOpen);
  }

  /** Returns whether {@code produce} may start. If not, the connection is advanced later. */
  boolean tryAdmitRequest(Frame.Request produce) {
    if (!passesWriteOrderBarrier(produce) || !flow.tryAcquireBytes(produce.chargedBytes())) {
      return false;
    }
    listener.recordQueueTime(context.loop().nanoTime() - produce.receivedNanos());
    return true;
  }

  private int sumTurnBytes() {
    int turnBytes = 0;
    for (Frame frame : waitingFrames) {
      if (!(frame instanceof Frame.Request request && request.isProduce())
          || turnBytes + frame.chargedBytes() > MAX_TURN_BYTES) {
        break;
      }
      turnBytes += frame.chargedBytes();
    }
    return turnBytes;
  }

  /** Precedes the Produce window, so that a waiting request cannot block the one it waits for. */
  private boolean passesWriteOrderBarrier(Frame.Request produce) {
    if (!hasProduced && connection.isAuthenticated()) {
      hasProduced = true;
      if (WriteOrderBarrier.lacksIdempotence(produce)) {
        prepareWritesWithoutIdempotence(produce);
      }
    }
    return !awaitsAnnouncement
        && (writeOrderBarrier == null || writeOrderBarrier.tryAdmitRequest(produce));
  }

  private void prepareWritesWithoutIdempotence(Frame.Request produce) {
    if (ClientSoftware.isJavaClient(connection)) {
      writeOrderBarrier =
          new WriteOrderBarrier(
              this::awaitEarlierWrites, connection.encodeClientAddress(), connection::advance);
    }
    if (produce.expectsResponse()) {
      awaitsAnnouncement = true;
      Runnable onAnnounced =
          () -> {
            awaitsAnnouncement = false;
            connection.advance();
          };
      context
          .producerAnnouncer()
          .announceProducer(
              connection, connection.getClientAddress(), produce.header().clientId(), onAnnounced);
    }
  }

  void resetWriteOrderBarrier() {
    if (writeOrderBarrier != null) {
      writeOrderBarrier.forgetPartitions();
    }
  }

  private void awaitEarlierWrites(EarlierWriteQuery query, Runnable task) {
    context.link().callOnCore(onDone -> otherGateways.awaitEarlierWrites(query, onDone), task);
  }

  boolean hasProduced() {
    return hasProduced;
  }

  boolean isJavaWithoutIdempotence() {
    return writeOrderBarrier != null;
  }

  SharedProduceWindow.Flow getFlow() {
    return flow;
  }
}

package io.stretchlog.transport;

import io.stretchlog.transport.session.Connection;
import io.stretchlog.transport.session.ConnectionHandler;
import io.stretchlog.transport.session.ConnectionKind;
import io.stretchlog.transport.session.Route;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * One end of a simulated TCP connection, with the bytes that it has sent and that the other end has
 * not read. A fixed window pushes back on the sender when the path is slow or the reader is paused.
 */
final class SimulatedConnection implements Connection {
  private static final int FRAME_HEADER_BYTES = 9;
  private static final long SEGMENT_BYTES = 64 << 10;
  private static final long SYN_RETRY_NANOS = 1_000_000_000;
  private static final long RETRANSMIT_NANOS = 200_000_000;

  private record Frame(int type, byte[] payload, long endOffset) {}

  private record Segment(long endOffset, long arrivalNanos, boolean last) {}

  private final SimulatedNetwork network;
  private final SimulatedScheduler scheduler;
  private final SimulatedNode node;
  private final SimulatedLoop loop;
  private final PeerAddress remoteAddress;
  private final ConnectionKind kind;
  private final SimulatedPath path;
  private final ArrayDeque<Frame> frames = new ArrayDeque<>(2);
  private final ArrayDeque<Segment> segments = new ArrayDeque<>(2);
  private final Runnable deliverTask = this::deliverSegments;
  private SimulatedConnection remote;
  private SimulatedNode relay;
  private ConnectionHandler handler;
  private long writtenOffset;
  private long flushedOffset;
  private long transmittedOffset;
  private long deliveredOffset;
  private long drainThresholdBytes = -1;
  private boolean deliveryScheduled;
  private boolean stalled;
  private boolean isReadingPaused;
  private boolean closed;

  private SimulatedConnection(
      SimulatedNetwork network, SimulatedNode node, Route route, ConnectionKind kind) {
    this.network = network;
    this.node = node;
    this.kind = kind;
    scheduler = network.getScheduler();
    loop = node.getLoop(kind);
    remoteAddress = route.target();
    path = new SimulatedPath(network, node.getAddress(), route.relay(), remoteAddress);
    node.connections.add(this);
  }

  static SimulatedConnection dial(
      SimulatedNetwork network, SimulatedNode node, Route route, ConnectionKind kind) {
    SimulatedConnection connection = new SimulatedConnection(network, node, route, kind);
    connection.sendSyn(route, 0);
    return connection;
  }

  ConnectionKind getKind() {
    return kind;
  }

  boolean isBetween(int firstNodeId, int secondNodeId) {
    int localId = node.getAddress().nodeId();
    int remoteId = remoteAddress.nodeId();
    return (localId == firstNodeId && remoteId == secondNodeId)
        || (localId == secondNodeId && remoteId == firstNodeId);
  }

  void stall() {
    stalled = true;
  }

  void reset() {
    stalled = true;
    loop.execute(() -> fail("connection reset"));
  }

  /** The process at this end, or the relay, has been killed. */
  void handleKill(SimulatedNode killed) {
    if (killed.isPoweredOff()) {
      stalled = true;
    }
    if (killed == node) {
      close();
    } else if (!killed.isPoweredOff()) {
      reset();
    }
  }

  @Override
  public void setHandler(ConnectionHandler handler) {
    this.handler = handler;
  }

  @Override
  public void allowLargeFrames() {}

  @Override
  public void write(int type, Payload payload) {
    if (closed) {
      return;
    }
    ByteBuffer buffer = ByteBuffer.allocate(payload.getSize());
    payload.writeTo(buffer);
    if (buffer.hasRemaining()) {
      throw new IllegalStateException("payload wrote " + buffer.remaining() + " bytes too few");
    }
    writtenOffset += FRAME_HEADER_BYTES + buffer.capacity();
    frames.add(new Frame(type, buffer.array(), writtenOffset));
  }

  @Override
  public void flush() {
    flushedOffset = writtenOffset;
    transmitSegments();
  }

  @Override
  public long getQueuedBytes() {
    return writtenOffset - transmittedOffset;
  }

  @Override
  public void notifyWhenDrained(long bytes) {
    drainThresholdBytes = bytes;
    checkDrained();
  }

  @Override
  public void setReadingPaused(boolean isPaused) {
    isReadingPaused = isPaused;
    if (remote != null && remote.isDeliverable()) {
      remote.scheduleDelivery(scheduler.getNowNanos());
    }
  }

  @Override
  public long getReceivedBytes() {
    return remote == null ? 0 : remote.deliveredOffset;
  }

  @Override
  public boolean isConnected() {
    return remote != null;
  }

  @Override
  public String getCertifiedRegion() {
    return null;
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    node.connections.remove(this);
    if (relay != null) {
      relay.connections.remove(this);
    }
    if (remote != null) {
      addSegment(0, true);
    }
  }

  /** The TCP and TLS handshakes, as two round trips that both directions must allow. */
  private void sendSyn(Route route, long delayNanos) {
    SimulatedPath back =
        new SimulatedPath(network, remoteAddress, route.relay(), node.getAddress());
    long roundTripNanos = path.transmit(0) + back.transmit(0);
    scheduler.scheduleAt(
        scheduler.getNowNanos() + delayNanos + roundTripNanos,
        null,
        () -> {
          if (closed) {
            return;
          }
          SimulatedNode target = network.findNode(remoteAddress);
          SimulatedNode via = route.isRelayed() ? network.findNode(route.relay()) : null;
          boolean silent =
              (target != null && target.isPoweredOff())
                  || (via != null
                      && (via.isPoweredOff() || (via.isAlive() && !via.isForwarding())));
          if (silent || !path.isOpen() || !back.isOpen()) {
            sendSyn(route, SYN_RETRY_NANOS);
          } else if (target == null || !target.isAlive() || !isRelayWilling(route, via)) {
            loop.execute(() -> fail("connection refused"));
          } else {
            establish(target, via, route, roundTripNanos);
          }
        });
  }

  private boolean isRelayWilling(Route route, SimulatedNode via) {
    return !route.isRelayed()
        || (via != null
            && via.isAlive()
            && remoteAddress.equals(
                via.getSessionTransport().findRelayTarget(remoteAddress.nodeId())));
  }

  private void establish(SimulatedNode target, SimulatedNode via, Route route, long tlsNanos) {
    SimulatedConnection accepted =
        new SimulatedConnection(network, target, new Route(node.getAddress(), route.relay()), kind);
    remote = accepted;
    accepted.remote = this;
    if (via != null) {
      relay = via;
      accepted.relay = via;
      via.connections.add(this);
      via.connections.add(accepted);
    }
    accepted.loop.scheduleAt(
        scheduler.getNowNanos(),
        () -> target.getSessionTransport().acceptConnection(kind, accepted));
    loop.scheduleAt(scheduler.getNowNanos() + tlsNanos, this::transmitSegments);
  }

  private void transmitSegments() {
    while (remote != null
        && !closed
        && transmittedOffset < flushedOffset
        && transmittedOffset - deliveredOffset < network.getWindowBytes()) {
      addSegment(Math.min(SEGMENT_BYTES, flushedOffset - transmittedOffset), false);
    }
    checkDrained();
  }

  private void addSegment(long byteCount, boolean last) {
    transmittedOffset += byteCount;
    long arrivalNanos = scheduler.getNowNanos() + path.transmit(byteCount);
    segments.add(new Segment(transmittedOffset, arrivalNanos, last));
    scheduleDelivery(arrivalNanos);
  }

  private void scheduleDelivery(long trueNanos) {
    if (!deliveryScheduled) {
      deliveryScheduled = true;
      remote.loop.scheduleAt(trueNanos, deliverTask);
    }
  }

  /** Runs on the loop of the other end. */
  private void deliverSegments() {
    long nowNanos = scheduler.getNowNanos();
    boolean open = path.isOpen() && (relay == null || relay.isForwarding());
    while (open && isDeliverable() && segments.peek().arrivalNanos() <= nowNanos) {
      Segment segment = segments.poll();
      deliveredOffset = segment.endOffset();
      while (!remote.closed && !frames.isEmpty() && frames.peek().endOffset() <= deliveredOffset) {
        Frame frame = frames.poll();
        remote.handler.onFrame(frame.type(), ByteBuffer.wrap(frame.payload()));
        // As in production, the payload is invalid after the call.
        Arrays.fill(frame.payload(), (byte) 0xdd);
      }
      if (segment.last()) {
        remote.fail("closed by the peer");
      }
    }
    deliveryScheduled = false;
    if (isDeliverable()) {
      scheduleDelivery(open ? segments.peek().arrivalNanos() : nowNanos + RETRANSMIT_NANOS);
    }
    transmitSegments();
  }

  private boolean isDeliverable() {
    return !stalled
        && !remote.isReadingPaused
        && !remote.closed
        && !remote.node.getLoop().isKilled()
        && !segments.isEmpty();
  }

  private void checkDrained() {
    if (drainThresholdBytes >= 0 && getQueuedBytes() <= drainThresholdBytes) {
      drainThresholdBytes = -1;
      loop.execute(() -> {
        if (!closed) {
          handler.onDrained();
        }
      });
    }
  }

  private void fail(String reason) {
    if (!closed) {
      close();
      handler.onClosed(reason);
    }
  }
}

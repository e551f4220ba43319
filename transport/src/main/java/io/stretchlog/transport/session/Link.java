package io.stretchlog.transport.session;

import io.stretchlog.transport.Channel;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.proto.Join;
import io.stretchlog.transport.proto.PeerFrame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One ordered frame stream of a session, owned by one loop. It queues frames until its connection
 * has joined the session, and can move to a second connection without loss or reordering.
 *
 * <p>To move, each side writes a switch frame on the old connection and continues on the new one.
 * The reader holds back frames of the new connection until it has read the switch frame, and then
 * reports that it has; the old connection is closed on that report. Any failure is final.
 */
@SuppressWarnings("ReferenceEquality")
final class Link {
  /** Receives the link's events. */
  interface Listener {
    /** The first connection has joined the session, or a replacement has. */
    void onConnectionJoined();

    void onPeerFrame(PeerFrame frame) throws IOException;

    default void onMessage(int serviceId, ByteBuffer payload) throws IOException {
      throw new IOException("unexpected message for service " + serviceId);
    }

    default void onDrained() {}

    void onFailure(String reason);
  }

  private record Frame(int type, byte[] payload) {}

  private final NodeContext context;
  private final ConnectionKind kind;
  private final Join join;
  private final Listener listener;
  private final ArrayDeque<Frame> unsentFrames = new ArrayDeque<>(0);
  private final ArrayDeque<Frame> heldFrames = new ArrayDeque<>(0);
  private long unsentBytes;
  private long heldBytes;

  private @Nullable Connection writer;
  private volatile @Nullable Connection reader;
  private @Nullable Connection replaced;
  private @Nullable Connection joining;
  private @Nullable Timer joinTimer;
  private @Nullable Route nextRoute;
  private boolean switchReceived;
  private boolean isReadingPaused;
  private long drainThresholdBytes = -1;
  private boolean closed;

  Link(NodeContext context, ConnectionKind kind, long sessionId, int index, Listener listener) {
    this.context = context;
    this.kind = kind;
    this.listener = listener;
    join =
        Join.newBuilder()
            .setNodeId(context.nodeId())
            .setSessionId(sessionId)
            .setControlIndex(index)
            .build();
  }

  boolean isOpen() {
    return writer != null && !closed;
  }

  boolean isDialed() {
    return writer != null || joining != null;
  }

  /** Dials the first connection, or a replacement. Only the session's dialer calls this. */
  void dial(Route route) {
    if (closed) {
      return;
    }
    if (joining != null) {
      nextRoute = route;
      return;
    }
    Connection connection = context.network().connect(route, kind);
    joining = connection;
    attach(connection);
    PeerFrames.send(connection, PeerFrame.newBuilder().setJoin(join).build());
    Channel channel = kind == ConnectionKind.BULK ? Channel.BULK : Channel.LIVE;
    EventLoop loop = kind == ConnectionKind.CONTROL ? context.controlLoop() : context.coreLoop();
    joinTimer =
        loop.scheduleMillis(
            context.options().getStallTimeoutMillis(channel), () -> fail("connect timed out"));
  }

  /** Takes an inbound connection whose join frame named this link. */
  void accept(Connection connection) {
    if (closed || switchReceived || replaced != null) {
      connection.close();
      return;
    }
    attach(connection);
    PeerFrames.send(connection, PeerFrames.JOIN_ACCEPTED);
    install(connection);
  }

  /** Takes the connection on which the session's handshake ran. */
  void adopt(Connection connection) {
    attach(connection);
    install(connection);
  }

  void write(int type, Payload payload) {
    if (writer != null) {
      writer.write(type, payload);
      return;
    }
    byte[] bytes = new byte[payload.getSize()];
    payload.writeTo(ByteBuffer.wrap(bytes));
    unsentFrames.add(new Frame(type, bytes));
    unsentBytes += bytes.length + 1L;
  }

  void flush() {
    if (writer != null) {
      writer.flush();
    }
  }

  void send(PeerFrame frame) {
    write(PeerFrames.TYPE, Payload.of(frame));
    flush();
  }

  long pollRetransmissionCount() {
    return writer == null ? 0 : writer.pollRetransmissionCount();
  }

  long getQueuedBytes() {
    return writer == null ? unsentBytes : writer.getQueuedBytes();
  }

  void notifyWhenDrained(long bytes) {
    drainThresholdBytes = bytes;
    if (writer != null) {
      writer.notifyWhenDrained(bytes);
    }
  }

  /** A replacement is paused too, because its frames would otherwise be held in memory. */
  void setReadingPaused(boolean isPaused) {
    isReadingPaused = isPaused;
    for (Connection connection : Arrays.asList(writer, replaced)) {
      if (connection != null) {
        connection.setReadingPaused(isPaused);
      }
    }
  }

  /** Returns a value that changes whenever bytes arrive. Thread-safe. */
  long getReceiveProgress() {
    Connection connection = reader;
    return connection == null ? 0 : connection.getReceivedBytes();
  }

  void close() {
    closed = true;
    cancelJoinTimer();
    for (Connection connection : Arrays.asList(writer, replaced, joining)) {
      if (connection != null) {
        connection.close();
      }
    }
    unsentFrames.clear();
    heldFrames.clear();
  }

  private void attach(Connection connection) {
    if (kind != ConnectionKind.CONTROL) {
      connection.allowLargeFrames();
    }
    connection.setHandler(new Endpoint(connection));
  }

  private void install(Connection connection) {
    if (writer == null) {
      reader = connection;
    } else {
      PeerFrames.send(writer, PeerFrames.SWITCH);
      replaced = writer;
    }
    writer = connection;
    if (isReadingPaused) {
      connection.setReadingPaused(true);
    }
    for (Frame frame = unsentFrames.poll(); frame != null; frame = unsentFrames.poll()) {
      connection.write(frame.type(), Payload.of(frame.payload()));
    }
    connection.flush();
    if (drainThresholdBytes >= 0) {
      connection.notifyWhenDrained(drainThresholdBytes);
    }
    listener.onConnectionJoined();
  }

  private void handleFrame(Connection source, int type, ByteBuffer payload) throws IOException {
    if (source == joining) {
      PeerFrames.requireBody(PeerFrames.parse(type, payload), PeerFrame.BodyCase.JOIN_ACCEPTED);
      completeJoin(source);
    } else if (source == reader) {
      dispatchFrame(type, payload);
    } else if (source == writer) {
      holdFrame(type, payload);
    } else {
      throw new IOException("frame of type " + type + " after the switch frame");
    }
  }

  private void completeJoin(Connection connection) throws IOException {
    joining = null;
    cancelJoinTimer();
    install(connection);
    switchReaderIfReady();
    Route route = nextRoute;
    nextRoute = null;
    if (route != null) {
      dial(route);
    }
  }

  private void holdFrame(int type, ByteBuffer payload) throws IOException {
    if (heldBytes > context.options().maxQueuedBytes()) {
      throw new IOException(heldBytes + " bytes are waiting for the replaced connection");
    }
    byte[] bytes = new byte[payload.remaining()];
    payload.get(bytes);
    heldFrames.add(new Frame(type, bytes));
    heldBytes += bytes.length + 1L;
  }

  private void dispatchFrame(int type, ByteBuffer payload) throws IOException {
    if (type != PeerFrames.TYPE) {
      listener.onMessage(type, payload);
      return;
    }
    PeerFrame frame = PeerFrame.parseFrom(payload);
    if (frame.hasSwitchConnection()) {
      switchReceived = true;
      switchReaderIfReady();
    } else if (frame.hasSwitchCompleted()) {
      if (replaced == null || replaced == reader) {
        throw new IOException("switch completed before it began");
      }
      replaced.close();
    } else {
      listener.onPeerFrame(frame);
    }
  }

  private void switchReaderIfReady() throws IOException {
    if (!switchReceived || replaced == null || reader != replaced) {
      return;
    }
    reader = writer;
    send(PeerFrames.SWITCH_COMPLETED);
    for (Frame frame = heldFrames.poll(); frame != null; frame = heldFrames.poll()) {
      dispatchFrame(frame.type(), ByteBuffer.wrap(frame.payload()));
    }
  }

  private void cancelJoinTimer() {
    if (joinTimer != null) {
      joinTimer.cancel();
    }
  }

  private void fail(String reason) {
    if (!closed) {
      close();
      listener.onFailure(kind + " connection: " + reason);
    }
  }

  private final class Endpoint implements ConnectionHandler {
    private final Connection connection;

    Endpoint(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void onFrame(int type, ByteBuffer payload) {
      try {
        handleFrame(connection, type, payload);
      } catch (IOException e) {
        fail("malformed frame: " + e.getMessage());
      }
    }

    @Override
    public void onDrained() {
      if (connection == writer && drainThresholdBytes >= 0) {
        drainThresholdBytes = -1;
        listener.onDrained();
      }
    }

    @Override
    public void onClosed(String reason) {
      if (connection != replaced || connection == reader) {
        fail(reason);
      }
    }
  }
}

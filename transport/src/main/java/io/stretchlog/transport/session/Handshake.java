package io.stretchlog.transport.session;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import io.stretchlog.transport.proto.PeerFrame;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A connection that belongs to no session yet. It is closed unless detached in time. */
final class Handshake implements ConnectionHandler {
  /** Long enough for a node that is short of CPU, which gains nothing from starting over. */
  private static final long TIMEOUT_MILLIS = 15_000;

  /** Receives the handshake's events. */
  interface Listener {
    /** Handles a frame. An exception fails the handshake. */
    void onFrame(Handshake handshake, PeerFrame frame) throws IOException;

    /** The handshake failed and its connection is closed. */
    default void onFailure(Handshake handshake, String reason) {}
  }

  private final Connection connection;
  private final Listener listener;
  private final Timer timer;

  Handshake(EventLoop loop, Connection connection, Listener listener) {
    this.connection = connection;
    this.listener = listener;
    timer = loop.scheduleMillis(TIMEOUT_MILLIS, () -> onClosed("handshake timed out"));
    connection.setHandler(this);
  }

  Connection getConnection() {
    return connection;
  }

  /** Ends the handshake; the caller must give the connection a new handler or close it. */
  Connection detach() {
    timer.cancel();
    return connection;
  }

  void close() {
    detach().close();
  }

  @Override
  public void onFrame(int type, ByteBuffer payload) {
    try {
      listener.onFrame(this, PeerFrames.parse(type, payload));
    } catch (IOException e) {
      onClosed(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void onClosed(String reason) {
    close();
    listener.onFailure(this, reason);
  }
}

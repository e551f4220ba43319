package io.stretchlog.transport.netty;

import io.stretchlog.transport.session.ConnectionKind;

/**
 * The threads of a node's transport.
 *
 * @param core the node's state, and the live connections
 * @param control handshakes and heartbeats
 * @param bulk the sockets of bulk connections and of relayed streams
 * @param live the sockets of live connections; may be {@code core}
 * @param compression shared by the connections of all threads
 */
record Loops(
    NettyEventLoop core,
    NettyEventLoop control,
    NettyEventLoop bulk,
    NettyEventLoop live,
    CompressionUsage compression) {
  /** Ends all threads but {@code core}. */
  void close() {
    control.close();
    bulk.close();
    if (!live.equals(core)) {
      live.close();
    }
  }

  NettyEventLoop getOwnerLoop(ConnectionKind kind) {
    return kind == ConnectionKind.CONTROL ? control : core;
  }

  NettyEventLoop getSocketLoop(ConnectionKind kind) {
    return switch (kind) {
      case CONTROL -> control;
      case LIVE -> live;
      case BULK -> bulk;
    };
  }
}

package io.stretchlog.transport;

/**
 * Observes sessions, on the core loop. For each peer, up and down strictly alternate, and messages
 * are delivered only between them. No callback runs inside a call to {@link Transport}.
 */
public interface SessionListener {
  /** A session started. The peer may see its own up event slightly earlier or later. */
  default void onSessionUp(NodeInfo peer) {}

  /** The peer has sent nothing for the heartbeat timeout. {@link #onSessionDown} follows. */
  default void onHeartbeatTimeout(NodeInfo peer) {}

  /** The session ended. Any suffix of the messages sent on each channel may have been lost. */
  default void onSessionDown(NodeInfo peer) {}

  /**
   * The peer's health report or its {@link PeerFlags} changed. Small changes of {@link
   * PeerFlags#LEVELS} are not reported.
   */
  default void onStatusChanged(NodeInfo peer) {}

  /** {@link Transport#isWritable} changed from false to true. */
  default void onWritable(NodeInfo peer, Channel channel) {}
}

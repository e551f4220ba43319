package io.stretchlog.transport;

import org.jspecify.annotations.Nullable;

/** What one loop knows of the {@link Transport}'s sessions. Used on that loop. */
public interface SessionView {
  /** Thread-safe. */
  NodeInfo getLocalNode();

  /** Returns the cluster's {@link FeatureLevel}, as far as this node knows it. Thread-safe. */
  int getFeatureLevel();

  /**
   * Adds a listener. It is not told about sessions that are already up. On another loop than the
   * core loop, it gets only the up, down and status events.
   */
  void addSessionListener(SessionListener listener);

  /** Returns the peer's identity between its up and down events, and otherwise null. */
  @Nullable NodeInfo getPeer(int nodeId);

  /** Returns whether a session with the node is up. */
  default boolean isUp(int nodeId) {
    return getPeer(nodeId) != null;
  }

  /** Returns the peer's {@link PeerFlags}; 0 without a session. */
  int getPeerFlags(int nodeId);

  /** Returns the session's round-trip times; {@link RoundTripTime#UNKNOWN} without a session. */
  RoundTripTime getRoundTripTime(int nodeId);
}

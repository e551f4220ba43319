package io.stretchlog.transport.session;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.SessionOptions;
import java.util.concurrent.atomic.AtomicInteger;

/** What the control loop and the core loop of a node share. Immutable or thread-safe. */
record NodeContext(
    String clusterId,
    NodeInfo localNode,
    Release release,
    SessionOptions options,
    Network network,
    PeerDirectory directory,
    AtomicInteger featureLevel,
    EventLoop coreLoop,
    EventLoop controlLoop) {
  int nodeId() {
    return localNode.nodeId();
  }
}

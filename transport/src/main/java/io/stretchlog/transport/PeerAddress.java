package io.stretchlog.transport;

import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** Where a node listens for peer connections. */
public record PeerAddress(int nodeId, String region, String host, int port) {
  public PeerAddress {
    if (port < 0 || port > 65_535) {
      throw new IllegalArgumentException("port of node " + nodeId + " must be 0..65535: " + port);
    }
  }

  /** Returns a hash of the node id, host and port. It is stored and sent, so it must not change. */
  public long computeHash() {
    String text = nodeId + "@" + host + ":" + port;
    return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).getMostSignificantBits();
  }

  @Override
  public String toString() {
    return "node " + nodeId + " (" + region + ", " + host + ":" + port + ")";
  }
}

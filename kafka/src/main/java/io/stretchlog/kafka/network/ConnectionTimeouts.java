package io.stretchlog.kafka.network;

import java.util.concurrent.TimeUnit;

/**
 * Closes a connection that has been idle or stalled for too long. Progress is a flag that a sweep
 * samples, so that requests read no clock.
 */
final class ConnectionTimeouts {
  private final ClientConnection connection;
  private final ListenerLimits limits;
  private boolean hasProgressed;
  private long millisWithoutProgress;
  private long ageMillis;

  ConnectionTimeouts(ClientConnection connection, ListenerLimits limits) {
    this.connection = connection;
    this.limits = limits;
  }

  void recordProgress() {
    hasProgressed = true;
  }

  /**
   * {@code awaitsFrame} is whether only the rest of a request keeps the connection from working.
   */
  void checkTimeouts(long elapsedMillis, long nowNanos, boolean awaitsFrame) {
    millisWithoutProgress = hasProgressed ? 0 : millisWithoutProgress + elapsedMillis;
    hasProgressed = false;
    ageMillis += elapsedMillis;
    int stallTimeoutMillis = limits.stallTimeoutMillis();
    if (!connection.isAuthenticated() && ageMillis > stallTimeoutMillis) {
      connection.close("not authenticated within " + stallTimeoutMillis + " ms");
    } else if (connection.getSendStallNanos(nowNanos)
        > TimeUnit.MILLISECONDS.toNanos(stallTimeoutMillis)) {
      connection.close("a response was not read within " + stallTimeoutMillis + " ms");
    } else if (millisWithoutProgress > stallTimeoutMillis && awaitsFrame) {
      connection.close("a request was not completed within " + stallTimeoutMillis + " ms");
    } else if (millisWithoutProgress > limits.idleTimeoutMillis() && !connection.hasRequests()) {
      connection.closeQuietly();
    }
  }
}

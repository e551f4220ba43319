package io.stretchlog.transport.session;

/** Opens outbound connections: real sockets, or simulated ones. */
@FunctionalInterface
public interface Network {
  /** Starts to connect. Called on the loop that owns connections of that {@code kind}. */
  Connection connect(Route route, ConnectionKind kind);

  /** See {@code Transport#setOverloaded}. Called on the core loop. */
  default void setOverloaded(boolean isOverloaded) {}
}

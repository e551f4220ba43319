package io.stretchlog.health;

/**
 * The queues that load, and not a fault, has built on a node's connections to its peers.
 *
 * @param isOverloaded whether any has been long in the last seconds
 * @param isClusterOverloaded whether load delays this node or a peer, also at its CPU or disk
 * @param queueingNanos the present lag of probes that admission must reduce; 0 without an overload
 */
public record LinkLoad(boolean isOverloaded, boolean isClusterOverloaded, long queueingNanos) {
  public static final LinkLoad NONE = new LinkLoad(false, false, 0);
}

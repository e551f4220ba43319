package io.stretchlog.health;

/**
 * The queues that load, and not a fault, has built on a node's connections to its peers.
 *
 * @param isOverloaded whether any has been long in the last seconds
 * @param queueingNanos the present lag of probes that admission must reduce; 0 without an overload
 */
public record LinkLoad(boolean isOverloaded, long queueingNanos) {
  public static final LinkLoad NONE = new LinkLoad(false, 0);
}

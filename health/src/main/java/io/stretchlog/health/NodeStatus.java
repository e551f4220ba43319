package io.stretchlog.health;

import io.stretchlog.transport.PeerFlags;

/**
 * A node's health, and the work that it accepts.
 *
 * @param isServingClients whether the node is a broker that has finished starting
 * @param isDraining whether the node is about to stop
 * @param withheldShareCount the shares of its groups whose clients a starting broker does not take
 *     yet
 */
public record NodeStatus(
    State state,
    Reason reason,
    boolean isServingClients,
    boolean isDraining,
    int withheldShareCount) {

  /** A node without a session. */
  public static final NodeStatus UNREACHABLE =
      new NodeStatus(State.UNREACHABLE, Reason.NO_SESSION, false, false, 0);

  /** Ordered from best to worst. The ordinals are part of the wire format. */
  public enum State {
    HEALTHY,
    /** Keeps its clients and leaderships, but gets a leadership only if no healthy node can. */
    RECOVERING,
    /** Would delay the writes of other regions: loses its leaderships, and keeps its clients. */
    SLOW,
    /** Loses its leaderships and its clients. It remains a voter and a follower. */
    DEGRADED,
    /** Has no session with this node. */
    UNREACHABLE;

    public boolean isWorseThan(State other) {
      return compareTo(other) > 0;
    }
  }

  /**
   * The cause of a state; weaker suspicions come later. The ordinals are part of the wire format.
   */
  public enum Reason {
    NONE("it is healthy"),
    RECENT_FAILURE("it was unreachable or impaired until recently"),
    BACKFILLING("it is copying the records that it has missed"),
    SLOW_DISK("its disk writes take much longer than in the other regions"),
    SLOW_PROCESS("its process pauses or lacks CPU time"),
    DISK_FULL("its disk is full"),
    SLOW_LINK("the round-trip time to it is much longer than usual"),
    LATE_RESPONSES("many of its responses are late, as under packet loss"),
    UNRESPONSIVE("it has stopped responding"),
    FLAPPING("its sessions end repeatedly"),
    INTERRUPTIONS("its responses stall repeatedly"),
    ISOLATED("it hears from no other region"),
    NO_SESSION("there is no working direct session with it");

    private final String description;

    Reason(String description) {
      this.description = description;
    }

    /** Returns whether a fault of the region's links would give all its nodes this reason. */
    boolean concernsLinks() {
      return this == SLOW_LINK || this == LATE_RESPONSES || this == FLAPPING || this == ISOLATED;
    }

    /** Returns whether too much work can give a faultless node this reason. */
    boolean canResultFromLoad() {
      return this == SLOW_PROCESS || this == LATE_RESPONSES || this == FLAPPING;
    }

    /** Returns a clause for operators, in which "it" is the node. */
    public String getDescription() {
      return description;
    }
  }

  /** Returns whether a write that depends on the node would be delayed. */
  public boolean isImpaired() {
    return state.isWorseThan(State.RECOVERING);
  }

  public boolean isDegraded() {
    return state == State.DEGRADED;
  }

  public boolean isReachable() {
    return state != State.UNREACHABLE;
  }

  /** Returns whether the node may be advertised to clients, if only as a last resort. */
  public boolean acceptsClients() {
    return isServingClients && !isDraining;
  }

  /** Returns whether the node serves the clients of all its groups, and needs no substitute. */
  public boolean servesAllClients() {
    return acceptsClients() && withheldShareCount == 0 && !isDegraded();
  }

  /** Returns whether the node does not take the clients of {@code groupId} yet. */
  public boolean withholdsGroup(long groupId) {
    return PeerFlags.getShareIndex(groupId) >= PeerFlags.SHARE_COUNT - withheldShareCount;
  }
}

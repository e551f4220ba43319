package io.stretchlog.health;

/** The health of a region, judged by those of its brokers that this node has sessions with. */
public enum RegionStatus {
  /** Some broker can serve clients, or this node is isolated and cannot tell. */
  HEALTHY,
  /** Its brokers can be heard, but all are degraded. */
  DEGRADED,
  /** None of its brokers can be heard. */
  UNREACHABLE
}

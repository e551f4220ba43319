package io.stretchlog.transport;

import org.agrona.collections.Hashing;

/** The status bits that heartbeats carry for the upper layers. */
public final class PeerFlags {
  /** The broker accepts Kafka clients and may be advertised to them. */
  public static final int SERVING_CLIENTS = 1;

  /** The node is about to stop and must not be given leaders. */
  public static final int DRAINING = 1 << 1;

  /** The node's disk is full. */
  public static final int DISK_FULL = 1 << 2;

  /** The node hears from no other region. */
  public static final int ISOLATED = 1 << 3;

  /** The node is a gateway of last resort. At feature level 0 the reason is always a slow disk. */
  public static final int DEGRADED = 1 << 4;

  /** The broker has just begun to serve, and no broker of its region has served for longer. */
  public static final int REGION_STARTING = 1 << 5;

  /** The broker is filling gaps, so it gets only the leaderships that prefer it. */
  public static final int BACKFILLING = 1 << 8;

  /** The number of shares into which a starting broker divides its groups. */
  public static final int SHARE_COUNT = 8;

  private static final int FIRST_SHARE_BIT = 16;

  /** One bit per share of the broker's groups, set while other brokers must serve its clients. */
  public static final int WITHHELD_SHARES = ((1 << SHARE_COUNT) - 1) << FIRST_SHARE_BIT;

  private static final int MAX_LEVEL = 31;

  /** The level of the node's recent WAL write latency, on a logarithmic scale. */
  public static final int WRITE_LATENCY = MAX_LEVEL << 24;

  /** The level of the recent lateness of the node's timers, on the same scale. */
  public static final int LOOP_LATENCY = MAX_LEVEL << 9;

  /** The bits that change often. A small change waits for the next heartbeat. */
  public static final int LEVELS = WRITE_LATENCY | LOOP_LATENCY;

  private PeerFlags() {}

  /** Returns whether the flags differ in more than the measurements, which load makes fluctuate. */
  public static boolean differInDeclarations(int flags, int otherFlags) {
    return ((flags ^ otherFlags) & ~(LEVELS | DEGRADED)) != 0;
  }

  /** Returns the bits of {@code mask} for {@code level}. */
  public static int encodeLevel(int mask, int level) {
    return Integer.expand(Math.min(level, MAX_LEVEL), mask);
  }

  public static int decodeLevel(int mask, int flags) {
    return Integer.compress(flags, mask);
  }

  /** Returns the bits of {@link #WITHHELD_SHARES} for the last {@code shareCount} shares. */
  public static int encodeWithheldShares(int shareCount) {
    return (WITHHELD_SHARES << (SHARE_COUNT - shareCount)) & WITHHELD_SHARES;
  }

  public static int getShareIndex(long groupId) {
    return Math.floorMod(Hashing.hash(groupId), SHARE_COUNT);
  }
}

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

  /** The broker has no session with another region, so it is a gateway of last resort. */
  public static final int CUT_OFF = 1 << 3;

  /** The node's WAL writes take so long that it is a gateway and a leader of last resort. */
  public static final int DISK_SLOW = 1 << 4;

  /** The broker has just begun to serve, and no broker of its region has served for longer. */
  public static final int REGION_STARTING = 1 << 5;

  /** The broker is filling gaps, so the leaderships that prefer it do not return yet. */
  public static final int BACKFILLING = 1 << 8;

  /** The number of shares into which a starting broker divides its groups. */
  public static final int SHARE_COUNT = 8;

  private static final int FIRST_SHARE_BIT = 16;

  /** One bit per share of the broker's groups, set while other brokers must serve its clients. */
  public static final int WITHHELD_SHARES = ((1 << SHARE_COUNT) - 1) << FIRST_SHARE_BIT;

  private static final int FIRST_LATENCY_BIT = 24;
  private static final int MAX_LATENCY_LEVEL = 31;

  /** The level of the node's recent WAL write latency, on a logarithmic scale. */
  public static final int WRITE_LATENCY = MAX_LATENCY_LEVEL << FIRST_LATENCY_BIT;

  private PeerFlags() {}

  /** Returns the bits of {@link #WRITE_LATENCY} for {@code level}. */
  public static int encodeLatencyLevel(int level) {
    return Math.min(level, MAX_LATENCY_LEVEL) << FIRST_LATENCY_BIT;
  }

  public static int decodeLatencyLevel(int flags) {
    return (flags & WRITE_LATENCY) >>> FIRST_LATENCY_BIT;
  }

  /** Returns one bit of {@link #WITHHELD_SHARES}. */
  public static int getShareFlag(int shareIndex) {
    return 1 << (FIRST_SHARE_BIT + shareIndex);
  }

  /** Returns whether a broker with {@code flags} does not take the group's clients yet. */
  public static boolean withholdsGroup(int flags, long groupId) {
    return (flags & getShareFlag(Math.floorMod(Hashing.hash(groupId), SHARE_COUNT))) != 0;
  }
}

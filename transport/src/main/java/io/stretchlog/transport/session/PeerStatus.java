package io.stretchlog.transport.session;

import com.google.protobuf.ByteString;
import io.stretchlog.transport.PeerFlags;

/** What a node's heartbeats carry for the upper layers. */
record PeerStatus(int flags, ByteString healthReport) {
  static final PeerStatus EMPTY = new PeerStatus(0, ByteString.EMPTY);

  /** A factor of four. */
  private static final int URGENT_LEVEL_INCREASE = 4;

  /** Returns whether the difference must be sent and reported at once. */
  boolean differsUrgentlyFrom(PeerStatus other) {
    return ((flags ^ other.flags) & ~PeerFlags.LEVELS) != 0
        || !healthReport.equals(other.healthReport)
        || computeIncrease(PeerFlags.WRITE_LATENCY, other) >= URGENT_LEVEL_INCREASE
        || computeIncrease(PeerFlags.LOOP_LATENCY, other) >= URGENT_LEVEL_INCREASE;
  }

  private int computeIncrease(int mask, PeerStatus other) {
    return PeerFlags.decodeLevel(mask, flags) - PeerFlags.decodeLevel(mask, other.flags);
  }
}

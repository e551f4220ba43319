package io.stretchlog.transport.session;

import io.stretchlog.transport.Channel;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.RoundTripTime;
import io.stretchlog.transport.proto.Join;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** The part of a session that both loops see. Each mutable field has a single writer. */
final class SessionState {
  final long id;
  final NodeInfo peer;

  /** The route on which the session started; null on the side that accepted it. */
  final @Nullable Route dialedRoute;

  /** Written by the core loop; indexed by {@link Channel#ordinal}. */
  final AtomicLongArray sentCounts = new AtomicLongArray(2);

  final AtomicLongArray receivedCounts = new AtomicLongArray(2);

  /** The control loop's time of the last live message. */
  final AtomicLong liveArrivalNanos = new AtomicLong();

  volatile @Nullable Link liveLink;
  volatile @Nullable Link bulkLink;
  volatile boolean isTimeoutExtended;

  /** Written by the control loop. */
  volatile RoundTripTime roundTripTime = RoundTripTime.UNKNOWN;

  volatile boolean relayed;
  volatile boolean hasTimedOut;
  volatile long peerClockMillis = ClusterClock.UNKNOWN;

  /** The peer's wall clock minus the control loop's monotonic clock. */
  volatile long peerClockOffsetMillis;

  SessionState(long id, NodeInfo peer, @Nullable Route dialedRoute, boolean relayed) {
    this.id = id;
    this.peer = peer;
    this.dialedRoute = dialedRoute;
    this.relayed = relayed;
  }

  /** Returns a value that changes whenever bytes arrive on {@code channel}. */
  long getReceiveProgress(Channel channel) {
    Link link = channel == Channel.LIVE ? liveLink : bulkLink;
    return link == null ? 0 : link.getReceiveProgress();
  }

  /** Returns whether {@code join}, received on {@code connection}, belongs to this session. */
  boolean admitsJoin(Join join, Connection connection) {
    return dialedRoute == null
        && join.getSessionId() == id
        && PeerFrames.isCertifiedFor(connection, peer.region());
  }
}

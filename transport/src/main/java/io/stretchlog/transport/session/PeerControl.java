package io.stretchlog.transport.session;

import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.PeerInterest;
import io.stretchlog.transport.proto.PeerFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The control loop's state for one peer: at most one session, and the handshakes that may start the
 * next one.
 *
 * <p>A session starts in three steps (hello, welcome, start), so a delayed hello never displaces a
 * session, while a start proves that the peer has given up the previous one. When both sides dial
 * at once, the session of the lower node id wins: that node discards the handshakes it has
 * welcomed, and welcomes no more until the peer has confirmed its session.
 */
final class PeerControl {
  private static final Logger LOG = LoggerFactory.getLogger(PeerControl.class);
  private static final long SHORT_SESSION_MILLIS = 1_000;
  private static final int MIN_PROBE_COUNT = 4;
  private static final int MAX_PROBE_COUNT = 64;
  private static final long FLAP_WINDOW_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final NodeContext context;
  private final ControlPlane plane;
  private final RunningClock clock;
  private final int nodeId;
  private final List<Handshake> welcomedHandshakes = new ArrayList<>();
  private PeerInterest interest = PeerInterest.NONE;
  private @Nullable ControlSession session;
  private @Nullable Dialer dialer;
  private @Nullable DirectPathProbe probe;
  private int probeCount = MIN_PROBE_COUNT;

  /** The last process that was refused in favor of the session's, and when that first happened. */
  private @Nullable NodeInfo duplicate;

  private long duplicateRefusedNanos;
  private long lastReturnNanos = -FLAP_WINDOW_NANOS;

  PeerControl(NodeContext context, ControlPlane plane, RunningClock clock, int nodeId) {
    this.context = context;
    this.plane = plane;
    this.clock = clock;
    this.nodeId = nodeId;
  }

  @Nullable ControlSession getSession() {
    return session;
  }

  void setInterest(PeerInterest newInterest) {
    interest = newInterest;
    if (session != null) {
      session.setInterest(interest);
    } else if (dialer == null || interest == PeerInterest.NONE) {
      restartDialer(0);
    }
  }

  /** Abandons the current attempts, and dials again if a session is needed and allowed. */
  void restartDialer(long delayMillis) {
    if (dialer != null) {
      dialer.stop();
      dialer = null;
    }
    if (session == null && interest != PeerInterest.NONE && plane.isAvailable()) {
      boolean relayAllowed = context.options().relayEnabled();
      dialer = new Dialer(context, plane, nodeId, relayAllowed, delayMillis, this::startDialed);
    }
  }

  /** Returns whether this node's own dial takes precedence over a hello from the peer. */
  boolean isWinningSimultaneousDial() {
    return context.nodeId() < nodeId
        && session != null
        && session.state.dialedRoute != null
        && !session.isConfirmed();
  }

  /**
   * Returns the process that has the session, if {@code peer} may be running beside it. A process
   * with the same address and disk is a restart, because it holds the lock of that directory.
   */
  @Nullable NodeInfo findOtherProcess(NodeInfo peer) {
    NodeInfo current = session == null ? null : session.state.peer;
    return current == null
            || (current.diskId() == peer.diskId() && current.address().equals(peer.address()))
        ? null
        : current;
  }

  /** Returns whether the session's process has been heard well after {@code peer} first dialed. */
  boolean recordDuplicate(NodeInfo peer) {
    long nowNanos = clock.readNanos();
    if (!peer.equals(duplicate)) {
      duplicate = peer;
      duplicateRefusedNanos = nowNanos;
    }
    return session != null
        && nowNanos - session.getSilenceNanos() - duplicateRefusedNanos
            > TimeUnit.MILLISECONDS.toNanos(context.options().stallTimeoutMillis());
  }

  void addWelcomed(Handshake handshake) {
    welcomedHandshakes.add(handshake);
  }

  void removeWelcomed(Handshake handshake) {
    welcomedHandshakes.remove(handshake);
  }

  void startAccepted(Handshake handshake, SessionState state, int peerFlags) {
    removeWelcomed(handshake);
    closeWelcomed();
    startSession(handshake.detach(), state, peerFlags);
  }

  void endSession(String reason) {
    ControlSession ended = session;
    if (ended == null) {
      return;
    }
    session = null;
    ended.close();
    if (probe != null) {
      probe.stop();
      probe = null;
    }
    plane.publishSessionEnd(ended.state, reason);
    // The delay keeps a session that fails at once from being redialed in a tight loop.
    boolean wasShort = ended.getAgeMillis() < SHORT_SESSION_MILLIS;
    restartDialer(wasShort ? context.controlLoop().getRandom().nextLong(20, 100) : 0);
  }

  /** Ends the session and all handshakes. */
  void disconnect(String reason) {
    closeWelcomed();
    endSession(reason);
    restartDialer(0);
  }

  private void closeWelcomed() {
    welcomedHandshakes.forEach(Handshake::close);
    welcomedHandshakes.clear();
  }

  private void startDialed(Connection connection, Route route, NodeInfo peer, int peerFlags) {
    if (context.nodeId() < nodeId) {
      closeWelcomed();
    }
    long sessionId = context.controlLoop().getRandom().nextLong();
    PeerFrames.send(connection, PeerFrame.newBuilder().setStartSessionId(sessionId).build());
    startSession(
        connection, new SessionState(sessionId, peer, route, route.isRelayed()), peerFlags);
    if (route.isRelayed()) {
      boolean flapping = clock.readNanos() - lastReturnNanos < FLAP_WINDOW_NANOS;
      probeCount = flapping ? Math.min(MAX_PROBE_COUNT, 2 * probeCount) : MIN_PROBE_COUNT;
      probe = new DirectPathProbe(context, plane, nodeId, probeCount, this::moveToDirect);
    }
  }

  private void startSession(Connection connection, SessionState state, int peerFlags) {
    endSession("the peer started a new session");
    ControlSession started = new ControlSession(context, plane, clock, state, peerFlags);
    session = started;
    duplicate = null;
    context.directory().setRefusingAsDuplicate(nodeId, false);
    restartDialer(0);
    context.directory().learn(state.peer.address());
    plane.publishSessionStart(state, peerFlags);
    started.start(connection, interest);
  }

  private void moveToDirect(Route route) {
    probe = null;
    if (session != null) {
      LOG.info("Node {} returns to the direct path to {}", context.nodeId(), route.target());
      lastReturnNanos = clock.readNanos();
      session.moveToDirect(route);
      plane.publishRoute(session.state, route);
    }
  }
}

package io.stretchlog.agent;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionListener;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports when the other nodes may have counted this process as dead since it last read the
 * metadata version. After a pause it can have new sessions before it has noticed the end of the old
 * ones, so a session proves its presence only if it is older than that read, or too old to follow
 * an unnoticed pause.
 */
final class AbsenceDetector implements SessionListener {
  /** Longer than it takes to notice that a session has ended. */
  private static final long ESTABLISHED_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final class Session {
    final long startNanos = loop.nanoTime();
    boolean precedesRead;

    boolean provesPresence() {
      return precedesRead || loop.nanoTime() - startNanos >= ESTABLISHED_AGE_NANOS;
    }
  }

  private final EventLoop loop;
  private final Runnable onAbsence;
  private final Map<Integer, Session> sessionsByNodeId = new HashMap<>();

  AbsenceDetector(EventLoop loop, Runnable onAbsence) {
    this.loop = loop;
    this.onAbsence = onAbsence;
  }

  @Override
  public void onSessionUp(NodeInfo peer) {
    sessionsByNodeId.put(peer.nodeId(), new Session());
  }

  @Override
  public void onSessionDown(NodeInfo peer) {
    sessionsByNodeId.remove(peer.nodeId());
    if (sessionsByNodeId.values().stream().noneMatch(Session::provesPresence)) {
      onAbsence.run();
    }
  }

  /** Returns whether a read of the version would let another session prove presence. */
  boolean needsRead() {
    return !sessionsByNodeId.values().stream().allMatch(Session::provesPresence);
  }

  /** Returns the action to run if the read that is now being sent succeeds. */
  Runnable startRead() {
    List<Session> sessions = List.copyOf(sessionsByNodeId.values());
    return () -> sessions.forEach(session -> session.precedesRead = true);
  }
}

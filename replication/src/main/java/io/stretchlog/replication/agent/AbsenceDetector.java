package io.stretchlog.replication.agent;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.SessionListener;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Reports when the other nodes may have counted this process as dead. After a pause it can have new
 * sessions before it has noticed the end of the old ones, so it need never be without any.
 */
final class AbsenceDetector implements SessionListener {
  /** Longer than it takes to notice that a session has ended. */
  private static final long ESTABLISHED_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop loop;
  private final Runnable onAbsence;
  private final Map<Integer, Long> startNanosByNodeId = new HashMap<>();

  AbsenceDetector(EventLoop loop, Runnable onAbsence) {
    this.loop = loop;
    this.onAbsence = onAbsence;
  }

  @Override
  public void onSessionUp(NodeInfo peer) {
    startNanosByNodeId.put(peer.nodeId(), loop.nanoTime());
  }

  @Override
  public void onSessionDown(NodeInfo peer) {
    boolean hadEstablishedSession = hasEstablishedSession();
    startNanosByNodeId.remove(peer.nodeId());
    if (startNanosByNodeId.isEmpty() || (hadEstablishedSession && !hasEstablishedSession())) {
      onAbsence.run();
    }
  }

  private boolean hasEstablishedSession() {
    return startNanosByNodeId.values().stream()
        .anyMatch(startNanos -> loop.nanoTime() - startNanos >= ESTABLISHED_AGE_NANOS);
  }
}

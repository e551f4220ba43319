package io.stretchlog.transport;

import java.util.Map;
import java.util.TreeMap;
import org.agrona.collections.IntHashSet;

/**
 * Keeps one service's sessions with the nodes that it has used recently. Only those in use have
 * fast heartbeats, because thousands of others would overload the cluster: see
 * journal/rolling-restart.md. The transport stores one interest per service and node, so nothing
 * else may set that service's interest. Confined to the event loop.
 */
public final class OnDemandSessions implements SessionKeeper {
  /** A fraction of a period, for which another loop reports no further use of a node. */
  private static final int REPORTS_PER_PERIOD = 8;

  private final EventLoop loop;
  private final Transport transport;
  private final Service service;
  private final long periodMillis;
  private final long maxIdlePeriodCount;

  /**
   * By node in which the service has an interest, the periods that have ended since its last use.
   */
  private final Map<Integer, Integer> endedPeriodCounts = new TreeMap<>();

  /**
   * After its last use, a session stays fast for one to two periods of {@code periodMillis}. The
   * interest in it lasts for at least {@code idleMillis}, which must exceed the longest call.
   */
  public OnDemandSessions(
      EventLoop loop, Transport transport, Service service, long periodMillis, long idleMillis) {
    this.loop = loop;
    this.transport = transport;
    this.service = service;
    this.periodMillis = periodMillis;
    maxIdlePeriodCount = Math.ceilDiv(idleMillis, periodMillis);
  }

  /** Returns the access for the owner of {@code bridge}. */
  public SessionKeeper createKeeper(LoopBridge bridge) {
    if (bridge.isDirect()) {
      return this;
    }
    IntHashSet reportedNodeIds = new IntHashSet();
    return nodeId -> {
      if (reportedNodeIds.add(nodeId)) {
        bridge.runOnCore(() -> keepSession(nodeId));
        bridge
            .getOwnerLoop()
            .scheduleMillis(
                periodMillis / REPORTS_PER_PERIOD, () -> reportedNodeIds.remove(nodeId));
      }
    };
  }

  @Override
  public void keepSession(int nodeId) {
    Integer endedPeriodCount = endedPeriodCounts.put(nodeId, 0);
    if (endedPeriodCount == null) {
      loop.scheduleMillis(periodMillis, () -> endPeriod(nodeId));
    }
    if (endedPeriodCount == null || endedPeriodCount > 1) {
      transport.setInterest(service, nodeId, PeerInterest.FAST);
    }
  }

  private void endPeriod(int nodeId) {
    int idlePeriodCount = endedPeriodCounts.merge(nodeId, 1, Integer::sum) - 1;
    if (idlePeriodCount == maxIdlePeriodCount) {
      endedPeriodCounts.remove(nodeId);
      transport.setInterest(service, nodeId, PeerInterest.NONE);
      return;
    }
    if (idlePeriodCount == 1) {
      transport.setInterest(service, nodeId, PeerInterest.SLOW);
    }
    loop.scheduleMillis(periodMillis, () -> endPeriod(nodeId));
  }
}

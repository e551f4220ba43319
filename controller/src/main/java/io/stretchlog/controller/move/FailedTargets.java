package io.stretchlog.controller.move;

import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The brokers that a group's move has recently filled although it seemed to fit. A decommission
 * would otherwise repeat that move as soon as its cancellation has freed the space.
 */
final class FailedTargets {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MINUTES.toNanos(5);

  private record Attempt(long groupId, int nodeId) {}

  private final EventLoop loop;
  private final Map<Attempt, Long> failureNanos = new HashMap<>();

  FailedTargets(EventLoop loop) {
    this.loop = loop;
  }

  void recordFailure(long groupId, int nodeId) {
    failureNanos.values().removeIf(this::isExpired);
    failureNanos.put(new Attempt(groupId, nodeId), loop.nanoTime());
  }

  boolean hasFailed(long groupId, int nodeId) {
    Long timeNanos = failureNanos.get(new Attempt(groupId, nodeId));
    return timeNanos != null && !isExpired(timeNanos);
  }

  private boolean isExpired(long timeNanos) {
    return loop.nanoTime() - timeNanos >= RETRY_DELAY_NANOS;
  }
}

package io.stretchlog.kafka.fetch;

import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Shares the response memory among the fetch sessions of one loop.
 *
 * <p>While half of the budget is free, sessions read at once. Otherwise they queue for allowances,
 * which fill the budget to three quarters, and to one half with the records of slow clients. The
 * last quarter is left to small responses from memory, which need no allowance, and to the other
 * APIs. See {@code journal/response-memory.md}.
 */
final class FetchMemory {
  /** The socket buffer takes such a response at once if the client has read the previous one. */
  static final int SMALL_RESPONSE_BYTES = 64 << 10;

  private static final long GRANT_INTERVAL_MILLIS = 10;

  private final EventLoop loop;
  private final MemoryBudget budget;
  private final Collection<FetchSession> sessions;
  private final int loopCount;
  private final Set<FetchSession> waiters = new LinkedHashSet<>();
  private boolean isGrantScheduled;

  FetchMemory(
      EventLoop loop, MemoryBudget budget, Collection<FetchSession> sessions, int loopCount) {
    this.loopCount = loopCount;
    this.loop = loop;
    this.budget = budget;
    this.sessions = sessions;
  }

  /** Returns how much a session may read without queueing, which may be 0. */
  long getImmediateAllowanceBytes() {
    return !isGrantScheduled && budget.isHalfFree() ? getAvailableBytes() / 2 : 0;
  }

  /** Polls {@code session} with an allowance once there is memory for it. */
  void addWaiter(FetchSession session) {
    waiters.add(session);
    scheduleGrant();
  }

  void removeWaiter(FetchSession session) {
    waiters.remove(session);
  }

  private long getAvailableBytes() {
    return budget.getLimitBytes() / 4 * 3 - budget.getUsedBytes();
  }

  private void scheduleGrant() {
    if (!isGrantScheduled && !waiters.isEmpty()) {
      isGrantScheduled = true;
      loop.scheduleMillis(GRANT_INTERVAL_MILLIS, this::grantAllowances);
    }
  }

  private void grantAllowances() {
    long nowNanos = loop.nanoTime();
    long slowClientAvailableBytes = budget.getLimitBytes() / 2 / loopCount;
    for (FetchSession session : sessions) {
      session.releaseIdleRecords(nowNanos);
      slowClientAvailableBytes -= session.isFastClient() ? 0 : session.getHeldBytes();
    }
    List<FetchSession> queue = new ArrayList<>(waiters);
    queue.sort(Comparator.comparingLong(session -> session.getQueueTimeNanos() - nowNanos));
    long fastClientCount = queue.stream().filter(FetchSession::isFastClient).count();
    for (FetchSession session : queue) {
      boolean isFast = session.isFastClient();
      long availableBytes =
          isFast ? getAvailableBytes() : Math.min(getAvailableBytes(), slowClientAvailableBytes);
      if (availableBytes > 0) {
        long previousBytes = session.getHeldBytes();
        waiters.remove(session);
        session.poll(Math.ceilDiv(availableBytes, 1 + (isFast ? fastClientCount : queue.size())));
        slowClientAvailableBytes -= isFast ? 0 : session.getHeldBytes() - previousBytes;
      }
    }
    isGrantScheduled = false;
    scheduleGrant();
  }
}

package io.stretchlog.coordinator;

import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Predicate;

/**
 * Expires the ids that MEMBER_ID_REQUIRED responses have issued and no join has used. The library
 * holds every rebalance for such an id, so one lost response would stop the whole group for a
 * session timeout. See journal/failover-time.md.
 */
final class UnusedMemberIds {
  private static final long TIMEOUT_MILLIS = 3_000;
  private static final int MAX_EXPIRED_COUNT = 1_000;

  private final EventLoop loop;
  private final Predicate<MemberKey> idRemover;
  private final Map<MemberKey, Timer> timers = new HashMap<>();
  private final SequencedSet<MemberKey> expiredKeys = new LinkedHashSet<>();

  /** {@code idRemover} returns whether it has removed an expired id from its group. */
  UnusedMemberIds(EventLoop loop, Predicate<MemberKey> idRemover) {
    this.loop = loop;
    this.idRemover = idRemover;
  }

  void recordIssue(MemberKey key) {
    timers.put(key, loop.scheduleMillis(TIMEOUT_MILLIS, () -> expireId(key)));
  }

  /** Returns whether the id has expired, in which case its owner is merely slow. */
  boolean recordUse(MemberKey key) {
    Timer timer = timers.remove(key);
    if (timer != null) {
      timer.cancel();
    }
    return expiredKeys.remove(key);
  }

  void close() {
    timers.values().forEach(Timer::cancel);
  }

  private void expireId(MemberKey key) {
    timers.remove(key);
    if (idRemover.test(key)) {
      expiredKeys.add(key);
    }
    if (expiredKeys.size() > MAX_EXPIRED_COUNT) {
      expiredKeys.removeFirst();
    }
  }
}

package io.stretchlog.metadata.audit;

import io.stretchlog.metadata.wire.Wire;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Bounds the rate of events about refused requests, which any client can cause. Thread-safe. */
public final class RefusalThrottle {
  static final int MAX_EVENTS_PER_WINDOW = 100;

  /** A full window still admits the first event of a principal, up to this total. */
  private static final int MAX_EVENTS_WITH_NEW_PRINCIPALS = 200;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Set<List<Object>> admittedKeys = new HashSet<>();
  private final Set<String> admittedPrincipals = new HashSet<>();
  private long windowStartNanos;
  private long omittedCount;

  /**
   * Returns {@code event}, with the number of omitted ones in its details, or nothing if the
   * current window is full or has an event with the same actor, action, subject, details and error.
   */
  public synchronized Optional<Wire.AuditEvent.Builder> admitEvent(
      Wire.AuditEvent.Builder event, long nowNanos) {
    if (admittedKeys.isEmpty() || nowNanos - windowStartNanos >= WINDOW_NANOS) {
      admittedKeys.clear();
      admittedPrincipals.clear();
      windowStartNanos = nowNanos;
    }
    String principal = event.getActor().getPrincipal();
    if (admittedKeys.size()
            >= (admittedPrincipals.contains(principal)
                ? MAX_EVENTS_PER_WINDOW
                : MAX_EVENTS_WITH_NEW_PRINCIPALS)
        || !admittedKeys.add(
            List.of(
                event.getActor(),
                event.getAction(),
                event.getSubject(),
                event.getDetails(),
                event.getError()))) {
      omittedCount++;
      return Optional.empty();
    }
    admittedPrincipals.add(principal);
    if (omittedCount > 0) {
      event.setDetails(event.getDetails() + " (" + omittedCount + " earlier refusals omitted)");
      omittedCount = 0;
    }
    return Optional.of(event);
  }
}

package io.stretchlog.controller.audit;

import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.audit.BoundedEventQueue;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest audit events, as part of the controllers' replicated state. Brokers have no copy. See
 * journal/audit-trail.md.
 */
public final class AuditTrail {
  static final int MAX_CATEGORY_BYTES = 512 << 10;

  private final TreeMap<Long, Wire.AuditEvent> eventsBySequence = new TreeMap<>();
  private final Map<Category, BoundedEventQueue> categories = new EnumMap<>(Category.class);
  private final Set<Long> resendIds = new HashSet<>();
  private final Map<String, Wire.AuditEvent> statesBySubject = new TreeMap<>();

  /**
   * Numbers, retains and logs the events of a committed entry, except repeated ones. {@code
   * featureLevel} is that of the preceding entries.
   */
  public void appendEvents(List<Wire.AuditEvent> events, int featureLevel) {
    for (Wire.AuditEvent event : events) {
      if (!resendIds.contains(event.getResendId())) {
        long sequence = eventsBySequence.isEmpty() ? 1 : eventsBySequence.lastKey() + 1;
        Wire.AuditEvent numbered = event.toBuilder().setSequence(sequence).build();
        retainEvent(numbered, featureLevel >= FeatureLevel.LEVEL_3);
        AuditEvents.logEvent(numbered);
      }
    }
  }

  private void retainEvent(Wire.AuditEvent event, boolean isFair) {
    eventsBySequence.put(event.getSequence(), event);
    if (event.getResendId() != 0) {
      resendIds.add(event.getResendId());
    }
    if (event.getCategory() == Category.STATE) {
      statesBySubject.put(event.getSubject(), event);
    }
    BoundedEventQueue category =
        categories.computeIfAbsent(
            event.getCategory(), _ -> new BoundedEventQueue(MAX_CATEGORY_BYTES));
    for (Wire.AuditEvent displaced : category.addEvent(event, isFair)) {
      eventsBySequence.remove(displaced.getSequence());
      resendIds.remove(displaced.getResendId());
    }
  }

  /** Returns up to {@code maxCount} events that precede {@code endSequence}, newest first. */
  public List<Wire.AuditEvent> listEventsBefore(long endSequence, int maxCount) {
    return eventsBySequence.headMap(endSequence, false).descendingMap().values().stream()
        .limit(maxCount)
        .toList();
  }

  /** Returns the latest state change of each node and region, however old it is. */
  public Collection<Wire.AuditEvent> getStates() {
    return statesBySubject.values();
  }

  public Wire.@Nullable AuditEvent findState(String subject) {
    return statesBySubject.get(subject);
  }

  public Wire.ControllerEntry.Builder addToSnapshot(Wire.ControllerEntry.Builder snapshot) {
    return snapshot.addAllEvents(eventsBySequence.values()).addAllStates(getStates());
  }

  public void restoreSnapshot(Wire.ControllerEntry snapshot) {
    eventsBySequence.clear();
    categories.clear();
    resendIds.clear();
    statesBySubject.clear();
    snapshot.getEventsList().forEach(event -> retainEvent(event, false));
    snapshot.getStatesList().forEach(state -> statesBySubject.put(state.getSubject(), state));
  }
}

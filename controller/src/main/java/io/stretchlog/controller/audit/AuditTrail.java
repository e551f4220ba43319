package io.stretchlog.controller.audit;

import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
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

  private static final class RetainedCategory {
    final Deque<Wire.AuditEvent> events = new ArrayDeque<>();
    int sizeBytes;
  }

  private final TreeMap<Long, Wire.AuditEvent> eventsBySequence = new TreeMap<>();
  private final Map<Category, RetainedCategory> categories = new EnumMap<>(Category.class);
  private final Set<Long> resendIds = new HashSet<>();
  private final Map<String, Wire.AuditEvent> statesBySubject = new TreeMap<>();

  /** Numbers, retains and logs the events of a committed entry, except repeated ones. */
  public void appendEvents(List<Wire.AuditEvent> events) {
    for (Wire.AuditEvent event : events) {
      if (!resendIds.contains(event.getResendId())) {
        long sequence = eventsBySequence.isEmpty() ? 1 : eventsBySequence.lastKey() + 1;
        Wire.AuditEvent numbered = event.toBuilder().setSequence(sequence).build();
        retainEvent(numbered);
        AuditEvents.logEvent(numbered);
      }
    }
  }

  private void retainEvent(Wire.AuditEvent event) {
    eventsBySequence.put(event.getSequence(), event);
    if (event.getResendId() != 0) {
      resendIds.add(event.getResendId());
    }
    if (event.getCategory() == Category.STATE) {
      statesBySubject.put(event.getSubject(), event);
    }
    RetainedCategory category =
        categories.computeIfAbsent(event.getCategory(), _ -> new RetainedCategory());
    category.events.add(event);
    category.sizeBytes += event.getSerializedSize();
    while (category.sizeBytes > MAX_CATEGORY_BYTES && category.events.size() > 1) {
      Wire.AuditEvent oldest = category.events.remove();
      category.sizeBytes -= oldest.getSerializedSize();
      eventsBySequence.remove(oldest.getSequence());
      resendIds.remove(oldest.getResendId());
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
    snapshot.getEventsList().forEach(this::retainEvent);
    snapshot.getStatesList().forEach(state -> statesBySubject.put(state.getSubject(), state));
  }
}

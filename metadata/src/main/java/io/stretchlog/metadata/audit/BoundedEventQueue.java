package io.stretchlog.metadata.audit;

import io.stretchlog.metadata.wire.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Audit events in the order of their sequences, up to a size. What is removed depends only on the
 * retained events, so a replica that restores them from a snapshot removes the same ones.
 */
public final class BoundedEventQueue {
  /** A principal with less than this part of the size competes only by age. */
  private static final int SMALL_SHARE_DIVISOR = 32;

  private static final class Share {
    final Deque<Wire.AuditEvent> events = new ArrayDeque<>();
    int sizeBytes;
  }

  private final int maxBytes;
  private final TreeMap<Long, Wire.AuditEvent> eventsBySequence = new TreeMap<>();
  private final Map<String, Share> sharesByPrincipal = new TreeMap<>();
  private int sizeBytes;

  public BoundedEventQueue(int maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Adds the newest event, and returns those that it displaces.
   *
   * @param isFair whether the principal with the most bytes loses its oldest events first
   */
  public List<Wire.AuditEvent> addEvent(Wire.AuditEvent event, boolean isFair) {
    List<Wire.AuditEvent> displaced = new ArrayList<>();
    while (sizeBytes + event.getSerializedSize() > maxBytes && !eventsBySequence.isEmpty()) {
      Share largest =
          Collections.max(
              sharesByPrincipal.values(), Comparator.comparingInt(share -> share.sizeBytes));
      Wire.AuditEvent oldest =
          isFair && largest.sizeBytes > maxBytes / SMALL_SHARE_DIVISOR
              ? largest.events.element()
              : eventsBySequence.firstEntry().getValue();
      removeEvent(oldest);
      displaced.add(oldest);
    }
    Share share =
        sharesByPrincipal.computeIfAbsent(event.getActor().getPrincipal(), _ -> new Share());
    share.events.add(event);
    share.sizeBytes += event.getSerializedSize();
    sizeBytes += event.getSerializedSize();
    eventsBySequence.put(event.getSequence(), event);
    return displaced;
  }

  /** Removes the events whose sequence is at most {@code lastSequence}. */
  public void removeEventsThrough(long lastSequence) {
    List.copyOf(eventsBySequence.headMap(lastSequence, true).values()).forEach(this::removeEvent);
  }

  public Collection<Wire.AuditEvent> getEvents() {
    return Collections.unmodifiableCollection(eventsBySequence.values());
  }

  /** {@code event} is the oldest of its principal. */
  private void removeEvent(Wire.AuditEvent event) {
    String principal = event.getActor().getPrincipal();
    Share share = Objects.requireNonNull(sharesByPrincipal.get(principal));
    share.events.remove();
    share.sizeBytes -= event.getSerializedSize();
    if (share.events.isEmpty()) {
      sharesByPrincipal.remove(principal);
    }
    sizeBytes -= event.getSerializedSize();
    eventsBySequence.remove(event.getSequence());
  }
}

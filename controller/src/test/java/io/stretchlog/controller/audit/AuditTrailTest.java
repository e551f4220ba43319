package io.stretchlog.controller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTrailTest {
  private final AuditTrail trail = new AuditTrail();

  @Test
  void frequentEventsDisplaceOnlyTheirOwnCategory() {
    trail.appendEvents(List.of(createEvent(Category.CHANGE, "deleted").build()));
    trail.appendEvents(Collections.nCopies(1_000, createEvent(Category.REFUSAL, "denied").build()));

    List<Wire.AuditEvent> events = listEvents(trail);
    assertThat(events.getFirst().getSequence()).isEqualTo(1_001);
    assertThat(events.getLast().getSubject()).isEqualTo("deleted");
    assertThat(events.stream().mapToInt(Wire.AuditEvent::getSerializedSize).sum())
        .isBetween(AuditTrail.MAX_CATEGORY_BYTES - 2_000, AuditTrail.MAX_CATEGORY_BYTES + 2_000);
    assertThat(trail.listEventsBefore(1_000, 2))
        .map(Wire.AuditEvent::getSequence)
        .containsExactly(999L, 998L);
  }

  @Test
  void snapshotKeepsEventsStatesAndResendIds() {
    Wire.AuditEvent resent = createEvent(Category.OFFSETS, "group").setResendId(7).build();
    trail.appendEvents(List.of(createEvent(Category.STATE, "stable").build(), resent));
    trail.appendEvents(Collections.nCopies(1_000, createEvent(Category.STATE, "flapping").build()));
    AuditTrail restored = new AuditTrail();
    restored.appendEvents(List.of(createEvent(Category.STATE, "replaced").build()));

    restored.restoreSnapshot(trail.addToSnapshot(Wire.ControllerEntry.newBuilder()).build());
    restored.appendEvents(List.of(resent));

    assertThat(listEvents(restored))
        .isEqualTo(listEvents(trail))
        .noneMatch(event -> event.getSubject().equals("stable"));
    assertThat(restored.getStates())
        .map(Wire.AuditEvent::getSubject)
        .containsExactly("flapping", "stable");
  }

  private static List<Wire.AuditEvent> listEvents(AuditTrail source) {
    return source.listEventsBefore(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static Wire.AuditEvent.Builder createEvent(Category category, String subject) {
    return AuditEvents.create(category, Actor.CONTROLLER, "test", subject, "x".repeat(5_000));
  }
}

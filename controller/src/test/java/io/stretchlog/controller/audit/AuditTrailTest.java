package io.stretchlog.controller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuditTrailTest {
  private final AuditTrail trail = new AuditTrail();

  @Test
  void frequentEventsDisplaceOnlyTheirOwnCategory() {
    trail.appendEvents(
        List.of(createEvent(Category.CHANGE, "deleted").build()), FeatureLevel.LEVEL_3);
    trail.appendEvents(
        Collections.nCopies(1_000, createEvent(Category.REFUSAL, "denied").build()),
        FeatureLevel.LEVEL_3);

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
    trail.appendEvents(
        List.of(createEvent(Category.STATE, "stable").build(), resent), FeatureLevel.LEVEL_3);
    trail.appendEvents(
        Collections.nCopies(1_000, createEvent(Category.STATE, "flapping").build()),
        FeatureLevel.LEVEL_3);
    AuditTrail restored = new AuditTrail();
    restored.appendEvents(
        List.of(createEvent(Category.STATE, "replaced").build()), FeatureLevel.LEVEL_3);

    restored.restoreSnapshot(trail.addToSnapshot(Wire.ControllerEntry.newBuilder()).build());
    restored.appendEvents(List.of(resent), FeatureLevel.LEVEL_3);

    assertThat(listEvents(restored))
        .isEqualTo(listEvents(trail))
        .noneMatch(event -> event.getSubject().equals("stable"));
    assertThat(restored.getStates())
        .map(Wire.AuditEvent::getSubject)
        .containsExactly("flapping", "stable");
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, true"})
  void onePrincipalDisplacesOnlyItsOwnEventsFromLevel3(int featureLevel, boolean isRetained) {
    trail.appendEvents(List.of(createOffsetsEvent("root")), featureLevel);
    trail.appendEvents(Collections.nCopies(500, createOffsetsEvent("guest")), featureLevel);
    AuditTrail restored = new AuditTrail();
    restored.restoreSnapshot(trail.addToSnapshot(Wire.ControllerEntry.newBuilder()).build());
    for (AuditTrail replica : List.of(trail, restored)) {
      replica.appendEvents(Collections.nCopies(50, createOffsetsEvent("guest")), featureLevel);
    }

    assertThat(listEvents(trail).getLast().getSequence() == 1).isEqualTo(isRetained);
    assertThat(listEvents(restored)).isEqualTo(listEvents(trail));
  }

  @Test
  void principalsWithFewEventsLoseThemByAge() {
    for (int index = 0; index < 500; index++) {
      trail.appendEvents(List.of(createOffsetsEvent("job-" + index)), FeatureLevel.LEVEL_3);
    }
    trail.appendEvents(Collections.nCopies(3, createOffsetsEvent("root")), FeatureLevel.LEVEL_3);

    List<Wire.AuditEvent> events = listEvents(trail);
    assertThat(events.getFirst().getSequence() - events.getLast().getSequence())
        .isEqualTo(events.size() - 1);
  }

  private static Wire.AuditEvent createOffsetsEvent(String principal) {
    return createEvent(Category.OFFSETS, "group")
        .setActor(new Actor(principal, "").encode())
        .build();
  }

  private static List<Wire.AuditEvent> listEvents(AuditTrail source) {
    return source.listEventsBefore(Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static Wire.AuditEvent.Builder createEvent(Category category, String subject) {
    return AuditEvents.create(category, Actor.CONTROLLER, "test", subject, "x".repeat(5_000));
  }
}

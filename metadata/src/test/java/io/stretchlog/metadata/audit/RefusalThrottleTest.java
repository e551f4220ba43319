package io.stretchlog.metadata.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RefusalThrottleTest {
  private final RefusalThrottle throttle = new RefusalThrottle();

  @Test
  void repeatedAndExcessRefusalsAreCountedInTheNextEvent() {
    assertThat(IntStream.range(0, 150).mapToObj(index -> admitEvent("topic" + index, 0)))
        .filteredOn(Optional::isPresent)
        .hasSize(RefusalThrottle.MAX_EVENTS_PER_WINDOW);

    assertThat(admitEvent("topic0", 10)).contains("READ (50 earlier refusals omitted)");
    assertThat(admitEvent("topic0", 19)).isEmpty();
  }

  @Test
  void refusalsWithDifferentDetailsAreNotRepetitions() {
    admitEvent("topic0", 0);

    var event = AuditEvents.create(Category.REFUSAL, Actor.CONTROLLER, "deny", "topic0", "WRITE");
    assertThat(throttle.admitEvent(event, 0)).isPresent();
  }

  @Test
  void fullWindowAdmitsTheFirstRefusalOfAnotherPrincipal() {
    IntStream.range(0, 500).forEach(index -> admitEvent("topic" + index, 0));

    assertThat(
            throttle.admitEvent(
                AuditEvents.create(Category.REFUSAL, new Actor("User:ann", ""), "deny", "t", ""),
                0))
        .isPresent();
  }

  private Optional<String> admitEvent(String subject, long nowSeconds) {
    return throttle
        .admitEvent(
            AuditEvents.create(Category.REFUSAL, Actor.CONTROLLER, "deny", subject, "READ"),
            TimeUnit.SECONDS.toNanos(nowSeconds))
        .map(Wire.AuditEvent.Builder::getDetails);
  }
}

package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.EventList;
import io.stretchlog.metadata.ControllerClient;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.AuditEvent;
import io.stretchlog.metadata.audit.AuditEvents;
import io.stretchlog.metadata.wire.Wire.AuditEvent.Category;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** The event of an acknowledged change reaches the audit trail, whatever happens to its broker. */
class AuditDurabilityTest {
  private static final List<Integer> MAJORITY_IDS = List.of(1002, 1003);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1).startAll();

  /** Returns once broker 1 would acknowledge the changes. */
  private void recordEvents(String principal, int eventCount) {
    AtomicBoolean isDurable = new AtomicBoolean();
    SimulatedProcess process = cluster.getProcess(1);
    process.execute(() -> {
      ControllerClient controller = process.broker().getAgent().getControllerClient();
      for (int index = 0; index < eventCount; index++) {
        controller.recordEvent(
            AuditEvents.create(
                Category.OFFSETS,
                new Actor(principal, ""),
                "offsets.set",
                "billing",
                "x".repeat(1_000)));
      }
      controller.awaitDurableEvents(() -> isDurable.set(true));
    });
    cluster.scheduler.runUntil(isDurable::get, 1_000);
  }

  private List<String> listPrincipals() {
    cluster.scheduler.runForMillis(30_000);
    return cluster
        .getAdmin("a")
        .call("GET", EventList.PATH, null)
        .parse(EventList.class)
        .events()
        .stream()
        .filter(event -> event.action().equals("offsets.set"))
        .map(AuditEvent::principal)
        .toList();
  }

  @Test
  void eventsWithoutAControllerLeaderSurviveAPowerLossAndAreListedOnce() {
    cluster.awaitInSync();
    MAJORITY_IDS.forEach(cluster::kill);
    recordEvents("ann", 1);
    recordEvents("bob", 1);
    cluster.powerOff(1);
    cluster.start(1);
    MAJORITY_IDS.forEach(cluster::start);
    assertThat(listPrincipals()).containsExactly("bob", "ann");

    cluster.powerOff(1);
    cluster.start(1);
    assertThat(listPrincipals()).containsExactly("bob", "ann");
  }

  @Test
  void eventSurvivesTheLossOfTheBrokersDisk() {
    cluster.awaitInSync();
    recordEvents("ann", 1);
    cluster.powerOff(1);

    assertThat(listPrincipals()).containsExactly("ann");
  }

  @Test
  void fullQueueAcceptsAnotherPrincipalsEvent() {
    cluster.awaitInSync();
    MAJORITY_IDS.forEach(cluster::kill);
    recordEvents("guest", 5_000);
    recordEvents("ann", 1);
    MAJORITY_IDS.forEach(cluster::start);

    assertThat(listPrincipals()).startsWith("ann");
  }
}

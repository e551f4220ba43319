package io.stretchlog.kubernetes.reconcile;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.kubernetes.Fixtures;
import io.stretchlog.kubernetes.reconcile.StopPlanner.Action;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.RestartState;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Permit.State;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A terminating pod is killed only after a new confirmation, unless it needs no permit. */
class TerminationPlannerTest {
  private final TerminationPlanner planner = new TerminationPlanner();
  private long nowNanos;

  @Test
  void processThatWaitsForTheGateIsKilledOnlyATimeoutAfterItsConfirmation() {
    NodePod pod = createPod(101, true, 3600, false);
    Action request = StopPlanner.createRequest(pod, PermitReasons.OVERDUE_TERMINATION);

    assertThat(planAfterTimeout(pod, createStatus())).isEmpty();
    assertThat(planAfterTimeout(pod, createStatus())).containsExactly(request);
    assertThat(planAfterTimeout(pod, createStatus(State.WAITING))).containsExactly(request);
    assertThat(planAfterTimeout(pod, null)).isEmpty();
    assertThat(planAfterTimeout(pod, createStatus(State.GRANTED)))
        .containsExactly(new StopPlanner.ConfirmPermit(101));
    assertThat(planAfterTimeout(pod, createStatus(State.STOPPING))).isEmpty();
    assertThat(planAfterTimeout(pod, createStatus(State.STOPPING)))
        .containsExactly(new StopPlanner.ConfirmAndDelete(101, pod));
    assertThat(planAfterTimeout(createPod(101, true, 1, false), createStatus())).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "1001, false, false, true",
    "1001, true, false, false",
    "101, false, false, false",
    "101, true, true, true"
  })
  void withoutAStatusOnlyAHungControllerOrAnAnnotatedPodIsKilled(
      int nodeId, boolean isReady, boolean skipsPermit, boolean isKilled) {
    NodePod pod = createPod(nodeId, isReady, 3600, skipsPermit);

    assertThat(planAfterTimeout(pod, null)).isEmpty();
    assertThat(planAfterTimeout(pod, null))
        .isEqualTo(isKilled ? List.of(new StopPlanner.KillPod(pod)) : List.of());
  }

  @Test
  void brokerThatNeverRegisteredNeedsNoPermit() {
    NodePod pod = createPod(102, false, 3600, false);

    assertThat(planAfterTimeout(pod, createStatus())).isEmpty();
    assertThat(planAfterTimeout(pod, createStatus())).containsExactly(new StopPlanner.KillPod(pod));
  }

  private List<Action> planAfterTimeout(NodePod pod, ClusterStatus status) {
    nowNanos += TerminationPlanner.EXIT_TIMEOUT.toNanos();
    return planner.planActions(List.of(pod), status, nowNanos);
  }

  private static ClusterStatus createStatus(State... permitStates) {
    return Fixtures.createStatus(
        List.of(Fixtures.createUpNode(101)),
        Stream.of(permitStates)
            .map(state -> Fixtures.createPermit(101, state, Permit.SIGTERM_REASON, false))
            .toArray(PermitInfo[]::new));
  }

  private static NodePod createPod(
      int nodeId, boolean isReady, long gracePeriodSeconds, boolean skipsPermit) {
    return new NodePod(
        nodeId >= 1000 ? Role.CONTROLLER : Role.BROKER,
        nodeId,
        "uid",
        "revision",
        true,
        true,
        true,
        isReady,
        false,
        null,
        RestartState.INITIAL,
        gracePeriodSeconds,
        skipsPermit);
  }
}

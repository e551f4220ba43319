package io.stretchlog.kubernetes.reconcile;

import static io.stretchlog.kubernetes.Fixtures.createPermit;
import static io.stretchlog.kubernetes.Fixtures.createPod;
import static io.stretchlog.kubernetes.Fixtures.createStatus;
import static io.stretchlog.kubernetes.Fixtures.createUpNode;
import static io.stretchlog.kubernetes.resource.PermitReasons.EVICTION;
import static io.stretchlog.kubernetes.resource.PermitReasons.ROLLOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.fabric8.kubernetes.api.model.ContainerStateBuilder;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.kubernetes.Fixtures;
import io.stretchlog.kubernetes.reconcile.StopPlanner.ConfirmAndDelete;
import io.stretchlog.kubernetes.reconcile.StopPlanner.DeleteStoppedPod;
import io.stretchlog.kubernetes.reconcile.StopPlanner.RequestPermit;
import io.stretchlog.kubernetes.reconcile.StopPlanner.WithdrawPermit;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.RestartState;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit.State;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When the reconciler deletes a pod, and how it treats permits. */
class StopPlannerTest {
  private final StopPlanner planner = new StopPlanner();
  private Set<Integer> repairNodeIds = Set.of();
  private List<NodePod> pods =
      List.of(createPod(101, true), createPod(102, true), createPod(1001, true));
  private List<NodeStatus> nodes =
      List.of(createUpNode(101), createUpNode(102), createUpNode(1001));
  private long nowNanos;

  @Test
  void rolloutRequestsPermitsForTheBrokersAndThenForTheController() {
    assertThat(planActions(Map.of(101, ROLLOUT, 102, ROLLOUT, 1001, ROLLOUT)))
        .containsExactly(requestRollout(101), requestRollout(102));
    assertThat(
            planActions(Map.of(1001, ROLLOUT), createPermit(102, State.RECOVERING, ROLLOUT, false)))
        .isEmpty();
    assertThat(planActions(Map.of(1001, ROLLOUT))).containsExactly(requestRollout(1001));
  }

  @ParameterizedTest
  @EnumSource
  void runningPodIsDeletedOnlyUnderAGrantedPermit(State state) {
    List<StopPlanner.Action> expected =
        state == State.GRANTED || state == State.STOPPING
            ? List.of(new ConfirmAndDelete(101, pods.getFirst()))
            : List.of();
    assertThat(planActions(Map.of(101, ROLLOUT), createPermit(101, state, ROLLOUT, false)))
        .isEqualTo(expected);
  }

  @Test
  void withoutStatusOnlyPodsWithoutAProcessAreReplaced() {
    pods = List.of(createPod(101, true), createPod(1001, false));
    assertThat(
            planner.planActions(
                "a", pods, Map.of(101, ROLLOUT, 1001, ROLLOUT), repairNodeIds, null, 0))
        .containsExactly(new DeleteStoppedPod(pods.getLast()));
  }

  @Test
  void controllerOverrulesAnOldReportThatThePodHasStopped() {
    pods = List.of(createPod(101, false));
    assertThat(planActions(Map.of(101, ROLLOUT))).containsExactly(requestRollout(101));
  }

  @Test
  void restartRequestedAtTheControllerIsExecuted() {
    assertThat(planActions(Map.of(), createPermit(101, State.GRANTED, "rolling restart", true)))
        .containsExactly(new ConfirmAndDelete(101, pods.getFirst()));
  }

  @Test
  void revertedRolloutWithdrawsItsPermits() {
    assertThat(planActions(Map.of(), createPermit(101, State.WAITING, ROLLOUT, false)))
        .containsExactly(new WithdrawPermit(101));
  }

  @Test
  void grantOfAnAbortedDrainIsWithdrawnButNotAnotherRequestersGrant() {
    PermitInfo[] permits = {
      createPermit(101, State.GRANTED, EVICTION, false),
      createPermit(102, State.GRANTED, "manual", false)
    };
    assertThat(planActions(Map.of(), permits)).isEmpty();
    nowNanos += StopPlanner.ABANDONED_GRANT_TIMEOUT.toNanos();
    assertThat(planActions(Map.of(), permits)).containsExactly(new WithdrawPermit(101));
  }

  @Test
  void admittedStopThatDidNotHappenIsCompletedButAStartingReplacementIsKept() {
    PermitInfo permit = createPermit(101, State.STOPPING, EVICTION, false);
    assertThat(planActions(Map.of(), permit)).isEmpty();
    nowNanos += StopPlanner.UNFINISHED_STOP_TIMEOUT.toNanos();
    assertThat(planActions(Map.of(), permit))
        .as("an eviction, which a disruption budget can still refuse")
        .containsExactly(new StopPlanner.ConfirmAndEvict(101, pods.getFirst()));

    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));
    assertThat(planActions(Map.of(), permit)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"WAITING", "GRANTED", "STOPPING"})
  void anotherRequestersPermitIsNotUsedForARestart(State state) {
    PermitInfo reservation = createPermit(1001, state, "stop of region a", false);
    for (int round = 0; round < 2; round++) {
      assertThat(planActions(Map.of(), reservation)).isEmpty();
      assertThat(planActions(Map.of(1001, ROLLOUT), reservation)).isEmpty();
      nowNanos += StopPlanner.UNFINISHED_STOP_TIMEOUT.toNanos();
    }
  }

  @Test
  void anotherRequestersPermitIsUsedForAPodThatKubernetesIsRemoving() {
    PermitInfo permit = createPermit(101, State.STOPPING, "maintenance", false);
    pods =
        List.of(
            new NodePod(
                Role.BROKER,
                101,
                "uid",
                "revision",
                true,
                false,
                true,
                false,
                true,
                null,
                RestartState.INITIAL,
                3600,
                false));
    assertThat(planActions(Map.of(), permit))
        .containsExactly(new ConfirmAndDelete(101, pods.getFirst()));
  }

  @ParameterizedTest
  @EnumSource(names = {"RECOVERING", "WITHDRAWING"})
  void endingPermitIsReplacedOnlyForAPodThatKubernetesIsRemoving(State state) {
    PermitInfo permit = createPermit(101, state, EVICTION, false);
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));
    assertThat(planActions(Map.of(101, ROLLOUT), permit)).isEmpty();

    pods =
        List.of(
            new NodePod(
                Role.BROKER,
                101,
                "uid",
                "revision",
                true,
                false,
                true,
                false,
                true,
                null,
                RestartState.INITIAL,
                3600,
                false));
    assertThat(planActions(Map.of(), permit))
        .containsExactly(
            new RequestPermit(new PermitRequest(101, false, false, PermitReasons.DISRUPTION)));
  }

  @Test
  void onlyTheReconcilersOwnRequestIsRenewed() {
    PermitInfo[] permits = {
      createPermit(101, State.WAITING, ROLLOUT, false),
      createPermit(102, State.WAITING, EVICTION, false)
    };
    for (int round = 0; round < 2; round++) {
      assertThat(planActions(Map.of(101, ROLLOUT), permits)).isEmpty();
      nowNanos += StopPlanner.RENEWAL_INTERVAL.toNanos();
      assertThat(planActions(Map.of(101, ROLLOUT), permits))
          .containsExactly(new StopPlanner.RenewLease(101));
    }
  }

  @Test
  void terminatingPodIsDeletedAgainOnlyIfItsProcessHangs() {
    pods =
        List.of(
            new NodePod(
                Role.BROKER,
                101,
                "uid",
                "revision",
                true,
                true,
                true,
                false,
                false,
                null,
                RestartState.INITIAL,
                3600,
                false));
    assertThat(planActions(Map.of(), createPermit(101, State.STOPPING, EVICTION, false))).isEmpty();
    PermitInfo exempt =
        new PermitInfo(
            7, 101, "a", 1, State.STOPPING, false, false, 0, EVICTION, 0, true, false, List.of());
    assertThat(planActions(Map.of(), exempt))
        .containsExactly(new ConfirmAndDelete(7, pods.getFirst()));
  }

  @Test
  void permitsOfOtherRegionsAreLeftAlone() {
    assertThat(
            planner.planActions(
                "b",
                List.of(),
                Map.of(),
                repairNodeIds,
                createStatus(nodes, createPermit(101, State.GRANTED, ROLLOUT, false)),
                0))
        .isEmpty();
  }

  @Test
  void stoppedPodThatKeepsADeletedClaimIsDeletedOnlyUnderAPermitToWipe() {
    pods = List.of(createPod(101, false));
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));
    Map<Integer, String> reasons = Map.of(101, PermitReasons.DISK_REPLACEMENT);
    var request =
        new RequestPermit(new PermitRequest(101, true, false, PermitReasons.DISK_REPLACEMENT));

    assertThat(planner.planActions("a", pods, reasons, repairNodeIds, null, 0)).isEmpty();
    assertThat(planActions(reasons)).containsExactly(request);
    assertThat(planActions(reasons, createPermit(101, State.STOPPING, EVICTION, false)))
        .containsExactly(request);
    assertThat(planActions(reasons, createWipePermit(State.WITHDRAWING))).containsExactly(request);
    assertThat(planActions(reasons, createWipePermit(State.WAITING))).isEmpty();
    assertThat(planActions(reasons, createWipePermit(State.STOPPING)))
        .containsExactly(new ConfirmAndDelete(7, pods.getFirst()));
  }

  @Test
  void stoppedPodNeedsNoPermitToWipeAnExemptOrUnusedDisk() {
    pods = List.of(createPod(101, false));
    nodes = List.of();
    assertThat(planActions(Map.of(101, PermitReasons.DISK_REPLACEMENT)))
        .containsExactly(new DeleteStoppedPod(pods.getFirst()));
    assertThat(
            planner.planActions(
                "a",
                pods,
                Map.of(101, PermitReasons.FORCED_DISK_REPLACEMENT),
                repairNodeIds,
                null,
                0))
        .containsExactly(new DeleteStoppedPod(pods.getFirst()));
  }

  @Test
  void grantOfADeadNodeIsNotWithdrawn() {
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));
    PermitInfo permit = createWipePermit(State.GRANTED);
    assertThat(planActions(Map.of(), permit)).isEmpty();
    nowNanos += StopPlanner.ABANDONED_GRANT_TIMEOUT.toNanos();
    assertThat(planActions(Map.of(), permit)).isEmpty();
    nodes = List.of(createUpNode(101));
    assertThat(planActions(Map.of(), permit)).containsExactly(new WithdrawPermit(7));
  }

  /** The kubelet's last report says that the containers run. */
  @ParameterizedTest
  @ValueSource(strings = {"True", "False"})
  void podsOfAFailedMachineAreRemovedAfterKubernetesHasGivenUp(String conditionStatus) {
    pods =
        Stream.of("stretchlog-broker-101", "stretchlog-controller-1001")
            .map(name ->
                NodePod.convertPod(
                        new PodBuilder()
                            .withNewMetadata()
                            .withName(name)
                            .withUid("uid")
                            .endMetadata()
                            .withNewSpec()
                            .withNodeName("failed")
                            .endSpec()
                            .withNewStatus()
                            .withPhase("Running")
                            .addNewCondition()
                            .withType("DisruptionTarget")
                            .withStatus(conditionStatus)
                            .endCondition()
                            .endStatus()
                            .build())
                    .orElseThrow())
            .toList();

    assertThat(planner.planActions("a", pods, Map.of(), repairNodeIds, null, 0))
        .containsExactly(new DeleteStoppedPod(pods.getLast()));
    assertThat(planActions(Map.of()))
        .containsExactly(
            new RequestPermit(new PermitRequest(101, false, false, PermitReasons.DISRUPTION)));
  }

  @ParameterizedTest
  @CsvSource({"Terminated, 3", "CrashLoopBackOff, 3", "Running, 4"})
  void rolloutDoesNotCancelTheRestartOfAPodThatWasReady(String state, int restartCount) {
    pods = List.of(createCrashedPod(state, restartCount, 3), createPod(1001, true));
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false), createUpNode(1001));
    Map<Integer, String> reasons = Map.of(101, ROLLOUT, 1001, ROLLOUT);

    assertThat(planner.planActions("a", pods, reasons, repairNodeIds, null, 0)).isEmpty();
    assertThat(planActions(reasons)).isEmpty();
    assertThat(planActions(reasons, createPermit(101, State.WAITING, ROLLOUT, false)))
        .containsExactly(new WithdrawPermit(101));
    assertThat(planActions(reasons, createPermit(101, State.GRANTED, ROLLOUT, false))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"Terminated, 4", "CrashLoopBackOff, 4", "ImagePullBackOff, 3"})
  void rolloutReplacesAPodWhoseRestartHasFailed(String state, int restartCount) {
    pods = List.of(createCrashedPod(state, restartCount, 3));
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));

    assertThat(planActions(Map.of(101, ROLLOUT)))
        .containsExactly(new DeleteStoppedPod(pods.getFirst()));
  }

  @Test
  void repairReplacesAPodThatCrashesAfterEachReadyRun() {
    pods = List.of(createCrashedPod("CrashLoopBackOff", 3, 3));
    nodes = List.of(Fixtures.createNode(101, Node.State.ACTIVE, false));
    repairNodeIds = Set.of(101);

    for (State state : List.of(State.WAITING, State.RECOVERING)) {
      assertThat(planActions(Map.of(101, ROLLOUT), createPermit(101, state, ROLLOUT, false)))
          .containsExactly(new DeleteStoppedPod(pods.getFirst()));
    }
  }

  private static NodePod createCrashedPod(String state, int restartCount, int readyRestartCount) {
    ContainerStateBuilder builder = new ContainerStateBuilder();
    switch (state) {
      case "Running" -> builder.withNewRunning().endRunning();
      case "Terminated" -> builder.withNewTerminated().endTerminated();
      default -> builder.withNewWaiting().withReason(state).endWaiting();
    }
    return NodePod.convertPod(
            new PodBuilder()
                .withNewMetadata()
                .withName("stretchlog-broker-101")
                .withUid("uid")
                .addToAnnotations(
                    RestartState.READY_ANNOTATION, Integer.toString(readyRestartCount))
                .endMetadata()
                .withNewSpec()
                .endSpec()
                .withNewStatus()
                .addNewContainerStatus()
                .withName(NodePod.CONTAINER_NAME)
                .withRestartCount(restartCount)
                .withState(builder.build())
                .endContainerStatus()
                .endStatus()
                .build())
        .orElseThrow();
  }

  private static PermitInfo createWipePermit(State state) {
    return new PermitInfo(
        7,
        101,
        "a",
        1,
        state,
        true,
        false,
        0,
        PermitReasons.DISK_REPLACEMENT,
        0,
        false,
        false,
        List.of());
  }

  private List<StopPlanner.Action> planActions(
      Map<Integer, String> stopReasons, PermitInfo... permits) {
    return planner.planActions(
        "a", pods, stopReasons, repairNodeIds, createStatus(nodes, permits), nowNanos);
  }

  private static RequestPermit requestRollout(int nodeId) {
    return new RequestPermit(new PermitRequest(nodeId, false, false, ROLLOUT));
  }
}

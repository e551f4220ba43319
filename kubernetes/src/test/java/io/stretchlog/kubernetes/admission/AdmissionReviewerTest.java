package io.stretchlog.kubernetes.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fabric8.kubernetes.api.model.ContainerPortBuilder;
import io.fabric8.kubernetes.api.model.HasMetadata;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaimBuilder;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodBuilder;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.api.model.apps.StatefulSetBuilder;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.kubernetes.Fixtures;
import io.stretchlog.kubernetes.admission.FakeController.Behaviour;
import io.stretchlog.kubernetes.resource.Claims;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The webhook's decisions, with the real admin client and a fake controller. */
class AdmissionReviewerTest {
  private static final ObjectMapper JSON = new ObjectMapper();

  private enum Stop {
    EVICTION,
    DELETION,
    COLLECTION_DELETION,
    IMAGE_CHANGE,
    CLAIM_DELETION
  }

  private final FakeController controller = new FakeController();
  private final AdminClient client = new AdminClient(controller.getUri(), null);
  private Pod pod = createPod("stretchlog-broker-101", "Running", true);
  private PersistentVolumeClaim claim =
      new PersistentVolumeClaimBuilder().withNewMetadata().endMetadata().build();
  private StatefulSet statefulSet =
      new StatefulSetBuilder().withNewMetadata().withUid("owner").endMetadata().build();
  private String region = "a";
  private Iterator<Optional<String>> evictionRefusals =
      Stream.generate(Optional::<String>empty).iterator();
  private Duration timeout = Duration.ofMinutes(1);

  AdmissionReviewerTest() throws IOException {}

  @AfterEach
  void stopController() {
    client.close();
    controller.close();
  }

  @ParameterizedTest
  @EnumSource
  void stopIsRetriedUntilItsPermitIsConfirmed(Stop stop) {
    assertThat(review(createRequest(stop)))
        .isEqualTo(
            Verdict.requireRetry(
                "permit 101 of node 101 is WAITING: broker 301 is unreachable: events-0"));

    controller.permitState = Permit.State.GRANTED;
    controller.behaviour = Behaviour.BLOCK_CONFIRMATION;
    assertThat(review(createRequest(stop)).code()).isEqualTo(429);

    controller.behaviour = Behaviour.RESPOND;
    assertThat(review(createRequest(stop))).isEqualTo(Verdict.ALLOWED);
    assertThat(controller.permitState).isEqualTo(Permit.State.STOPPING);
    assertThat(controller.requests)
        .hasSize(3)
        .allMatch(request ->
            request.nodeId() == 101 && request.wipesDisk() == (stop == Stop.CLAIM_DELETION));
  }

  @ParameterizedTest
  @EnumSource(names = {"DRAINING", "RECOVERING", "WITHDRAWING", "WITHDRAWN", "RELEASED"})
  void noOtherPermitStateAdmitsAStop(Permit.State state) {
    controller.permitState = state;
    assertThat(review(createRequest(Stop.EVICTION)).code()).isEqualTo(429);
  }

  @ParameterizedTest
  @EnumSource
  void unreachableControllerMeansRetry(Stop stop) {
    controller.permitState = Permit.State.GRANTED;
    controller.behaviour = Behaviour.DROP_CONNECTION;
    assertThat(review(createRequest(stop)).code()).isEqualTo(429);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void evictionThatABudgetRefusesConfirmsNoPermit(int passingCheckCount) {
    controller.permitState = Permit.State.GRANTED;
    evictionRefusals =
        Stream.of(Optional.<String>empty(), Optional.of("budget exhausted"))
            .skip(1 - passingCheckCount)
            .iterator();

    assertThat(review(createRequest(Stop.EVICTION)))
        .isEqualTo(Verdict.requireRetry("no permit for stretchlog-broker-101: budget exhausted"));
    assertThat(controller.requests).hasSize(passingCheckCount);
    assertThat(controller.permitState).isEqualTo(Permit.State.GRANTED);
  }

  @ParameterizedTest
  @CsvSource({"uid, uid, 200", "uid, other, 409", "resourceVersion, 1, 409"})
  void evictionRequestsAPermitOnlyIfItsPreconditionHolds(String field, String value, int code) {
    controller.permitState = Permit.State.GRANTED;
    ObjectNode request = createRequest(Stop.EVICTION);
    request.withObject("/object/deleteOptions/preconditions").put(field, value);

    assertThat(review(request).code()).isEqualTo(code);
    assertThat(controller.requests).hasSize(code == 200 ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"0, 200", "1, 200", "2, 403", "3599, 403", "3600, 200"})
  void deletionMayNotScheduleALaterKill(long gracePeriodSeconds, int code) {
    controller.permitState = Permit.State.GRANTED;
    pod.getSpec().setTerminationGracePeriodSeconds(3600L);
    ObjectNode request = createRequest(Stop.DELETION);
    request.putObject("options").put("gracePeriodSeconds", gracePeriodSeconds);

    assertThat(review(request).code()).isEqualTo(code);
  }

  @Test
  void hungControllerMeansRetryAfterTheTimeout() {
    controller.behaviour = Behaviour.HANG;
    timeout = Duration.ofMillis(200);
    assertThat(review(createRequest(Stop.EVICTION)))
        .isEqualTo(
            Verdict.requireRetry("no permit for stretchlog-broker-101: no response within 200 ms"));
  }

  @ParameterizedTest
  @EnumSource
  void dryRunRequestsNoPermit(Stop stop) {
    assertThat(review(createRequest(stop).put("dryRun", true)).isAllowed()).isTrue();
    assertThat(controller.requests).isEmpty();
  }

  @Test
  void dryRunInsideTheEvictionRequestsNoPermit() {
    ObjectNode request = createRequest(Stop.EVICTION);
    request.withObject("/object/deleteOptions").putArray("dryRun").add("All");
    assertThat(review(request).message()).startsWith("dry run");
    assertThat(controller.requests).isEmpty();
  }

  @Test
  void controllerPodNeedsAPermitUnlessItIsUnreadyAndSilent() {
    pod = createPod("stretchlog-controller-1001", "Running", false);
    assertThat(review(createRequest(Stop.EVICTION)).code()).isEqualTo(429);
    assertThat(controller.requests)
        .containsExactly(new PermitRequest(1001, false, false, PermitReasons.EVICTION));

    controller.behaviour = Behaviour.DROP_CONNECTION;
    assertThat(review(createRequest(Stop.EVICTION))).isEqualTo(Verdict.ALLOWED);

    pod = createPod("stretchlog-controller-1001", "Running", true);
    assertThat(review(createRequest(Stop.EVICTION)).code()).isEqualTo(429);
  }

  @ParameterizedTest
  @EnumSource
  void podWithTheIdOfAnotherRegionsBrokerRequestsNoPermit(Stop stop) {
    region = "b";
    assertThat(review(createRequest(stop)).message()).contains("node 101 belongs to region a");
    assertThat(controller.requests).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void stoppedPodIsNotMistakenForAnotherRegionsBroker(Stop stop) {
    region = "b";
    pod = createPod("stretchlog-broker-101", "Failed", false);
    assertThat(review(createRequest(stop))).isEqualTo(Verdict.ALLOWED);
    assertThat(controller.requests).isEmpty();
  }

  @Test
  void unreadyBrokerStillNeedsAPermit() {
    pod = createPod("stretchlog-broker-101", "Running", false);
    controller.behaviour = Behaviour.DROP_CONNECTION;
    assertThat(review(createRequest(Stop.DELETION)).code()).isEqualTo(429);
  }

  @Test
  void podWithoutAProcessNeedsNoPermitUnlessTheControllerSeesItUp() {
    pod = createPod("stretchlog-broker-101", "Failed", false);
    assertThat(review(createRequest(Stop.DELETION)).code()).isEqualTo(429);

    controller.status =
        Fixtures.createStatus(List.of(Fixtures.createNode(101, Node.State.ACTIVE, false)));
    assertThat(review(createRequest(Stop.DELETION))).isEqualTo(Verdict.ALLOWED);
    assertThat(review(createRequest(Stop.CLAIM_DELETION)).code())
        .as("its disk still needs one")
        .isEqualTo(429);
  }

  @Test
  void claimOfARemovedBrokerNeedsNoPermit() {
    controller.status =
        Fixtures.createStatus(List.of(Fixtures.createNode(101, Node.State.DECOMMISSIONED, false)));
    assertThat(review(createRequest(Stop.CLAIM_DELETION))).isEqualTo(Verdict.ALLOWED);
  }

  @Test
  void terminatingAnnotatedAndForeignPodsAreExempt() {
    controller.behaviour = Behaviour.DROP_CONNECTION;
    for (Pod exempt :
        List.of(
            pod.edit()
                .editMetadata()
                .withDeletionTimestamp("2027-01-01T00:00:00Z")
                .endMetadata()
                .build(),
            pod.edit()
                .editMetadata()
                .addToAnnotations(Claims.SKIP_PERMIT_ANNOTATION, "true")
                .endMetadata()
                .build(),
            createPod("stretchlog-operator-12345-abcde", "Running", true))) {
      pod = exempt;
      assertThat(review(createRequest(Stop.DELETION))).isEqualTo(Verdict.ALLOWED);
      assertThat(review(createRequest(Stop.EVICTION))).isEqualTo(Verdict.ALLOWED);
    }
  }

  @Test
  void updateIsGatedOnlyIfItStopsTheContainer() {
    ObjectNode request = createRequest(Stop.IMAGE_CHANGE);
    request.set("object", JSON.valueToTree(pod));
    assertThat(review(request)).isEqualTo(Verdict.ALLOWED);
    request.withObject("/object/spec").put("activeDeadlineSeconds", 1);
    assertThat(review(request).code()).isEqualTo(403);
    assertThat(controller.requests).isEmpty();
  }

  @Test
  void unexpectedRequestsAreRefused() {
    controller.permitState = Permit.State.GRANTED;
    assertThat(review(createRequest(Stop.DELETION).put("namespace", "other")).isAllowed())
        .isFalse();
    assertThat(review(createRequest(Stop.DELETION).put("operation", "CONNECT")).isAllowed())
        .isFalse();
    assertThat(review(createRequest(Stop.DELETION).without("oldObject")).isAllowed()).isFalse();
    assertThat(review(createRequest(Stop.COLLECTION_DELETION).without("oldObject")).isAllowed())
        .isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"EVICTION", "DELETION"})
  void deadPodThatKeepsADeletedClaimNeedsAPermitToWipe(Stop stop) {
    pod = createPod("stretchlog-broker-101", "Failed", false);
    claim.getMetadata().setDeletionTimestamp("2027-01-01T00:00:00Z");
    controller.status =
        Fixtures.createStatus(List.of(Fixtures.createNode(101, Node.State.ACTIVE, false)));

    assertThat(review(createRequest(stop)).code()).isEqualTo(429);
    assertThat(controller.requests)
        .containsExactly(new PermitRequest(101, true, false, PermitReasons.DISK_REPLACEMENT));
    controller.behaviour = Behaviour.DROP_CONNECTION;
    assertThat(review(createRequest(stop)).code()).isEqualTo(429);
    claim.getMetadata().getAnnotations().put(Claims.SKIP_PERMIT_ANNOTATION, "true");
    assertThat(review(createRequest(stop))).isEqualTo(Verdict.ALLOWED);
  }

  @Test
  void runningContainerOfAFailedPodNeedsAPermitUnlessItIsASilentController() {
    controller.behaviour = Behaviour.DROP_CONNECTION;
    for (String name : List.of("stretchlog-broker-101", "stretchlog-controller-1001")) {
      pod = createPodOfDeletedNode(name);
      assertThat(review(createRequest(Stop.DELETION)).isAllowed())
          .isEqualTo(name.contains("controller"));
    }
  }

  @Test
  void controllerOfAFailedPodNeedsAPermitWhileItListensAtThePodsAddress() {
    controller.behaviour = Behaviour.DROP_CONNECTION;
    pod = createPodOfDeletedNode("stretchlog-controller-1001");
    pod.getStatus().setPodIP(InetAddress.getLoopbackAddress().getHostAddress());
    pod.getSpec()
        .getContainers()
        .getFirst()
        .setPorts(
            List.of(
                new ContainerPortBuilder()
                    .withName("admin")
                    .withContainerPort(controller.getUri().getPort())
                    .build()));

    assertThat(review(createRequest(Stop.DELETION)).code()).isEqualTo(429);
  }

  private static Pod createPodOfDeletedNode(String name) {
    return createPod(name, "Failed", true)
        .edit()
        .editStatus()
        .addNewContainerStatus()
        .withName("stretchlog")
        .withNewState()
        .withNewRunning()
        .endRunning()
        .endState()
        .endContainerStatus()
        .endStatus()
        .build();
  }

  @Test
  void claimOfAnUnregisteredBrokerNeedsNoPermitUnlessItRuns() {
    controller.status = Fixtures.createStatus(List.of());
    assertThat(review(createRequest(Stop.CLAIM_DELETION)).code()).isEqualTo(429);
    pod = createPod("stretchlog-broker-101", "Pending", false);
    assertThat(review(createRequest(Stop.CLAIM_DELETION))).isEqualTo(Verdict.ALLOWED);
  }

  @Test
  void podThatNoStatefulSetWouldReplaceIsNotStopped() {
    controller.permitState = Permit.State.GRANTED;
    for (StatefulSet current :
        Arrays.asList(
            null,
            statefulSet.edit().editMetadata().withUid("successor").endMetadata().build(),
            statefulSet
                .edit()
                .editMetadata()
                .withDeletionTimestamp("2027-01-01T00:00:00Z")
                .endMetadata()
                .build())) {
      statefulSet = current;
      assertThat(review(createRequest(Stop.DELETION)).message()).contains("would not be replaced");
    }
    assertThat(controller.requests).isEmpty();
  }

  private <T extends HasMetadata> T findObject(Class<T> type, String unusedName) {
    return Stream.<HasMetadata>of(pod, claim, statefulSet)
        .filter(type::isInstance)
        .map(type::cast)
        .findFirst()
        .orElse(null);
  }

  private Verdict review(ObjectNode request) {
    return new AdmissionReviewer(
            "stretchlog",
            this::findObject,
            _ -> evictionRefusals.next(),
            new PermitGate(client, region, Duration.ZERO),
            timeout)
        .reviewRequest(request);
  }

  private ObjectNode createRequest(Stop stop) {
    String name = pod.getMetadata().getName();
    ObjectNode request =
        JSON.createObjectNode()
            .put("namespace", "stretchlog")
            .put("name", name)
            .put("operation", "DELETE");
    request.putObject("resource").put("resource", "pods");
    request.set("oldObject", JSON.valueToTree(pod));
    switch (stop) {
      case EVICTION ->
          request.put("operation", "CREATE").put("subResource", "eviction").putNull("oldObject");
      case DELETION -> request.putNull("object");
      case COLLECTION_DELETION -> request.remove("name");
      case IMAGE_CHANGE ->
          request
              .put("operation", "UPDATE")
              .set(
                  "object",
                  JSON.valueToTree(
                      pod.edit()
                          .editSpec()
                          .editFirstContainer()
                          .withImage("next")
                          .endContainer()
                          .endSpec()
                          .build()));
      case CLAIM_DELETION -> {
        request
            .put("name", "data-" + name)
            .putObject("resource")
            .put("resource", "persistentvolumeclaims");
        request.putObject("oldObject").putObject("metadata").put("name", "data-" + name);
      }
    }
    return request;
  }

  private static Pod createPod(String name, String phase, boolean isReady) {
    return new PodBuilder()
        .withNewMetadata()
        .withName(name)
        .withUid("uid")
        .addNewOwnerReference()
        .withKind("StatefulSet")
        .withUid("owner")
        .endOwnerReference()
        .endMetadata()
        .withNewSpec()
        .withNodeName("node-1")
        .addNewContainer()
        .withName("stretchlog")
        .withImage("current")
        .endContainer()
        .endSpec()
        .withNewStatus()
        .withPhase(phase)
        .addNewCondition()
        .withType("Ready")
        .withStatus(isReady ? "True" : "False")
        .endCondition()
        .endStatus()
        .build();
  }
}

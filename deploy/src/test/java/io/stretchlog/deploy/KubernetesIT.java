package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Operates a new installation with kubectl and Helm. */
class KubernetesIT extends KubernetesFixture {
  private static final String EVICTION_RETRY = "will retry after";

  @BeforeAll
  static void installCurrentRelease() throws IOException, InterruptedException {
    installClusters(false);
    regionA.verifySecurityDefaults();
  }

  /** The stand-in kubelet runs only Stretchlog's image, so HAProxy only checks the file here. */
  @Test
  @Order(0)
  void loadBalancerPodIsAdmittedAndWritesAValidConfiguration() throws IOException {
    String[] arguments =
        ("load-balancer-config " + regionA.renderLoadBalancerArguments()).split(" ", -1);
    ChildProcess generator = regionA.release().startCommand(directory, arguments);
    assertThat(generator.awaitSuccess())
        .contains(
            "server broker stretchlog-broker-102.stretchlog.stretchlog.svc.cluster.local:9092");
    List<String> check = List.of("/usr/sbin/haproxy", "-c", "-f", generator.logFile().toString());
    ChildProcess.start(directory, directory.resolve("haproxy.log"), Map.of(), check).awaitSuccess();
  }

  @Test
  @Order(0)
  void scaleDownKeepsTheRoutesOfBrokersThatStillRun() {
    assertThat(
            regionA.upgradeChart(
                "--dry-run=server --set loadBalancer.enabled=true --set brokers.count=1"))
        .contains(
            "name: stretchlog-client-102",
            "--route=0.0.0.0:10001,",
            ",pinned=11001",
            "pinnedClientPort: 9095");
  }

  @Test
  @Order(0)
  void chartRefusesAConfigurationWithoutAKeyThatTheOperatorNeeds() throws IOException {
    String config = Files.readString(directory.resolve("cluster.yaml"));
    for (String key : List.of("admin_token_file", "peer_tls", "admin_port", "peer_port")) {
      Path file =
          Files.writeString(
              directory.resolve("misspelled.yaml"), config.replace(key, "misspelled"));
      String command =
          "upgrade stretchlog %s --reuse-values --dry-run=server --set-file clusterConfig=%s"
              .formatted(regionA.release().home().resolve("deploy/helm/stretchlog"), file);
      assertThat(regionA.controlPlane().startTool("helm", command).awaitFailure())
          .containsAnyOf("unknown keys [misspelled]", "no numeric regions.a.controller." + key);
    }
  }

  @Test
  @Order(0)
  void chartRefusesAConfigImageOfAnUnknownRelease() throws IOException {
    String command =
        "upgrade stretchlog %s --reuse-values --dry-run=server --set %s"
            .formatted(
                regionA.release().home().resolve("deploy/helm/stretchlog"),
                "loadBalancer.enabled=true,loadBalancer.configImage=stretchlog:latest");
    assertThat(regionA.controlPlane().startTool("helm", command).awaitFailure())
        .contains("loadBalancer.configImage needs its release as its tag");
  }

  /** The test itself acts as the storage driver, which reports the new capacity. */
  @Test
  @Order(0)
  void higherStorageSizeExpandsTheClaimsWithoutARestart() {
    List<String> podUids =
        regionA.listPods().stream().map(pod -> pod.getMetadata().getUid()).toList();
    regionA.upgradeChart("--set brokerPod.storageSize=200Gi");
    regionA.awaitCondition(
        "VolumesExpanded", condition -> condition.getMessage().contains("102 is below 200Gi"));

    ControlPlane controlPlane = regionA.controlPlane();
    for (int brokerId : List.of(101, 102)) {
      String claim = "pvc data-stretchlog-broker-" + brokerId;
      assertThat(
              controlPlane.runKubectl(
                  "get " + claim + " -o jsonpath={.spec.resources.requests.storage}"))
          .isEqualTo("200Gi");
      controlPlane.runKubectl(
          "patch " + claim + " --subresource=status --type=merge -p",
          "{\"status\":{\"capacity\":{\"storage\":\"200Gi\"}}}");
    }
    regionA.awaitReady();
    assertThat(regionA.listPods()).map(pod -> pod.getMetadata().getUid()).containsAll(podUids);
  }

  @Test
  @Order(1)
  void drainsInAllThreeClustersAtOnceComplete() {
    List<ChildProcess> drains =
        clusters.getRegions().stream()
            .map(
                region -> region.controlPlane().startKubectl("drain node-1 --delete-emptydir-data"))
            .toList();
    drains.forEach(ChildProcess::awaitSuccess);
    clusters.awaitSteadyState();

    assertThat(clusters.getStoppedPodNames()).hasSize(9).doesNotHaveDuplicates();
    for (KubernetesRegion region : clusters.getRegions()) {
      assertThat(region.listPods())
          .hasSize(5)
          .noneMatch(pod -> "node-1".equals(pod.getSpec().getNodeName()));
      region.controlPlane().runKubectl("uncordon node-1");
    }
  }

  @Test
  @Order(2)
  void drainWaitsWhileAnotherRegionIsCutOff() throws IOException {
    String podName = "stretchlog-broker-101";
    assertThat(regionA.startDrain(podName, "--dry-run=server").awaitSuccess())
        .contains("no Stretchlog permit was requested");
    assertThat(clusters.getStatus().permits()).isEmpty();

    clusters.setIsolated("c", true);
    ChildProcess drain = regionA.startDrain(podName);
    Stream.of(
            "delete pod " + podName + " --force --grace-period=0",
            "delete --raw /api/v1/namespaces/stretchlog/pods?fieldSelector=metadata.name="
                + podName,
            "set image pod/" + podName + " stretchlog=stretchlog:other",
            "delete persistentvolumeclaim data-" + podName)
        .map(regionA.controlPlane()::startKubectl)
        .toList()
        .forEach(command ->
            assertThat(command.awaitFailure()).contains("stretchlog.io\" denied the request"));
    awaitOutput(drain, "region c has no reachable broker");
    regionA.awaitCondition(
        "PermitsReleased",
        condition -> condition.getMessage().contains("region c has no reachable broker"));
    assertThat(regionB.controlPlane().startTool("helm", "uninstall stretchlog").awaitFailure())
        .contains("stretchlog-uninstall-check");
    assertThat(regionB.controlPlane().getDirectory().resolve("logs/stretchlog-uninstall-check.log"))
        .content()
        .contains("would lose their in-sync majority", "of region a is WAITING");
    // Helm leaves the release in the state "uninstalling", in which it refuses upgrades.
    regionB.controlPlane().startTool("helm", "rollback stretchlog 1").awaitSuccess();
    regionB.upgradeChart("");
    assertThat(drain.process().isAlive()).isTrue();
    assertThat(clusters.getStoppedPodNames()).isEmpty();

    clusters.setIsolated("c", false);
    finishDrain(regionA, drain, podName);
  }

  @Test
  @Order(3)
  void drainWaitsWhileTheControllerIsUnreachable() {
    String podName = "stretchlog-broker-201";
    PodSandbox controller = regionB.getSandbox("stretchlog-controller-1002");
    sendSignal(controller, "STOP");
    ChildProcess drain = regionB.startDrain(podName);
    awaitOutput(drain, EVICTION_RETRY);
    regionB.awaitCondition(
        "Available", condition -> condition.getMessage().contains("controller gave no status"));
    assertThat(drain.readOutput()).contains("no permit for " + podName);
    assertThat(drain.process().isAlive()).isTrue();
    assertThat(clusters.getStoppedPodNames()).isEmpty();

    sendSignal(controller, "CONT");
    finishDrain(regionB, drain, podName);
  }

  @Test
  @Order(3)
  void podsOfADeletedStatefulSetKeepRunningAndAreAdopted() {
    ControlPlane controlPlane = regionA.controlPlane();
    String deletedUid =
        controlPlane.runKubectl("get statefulset stretchlog-broker -o jsonpath={.metadata.uid}");

    controlPlane.runKubectl("delete statefulset stretchlog-broker");

    waitFor("the adoption of both brokers")
        .until(() ->
            Stream.of("stretchlog-broker-101", "stretchlog-broker-102")
                .map(name -> regionA.getPod(name).getMetadata().getOwnerReferences())
                .allMatch(owners ->
                    owners.size() == 1 && !deletedUid.contains(owners.getFirst().getUid())));
    clusters.awaitSteadyState();
    assertThat(clusters.getStoppedPodNames()).isEmpty();
  }

  @Test
  @Order(3)
  void drainThatADisruptionBudgetRefusesTakesNoPermit() throws IOException {
    String podName = "stretchlog-broker-101";
    ControlPlane controlPlane = regionA.controlPlane();
    controlPlane.runKubectl(
        "create poddisruptionbudget user-budget --min-available=1"
            + " --selector=statefulset.kubernetes.io/pod-name="
            + podName);

    ChildProcess drain = regionA.startDrain(podName);
    awaitOutput(drain, "disruption budget");
    assertThat(clusters.getStatus().permits()).isEmpty();
    assertThat(clusters.getStoppedPodNames()).isEmpty();

    controlPlane.runKubectl("delete poddisruptionbudget user-budget");
    finishDrain(regionA, drain, podName);
  }

  /** Region c fails between the eviction's admission and the kubelet's SIGTERM. */
  @Test
  @Order(3)
  void evictedBrokerIsNotKilledWhileItsLastCheckIsBlocked() throws InterruptedException {
    String podName = "stretchlog-broker-101";
    Process process = regionA.getSandbox(podName).child.process();
    regionA.kubelet().setSignalsDelayed(true);
    ChildProcess drain = regionA.startDrain(podName, "--grace-period=5");
    waitFor("the eviction").until(() -> regionA.getPod(podName).isMarkedForDeletion());
    clusters.setIsolated("c", true);
    regionA.kubelet().setSignalsDelayed(false);

    waitFor("SIGTERM").until(() -> clusters.getStoppedPodNames().contains(podName));
    // The longer time also exceeds the minute after which the operator tries to end the process.
    Duration outageDuration = Duration.ofSeconds(Boolean.getBoolean(EXTENDED) ? 80 : 8);
    assertThat(process.waitFor(outageDuration))
        .as("the broker was killed while its last check was blocked")
        .isFalse();

    clusters.setIsolated("c", false);
    finishDrain(regionA, drain, podName);
  }

  @Test
  @Order(3)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void operatorKillsAnEvictedBrokerThatHangs() {
    String podName = "stretchlog-broker-101";
    regionA.kubelet().setSignalsDelayed(true);
    ChildProcess drain = regionA.startDrain(podName);
    waitFor("the eviction").until(() -> regionA.getPod(podName).isMarkedForDeletion());
    sendSignal(regionA.getSandbox(podName), "STOP");
    regionA.kubelet().setSignalsDelayed(false);

    finishDrain(regionA, drain, podName);
  }

  @Test
  @Order(4)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void imageAndConfigurationRollOutInTwoRegionsAtOnce() throws IOException {
    Path changedConfig =
        Files.writeString(
            directory.resolve("changed.yaml"),
            Files.readString(directory.resolve("cluster.yaml"))
                .replace("timeout_ms: 2000", "timeout_ms: 2500"));
    regionA.upgradeChart("--set image=stretchlog:next");
    regionB.upgradeChart("--set-file clusterConfig=" + changedConfig);
    regionA.awaitReady();
    regionB.awaitReady();
    clusters.awaitSteadyState();

    assertThat(clusters.getStoppedPodNames())
        .hasSize(6)
        .doesNotHaveDuplicates()
        .containsSubsequence("stretchlog-broker-101", "stretchlog-controller-1001")
        .containsSubsequence("stretchlog-broker-202", "stretchlog-controller-1002");
    assertThat(regionA.listPods()).allMatch(pod -> getImage(pod).equals("stretchlog:next"));
    assertThat(
            regionB
                .getPod("stretchlog-broker-201")
                .getSpec()
                .getContainers()
                .getFirst()
                .getEnv()
                .getLast()
                .getValue())
        .contains("timeout_ms: 2500");
  }

  @Test
  @Order(5)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void invalidConfigurationChangesNothingAndMissingImageStopsOneBroker() throws IOException {
    Path invalidConfig =
        Files.writeString(
            directory.resolve("invalid.yaml"),
            Files.readString(directory.resolve("cluster.yaml"))
                .replace("heartbeat_timeout_ms", "hartbeat"));
    regionA.upgradeChart("--set-file clusterConfig=" + invalidConfig);
    regionA.awaitCondition(
        "Valid",
        condition -> condition.getMessage().contains("unknown setting 'transport.hartbeat'"));
    assertThat(clusters.getStoppedPodNames()).isEmpty();

    regionA.upgradeChart(
        "--set-file clusterConfig="
            + directory.resolve("cluster.yaml")
            + " --set image="
            + StandInKubelet.MISSING_IMAGE);
    waitFor("a pod with the missing image")
        .until(() ->
            regionA.listPods().stream()
                .anyMatch(pod ->
                    pod.getMetadata().getName().startsWith("stretchlog-broker")
                        && getImage(pod).equals(StandInKubelet.MISSING_IMAGE)));
    regionA.awaitCondition(
        "PermitsReleased", condition -> condition.getMessage().contains("reached its limit"));
    regionA.upgradeChart("--set-file clusterConfig=" + invalidConfig);
    regionA.awaitCondition("Valid", condition -> condition.getStatus().equals("False"));
    regionA.awaitCondition(
        "Available", condition -> condition.getMessage().contains("is not serving"));
    regionA.upgradeChart(
        "--set image=stretchlog:next --set-file clusterConfig="
            + directory.resolve("cluster.yaml"));
    regionA.awaitReady();
    clusters.awaitSteadyState();
    assertThat(clusters.getStoppedPodNames()).hasSize(1);
  }

  @Test
  @Order(6)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void scaleDownWaitsForTheDecommissionAndScaleUpReversesIt() throws IOException {
    regionB.upgradeChart("--set brokers.count=3");
    regionB.awaitReady();
    waitFor("replicas on broker 203").until(() -> getBroker(203).replicaCount() > 0);

    regionB.upgradeChart("--set brokers.count=2");
    waitFor("broker 203 to stop").until(() -> !clusters.getStoppedPodNames().isEmpty());
    assertThat(getBroker(203).state()).isEqualTo(Node.State.DECOMMISSIONED);
    assertThat(getBroker(203).replicaCount()).isZero();
    clusters.awaitSteadyState();
    assertThat(clusters.getStoppedPodNames()).containsExactly("stretchlog-broker-203");
    regionB.controlPlane().runKubectl("delete persistentvolumeclaim data-stretchlog-broker-203");

    regionB.upgradeChart("--set brokers.count=3");
    regionB.awaitReady();
    waitFor("broker 203 to be active").until(() -> getBroker(203).state() == Node.State.ACTIVE);
    regionB.upgradeChart("--set brokers.count=2");
    clusters.awaitSteadyState();
  }

  @Test
  @Order(7)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void deletedVolumeClaimsAreRebuiltWithNewDiskIds() throws IOException {
    for (String podName : List.of("stretchlog-broker-102", "stretchlog-controller-1001")) {
      long diskId = getNode(podName).diskId();
      waitFor("the deletion of the volume claim")
          .until(() ->
              regionA
                      .controlPlane()
                      .startKubectl("delete persistentvolumeclaim --wait=false data-" + podName)
                      .awaitExit()
                  == 0);
      waitFor("a new disk id").ignoreExceptions().until(() -> getNode(podName).diskId() != diskId);
      clusters.awaitSteadyState();
    }
    assertThat(clusters.getStoppedPodNames())
        .containsExactly("stretchlog-broker-102", "stretchlog-controller-1001");
  }

  @Test
  @Order(8)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void operatorExecutesARestartThatWasRequestedAtTheController() {
    regionA
        .release()
        .startCommand(
            directory,
            "broker",
            "restart",
            "202",
            "--controller",
            regionA.getAdminUrl(),
            "--ca-file",
            regionA.getCaFile().toString(),
            "--token-file",
            regionA.getTokenFile().toString())
        .awaitSuccess();
    clusters.awaitSteadyState();
    assertThat(clusters.getStoppedPodNames()).containsExactly("stretchlog-broker-202");
  }

  @Test
  @Order(9)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void reinstalledRegionRejoinsWithItsDisks() throws IOException {
    long diskId = getNode("stretchlog-controller-1002").diskId();
    regionB.controlPlane().startTool("helm", "uninstall stretchlog").awaitSuccess();
    assertThat(clusters.getStatus().permits())
        .as("the reservation that keeps the other regions running")
        .anyMatch(permit -> permit.nodeId() == 1002 && permit.state() == Permit.State.STOPPING);
    waitFor("the pods of region b to end").until(regionB::listPods, List::isEmpty);

    regionB.installChart(regionB.release());
    regionB
        .controlPlane()
        .runKubectl(
            "annotate stretchlogregion stretchlog stretchlog.io/bootstrap=existing-cluster");
    clusters.awaitSteadyState();
    assertThat(getNode("stretchlog-controller-1002").diskId()).isEqualTo(diskId);
    assertThat(clusters.getStoppedPodNames()).hasSize(3);
  }

  @Test
  @Order(10)
  void webhookFailsClosedWithoutBlockingTheOperatorsOwnPods() {
    ControlPlane controlPlane = regionA.controlPlane();
    Stream.of(
            "get secrets",
            "delete persistentvolumeclaims",
            "list nodes",
            "list pods --namespace=default")
        .map(action ->
            controlPlane.startKubectl(
                "auth can-i --as=system:serviceaccount:stretchlog:stretchlog-operator", action))
        .toList()
        .forEach(command -> assertThat(command.awaitFailure()).endsWith("no\n"));

    controlPlane.runKubectl("scale deployment stretchlog-operator --replicas=0");
    waitFor("the operator's pods to end").until(() -> regionA.listPods().size() == 3);
    assertThat(regionA.startDrain("stretchlog-controller-1001").awaitFailure())
        .contains("failed calling webhook", "/verify")
        .doesNotContain("/validate");
    assertThat(controlPlane.startKubectl("delete pod stretchlog-broker-101").awaitFailure())
        .contains("failed calling webhook");
    assertThat(clusters.getStoppedPodNames()).isEmpty();

    // The pod garbage collector does this to the running pods of a deleted Node object.
    controlPlane.runKubectl(
        "patch pod stretchlog-broker-102 --subresource=status -p"
            + " {\"status\":{\"phase\":\"Failed\"}}");
    assertThat(controlPlane.startKubectl("delete pod stretchlog-broker-102").awaitFailure())
        .contains("failed calling webhook");

    controlPlane.runKubectl("annotate pod stretchlog-broker-101 stretchlog.io/skip-permit=true");
    controlPlane.runKubectl("delete pod stretchlog-broker-101");
    assertThat(clusters.getStoppedPodNames()).containsExactly("stretchlog-broker-101");
  }

  private static void finishDrain(KubernetesRegion region, ChildProcess drain, String podName) {
    drain.awaitSuccess();
    clusters.awaitSteadyState();
    assertThat(clusters.getStoppedPodNames()).containsExactly(podName);
    region.controlPlane().runKubectl("uncordon node-1 node-2 node-3");
  }

  private static void awaitOutput(ChildProcess child, String expected) {
    waitFor(child.command().toString())
        .failFast(() -> assertThat(child.process().isAlive()).as(child::readOutput).isTrue())
        .until(child::readOutput, output -> output.contains(expected));
  }

  private static void sendSignal(PodSandbox sandbox, String signal) {
    ChildProcess.start(
            directory,
            directory.resolve("logs/kill.log"),
            Map.of(),
            List.of("bash", "-c", "kill -" + signal + " " + sandbox.child.process().pid()))
        .awaitSuccess();
  }

  private static NodeStatus getBroker(int nodeId) throws IOException {
    return getNode("stretchlog-broker-" + nodeId);
  }

  private static NodeStatus getNode(String podName) throws IOException {
    var status = clusters.getStatus();
    return Stream.concat(status.brokers().stream(), status.controllers().stream())
        .filter(node -> podName.endsWith("-" + node.id()))
        .findFirst()
        .orElseThrow();
  }
}

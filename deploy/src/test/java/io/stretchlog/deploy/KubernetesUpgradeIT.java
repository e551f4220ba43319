package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** Follows docs/upgrading.md on an installation of the previous release's chart and image. */
class KubernetesUpgradeIT extends KubernetesFixture {
  private static final String CURRENT_IMAGE = "stretchlog:current";

  @BeforeAll
  static void installPreviousRelease() throws IOException {
    installClusters(true);
  }

  @Test
  @Order(1)
  void oneRegionUpgradesWithoutNewSecretsOrSettings() throws IOException, InterruptedException {
    regionB.upgradeChart("--set image=" + CURRENT_IMAGE);

    awaitRollout(regionB, CURRENT_IMAGE);
    verifyRestartCounts();
    regionB.verifySecurityDefaults();
    verifyRollbackIsDetected(regionB.getSandbox("stretchlog-broker-201"));
  }

  @Test
  @Order(2)
  void regionRollsBackToThePreviousChartAndImage() {
    regionB.controlPlane().startTool("helm", "rollback stretchlog 1").awaitSuccess();

    awaitRollout(regionB, Release.PREVIOUS_IMAGE);
    verifyRestartCounts();
  }

  @Test
  @Order(3)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void allRegionsUpgradeAtOnceAndFinalize() throws IOException {
    clusters.getRegions().forEach(region -> region.upgradeChart("--set image=" + CURRENT_IMAGE));
    clusters.getRegions().forEach(region -> awaitRollout(region, CURRENT_IMAGE));

    try (AdminClient admin = regionA.connectAdmin()) {
      assertThat(admin.finalizeUpgrade().featureLevel()).isEqualTo(3);
    }
  }

  /** The two releases' pod templates differ, and the outgoing operator can start the rollout. */
  private static void verifyRestartCounts() {
    List<String> names = clusters.getStoppedPodNames();
    assertThat(names)
        .containsOnly(
            "stretchlog-broker-201", "stretchlog-broker-202", "stretchlog-controller-1002")
        .allMatch(
            name -> Collections.frequency(names, name) <= 2, "stopped once per operator at most");
  }

  /** Gives the broker the boot count that a snapshot from before the upgrade has. */
  private static void verifyRollbackIsDetected(PodSandbox broker) throws IOException {
    var configMap = regionB.controlPlane().getClient().configMaps().withName("stretchlog-progress");
    waitFor("the progress of broker 201")
        .until(() -> configMap.require().getData().containsKey("201"));

    Files.delete(broker.getDataVolumeDirectory().resolve("data/last-boot"));
    broker.child.process().destroyForcibly();

    waitFor("the detection of the rollback")
        .until(() ->
            broker.child.readOutput().contains("may have been rolled back") && broker.isReady);
    clusters.awaitSteadyState();
  }

  private static void awaitRollout(KubernetesRegion region, String image) {
    region.controlPlane().runKubectl("rollout status deployment/stretchlog-operator");
    waitFor("image " + image + " in region " + region.name())
        .until(() -> region.listPods().stream().allMatch(pod -> getImage(pod).equals(image)));
    region.awaitReady();
    clusters.awaitSteadyState();
  }
}

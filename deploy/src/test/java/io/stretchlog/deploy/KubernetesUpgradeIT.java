package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminClient;
import java.io.IOException;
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
    assertThat(clusters.getStoppedPodNames()).hasSize(3);
    regionB.verifySecurityDefaults();
  }

  @Test
  @Order(2)
  void regionRollsBackToThePreviousChartAndImage() {
    regionB.controlPlane().startTool("helm", "rollback stretchlog 1").awaitSuccess();

    awaitRollout(regionB, Release.PREVIOUS_IMAGE);
    assertThat(clusters.getStoppedPodNames()).hasSize(3);
  }

  @Test
  @Order(3)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void allRegionsUpgradeAtOnceAndFinalize() throws IOException {
    clusters.getRegions().forEach(region -> region.upgradeChart("--set image=" + CURRENT_IMAGE));
    clusters.getRegions().forEach(region -> awaitRollout(region, CURRENT_IMAGE));

    try (AdminClient admin = regionA.connectAdmin()) {
      assertThat(admin.finalizeUpgrade().featureLevel()).isEqualTo(2);
    }
  }

  private static void awaitRollout(KubernetesRegion region, String image) {
    region.controlPlane().runKubectl("rollout status deployment/stretchlog-operator");
    waitFor("image " + image + " in region " + region.name())
        .until(() -> region.listPods().stream().allMatch(pod -> getImage(pod).equals(image)));
    region.awaitReady();
    clusters.awaitSteadyState();
  }
}

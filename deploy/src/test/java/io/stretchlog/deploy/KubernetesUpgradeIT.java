package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.AdminClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
  void oneRegionUpgradesWithoutNewSecretsOrSettings() {
    regionB.upgradeChart("--set image=" + CURRENT_IMAGE);

    awaitRollout(regionB, CURRENT_IMAGE);
    assertThat(clusters.getStoppedPodNames()).hasSize(3);
    assertThat(regionB.getAdminUrl()).startsWith("http://");
  }

  @Test
  @Order(2)
  void upgradedRegionAdoptsTheSecurityDefaults() throws IOException, InterruptedException {
    String config = Files.readString(directory.resolve("cluster.yaml"));
    Path changedFile =
        Files.writeString(
            directory.resolve("changed.yaml"),
            config.replace("tuning: {", "tuning: {controller: {admin_tls: true}, "));

    regionB.createSchedulerTokenSecret();
    regionB.upgradeChart("--set-file clusterConfig=" + changedFile);

    awaitRollout(regionB, CURRENT_IMAGE);
    regionB.verifySecurityDefaults();
  }

  @Test
  @Order(3)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void regionRollsBackToThePreviousChartAndImage() {
    // The previous operator cannot restart a controller into another admin_tls setting.
    regionB.controlPlane().startTool("helm", "rollback stretchlog 2").awaitSuccess();
    awaitRollout(regionB, CURRENT_IMAGE);
    regionB.controlPlane().startTool("helm", "rollback stretchlog 1").awaitSuccess();

    awaitRollout(regionB, Release.PREVIOUS_IMAGE);
    assertThat(clusters.getStoppedPodNames()).hasSize(6);
  }

  @Test
  @Order(4)
  @EnabledIfSystemProperty(named = EXTENDED, matches = "true")
  void allRegionsUpgradeAtOnceAndFinalize() throws IOException {
    clusters.getRegions().forEach(region -> region.upgradeChart("--set image=" + CURRENT_IMAGE));
    clusters.getRegions().forEach(region -> awaitRollout(region, CURRENT_IMAGE));

    try (AdminClient admin = regionA.connectAdmin()) {
      assertThat(admin.finalizeUpgrade().featureLevel()).isEqualTo(1);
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

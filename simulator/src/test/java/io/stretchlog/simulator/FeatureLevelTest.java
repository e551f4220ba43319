package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.admin.UpgradeStatus.State;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.NodeInfo;
import io.stretchlog.transport.Release;
import io.stretchlog.transport.Transport;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The protocol of an upgrade. The previous release is this code, reporting the lower level. */
class FeatureLevelTest {
  private static final List<Integer> NODE_IDS = List.of(1, 2, 3, 1001, 1002, 1003);

  private final SimulatedCluster cluster = new SimulatedCluster(1, 1);
  private final SimulatedAdmin admin = cluster.getAdmin("a");

  private void startPreviousRelease() {
    cluster.network.setRelease(Release.PREVIOUS);
    cluster.startAll();
  }

  private void startUpgradedCluster() {
    startPreviousRelease();
    NODE_IDS.forEach(nodeId -> restartNode(nodeId, Release.CURRENT));
  }

  private void restartNode(int nodeId, Release release) {
    cluster.kill(nodeId);
    startNode(nodeId, release);
    cluster.awaitInSync();
  }

  private void startNode(int nodeId, Release release) {
    cluster.network.setRelease(release);
    cluster.start(nodeId);
    cluster.scheduler.runForMillis(5_000);
  }

  private void replaceDisk(int nodeId, Release release) {
    cluster.kill(nodeId);
    cluster.wipeDisk(nodeId);
    startNode(nodeId, release);
  }

  private SimulatedAdmin.Response finalizeUpgrade() {
    return admin.call("POST", UpgradeStatus.FINALIZE_PATH, null);
  }

  private Transport getTransport(int nodeId) {
    return cluster.getProcess(nodeId).node().getTransport();
  }

  private void assertVersions(int featureLevel, int formatVersion) {
    cluster.scheduler.runForMillis(1_000);
    assertThat(cluster.getImage().getFeatureLevel()).isEqualTo(featureLevel);
    assertThat(NODE_IDS)
        .allSatisfy(nodeId -> {
          assertThat(getTransport(nodeId).getFeatureLevel()).isEqualTo(featureLevel);
          assertThat(cluster.getProcess(nodeId).storage().getFormatVersion())
              .isEqualTo(formatVersion);
        });
  }

  @Test
  void controllerThatExposesAdminTokensBlocksFinalizing() {
    startUpgradedCluster();
    cluster.getProcess(1002).controller().reportExposedAdminTokens();
    cluster.scheduler.runForMillis(2_000);

    assertThat(finalizeUpgrade().result().message())
        .contains("[1002] serve the admin API over HTTP");

    restartNode(1002, Release.CURRENT);
    finalizeUpgrade();
    assertThat(cluster.getImage().getFeatureLevel()).isEqualTo(FeatureLevel.MAX_SUPPORTED);
  }

  @Test
  void newClusterStartsAtTheHighestLevelAndRefusesThePreviousRelease() {
    cluster.startAll();
    assertVersions(3, 4);
    assertThat(admin.getStatus().upgrade())
        .isEqualTo(
            new UpgradeStatus(
                State.FINALIZED,
                3,
                "0.3.1",
                Map.of(Release.CURRENT.version(), NODE_IDS),
                List.of()));

    replaceDisk(3, Release.PREVIOUS);

    assertThat(getTransport(3).getPeers()).isEmpty();
    assertThat(cluster.getProcess(3).getImage().getVersion()).isZero();
  }

  @Test
  void levelRisesOnlyWhenAnOperatorFinalizes() {
    startUpgradedCluster();
    assertThat(admin.getStatus().upgrade().state()).isEqualTo(State.READY_TO_FINALIZE);
    assertThat(admin.asScheduler().call("POST", UpgradeStatus.FINALIZE_PATH, null).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    assertVersions(2, 3);

    assertThat(finalizeUpgrade().parse(UpgradeStatus.class).state()).isEqualTo(State.FINALIZED);

    assertVersions(3, 4);
    NODE_IDS.forEach(nodeId -> restartNode(nodeId, Release.CURRENT));
    assertVersions(3, 4);
    assertThat(finalizeUpgrade().parse(UpgradeStatus.class).featureLevel()).isEqualTo(3);
  }

  @Test
  void clusterAtLevelZeroRollsBackAndThenFinalizesInOneStep() {
    cluster.network.setRelease(new Release("0.1.0", FeatureLevel.INITIAL));
    cluster.startAll();
    NODE_IDS.forEach(nodeId -> restartNode(nodeId, Release.OLDEST_COMPATIBLE));
    NODE_IDS.forEach(nodeId -> restartNode(nodeId, Release.CURRENT));
    restartNode(3, Release.OLDEST_COMPATIBLE);
    assertThat(finalizeUpgrade().result().message()).contains("nodes [3] run release 0.2.1");
    assertThat(admin.getStatus().upgrade().minRelease()).isEqualTo("0.2.1");
    assertVersions(0, 1);

    restartNode(3, Release.CURRENT);
    finalizeUpgrade().parse(UpgradeStatus.class);

    assertVersions(3, 4);
  }

  @Test
  void olderSilentOrStoppingNodeBlocksFinalizing() {
    startUpgradedCluster();

    // The report of the killed process is still recent.
    cluster.kill(3);
    cluster.network.setRelease(Release.PREVIOUS);
    cluster.start(3);
    cluster.scheduler.runForMillis(100);
    assertThat(finalizeUpgrade().error()).isEqualTo(ControllerError.BLOCKED);
    cluster.awaitInSync();
    assertThat(finalizeUpgrade().result().message()).contains("nodes [3] run release 0.3.0");

    cluster.kill(3);
    cluster.scheduler.runForMillis(1_000);
    assertThat(finalizeUpgrade().result().message()).contains("nodes [3] have not reported");

    startNode(3, Release.CURRENT);
    admin.call("POST", "/v1/permits", Map.of("nodeId", 2)).parse(PermitInfo.class);
    assertThat(finalizeUpgrade().result().message()).contains("nodes [2] have an open permit");
    assertVersions(2, 3);
  }

  @Test
  void emptyDiskKeepsThePreviousFormatUntilTheUpgradeIsFinalized() {
    startUpgradedCluster();
    for (int nodeId : List.of(3, 1003)) {
      replaceDisk(nodeId, Release.CURRENT);
    }
    cluster.awaitInSync();
    assertVersions(2, 3);

    finalizeUpgrade().parse(UpgradeStatus.class);
    for (int nodeId : List.of(3, 1003)) {
      replaceDisk(nodeId, Release.CURRENT);
    }
    cluster.awaitInSync();
    assertVersions(3, 4);
  }

  @Test
  void rollbackDuringFinalizingKeepsTheLevelAndTheNode() {
    startUpgradedCluster();
    // The controller does not notice at once, so it starts to finalize.
    cluster.powerOff(3);
    admin.send("POST", UpgradeStatus.FINALIZE_PATH, null, _ -> {});
    cluster.scheduler.runUntil(() -> cluster.getImage().getTargetFeatureLevel() == 3, 1_000);
    startNode(3, Release.PREVIOUS);

    assertThat(finalizeUpgrade().result().message())
        .contains("level is still 2", "nodes [3] run release 0.3.0");
    cluster.awaitInSync();
    assertThat(cluster.getProcess(3).storage().getFormatVersion()).isEqualTo(3);
    assertThat(admin.getStatus().upgrade().state()).isEqualTo(State.FINALIZING);

    restartNode(3, Release.CURRENT);
    finalizeUpgrade().parse(UpgradeStatus.class);
    assertVersions(3, 4);
  }

  @Test
  void raisedLevelEndsSessionsWithThePreviousRelease() {
    startUpgradedCluster();
    restartNode(3, Release.PREVIOUS);
    assertThat(getTransport(1).isUp(3)).isTrue();

    getTransport(1).raiseFeatureLevel(3);
    cluster.scheduler.runForMillis(2_000);

    assertThat(getTransport(1).getPeers())
        .extracting(NodeInfo::nodeId)
        .contains(2)
        .doesNotContain(3);
  }
}

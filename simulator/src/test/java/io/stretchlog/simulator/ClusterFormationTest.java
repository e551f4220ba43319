package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.controller.ClusterFormation;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Partition;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The first start of a cluster, and repetitions of {@code init}. */
class ClusterFormationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 1);

  @BeforeEach
  void markDisks() throws IOException {
    for (int controllerId : CONTROLLER_IDS) {
      cluster.markEmptyDisk(controllerId);
    }
  }

  private void assertNoLeader() {
    cluster.scheduler.runForMillis(30_000);
    assertThat(cluster.findLeader(Partition.CONTROLLER_GROUP_ID)).isNegative();
  }

  @Test
  void groupFormsWhenAllThreeControllersRunAndSurvivesAPowerLoss() {
    cluster.start(1001);
    cluster.start(1002);
    assertNoLeader();
    cluster.kill(1001);
    cluster.kill(1002);

    cluster.startAll().getAdmin("a").createTopic("orders", 1);
    CONTROLLER_IDS.forEach(cluster::powerOff);
    CONTROLLER_IDS.forEach(cluster::start);

    cluster.awaitInSync();
    assertThat(cluster.getProcess(1001).getImage().findTopic("orders")).isNotNull();
  }

  @Test
  void reformattedControllerJoinsAsAReplacement() throws IOException {
    cluster.startAll().getAdmin("a").createTopic("orders", 1);

    cluster.kill(1001);
    cluster.markEmptyDisk(1001);
    cluster.start(1001);

    cluster.awaitInSync();
    assertThat(cluster.getProcess(1001).getImage().findTopic("orders")).isNotNull();
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void brokersRefuseTheHistoryOfARepeatedInit() throws IOException {
    SimulatedAdmin admin = cluster.startAll().getAdmin("a");
    admin.createTopic("orders", 1);
    cluster.awaitInSync();
    long version = cluster.getImage().getVersion();
    SimulatedCluster.REGIONS.forEach(region -> cluster.listNodeIds(region).forEach(cluster::kill));
    markDisks();
    CONTROLLER_IDS.forEach(cluster::start);
    List.of(4, 5, 6).forEach(cluster::start);
    cluster.scheduler.runForMillis(30_000);
    List.of(1, 2, 3).forEach(cluster::start);
    for (int index = 0; index < version; index++) {
      admin.createTopic("events-" + index, 1);
    }

    cluster.scheduler.runForMillis(10_000);

    assertThat(cluster.getProcess(1).getImage().getVersion()).isEqualTo(version);
    assertThat(cluster.getProcess(1001).getImage().findNode(1)).isNull();
    assertThat(cluster.callController(1, (client, done) -> client.refreshMetadata(5_000, done)))
        .isEqualTo(ControllerError.UNAVAILABLE);
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void initRefusesADirectoryOnWhichAControllerHasRunUnmarked() throws IOException {
    cluster.start(1002);
    cluster.wipeDisk(1003);
    cluster.start(1003);
    List.of(1002, 1003).forEach(cluster::kill);

    ClusterFormation.markDirectory(cluster.getDisk(1002));
    assertThatThrownBy(() -> ClusterFormation.markDirectory(cluster.getDisk(1003)))
        .hasMessageContaining("empty the directory");
  }

  @Test
  void twoReformattedControllersElectNoLeaderWhileNoOtherNodeRuns() throws IOException {
    cluster.startAll();
    SimulatedCluster.REGIONS.forEach(region -> cluster.listNodeIds(region).forEach(cluster::kill));

    for (int controllerId : CONTROLLER_IDS.subList(0, 2)) {
      cluster.markEmptyDisk(controllerId);
      cluster.start(controllerId);
    }

    assertNoLeader();
  }
}

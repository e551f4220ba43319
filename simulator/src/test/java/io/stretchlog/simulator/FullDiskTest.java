package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.ControllerError;
import io.stretchlog.storage.SimulatedDisk;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another file takes the last byte of broker 3's disk. */
class FullDiskTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 1).startAll();

  /** Within a minute the broker has used up its preallocated WAL files too. */
  @ParameterizedTest
  @CsvSource({"2000, false", "60000, false", "60000, true"})
  void brokerAppliesATopicDeletionAndRecovers(long fullMillis, boolean isRestarted) {
    cluster.getAdmin("a").createTopic("bulk", 3);
    cluster.getAdmin("a").createTopic("orders", 3);
    cluster.awaitInSync();
    SimulatedLoad bulkLoad = new SimulatedLoad(cluster, "bulk");
    bulkLoad.sendIntervalMillis = 5;
    cluster.scheduler.runForMillis(30_000);
    bulkLoad.stop();
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    SimulatedDisk disk = cluster.getDisk(3);
    disk.setFreeBytes(0);
    cluster.scheduler.runForMillis(fullMillis);
    if (isRestarted) {
      cluster.kill(3);
      cluster.start(3);
      cluster.scheduler.runForMillis(10_000);
    }
    UUID topicId = cluster.getImage().findTopic("bulk").id();

    assertThat(cluster.callController(1, (client, done) -> client.deleteTopic(topicId, done)))
        .isEqualTo(ControllerError.NONE);

    cluster.waitUntil(
        "broker 3 has space", () -> !cluster.getProcess(3).storage().getWal().isFull(), 20_000);
    load.verifyAllReplicas();
    assertThat(cluster.fatalErrors).isEmpty();
  }
}

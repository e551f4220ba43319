package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.TopicInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.transport.Release;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A topic on brokers 1, 2 and 3 is deleted, and its name is used again on 4, 5 and 6. */
class DeletedTopicTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2);

  private void createOldTopic(Release release) {
    cluster.network.setRelease(release);
    cluster.startAll();
    assertThat(createTopic(1, 2, 3)).isEqualTo(ControllerError.NONE);
    cluster.awaitInSync();
  }

  /** With leases, the wait for those of the killed brokers also keeps the name reserved. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nameStaysReservedWhileAQuorumHasMissedTheDeletion(boolean hasLeases) {
    createOldTopic(hasLeases ? Release.CURRENT : Release.OLDEST_COMPATIBLE);
    List.of(2, 3).forEach(cluster::kill);
    deleteTopic();
    assertThat(createTopic(4, 5, 6)).isEqualTo(ControllerError.UNAVAILABLE);

    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(10_000);
    TopicInfo.CreateRequest request = new TopicInfo.CreateRequest("orders", 1, Map.of());
    assertThat(cluster.getAdmin("a").call("POST", "/v1/topics", request).result().message())
        .contains("is still being deleted");

    cluster.start(2);
    assertThat(createTopic(4, 5, 6)).isEqualTo(ControllerError.NONE);
  }

  @Test
  void nameIsReusedRightAfterTheDeletionWhileARegionIsDown() {
    createOldTopic(Release.CURRENT);
    cluster.listNodeIds("c").forEach(cluster::powerOff);
    cluster.scheduler.runForMillis(5_000);
    deleteTopic();
    assertThat(createTopic(4, 5, 6)).isEqualTo(ControllerError.NONE);
  }

  @Test
  void nameStaysReservedUntilALaggingBrokerHasLostItsLease() {
    createOldTopic(Release.CURRENT);
    var metadata = cluster.getProcess(3).broker().getAgent().getMetadata();
    cluster.network.isolateNode(3);
    deleteTopic();

    assertThat(createTopic(4, 5, 6)).isEqualTo(ControllerError.NONE);

    assertThat(metadata.holdsLease()).isFalse();
  }

  private ControllerError createTopic(Integer... brokerIds) {
    NewTopic topic = new NewTopic("orders", -1, (short) -1, List.of(List.of(brokerIds)), Map.of());
    return cluster.callController(
        4, (client, callback) -> client.createTopic(topic, false, callback));
  }

  private void deleteTopic() {
    UUID topicId = cluster.getImage().findTopic("orders").id();
    assertThat(
            cluster.callController(4, (client, callback) -> client.deleteTopic(topicId, callback)))
        .isEqualTo(ControllerError.NONE);
  }
}

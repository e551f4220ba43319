package io.stretchlog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** A listing is complete and has no duplicates, or it fails. */
class ListGroupsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @Test
  void javaClientGetsEveryGroupFromABrokerThatIsNoGateway() {
    cluster.connect(0).commit(GROUP_ID, 1);
    assertThat(listGroups(cluster.connect(4).identifyAs("apache-kafka-java")))
        .containsExactly(GROUP_ID);
  }

  @Test
  void otherClientGetsEachGroupOnceFromTheBrokerThatWasNotRestarted() {
    cluster.connect(0).commit(GROUP_ID, 1);
    for (int restartedIndex : List.of(1, 4)) {
      int otherIndex = 5 - restartedIndex;
      cluster.kill(restartedIndex);
      cluster.scheduler.runForMillis(15_000);
      assertThat(listGroups(cluster.connect(otherIndex))).containsExactly(GROUP_ID);
      cluster.startBroker(restartedIndex);
      cluster.openRegionSessions();

      for (int second = 0; second < 15; second++) {
        assertThat(listGroups(cluster.connect(otherIndex))).containsExactly(GROUP_ID);
        assertThat(listGroups(cluster.connect(restartedIndex))).isEmpty();
        cluster.scheduler.runForMillis(1_000);
      }
    }
  }

  @Test
  void brokerThatHasPausedLeavesTheListingToTheOther() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.getBroker(1).node().pause();
    cluster.scheduler.runForMillis(5_000);
    cluster.getBroker(1).node().resume();
    cluster.openRegionSessions();

    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
    assertThat(listGroups(cluster.connect(1))).isEmpty();
  }

  @Test
  void listingFailsWhileAnAdvertisedBrokerDoesNotReportItsRank() {
    cluster.advertisesDeadBrokers = true;
    cluster.kill(1);
    cluster.scheduler.runForMillis(15_000);

    ListGroupsResponseData response = cluster.connect(4).call(new ListGroupsRequestData(), 4);
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
  }

  private static List<String> listGroups(TestConnection connection) {
    ListGroupsResponseData response = connection.call(new ListGroupsRequestData(), 4);
    assertThat(response.errorCode()).isZero();
    return response.groups().stream().map(ListGroupsResponseData.ListedGroup::groupId).toList();
  }
}

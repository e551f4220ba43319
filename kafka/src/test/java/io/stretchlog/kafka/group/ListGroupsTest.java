package io.stretchlog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.junit.jupiter.api.Test;

/** A listing is complete although the client and the brokers disagree on the gateways. */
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
  void otherClientGetsEveryGroupFromABrokerThatHasJustHandedItsShardsBack() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.kill(1);
    cluster.scheduler.runForMillis(15_000);
    cluster.startBroker(1);
    cluster.scheduler.runForMillis(3_000);

    assertThat(listGroups(cluster.connect(4))).containsExactly(GROUP_ID);
    cluster.scheduler.runForMillis(10_000);
    assertThat(listGroups(cluster.connect(4))).isEmpty();
  }

  private static List<String> listGroups(TestConnection connection) {
    ListGroupsResponseData response = connection.call(new ListGroupsRequestData(), 4);
    assertThat(response.errorCode()).isZero();
    return response.groups().stream().map(ListGroupsResponseData.ListedGroup::groupId).toList();
  }
}

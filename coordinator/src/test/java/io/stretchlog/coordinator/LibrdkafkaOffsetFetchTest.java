package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** librdkafka never gets NOT_COORDINATOR for OffsetFetch, after which it would stop reading. */
class LibrdkafkaOffsetFetchTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private final GroupCluster cluster = new GroupCluster(1);

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "scan-service"})
  void drainingGatewayForwardsTheRead(String softwareName) {
    TestConnection client = cluster.connect(1).identifyAs(softwareName);
    client.commit(GROUP_ID, 42);
    cluster.areGatewaysDraining = true;
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(42);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedReadIsRetriableAndEndsTheConnectionIfAnotherGatewayIsBetter(boolean shouldRedirect) {
    TestConnection client = cluster.connect(1).identifyAs("librdkafka");
    cluster.areGatewaysDraining = shouldRedirect;
    cluster.network.isolateRegion("b");

    assertThat(Errors.forCode(client.await(client.sendFetch(GROUP_ID, 7)).errorCode()))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(client.isOpen()).isNotEqualTo(shouldRedirect);
  }
}

package io.stretchlog.kafka;

import static io.stretchlog.kafka.RawClient.createBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.NewTopic;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.raft.ReplicaId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What broker 1 tells clients when its metadata may not describe the present. */
class StaleMetadataTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final Topic topic =
      broker.createTopic(
          new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21), List.of(11, 2, 21)), Map.of()));

  @BeforeEach
  void startSecondBroker() {
    client.identifyAsJavaClient();
    broker.runOnLoop(() -> broker.health.setServing(2));
  }

  private MetadataResponseData requestMetadata(String name) {
    return client.exchange(
        new MetadataRequestData()
            .setAllowAutoTopicCreation(false)
            .setTopics(List.of(new MetadataRequestTopic().setName(name))),
        12);
  }

  private List<Integer> listBrokerIds() {
    return requestMetadata("t").brokers().stream().map(MetadataResponseBroker::nodeId).toList();
  }

  private Errors getUnknownTopicError() {
    return Errors.forCode(requestMetadata("new").topics().find("new").errorCode());
  }

  private void reportTopics(int nodeId, int versionDelta, int digestDelta) {
    broker.runOnLoop(() ->
        broker.health.setBrokerReport(
            nodeId,
            report ->
                report
                    .setTopicsVersion(report.getTopicsVersion() + versionDelta)
                    .setTopicsDigest(report.getTopicsDigest() + digestDelta)));
  }

  @Test
  void staleBrokerDeniesNoTopicAndServesOnlyWithoutAFresherNeighbor() {
    reportTopics(2, 1, 1);

    assertThat(getUnknownTopicError()).isEqualTo(Errors.LEADER_NOT_AVAILABLE);
    assertThat(listBrokerIds()).containsExactly(2);

    broker.runOnLoop(() -> broker.health.setServing());
    assertThat(listBrokerIds()).containsExactly(1);
    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, true, NOT_ENOUGH_REPLICAS", "1, false, NONE", "0, true, NONE"})
  void quorumThatHasMissedADeletionAcknowledgesNothing(
      int deletedGroupCount, boolean isOtherReplicaStale, Errors expected) {
    broker.runOnLoop(() -> {
      broker.health.setServing();
      broker.health.setBrokerReport(11, report -> report.setLacksController(isOtherReplicaStale));
      broker.health.setBrokerReport(
          21,
          report ->
              report
                  .setTopicsVersion(report.getTopicsVersion() + 1)
                  .setTopicsDigest(report.getTopicsDigest() + 1)
                  .setDeletedGroupCount(report.getDeletedGroupCount() + deletedGroupCount));
    });

    assertThat(client.produceBatch("t", 0, createBatch(1)).errorCode()).isEqualTo(expected.code());
  }

  private boolean changesDigest(Consumer<MetadataDelta.Builder> change) {
    return broker.callOnLoop(() -> {
      broker.health.setBrokerReport(2, UnaryOperator.identity());
      BrokerReport previous = broker.health.findBrokerReport(1);
      broker.controller.applyChange(change::accept);
      broker.health.setBrokerReport(2, UnaryOperator.identity());
      BrokerReport current = broker.health.findBrokerReport(1);
      return current.getTopicsVersion() > previous.getTopicsVersion()
          && current.getTopicsDigest() != previous.getTopicsDigest();
    });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "acl/TOPIC/t/LITERAL/User%3Aa/*/WRITE/ALLOW",
        "quota/producer_byte_rate/a",
        "scram/a"
      })
  void digestCoversClientSettings(String key) {
    assertThat(changesDigest(delta -> delta.putSetting(key, "1"))).isTrue();
    assertThat(changesDigest(delta -> delta.putSetting(key, "2"))).isTrue();
    assertThat(changesDigest(delta -> delta.removeSetting(key))).isTrue();
  }

  @Test
  void digestCoversTopicSettingsButNotTheControllersOwn() {
    TopicConfig config = TopicConfig.parse(Map.of("max.message.bytes", "2000"));
    Topic changed = new Topic(topic.id(), topic.name(), topic.groupIds(), config);

    assertThat(changesDigest(delta -> delta.putTopic(changed))).isTrue();
    assertThat(changesDigest(delta -> delta.startBranch(7))).isFalse();
  }

  @Test
  void gatewayThatHasNotLearnedOfANewTopicRefusesNoBatch() {
    broker.runOnLoop(() -> {
      broker.controller.isBrokerBehind = true;
      broker.controller.createTopic(NewTopic.of("new", 1), false, _ -> {});
    });

    assertThat(client.produceBatch("new", 0, createBatch(1)).baseOffset()).isZero();
  }

  @Test
  void staleNeighborGetsNoPartition() {
    reportTopics(2, -1, 1);

    assertThat(getUnknownTopicError()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(listBrokerIds()).containsExactly(1);
  }

  @Test
  void olderVersionWithTheSameTopicsIsNotStale() {
    reportTopics(2, 1, 0);

    assertThat(getUnknownTopicError()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(listBrokerIds()).containsExactly(1, 2);
  }

  @Test
  void brokerThatReachesAControllerIsNotStale() {
    broker.runOnLoop(() -> broker.controller.syncState = new ReplicaSyncState(Map.of()));
    reportTopics(2, 1, 1);

    assertThat(getUnknownTopicError()).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
    assertThat(listBrokerIds()).containsExactly(1, 2);
  }

  @Test
  void neighborIsListedAtTheAddressThatItReports() {
    broker.runOnLoop(() ->
        broker.health.setBrokerReport(2, report -> report.setClientHost("moved").setClientPort(7)));

    assertThat(requestMetadata("t").brokers().find(2))
        .extracting(MetadataResponseBroker::host, MetadataResponseBroker::port)
        .containsExactly("moved", 7);
  }

  @ParameterizedTest
  @CsvSource({"COPYING, 3", "SWAPPING, 2", "CANCELLING, 2"})
  void regionIsOutOfSyncIfTheOfflineTargetOfAMoveMayBeItsVoter(Move.Phase phase, int isrSize) {
    broker.runOnLoop(() -> {
      var partition = broker.controller.getImage().getPartition(topic.getGroupId(0));
      var move = new Move(partition.findReplicaInRegion("a"), new ReplicaId(2, 2, "a", 1), phase);
      broker.controller.applyChange(delta -> delta.putPartition(partition.withMove(move)));
      broker.controller.syncState =
          new ReplicaSyncState(Map.of(1, Set.of(), 11, Set.of(), 21, Set.of()));
    });

    assertThat(requestMetadata("t").topics().find("t").partitions().getFirst().isrNodes())
        .hasSize(isrSize);
  }
}

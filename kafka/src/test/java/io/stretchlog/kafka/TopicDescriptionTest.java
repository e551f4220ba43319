package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.NewTopic;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What Metadata tells the libraries that use it to describe topics. */
class TopicDescriptionTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();

  private MetadataResponseTopic describeTopic(String name) {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestTopic().setName(name)))
            .setAllowAutoTopicCreation(false)
            .setIncludeTopicAuthorizedOperations(true);
    return client.<MetadataResponseData>exchange(request, 8).topics().find(name);
  }

  @Test
  void missingTopicHasAuthorizedOperations() {
    broker.createTopic("t", 1);
    int expected = describeTopic("t").topicAuthorizedOperations();

    assertThat(describeTopic("missing").topicAuthorizedOperations())
        .isEqualTo(expected)
        .isPositive();
  }

  @ParameterizedTest
  @CsvSource({"2.3.0-rdkafka-2.3.0, 1", "2.3.0-rdkafka-2.6.0, 1", "2.4.0-rdkafka-2.4.0, 3"})
  void pythonBindingThatNeedsEveryHostGetsOnlyListedReplicas(String version, int expectedCount) {
    broker.createTopic(new NewTopic("t", -1, -1, List.of(List.of(11, 1, 21)), Map.of()));
    client.identifyAs("confluent-kafka-python", version);

    var partition = describeTopic("t").partitions().getFirst();
    assertThat(partition.replicaNodes()).hasSize(expectedCount).startsWith(1);
    assertThat(partition.isrNodes()).isSubsetOf(partition.replicaNodes());
  }
}

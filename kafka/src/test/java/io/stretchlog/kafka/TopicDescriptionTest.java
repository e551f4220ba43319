package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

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
}

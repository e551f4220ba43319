package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.metadata.TopicConfigKey;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.DeleteTopicsRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Every advertised version of the data and topic APIs gives a successful, decodable response. */
class VersionsTest {
  @AutoClose private final TestBroker broker = new TestBroker();
  @AutoClose private final RawClient client = broker.connect();
  private final UUID id = broker.createTopic("t", 1).id();
  private final Uuid topicId = new Uuid(id.getMostSignificantBits(), id.getLeastSignificantBits());

  private List<Integer> listVersions(ApiKeys key) {
    ApiRegistry.Api api = broker.getServedApis().findApi(key);
    return IntStream.rangeClosed(api.minVersion(), api.maxVersion()).boxed().toList();
  }

  @Test
  void producesFetchesAndListsOffsets() {
    List<Integer> produceVersions = listVersions(ApiKeys.PRODUCE);
    for (int version : produceVersions) {
      var partition = new PartitionProduceData().setRecords(RawClient.createBatch(1));
      var request = new ProduceRequestData().setAcks((short) -1);
      request
          .topicData()
          .add(
              new TopicProduceData()
                  .setName("t")
                  .setTopicId(topicId)
                  .setPartitionData(List.of(partition)));
      client.sendRequest(request, version);
      assertThat(client.receiveProduceResult().baseOffset())
          .isEqualTo(produceVersions.indexOf(version));
    }
    for (int version : listVersions(ApiKeys.FETCH)) {
      var topic =
          new FetchTopic()
              .setTopic("t")
              .setTopicId(topicId)
              .setPartitions(List.of(new FetchPartition().setPartitionMaxBytes(1 << 20)));
      FetchResponseData response =
          client.exchange(new FetchRequestData().setTopics(List.of(topic)), version);
      assertThat(
              FetchResponse.recordsOrFail(response.responses().getFirst().partitions().getFirst())
                  .records())
          .hasSameSizeAs(produceVersions);
    }
    for (int version : listVersions(ApiKeys.LIST_OFFSETS)) {
      var topic =
          new ListOffsetsTopic()
              .setName("t")
              .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(-1)));
      ListOffsetsResponseData response =
          client.exchange(new ListOffsetsRequestData().setTopics(List.of(topic)), version);
      assertThat(response.topics().getFirst().partitions().getFirst().offset())
          .isEqualTo(produceVersions.size());
    }
  }

  @Test
  void createsDescribesAndDeletesTopics() {
    for (int version : listVersions(ApiKeys.CREATE_TOPICS)) {
      var request = new CreateTopicsRequestData();
      request.topics().add(new CreatableTopic().setName("v" + (version - 1)).setNumPartitions(1));
      assertThat(client.<CreateTopicsResponseData>exchange(request, version).topics())
          .singleElement()
          .matches(result -> result.errorCode() == 0);
    }
    for (int version : listVersions(ApiKeys.DESCRIBE_CONFIGS)) {
      var resource =
          new DescribeConfigsResource()
              .setResourceType(ConfigResource.Type.TOPIC.id())
              .setResourceName("t");
      DescribeConfigsResponseData response =
          client.exchange(
              new DescribeConfigsRequestData().setResources(List.of(resource)), version);
      assertThat(response.results().getFirst().configs()).hasSize(TopicConfigKey.values().length);
    }
    for (int version : listVersions(ApiKeys.DELETE_TOPICS)) {
      var request =
          new DeleteTopicsRequest.Builder(
                  new DeleteTopicsRequestData().setTopicNames(List.of("v" + version)))
              .build((short) version);
      assertThat(client.<DeleteTopicsResponseData>exchange(request.data(), version).responses())
          .singleElement()
          .matches(result -> result.errorCode() == 0);
    }
    assertThat(broker.callOnLoop(broker.controller::getImage).getTopics()).hasSize(1);
  }
}

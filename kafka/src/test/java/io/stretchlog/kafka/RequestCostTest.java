package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Tuning;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.CreateTopicsResponseData;
import org.apache.kafka.common.message.DeleteTopicsRequestData;
import org.apache.kafka.common.message.DeleteTopicsRequestData.DeleteTopicState;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData.DescribeConfigsResource;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsRequestData;
import org.apache.kafka.common.message.DescribeUserScramCredentialsResponseData;
import org.apache.kafka.common.message.ElectLeadersRequestData;
import org.apache.kafka.common.message.ElectLeadersResponseData;
import org.apache.kafka.common.message.IncrementalAlterConfigsRequestData;
import org.apache.kafka.common.message.IncrementalAlterConfigsResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestPartition;
import org.apache.kafka.common.message.OffsetDeleteRequestData.OffsetDeleteRequestTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.types.BoundField;
import org.apache.kafka.common.protocol.types.Schema;
import org.apache.kafka.common.protocol.types.Struct;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The time and memory that one request can cost. The requests are built from their schemas, because
 * Kafka's message classes would be as slow in the test as in the broker.
 */
class RequestCostTest {
  private static final int KEY_COUNT = 1 << 14;

  /** Returns distinct names that have one hash code. */
  private static String createCollidingName(int index) {
    return Integer.toBinaryString(KEY_COUNT + index).replace("0", "Aa").replace("1", "BB");
  }

  /** Returns ascending names that end in a base-36 counter. */
  private static String createSimilarName(int index) {
    return "events-" + Integer.toString(36 * 36 + index, 36);
  }

  /** Returns the struct at {@code path}, with one element per array on the way, and defaults. */
  private static Struct createStruct(Schema schema, List<String> path, IntFunction<Object> keys) {
    Struct struct = new Struct(schema);
    for (BoundField field : schema.fields()) {
      struct.set(field, SchemaRequests.createDefaultValue(field.def.type));
    }
    if (path.isEmpty()) {
      return struct;
    }
    var elementType = schema.get(path.getFirst()).def.type.arrayElementType().orElseThrow();
    Object[] elements = new Object[path.size() > 2 ? 1 : KEY_COUNT];
    Arrays.setAll(
        elements,
        index ->
            switch (elementType instanceof Schema ? path.size() : 1) {
              case 1 -> keys.apply(index);
              case 2 ->
                  createStruct((Schema) elementType, List.of(), keys)
                      .set(path.getLast(), keys.apply(index));
              default -> createStruct((Schema) elementType, path.subList(1, path.size()), keys);
            });
    return struct.set(path.getFirst(), elements);
  }

  private static void sendStruct(RawClient client, ApiKeys api, int version, Struct body) {
    client.sendFrame(SchemaRequests.serializeRequest(api, version, body));
  }

  private static Struct receiveStruct(RawClient client, ApiKeys api, int version) {
    ByteBuffer bytes = ByteBuffer.wrap(client.receiveFrame());
    ResponseHeader.parse(bytes, api.responseHeaderVersion((short) version));
    return api.messageType.responseSchemas()[version].read(bytes);
  }

  private static void assertServes(TestBroker broker) throws Exception {
    try (var client = broker.connect()) {
      assertThat(client.<MetadataResponseData>exchange(new MetadataRequestData(), 12).clusterId())
          .isEqualTo("test");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PRODUCE, 8, topic_data name",
    "PRODUCE, 12, topic_data name",
    "CREATE_TOPICS, 4, topics name",
    "CREATE_TOPICS, 7, topics configs name",
    "CREATE_TOPICS, 7, topics assignments partition_index",
    "CREATE_PARTITIONS, 3, topics name",
    "DELETE_RECORDS, 2, topics name",
    "DELETE_RECORDS, 2, topics partitions partition_index",
    "ALTER_CONFIGS, 2, resources resource_name",
    "ALTER_CONFIGS, 2, resources configs name",
    "INCREMENTAL_ALTER_CONFIGS, 1, resources resource_name",
    "INCREMENTAL_ALTER_CONFIGS, 1, resources configs name",
    "ELECT_LEADERS, 2, topic_partitions topic",
    "DESCRIBE_LOG_DIRS, 4, topics topic",
    "DESCRIBE_PRODUCERS, 0, topics name",
    "ADD_PARTITIONS_TO_TXN, 3, v3_and_below_topics name",
    "ADD_PARTITIONS_TO_TXN, 3, v3_and_below_topics partitions index"
  })
  void collidingKeysCloseOnlyTheirConnection(ApiKeys api, int version, String path)
      throws Exception {
    // The indexes differ, but share a slot of a parsed table and of a response's table.
    IntFunction<Object> keys =
        path.endsWith("index")
            ? index -> index % 250 * 2001 * 3071
            : RequestCostTest::createCollidingName;
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      if (api == ApiKeys.ADD_PARTITIONS_TO_TXN) {
        broker.runOnLoop(() ->
            broker
                .service
                .getRegistry()
                .register(api, request -> request.respondWithError(Errors.NOT_COORDINATOR)));
      }
      Schema schema = api.messageType.requestSchemas()[version];
      sendStruct(client, api, version, createStruct(schema, List.of(path.split(" ")), keys));
      assertThat(client.isClosedByBroker()).isTrue();
      assertServes(broker);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "CREATE_TOPICS, 4, topics, name, topics",
    "CREATE_TOPICS, 7, topics, name, topics",
    "CREATE_PARTITIONS, 3, topics, name, results",
    "ALTER_CONFIGS, 2, resources, resource_name, responses",
    "INCREMENTAL_ALTER_CONFIGS, 1, resources, resource_name, responses",
    "ELECT_LEADERS, 2, topic_partitions, topic, replica_election_results",
    "DESCRIBE_PRODUCERS, 0, topics, name, topics"
  })
  void similarNamesAreAnswered(ApiKeys api, int version, String array, String key, String results)
      throws Exception {
    Schema schema = api.messageType.requestSchemas()[version];
    Struct request = createStruct(schema, List.of(array, key), RequestCostTest::createSimilarName);
    if (request.hasField("validate_only")) {
      request.set("validate_only", true);
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      sendStruct(client, api, version, request);

      assertThat(
              Stream.of(receiveStruct(client, api, version).getArray(results))
                  .map(result -> ((Struct) result).getString(key))
                  .sorted())
          .containsExactlyElementsOf(
              IntStream.range(0, KEY_COUNT).mapToObj(RequestCostTest::createSimilarName).toList());
    }
  }

  @Test
  void logDirectoriesOfSimilarNamesAreDescribed() throws Exception {
    ApiKeys api = ApiKeys.DESCRIBE_LOG_DIRS;
    Struct request =
        createStruct(
            api.messageType.requestSchemas()[4],
            List.of("topics", "topic"),
            RequestCostTest::createSimilarName);
    ((Struct) request.getArray("topics")[5_000]).set("partitions", new Object[] {0});
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.createTopic(createSimilarName(5_000), 1);
      broker.createTopic("other", 1);
      sendStruct(client, api, 4, request);

      Struct directory = (Struct) receiveStruct(client, api, 4).getArray("results")[0];
      assertThat(directory.getArray("topics"))
          .extracting(topic -> ((Struct) topic).getString("name"))
          .containsExactly(createSimilarName(5_000));
    }
  }

  @ParameterizedTest
  @CsvSource({"METADATA, 12", "DESCRIBE_TOPIC_PARTITIONS, 0"})
  void descriptionOfCollidingNamesIsAnswered(ApiKeys api, int version) throws Exception {
    Schema schema = api.messageType.requestSchemas()[version];
    Struct request =
        createStruct(schema, List.of("topics", "name"), RequestCostTest::createCollidingName);
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      sendStruct(client, api, version, request);
      assertThat(receiveStruct(client, api, version).getArray("topics")).hasSize(KEY_COUNT);
    }
  }

  @ParameterizedTest
  @CsvSource({"3, false", "300, true"})
  void partitionsOfARepeatedTopicCountAsOneTable(int repetitionCount, boolean isRefused)
      throws Exception {
    var request = new OffsetDeleteRequestData();
    for (int index = 0; index < repetitionCount; index++) {
      request
          .topics()
          .add(
              new OffsetDeleteRequestTopic()
                  .setName("t")
                  .setPartitions(Collections.nCopies(16, new OffsetDeleteRequestPartition())));
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.runOnLoop(() ->
          broker
              .service
              .getRegistry()
              .register(
                  ApiKeys.OFFSET_DELETE, each -> each.respondWithError(Errors.NOT_COORDINATOR)));
      client.sendRequest(request, 0);

      assertThat(client.isClosedByBroker()).isEqualTo(isRefused);
    }
  }

  @Test
  void collidingPartitionsOfListOffsetsCloseOnlyTheirConnection() throws Exception {
    var request = new ListOffsetsRequestData();
    for (int index = 0; index < KEY_COUNT; index++) {
      request
          .topics()
          .add(
              new ListOffsetsTopic()
                  .setName(createCollidingName(index))
                  .setPartitions(List.of(new ListOffsetsPartition())));
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      client.sendRequest(request, 7);
      assertThat(client.isClosedByBroker()).isTrue();
      assertServes(broker);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 12, 13})
  void produceToThousandsOfTopicsIsAnswered(int version) throws Exception {
    var request = new ProduceRequestData().setAcks((short) -1);
    for (int index = 0; index < 5_000; index++) {
      var topic =
          version < 13
              ? new TopicProduceData().setName("scans-" + index)
              : new TopicProduceData().setTopicId(Uuid.randomUuid());
      var partition =
          new PartitionProduceData().setRecords(index == 0 ? null : RawClient.createBatch(1));
      request.topicData().add(topic.setPartitionData(List.of(partition)));
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      assertThat(client.<ProduceResponseData>exchange(request, version).responses()).hasSize(5_000);
    }
  }

  @Test
  void creationOfTopicsWithConsecutiveNamesIsAnswered() throws Exception {
    var request = new CreateTopicsRequestData().setValidateOnly(true).setTimeoutMs(60_000);
    for (int index = 0; index < 10_000; index++) {
      request.topics().add(new CreatableTopic().setName("group-%04x".formatted(index)));
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      assertThat(client.<CreateTopicsResponseData>exchange(request, 4).topics()).hasSize(10_000);
    }
  }

  @Test
  void deletionOfRecordsInFifteenThousandPartitionsIsAnswered() throws Exception {
    Schema schema = ApiKeys.DELETE_RECORDS.messageType.requestSchemas()[2];
    Struct request =
        createStruct(schema, List.of("topics", "partitions", "partition_index"), index -> index);
    Struct topic = (Struct) request.getArray("topics")[0];
    topic.set("partitions", Arrays.copyOf(topic.getArray("partitions"), 15_000));
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      sendStruct(client, ApiKeys.DELETE_RECORDS, 2, request);
      Struct result =
          (Struct) receiveStruct(client, ApiKeys.DELETE_RECORDS, 2).getArray("topics")[0];
      assertThat(result.getArray("partitions")).hasSize(15_000);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletionOfManyUnknownTopicIdsIsAnswered(boolean failsRefresh) throws Exception {
    var request =
        new DeleteTopicsRequestData()
            .setTopics(
                Stream.generate(() -> new DeleteTopicState().setTopicId(Uuid.randomUuid()))
                    .limit(KEY_COUNT)
                    .toList());
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.runOnLoop(() -> broker.controller.failsRefresh = failsRefresh);
      client.sendRequest(request, 6);
      Errors expected = failsRefresh ? Errors.REQUEST_TIMED_OUT : Errors.UNKNOWN_TOPIC_ID;
      assertThat(receiveStruct(client, ApiKeys.DELETE_TOPICS, 6).getArray("responses"))
          .hasSize(KEY_COUNT)
          .allMatch(result -> ((Struct) result).getShort("error_code") == expected.code());
    }
  }

  @Test
  void requestsWithLargeAnswersPerEntryAreRefusedPastTheirLimits() throws Exception {
    var creation = new CreateTopicsRequestData().setValidateOnly(true);
    var description = new DescribeConfigsRequestData();
    for (int index = 0; index < 10_002; index++) {
      creation.topics().add(new CreatableTopic().setName(Uuid.randomUuid().toString()));
      description
          .resources()
          .add(
              new DescribeConfigsResource()
                  .setResourceType(ConfigResource.Type.BROKER.id())
                  .setResourceName(Integer.toString(index)));
    }
    var election = new ElectLeadersRequestData();
    election
        .topicPartitions()
        .add(
            new ElectLeadersRequestData.TopicPartitions()
                .setTopic("t")
                .setPartitions(IntStream.rangeClosed(0, 100_000).boxed().toList()));
    short expected = Errors.INVALID_REQUEST.code();
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      assertThat(client.<CreateTopicsResponseData>exchange(creation, 7).topics())
          .hasSize(10_002)
          .allMatch(result -> result.errorCode() == expected);
      assertThat(client.<DescribeConfigsResponseData>exchange(description, 4).results())
          .hasSize(10_002)
          .allMatch(result -> result.errorCode() == expected);
      assertThat(client.<ElectLeadersResponseData>exchange(election, 2).errorCode())
          .isEqualTo(expected);
    }
  }

  @Test
  void refusedDescriptionOfAllUsersIsAnswered() throws Exception {
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      broker.runOnLoop(() -> broker.controller.failsRefresh = true);
      var request = new DescribeUserScramCredentialsRequestData().setUsers(null);

      assertThat(client.<DescribeUserScramCredentialsResponseData>exchange(request, 0).errorCode())
          .isEqualTo(Errors.REQUEST_TIMED_OUT.code());
    }
  }

  @Test
  void requestWithTooManyNamesClosesOnlyItsConnection() throws Exception {
    var topic = new MetadataRequestTopic().setName("t");
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      client.exchange(new MetadataRequestData().setTopics(Collections.nCopies(100_000, topic)), 1);
      client.sendRequest(
          new MetadataRequestData().setTopics(Collections.nCopies(100_001, topic)), 1);

      assertThat(client.isClosedByBroker()).isTrue();
      assertServes(broker);
    }
  }

  /** MirrorMaker sends every setting of all topics in one request. */
  @Test
  void settingsOfThousandsOfTopicsAreAnswered() throws Exception {
    var request = new IncrementalAlterConfigsRequestData();
    for (int topicIndex = 0; topicIndex < 2_000; topicIndex++) {
      var resource =
          new IncrementalAlterConfigsRequestData.AlterConfigsResource()
              .setResourceType(ConfigResource.Type.TOPIC.id())
              .setResourceName("scans-" + topicIndex);
      for (int index = 0; index < 30; index++) {
        resource
            .configs()
            .add(
                new IncrementalAlterConfigsRequestData.AlterableConfig()
                    .setName("setting-" + index)
                    .setValue("1"));
      }
      request.resources().add(resource);
    }
    try (var broker = new TestBroker();
        var client = broker.connect()) {
      assertThat(client.<IncrementalAlterConfigsResponseData>exchange(request, 1).responses())
          .hasSize(2_000);
    }
  }

  @Test
  void waitingRequestsAreChargedForTheirObjects() throws Exception {
    ApiMessage metadata =
        new MetadataRequestData()
            .setTopics(Collections.nCopies(8_000, new MetadataRequestTopic().setName("")));
    try (var broker = new TestBroker(Tuning.DEFAULTS);
        var client = broker.connect()) {
      broker.createTopic("t", 1);
      broker.runOnLoop(() -> broker.partitions.holdsAppends = true);
      client.sendBatch("t", 0, RawClient.createBatch(1));
      client.sendRequest(metadata, 1);
      broker.waitUntil(() -> broker.service.getStats().listener().requestCount() == 2);
      assertThat(broker.callOnLoop(broker.service::getStats).listener().requestBufferBytes())
          .isGreaterThan(8_000 * 40);
      broker.runOnLoop(
          () -> broker.partitions.heldAppends.forEach(broker.partitions::commitAppend));
      broker.waitUntil(() -> broker.service.getStats().listener().requestBufferBytes() == 0);
    }
  }
}

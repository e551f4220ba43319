package io.stretchlog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.ReplicaSyncState;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.CreateTopicsResult;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.PartitionReassignment;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.BrokerNotAvailableException;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.quota.ClientQuotaFilter;
import org.apache.kafka.common.quota.ClientQuotaFilterComponent;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The admin APIs, through the stock admin client. */
class AdminTest {
  private static final TopicPartition PARTITION = new TopicPartition("t", 0);
  private static final ConfigResource RESOURCE = new ConfigResource(ConfigResource.Type.TOPIC, "t");

  @AutoClose private final TestBroker broker = new TestBroker();
  private final Admin admin = broker.createAdmin(Map.of());

  @AfterEach
  void closeAdmin() {
    admin.close();
  }

  private TopicDescription describeTopic(String name) throws Exception {
    return admin.describeTopics(List.of(name)).allTopicNames().get().get(name);
  }

  private void alterSetting(String name, String value, AlterConfigOp.OpType operation)
      throws Exception {
    admin
        .incrementalAlterConfigs(
            Map.of(RESOURCE, List.of(new AlterConfigOp(new ConfigEntry(name, value), operation))))
        .all()
        .get();
  }

  private ConfigEntry describeSetting(String name) throws Exception {
    return admin.describeConfigs(List.of(RESOURCE)).all().get().get(RESOURCE).get(name);
  }

  @Test
  void createsGrowsAndDeletesATopic() throws Exception {
    NewTopic topic = new NewTopic("t", 2, (short) 3).configs(Map.of("retention.ms", "1000"));
    admin.createTopics(List.of(topic), new CreateTopicsOptions().validateOnly(true)).all().get();
    assertThat(admin.listTopics().names().get()).isEmpty();

    CreateTopicsResult created = admin.createTopics(List.of(topic));
    assertThat(created.config("t").get().get("retention.ms").value()).isEqualTo("1000");
    assertThat(describeTopic("t").topicId()).isEqualTo(created.topicId("t").get());
    assertThatThrownBy(() -> admin.createTopics(List.of(topic)).all().get())
        .hasCauseInstanceOf(TopicExistsException.class);

    admin.createPartitions(Map.of("t", NewPartitions.increaseTo(5))).all().get();
    assertThat(describeTopic("t").partitions()).hasSize(5);

    admin.deleteTopics(TopicCollection.ofTopicIds(List.of(created.topicId("t").get()))).all().get();
    assertThatThrownBy(() -> admin.deleteTopics(List.of("t")).all().get())
        .hasCauseInstanceOf(UnknownTopicOrPartitionException.class);
  }

  @Test
  void validatedTopicIsDescribedWithTheClustersDefaults() throws Exception {
    broker.runOnLoop(() ->
        broker.controller.applyChange(delta ->
            LiveSettings.changeValue(
                broker.controller.getImage(), delta, null, "topic.retention.ms", "3600000")));

    CreateTopicsResult result =
        admin.createTopics(
            List.of(new NewTopic("t", Optional.empty(), Optional.empty())),
            new CreateTopicsOptions().validateOnly(true));

    assertThat(result.numPartitions("t").get()).isEqualTo(3);
    assertThat(result.config("t").get().get("retention.ms").value()).isEqualTo("3600000");
  }

  @Test
  void describesTopicsAcrossPages() throws Exception {
    broker.createTopic("a", 2_000);
    broker.createTopic("b", 4_500);
    broker.createTopic("c", 1);
    Map<String, TopicDescription> topics =
        admin.describeTopics(List.of("a", "b", "c")).allTopicNames().get();
    assertThat(topics.get("a").partitions()).hasSize(2_000);
    assertThat(topics.get("b").partitions())
        .extracting(TopicPartitionInfo::partition)
        .isEqualTo(IntStream.range(0, 4_500).boxed().toList());
    assertThat(topics.get("c").partitions()).hasSize(1);
  }

  @Test
  void altersHonouredSettingsAndRefusesOthers() throws Exception {
    broker.createTopic("t", 1);
    alterSetting("max.message.bytes", "100", AlterConfigOp.OpType.SET);
    assertThat(describeSetting("max.message.bytes").source())
        .isEqualTo(ConfigEntry.ConfigSource.DYNAMIC_TOPIC_CONFIG);
    try (var client = broker.connect()) {
      assertThat(client.produceBatch("t", 0, RawClient.createBatch(100)).errorCode())
          .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
    }
    alterSetting("max.message.bytes", null, AlterConfigOp.OpType.DELETE);
    assertThat(describeSetting("max.message.bytes").isDefault()).isTrue();
    assertThatThrownBy(
            () -> alterSetting("unclean.leader.election.enable", "true", AlterConfigOp.OpType.SET))
        .hasCauseInstanceOf(InvalidConfigurationException.class)
        .hasMessageContaining("unclean.leader.election.enable");
  }

  @Test
  void everyDescribedSettingCanBeSetExplicitly() throws Exception {
    broker.createTopic("t", 1);
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, "t");
    var settings = admin.describeConfigs(List.of(resource)).all().get().get(resource).entries();

    // The number of public topic settings in Kafka 4.4.
    assertThat(settings)
        .filteredOn(setting -> !setting.name().startsWith("stretchlog."))
        .hasSize(37);
    for (var setting : settings) {
      alterSetting(setting.name(), setting.value(), AlterConfigOp.OpType.SET);
      assertThat(describeSetting(setting.name()).value()).isEqualTo(setting.value());
      assertThat(describeSetting(setting.name()).isDefault()).isFalse();
    }
  }

  @Test
  void listsOffsetsAndDeletesRecords() throws Exception {
    broker.createTopic("t", 1);
    try (var client = broker.connect()) {
      for (int i = 0; i < 3; i++) {
        client.produceBatch("t", 0, RawClient.createBatch(1));
      }
    }
    assertThat(
            admin
                .deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(2)))
                .lowWatermarks()
                .get(PARTITION)
                .get()
                .lowWatermark())
        .isEqualTo(2);
    assertThat(listOffset(OffsetSpec.earliest()).offset()).isEqualTo(2);
    assertThat(listOffset(OffsetSpec.earliestLocal()).offset()).isEqualTo(2);
    assertThat(listOffset(OffsetSpec.latest()).offset()).isEqualTo(3);
    assertThat(listOffset(OffsetSpec.latestTiered()).offset()).isEqualTo(-1);
  }

  private ListOffsetsResultInfo listOffset(OffsetSpec spec) throws Exception {
    return admin.listOffsets(Map.of(PARTITION, spec)).all().get().get(PARTITION);
  }

  @Test
  void startsListsAndCancelsAReassignment() throws Exception {
    broker.createTopic("t", 1);
    admin
        .alterPartitionReassignments(
            Map.of(PARTITION, Optional.of(new NewPartitionReassignment(List.of(2, 11, 21)))))
        .all()
        .get();
    PartitionReassignment reassignment =
        admin.listPartitionReassignments().reassignments().get().get(PARTITION);
    assertThat(reassignment.addingReplicas()).containsExactly(2);
    assertThat(reassignment.removingReplicas()).containsExactly(1);
    admin.alterPartitionReassignments(Map.of(PARTITION, Optional.empty())).all().get();
    assertThat(admin.listPartitionReassignments().reassignments().get()).isEmpty();
  }

  @Test
  void describesLocalReplicaSizes() throws Exception {
    Topic topic = broker.createTopic("t", 2);
    broker.runOnLoop(() -> broker.partitions.remoteGroupIds.add(topic.getGroupId(1)));
    try (var client = broker.connect()) {
      client.produceBatch("t", 0, RawClient.createBatch(100));
    }
    var replicas =
        admin.describeLogDirs(List.of(1)).allDescriptions().get().get(1).get("1").replicaInfos();
    assertThat(replicas).containsOnlyKeys(PARTITION);
    assertThat(replicas.get(PARTITION).size()).isEqualTo(RawClient.createBatch(100).sizeInBytes());
  }

  @Test
  void describesTheConfiguredQuotasAsDefaults() throws Exception {
    assertThat(admin.describeClientQuotas(ClientQuotaFilter.all()).entities().get()).isEmpty();
    try (var limited =
            new TestBroker(Tuning.DEFAULTS.with(Settings.KAFKA_FETCH_QUOTA_BYTES_PER_SECOND, 5L));
        Admin limitedAdmin = limited.createAdmin(Map.of())) {
      var filter =
          ClientQuotaFilter.contains(
              List.of(ClientQuotaFilterComponent.ofDefaultEntity(ClientQuotaEntity.USER)));
      assertThat(limitedAdmin.describeClientQuotas(filter).entities().get().values())
          .containsExactly(Map.of("consumer_byte_rate", 5.0));
    }
  }

  @Test
  void answersForTheConfigurationOfARemoteBroker() throws Exception {
    var remote = new ConfigResource(ConfigResource.Type.BROKER, "11");
    assertThat(
            admin
                .describeConfigs(List.of(remote))
                .all()
                .get()
                .get(remote)
                .get("default.replication.factor")
                .value())
        .isEqualTo("3");
    var change =
        new AlterConfigOp(new ConfigEntry("max.connections", "1"), AlterConfigOp.OpType.SET);
    assertThatThrownBy(
            () -> admin.incrementalAlterConfigs(Map.of(remote, List.of(change))).all().get())
        .hasMessageContaining("configuration file");
  }

  /** Kafka's tools take a broker that DescribeCluster omits for nonexistent. */
  @ParameterizedTest
  @ValueSource(strings = {"adminclient-0", "log-dirs-tool", "inventory"})
  void describesTheBrokersOfAllRegionsAndOnlyTheLocalDisks(String clientId) throws Exception {
    broker.createTopic("t", 1);
    broker.runOnLoop(() -> broker.health.setServing(11));
    try (Admin tool = broker.createAdmin(Map.of("client.id", clientId))) {
      assertThat(tool.describeCluster().nodes().get())
          .extracting(node -> node.id() + node.rack())
          .containsExactlyInAnyOrder("1a", "11b");
      var directories = tool.describeLogDirs(List.of(1, 11)).allDescriptions().get();
      assertThat(directories.get(1).get("1").replicaInfos()).containsOnlyKeys(PARTITION);
      assertThat(directories.get(11).values())
          .singleElement()
          .matches(directory -> directory.replicaInfos().isEmpty())
          .matches(directory -> directory.error() instanceof BrokerNotAvailableException);
    }
  }

  @Test
  void aReassignmentInTheOrderOfMetadataKeepsThePreferredRaftLeader() throws Exception {
    admin.createTopics(List.of(new NewTopic("t", Map.of(0, List.of(11, 1, 21))))).all().get();
    var description = describeTopic("t").partitions().getFirst();
    assertThat(description.replicas().getFirst()).isEqualTo(description.leader());
    var target = Optional.of(new NewPartitionReassignment(List.of(2, 11, 21)));
    admin.alterPartitionReassignments(Map.of(PARTITION, target)).all().get();
    assertThat(admin.listPartitionReassignments().reassignments().get().get(PARTITION).replicas())
        .containsExactly(11, 1, 21, 2);
  }

  @Test
  void refusesUncleanElections() throws Exception {
    broker.createTopic("t", 1);
    assertThat(admin.electLeaders(ElectionType.PREFERRED, null).partitions().get()).isEmpty();
    assertThatThrownBy(
            () -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(PARTITION)).all().get())
        .hasCauseInstanceOf(InvalidRequestException.class);
  }

  @Test
  void describesTheClusterAndRefusesAclsWithoutAuthentication() throws Exception {
    assertThat(admin.describeCluster().clusterId().get()).isEqualTo("test");
    assertThat(admin.describeCluster().controller().get().rack()).isEqualTo("a");
    assertThatThrownBy(() -> admin.describeAcls(AclBindingFilter.ANY).values().get())
        .hasCauseInstanceOf(SecurityDisabledException.class);
  }

  @Test
  void aBrokerThatIsBehindDecidesFromCurrentMetadata() throws Exception {
    broker.runOnLoop(() -> broker.controller.isBrokerBehind = true);
    broker.createTopic("t", 1);
    alterSetting("retention.ms", "1000", AlterConfigOp.OpType.SET);

    setOnController("cleanup.policy", "compact");
    assertThatThrownBy(() ->
            admin.deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(0))).all().get())
        .hasCauseInstanceOf(PolicyViolationException.class);

    setOnController("cleanup.policy", "delete");
    alterSetting("cleanup.policy", "delete", AlterConfigOp.OpType.APPEND);
    assertThat(describeSetting("cleanup.policy").value()).isEqualTo("delete");

    setOnController("retention.ms", "2000");
    assertThat(describeSetting("retention.ms").value()).isEqualTo("2000");

    broker.createTopic("unseen", 1);
    admin.deleteTopics(List.of("unseen")).all().get();
  }

  @Test
  void describesSettingsWithoutAController() throws Exception {
    broker.createTopic("t", Map.of("retention.ms", "1000"));
    broker.runOnLoop(() -> broker.controller.failsRefresh = true);

    assertThat(describeSetting("retention.ms").value()).isEqualTo("1000");
  }

  @Test
  void aListOperationDoesNotUndoAConcurrentChange() throws Exception {
    broker.createTopic("t", 1);
    Map<String, String> appended = Map.of("cleanup.policy", "compact,delete");
    broker.runOnLoop(() ->
        broker.controller.concurrentChange =
            () ->
                broker.controller.alterTopicConfig(
                    "t", appended, List.of(), Map.of(), false, false, _ -> {}));
    var subtraction =
        new AlterConfigOp(
            new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SUBTRACT);
    admin
        .incrementalAlterConfigs(
            Map.of(new ConfigResource(ConfigResource.Type.TOPIC, "t"), List.of(subtraction)))
        .all()
        .get();
    assertThat(describeSetting("cleanup.policy").value()).isEqualTo("compact");
  }

  private void setOnController(String name, String value) {
    broker.runOnLoop(() ->
        broker.controller.alterTopicConfig(
            "t", Map.of(name, value), List.of(), Map.of(), false, false, _ -> {}));
  }

  @Test
  void theIsrOfAnotherBrokersPartitionIsTheControllers() throws Exception {
    admin.createTopics(List.of(new NewTopic("t", Map.of(0, List.of(2, 11, 21))))).all().get();
    assertThat(describeTopic("t").partitions().getFirst().isr())
        .extracting(Node::id)
        .contains(11, 21);

    broker.runOnLoop(() -> {
      long groupId = broker.controller.getImage().findTopic("t").getGroupId(0);
      broker.controller.syncState =
          new ReplicaSyncState(Map.of(1, Set.of(), 2, Set.of(), 11, Set.of(groupId)));
    });

    assertThat(describeTopic("t").partitions().getFirst().isr())
        .extracting(Node::id)
        .containsExactly(2);
  }
}

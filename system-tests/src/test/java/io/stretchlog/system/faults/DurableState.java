package io.stretchlog.system.faults;

import static io.stretchlog.system.faults.RecordedClients.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.system.compatibility.WireClient;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** One instance of each kind of state that clients store in a cluster. */
final class DurableState {
  private static final TopicPartition PLAIN = new TopicPartition("plain", 0);
  private static final TopicPartition COMPACTED = new TopicPartition("compacted", 0);
  private static final TopicPartition TRANSACTIONAL = new TopicPartition("transactional", 0);
  private static final String GROUP_ID = "idle-group";
  private static final String PASSWORD = "test-password";
  private static final String IDEMPOTENT_PRODUCE =
      """
      {"acks": -1, "timeoutMs": 30000, "topicData": [{"name": "idempotent", "partitionData":
        [{"index": 0, "records": {"producer": 7, "sequence": %d, "time": %d}}]}]}
      """;

  private record Entry(long offset, long timestamp, String key, String value) {}

  private final LocalCluster cluster;
  private final long startMillis = System.currentTimeMillis();
  private final List<Entry> plainEntries = new ArrayList<>();
  private final Map<String, Entry> latestEntriesByKey = new HashMap<>();
  private final List<Entry> committedEntries = new ArrayList<>();
  private boolean hasTransactions;
  private OffsetAndMetadata committedOffset;
  private int sequence = -1;

  DurableState(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Writes the first state, and waits until every region has compacted its part.
   *
   * @param compactionSettings what the cluster's release needs to compact its newest records
   */
  void createState(Map<String, String> compactionSettings) throws Throwable {
    callAsUser(
        "root",
        admin -> {
          var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
          admin
              .alterUserScramCredentials(
                  List.of(new UserScramCredentialUpsertion("alice", credential, PASSWORD)))
              .all()
              .get();
          var topic = new ResourcePattern(ResourceType.TOPIC, PLAIN.topic(), PatternType.LITERAL);
          var grant =
              new AccessControlEntry("User:alice", "*", AclOperation.READ, AclPermissionType.ALLOW);
          admin.createAcls(List.of(new AclBinding(topic, grant))).all().get();
        });
    cluster.createTopic(PLAIN.topic(), 1, Map.of("message.timestamp.type", "LogAppendTime"));
    Map<String, String> settings = new HashMap<>(compactionSettings);
    settings.putAll(Map.of("cleanup.policy", "compact", "min.cleanable.dirty.ratio", "0"));
    cluster.createTopic(COMPACTED.topic(), 1, settings);
    cluster.createTopic("idempotent", 1, Map.of());
    extendState("a");
    for (String region : LocalCluster.REGIONS) {
      await("compaction in region " + region)
          .atMost(TIMEOUT)
          .until(() -> readEntries(region, COMPACTED).size() == latestEntriesByKey.size());
    }
  }

  /** Adds committed and aborted transactions to the state, now and at each extension. */
  void startTransactions() throws Exception {
    cluster.createTopic(TRANSACTIONAL.topic(), 1, Map.of());
    hasTransactions = true;
    runTransactions("a");
  }

  private void runTransactions(String region) throws Exception {
    Map<String, Object> config = createConfig(region);
    config.put("transactional.id", "durable-state");
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      sendRecord(producer, TRANSACTIONAL, "aborted", "step " + sequence);
      producer.abortTransaction();
      producer.beginTransaction();
      committedEntries.add(sendRecord(producer, TRANSACTIONAL, "committed", "step " + sequence));
      producer.commitTransaction();
    }
  }

  /** Appends, overwrites and deletes records through {@code region}, and commits an offset. */
  void extendState(String region) throws Exception {
    sequence++;
    checkIdempotentProduce(region);
    if (hasTransactions) {
      runTransactions(region);
    }
    try (var producer =
            new KafkaProducer<>(
                createConfig(region), new StringSerializer(), new StringSerializer());
        Admin admin = Admin.create(createConfig(region))) {
      for (int index = 0; index < 6; index++) {
        String key = "key-" + (sequence + index % 3);
        plainEntries.add(sendRecord(producer, PLAIN, key, "value-" + index));
        latestEntriesByKey.put(
            key, sendRecord(producer, COMPACTED, key, index == 4 ? null : "value-" + index));
      }
      plainEntries.removeFirst();
      admin
          .deleteRecords(
              Map.of(PLAIN, RecordsToDelete.beforeOffset(plainEntries.getFirst().offset())))
          .all()
          .get();
      committedOffset = new OffsetAndMetadata(plainEntries.getLast().offset(), "step " + sequence);
      admin.alterConsumerGroupOffsets(GROUP_ID, Map.of(PLAIN, committedOffset)).all().get();
    }
  }

  /** Checks the records, the producer's state and the group's offset through every region. */
  void verifyData() throws Exception {
    for (String region : LocalCluster.REGIONS) {
      assertThat(readEntries(region, PLAIN)).as("region " + region).isEqualTo(plainEntries);
      Map<String, Entry> entriesByKey = new HashMap<>();
      readEntries(region, COMPACTED).forEach(entry -> entriesByKey.put(entry.key(), entry));
      assertThat(entriesByKey).as("region " + region).isEqualTo(latestEntriesByKey);
      if (hasTransactions) {
        assertThat(readEntries(region, TRANSACTIONAL))
            .as("region " + region)
            .isEqualTo(committedEntries);
      }
      checkIdempotentProduce(region);
      try (Admin admin = Admin.create(createConfig(region))) {
        assertThat(admin.listConsumerGroupOffsets(GROUP_ID).partitionsToOffsetAndMetadata().get())
            .isEqualTo(Map.of(PLAIN, committedOffset));
      }
    }
  }

  /** Checks that the user can still authenticate, and sees only the topic that her ACL names. */
  void verifyAccessControl() throws Throwable {
    callAsUser(
        "alice",
        admin -> assertThat(admin.listTopics().names().get()).containsExactly(PLAIN.topic()));
  }

  /** Sends the batch with the current sequence. A repetition must return the first offset. */
  private void checkIdempotentProduce(String region) throws IOException {
    JsonNode response =
        await("a final Produce response in region " + region)
            .atMost(TIMEOUT)
            .until(() -> sendIdempotentBatch(region), DurableState::isFinalResponse);
    assertThat(response.findValue("baseOffset").asLong()).as("%s", response).isEqualTo(sequence);
  }

  private JsonNode sendIdempotentBatch(String region) throws Exception {
    try (Admin admin = Admin.create(createConfig(region))) {
      var topic =
          admin.describeTopics(List.of("idempotent")).allTopicNames().get().get("idempotent");
      var gateway = topic.partitions().getFirst().leader();
      try (var client =
          new WireClient(new InetSocketAddress(gateway.host(), gateway.port()), null)) {
        return client.exchange("PRODUCE", 9, IDEMPOTENT_PRODUCE.formatted(sequence, startMillis));
      }
    }
  }

  private static boolean isFinalResponse(JsonNode response) {
    JsonNode errorCode = response.findValue("errorCode");
    return errorCode != null
        && !(Errors.forCode(errorCode.shortValue()).exception() instanceof RetriableException);
  }

  /** Runs {@code action} while the broker of region b requires SCRAM. */
  private void callAsUser(String userName, ThrowingConsumer<Admin> action) throws Throwable {
    String original = Files.readString(cluster.getConfigFile());
    Files.writeString(cluster.getDirectory().resolve("password"), PASSWORD);
    restartBroker(
        "b",
        original
            + "client_security: {scram: true, bootstrap_user: {name: root, password_file:"
            + " password}}\n");
    Map<String, Object> config = createConfig("b");
    config.put("security.protocol", "SASL_PLAINTEXT");
    config.put("sasl.mechanism", "SCRAM-SHA-256");
    config.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=%s password=\"%s\";"
            .formatted(userName, PASSWORD));
    try (Admin admin = Admin.create(config)) {
      action.accept(admin);
    }
    restartBroker("b", original);
  }

  private void restartBroker(String region, String configText) throws Exception {
    var broker = cluster.getNode(getBroker(region).id());
    StateFiles.writeText(cluster.getConfigFile(), configText);
    broker.killAndHold();
    broker.start();
    cluster.awaitInSync(TIMEOUT);
  }

  private BrokerConfig getBroker(String region) throws IOException {
    return cluster.readConfig().getRegion(region).brokers().getFirst();
  }

  private Map<String, Object> createConfig(String region) throws IOException {
    return RecordedClients.createConfig(cluster, region);
  }

  private static Entry sendRecord(
      KafkaProducer<String, String> producer, TopicPartition partition, String key, String value)
      throws Exception {
    RecordMetadata stored =
        producer.send(new ProducerRecord<>(partition.topic(), key, value)).get();
    return new Entry(stored.offset(), stored.timestamp(), key, value);
  }

  private List<Entry> readEntries(String region, TopicPartition partition) throws IOException {
    List<Entry> entries = new ArrayList<>();
    Map<String, Object> config = createConfig(region);
    // Closing a consumer waits for its pending Fetch.
    config.put("fetch.max.wait.ms", 20);
    if (partition.equals(TRANSACTIONAL)) {
      config.put("isolation.level", "read_committed");
    }
    try (var consumer =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seekToBeginning(List.of(partition));
      long endOffset = consumer.endOffsets(List.of(partition)).get(partition);
      while (consumer.position(partition) < endOffset) {
        consumer
            .poll(Duration.ofMillis(200))
            .forEach(record ->
                entries.add(
                    new Entry(record.offset(), record.timestamp(), record.key(), record.value())));
      }
    }
    return entries;
  }
}

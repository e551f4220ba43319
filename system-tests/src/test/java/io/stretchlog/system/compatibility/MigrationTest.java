package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static io.stretchlog.system.compatibility.ClientProcess.buildJavaCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.cli.Main;
import io.stretchlog.cli.migration.Finding.Severity;
import io.stretchlog.cli.migration.MigrationCheck.Report;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.config.ClientSecurityConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/migration.md from Apache Kafka to a local cluster, both with SCRAM and ACLs. */
@EnabledIfSystemProperty(
    named = "compatibility",
    matches = ".*",
    disabledReason = "needs system-tests/clients/install and -Dcompatibility")
@Timeout(value = 15, unit = TimeUnit.MINUTES)
class MigrationTest {
  private static final TopicPartition ORDERS = new TopicPartition("orders", 1);
  private static final TopicPartition EMPTY = new TopicPartition("orders", 2);
  private static final TopicPartition EVENTS = new TopicPartition("events", 0);
  private static final Map<String, String> ORDERS_SETTINGS =
      Map.of(
          "retention.ms",
          "-1",
          "compression.type",
          "zstd",
          "flush.ms",
          "1000",
          "max.message.bytes",
          "4194304");
  private static final long OLD_TIMESTAMP =
      System.currentTimeMillis() - Duration.ofDays(90).toMillis();
  private static final AclBinding READ_ACL =
      createAcl(ResourceType.TOPIC, "orders", AclOperation.READ);
  private static final AclBinding WRITE_ACL =
      createAcl(ResourceType.TOPIC, "orders", AclOperation.WRITE);
  private static final AclBinding GROUP_ACL = createAcl(ResourceType.GROUP, "*", AclOperation.READ);

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static ApacheKafka kafka;
  private static String sourceAddress;
  private static String targetAddress;

  @BeforeAll
  static void startClusters() throws Exception {
    var root =
        new ClientSecurityConfig.BootstrapUser(
            "root", Files.writeString(directory.resolve("password"), "secret"));
    var security = new ClientSecurityConfig(null, true, root, List.of());
    cluster =
        LocalCluster.start(
            directory.resolve("cluster"),
            new LocalOptions()
                .setBrokersPerRegion(1)
                .changeConfig(config -> config.withClientSecurity(security)));
    targetAddress = cluster.getBootstrapServers("a");
    kafka =
        ApacheKafka.start(
            directory,
            InetAddress.getByName(Utils.getHost(targetAddress)),
            """
            authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
            super.users=User:ANONYMOUS;User:root
            log.retention.ms=2592000000
            transaction.max.timeout.ms=7200000
            """);
    sourceAddress = formatAddress(kafka.saslAddress());
    populateSource(Map.of("bootstrap.servers", formatAddress(kafka.address())));
  }

  private static void populateSource(Map<String, Object> settings) throws Exception {
    try (Admin admin = Admin.create(settings)) {
      createUser(admin, "root");
      createUser(admin, "alice");
      admin.createAcls(List.of(READ_ACL, WRITE_ACL, GROUP_ACL)).all().get();
      admin
          .createTopics(
              List.of(
                  new NewTopic("orders", 3, (short) 1).configs(ORDERS_SETTINGS),
                  new NewTopic("__copy", 1, (short) 1).configs(Map.of("retention.ms", "-1")),
                  new NewTopic("stock.replica", 1, (short) 1).configs(Map.of("retention.ms", "-1")),
                  new NewTopic("audit", 1, (short) 1)
                      .configs(
                          Map.of(
                              "unclean.leader.election.enable",
                              "true",
                              "message.timestamp.before.max.ms",
                              "60000"))))
          .all()
          .get();
      produceValues(settings, 0, 1_000);
      produceLargeRecord(settings);
      try (var producer = startTransaction(settings, ORDERS.topic())) {
        producer.abortTransaction();
      }
      // The mirror starts at offset 0, so a group offset that is not translated skips 100 records.
      admin.deleteRecords(Map.of(ORDERS, RecordsToDelete.beforeOffset(100))).all().get();
      admin
          .alterConsumerGroupOffsets("lagging", Map.of(ORDERS, new OffsetAndMetadata(600)))
          .all()
          .get();
      admin
          .alterConsumerGroupOffsets("current", Map.of(ORDERS, new OffsetAndMetadata(1_000)))
          .all()
          .get();
      admin
          .alterConsumerGroupOffsets(
              "connect-sink",
              Map.of(ORDERS, new OffsetAndMetadata(1_000), EMPTY, new OffsetAndMetadata(0)))
          .all()
          .get();
      admin.fenceProducers(List.of("payments")).all().get();
    }
  }

  @AfterAll
  static void stopClusters() throws IOException {
    if (kafka != null) {
      kafka.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void checkListsWhatWouldDiffer() throws Exception {
    Report report = new ObjectMapper().readValue(runFailingCheck("root", "--json"), Report.class);
    assertThat(report)
        .extracting(Report::topicCount, Report::partitionCount, Report::groupCount)
        .containsExactly(4, 6, 3);
    assertThat(report.findings())
        .map(finding ->
            finding.severity()
                + " "
                + finding.resourceNames()
                + " "
                + finding.message().split("[:,]", 2)[0])
        .containsExactlyInAnyOrder(
            "BLOCKER [1] transaction.max.timeout.ms=7200000",
            "BLOCKER [audit] retention.ms=2592000000 is a broker default",
            "BLOCKER [audit] topic setting unclean.leader.election.enable=true must be false",
            "BLOCKER [audit] message.timestamp.before.max.ms=60000 refuses the copies of older"
                + " records",
            "BLOCKER [__copy] MirrorMaker takes this name for an internal topic",
            "BLOCKER [connect-sink in orders:2] MirrorMaker does not copy an offset in an empty"
                + " partition or before the first record",
            "DIFFERENCE [payments] transactional ids are not copied",
            "DIFFERENCE [ALLOW User:alice READ on GROUP:LITERAL:*, ALLOW User:alice WRITE on"
                + " TOPIC:LITERAL:orders] MirrorMaker does not copy this kind of ACL",
            "DIFFERENCE [1] auto.create.topics.enable=true",
            "DIFFERENCE [orders] flush.ms is stored",
            "DIFFERENCE [__copy, audit, orders, stock.replica]"
                + " message.timestamp.after.max.ms=3600000 is a broker default",
            "DIFFERENCE [__copy, audit, orders, stock.replica] segment.bytes=1073741824 is a broker"
                + " default",
            "DIFFERENCE [alice, root] SCRAM passwords cannot be copied");
  }

  @Test
  void verificationRefusesOneClusterOnBothSides() throws Exception {
    Path settingsFile =
        ClientProcess.writeProperties(directory, createSettings(sourceAddress, "root"));

    assertThat(
            runCommand(
                1,
                "verify",
                "root",
                "--target=" + sourceAddress,
                "--target-config=" + settingsFile))
        .contains("the same cluster id", "Blockers: 1,");
  }

  @Test
  void checkReportsWhatItCannotRead() throws Exception {
    assertThat(runFailingCheck("alice"))
        .contains(Severity.UNCHECKED + ": cannot read the ACLs", "Read 1 topics");
    assertThat(runFailingCheck("unknown"))
        .contains("cannot read the Kafka cluster", "Authentication failed")
        .doesNotContain("\tat ");
  }

  private static String runFailingCheck(String userName, String... options) throws IOException {
    return runCommand(1, "check", userName, options);
  }

  private static String runVerification(int expectedExitCode) throws IOException {
    return runVerification(expectedExitCode, "stock.replica");
  }

  private static String runVerification(int expectedExitCode, String secondTopic)
      throws IOException {
    return runCommand(
        expectedExitCode,
        "verify",
        "root",
        "--target=" + targetAddress,
        "--target-config="
            + ClientProcess.writeProperties(directory, createSettings(targetAddress, "root")),
        "--topic=orders",
        "--topic=" + secondTopic);
  }

  private static String runCommand(
      int expectedExitCode, String command, String userName, String... options) throws IOException {
    Path settingsFile =
        ClientProcess.writeProperties(directory, createSettings(sourceAddress, userName));
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "migration",
                command,
                "--source=" + sourceAddress,
                "--command-config=" + settingsFile,
                "--timeout=2m"));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    assertThat(Main.execute(writer, writer, arguments.toArray(String[]::new)))
        .as(output::toString)
        .isEqualTo(expectedExitCode);
    return output.toString();
  }

  @Test
  void consumersContinueWithoutAGapAfterMirroring() throws Exception {
    Map<String, Object> settings =
        Utils.propsToMap(Utils.loadProps("../docs/examples/mirror-maker.properties"));
    createSettings(sourceAddress, "root")
        .forEach((key, value) -> settings.put("kafka." + key, value));
    createSettings(targetAddress, "root")
        .forEach((key, value) -> settings.put("stretchlog." + key, value));
    List<String> command =
        buildJavaCommand(
            "kafka",
            "org.apache.kafka.connect.mirror.MirrorMaker",
            ClientProcess.writeProperties(directory, settings).toString());
    // The applications move to another region than the one that MirrorMaker writes to.
    String applicationAddress = cluster.getBootstrapServers("b");
    try (Admin target = Admin.create(createSettings(applicationAddress, "root"))) {
      assertThat(runVerification(1)).contains("are not copied", "orders, stock.replica");
      try (ClientProcess mirrorMaker = new ClientProcess(directory, command)) {
        mirrorMaker.awaitAssertion(() -> verifyMirroredMetadata(target));
        mirrorMaker.awaitAssertion(() ->
            assertThat(runVerification(1))
                .contains("has no offset", "group: connect-sink in orders:2\n", "Blockers: 1,"));
      }
      target
          .alterConsumerGroupOffsets("connect-sink", Map.of(EMPTY, new OffsetAndMetadata(0)))
          .all()
          .get();
      runVerification(0);
      verifyDetectionOfShorterRetention(target);
      verifyDetectionOfRewoundGroup();
      verifyDetectionOfDeletedOffset();
      verifyDetectionOfOffsetPastTheEnd(target);
      verifyDetectionOfExpiringOffset(target);
      verifyDetectionOfOutdatedOffsetBeforeMarker(target);
      verifyDetectionOfDeletedKey();
      verifyDetectionOfForeignRecord();
      verifyRemedyForRecordsThatKafkaHasDeleted(target);
      verifyDetectionOfDroppedRecord();
      verifyDetectionOfMissingPrefix(target);
      verifyDetectionOfUncommittedRecord(target);
      verifyDetectionOfMissingRecords(target);
      target.createPartitions(Map.of("stock.replica", NewPartitions.increaseTo(2))).all().get();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () -> assertThat(runVerification(1)).contains("the copy has more partitions"));
      createUser(target, "alice");
      target.createAcls(List.of(WRITE_ACL, GROUP_ACL)).all().get();
    }
    Map<String, Object> alice = createSettings(applicationAddress, "alice");
    produceValues(alice, 1_000, 1_100);
    assertThat(consumeRemainingValues(alice, "current", 1_100)).isEqualTo(1_000);
    assertThat(consumeRemainingValues(alice, "lagging", 1_100)).isBetween(101, 600);
  }

  /** The copy is complete, but would delete its records in one day. */
  private static void verifyDetectionOfShorterRetention(Admin target) throws Exception {
    setTopicSetting(target, ORDERS.topic(), "retention.ms", Duration.ofDays(91).toMillis());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(runVerification(1))
                .contains("retention.ms is 7862400000 in Stretchlog and -1 in", "Blockers: 1,"));
    setTopicSetting(target, ORDERS.topic(), "retention.ms", -1);
    await().atMost(TIMEOUT).untilAsserted(() -> runVerification(0));
  }

  private static void setTopicSetting(Admin admin, String topic, String name, long value)
      throws Exception {
    var entry = new ConfigEntry(name, Long.toString(value));
    admin
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, topic),
                List.of(new AlterConfigOp(entry, AlterConfigOp.OpType.SET))))
        .all()
        .get();
  }

  private static void verifyDetectionOfRewoundGroup() throws Exception {
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      commitCurrentOffset(source, 999);
      assertThat(runVerification(1))
          .contains("group: current in orders:1 belongs at offset ", "Blockers: 1,");
      commitCurrentOffset(source, 1_000);
    }
  }

  private static void verifyDetectionOfDeletedOffset() throws Exception {
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      source.deleteConsumerGroups(List.of("current")).all().get();
      assertThat(runVerification(1))
          .contains("no offset in Kafka", "group: current in orders:1\n", "Blockers: 1,");
      commitCurrentOffset(source, 1_000);
    }
  }

  private static void verifyDetectionOfOffsetPastTheEnd(Admin target) throws Exception {
    commitCurrentOffset(target, 901);
    assertThat(runVerification(1))
        .contains("group: current in orders:1 belongs at offset 900\n", "Blockers: 1,");
    commitCurrentOffset(target, 900);
  }

  /** The group has read the first record in Kafka, and its copied offset is rounded down. */
  private static void verifyDetectionOfExpiringOffset(Admin target) throws Exception {
    Duration retention = Duration.ofDays(1);
    NewTopic topic =
        new NewTopic(EVENTS.topic(), Optional.of(1), Optional.empty())
            .configs(Map.of("retention.ms", Long.toString(retention.toMillis())));
    long nowMillis = System.currentTimeMillis();
    long expiringTimestamp = nowMillis - retention.minusMinutes(9).toMillis();
    for (String address : List.of(sourceAddress, targetAddress)) {
      Map<String, Object> settings = createSettings(address, "root");
      try (Admin admin = Admin.create(settings);
          var producer =
              new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        admin.createTopics(List.of(topic)).all().get();
        for (long timestamp : List.of(expiringTimestamp, nowMillis)) {
          producer
              .send(new ProducerRecord<>(EVENTS.topic(), 0, timestamp, "key", "at " + timestamp))
              .get();
        }
        commitCurrentOffset(admin, EVENTS, address.equals(sourceAddress) ? 1 : 0);
      }
    }
    String[] expectedTexts = {
      "about to expire", "current in events:0 belongs at offset 1\n", "Blockers: 1,"
    };
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      commitCurrentOffset(source, EVENTS, 0);
      assertThat(runVerification(1, EVENTS.topic()))
          .contains("unread records are expiring", "current in events:0\n", "Blockers: 1,");
      commitCurrentOffset(source, EVENTS, 1);
    }
    assertThat(runVerification(1, EVENTS.topic())).contains(expectedTexts);
    target.deleteRecords(Map.of(EVENTS, RecordsToDelete.beforeOffset(1))).all().get();
    assertThat(runVerification(1, EVENTS.topic())).contains(expectedTexts);
    commitCurrentOffset(target, EVENTS, 1);
    runVerification(0, EVENTS.topic());
  }

  private static void verifyDetectionOfOutdatedOffsetBeforeMarker(Admin target) throws Exception {
    Map<String, Object> settings = createSettings(sourceAddress, "root");
    try (Admin source = Admin.create(settings);
        var producer = startTransaction(settings, EVENTS.topic())) {
      producer.abortTransaction();
      commitCurrentOffset(source, EVENTS, 2);
    }
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(runVerification(1, EVENTS.topic()))
                .contains("would read records again", "current in events:0\n", "Blockers: 1,"));
    commitCurrentOffset(target, EVENTS, 2);
    runVerification(0, EVENTS.topic());
    try (var producer = startTransaction(createSettings(targetAddress, "root"), EVENTS.topic())) {
      producer.abortTransaction();
    }
    await().atMost(TIMEOUT).until(() -> readStableOffset(target, EVENTS) == 4);
    runVerification(0, EVENTS.topic());
  }

  private static long readStableOffset(Admin admin, TopicPartition partition) throws Exception {
    return admin
        .listOffsets(
            Map.of(partition, OffsetSpec.latest()),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED))
        .partitionResult(partition)
        .get()
        .offset();
  }

  private static void commitCurrentOffset(Admin admin, long offset) throws Exception {
    commitCurrentOffset(admin, ORDERS, offset);
  }

  private static void commitCurrentOffset(Admin admin, TopicPartition partition, long offset)
      throws Exception {
    admin
        .alterConsumerGroupOffsets("current", Map.of(partition, new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  private static void verifyDetectionOfMissingPrefix(Admin target) throws Exception {
    var stock = new TopicPartition("stock.replica", 0);
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      setTopicSetting(source, stock.topic(), "retention.bytes", 1_000_000_000);
      target.deleteRecords(Map.of(stock, RecordsToDelete.beforeOffset(1))).all().get();
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(runVerification(1))
                  .contains("stock.replica-0 lacks Kafka's offsets 0 to 1\n", "Blockers: 1,"));
      source.deleteRecords(Map.of(stock, RecordsToDelete.beforeOffset(2))).all().get();
    }
    runVerification(0);
  }

  private static void verifyDetectionOfUncommittedRecord(Admin target) throws Exception {
    var stock = new TopicPartition("stock.replica", 0);
    Map<String, Object> settings = createSettings(sourceAddress, "root");
    try (var producer = startTransaction(settings, stock.topic())) {
      assertThat(runVerification(1)).contains("a transaction is open", "Blockers: 1,");
      producer.abortTransaction();
    }
    produceStockValues(sourceAddress, "committed");
    produceStockValues(targetAddress, "uncommitted", "committed");
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(runVerification(1))
                .contains("aborted", "stock.replica-0 at offset 2\n", "Blockers: 1,"));
    target.deleteRecords(Map.of(stock, RecordsToDelete.beforeOffset(3))).all().get();
    try (Admin source = Admin.create(settings)) {
      source.deleteRecords(Map.of(stock, RecordsToDelete.beforeOffset(3))).all().get();
    }
    await().atMost(TIMEOUT).untilAsserted(() -> runVerification(0));
  }

  private static KafkaProducer<String, String> startTransaction(
      Map<String, Object> clientSettings, String topic) throws Exception {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.putAll(Map.of("transactional.id", "payments", "transaction.timeout.ms", 600_000));
    var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    producer.initTransactions();
    producer.beginTransaction();
    producer.send(new ProducerRecord<>(topic, 0, OLD_TIMESTAMP, "key", "uncommitted")).get();
    return producer;
  }

  private static void verifyDetectionOfDeletedKey() throws Exception {
    var settings =
        Map.of(
            "cleanup.policy",
            "compact,delete",
            "retention.ms",
            "-1",
            "retention.bytes",
            "1000000000");
    createTopicWithKeys(sourceAddress, "keys", settings, "kept");
    createTopicWithKeys(targetAddress, "keys", settings, "deleted", "kept");
    assertThat(runVerification(1, "keys"))
        .contains("keys-0 lacks the tombstone for Stretchlog's offset 0\n", "Blockers: 1,");
  }

  private static void verifyDetectionOfForeignRecord() throws Exception {
    var settings = Map.of("retention.ms", "-1");
    createTopicWithKeys(sourceAddress, "rehearsal", settings);
    createTopicWithKeys(targetAddress, "rehearsal", settings, "test");
    assertThat(runVerification(1, "rehearsal"))
        .contains("that Kafka does not have", "rehearsal-0 at offset 0\n", "Blockers: 1,");
  }

  private static void verifyRemedyForRecordsThatKafkaHasDeleted(Admin target) throws Exception {
    var partition = new TopicPartition("trimmed", 0);
    var settings = Map.of("retention.ms", "-1");
    createTopicWithKeys(sourceAddress, partition.topic(), settings, "a", "b", "c", "d");
    createTopicWithKeys(targetAddress, partition.topic(), settings, "b", "c", "d");
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      source.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(3))).all().get();
    }
    assertThat(runVerification(1, partition.topic()))
        .contains("kafka-delete-records", "trimmed-0 before offset 2\n", "Blockers: 1,");
    target.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all().get();
    await().atMost(TIMEOUT).untilAsserted(() -> runVerification(0, partition.topic()));

    var moved = new TopicPartition("moved", 0);
    createTopicWithKeys(sourceAddress, moved.topic(), settings, "a");
    createTopicWithKeys(targetAddress, moved.topic(), settings, "a", "foreign");
    try (Admin source = Admin.create(createSettings(sourceAddress, "root"))) {
      source.deleteRecords(Map.of(moved, RecordsToDelete.beforeOffset(1))).all().get();
    }
    assertThat(runVerification(1, moved.topic()))
        .contains("has moved too early", "Blockers: 1,")
        .doesNotContain("kafka-delete-records");
  }

  private static void createTopicWithKeys(
      String address, String name, Map<String, String> topicSettings, String... keys)
      throws Exception {
    Map<String, Object> settings = createSettings(address, "root");
    try (Admin admin = Admin.create(settings);
        var producer =
            new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      NewTopic topic = new NewTopic(name, Optional.of(1), Optional.empty()).configs(topicSettings);
      admin.createTopics(List.of(topic)).all().get();
      for (String key : keys) {
        producer.send(new ProducerRecord<>(name, 0, OLD_TIMESTAMP, key, "value")).get();
      }
    }
  }

  private static void verifyDetectionOfDroppedRecord() throws Exception {
    produceStockValues(sourceAddress, "first", "dropped", "last");
    produceStockValues(targetAddress, "first", "last");
    assertThat(runVerification(1)).contains("stock.replica-0 lacks Kafka's offset 1\n");
  }

  private static void produceStockValues(String address, String... values) throws Exception {
    try (var producer =
        new KafkaProducer<>(
            createSettings(address, "root"), new StringSerializer(), new StringSerializer())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>("stock.replica", 0, OLD_TIMESTAMP, "key", value)).get();
      }
    }
  }

  /** MirrorMaker has stopped, and the groups still show no lag. */
  private static void verifyDetectionOfMissingRecords(Admin target) throws Exception {
    produceLargeRecord(createSettings(sourceAddress, "root"));
    assertThat(runVerification(1))
        .contains("is not the last one", "partition: orders-0\n")
        .doesNotContain("has deleted records");
    target
        .deleteRecords(Map.of(new TopicPartition("orders", 0), RecordsToDelete.beforeOffset(-1)))
        .all()
        .get();
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> assertThat(runVerification(1)).contains("has deleted records"));
  }

  private static void produceLargeRecord(Map<String, Object> clientSettings) throws Exception {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.put("max.request.size", 4 << 20);
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>("orders", 0, "key", "x".repeat(2 << 20))).get();
    }
  }

  private static void verifyMirroredMetadata(Admin target) throws Exception {
    var topics = target.describeTopics(List.of("orders", "audit")).allTopicNames().get();
    assertThat(topics.get("orders").partitions()).hasSize(3);
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, "orders");
    Config config = target.describeConfigs(List.of(resource)).all().get().get(resource);
    ORDERS_SETTINGS.forEach((key, value) -> assertThat(config.get(key).value()).isEqualTo(value));
    assertThat(target.describeAcls(AclBindingFilter.ANY).values().get()).containsExactly(READ_ACL);
    assertThat(target.listConsumerGroupOffsets("lagging").partitionsToOffsetAndMetadata().get())
        .containsKey(ORDERS);
    assertThat(target.listConsumerGroupOffsets("current").partitionsToOffsetAndMetadata().get())
        .hasEntrySatisfying(ORDERS, committed -> assertThat(committed.offset()).isEqualTo(900));
  }

  /** Verifies that the group reads every value up to {@code endValue}, and returns the first. */
  private static int consumeRemainingValues(
      Map<String, Object> settings, String groupId, int endValue) {
    var records = consumeThrough(settings, groupId, ORDERS.topic(), Integer.toString(endValue - 1));
    int firstValue = Integer.parseInt(records.getFirst().value());
    assertThat(records)
        .map(record -> Integer.valueOf(record.value()))
        .isEqualTo(IntStream.range(firstValue, endValue).boxed().toList());
    assertThat(records).map(ConsumerRecord::timestamp).containsOnly(OLD_TIMESTAMP);
    return firstValue;
  }

  @Test
  void aConnectSourceIsToldToCreateItsTopicAndThenDelivers() throws Exception {
    List<String> lines = List.of("one", "two", "three");
    Path inputFile = Files.write(directory.resolve("input.txt"), lines);
    Path outputFile = directory.resolve("output.txt");
    Map<String, String> source =
        new HashMap<>(
            Map.of(
                "connector.class",
                "FileStreamSource",
                "topic",
                "lines",
                "file",
                inputFile.toString()));
    try (var worker =
        ConnectWorker.start(
            directory, kafka.address().getAddress(), createSettings(targetAddress, "root"))) {
      worker.putConnector("source", source);
      Path brokerLog =
          cluster
              .getNode(cluster.readConfig().getRegion("a").brokers().getFirst().id())
              .getLogFile();
      worker
          .process()
          .awaitAssertion(() ->
              assertThat(Files.readAllLines(brokerLog))
                  .anySatisfy(line ->
                      assertThat(line)
                          .contains(
                              "connector-producer-source-0",
                              "'lines'",
                              "topic.creation.default.partitions")));

      source.put("topic.creation.default.partitions", "1");
      source.put("topic.creation.default.replication.factor", "-1");
      worker.putConnector("source", source);
      worker.putConnector(
          "sink",
          Map.of(
              "connector.class",
              "FileStreamSink",
              "topics",
              "lines",
              "file",
              outputFile.toString()));
      worker
          .process()
          .awaitAssertion(
              () -> assertThat(Files.readAllLines(outputFile)).hasSameElementsAs(lines));
    }
  }

  private static List<ConsumerRecord<String, String>> consumeThrough(
      Map<String, Object> clientSettings, String groupId, String topic, String lastValue) {
    Map<String, Object> settings = new HashMap<>(clientSettings);
    settings.putAll(Map.of("group.id", groupId, "auto.offset.reset", "earliest"));
    List<ConsumerRecord<String, String>> records = new ArrayList<>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.subscribe(List.of(topic));
      await()
          .atMost(TIMEOUT)
          .pollInSameThread()
          .until(() -> {
            consumer.poll(Duration.ofMillis(200)).forEach(records::add);
            return !records.isEmpty() && records.getLast().value().equals(lastValue);
          });
    }
    return records;
  }

  private static void produceValues(Map<String, Object> settings, int startValue, int endValue)
      throws Exception {
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      List<ProducerRecord<String, String>> records =
          IntStream.range(startValue, endValue)
              .mapToObj(value ->
                  new ProducerRecord<>(
                      ORDERS.topic(),
                      ORDERS.partition(),
                      OLD_TIMESTAMP,
                      "key",
                      Integer.toString(value)))
              .toList();
      // Kafka can refuse a new partition's first batch and accept the second, which reorders them.
      producer.send(records.getFirst()).get();
      for (var result : records.stream().skip(1).map(producer::send).toList()) {
        result.get();
      }
    }
  }

  private static Map<String, Object> createSettings(String address, String userName) {
    return Map.of(
        "bootstrap.servers",
        address,
        "security.protocol",
        "SASL_PLAINTEXT",
        "sasl.mechanism",
        "SCRAM-SHA-512",
        "sasl.jaas.config",
        "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"secret\";"
            .formatted(userName));
  }

  private static void createUser(Admin admin, String userName) throws Exception {
    var credential = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_512, 4096);
    admin
        .alterUserScramCredentials(
            List.of(new UserScramCredentialUpsertion(userName, credential, "secret")))
        .all()
        .get();
  }

  private static AclBinding createAcl(ResourceType type, String name, AclOperation operation) {
    return new AclBinding(
        new ResourcePattern(type, name, PatternType.LITERAL),
        new AccessControlEntry("User:alice", "*", operation, AclPermissionType.ALLOW));
  }

  private static String formatAddress(InetSocketAddress address) {
    return address.getHostString() + ":" + address.getPort();
  }
}

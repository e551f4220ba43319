package io.stretchlog.system.compatibility;

import static io.stretchlog.system.compatibility.ClientProcess.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;

/** Apache Kafka's command-line tools and a Streams application, run as their scripts run them. */
record KafkaTools(String bootstrapServers, Path directory) {
  private static final String TOOLS = "org.apache.kafka.tools.";
  private static final String TOPICS = TOOLS + "TopicCommand";
  private static final String CONFIGS = TOOLS + "ConfigCommand";
  private static final String GROUPS = TOOLS + "consumer.group.ConsumerGroupCommand";
  private static final String OFFSETS = TOOLS + "GetOffsetShell";
  private static final String REASSIGN = TOOLS + "reassign.ReassignPartitionsCommand";
  private static final String TRANSACTIONS = TOOLS + "TransactionsCommand";
  private static final String ACLS = TOOLS + "AclCommand";

  void verifyTopicTools() throws Exception {
    runTool(TOPICS, "--create --topic settings --partitions 1 --replication-factor 1");
    runTool(TOPICS, "--alter --topic settings --partitions 2");
    runTool(CONFIGS, "--alter --topic settings --add-config retention.ms=3600000");
    assertThat(runTool(CONFIGS, "--describe --topic settings")).contains("retention.ms=3600000");
    assertThat(runTool(TOPICS, "--describe --topic settings"))
        .contains("PartitionCount: 2", "ReplicationFactor: 3");
    runTool(TOPICS, "--delete --topic settings");
    assertThat(runTool(TOPICS, "--list")).doesNotContain("settings");
  }

  void createTopic(String topic) throws Exception {
    runTool(TOPICS, "--create --topic " + topic + " --partitions 1");
  }

  /** Each of {@code transactionalIds} must have committed its name, and nothing else. */
  void verifyTransactions(String topic, List<String> transactionalIds) throws Exception {
    String values =
        runTool(
            TOOLS + "consumer.ConsoleConsumer",
            "--topic %s --partition 0 --offset earliest --isolation-level read_committed --max-messages %d"
                .formatted(topic, transactionalIds.size()));
    assertThat(values.lines()).containsExactlyInAnyOrderElementsOf(transactionalIds);
    assertThat(
            runTool(TRANSACTIONS, "list").lines().filter(line -> line.contains("CompleteCommit")))
        .map(line -> line.split("\\s")[0])
        .containsExactlyInAnyOrderElementsOf(transactionalIds);
    String id = transactionalIds.getFirst();
    runTool(TRANSACTIONS, "forceTerminateTransaction --transactionalId " + id);
    assertThat(runTool(TRANSACTIONS, "describe --transactional-id " + id)).contains("Empty");
  }

  void verifyRecordTools() throws Exception {
    runTool(TOPICS, "--create --topic console --partitions 1");
    produceLines("console", "zero", "one", "two", "three", "four");
    assertThat(
            runTool(
                TOOLS + "consumer.ConsoleConsumer",
                "--topic console --group console --from-beginning --max-messages 3"))
        .isEqualTo("zero\none\ntwo");
    assertThat(runTool(GROUPS, "--describe --group console"))
        .containsPattern("console +0 +3 +5 +2 ");
    runTool(GROUPS, "--reset-offsets --group console --topic console --to-offset 1 --execute");
    assertThat(runTool(GROUPS, "--describe --group console"))
        .containsPattern("console +0 +1 +5 +4 ");
    Path offsetsFile =
        Files.writeString(
            directory.resolve("offsets.json"),
            """
            {"version": 1, "partitions": [{"topic": "console", "partition": 0, "offset": 2}]}
            """);
    assertThat(runTool(TOOLS + "DeleteRecordsCommand", "--offset-json-file " + offsetsFile))
        .contains("low_watermark: 2");
    assertThat(runTool(OFFSETS, "--topic console --time earliest")).isEqualTo("console:0:2");
  }

  /** {@code brokerIds} has one broker of each region, and starts with a remote one. */
  void verifyBrokerTools(List<Integer> brokerIds) throws Exception {
    List<Integer> initialIds = List.of(brokerIds.get(2), brokerIds.get(0), brokerIds.get(1));
    String remoteBroker = "--describe --broker " + brokerIds.getFirst();
    assertThat(runTool(CONFIGS, remoteBroker + " --all")).contains("default.replication.factor=3");
    runTool(TOPICS, "--create --topic placed --replica-assignment " + joinIds(initialIds, ":"));
    Path topicsFile =
        Files.writeString(
            directory.resolve("topics.json"),
            "{\"version\": 1, \"topics\": [{\"topic\": \"placed\"}]}");
    String currentPlan =
        runTool(
                REASSIGN,
                "--generate --topics-to-move-json-file "
                    + topicsFile
                    + " --broker-list "
                    + joinIds(brokerIds, ","))
            .lines()
            .filter(line -> line.startsWith("{"))
            .findFirst()
            .orElseThrow();
    String currentIds = joinIds(initialIds, ",");
    assertThat(currentPlan).contains(currentIds);
    Path planFile =
        Files.writeString(
            directory.resolve("plan.json"),
            currentPlan.replace(currentIds, joinIds(brokerIds, ",")));
    runTool(REASSIGN, "--execute --reassignment-json-file " + planFile);
    assertThat(runTool(REASSIGN, "--verify --reassignment-json-file " + planFile))
        .contains("placed-0 is completed");
  }

  private static String joinIds(List<Integer> brokerIds, String separator) {
    return brokerIds.stream().map(String::valueOf).collect(Collectors.joining(separator));
  }

  void verifyPerformanceTools() throws Exception {
    runTool(TOPICS, "--create --topic performance --partitions 1");
    assertThat(
            runTool(
                TOOLS + "ProducerPerformance",
                "--topic performance --num-records 1000 --record-size 1024 --throughput -1"))
        .contains("1000 records sent");
    assertThat(
            runTool(
                TOOLS + "ConsumerPerformance",
                "--topic performance --num-records 1000 --timeout 120000"))
        .contains(", 1000, ");
  }

  /** Needs a listener that authenticates; {@code settingsFile} has a super user's credentials. */
  void verifyAclTool(Path settingsFile) throws Exception {
    String common = "--command-config " + settingsFile + " --topic orders ";
    String entry = "--allow-principal User:alice --operation Read";
    runTool(ACLS, common + "--add " + entry);
    assertThat(runTool(ACLS, common + "--list")).contains("principal=User:alice", "operation=READ");
    runTool(ACLS, common + "--remove --force " + entry);
    assertThat(runTool(ACLS, common + "--list")).doesNotContain("User:alice");
  }

  void verifyQuotaTool() throws Exception {
    runTool(CONFIGS, "--alter --user alice --client batch --add-config producer_byte_rate=1024");
    assertThat(runTool(CONFIGS, "--describe --user alice --client batch"))
        .contains("producer_byte_rate=1024");
  }

  /** The second run has an empty state directory, so its count comes from the changelog. */
  void verifyStreamsApplication() throws Exception {
    runTool(TOPICS, "--create --topic words --partitions 2");
    produceLines("words", "red", "blue", "red");
    runStreamsUntil("red 2");
    produceLines("words", "red", "red", "red");
    assertThat(runStreamsUntil("red 5")).doesNotContain("red 1");
  }

  private List<String> runStreamsUntil(String expectedLine) throws Exception {
    String stateDirectory = Files.createTempDirectory(directory, "state").toString();
    List<String> command =
        ClientProcess.buildJavaCommand(
            "streams", "StreamsCounter", bootstrapServers, "words", stateDirectory);
    try (ClientProcess application = new ClientProcess(directory, command)) {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(application.readLines()).as(application::toString).contains(expectedLine));
      return application.awaitSuccess();
    }
  }

  private void produceLines(String topic, String... lines) throws Exception {
    try (ClientProcess tool =
        startTool(
            TOOLS + "ConsoleProducer", "--topic " + topic + " --message-send-max-retries 100")) {
      List.of(lines).forEach(tool::writeLine);
      tool.awaitSuccess();
    }
  }

  private String runTool(String mainClass, String arguments) throws Exception {
    try (ClientProcess tool = startTool(mainClass, arguments)) {
      return String.join("\n", tool.awaitSuccess());
    }
  }

  private ClientProcess startTool(String mainClass, String arguments) throws IOException {
    String[] words = ("--bootstrap-server " + bootstrapServers + " " + arguments).split(" ");
    return new ClientProcess(directory, ClientProcess.buildJavaCommand("kafka", mainClass, words));
  }
}

package io.stretchlog.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.EventList;
import io.stretchlog.admin.GroupInfo;
import io.stretchlog.admin.GroupInfo.PartitionLag;
import io.stretchlog.admin.GroupList;
import io.stretchlog.admin.GroupList.Summary;
import io.stretchlog.admin.LatencyInfo;
import io.stretchlog.admin.StatusHistory;
import io.stretchlog.admin.TrafficInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.audit.AuditEvent;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Consumer lag, traffic and the audit trail on real processes, with region c cut off. */
class LagAndLoadTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String STALLED_GROUP = "<img src=x> a/b+c?%20\n\"größe\"";
  private static final long HOUR_MILLIS = 3_600_000;

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static ClusterAdmin admin;

  /** Each partition has 10 records; the one at offset N is 10 - N hours old. */
  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory, new LocalOptions().setBrokersPerRegion(1).setTimeout(TIMEOUT));
    cluster.createTopic("orders", 3, Map.of());
    cluster.createTopic("scans", 2, Map.of());
    long nowMillis = System.currentTimeMillis();
    try (var producer = createProducer("loader")) {
      for (int index = 0; index < 30; index++) {
        long timestamp = nowMillis - (10 - index / 3) * HOUR_MILLIS;
        producer.send(new ProducerRecord<>("orders", index % 3, timestamp, "key", "value")).get();
      }
    }
    commitOffsets(STALLED_GROUP, 7, 9, 10);
    commitOffsets("current", 10, 10, 15);
    cluster.isolate("c");
    admin = cluster.createAdmin();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (var _ = cluster) {
      if (admin != null) {
        admin.close();
      }
    }
  }

  @Test
  void lagCountsTheRecordsAndTheAgeAfterTheCommittedOffsets() {
    waitUntilAsserted(() -> {
      GroupList listing = admin.call(AdminClient::listGroups);
      assertThat(listing.unavailableShardCount()).isZero();
      assertThat(listing.groups())
          .extracting(
              Summary::name,
              Summary::lagRecords,
              group -> group.lagMillis() / HOUR_MILLIS,
              Summary::unknownPartitionCount)
          .containsSubsequence(tuple(STALLED_GROUP, 4L, 3L, 0), tuple("current", 0L, 0L, 0));
      assertThat(admin.call(client -> client.getGroup(STALLED_GROUP)).partitions())
          .extracting(
              PartitionLag::committedOffset, PartitionLag::endOffset, PartitionLag::lagRecords)
          .containsExactly(tuple(7L, 10L, 3L), tuple(9L, 10L, 1L), tuple(10L, 10L, 0L));
    });
    assertThatThrownBy(() -> admin.call(client -> client.getGroup("missing")))
        .hasMessageContaining("does not exist");
  }

  @Test
  void auditTrailNamesTheChangesAndTheLostRegion() throws Exception {
    TopicPartition partition = new TopicPartition("audited", 0);
    try (var client = Admin.create(Map.of("bootstrap.servers", cluster.getBootstrapServers("b")))) {
      client.createTopics(List.of(new NewTopic("audited", 1, (short) 3))).all().get();
      client.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(0))).all().get();
      client
          .alterConsumerGroupOffsets("audited", Map.of(partition, new OffsetAndMetadata(0)))
          .all()
          .get();
      client.deleteConsumerGroups(List.of("audited")).all().get();
    }
    admin.deleteTopic("audited");
    assertThatThrownBy(() -> admin.run(client -> client.decommissionBroker(99)))
        .isInstanceOf(AdminException.class);

    waitUntilAsserted(() -> {
      EventList list = admin.call(client -> client.listEvents(null));
      assertThat(list.events())
          .filteredOn(event -> event.subject().equals("audited"))
          .allMatch(event -> event.address().startsWith("127."))
          .extracting(AuditEvent::action, event -> event.principal().split(":", -1)[0])
          .contains(
              tuple("topic.create", "User"),
              tuple("records.delete", "User"),
              tuple("offsets.set", "User"),
              tuple("group.delete", "User"),
              tuple("topic.delete", "admin"));
      assertThat(list.events())
          .extracting(AuditEvent::subject, AuditEvent::outcome)
          .contains(
              tuple("orders", "ok"),
              tuple(STALLED_GROUP, "ok"),
              tuple("POST /v1/brokers/99/decommission", "NOT_FOUND"));
      assertThat(list.states())
          .extracting(AuditEvent::subject, AuditEvent::action)
          .contains(tuple("region a", "region.up"), tuple("region c", "region.down"));
    });
    try (AdminClient isolated = AdminClient.createForOperator(cluster.readConfig(), "c")) {
      EventList list = isolated.listEvents(null);
      assertThat(list.isStale()).isTrue();
      assertThat(list.events())
          .map(AuditEvent::subject)
          .contains("orders")
          .doesNotContain("audited");
    }
  }

  @Test
  void revokedTokenIsRefusedInEveryRegion() throws Exception {
    try (AdminClient ann = createNamedClient("b", "ann");
        AdminClient bob = createNamedClient("b", "bob")) {
      waitUntilAsserted(ann::listSettings);
      admin.run(client -> client.revokeToken("ann"));

      assertThatThrownBy(ann::listSettings).hasMessageContaining("the token of ann is revoked");
      waitUntilAsserted(() -> assertThatThrownBy(ann::getLatency).hasMessageContaining("revoked"));
      assertThat(bob.listRevokedTokens().names()).containsExactly("ann");
      assertThat(bob.listEvents(null).events())
          .extracting(AuditEvent::action, AuditEvent::subject)
          .contains(tuple("token.revoke", "ann"));
      assertThatThrownBy(() -> bob.revokeToken("a/b")).hasMessageContaining("1 to 64 letters");
    }
    try (AdminClient isolated = createNamedClient("c", "ann")) {
      assertThatThrownBy(isolated::stopCluster)
          .hasMessageContaining("admin_token_file of region c");
    }
  }

  @Test
  void latencyHasEveryStageAndAHistory() throws IOException {
    try (var producer = createProducer("timed")) {
      waitUntilAsserted(() -> {
        producer.send(new ProducerRecord<>("scans", 0, "key", "value")).get();
        assertThat(admin.call(AdminClient::getLatency).stages())
            .filteredOn(stage -> stage.sampleCount() > 0)
            .extracting(LatencyInfo.Stage::stage)
            .contains("queue", "commit", "link", "disk");
        assertThat(admin.call(AdminClient::getHistory).samples())
            .flatMap(StatusHistory.Sample::regions)
            .anyMatch(region -> region.latencyMillis() != null);
      });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"classic", "consumer"})
  void memberWithoutACommitHasAnUnknownLag(String protocol) throws IOException {
    try (var consumer = createConsumer(protocol, protocol)) {
      consumer.subscribe(List.of("orders"));
      waitUntilAsserted(() -> {
        consumer.poll(Duration.ofMillis(200));
        GroupInfo group = admin.call(client -> client.getGroup(protocol));
        assertThat(group.members())
            .extracting(GroupInfo.Member::clientId, GroupInfo.Member::partitionCount)
            .containsExactly(tuple("reader", 3));
        assertThat(group.summary().unknownPartitionCount()).isEqualTo(3);
      });
    }
  }

  @Test
  void trafficNamesTheBusiestPartitionAndItsClients() throws Exception {
    try (var producer = createProducer("writer");
        var consumer = createConsumer("scanner", "classic");
        var executor = Executors.newSingleThreadScheduledExecutor()) {
      consumer.assign(List.of(new TopicPartition("scans", 1)));
      executor.scheduleAtFixedRate(
          () -> {
            producer.send(new ProducerRecord<>("scans", 0, "key", "value"));
            producer.send(new ProducerRecord<>("scans", 1, "key", "x".repeat(5_000)));
            consumer.poll(Duration.ofMillis(10));
          },
          0,
          20,
          TimeUnit.MILLISECONDS);
      waitUntilAsserted(() -> {
        TrafficInfo traffic = admin.call(AdminClient::getTraffic);
        assertThat(traffic.unavailableBrokerIds()).containsExactly(3);
        assertThat(traffic.partitions())
            .map(row -> row.topic() + "-" + row.partition())
            .containsExactly("scans-1", "scans-0");
        assertThat(traffic.clients())
            .extracting(
                row -> row.clientId(),
                row -> row.rates().writtenBytesPerSecond() > 0,
                row -> row.rates().readBytesPerSecond() > 0)
            .containsOnly(tuple("writer", true, false), tuple("reader", false, true));
        var usage = admin.call(client -> client.getTopicUsage("scans")).partitions().get(1);
        assertThat(usage.sizeBytes() / usage.endOffset()).isBetween(5_000L, 5_200L);
        assertThat(usage.rates().writtenBytesPerSecond() / usage.rates().writtenRecordsPerSecond())
            .isBetween(4_500L, 5_500L);
        var brokerUsage = admin.call(AdminClient::getBrokerUsage);
        assertThat(brokerUsage.unknownPartitionCount()).isZero();
        assertThat(brokerUsage.brokers().subList(0, 2))
            .allMatch(broker -> broker.storedBytes() > 0 && broker.writtenBytesPerSecond() > 0)
            .map(broker -> broker.readBytesPerSecond() > 0)
            .containsExactly(false, true);
      });
    }
  }

  @Test
  void metricsNameTheLaggingGroupOnlyForAToken() throws Exception {
    String token =
        AdminTokens.deriveViewerToken(cluster.readConfig().readAdminToken("b").orElseThrow());
    waitUntilAsserted(() ->
        assertThat(scrapeController("b", token))
            .containsPattern("stretchlog_cluster_group_lag_records\\{group=\"<img src=x>.*} 4.0"));
    assertThat(scrapeController("b", "")).doesNotContain("<img src=x>");
  }

  private static String scrapeController(String region, String token) throws IOException {
    var connection =
        URI.create(cluster.getInfo().regions().get(region).controllerUrl() + "/metrics")
            .toURL()
            .openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + token);
    try (var body = connection.getInputStream()) {
      return new String(body.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  @RequiresBrowser
  void pageNamesTheLagTheLoadAndTheOutageAsText() throws Exception {
    try (Browser browser = new Browser();
        var producer = createProducer("<img src=y>");
        var executor = Executors.newSingleThreadScheduledExecutor()) {
      executor.scheduleAtFixedRate(
          () -> producer.send(new ProducerRecord<>("scans", 0, "key", "value")),
          0,
          20,
          TimeUnit.MILLISECONDS);
      browser.openUrl(cluster.getInfo().regions().get("a").statusPageUrl());
      browser.waitForText("#groups", STALLED_GROUP.lines().findFirst().orElseThrow());
      browser.waitForText("#busiest-topics", "Brokers without an answer: 3");
      browser.waitForText("#busiest-topics", "scans");
      browser.waitForText("#busiest-partitions", "scans-0");
      browser.waitForText("#busiest-clients", "<img src=y>");
      browser.waitForText("#states", "region c");
      browser.waitForText("#states", "down");
      browser.waitForText("#stages", "link to b");
      assertThat(browser.countElements("main img")).isZero();
      browser.saveScreenshot(Path.of("target/status-page-lag.png"));
    }
  }

  private static AdminClient createNamedClient(String region, String name) throws IOException {
    var config = cluster.readConfig();
    String adminToken = config.readAdminToken(region).orElseThrow();
    return new AdminClient(
        config.getAdminUri(region), AdminTokens.deriveOperatorToken(adminToken, name));
  }

  private static void commitOffsets(String group, long... offsets) throws IOException {
    try (var consumer = createConsumer(group, "classic")) {
      for (int index = 0; index < offsets.length; index++) {
        consumer.commitSync(
            Map.of(new TopicPartition("orders", index), new OffsetAndMetadata(offsets[index])));
      }
    }
  }

  private static KafkaProducer<String, String> createProducer(String clientId) throws IOException {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.getBootstrapServers("a"), "client.id", clientId),
        new StringSerializer(),
        new StringSerializer());
  }

  private static KafkaConsumer<String, String> createConsumer(String group, String protocol)
      throws IOException {
    return new KafkaConsumer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers("b"),
            "client.id",
            "reader",
            "group.id",
            group,
            "group.protocol",
            protocol,
            "enable.auto.commit",
            false),
        new StringDeserializer(),
        new StringDeserializer());
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInSameThread().ignoreExceptions().untilAsserted(assertion);
  }
}

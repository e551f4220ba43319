package io.stretchlog.system.monitoring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalInfo;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.metadata.Permit;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metrics, probes and status page of a cluster of real processes. */
class MonitoringTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Path ROOT = Path.of("..");
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Map<String, LocalInfo.Region> regions;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            directory, new LocalOptions().setBrokersPerRegion(1).setTimeout(TIMEOUT));
    cluster.createTopic("orders", 3, Map.of());
    regions = cluster.getInfo().regions();
  }

  @BeforeEach
  void healCluster() throws Exception {
    cluster.heal();
    cluster.awaitInSync(TIMEOUT);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    if (cluster != null) {
      cluster.close();
    }
  }

  /** Each such request occupies a thread and, on the admin API, one of a fixed number of slots. */
  @Test
  void connectionWithAnIncompleteRequestIsClosed() throws Exception {
    URI uri = URI.create(getControllerUrl("a"));
    try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket
          .getOutputStream()
          .write("GET /metrics HTTP/1.1\r\n".getBytes(StandardCharsets.US_ASCII));

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void alertsDashboardAndManualAgreeWithTheExportedMetrics() throws Exception {
    String metricName = "\\b((?:stretchlog|jvm|process)_[a-z_]*[a-z])\\b";
    String manual = Files.readString(ROOT.resolve("docs/monitoring.md"));
    // Groups and topics have series only while they have offsets and traffic.
    Map<String, Object> config = Map.of("bootstrap.servers", cluster.getBootstrapServers("c"));
    try (var producer =
            new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());
        Admin admin = Admin.create(config)) {
      admin
          .alterConsumerGroupOffsets(
              "billing", Map.of(new TopicPartition("orders", 0), new OffsetAndMetadata(0)))
          .all()
          .get();
      waitUntilAsserted(() -> {
        producer.send(new ProducerRecord<>("orders", "value"));
        String scrape =
            fetch(getBrokerUrl("a") + "/metrics").body()
                + fetch(getControllerUrl("a") + "/metrics").body();
        Set<String> sampleNames = findMatches("(?m)^" + metricName, scrape);
        for (String file : List.of("alerts.yml", "dashboard.json")) {
          String text = Files.readString(ROOT.resolve("deploy/monitoring").resolve(file));
          assertThat(findMatches(metricName, text)).as(file).isNotEmpty().isSubsetOf(sampleNames);
        }
        assertThat(findMatches("(?m)^# TYPE stretchlog_(\\w+)", scrape))
            .isSubsetOf(findMatches("`(\\w+)[`{]", manual));
      });
    }
  }

  @Test
  void countersMatchWhatAClientProduced() throws Exception {
    Map<String, Object> config = Map.of("bootstrap.servers", cluster.getBootstrapServers("b"));
    try (var producer =
        new KafkaProducer<>(config, new StringSerializer(), new StringSerializer())) {
      for (int i = 0; i < 500; i++) {
        producer.send(new ProducerRecord<>("orders", "key-" + i, "value"));
      }
    }
    waitUntilAsserted(() -> {
      String scrape = fetch(getBrokerUrl("b") + "/metrics").body();
      // A batch that the client resends after a timeout is acknowledged twice.
      assertThat(readSample(scrape, "produced_records_total")).isBetween(500.0, 1500.0);
      assertThat(readSample(scrape, "produce_duration_seconds_count")).isPositive();
      assertThat(readSample(scrape, "wal_write_duration_seconds_count")).isPositive();
      assertThat(readSample(scrape, "wan_sent_bytes_total"))
          .isGreaterThan(readSample(scrape, "produced_bytes_total") / 2);
      assertThat(scrape).doesNotContain("orders");
    });
    assertThat(readSample(fetch(getBrokerUrl("a") + "/metrics").body(), "produced_records_total"))
        .isZero();
  }

  @Test
  void isolatedRegionPassesItsProbesAndExportsNoClusterMetrics() throws Exception {
    cluster.isolate("c");
    waitUntilAsserted(() -> {
      String minority = fetch(getControllerUrl("c") + "/metrics").body();
      assertThat(readSample(minority, "controller_stale")).isOne();
      assertThat(minority).doesNotContain("stretchlog_cluster_");
      String majority = fetch(getControllerUrl("a") + "/metrics").body();
      assertThat(majority)
          .containsPattern("stretchlog_cluster_brokers_up\\{.*target_region=\"c\"} 0.0")
          .containsPattern("stretchlog_cluster_dependent_groups\\{.*target_region=\"a\"} [1-9]")
          .containsPattern("stretchlog_cluster_dependent_groups\\{.*target_region=\"c\"} 0.0");
      for (String url : List.of(getBrokerUrl("c"), getControllerUrl("c"))) {
        assertThat(fetch(url + "/healthz").statusCode()).isEqualTo(200);
        assertThat(fetch(url + "/readyz").statusCode()).isEqualTo(200);
      }
    });
  }

  @Test
  void regionThatRelaysACutLinkCannotBeLost() throws Exception {
    cluster.cut("a", "b");
    try (ClusterAdmin admin = cluster.createAdmin()) {
      waitUntilAsserted(() ->
          assertThat(admin.getStatus().regions())
              .filteredOn(RegionStatus::canBeLost)
              .extracting(RegionStatus::name)
              .containsExactly("a", "b"));
    }
  }

  @Test
  void statusPageTokenCanOnlyRead() throws Exception {
    String url = getControllerUrl("a");
    String authorization = "Bearer " + regions.get("a").statusPageUrl().split("#token=")[1];
    assertThat(fetch(url + "/").statusCode()).isEqualTo(200);
    assertThat(fetch(url + "/%2e%2e/StatusPage.class").statusCode()).isEqualTo(404);
    assertThat(fetch(url + "/v1/status").statusCode()).isEqualTo(401);
    assertThat(
            send(createRequest(url + "/v1/status").header("Authorization", authorization))
                .statusCode())
        .isEqualTo(200);
    HttpRequest.Builder permitRequest =
        createRequest(url + "/v1/permits")
            .header("Authorization", authorization)
            .POST(HttpRequest.BodyPublishers.ofString("{\"nodeId\": 1}"));
    assertThat(send(permitRequest).statusCode()).isEqualTo(401);
  }

  @Test
  @RequiresBrowser
  void statusPageFollowsTheLossAndReturnOfARegion() throws Exception {
    try (Browser browser = new Browser()) {
      browser.openUrl(regions.get("a").statusPageUrl());
      browser.waitForText("#verdict", "Yes, any one region");
      browser.waitForText("#brokers", regions.get("c").brokers().getFirst().address());

      cluster.isolate("c");
      browser.waitForText("#explanation", "Region c is down or cut off.");
      browser.waitForText("#risks", "orders-0");
      browser.openUrl(regions.get("c").statusPageUrl());
      browser.waitForText("#verdict", "Unknown: this view is stale");

      cluster.heal();
      browser.waitForText("#verdict", "Yes, any one region");
    }
  }

  @Test
  @RequiresBrowser
  void pageAndMetricsCountAPermittedBrokerAsDown() throws Exception {
    int brokerId = regions.get("b").brokers().getFirst().id();
    try (Browser browser = new Browser();
        ClusterAdmin admin = cluster.createAdmin()) {
      long permitId =
          admin
              .call(client -> client.requestPermit(new PermitRequest(brokerId, false, false, "")))
              .permitId();
      waitUntilAsserted(() ->
          assertThat(admin.call(client -> client.getPermit(permitId)).state())
              .isEqualTo(Permit.State.GRANTED));

      browser.openUrl(regions.get("a").statusPageUrl());
      browser.waitForText("#verdict", "Only region b");
      browser.waitForText("#explanation", "Region b has 1 node with a permit to stop.");
      browser.waitForText("#regions", "Must stay up");
      waitUntilAsserted(() ->
          assertThat(fetch(getControllerUrl("a") + "/metrics").body())
              .containsPattern("stretchlog_cluster_dependent_groups\\{.*target_region=\"a\"} [1-9]")
              .containsPattern("stretchlog_cluster_dependent_groups\\{.*target_region=\"b\"} 0.0"));

      admin.run(client -> client.withdrawPermit(permitId));
      browser.waitForText("#verdict", "Yes, any one region");
    }
  }

  private static String getBrokerUrl(String region) {
    return regions.get(region).brokers().getFirst().monitoringUrl();
  }

  private static String getControllerUrl(String region) {
    return regions.get(region).controllerUrl();
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(500)).untilAsserted(assertion);
  }

  private static Set<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(match -> match.group(1))
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private static double readSample(String scrape, String name) {
    Set<String> values = findMatches("(?m)^stretchlog_" + name + "\\{.*} (\\S+)$", scrape);
    assertThat(values).as(name).hasSize(1);
    return Double.parseDouble(values.iterator().next());
  }

  private static HttpRequest.Builder createRequest(String url) {
    return HttpRequest.newBuilder(URI.create(url)).timeout(TIMEOUT);
  }

  private static HttpResponse<String> fetch(String url) throws Exception {
    return send(createRequest(url));
  }

  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    return HTTP.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }
}

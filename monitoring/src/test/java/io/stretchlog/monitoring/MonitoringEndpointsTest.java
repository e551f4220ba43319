package io.stretchlog.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonitoringEndpointsTest {
  private static final String LABELS = "node_id=\"7\",region=\"a\",role=\"broker\"";

  private record FixedSource(Optional<String> unreadyReason) implements MonitoringEndpoints.Source {
    @Override
    public void writeMetrics(MetricWriter writer) {
      LatencyHistogram histogram = new LatencyHistogram("test_seconds", "A histogram.", 1, 10);
      histogram.recordNanos(1_000_000);
      histogram.recordNanos(1_000_001);
      histogram.recordNanos(3_000_000_000L);
      writer.addHistogram(histogram);
      writer.addGauge("lag", "A gauge.", 9, "group", "billing");
      writer.addGauge("lag", "A gauge.", 4, "group", "payroll");
      writer.addGauge("age", "A gauge.", 2, "topic", "orders");
    }

    @Override
    public Optional<String> findUnreadyReason() {
      return unreadyReason;
    }
  }

  @Test
  void unreadyNodeIsStillHealthy() throws Exception {
    try (MonitoringServer server = startServer(Runnable::run, Optional.of("draining"))) {
      assertThat(fetch(server, "/healthz")).isEqualTo("200 ok\n");
      assertThat(fetch(server, "/readyz")).isEqualTo("503 draining\n");
      assertThat(fetch(server, "/metrics")).contains("stretchlog_ready{" + LABELS + "} 0.0");
    }
  }

  @Test
  void stoppedLoopFailsBothProbesAndExportsNoOldValues() throws Exception {
    Executor stoppedLoop =
        task -> {
          throw new RejectedExecutionException();
        };
    try (MonitoringServer server = startServer(stoppedLoop, Optional.empty())) {
      assertThat(fetch(server, "/healthz")).startsWith("503 the event loop");
      assertThat(fetch(server, "/readyz")).startsWith("503 the event loop");
      assertThat(fetch(server, "/metrics"))
          .contains("stretchlog_healthy{" + LABELS + "} 0.0", "jvm_memory_used_bytes")
          .doesNotContain("stretchlog_ready");
    }
  }

  @Test
  void histogramBoundsAreInclusiveAndCumulative() throws Exception {
    try (MonitoringServer server = startServer(Runnable::run, Optional.empty())) {
      assertThat(fetch(server, "/metrics"))
          .contains(
              "stretchlog_test_seconds_bucket{" + LABELS + ",le=\"0.001\"} 1\n",
              "stretchlog_test_seconds_bucket{" + LABELS + ",le=\"0.01\"} 2\n",
              "stretchlog_test_seconds_bucket{" + LABELS + ",le=\"+Inf\"} 3\n",
              "stretchlog_test_seconds_sum{" + LABELS + "} 3.002000001\n");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/metrics",
        "/metrics?name[]=stretchlog_lag&name[]=stretchlog_age",
        "/metrics?debug=text"
      })
  void scrapeWithoutATokenGetsTheMaximumWithoutNames(String path) throws Exception {
    try (MonitoringServer server = startServer(Runnable::run, Optional.empty())) {
      assertThat(fetch(server, path))
          .contains("stretchlog_lag{group=\"(hidden)\"," + LABELS + "} 9.0", "stretchlog_age{")
          .doesNotContain("billing", "payroll", "orders");
    }
  }

  private static MonitoringServer startServer(Executor loop, Optional<String> unreadyReason)
      throws IOException {
    return new MonitoringServer(
        new InetSocketAddress("127.0.0.1", 0),
        new MonitoringEndpoints(loop, "broker", "a", 7, new FixedSource(unreadyReason)));
  }

  private static String fetch(MonitoringServer server, String path) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path);
      HttpResponse<String> response =
          client.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
      return response.statusCode() + " " + response.body();
    }
  }
}

package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The commands that interpret the cluster's status, against a controller with scripted answers. */
class StatusCommandsTest {
  private HttpServer server;

  @AfterEach
  void stopController() {
    server.stop(0);
  }

  @Test
  void decommissionDoesNotEndOnAStaleStatus() throws IOException {
    String active = formatStatus(false, "ACTIVE", "{}");
    String url =
        startController(List.of(active, formatStatus(true, "DECOMMISSIONED", "{}"), active));

    run("broker", "decommission", 1, "--controller", url)
        .assertFailure(1, "the decommission of broker 1 was cancelled");
  }

  @Test
  void statusNamesANodeWithStoppedReplicas() throws IOException {
    String url =
        startController(List.of(formatStatus(false, "ACTIVE", "{\"stoppedReplicaCount\": 2}")));

    assertThat(run("status", "--controller", url).assertSuccess().out())
        .contains("Node 1 has stopped 2 replicas");
  }

  private static String formatStatus(boolean isStale, String brokerState, String counters) {
    return """
    {"isStale": %s, "regions": [], "controllers": [], "partitionsAtRisk": [], "permits": [],
     "brokers": [{"id": 1, "state": "%s", "counters": %s}]}
    """
        .formatted(isStale, brokerState, counters);
  }

  /** Returns the URL of a controller that sends {@code statuses} in order, and repeats the last. */
  private String startController(List<String> statuses) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", exchange -> sendResponse(exchange, 200, "{}"));
    server.createContext(
        "/v1/upgrade",
        exchange -> sendResponse(exchange, 404, "{\"error\": \"NOT_FOUND\", \"message\": \"\"}"));
    server.createContext(
        "/v1/status",
        exchange -> {
          int index = Math.min(requestCount.getAndIncrement(), statuses.size() - 1);
          sendResponse(exchange, 200, statuses.get(index));
        });
    server.start();
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static void sendResponse(HttpExchange exchange, int httpStatus, String body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(httpStatus, 0);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}

package io.stretchlog.cli;

import static io.stretchlog.cli.CommandResult.run;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stretchlog.admin.ClusterStopInfo;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that interpret the cluster's status, against a controller with scripted answers. */
class StatusCommandsTest {
  private static final String LEVEL_ZERO = formatUpgrade("READY_TO_FINALIZE", 0, "0.1.0");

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

  @Test
  void rollbackIsNotCheckedAgainstAStaleFeatureLevel(@TempDir Path libDirectory)
      throws IOException {
    Files.createFile(libDirectory.resolve("stretchlog-cli-0.1.0.jar"));
    String url = startLevelZeroController(true, LEVEL_ZERO);

    run("supervisor", "upgrade", "--region", "a", "--lib", libDirectory, "--controller", url)
        .assertFailure(1, "may have been finalized");
    assertThat(run("upgrade", "status", "--controller", url).assertSuccess().err())
        .contains("cannot reach a leader");
  }

  @Test
  void clusterStopIsNotConfirmedByAnEarlierRelease() throws IOException {
    String url = startController(List.of(formatStatus(false, "ACTIVE", "{}")));
    server.createContext(
        ClusterStopInfo.PATH,
        exchange ->
            sendResponse(exchange, 200, "{\"stoppingNodeIds\": [1], \"unreachableNodeIds\": []}"));
    server.createContext("/v1/leader", HttpExchange::close);

    run("stop-cluster", "--accept-outage", "--controller", url)
        .assertFailure(1, "do not confirm their end");
  }

  @Test
  void featureLevelIsTheLeadersAndNotALaggingControllers(@TempDir Path libDirectory)
      throws IOException {
    Files.createFile(libDirectory.resolve("stretchlog-cli-0.1.0.jar"));
    String url = startLevelZeroController(false, formatUpgrade("FINALIZED", 1, "0.2.0"));

    assertThat(run("upgrade", "status", "--controller", url).assertSuccess().out())
        .contains("Feature level 1");
    run("supervisor", "upgrade", "--region", "a", "--lib", libDirectory, "--controller", url)
        .assertFailure(1, "the cluster needs release 0.2.0");
  }

  @Test
  void upgradeIsNotReportedAsFinalizedByALeaderOfThePreviousRelease() throws IOException {
    String upgrade =
        formatUpgrade("FINALIZED", 1, "0.2.0").replace("{}", "{\"0.2.1\": [2], \"0.3.0\": [1]}");
    String url = startLevelZeroController(false, upgrade);
    server.createContext("/v1/upgrade/finalize", exchange -> sendResponse(exchange, 200, upgrade));

    assertThat(run("upgrade", "status", "--controller", url).assertSuccess().out())
        .contains("an upgrade is in progress");
    run("upgrade", "finalize", "--controller", url)
        .assertFailure(1, "level 3 needs release 0.3.1 on every node");
  }

  @ParameterizedTest
  @CsvSource({"0.2.0, 0.3.0", "0.3.0, 0.2.0"})
  void supervisorUpgradeCannotSkipThePreviousRelease(
      String runningVersion, String newVersion, @TempDir Path libDirectory) throws IOException {
    Files.createFile(libDirectory.resolve("stretchlog-cli-" + newVersion + ".jar"));
    String url =
        startLevelZeroController(
            false,
            formatUpgrade("FINALIZED", 1, "0.2.0")
                .replace("{}", "{\"" + runningVersion + "\": [1]}"));

    run("supervisor", "upgrade", "--region", "a", "--lib", libDirectory, "--controller", url)
        .assertFailure(1, "run release 0.2.1 on every node first");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartThatTimesOutWithdrawsOnlyItsOwnPermit(boolean hasEarlierRequest) throws IOException {
    String url = startController(List.of(formatStatus(false, "ACTIVE", "{}")));
    String permit =
        """
        {"permitId": 7, "nodeId": 1, "region": "a", "state": "WAITING", "isRestart": true,
         "reason": "stretchlog broker restart", "blockers": []}
        """;
    AtomicBoolean isOpen = new AtomicBoolean(hasEarlierRequest);
    server.createContext(
        "/v1/permits",
        exchange -> {
          if (exchange.getRequestMethod().equals("POST")) {
            isOpen.set(true);
            sendResponse(exchange, 200, permit);
          } else {
            sendResponse(exchange, 200, isOpen.get() ? "[" + permit + "]" : "[]");
          }
        });
    server.createContext(
        "/v1/permits/7",
        exchange -> {
          if (!exchange.getRequestMethod().equals("GET")) {
            isOpen.set(false);
          }
          sendResponse(exchange, 200, permit);
        });

    run("broker", "restart", 1, "--timeout", "1s", "--controller", url)
        .assertFailure(1, "timed out");

    assertThat(isOpen.get()).isEqualTo(hasEarlierRequest);
  }

  /** Returns the URL of a controller whose own metadata has feature level 0. */
  private String startLevelZeroController(boolean isStale, String upgradeInStatus)
      throws IOException {
    String url =
        startController(
            List.of("{\"isStale\": %s, \"upgrade\": %s}".formatted(isStale, upgradeInStatus)));
    server.removeContext("/v1/upgrade");
    server.createContext("/v1/upgrade", exchange -> sendResponse(exchange, 200, LEVEL_ZERO));
    return url;
  }

  private static String formatUpgrade(String state, int featureLevel, String minRelease) {
    return """
    {"state": "%s", "featureLevel": %d, "minRelease": "%s", "nodeIdsByRelease": {}, "blockers": []}
    """
        .formatted(state, featureLevel, minRelease);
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

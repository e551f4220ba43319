package io.stretchlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import io.stretchlog.transport.tls.HttpsContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three real controllers on loopback, through the HTTPS admin API. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(180)
class ControllerServerTest {
  private static final Duration VALIDITY = Duration.ofDays(1);
  private static final List<String> REGIONS = List.of("a", "b", "c");

  private final List<ControllerServer> servers = new ArrayList<>();
  private Path directory;
  private ClusterConfig config;

  @BeforeAll
  void startControllers(@TempDir Path temporaryDirectory) throws IOException, InterruptedException {
    directory = temporaryDirectory;
    CertifiedKey authority = CertificateGenerator.createAuthority(null, VALIDITY);
    authority.write(directory.resolve("ca.crt"), directory.resolve("ca.key"));
    StringBuilder yaml =
        new StringBuilder(
            """
            peer_tls: {certificate_file: "{region}.crt", private_key_file: "{region}.key", ca_file: ca.crt}
            admin_token_file: "{region}.token"
            tuning: {controller: {shutdown_drain_timeout_ms: 0}}
            regions:
            """);
    Iterator<Integer> ports = findFreePorts(2 * REGIONS.size()).iterator();
    for (String region : REGIONS) {
      issueCertificate(authority, region);
      Files.writeString(
          directory.resolve(region + ".token"), "token-of-region-" + region + "-0123456789\n");
      yaml.append(
          "  %s: {controller: {id: %d, host: 127.0.0.1, peer_port: %d, admin_port: %d, data_directory: %1$s}}\n"
              .formatted(region, 1001 + REGIONS.indexOf(region), ports.next(), ports.next()));
    }
    config = ConfigFile.parse(yaml.toString(), directory.resolve("cluster.yaml"));
    config = config.withIdentity(ClusterIdentity.generate());
    for (ControllerConfig controller : config.getControllers()) {
      ControllerServer.formatDataDirectory(config, controller.id());
      servers.add(ControllerServer.start(config, controller.id()));
    }
    try (AdminClient client = AdminClient.createForOperator(config, "b")) {
      while (client.getStatus().controllers().stream()
              .filter(ClusterStatus.NodeStatus::isUp)
              .count()
          < 3) {
        Thread.sleep(100);
      }
    }
  }

  @AfterAll
  void stopControllers() throws IOException {
    for (ControllerServer server : servers) {
      server.getStopControl().bypassGate();
      server.close();
    }
  }

  @Test
  void missingTokenAndTokenOfAnotherRegionAreRefused() {
    for (String token : Arrays.asList(null, "guess", config.readAdminToken("b").orElseThrow())) {
      try (AdminClient client =
          new AdminClient(config.getAdminUri("a"), token, directory.resolve("ca.crt"))) {
        assertThatThrownBy(client::getStatus)
            .isInstanceOfSatisfying(
                AdminException.class, e -> assertThat(e.getHttpStatus()).isEqualTo(401));
      }
    }
  }

  @Test
  void clientTrustsTheCurrentContentOfItsCaFile() throws IOException {
    Path caFile = directory.resolve("replaced-ca.crt");
    CertificateGenerator.createAuthority(null, VALIDITY)
        .write(caFile, directory.resolve("replaced-ca.key"));
    try (AdminClient client =
        new AdminClient(
            config.getAdminUri("b"), config.readAdminToken("b").orElseThrow(), caFile)) {
      assertThatThrownBy(client::getStatus).hasMessageContaining("SSLHandshakeException");
      Files.write(caFile, Files.readAllBytes(directory.resolve("ca.crt")));
      assertThat(client.getStatus().controllers()).hasSize(3);
      Files.writeString(caFile, "");
      assertThat(client.getStatus().controllers()).as("with an invalid file").hasSize(3);
    }
  }

  @Test
  void schedulerActsOnlyOnItsOwnRegion() throws IOException {
    try (AdminClient client = AdminClient.createForScheduler(config, "c")) {
      assertThat(
              callWithRetries(
                      () -> client.requestPermit(new PermitRequest(1003, false, false, "upgrade")))
                  .state())
          .isEqualTo(Permit.State.WAITING);
      assertThatThrownBy(() ->
              callWithRetries(
                  () -> client.requestPermit(new PermitRequest(1001, false, false, ""))))
          .isInstanceOfSatisfying(
              AdminException.class, e -> assertThat(e.getHttpStatus()).isEqualTo(403));
    }
  }

  @Test
  void topicIsRefusedWhileARegionHasNoBroker() {
    try (AdminClient client = AdminClient.createForOperator(config, "a")) {
      assertThatThrownBy(() -> callWithRetries(() -> client.createTopic("orders", 3, Map.of())))
          .hasMessageContaining("region a has no registered broker");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/permits|{|400|invalid",
        "/v1/permits|[]|400|JSON object",
        "/v1/permits|{}|400|nodeId",
        "/v1/permits|{\"nodeId\":1001,\"wipeDisk\":true}|400|wipeDisk",
        "/v1/permits|{\"nodeId\":\"x\"}|400|invalid",
        "/v1/topics|{\"name\":\"t\",\"partitionCount\":1,\"configs\":{\"a\":null}}|400|is null",
        "/v1/topics|{\"name\":\"../t\",\"partitionCount\":1}|400|topic name",
        "/v1/upgrade/finalize|{\"dryRun\":true}|400|dryRun",
        "/v1/rolling-restarts?region=a|{}|400|no query parameters",
        "/v1/topics|{\"name\":\"t\",\"partitionCount\":1.9}|400|invalid",
        "/v1/rebalancing|{\"isEnabled\":\"\"}|400|invalid",
        "/v1/rebalancing|{\"isEnabled\":true,\"isEnabled\":false}|400|Duplicate",
        "/v1/topics/t|{\"resetConfigs\":[\"retention.msx\"]}|400|retention.msx",
        "/v1/permits/99999999999999999999/confirm|{}|404|has no POST"
      })
  void badRequestGetsAnErrorThatNamesTheCause(
      String path, String body, int expectedStatus, String expectedText)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(config.getAdminUri("a").resolve(path))
            .header("Authorization", "Bearer " + config.readAdminToken("a").orElseThrow())
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(HttpsContext.createClientContext(directory.resolve("ca.crt")))
            .build()) {
      HttpResponse<String> response;
      do {
        response = client.send(request, HttpResponse.BodyHandlers.ofString());
      } while (response.statusCode() == 503);
      assertThat(response.statusCode()).isEqualTo(expectedStatus);
      assertThat(response.body()).contains(expectedText);
    }
  }

  @Test
  void renewedCertificateIsServedWithoutARestart() throws IOException, InterruptedException {
    CertifiedKey renewed =
        issueCertificate(
            CertifiedKey.read(directory.resolve("ca.crt"), directory.resolve("ca.key")), "b");
    HttpRequest request =
        HttpRequest.newBuilder(config.getAdminUri("b").resolve("/v1/status")).build();
    Object served;
    do {
      Thread.sleep(200);
      try (HttpClient client =
          HttpClient.newBuilder()
              .sslContext(HttpsContext.createClientContext(directory.resolve("ca.crt")))
              .build()) {
        HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).isEqualTo(401);
        served = response.sslSession().orElseThrow().getPeerCertificates()[0];
      }
    } while (!served.equals(renewed.getCertificate()));
  }

  @Test
  void controllerWithoutATokenStartsOnlyIfInsecure() throws IOException {
    String yaml =
        ConfigFile.format(config, directory.resolve("cluster.yaml"))
            .replaceAll("admin_token_file:.*\n", "");
    ClusterConfig withoutToken = ConfigFile.parse(yaml, directory.resolve("cluster.yaml"));
    assertThatThrownBy(() -> ControllerServer.start(withoutToken, 1001))
        .hasMessageContaining("admin_token_file is missing");
  }

  private interface Call<T> {
    T call() throws IOException;
  }

  /** A loaded machine may cause a controller election at any time. */
  private static <T> T callWithRetries(Call<T> call) throws IOException {
    while (true) {
      try {
        return call.call();
      } catch (AdminException e) {
        if (e.getHttpStatus() != 503) {
          throw e;
        }
      }
    }
  }

  private CertifiedKey issueCertificate(CertifiedKey authority, String region) throws IOException {
    CertifiedKey key =
        CertificateGenerator.issueCertificate(
            authority, "controller", region, List.of("127.0.0.1"), VALIDITY);
    key.write(directory.resolve(region + ".crt"), directory.resolve(region + ".key"));
    return key;
  }

  /**
   * The ports are below the ephemeral range, so that no outgoing connection takes one before it is
   * bound.
   */
  private static List<Integer> findFreePorts(int count) {
    return new Random()
        .ints(20_000, 32_000)
        .distinct()
        .filter(port -> {
          try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return socket.isBound();
          } catch (IOException e) {
            return false;
          }
        })
        .limit(count)
        .boxed()
        .toList();
  }
}

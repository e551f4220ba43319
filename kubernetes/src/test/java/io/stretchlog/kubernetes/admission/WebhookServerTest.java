package io.stretchlog.kubernetes.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.stretchlog.transport.tls.CertificateGenerator;
import io.stretchlog.transport.tls.CertifiedKey;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The webhook's wire format. */
class WebhookServerTest {
  private static final String EVICTION =
      """
      {"request": {"uid": "1", "operation": "CREATE", "name": "stretchlog-broker-101",
       "userInfo": {"groups": ["a"], "username": "drainer"}, "oldObject": null, "dryRun": false,
       "object": {"metadata": {"annotation": "%s"}, "deleteOptions": {}}}}
      """
          .formatted("x".repeat(100_000));

  private final AtomicLong nowNanos = new AtomicLong();

  @TempDir Path directory;

  @Test
  void refusalCarriesItsCodeAndMalformedRequestsAreErrors() throws Exception {
    CertifiedKey authority = writeCertificateOfNewAuthority();
    try (WebhookServer server = startServer(request -> Verdict.requireRetry("blocked"));
        HttpClient client = createClient(authority)) {
      assertThat(sendReview(client, server, "{\"request\": {\"uid\": \"1\"}}").body())
          .endsWith(
              "\"response\":{\"uid\":\"1\",\"allowed\":false,\"status\":{\"code\":429,\"message\":\"blocked\"}}}");
      for (String body : List.of("", "{}", "not JSON")) {
        assertThat(sendReview(client, server, body).statusCode()).as(body).isEqualTo(400);
      }
      assertThat(sendReview(client, server, " ".repeat((4 << 20) + 1)).statusCode()).isEqualTo(413);
    }
  }

  @Test
  void rotatedCertificateIsServedWithoutARestart() throws Exception {
    writeCertificateOfNewAuthority();
    try (WebhookServer server = startServer(request -> Verdict.ALLOWED);
        HttpClient client = createClient(writeCertificateOfNewAuthority())) {
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreExceptions()
          .until(() ->
              sendReview(client, server, "{\"request\": {\"uid\": \"1\"}}").statusCode() == 200);
    }
  }

  @Test
  void reviewWithoutTheTokenNeverReachesTheGate() throws Exception {
    List<JsonNode> reviews = new CopyOnWriteArrayList<>();
    try (HttpClient client = createClient(writeCertificateOfNewAuthority());
        WebhookServer server =
            startServer(request -> {
              reviews.add(request);
              return Verdict.ALLOWED;
            })) {
      for (String path :
          List.of("/validate", "/validate/", "/validate/other", "/validate/secret/x")) {
        assertThat(sendReview(client, server, path, "{\"request\": {\"uid\": \"1\"}}").statusCode())
            .as(path)
            .isEqualTo(401);
      }
    }
    assertThat(reviews).isEmpty();
  }

  @Test
  void anonymousWebhookAllowsOnlyWhatHasJustBeenAdmitted() throws Exception {
    Queue<Verdict> verdicts =
        new ConcurrentLinkedQueue<>(
            List.of(Verdict.requireRetry("blocked"), Verdict.ALLOWED, Verdict.ALLOWED));
    String dryRun = EVICTION.replace("{}", "{\"dryRun\": [\"All\"]}");
    String refusal = AdmissionTable.REFUSAL.message();
    try (HttpClient client = createClient(writeCertificateOfNewAuthority());
        WebhookServer server = startServer(_ -> verdicts.remove())) {
      sendReview(client, server, EVICTION);
      sendReview(client, server, dryRun);
      assertThat(sendReview(client, server, "/verify", dryRun).body()).contains("\"allowed\":true");
      assertThat(sendReview(client, server, "/verify", EVICTION).body()).contains(refusal, "429");
      assertThat(verdicts).as("anonymous calls never reach the reviewer").hasSize(1);

      sendReview(client, server, EVICTION);
      assertThat(sendReview(client, server, "/verify", EVICTION).body())
          .contains("\"allowed\":true");
      for (String value : List.of("drainer", "101", "CREATE")) {
        assertThat(sendReview(client, server, "/verify", EVICTION.replace(value, "2")).body())
            .contains(refusal);
      }
      nowNanos.addAndGet(AdmissionTable.VALIDITY.toNanos() + 1);
      assertThat(sendReview(client, server, "/verify", EVICTION).body()).contains(refusal);
    }
  }

  @Test
  void anonymousWebhookRefusesMalformedAndOversizedFields() throws Exception {
    String longUid = "{\"request\": {\"uid\": \"" + "1".repeat(20_000) + "\"}}";
    try (HttpClient client = createClient(writeCertificateOfNewAuthority());
        WebhookServer server = startServer(_ -> Verdict.ALLOWED)) {
      for (String body : List.of("", "{}", "not JSON", longUid)) {
        assertThat(sendReview(client, server, "/verify", body).statusCode()).isEqualTo(400);
      }
    }
  }

  @Test
  void admittedEvictionLosesItsGracePeriod() throws Exception {
    try (HttpClient client = createClient(writeCertificateOfNewAuthority());
        WebhookServer server = startServer(_ -> Verdict.ALLOWED)) {
      String body =
          sendReview(client, server, EVICTION.replace("{}", "{\"gracePeriodSeconds\": 600}"))
              .body();

      assertThat(new ObjectMapper().readTree(body).at("/response/patch").binaryValue())
          .asString()
          .isEqualTo("[{\"op\":\"remove\",\"path\":\"/deleteOptions/gracePeriodSeconds\"}]");
      assertThat(sendReview(client, server, EVICTION).body()).doesNotContain("patch");
    }
  }

  private WebhookServer startServer(Function<JsonNode, Verdict> reviewer) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "secret");
    return new WebhookServer(
        new InetSocketAddress("127.0.0.1", 0),
        directory,
        tokenFile,
        reviewer,
        new AdmissionTable((_, _) -> {}, nowNanos::get, Duration.ZERO));
  }

  /** Returns the authority. */
  private CertifiedKey writeCertificateOfNewAuthority() throws IOException {
    CertifiedKey authority = CertificateGenerator.createAuthority(null, Duration.ofDays(1));
    CertificateGenerator.issueCertificate(
            authority, "webhook", null, List.of("127.0.0.1"), Duration.ofDays(1))
        .write(directory.resolve("tls.crt"), directory.resolve("tls.key"));
    return authority;
  }

  private static HttpResponse<String> sendReview(
      HttpClient client, WebhookServer server, String body) throws Exception {
    return sendReview(client, server, "/validate/secret", body);
  }

  private static HttpResponse<String> sendReview(
      HttpClient client, WebhookServer server, String path, String body) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://127.0.0.1:" + server.getPort() + path))
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString());
  }

  private static HttpClient createClient(CertifiedKey authority) throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry("ca", authority.getCertificate());
    TrustManagerFactory trustManagers =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(trusted);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trustManagers.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(context).build();
  }
}

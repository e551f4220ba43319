package io.stretchlog.kubernetes.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The webhook's wire format. */
class WebhookServerTest {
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

  private WebhookServer startServer(Function<JsonNode, Verdict> reviewer) throws IOException {
    Path tokenFile = Files.writeString(directory.resolve("token"), "secret");
    return new WebhookServer(new InetSocketAddress("127.0.0.1", 0), directory, tokenFile, reviewer);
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

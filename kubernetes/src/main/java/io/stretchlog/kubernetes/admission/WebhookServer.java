package io.stretchlog.kubernetes.admission;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.fabric8.kubernetes.client.internal.CertUtils;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.transport.tls.HttpsContext;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.util.Collections;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves AdmissionReview requests over HTTPS. The API server authenticates with a token in the URL
 * path, the only credential that a webhook configuration can carry by itself.
 */
public final class WebhookServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookServer.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A review holds two objects, and the API server limits each to about 1.5 MiB. */
  private static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final String PATH = "/validate";
  private static final int MAX_CONCURRENT_REVIEWS = 64;
  private static final int STOP_TIMEOUT_SECONDS = 15;
  private static final String CERTIFICATE_FILE_NAME = "tls.crt";

  private final @Nullable Path tokenFile;
  private final HttpsContext tls;
  private final HttpsServer server;
  private final Function<JsonNode, Verdict> reviewer;
  private final Semaphore reviewSlots = new Semaphore(MAX_CONCURRENT_REVIEWS);

  /**
   * Starts to listen. {@code tlsDirectory} holds {@code tls.crt} and {@code tls.key}, which are
   * reloaded when they change.
   *
   * @param tokenFile read for each request; null if callers are not authenticated
   */
  public WebhookServer(
      InetSocketAddress address,
      Path tlsDirectory,
      @Nullable Path tokenFile,
      Function<JsonNode, Verdict> reviewer)
      throws IOException {
    this.reviewer = reviewer;
    this.tokenFile = tokenFile;
    if (tokenFile == null) {
      LOG.warn("The webhook does not authenticate its callers: upgrade the Helm chart");
    }
    tls =
        new HttpsContext(
            tlsDirectory.resolve(CERTIFICATE_FILE_NAME),
            tlsDirectory.resolve("tls.key"),
            WebhookServer::readPrivateKey);
    server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.getServerContext()));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(PATH, this::handleExchange);
    server.start();
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  /** Stops listening, and waits for the reviews in progress. */
  @Override
  public void close() {
    server.stop(STOP_TIMEOUT_SECONDS);
    tls.close();
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!isAuthenticated(exchange)) {
        LOG.warn("Refused a review from {}: wrong webhook token", exchange.getRemoteAddress());
        sendResponse(exchange, 401, "text/plain", "the URL path lacks the webhook token");
        return;
      }
      byte[] body = exchange.getRequestBody().readNBytes(MAX_REQUEST_BYTES + 1);
      if (body.length > MAX_REQUEST_BYTES) {
        sendResponse(
            exchange,
            413,
            "text/plain",
            "the request is larger than " + MAX_REQUEST_BYTES + " bytes");
        return;
      }
      JsonNode request;
      try {
        request = JSON.readTree(body).path("request");
      } catch (JsonProcessingException e) {
        sendResponse(
            exchange, 400, "text/plain", "the request is not JSON: " + e.getOriginalMessage());
        return;
      }
      if (request.path("uid").isTextual()) {
        sendResponse(
            exchange,
            200,
            "application/json",
            formatReview(request.get("uid").asText(), reviewRequest(request)));
      } else {
        sendResponse(exchange, 400, "text/plain", "expected an AdmissionReview with request.uid");
      }
    }
  }

  private boolean isAuthenticated(HttpExchange exchange) {
    return tokenFile == null
        || MessageDigest.isEqual(
            exchange.getRequestURI().getPath().getBytes(StandardCharsets.UTF_8),
            (PATH + "/" + ConfigFile.readToken(tokenFile)).getBytes(StandardCharsets.UTF_8));
  }

  private Verdict reviewRequest(JsonNode request) {
    if (!reviewSlots.tryAcquire()) {
      return Verdict.requireRetry(
          "the webhook is already reviewing " + MAX_CONCURRENT_REVIEWS + " requests");
    }
    try {
      Verdict verdict = reviewer.apply(request);
      LOG.info(
          "{} {} by {}: {} {}",
          AdmissionReviewer.describeOperation(request),
          AdmissionReviewer.getObjectName(request),
          request.at("/userInfo/username").asText(),
          verdict.isAllowed() ? "allowed" : "refused:",
          verdict.message());
      return verdict;
    } finally {
      reviewSlots.release();
    }
  }

  private static String formatReview(String uid, Verdict verdict) {
    ObjectNode review =
        JSON.createObjectNode()
            .put("apiVersion", "admission.k8s.io/v1")
            .put("kind", "AdmissionReview");
    ObjectNode response =
        review.putObject("response").put("uid", uid).put("allowed", verdict.isAllowed());
    if (!verdict.isAllowed()) {
      response.putObject("status").put("code", verdict.code()).put("message", verdict.message());
    } else if (!verdict.message().isEmpty()) {
      response.putArray("warnings").add(verdict.message());
    }
    return review.toString();
  }

  private static void sendResponse(
      HttpExchange exchange, int status, String contentType, String body) throws IOException {
    byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
    exchange.getResponseHeaders().set("Content-Type", contentType);
    // The API server would reuse a connection to a replica that has left the Service, and it does
    // not retry a failed review.
    exchange.getResponseHeaders().set("Connection", "close");
    exchange.sendResponseHeaders(status, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  /** Helm and cert-manager write PKCS#1 keys, which the JDK cannot read. */
  private static PrivateKey readPrivateKey(Path file, String algorithm) throws IOException {
    char[] password = "in-memory".toCharArray();
    try (InputStream certificate =
            Files.newInputStream(file.resolveSibling(CERTIFICATE_FILE_NAME));
        InputStream key = Files.newInputStream(file)) {
      KeyStore store =
          CertUtils.createKeyStore(certificate, key, algorithm, password, null, password);
      for (String alias : Collections.list(store.aliases())) {
        if (store.getKey(alias, password) instanceof PrivateKey privateKey) {
          return privateKey;
        }
      }
      throw new IOException(file + " contains no private key");
    } catch (GeneralSecurityException e) {
      throw new IOException(file + " is not a valid " + algorithm + " private key", e);
    }
  }
}

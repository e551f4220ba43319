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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves AdmissionReview requests over HTTPS. The API server authenticates with a token in the URL
 * path, the only credential that a webhook configuration can carry by itself. It prints the URL of
 * a failed call unless it ignores the failure. So the webhook with the token fails open, and a
 * second, anonymous one refuses what the first has not admitted.
 */
public final class WebhookServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WebhookServer.class);
  private static final ObjectMapper JSON = new ObjectMapper();

  /** A review holds two objects, and the API server limits each to about 1.5 MiB. */
  static final int MAX_REQUEST_BYTES = 4 << 20;

  private static final String PATH = "/validate";
  private static final String VERIFICATION_PATH = "/verify";
  private static final String GRACE_PERIOD_POINTER = "/deleteOptions/gracePeriodSeconds";
  private static final int MAX_CONCURRENT_REVIEWS = 64;
  private static final int STOP_TIMEOUT_SECONDS = 15;
  private static final String CERTIFICATE_FILE_NAME = "tls.crt";

  private final Path tokenFile;
  private final HttpsContext tls;
  private final HttpsServer server;
  private final Function<JsonNode, Verdict> reviewer;
  private final AdmissionTable admissions;
  private final Semaphore reviewSlots = new Semaphore(MAX_CONCURRENT_REVIEWS);

  /**
   * Starts to listen. {@code tlsDirectory} holds {@code tls.crt} and {@code tls.key}, which are
   * reloaded when they change.
   *
   * @param tokenFile read for each request
   */
  public WebhookServer(
      InetSocketAddress address,
      Path tlsDirectory,
      Path tokenFile,
      Function<JsonNode, Verdict> reviewer,
      AdmissionTable admissions)
      throws IOException {
    this.reviewer = reviewer;
    this.admissions = admissions;
    this.tokenFile = tokenFile;
    tls =
        new HttpsContext(
            tlsDirectory.resolve(CERTIFICATE_FILE_NAME),
            tlsDirectory.resolve("tls.key"),
            WebhookServer::readPrivateKey);
    server = HttpsServer.create(address, 0);
    server.setHttpsConfigurator(new HttpsConfigurator(tls.getServerContext()));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext(PATH, this::handleExchange);
    server.createContext(VERIFICATION_PATH, this::handleVerification);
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
      if (checkUid(exchange, request)) {
        ObjectNode review = createReview(request, reviewRequest(request));
        removeGracePeriod(request, review.withObjectProperty("response"));
        sendResponse(exchange, 200, "application/json", review.toString());
      }
    }
  }

  private void handleVerification(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        JsonNode request = AnonymousReviews.readRequest(exchange.getRequestBody());
        if (checkUid(exchange, request)) {
          Verdict verdict = admissions.verifyRequest(request);
          sendResponse(
              exchange, 200, "application/json", createReview(request, verdict).toString());
        }
      } catch (JsonProcessingException e) {
        sendResponse(exchange, 400, "text/plain", "invalid request: " + e.getOriginalMessage());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Returns whether {@code request} has a uid; otherwise responds with an error. */
  private static boolean checkUid(HttpExchange exchange, JsonNode request) throws IOException {
    boolean hasUid = request.path("uid").isTextual();
    if (!hasUid) {
      sendResponse(exchange, 400, "text/plain", "expected an AdmissionReview with request.uid");
    }
    return hasUid;
  }

  /**
   * Autoscalers limit the grace period of every eviction, and the kubelet would then kill a node
   * that waits for the gate. A refusal instead would keep them from ever draining a machine.
   */
  private static void removeGracePeriod(JsonNode request, ObjectNode response) {
    if (response.path("allowed").asBoolean()
        && request.path("object").at(GRACE_PERIOD_POINTER).isNumber()) {
      String patch = "[{\"op\":\"remove\",\"path\":\"" + GRACE_PERIOD_POINTER + "\"}]";
      response.put("patchType", "JSONPatch").put("patch", patch.getBytes(StandardCharsets.UTF_8));
    }
  }

  private boolean isAuthenticated(HttpExchange exchange) {
    return MessageDigest.isEqual(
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
      if (verdict.isAllowed()) {
        admissions.recordRequest(request);
      }
      return verdict;
    } catch (IOException e) {
      return Verdict.requireRetry(String.valueOf(e.getMessage()));
    } finally {
      reviewSlots.release();
    }
  }

  private static ObjectNode createReview(JsonNode request, Verdict verdict) {
    ObjectNode review =
        JSON.createObjectNode()
            .put("apiVersion", "admission.k8s.io/v1")
            .put("kind", "AdmissionReview");
    ObjectNode response =
        review
            .putObject("response")
            .put("uid", request.get("uid").asText())
            .put("allowed", verdict.isAllowed());
    if (!verdict.isAllowed()) {
      response.putObject("status").put("code", verdict.code()).put("message", verdict.message());
    } else if (!verdict.message().isEmpty()) {
      response.putArray("warnings").add(verdict.message());
    }
    return review;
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

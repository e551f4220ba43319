package io.stretchlog.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stretchlog.metadata.config.RemoteStorageConfig;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.remote.StoreResult.Status;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which responses of a server on loopback say something about an object. */
class S3ObjectStoreTest {
  private final List<Headers> requestHeaders = new CopyOnWriteArrayList<>();
  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private HttpServer server;
  private Path credentialsFile;
  private S3ObjectStore store;

  private record Response(int status, String body) {}

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext("/", this::sendResponse);
    server.start();
    credentialsFile = directory.resolve("credentials");
    Files.writeString(credentialsFile, "[default]\naws_access_key_id=one\naws_secret_access_key=s");
    store = createStore();
  }

  private S3ObjectStore createStore() {
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    return new S3ObjectStore(
        new RemoteStorageConfig(
            endpoint, "us-east-1", "bucket", null, true, credentialsFile, null, null),
        "cluster/a/");
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @ParameterizedTest
  @CsvSource({
    "404, NoSuchKey, MISSING_KEY",
    "404, NoSuchBucket, UNAVAILABLE",
    "404, '', UNAVAILABLE",
    "403, AccessDenied, UNAVAILABLE"
  })
  void onlyNoSuchKeyProvesAMissingObject(int httpStatus, String code, Status expected) {
    addError(httpStatus, code);

    assertThat(readRange().status()).isEqualTo(expected);
  }

  @Test
  void serverThatIgnoresTheRangeIsUnavailableButAShortObjectIsNot() {
    responses.add(new Response(200, "0123456789"));
    assertThat(readRange().status()).isEqualTo(Status.UNAVAILABLE);

    addError(416, "InvalidRange");
    assertThat(readRange().getValue()).isEmpty();
  }

  @Test
  void conditionalWriteSendsItsConditionAndChecksum() {
    addError(412, "PreconditionFailed");
    StoreResult<String> result =
        awaitResult(done -> store.replaceObject("owner", new byte[0], "\"v1\"", done));

    assertThat(result.status()).isEqualTo(Status.CONFLICT);
    assertThat(requestHeaders.getLast().getFirst("If-Match")).isEqualTo("\"v1\"");
    assertThat(requestHeaders.getLast().getFirst("Content-MD5"))
        .isEqualTo("1B2M2Y8AsgTpgAmY7PhCfg==");
  }

  @Test
  void listingFollowsItsPagesAndFailsIfOneFails() {
    String page =
        "<ListBucketResult><Contents><Key>cluster/a/t/%s</Key><Size>7</Size></Contents>%s</ListBucketResult>";
    Response firstPage =
        new Response(
            200,
            page.formatted(
                "x",
                "<IsTruncated>true</IsTruncated><NextContinuationToken>n</NextContinuationToken>"));
    responses.addAll(
        List.of(
            firstPage, new Response(200, page.formatted("y", "<IsTruncated>false</IsTruncated>"))));
    assertThat(listObjects().getValue())
        .containsExactly(
            new ObjectStore.ListedObject("t/x", 7), new ObjectStore.ListedObject("t/y", 7));

    responses.add(firstPage);
    addError(403, "AccessDenied");
    assertThat(listObjects().status()).isEqualTo(Status.UNAVAILABLE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html><body>maintenance</body></html>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"
      })
  void listingThatDoesNotStateItsEndFails(String body) {
    responses.add(new Response(200, body));
    assertThat(listObjects().status()).isEqualTo(Status.UNAVAILABLE);

    responses.add(new Response(200, body));
    assertThat(awaitResult(store::listPrefixes).status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void writeWithoutAnEntityTagFails() {
    addError(200, "InternalError");

    StoreResult<String> result =
        awaitResult(done -> store.writeObject("key", List.of(new byte[1]), done));

    assertThat(result.status()).isEqualTo(Status.UNAVAILABLE);
  }

  @Test
  void credentialsAreReadForEachRequestAndErrorsNameTheirFile() throws IOException {
    Files.writeString(
        credentialsFile,
        "\uFEFF# rotated\r\n"
            + "[default]\r\n\r\n"
            + "aws_access_key_id = two\r\n"
            + "aws_secret_access_key = s\r\n");
    addError(403, "InvalidAccessKeyId");
    assertThat(readRange().message()).contains("InvalidAccessKeyId", credentialsFile.toString());
    assertThat(requestHeaders.getLast().getFirst("Authorization")).contains("Credential=two/");

    Files.writeString(credentialsFile, "[default]\naws_access_key_id = two\n");
    assertThat(readRange().message()).contains(credentialsFile + " has no aws_secret_access_key");
    assertThat(requestHeaders).hasSize(1);
  }

  @Test
  void settingsOfOtherAwsProgramsHaveNoEffect(@TempDir Path directory) throws IOException {
    Path configFile = Files.writeString(directory.resolve("config"), "[default]\n  region = x\n");
    System.setProperty("aws.configFile", configFile.toString());
    System.setProperty("aws.useFipsEndpoint", "true");
    System.setProperty("aws.useDualstackEndpoint", "true");
    store.close();
    store = createStore();
    addError(404, "NoSuchKey");

    assertThat(readRange().status()).isEqualTo(Status.MISSING_KEY);
  }

  private void addError(int httpStatus, String code) {
    String body = code.isEmpty() ? "" : "<Error><Code>" + code + "</Code></Error>";
    responses.add(new Response(httpStatus, body));
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    try (exchange) {
      requestHeaders.add(exchange.getRequestHeaders());
      exchange.getRequestBody().readAllBytes();
      Response response = responses.remove();
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private StoreResult<byte[]> readRange() {
    return awaitResult(done -> store.readRange("key", 2, 3, done));
  }

  private StoreResult<List<ObjectStore.ListedObject>> listObjects() {
    return awaitResult(done -> store.listObjects("t/", Integer.MAX_VALUE, done));
  }

  private static <T> StoreResult<T> awaitResult(Consumer<Consumer<StoreResult<T>>> request) {
    CompletableFuture<StoreResult<T>> result = new CompletableFuture<>();
    request.accept(result::complete);
    return result.join();
  }
}

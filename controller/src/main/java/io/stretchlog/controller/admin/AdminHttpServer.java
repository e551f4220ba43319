package io.stretchlog.controller.admin;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.admin.ErrorResponse;
import io.stretchlog.admin.RevokedTokens;
import io.stretchlog.controller.admin.AdminAuthenticator.Caller;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataCodec;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.DenialLog;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.tls.HttpsContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves the admin API over HTTP: it authenticates a request and hands it to the controller's loop.
 */
public final class AdminHttpServer implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_CONCURRENT_REQUESTS = 256;
  private static final long RESPONSE_TIMEOUT_SECONDS = 25;

  /** The changes that a controller executes by itself. The leader checks the others' tokens. */
  private static final Set<String> LEADERLESS_CHANGE_PATHS =
      Set.of(ClusterStopInfo.PATH, ControllerRecoveryInfo.PATH);

  /** Executes a request; may be called on any thread. */
  @FunctionalInterface
  public interface Backend {
    void executeRequest(Wire.AdminRequest request, Consumer<Wire.ControllerResponse> callback);
  }

  private final HttpServer server;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore requestSlots = new Semaphore(MAX_CONCURRENT_REQUESTS);
  private final @Nullable HttpsContext tls;
  private final String region;
  private final AdminAuthenticator authenticator;
  private final Backend backend;
  private final Supplier<MetadataImage> imageSupplier;
  private final Map<String, byte[]> constantsByPath = new HashMap<>();

  /**
   * Binds {@code address}. {@code adminToken} is null if the API is unauthenticated. {@code
   * imageSupplier} is called on any thread.
   */
  public AdminHttpServer(
      InetSocketAddress address,
      @Nullable HttpsContext tls,
      String region,
      @Nullable String adminToken,
      Supplier<MetadataImage> imageSupplier,
      Backend backend)
      throws IOException {
    this.imageSupplier = imageSupplier;
    this.tls = tls;
    this.region = region;
    authenticator = new AdminAuthenticator(region, adminToken);
    this.backend = backend;
    try {
      server =
          tls == null
              ? HttpServer.create(address, MAX_CONCURRENT_REQUESTS)
              : createHttpsServer(address, tls);
    } catch (IOException e) {
      throw new IOException(
          "cannot listen for admin requests on " + address + ": " + e.getMessage(), e);
    }
    server.setExecutor(executor);
    server.createContext("/v1/", this::handleExchange);
  }

  /** Starts answering requests. Call it after {@link #addHandler}. */
  public void start() {
    server.start();
  }

  /** Serves the paths under {@code pathPrefix} with {@code handler}, without authentication. */
  public void addHandler(String pathPrefix, HttpHandler handler) {
    server.createContext(pathPrefix, handler);
  }

  /** Answers an authenticated GET of {@code path} with {@code value}, without the leader. */
  public void addConstant(String path, Object value) {
    constantsByPath.put(path, AdminCall.toJson(value));
  }

  /** Returns whether a request with this Authorization header may read. */
  public boolean mayRead(@Nullable String header) {
    Caller caller = authenticator.findCaller("GET", header);
    return caller != null && !isRevoked(caller);
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
    if (tls != null) {
      tls.close();
    }
  }

  private static HttpServer createHttpsServer(InetSocketAddress address, HttpsContext tls)
      throws IOException {
    HttpsServer httpsServer = HttpsServer.create(address, MAX_CONCURRENT_REQUESTS);
    httpsServer.setHttpsConfigurator(new HttpsConfigurator(tls.getServerContext()));
    return httpsServer;
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Caller caller =
          authenticator.findCaller(
              exchange.getRequestMethod(), exchange.getRequestHeaders().getFirst("Authorization"));
      byte[] constant = constantsByPath.get(exchange.getRequestURI().getPath());
      if (caller == null) {
        DenialLog.logAuthenticationFailure(
            new Actor("", getClientAddress(exchange)),
            "admin API",
            exchange.getRequestMethod() + " " + exchange.getRequestURI().getRawPath());
        exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
        sendJson(
            exchange,
            401,
            AdminCall.toJson(
                new ErrorResponse(
                    "UNAUTHENTICATED",
                    "send the token of region " + region + " as 'Authorization: Bearer TOKEN'")));
      } else if (exchange.getRequestURI().getRawQuery() != null) {
        sendError(
            exchange,
            new ControllerResult(
                ControllerError.INVALID_REQUEST,
                "the admin API takes no query parameters; send the fields in a JSON body"));
      } else if (constant != null
          && exchange.getRequestMethod().equals("GET")
          && !isRevoked(caller)) {
        sendJson(exchange, 200, constant);
      } else if (!requestSlots.tryAcquire()) {
        sendError(
            exchange,
            new ControllerResult(
                ControllerError.UNAVAILABLE,
                MAX_CONCURRENT_REQUESTS + " admin requests are in progress"));
      } else {
        try {
          forwardRequest(exchange, caller);
        } finally {
          requestSlots.release();
        }
      }
    }
  }

  private boolean isRevoked(Caller caller) {
    return TokenRoutes.isRevoked(imageSupplier.get(), caller.principal());
  }

  private void forwardRequest(HttpExchange exchange, Caller caller) throws IOException {
    byte[] body = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (body.length > MAX_BODY_BYTES) {
      sendError(
          exchange,
          new ControllerResult(
              ControllerError.LIMIT_EXCEEDED,
              "the request body exceeds " + MAX_BODY_BYTES + " bytes"));
      return;
    }
    Wire.AdminRequest request =
        Wire.AdminRequest.newBuilder()
            .setMethod(exchange.getRequestMethod())
            .setPath(exchange.getRequestURI().getPath())
            .setBody(ByteString.copyFrom(body))
            .setSchedulerRegion(caller.schedulerRegion())
            .setActor(new Actor(caller.principal(), getClientAddress(exchange)).encode())
            .build();
    ControllerResult confirmation = confirmNamedToken(request);
    if (!confirmation.isSuccess()) {
      sendError(exchange, confirmation);
      return;
    }
    Wire.ControllerResponse response = executeRequest(request);
    ControllerResult result = MetadataCodec.decodeResult(response);
    if (result.isSuccess()) {
      sendJson(exchange, 200, response.getAdminBody().toByteArray());
    } else {
      sendError(exchange, result);
    }
  }

  /** This controller's image can lack a revocation, so the token must pass a read at the leader. */
  private ControllerResult confirmNamedToken(Wire.AdminRequest request) {
    if (!LEADERLESS_CHANGE_PATHS.contains(request.getPath())
        || !request.getActor().getPrincipal().startsWith(AdminAuthenticator.OPERATOR_PREFIX)) {
      return ControllerResult.SUCCESS;
    }
    ControllerResult result =
        MetadataCodec.decodeResult(
            executeRequest(
                request.toBuilder()
                    .setMethod("GET")
                    .setPath(RevokedTokens.PATH)
                    .clearBody()
                    .build()));
    return result.isSuccess() || result.error() == ControllerError.FORBIDDEN
        ? result
        : new ControllerResult(
            ControllerError.UNAVAILABLE,
            "no controller leader confirms that this named token is not revoked: use the"
                + " admin_token_file of region "
                + region);
  }

  private Wire.ControllerResponse executeRequest(Wire.AdminRequest request) {
    CompletableFuture<Wire.ControllerResponse> future = new CompletableFuture<>();
    backend.executeRequest(request, future::complete);
    Wire.ControllerResponse timeout =
        MetadataCodec.encodeResult(
                new ControllerResult(
                    ControllerError.UNAVAILABLE, "the controller's event loop did not answer"))
            .build();
    return future.completeOnTimeout(timeout, RESPONSE_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
  }

  private static String getClientAddress(HttpExchange exchange) {
    return exchange.getRemoteAddress().getAddress().getHostAddress();
  }

  private static void sendError(HttpExchange exchange, ControllerResult result) throws IOException {
    int status =
        switch (result.error()) {
          case UNAVAILABLE, NOT_LEADER -> 503;
          case FORBIDDEN -> 403;
          case NOT_FOUND, UNKNOWN_TOPIC_OR_PARTITION -> 404;
          case BLOCKED,
              CONFLICT,
              TOPIC_ALREADY_EXISTS,
              REASSIGNMENT_IN_PROGRESS,
              NO_REASSIGNMENT_IN_PROGRESS ->
              409;
          default -> 400;
        };
    sendJson(
        exchange,
        status,
        AdminCall.toJson(new ErrorResponse(result.error().name(), result.message())));
  }

  private static void sendJson(HttpExchange exchange, int status, byte[] body) throws IOException {
    exchange.getResponseHeaders().set("Content-Type", "application/json");
    exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}

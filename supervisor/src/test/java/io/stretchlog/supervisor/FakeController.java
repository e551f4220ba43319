package io.stretchlog.supervisor;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.ErrorResponse;
import io.stretchlog.admin.NodeLiveness;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;

/** The permit API of a controller with one permit, whose decisions the test makes. */
final class FakeController implements AutoCloseable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);

  volatile PermitRequest request;
  volatile Permit.State state = Permit.State.WAITING;

  /** The state in which the next request puts the permit, or null if it changes nothing. */
  volatile Permit.State stateOfNextRequest;

  /** The error with which the last check fails, or null if it passes. */
  volatile String confirmError;

  volatile String confirmErrorAfterSuccess;
  volatile boolean isBrokerUp = true;
  volatile boolean isExempt;
  volatile boolean isExpired;
  volatile Node.State brokerState = Node.State.ACTIVE;

  /** The token that the permit API requires, or null. */
  volatile String token;

  final AtomicInteger requestCount = new AtomicInteger();
  final AtomicInteger listCount = new AtomicInteger();

  FakeController() throws IOException {
    server.createContext("/v1/permits", this::handle);
    server.createContext(
        "/v1/nodes/1", exchange -> respond(exchange, 200, new NodeLiveness(1, isBrokerUp)));
    server.createContext(
        "/v1/status",
        exchange ->
            respond(
                exchange,
                200,
                Map.of(
                    "brokers",
                    List.of(Map.of("id", 1, "state", brokerState, "isUp", isBrokerUp)))));
    server.createContext(
        "/v1/brokers/1/decommission",
        exchange -> {
          brokerState =
              exchange.getRequestMethod().equals("POST")
                  ? Node.State.DECOMMISSIONED
                  : Node.State.ACTIVE;
          respond(exchange, 200, Map.of());
        });
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handle(HttpExchange exchange) throws IOException {
    requestCount.incrementAndGet();
    if (token != null
        && !("Bearer " + token).equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      respond(exchange, 401, new ErrorResponse("UNAUTHENTICATED", "wrong token"));
      return;
    }
    switch (exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath()) {
      case "GET /v1/permits" -> {
        listCount.incrementAndGet();
        respond(
            exchange, 200, request == null || state.isFinal() ? List.of() : List.of(getPermit()));
        return;
      }
      case "POST /v1/permits" -> {
        request = JSON.readValue(exchange.getRequestBody(), PermitRequest.class);
        if (stateOfNextRequest != null) {
          state = stateOfNextRequest;
          stateOfNextRequest = null;
        }
        if (isExpired) {
          isExpired = false;
          state = Permit.State.WAITING;
        }
      }
      case "DELETE /v1/permits/7" -> state = Permit.State.WITHDRAWN;
      case "POST /v1/permits/7/confirm" -> {
        String error = confirmError;
        if (error != null) {
          respond(exchange, 503, new ErrorResponse(error, "the last check failed"));
          return;
        }
        confirmError = confirmErrorAfterSuccess;
        state = Permit.State.STOPPING;
      }
      default -> {}
    }
    respond(exchange, 200, getPermit());
  }

  private PermitInfo getPermit() {
    return new PermitInfo(
        7,
        request.nodeId(),
        "a",
        1,
        state,
        request.wipesDisk(),
        request.isRestart(),
        0,
        request.reason(),
        0,
        isExempt,
        isExpired,
        List.of(Blocker.of("region b is down", -1)));
  }

  private static void respond(HttpExchange exchange, int status, Object body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(JSON.writeValueAsBytes(body));
    }
  }
}

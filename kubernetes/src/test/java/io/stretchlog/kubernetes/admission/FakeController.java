package io.stretchlog.kubernetes.admission;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ErrorResponse;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.kubernetes.Fixtures;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** An admin API with one permit, whose state the test sets. */
final class FakeController implements AutoCloseable {
  enum Behaviour {
    RESPOND,
    BLOCK_CONFIRMATION,
    DROP_CONNECTION,
    HANG
  }

  private static final ObjectMapper JSON = new ObjectMapper();

  final List<PermitRequest> requests = new CopyOnWriteArrayList<>();
  volatile Permit.State permitState = Permit.State.WAITING;
  volatile Behaviour behaviour = Behaviour.RESPOND;
  volatile ClusterStatus status =
      Fixtures.createStatus(List.of(Fixtures.createUpNode(101), Fixtures.createUpNode(1001)));

  private final HttpServer server =
      HttpServer.create(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::handleExchange);

  FakeController() throws IOException {
    server.start();
  }

  URI getUri() {
    return URI.create("http://localhost:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (behaviour == Behaviour.HANG) {
      return;
    } else if (behaviour == Behaviour.DROP_CONNECTION) {
      throw new IOException("dropped");
    } else if (path.equals("/v1/permits")) {
      requests.add(JSON.readValue(exchange.getRequestBody(), PermitRequest.class));
    } else if (path.endsWith("/confirm")) {
      if (behaviour == Behaviour.BLOCK_CONFIRMATION
          || (permitState != Permit.State.GRANTED && permitState != Permit.State.STOPPING)) {
        sendJson(exchange, 409, new ErrorResponse("BLOCKED", "the last check failed"));
        return;
      }
      permitState = Permit.State.STOPPING;
    }
    sendJson(
        exchange,
        200,
        path.equals("/v1/status") ? status : Fixtures.createPermit(101, permitState, "", false));
  }

  private static void sendJson(HttpExchange exchange, int httpStatus, Object body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(httpStatus, 0);
      exchange.getResponseBody().write(JSON.writeValueAsBytes(body));
    }
  }
}

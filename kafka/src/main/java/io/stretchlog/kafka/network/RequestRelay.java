package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.loop.CoreLink;
import java.util.Objects;
import java.util.function.Predicate;

/** Serves a client loop's request with the handler that the core loop has for its API. */
public final class RequestRelay implements RequestHandler {
  private final CoreLink link;
  private final ApiRegistry coreRegistry;
  private final RequestScheduler coreScheduler;
  private final Predicate<KafkaRequest> mayHaveBeenRepeated;

  /**
   * Creates the relay of one client loop.
   *
   * @param mayHaveBeenRepeated tests, on the core loop, whether a request has waited for so long
   *     that its client may have sent it to another broker
   */
  public RequestRelay(
      CoreLink link, ApiRegistry coreRegistry, Predicate<KafkaRequest> mayHaveBeenRepeated) {
    this.link = link;
    this.coreRegistry = coreRegistry;
    this.mayHaveBeenRepeated = mayHaveBeenRepeated;
    coreScheduler = new RequestScheduler(link.getCoreLoop());
  }

  @Override
  public void handle(KafkaRequest request) {
    if (link.isDirect()) {
      runCoreHandler(request);
      return;
    }
    ClientConnection origin = (ClientConnection) request.getConnection();
    RelayedConnection connection =
        origin.getAttachment(
            RelayedConnection.class, () -> new RelayedConnection(origin, link, coreScheduler));
    RelayedRequest relayed = new RelayedRequest(request, connection, link);
    connection.runOnCore(() -> startRequest(relayed, connection));
  }

  private void startRequest(RelayedRequest request, RelayedConnection connection) {
    if (connection.isClosing() || mayHaveBeenRepeated.test(request)) {
      // On one loop it would not have started. No later response may take its position.
      request.dropAndClose();
    } else {
      request.continueWith(this::runCoreHandler);
    }
  }

  private void runCoreHandler(KafkaRequest request) {
    Objects.requireNonNull(coreRegistry.findApi(request.getHeader().apiKey()))
        .handler()
        .handle(request);
  }
}

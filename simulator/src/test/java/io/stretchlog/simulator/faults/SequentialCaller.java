package io.stretchlog.simulator.faults;

import io.stretchlog.simulator.clients.SimulatedClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.internals.GroupCoordinatorNode;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;

/** Makes one call at a time, to a partition's leader or to a transactional id's coordinator. */
final class SequentialCaller {
  /** {@code response} is null after a timeout or a disconnection. */
  interface ResultHandler {
    void handleResult(Errors error, AbstractResponse response);
  }

  private final FaultCluster cluster;
  private final SimulatedClient client;
  private final String transactionalId;
  private Node coordinator;
  private Runnable nextCall;
  private long nextCallMillis;

  /** Identifies the present call; the response to another is ignored. */
  private int callNumber;

  SequentialCaller(FaultCluster cluster, SimulatedClient client, String transactionalId) {
    this.cluster = cluster;
    this.client = client;
    this.transactionalId = transactionalId;
    client.start(() -> {
      if (nextCall != null && nextCallMillis <= cluster.scheduler.getNowMillis()) {
        nextCall.run();
      }
    });
  }

  /** Drops the present call. Its request may still arrive. */
  void cancelCall() {
    nextCall = null;
    callNumber++;
  }

  void delayNextCall(long millis) {
    nextCallMillis = cluster.scheduler.getNowMillis() + millis;
  }

  /**
   * Pipelines as many of {@code requests} as the connection takes, and passes their errors.
   *
   * @param stallIndex if not negative, the network holds the requests from that index, and the
   *     connection fails before any response
   */
  void callLeader(
      TopicPartition partition,
      List<AbstractRequest.Builder<?>> requests,
      int stallIndex,
      Consumer<List<Errors>> handler) {
    startCall(
        () -> client.findLeader(partition),
        broker -> sendPipeline(broker, requests, stallIndex, handler));
  }

  private void sendPipeline(
      Node broker,
      List<AbstractRequest.Builder<?>> requests,
      int stallIndex,
      Consumer<List<Errors>> handler) {
    callNumber++;
    List<Errors> errors = new ArrayList<>();
    while (errors.size() < requests.size() && client.prepareToSend(broker)) {
      int index = errors.size();
      errors.add(null);
      if (index == stallIndex) {
        client.stallConnection(broker);
      }
      sendRequest(
          broker,
          requests.get(index),
          (error, _) -> {
            errors.set(index, error);
            if (!errors.contains(null)) {
              handler.accept(errors);
            }
          });
    }
    if (stallIndex >= errors.size()) {
      client.stallConnection(broker);
    }
    if (stallIndex >= 0) {
      client.disconnect(broker);
    }
  }

  /** Any broker serves groups too, so this one gets the requests for offsets. */
  void callCoordinator(AbstractRequest.Builder<?> request, ResultHandler handler) {
    if (coordinator == null || client.hasConnectionFailed(coordinator)) {
      findCoordinator(() -> callCoordinator(request, handler));
      return;
    }
    Node broker = coordinator;
    nextCall =
        () -> {
          if (client.hasConnectionFailed(broker)) {
            delayNextCall(SimulatedClient.RETRY_BACKOFF_MILLIS);
            callCoordinator(request, handler);
          } else if (client.prepareToSend(broker)) {
            callNumber++;
            sendRequest(broker, request, handler);
          }
        };
    client.wakeUp();
  }

  private void findCoordinator(Runnable onFinished) {
    coordinator = null;
    var request =
        new FindCoordinatorRequestData()
            .setKeyType(CoordinatorType.TRANSACTION.id())
            .setCoordinatorKeys(List.of(transactionalId));
    ResultHandler handler =
        (error, response) -> {
          if (error == Errors.NONE) {
            var found = ((FindCoordinatorResponse) response).coordinators().getFirst();
            coordinator = new GroupCoordinatorNode(found.nodeId(), found.host(), found.port());
          } else {
            ProtocolClient.prepareRetry(client, transactionalId, error);
          }
          onFinished.run();
        };
    startCall(
        client::findLeastLoadedBroker,
        broker -> {
          callNumber++;
          sendRequest(broker, new FindCoordinatorRequest.Builder(request), handler);
        });
  }

  private void startCall(Supplier<Node> brokerFinder, Consumer<Node> sender) {
    nextCall =
        () -> {
          Node broker = brokerFinder.get();
          if (broker != null && client.prepareToSend(broker)) {
            sender.accept(broker);
          }
        };
    client.wakeUp();
  }

  private void sendRequest(Node broker, AbstractRequest.Builder<?> request, ResultHandler handler) {
    nextCall = null;
    int number = callNumber;
    client.send(
        broker,
        request,
        response -> {
          Errors error =
              response.hasResponse()
                  ? findError(response.responseBody())
                  : Errors.NETWORK_EXCEPTION;
          cluster.trace.recordEvent(
              request.apiKey() + "-" + error, transactionalId, client.region, broker.id(), number);
          if (error.exception() instanceof InvalidMetadataException) {
            client.requestMetadataUpdate();
          }
          if (error == Errors.NOT_COORDINATOR
              || error == Errors.COORDINATOR_NOT_AVAILABLE
              || (error == Errors.NETWORK_EXCEPTION && broker.equals(coordinator))) {
            coordinator = null;
          }
          if (number == callNumber) {
            delayNextCall(error == Errors.NONE ? 0 : SimulatedClient.RETRY_BACKOFF_MILLIS);
            handler.handleResult(error, response.responseBody());
          }
        });
    client.wakeUp();
  }

  private static Errors findError(AbstractResponse response) {
    return response.errorCounts().keySet().stream()
        .filter(error -> error != Errors.NONE)
        .sorted()
        .findFirst()
        .orElse(Errors.NONE);
  }
}

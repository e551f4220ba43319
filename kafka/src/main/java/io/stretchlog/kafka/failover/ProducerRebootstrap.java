package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Makes a Java producer of release 4.4 or later abandon its requests to a silent broker. It does so
 * only when it rebootstraps, which closes its connections to all listed brokers and continues with
 * any bootstrap address. That must not be the failed broker's, so there are three steps:
 *
 * <ol>
 *   <li>Metadata lists only this broker, under the id of the first bootstrap address. The client
 *       opens that connection, and will prefer it because it is ready.
 *   <li>Metadata on it lists the silent brokers, and this one under a wrong id as every leader.
 *   <li>The client checks that id with ApiVersions, and gets REBOOTSTRAP_REQUIRED.
 * </ol>
 *
 * <p>Its connections to responding brokers must stay open: if one that it closes has a response in
 * the same poll, the client loses track of its batches until they expire. See
 * journal/silent-brokers.md.
 */
final class ProducerRebootstrap {
  private static final int FIRST_BOOTSTRAP_NODE_ID = -1;
  private static final int WRONG_NODE_ID = Integer.MAX_VALUE;
  private static final int FIRST_NODE_CHECK_VERSION = 5;
  private static final long STEP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long BOOTSTRAP_LIFETIME_MILLIS = 2_000;

  /** A client numbers all its requests in one sequence, and can open two bootstrap connections. */
  private static final int MAX_BOOTSTRAP_CORRELATION_ID = 5;

  private static final Set<ApiKeys> BOOTSTRAP_APIS =
      Set.of(ApiKeys.METADATA, ApiKeys.INIT_PRODUCER_ID);

  /** A producer after the first step. Others of its host may match, which costs them the second. */
  private record PendingClient(InetAddress address, String clientId, int correlationId) {
    boolean precedesRequest(KafkaRequest request) {
      return address.equals(request.getClientAddress())
          && clientId.equals(request.getHeader().clientId())
          && correlationId - request.getHeader().correlationId() < 0;
    }
  }

  private static final class State implements Connection.Attachment {
    boolean checksNodeId;
    boolean isBootstrapOnly;
    boolean isProducer;
    boolean isAfterSecondStep;
    long handledFailureNanos;
  }

  private final EventLoop loop;
  private final FailedBrokers failedBrokers;
  private final int nodeId;
  private final List<PendingClient> pendingClients = new ArrayList<>();

  ProducerRebootstrap(EventLoop loop, FailedBrokers failedBrokers, int nodeId) {
    this.loop = loop;
    this.failedBrokers = failedBrokers;
    this.nodeId = nodeId;
  }

  private static State getState(Connection connection) {
    return connection.getAttachment(State.class, State::new);
  }

  /** Lets the next Metadata request of {@code connection} start the steps again. */
  static void resetSteps(Connection connection) {
    getState(connection).handledFailureNanos = 0;
  }

  /** Call it for every request, after its handler has started. */
  void observeRequest(KafkaRequest request) {
    Connection connection = request.getConnection();
    State state = getState(connection);
    if (request.getBody() instanceof ApiVersionsRequest body
        && request.getVersion() >= FIRST_NODE_CHECK_VERSION
        && ClientSoftware.isJavaClient(connection)) {
      state.checksNodeId = body.data().clusterId() != null;
      state.isBootstrapOnly = !state.checksNodeId;
      if (state.isBootstrapOnly
          && request.getHeader().correlationId() <= MAX_BOOTSTRAP_CORRELATION_ID) {
        limitLifetime(connection);
      }
    } else if (state.isBootstrapOnly) {
      state.isBootstrapOnly = BOOTSTRAP_APIS.contains(request.getHeader().apiKey());
    }
    state.isProducer |= request.getHeader().apiKey() == ApiKeys.PRODUCE;
  }

  /** A rebootstrap after the failure of this broker would reuse an open bootstrap connection. */
  private void limitLifetime(Connection connection) {
    loop.scheduleMillis(
        BOOTSTRAP_LIFETIME_MILLIS,
        () -> {
          if (getState(connection).isBootstrapOnly) {
            connection.closeWhenIdle();
          }
        });
  }

  void rewriteMetadata(KafkaRequest request, MetadataResponseData response) {
    Connection connection = request.getConnection();
    State state = getState(connection);
    if (state.isBootstrapOnly && state.isAfterSecondStep) {
      limitLifetime(connection);
    }
    if (failedBrokers.isEmpty() || response.brokers().find(nodeId) == null) {
      return;
    }
    if (state.checksNodeId
        && state.isProducer
        && !failedBrokers.listSilentNodeIds().isEmpty()
        && state.handledFailureNanos != failedBrokers.getLastFailureNanos()
        && failedBrokers.hasFailedSince(connection.getOpenNanos())) {
      state.handledFailureNanos = failedBrokers.getLastFailureNanos();
      var client =
          new PendingClient(
              request.getClientAddress(),
              request.getHeader().clientId(),
              request.getHeader().correlationId());
      pendingClients.add(client);
      loop.scheduleNanos(STEP_TIMEOUT_NANOS, () -> pendingClients.remove(client));
      replaceBrokers(response, List.of(FIRST_BOOTSTRAP_NODE_ID), MetadataResponse.NO_LEADER_ID);
    } else if (state.isBootstrapOnly
        && !state.isAfterSecondStep
        && pendingClients.stream().anyMatch(client -> client.precedesRequest(request))) {
      state.isAfterSecondStep = true;
      List<Integer> nodeIds = new ArrayList<>(failedBrokers.listSilentNodeIds());
      nodeIds.add(WRONG_NODE_ID);
      replaceBrokers(response, nodeIds, WRONG_NODE_ID);
    }
  }

  /** Lists this broker's address once for each of {@code nodeIds}. */
  private void replaceBrokers(MetadataResponseData response, List<Integer> nodeIds, int leaderId) {
    MetadataResponseBroker self = response.brokers().find(nodeId);
    response.brokers().clear();
    nodeIds.forEach(id -> response.brokers().add(self.duplicate().setNodeId(id)));
    // The partitions are shared with other responses.
    response
        .topics()
        .forEach(topic ->
            topic.setPartitions(
                topic.partitions().stream()
                    .map(partition -> partition.duplicate().setLeaderId(leaderId))
                    .toList()));
  }
}

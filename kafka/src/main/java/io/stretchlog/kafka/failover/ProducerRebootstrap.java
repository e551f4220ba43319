package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.failover.ClientRecords.PendingProducer;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/**
 * Makes a Java producer of release 4.4 or later abandon its requests to a silent broker, and with
 * idempotence also those to one that stalls at times. It does so only when it rebootstraps, which
 * closes its connections to all listed brokers and continues with any bootstrap address. That must
 * not be the silent broker's, so it takes four Metadata responses:
 *
 * <ol>
 *   <li>The first lists only this broker, under a new temporary id.
 *   <li>The second, on that connection, lists it under the id of the first bootstrap address. The
 *       client opens or reuses that connection, and prefers it after the rebootstrap because it is
 *       ready.
 *   <li>The third, on the bootstrap connection, lists the silent brokers and the temporary id.
 *   <li>The fourth, on the temporary connection, is REBOOTSTRAP_REQUIRED.
 * </ol>
 *
 * <p>The client acts on that error after all other responses of its poll, so a silent broker may
 * resume at any time. Its other connections stay open. See
 * journal/bugs/k14-rebootstrap-drops-batches.md.
 */
final class ProducerRebootstrap {
  static final long STEP_TIMEOUT_MILLIS = 10_000;

  private static final int FIRST_BOOTSTRAP_NODE_ID = -1;
  private static final int TEMPORARY_ID_COUNT = 1 << 24;
  private static final int MIN_TEMPORARY_ID =
      MisroutedMetadataRecovery.PROBE_ID - TEMPORARY_ID_COUNT;

  private enum Role {
    OTHER,
    /** The client has opened the connection for this broker's id. */
    GATEWAY,
    TEMPORARY
  }

  private static final class State implements Connection.Attachment {
    Role role = Role.OTHER;
    int expectedNodeId;
    boolean isIdempotent;

    /** Whether a temporary or bootstrap connection has had its first step. */
    boolean hasCompletedStep;

    /** Of the Metadata request that ended the last rebootstrap through this connection. */
    int lastCorrelationId = -1;

    long handledFailureNanos;
  }

  private final EventLoop loop;
  private final FailedBrokers failedBrokers;
  private final BootstrapConnections bootstrapConnections;
  private final int nodeId;
  private final MisroutedMetadataRecovery recovery;
  private final ExpiringEntries<PendingProducer> pendingProducers;
  private final ExpiringEntries<Boolean> disconnections;

  ProducerRebootstrap(
      EventLoop loop,
      FailedBrokers failedBrokers,
      BootstrapConnections bootstrapConnections,
      ClientRecords records,
      int nodeId) {
    this.loop = loop;
    this.failedBrokers = failedBrokers;
    this.bootstrapConnections = bootstrapConnections;
    this.nodeId = nodeId;
    this.recovery = new MisroutedMetadataRecovery(loop, records.listings);
    this.pendingProducers = records.pendingProducers;
    this.disconnections = records.disconnections;
  }

  private static State getState(Connection connection) {
    return connection.getAttachment(State.class, State::new);
  }

  /** Lets the next Metadata request of {@code connection} start the steps again. */
  static void resetSteps(Connection connection) {
    getState(connection).handledFailureNanos = 0;
  }

  /** Returns whether the next Metadata request of {@code connection} starts the steps. */
  boolean isDue(Connection connection) {
    return BootstrapConnections.hasProduced(connection)
        && failedBrokers.hasFailedSince(connection.getOpenNanos())
        && hasUnhandledFailure(connection);
  }

  /** Lets the client's next connection start the steps instead of that of {@code request}. */
  void recordDisconnection(KafkaRequest request) {
    disconnections.addValue(loop, ClientKey.of(request), true);
  }

  boolean wasDisconnected(KafkaRequest request) {
    return disconnections.hasValues(ClientKey.of(request));
  }

  private boolean isDueAfterDisconnection(KafkaRequest request) {
    return !BootstrapConnections.hasProduced(request.getConnection())
        && wasDisconnected(request)
        && hasUnhandledFailure(request.getConnection());
  }

  private boolean hasUnhandledFailure(Connection connection) {
    State state = getState(connection);
    return state.role == Role.GATEWAY
        && state.handledFailureNanos != failedBrokers.getLastFailureNanos()
        && (!failedBrokers.listSilentNodeIds().isEmpty()
            || (state.isIdempotent && !failedBrokers.listStallingNodeIds().isEmpty()));
  }

  /** Records that the client can abandon requests without duplicating their records. */
  static void recordIdempotence(Connection connection) {
    getState(connection).isIdempotent = true;
  }

  void handleApiVersions(KafkaRequest request, RequestHandler handler) {
    ApiVersionsRequestData body = ((ApiVersionsRequest) request.getBody()).data();
    Connection connection = request.getConnection();
    State state = getState(connection);
    if (body.nodeId() == MisroutedMetadataRecovery.PROBE_ID) {
      recovery.handleProbe(request);
      return;
    } else if (body.nodeId() == nodeId) {
      state.role = Role.GATEWAY;
    } else if (body.nodeId() >= MIN_TEMPORARY_ID && state.role == Role.OTHER) {
      state.role = Role.TEMPORARY;
      state.expectedNodeId = body.nodeId();
      loop.scheduleMillis(STEP_TIMEOUT_MILLIS, connection::closeWhenIdle);
    }
    handler.handle(request);
  }

  void rewriteMetadata(KafkaRequest request, MetadataResponseData response) {
    Connection connection = request.getConnection();
    State state = getState(connection);
    if (state.role == Role.TEMPORARY && state.hasCompletedStep) {
      response.setErrorCode(Errors.REBOOTSTRAP_REQUIRED.code()).topics().clear();
    } else if (state.hasCompletedStep) {
      state.hasCompletedStep = false;
      state.lastCorrelationId = request.getHeader().correlationId();
      bootstrapConnections.releaseConnection(connection);
    } else if (failedBrokers.isEmpty() || response.brokers().find(nodeId) == null) {
      return;
    } else if ((isDue(connection) || isDueAfterDisconnection(request))
        && !failedBrokers.isFailoverDeferred(connection)) {
      state.handledFailureNanos = failedBrokers.getLastFailureNanos();
      bootstrapConnections.reserveConnections(request);
      int temporaryId = MIN_TEMPORARY_ID + loop.getRandom().nextInt(TEMPORARY_ID_COUNT);
      replaceBrokers(response, List.of(temporaryId), MetadataResponse.NO_LEADER_ID);
    } else if (state.role == Role.TEMPORARY) {
      state.hasCompletedStep = true;
      bootstrapConnections.reserveConnections(request);
      addPendingProducer(request, state.expectedNodeId);
      replaceBrokers(response, List.of(FIRST_BOOTSTRAP_NODE_ID), MetadataResponse.NO_LEADER_ID);
    } else if (BootstrapConnections.isBootstrapOnly(connection)) {
      listSilentBrokers(request, response);
    }
  }

  private void listSilentBrokers(KafkaRequest request, MetadataResponseData response) {
    List<PendingProducer> producers = findPendingProducers(request);
    if (producers.isEmpty()) {
      return;
    }
    getState(request.getConnection()).hasCompletedStep = true;
    bootstrapConnections.reserveConnections(request);
    List<Integer> nodeIds = new ArrayList<>(failedBrokers.listSilentNodeIds());
    // Beside a silent broker, the producer may lack idempotence.
    if (nodeIds.isEmpty()) {
      nodeIds.addAll(failedBrokers.listStallingNodeIds());
    }
    // The client prefers its own temporary id, because only that connection is ready.
    producers.forEach(producer -> nodeIds.add(producer.temporaryId()));
    nodeIds.add(MisroutedMetadataRecovery.PROBE_ID);
    recovery.recordListing(request);
    replaceBrokers(response, nodeIds, MisroutedMetadataRecovery.PROBE_ID);
  }

  private void addPendingProducer(KafkaRequest request, int temporaryId) {
    var producer = new PendingProducer(temporaryId, request.getHeader().correlationId());
    pendingProducers.addValue(loop, ClientKey.of(request), producer);
  }

  /** Returns the producers that may have sent {@code request} after their second step. */
  private List<PendingProducer> findPendingProducers(KafkaRequest request) {
    int lastCorrelationId = getState(request.getConnection()).lastCorrelationId;
    return pendingProducers.listValues(ClientKey.of(request)).stream()
        .filter(producer -> producer.correlationId() > lastCorrelationId)
        .filter(producer -> producer.correlationId() - request.getHeader().correlationId() < 0)
        .toList();
  }

  /**
   * Lists this broker's address once for each of {@code nodeIds}. The partitions' error makes the
   * client ask again.
   */
  private void replaceBrokers(MetadataResponseData response, List<Integer> nodeIds, int leaderId) {
    MetadataResponseBroker self = response.brokers().find(nodeId);
    response.brokers().clear();
    nodeIds.stream()
        .distinct()
        .forEach(id -> response.brokers().add(self.duplicate().setNodeId(id)));
    // The partitions are shared with other responses.
    response
        .topics()
        .forEach(topic ->
            topic.setPartitions(
                topic.partitions().stream()
                    .map(partition ->
                        partition
                            .duplicate()
                            .setLeaderId(leaderId)
                            .setErrorCode(Errors.LEADER_NOT_AVAILABLE.code()))
                    .toList()));
  }
}

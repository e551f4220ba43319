package io.stretchlog.coordinator;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.partition.transaction.CoordinatorClient;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.FindCoordinatorResponseData.Coordinator;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.FindCoordinatorResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.jspecify.annotations.Nullable;

/** Names a broker of the client's region as a coordinator; that broker forwards. */
final class FindCoordinatorHandler implements RequestHandler {
  private final GroupGateway gateway;
  private final CoordinatorClient transactions;
  private final BooleanSupplier isIsolated;

  /** {@code isIsolated} tells whether this broker is cut off from both other regions. */
  FindCoordinatorHandler(
      GroupGateway gateway, CoordinatorClient transactions, BooleanSupplier isIsolated) {
    this.transactions = transactions;
    this.isIsolated = isIsolated;
    this.gateway = gateway;
  }

  @Override
  public void handle(KafkaRequest client) {
    FindCoordinatorRequestData request = ((FindCoordinatorRequest) client.getBody()).data();
    if (client.getVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION) {
      client.respond(
          new FindCoordinatorResponseData()
              .setCoordinators(
                  request.coordinatorKeys().stream()
                      .map(key -> findCoordinator(client, request.keyType(), key))
                      .toList()));
      return;
    }
    Coordinator coordinator = findCoordinator(client, request.keyType(), request.key());
    client.respond(
        new FindCoordinatorResponseData()
            .setErrorCode(coordinator.errorCode())
            .setErrorMessage(coordinator.errorMessage())
            .setNodeId(coordinator.nodeId())
            .setHost(coordinator.host())
            .setPort(coordinator.port()));
  }

  private Coordinator findCoordinator(KafkaRequest client, byte keyType, String key) {
    boolean isTransaction = keyType == CoordinatorType.TRANSACTION.id();
    // A broker without the offsets topic may not know the cluster's feature level yet.
    if (isTransaction && !transactions.isEnabled() && !gateway.listShards().isEmpty()) {
      // librdkafka, which uses older versions, retries any error but this one until a timeout.
      // The Java client stops at both, but shows the message only with UNSUPPORTED_VERSION.
      return createError(
          key,
          client.getVersion() >= FindCoordinatorRequest.MIN_BATCHED_VERSION
              ? Errors.UNSUPPORTED_VERSION
              : Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED,
          "Transactions need feature level 2: run `stretchlog upgrade finalize`");
    }
    if (!isTransaction && keyType != CoordinatorType.GROUP.id()) {
      return createError(
          key, Errors.INVALID_REQUEST, "coordinator type " + keyType + " is not supported");
    }
    ResourceType type = isTransaction ? ResourceType.TRANSACTIONAL_ID : ResourceType.GROUP;
    if (!client.isAuthorized(AclOperation.DESCRIBE, type, key)) {
      return createError(
          key,
          isTransaction
              ? Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED
              : Errors.GROUP_AUTHORIZATION_FAILED,
          null);
    }
    Node node =
        gateway.listShards().isEmpty() || mustWithholdCoordinator(client)
            ? null
            : gateway.findGateway(client.getClientRegion(), gateway.getShard(key));
    if (node == null) {
      return createError(key, Errors.COORDINATOR_NOT_AVAILABLE, null);
    }
    return new Coordinator()
        .setKey(key)
        .setErrorMessage(null)
        .setNodeId(node.id())
        .setHost(node.host())
        .setPort(gateway.getCoordinatorPort(client, node));
  }

  /**
   * A Connect worker stops its tasks only if it finds no coordinator for a heartbeat interval.
   * Other libraries still get one, because a KafkaJS consumer would stop permanently.
   */
  private boolean mustWithholdCoordinator(KafkaRequest client) {
    return ClientSoftware.isJavaClient(client.getConnection())
        && isIsolated.getAsBoolean()
        && !gateway.shouldRedirect(client);
  }

  private static Coordinator createError(String key, Errors error, @Nullable String message) {
    return FindCoordinatorResponse.prepareCoordinatorResponse(error, key, Node.noNode())
        .setErrorMessage(message);
  }
}

package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import io.stretchlog.transport.EventLoop;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;

/** What the handlers of the transaction APIs share: checks, registration and error codes. */
record TransactionGateway(EventLoop loop, GroupGateway groups, TransactionClient coordinator) {
  static final int MAX_ID_BYTES = 1_024;

  static final long RETRY_DELAY_MILLIS = 10;

  /** The last proposal then ends before the clients' default request timeout of 30 s. */
  private static final long UNAVAILABLE_HOLD_MILLIS = 25_000;

  private static final long UNAVAILABLE_RETRY_DELAY_MILLIS = 50;

  static boolean isValidId(String transactionalId) {
    return !transactionalId.isEmpty()
        && transactionalId.getBytes(StandardCharsets.UTF_8).length <= MAX_ID_BYTES;
  }

  /** Returns why this broker does not serve the client's request for an id, or NONE. */
  Errors checkAccess(KafkaRequest client, AclOperation operation, String transactionalId) {
    if (!isValidId(transactionalId)) {
      return Errors.INVALID_REQUEST;
    }
    // Below feature level 2, this is the one error that every client treats as fatal.
    if (!coordinator.isEnabled()
        || !client.isAuthorized(operation, ResourceType.TRANSACTIONAL_ID, transactionalId)) {
      return Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED;
    }
    return groups.listShards().isEmpty() || groups.shouldRedirect(client)
        ? Errors.NOT_COORDINATOR
        : Errors.NONE;
  }

  /** Throws the error of {@link #checkAccess}, which then becomes the response. */
  void requireWriteAccess(KafkaRequest client, String transactionalId) {
    checkAccess(client, AclOperation.WRITE, transactionalId).maybeThrow();
  }

  /**
   * Proposes a Register command, and repeats it while the previous transaction completes or the
   * shard is unavailable. If librdkafka aborts after a failed registration, it sends EndTxn for a
   * transaction that does not exist, and that error is fatal.
   */
  void registerParticipants(
      KafkaRequest client,
      TransactionCommand.Builder command,
      Consumer<CoordinatorResult> callback) {
    proposeRegistration(loop.nanoTime(), client, command, callback);
  }

  private void proposeRegistration(
      long startNanos,
      KafkaRequest client,
      TransactionCommand.Builder command,
      Consumer<CoordinatorResult> callback) {
    Runnable retry = () -> proposeRegistration(startNanos, client, command, callback);
    coordinator.proposeCommand(
        command,
        result -> {
          long ageMillis = TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos);
          if (result.status() == Status.CONCURRENT
              && ageMillis < ShardRouter.HOLD_MILLIS
              && client.isConnected()) {
            loop.scheduleMillis(RETRY_DELAY_MILLIS, retry);
          } else if (result.status() == Status.UNAVAILABLE
              && ageMillis < UNAVAILABLE_HOLD_MILLIS
              && client.isConnected()
              && !groups.shouldRedirect(client)) {
            loop.scheduleMillis(UNAVAILABLE_RETRY_DELAY_MILLIS, retry);
          } else {
            callback.accept(result);
          }
        });
  }

  static Errors convertStatus(Status status) {
    return switch (status) {
      case OK -> Errors.NONE;
      case UNAVAILABLE -> Errors.NOT_COORDINATOR;
      case CONCURRENT -> Errors.CONCURRENT_TRANSACTIONS;
      case UNKNOWN_PRODUCER -> Errors.INVALID_PRODUCER_ID_MAPPING;
      case FENCED -> Errors.PRODUCER_FENCED;
      case INVALID_STATE -> Errors.INVALID_TXN_STATE;
      case TOO_MANY_PARTICIPANTS -> Errors.POLICY_VIOLATION;
    };
  }

  /** Replaces an error that the request's API and version do not have. */
  static Errors adaptError(KafkaRequest client, Errors error) {
    ApiKeys api = client.getHeader().apiKey();
    if (api == ApiKeys.TXN_OFFSET_COMMIT) {
      return switch (error) {
        case PRODUCER_FENCED -> Errors.INVALID_PRODUCER_EPOCH;
        // KafkaJS, which has no later version, retries no other code.
        case CONCURRENT_TRANSACTIONS, COORDINATOR_LOAD_IN_PROGRESS ->
            client.getVersion() <= 1
                ? Errors.UNKNOWN_TOPIC_OR_PARTITION
                : Errors.COORDINATOR_LOAD_IN_PROGRESS;
        default -> error;
      };
    }
    int firstFencedVersion = api == ApiKeys.INIT_PRODUCER_ID ? 4 : 2;
    return error == Errors.PRODUCER_FENCED && client.getVersion() < firstFencedVersion
        ? Errors.INVALID_PRODUCER_EPOCH
        : error;
  }

  static Errors getError(KafkaRequest client, CoordinatorResult result) {
    return adaptError(client, convertStatus(result.status()));
  }
}

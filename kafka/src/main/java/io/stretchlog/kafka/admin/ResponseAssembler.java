package io.stretchlog.kafka.admin;

import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.metadata.ControllerResult;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;

/**
 * Runs the asynchronous parts of one request, a bounded number at a time, and responds when all
 * have ended. Parts that have not started when the client disconnects are skipped.
 */
final class ResponseAssembler {
  private static final int MAX_CONTROLLER_CALLS = 16;
  private static final int MAX_PARTITION_CALLS = 1024;

  private final KafkaRequest request;
  private final ApiMessage response;
  private final int maxRunningCount;
  private final ArrayDeque<Consumer<Runnable>> waitingParts = new ArrayDeque<>();
  private int runningCount;
  private boolean isStarting;

  private ResponseAssembler(KafkaRequest request, ApiMessage response, int maxRunningCount) {
    this.request = request;
    this.response = response;
    this.maxRunningCount = maxRunningCount;
  }

  static ResponseAssembler createForController(KafkaRequest request, ApiMessage response) {
    return new ResponseAssembler(request, response, MAX_CONTROLLER_CALLS);
  }

  static ResponseAssembler createForPartitions(KafkaRequest request, ApiMessage response) {
    return new ResponseAssembler(request, response, MAX_PARTITION_CALLS);
  }

  /** Adds a part that fills in its share of the response and then runs its argument. */
  void addPart(Consumer<Runnable> part) {
    AdminLimits.checkCount(
        waitingParts.size() + 1L, AdminLimits.MAX_RESULT_COUNT, "topics, partitions or resources");
    waitingParts.add(part);
  }

  /**
   * Adds a controller call.
   *
   * @param call validates its input, throwing an {@link ApiException}, and calls the controller
   * @param outcome receives the result or the exception as the protocol's error
   */
  void addControllerCall(Consumer<Consumer<ControllerResult>> call, Consumer<ApiError> outcome) {
    addPart(done -> {
      try {
        call.accept(result -> {
          outcome.accept(convertResult(result));
          done.run();
        });
      } catch (ApiException e) {
        outcome.accept(ApiError.fromThrowable(e));
        done.run();
      }
    });
  }

  /** Starts the parts. Call it once, after adding all of them. */
  void startParts() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (runningCount < maxRunningCount && !waitingParts.isEmpty() && request.isConnected()) {
      runningCount++;
      waitingParts.remove().accept(this::finishPart);
    }
    isStarting = false;
    if (runningCount == 0 && waitingParts.isEmpty()) {
      request.respond(response);
    }
  }

  private void finishPart() {
    runningCount--;
    startParts();
  }

  private static ApiError convertResult(ControllerResult result) {
    Errors error =
        switch (result.error()) {
          case NONE -> Errors.NONE;
          case FORBIDDEN -> Errors.CLUSTER_AUTHORIZATION_FAILED;
          case UNAVAILABLE, NOT_LEADER -> Errors.REQUEST_TIMED_OUT;
          case INVALID_REQUEST, NOT_FOUND, CONFLICT -> Errors.INVALID_REQUEST;
          case INVALID_TOPIC -> Errors.INVALID_TOPIC_EXCEPTION;
          case INVALID_PARTITIONS -> Errors.INVALID_PARTITIONS;
          case INVALID_REPLICATION_FACTOR -> Errors.INVALID_REPLICATION_FACTOR;
          case INVALID_REPLICA_ASSIGNMENT -> Errors.INVALID_REPLICA_ASSIGNMENT;
          case INVALID_CONFIG -> Errors.INVALID_CONFIG;
          case TOPIC_ALREADY_EXISTS -> Errors.TOPIC_ALREADY_EXISTS;
          case UNKNOWN_TOPIC_OR_PARTITION -> Errors.UNKNOWN_TOPIC_OR_PARTITION;
          case LIMIT_EXCEEDED -> Errors.POLICY_VIOLATION;
          case REASSIGNMENT_IN_PROGRESS -> Errors.REASSIGNMENT_IN_PROGRESS;
          case NO_REASSIGNMENT_IN_PROGRESS -> Errors.NO_REASSIGNMENT_IN_PROGRESS;
          case ELECTION_NOT_NEEDED -> Errors.ELECTION_NOT_NEEDED;
          case BLOCKED -> Errors.PREFERRED_LEADER_NOT_AVAILABLE;
        };
    return error == Errors.NONE ? ApiError.NONE : new ApiError(error, result.message());
  }
}

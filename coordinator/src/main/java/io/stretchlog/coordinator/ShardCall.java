package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.coordinator.proto.ShardStatus;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiError;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A forwarded request at the coordinator. Only its first response is sent. */
final class ShardCall {
  private static final Logger LOG = LoggerFactory.getLogger(ShardCall.class);

  private final ShardRequest request;
  private final String gatewayRegion;
  private final Consumer<ShardResponse> responder;
  private Consumer<ShardCall> completionListener;
  private int sweepCount;
  private boolean isComplete;

  ShardCall(
      ShardRequest request,
      String gatewayRegion,
      Consumer<ShardResponse> responder,
      Consumer<ShardCall> completionListener) {
    this.request = request;
    this.gatewayRegion = gatewayRegion;
    this.responder = responder;
    this.completionListener = completionListener;
  }

  ShardRequest getRequest() {
    return request;
  }

  ClientContext getContext() {
    return new ClientContext(request);
  }

  short getClientVersion() {
    return (short) request.getClientVersion();
  }

  String getGatewayRegion() {
    return gatewayRegion;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Runs {@code action} unless the call is complete. Its exception becomes the response. */
  void runIfOpen(Runnable action) {
    if (isComplete) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException e) {
      respondWithError(e);
    }
  }

  /** Runs {@code listener} when the call completes, which it must not have yet. */
  void addCompletionListener(Consumer<ShardCall> listener) {
    completionListener = completionListener.andThen(listener);
  }

  int incrementSweepCount() {
    return ++sweepCount;
  }

  <M extends ApiMessage> M decodeBody(M target) {
    return MessageCodec.decode(target, request.getBody(), request.getBodyVersion());
  }

  void respond(ApiMessage response) {
    ByteString body;
    try {
      body = encodeBody(response);
    } catch (RuntimeException e) {
      respondWithError(e);
      return;
    }
    respondWithBody(body);
  }

  ByteString encodeBody(ApiMessage response) {
    return MessageCodec.encode(response, request.getBodyVersion());
  }

  void respondWithBody(ByteString body) {
    complete(ShardResponse.newBuilder().setStatus(ShardStatus.SHARD_STATUS_OK).setBody(body));
  }

  void respondWithStatus(ShardStatus status) {
    complete(ShardResponse.newBuilder().setStatus(status));
  }

  void respondWithError(RuntimeException exception) {
    ApiError error = ApiError.fromThrowable(exception);
    if (error.error() == Errors.UNKNOWN_SERVER_ERROR) {
      LOG.error(
          "Request with API key {} failed in offsets group {}",
          request.getApiKey(),
          request.getRaftGroupId(),
          exception);
    }
    ShardResponse.Builder response =
        ShardResponse.newBuilder()
            .setStatus(ShardStatus.SHARD_STATUS_ERROR)
            .setErrorCode(error.error().code());
    if (error.message() != null) {
      response.setErrorMessage(error.message());
    }
    complete(response);
  }

  void complete(ShardResponse.Builder response) {
    if (!isComplete) {
      isComplete = true;
      completionListener.accept(this);
      responder.accept(response.build());
    }
  }
}

package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import java.net.InetAddress;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/** A request in its connection's queue. Confined to that connection's loop. */
final class ClientRequest implements KafkaRequest {
  private final ClientConnection connection;
  private final Frame.Request frame;
  private final SharedProduceWindow.Flow window;
  private final ProduceWindow.@Nullable Admission admission;
  private boolean isStarted;
  private @Nullable Reply reply;
  private @Nullable Runnable sentTask;

  ClientRequest(ClientConnection connection, Frame.Request frame, SharedProduceWindow.Flow window) {
    this.window = window;
    this.admission = frame.isProduce() ? window.createAdmission(frame.chargedBytes()) : null;
    this.connection = connection;
    this.frame = frame;
  }

  ApiRegistry.Ordering getOrdering() {
    return frame.api().ordering();
  }

  Frame.Request getFrame() {
    return frame;
  }

  boolean isStarted() {
    return isStarted;
  }

  @Nullable Reply getReply() {
    return reply;
  }

  @Override
  public void continueWith(RequestHandler handler) {
    if (connection.getAuthentication().isRevoked()) {
      // No later response may take the position of the omitted one.
      runWhenSent(connection::closeAfterClient);
      connection.closeWhenIdle();
      completeWithoutResponse();
    } else {
      connection.runHandler(this, handler);
    }
  }

  void runHandler(RequestHandler handler) {
    isStarted = true;
    try {
      handler.handle(this);
    } catch (ApiException e) {
      AbstractResponse response = reply == null ? frame.body().getErrorResponse(0, e) : null;
      if (response == null) {
        throw e;
      }
      respond(response.data());
    }
  }

  void onSent() {
    if (sentTask != null) {
      sentTask.run();
    }
  }

  @Override
  public RequestHeader getHeader() {
    return frame.header();
  }

  @Override
  public AbstractRequest getBody() {
    return frame.body();
  }

  @Override
  public KafkaPrincipal getPrincipal() {
    return connection.getPrincipal();
  }

  @Override
  public InetAddress getClientAddress() {
    return connection.getClientAddress();
  }

  @Override
  public String getClientRegion() {
    return connection.getClientRegion();
  }

  @Override
  public boolean hasPermission(
      AclOperation operation, ResourceType resourceType, String resourceName) {
    return connection.isAuthorized(getPrincipal(), operation, resourceType, resourceName);
  }

  @Override
  public boolean isConnected() {
    return connection.isOpen();
  }

  @Override
  public Connection getConnection() {
    return connection;
  }

  @Override
  public void respond(ApiMessage response) {
    int correlationId = frame.header().correlationId();
    complete(new Reply.Response(correlationId, response, getVersion(), frame.chargedBytes()));
  }

  @Override
  public void completeWithoutResponse() {
    complete(new Reply.Empty(frame.chargedBytes()));
  }

  @Override
  public void runWhenSent(Runnable task) {
    if (reply != null) {
      throw new IllegalStateException("runWhenSent must be called before the response");
    }
    Runnable earlierTask = sentTask;
    sentTask =
        earlierTask == null
            ? task
            : () -> {
              earlierTask.run();
              task.run();
            };
  }

  @Override
  public void chargeProduceWindow(int bytes) {
    if (admission != null && reply == null) {
      window.extendAdmission(admission, bytes);
    }
  }

  @Override
  public void releaseProduceWindow() {
    if (admission != null && reply == null) {
      window.excludeHeldRequest(admission);
    }
  }

  private void complete(Reply newReply) {
    if (reply != null) {
      throw new IllegalStateException("request " + frame.header() + " was answered twice");
    }
    reply = newReply;
    if (admission != null) {
      window.releaseBytes(admission);
    }
    connection.advance();
  }
}

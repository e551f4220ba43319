package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.loop.CoreLink;
import java.net.InetAddress;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client loop's request as the core loop's handlers see it. Confined to the core loop. */
final class RelayedRequest implements KafkaRequest {
  private static final Logger LOG = LoggerFactory.getLogger(RelayedRequest.class);

  private final KafkaRequest origin;
  private final RelayedConnection connection;
  private final CoreLink link;
  private final KafkaPrincipal principal;
  private boolean isAnswered;

  /** Call it on the client loop. */
  RelayedRequest(KafkaRequest origin, RelayedConnection connection, CoreLink link) {
    this.origin = origin;
    this.connection = connection;
    this.link = link;
    principal = origin.getPrincipal();
  }

  @Override
  public void continueWith(RequestHandler handler) {
    if (connection.getOrigin().getAuthentication().isRevoked()) {
      dropAndClose();
      return;
    }
    try {
      runHandler(handler);
    } catch (RuntimeException e) {
      LOG.error("Handler of {} failed", getHeader().apiKey(), e);
      connection.close("internal error");
    }
  }

  private void runHandler(RequestHandler handler) {
    try {
      handler.handle(this);
    } catch (ApiException e) {
      AbstractResponse response = isAnswered ? null : getBody().getErrorResponse(0, e);
      if (response == null) {
        throw e;
      }
      respond(response.data());
    }
  }

  @Override
  public void respond(ApiMessage response) {
    complete(() -> origin.respond(response));
  }

  @Override
  public void completeWithoutResponse() {
    complete(origin::completeWithoutResponse);
  }

  /** Closes the connection after the earlier responses, without answering this request. */
  void dropAndClose() {
    connection.closeWhenIdle();
    complete(() -> {
      origin.runWhenSent(connection.getOrigin()::closeAfterClient);
      origin.completeWithoutResponse();
    });
  }

  private void complete(Runnable completion) {
    if (isAnswered) {
      throw new IllegalStateException("request " + getHeader() + " was answered twice");
    }
    isAnswered = true;
    link.runOnClientLoop(completion);
  }

  @Override
  public void runWhenSent(Runnable task) {
    link.runOnClientLoop(() -> origin.runWhenSent(() -> connection.runOnCore(task)));
  }

  @Override
  public RequestHeader getHeader() {
    return origin.getHeader();
  }

  @Override
  public AbstractRequest getBody() {
    return origin.getBody();
  }

  @Override
  public KafkaPrincipal getPrincipal() {
    return principal;
  }

  @Override
  public InetAddress getClientAddress() {
    return origin.getClientAddress();
  }

  @Override
  public String getClientRegion() {
    return origin.getClientRegion();
  }

  @Override
  public boolean hasPermission(AclOperation operation, ResourceType type, String name) {
    return connection.getOrigin().isAuthorized(principal, operation, type, name);
  }

  @Override
  public boolean isConnected() {
    return connection.getOrigin().isSocketOpen();
  }

  @Override
  public Connection getConnection() {
    return connection;
  }
}

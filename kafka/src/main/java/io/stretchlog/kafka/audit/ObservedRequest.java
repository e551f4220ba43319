package io.stretchlog.kafka.audit;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import java.net.InetAddress;
import java.util.function.Consumer;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * Passes the handler's response to {@code observer}, which sends it. A handler's exception is not
 * observed.
 */
final class ObservedRequest implements KafkaRequest {
  private final KafkaRequest origin;
  private final Consumer<ApiMessage> observer;

  ObservedRequest(KafkaRequest origin, Consumer<ApiMessage> observer) {
    this.origin = origin;
    this.observer = observer;
  }

  @Override
  public void respond(ApiMessage response) {
    observer.accept(response);
  }

  @Override
  public void continueWith(RequestHandler handler) {
    origin.continueWith(_ -> handler.handle(this));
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
    return origin.getPrincipal();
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
    return origin.hasPermission(operation, type, name);
  }

  @Override
  public boolean isConnected() {
    return origin.isConnected();
  }

  @Override
  public void completeWithoutResponse() {
    origin.completeWithoutResponse();
  }

  @Override
  public void runWhenSent(Runnable task) {
    origin.runWhenSent(task);
  }

  @Override
  public Connection getConnection() {
    return origin.getConnection();
  }
}

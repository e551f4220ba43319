package io.stretchlog.kafka.api;

import io.stretchlog.metadata.audit.Actor;
import io.stretchlog.metadata.audit.DenialLog;
import java.net.InetAddress;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;

/**
 * A parsed client request and the means to answer it. Confined to its handler's loop.
 *
 * <p>A handler calls exactly one of the {@code respond} methods, once, at any later time. The
 * connection sends responses in request order and discards them after it has closed.
 */
public interface KafkaRequest {
  RequestHeader getHeader();

  /** Returns the body. Its buffers are on the heap and may be retained. */
  AbstractRequest getBody();

  KafkaPrincipal getPrincipal();

  InetAddress getClientAddress();

  /** Returns the region whose {@code client_cidrs} match the client, otherwise this broker's. */
  String getClientRegion();

  /** Returns the client as the audit trail names it. */
  default Actor getActor() {
    return new Actor(getPrincipal().toString(), getClientAddress().getHostAddress());
  }

  /** Returns whether the ACLs allow this request's principal the operation on the resource. */
  boolean hasPermission(AclOperation operation, ResourceType resourceType, String resourceName);

  /** Like {@link #hasPermission}, for a check that refuses the request: a denial is logged. */
  default boolean isAuthorized(AclOperation operation, ResourceType type, String resourceName) {
    boolean isAllowed = hasPermission(operation, type, resourceName);
    if (!isAllowed) {
      DenialLog.logAuthorizationFailure(
          getActor(), type + " " + resourceName, operation + " in " + getHeader().apiKey());
    }
    return isAllowed;
  }

  /** Returns false once the connection has closed, so that a long wait can end early. */
  boolean isConnected();

  /**
   * Returns whether a request that has waited must be dropped, because its client has disconnected
   * and may have repeated it at another broker. No client repeats a batch with {@code acks=0}.
   */
  default boolean isAbandoned() {
    return !isConnected() && !(getBody() instanceof ProduceRequest produce && produce.acks() == 0);
  }

  /** Sends {@code response}, the {@code ...ResponseData} of this request's API. */
  void respond(ApiMessage response);

  /** Ends a Produce request with {@code acks=0}, or a request whose connection is closing. */
  void completeWithoutResponse();

  /** Runs {@code task} when the response is sent, which is after all earlier responses. */
  void runWhenSent(Runnable task);

  Connection getConnection();

  /** Counts {@code bytes} more for this request in the Produce window. */
  default void chargeProduceWindow(int bytes) {}

  /** Stops counting this request's bytes in the Produce window. May be called repeatedly. */
  default void releaseProduceWindow() {}

  /** Continues in a later task, with the exception handling of {@link RequestHandler#handle}. */
  default void continueWith(RequestHandler handler) {
    handler.handle(this);
  }

  /** Fails every part of the request with {@code error}. */
  default void respondWithError(Errors error) {
    respond(getBody().getErrorResponse(0, error.exception()).data());
  }

  default short getVersion() {
    return getHeader().apiVersion();
  }
}

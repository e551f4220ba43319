package io.stretchlog.coordinator;

import io.stretchlog.coordinator.proto.ShardRequest;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** The client behind a forwarded request, as the coordinator library sees it. */
record ClientContext(ShardRequest request) implements AuthorizableRequestContext {
  /** The context of requests that the coordinator makes itself. */
  static final ClientContext INTERNAL = new ClientContext(ShardRequest.getDefaultInstance());

  @Override
  public String listenerName() {
    return "forwarded";
  }

  /** The library never reads it, and the client's connection ends at the gateway. */
  @Override
  public SecurityProtocol securityProtocol() {
    return SecurityProtocol.PLAINTEXT;
  }

  @Override
  public KafkaPrincipal principal() {
    return new KafkaPrincipal(request.getPrincipalType(), request.getPrincipalName());
  }

  @Override
  public InetAddress clientAddress() {
    try {
      return InetAddress.getByAddress(request.getClientAddress().toByteArray());
    } catch (UnknownHostException e) {
      throw new UncheckedIOException(
          "client_address has " + request.getClientAddress().size() + " bytes", e);
    }
  }

  @Override
  public int requestType() {
    return request.getApiKey();
  }

  @Override
  public int requestVersion() {
    return request.getClientVersion();
  }

  @Override
  public String clientId() {
    return request.getClientId();
  }

  @Override
  public int correlationId() {
    return 0;
  }
}

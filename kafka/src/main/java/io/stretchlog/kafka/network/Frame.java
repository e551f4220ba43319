package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.ApiRegistry;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;

/**
 * One size-delimited message from a client.
 *
 * <p>Each frame is answered by exactly one {@link Reply}, which returns its {@code chargedBytes}.
 */
sealed interface Frame {
  int chargedBytes();

  /** Returns false for a Produce request with {@code acks=0}, which the client never resends. */
  default boolean expectsResponse() {
    return !(this instanceof Request request
        && request.body() instanceof ProduceRequest produce
        && produce.acks() == 0);
  }

  /** A request of a served API and version. */
  record Request(
      RequestHeader header,
      AbstractRequest body,
      ApiRegistry.Api api,
      int chargedBytes,
      long receivedNanos)
      implements Frame {
    boolean isProduce() {
      return header.apiKey() == ApiKeys.PRODUCE;
    }
  }

  /** An ApiVersions request of a version that is too new to parse. */
  record UnsupportedApiVersions(int correlationId, int chargedBytes) implements Frame {}

  /** A SASL token without a request header, which follows SaslHandshake version 0. */
  record SaslToken(byte[] bytes, int chargedBytes) implements Frame {}
}

package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import java.util.Objects;
import org.apache.kafka.common.protocol.ApiKeys;

/**
 * Identifies the clients that get one gateway for all partitions. When KafkaJS retries a send, it
 * skips each broker that has already answered, and so drops the records of partitions that have
 * moved there. A send to one broker has no such answer. See
 * journal/bugs/kafkajs-batch-lost-at-restart.md.
 */
final class SingleGatewayClients {
  /** The highest version that KafkaJS supports. It sends no software name. */
  private static final short METADATA_VERSION = 6;

  private static final class State implements Connection.Attachment {
    boolean usesOtherVersion;
  }

  private SingleGatewayClients() {}

  /** Call it for each Metadata request, before its response is built. */
  static void recordMetadataRequest(KafkaRequest request) {
    getState(request).usesOtherVersion = request.getVersion() != METADATA_VERSION;
  }

  private static State getState(KafkaRequest request) {
    return request.getConnection().getAttachment(State.class, State::new);
  }

  /** Returns whether the response to {@code request} must name one leader for all partitions. */
  static boolean needsSingleGateway(KafkaRequest request) {
    return request.getHeader().apiKey() == ApiKeys.METADATA
        && request.getVersion() == METADATA_VERSION
        && mayUseSingleGateway(request);
  }

  /**
   * Returns whether the client of {@code request} may have received such a response, possibly on
   * another connection. Other libraries use that version too, so it includes all of their requests,
   * unless this connection has asked for Metadata in another version.
   */
  static boolean mayUseSingleGateway(KafkaRequest request) {
    return ClientSoftware.isLegacyRequest(request) && !getState(request).usesOtherVersion;
  }

  /** Returns a hash that is equal for all connections of a client, on every broker. */
  static int computeClientHash(KafkaRequest request) {
    return Objects.hash(
        request.getClientAddress().getHostAddress(), request.getHeader().clientId());
  }
}

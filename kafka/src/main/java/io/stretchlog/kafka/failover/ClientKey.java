package io.stretchlog.kafka.failover;

import io.stretchlog.kafka.api.KafkaRequest;
import java.net.InetAddress;

/** What the connections of one client have in common. Other processes of its host may share it. */
record ClientKey(InetAddress address, String clientId) {
  static ClientKey of(KafkaRequest request) {
    return new ClientKey(request.getClientAddress(), request.getHeader().clientId());
  }
}

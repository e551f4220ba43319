package io.stretchlog.kafka.network;

import io.stretchlog.kafka.api.Connection;
import java.net.InetAddress;

/** Learns of each connection whose first write lacks idempotence and expects a response. */
@FunctionalInterface
public interface ProducerAnnouncer {
  /** The connection starts no request until {@code task} runs, which can be at once. */
  void announceProducer(Connection connection, InetAddress address, String clientId, Runnable task);
}

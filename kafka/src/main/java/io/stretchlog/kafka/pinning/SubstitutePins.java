package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.pinning.ConnectionPin.Kind;
import io.stretchlog.transport.EventLoop;
import java.util.SplittableRandom;

/**
 * Keeps librdkafka without idempotence at the substitutes of a degraded broker after its recovery,
 * because the client would move its partitions without waiting for its requests. Each connection on
 * which it learns of a substitute or writes to one holds a key for the client and that broker.
 * Confined to one loop. See journal/bugs/librdkafka-reordered-at-handover.md.
 */
final class SubstitutePins {
  private final EventLoop loop;
  private final PinExchange exchange;

  SubstitutePins(EventLoop loop, PinExchange exchange) {
    this.loop = loop;
    this.exchange = exchange;
  }

  /**
   * Records that the client of {@code connection} uses a substitute of broker {@code nodeId}, for a
   * reason other than that broker's restart or exit.
   */
  void recordSubstitution(Connection connection, int nodeId) {
    ConnectionPin pin = ConnectionPin.of(connection);
    Long clientKey = pin.clientKey;
    if (pin.isClosed
        || clientKey == null
        || !isApplicable(connection)
        || pin.substituteWithdrawalsByNodeId.containsKey(nodeId)
        || !(pin.kind == Kind.PINNED || (pin.kind == Kind.UNKNOWN && isAnnounced(clientKey)))) {
      return;
    }
    long key = computeKey(clientKey, nodeId);
    pin.substituteWithdrawalsByNodeId.put(nodeId, () -> exchange.withdrawKey(key));
    exchange.announceKey(key, () -> {});
  }

  /** Returns whether the client of {@code connection} may use substitutes of {@code nodeId}. */
  boolean avoidsBroker(Connection connection, int nodeId) {
    ConnectionPin pin = ConnectionPin.of(connection);
    Long clientKey = pin.clientKey;
    return clientKey != null
        && isApplicable(connection)
        && (pin.substituteWithdrawalsByNodeId.containsKey(nodeId)
            || isAnnounced(computeKey(clientKey, nodeId)));
  }

  private boolean isAnnounced(long key) {
    for (BrokerPins pins : exchange.getPinsByNodeId().values()) {
      if (pins.hasKey(key) && !pins.isExpired(loop.nanoTime())) {
        return true;
      }
    }
    return false;
  }

  private boolean isApplicable(Connection connection) {
    return exchange.isEnabled()
        && ClientSoftware.of(connection).getLibrary() == ClientSoftware.Library.LIBRDKAFKA;
  }

  private static long computeKey(long clientKey, int nodeId) {
    return clientKey ^ new SplittableRandom(nodeId).nextLong();
  }
}

package io.stretchlog.kafka.pinning;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.pinning.ConnectionPin.Kind;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.Timer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps librdkafka without idempotence at the substitutes of a degraded broker after its recovery,
 * because the client would move its partitions without waiting for its requests. Each connection on
 * which it learns of a substitute or writes to one holds a key for the client and that broker.
 *
 * <p>A client that has not written yet may be a consumer or an admin client, so it gets a tentative
 * key. That takes effect with its first write, and ends if it learns of the recovery before.
 * Confined to one loop. See journal/bugs/librdkafka-reordered-at-handover.md.
 */
final class SubstitutePins {
  /** The default {@code metadata.max.age.ms} of librdkafka. */
  private static final long RETENTION_MILLIS = TimeUnit.MINUTES.toMillis(15);

  private static final int MAX_RETAINED_KEY_COUNT = 10_000;

  private final EventLoop loop;
  private final PinExchange exchange;

  /** The timers that withdraw the tentative keys of closed connections. */
  private final Map<Long, Timer> timersByRetainedKey = new HashMap<>();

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
        || pin.kind == Kind.UNPINNED
        || !hasWritten(pin, clientKey)) {
      return;
    }
    long key = computeKey(clientKey, nodeId);
    pin.substituteWithdrawalsByNodeId.put(nodeId, () -> exchange.withdrawKey(key));
    exchange.announceKey(key, () -> {});
  }

  /** Like {@link #recordSubstitution}, for a Metadata response that has {@code topicNames}. */
  void recordMetadata(Connection connection, int nodeId, Set<String> topicNames) {
    recordSubstitution(connection, nodeId);
    ConnectionPin pin = ConnectionPin.of(connection);
    Long clientKey = pin.clientKey;
    if (pin.isClosed
        || clientKey == null
        || !isApplicable(connection)
        || pin.kind != Kind.UNKNOWN
        || topicNames.isEmpty()) {
      return;
    }
    pin.substitutedTopicNames.addAll(topicNames);
    if (!pin.tentativeWithdrawalsByNodeId.containsKey(nodeId)) {
      long key = computeTentativeKey(clientKey, nodeId);
      // Such a client closes its bootstrap connection, and keeps the metadata.
      boolean isRetained = ClientSoftware.of(connection).disconnectsFromUnlistedBrokers();
      pin.tentativeWithdrawalsByNodeId.put(
          nodeId,
          () -> {
            if (isRetained && pin.isClosed && pin.kind == Kind.UNKNOWN) {
              retainKey(key);
            } else {
              exchange.withdrawKey(key);
            }
          });
      exchange.announceKey(key, () -> {});
    }
  }

  /** Takes over one announcement of {@code key}, and withdraws it after the retention time. */
  private void retainKey(long key) {
    Timer previous = timersByRetainedKey.remove(key);
    if (previous != null) {
      previous.cancel();
      exchange.withdrawKey(key);
    }
    Runnable withdrawal =
        () -> {
          timersByRetainedKey.remove(key);
          exchange.withdrawKey(key);
        };
    if (timersByRetainedKey.size() < MAX_RETAINED_KEY_COUNT) {
      timersByRetainedKey.put(key, loop.scheduleMillis(RETENTION_MILLIS, withdrawal));
    } else {
      withdrawal.run();
    }
  }

  /**
   * Ends the tentative keys for {@code gatewayIds} if the client has still not written, and its
   * Metadata response replaces all leaders that it has learned from the substitution.
   */
  void releaseIdleClient(
      Connection connection, List<Integer> gatewayIds, Predicate<Set<String>> includesTopics) {
    ConnectionPin pin = ConnectionPin.of(connection);
    Long clientKey = pin.clientKey;
    if (clientKey == null
        || pin.tentativeWithdrawalsByNodeId.isEmpty()
        || hasWritten(pin, clientKey)
        || !includesTopics.test(pin.substitutedTopicNames)) {
      return;
    }
    for (int nodeId : gatewayIds) {
      Runnable withdrawal = pin.tentativeWithdrawalsByNodeId.remove(nodeId);
      if (withdrawal != null) {
        withdrawal.run();
      }
    }
    pin.substitutedTopicNames.clear();
  }

  /** Returns whether the client of {@code connection} may use substitutes of {@code nodeId}. */
  boolean mayUseSubstitutes(Connection connection, int nodeId) {
    Long clientKey = ConnectionPin.of(connection).clientKey;
    return clientKey != null
        && isApplicable(connection)
        && (avoidsBroker(connection, nodeId)
            || hasEffectiveTentativeKey(connection, clientKey, nodeId));
  }

  /** Returns whether Metadata must name the substitutes of {@code nodeId} on {@code connection}. */
  boolean avoidsBroker(Connection connection, int nodeId) {
    ConnectionPin pin = ConnectionPin.of(connection);
    Long clientKey = pin.clientKey;
    if (clientKey == null || !isApplicable(connection)) {
      return false;
    }
    // If that broker has the key, the tentative one may be another process's.
    return pin.substituteWithdrawalsByNodeId.containsKey(nodeId)
        || pin.tentativeWithdrawalsByNodeId.containsKey(nodeId)
        || isAnnounced(computeKey(clientKey, nodeId))
        || (hasEffectiveTentativeKey(connection, clientKey, nodeId)
            && !hasKey(exchange.getPinsByNodeId().get(nodeId), clientKey));
  }

  private boolean hasEffectiveTentativeKey(Connection connection, long clientKey, int nodeId) {
    return isAnnounced(computeTentativeKey(clientKey, nodeId))
        && hasWritten(ConnectionPin.of(connection), clientKey);
  }

  private boolean hasWritten(ConnectionPin pin, long clientKey) {
    return pin.kind == Kind.PINNED || isAnnounced(clientKey);
  }

  private boolean isAnnounced(long key) {
    for (BrokerPins pins : exchange.getPinsByNodeId().values()) {
      if (hasKey(pins, key)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasKey(@Nullable BrokerPins pins, long key) {
    return pins != null && pins.hasKey(key) && !pins.isExpired(loop.nanoTime());
  }

  private boolean isApplicable(Connection connection) {
    return exchange.isEnabled()
        && ClientSoftware.of(connection).getLibrary() == ClientSoftware.Library.LIBRDKAFKA;
  }

  private static long computeKey(long clientKey, int nodeId) {
    return clientKey ^ new SplittableRandom(nodeId).nextLong();
  }

  private static long computeTentativeKey(long clientKey, int nodeId) {
    return ~computeKey(clientKey, nodeId);
  }
}

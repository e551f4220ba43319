package io.stretchlog.kafka.failover;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Values per client that expire after a fixed time. Thread-safe. */
final class ExpiringEntries<V> {
  private final long lifetimeMillis;
  private final Map<ClientKey, List<V>> valuesByClient = new HashMap<>();

  ExpiringEntries(long lifetimeMillis) {
    this.lifetimeMillis = lifetimeMillis;
  }

  /** Adds {@code value} until a timer of {@code loop}, which is the caller's, removes it. */
  synchronized void addValue(EventLoop loop, ClientKey client, V value) {
    valuesByClient.computeIfAbsent(client, _ -> new ArrayList<>()).add(value);
    loop.scheduleMillis(lifetimeMillis, () -> removeValue(client, value));
  }

  private synchronized void removeValue(ClientKey client, V value) {
    valuesByClient.computeIfPresent(
        client, (_, values) -> values.remove(value) && values.isEmpty() ? null : values);
  }

  synchronized boolean hasValues(ClientKey client) {
    return valuesByClient.containsKey(client);
  }

  /** Returns the values in the order of their addition. */
  synchronized List<V> listValues(ClientKey client) {
    return List.copyOf(valuesByClient.getOrDefault(client, List.of()));
  }
}

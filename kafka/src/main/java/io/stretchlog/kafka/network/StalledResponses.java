package io.stretchlog.kafka.network;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Enforces the response budget, across the connections of all loops. Thread-safe. */
final class StalledResponses {
  private final MemoryBudget budget;
  private final Set<ClientConnection> connections = new LinkedHashSet<>();

  StalledResponses(MemoryBudget budget) {
    this.budget = budget;
  }

  synchronized void addConnection(ClientConnection connection) {
    connections.add(connection);
  }

  synchronized void removeConnection(ClientConnection connection) {
    connections.remove(connection);
  }

  /** Spares the newest response, so that one that exceeds the budget by itself is still sent. */
  synchronized void closeStalledConnections(long nowNanos) {
    while (budget.isExhausted()) {
      List<ClientConnection> stalled =
          connections.stream().filter(connection -> connection.getUnsentBytes() > 0).toList();
      if (stalled.size() <= 1) {
        return;
      }
      Collections.max(
              stalled,
              Comparator.comparingLong(connection -> connection.getSendStallNanos(nowNanos)))
          .abandonResponses(
              "it has the oldest unread response, and kafka.response_buffer_bytes ("
                  + budget.getLimitBytes()
                  + ") is reached");
    }
  }
}

package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.kafka.network.MemoryBudget;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bounds the bytes that batches gain in the conversion to their topic's codec, which are unknown
 * when a request is admitted. While the budget is exhausted, a request that may need a conversion
 * waits, and so do its connection's later ones. Each loop has its own, and they share the budget.
 */
final class ConversionBudget {
  private final EventLoop loop;
  private final MemoryBudget budget;
  private final Map<KafkaRequest, Integer> growthByRequest = new IdentityHashMap<>();
  private final Map<Connection, ArrayDeque<WaitingRequest>> queues = new IdentityHashMap<>();

  private record WaitingRequest(KafkaRequest request, RequestHandler handler) {}

  ConversionBudget(EventLoop loop, MemoryBudget budget) {
    this.loop = loop;
    this.budget = budget;
  }

  /** Passes {@code request} to {@code handler} now or later, in its connection's order. */
  void startRequest(KafkaRequest request, Predicate<KafkaRequest> mayGrow, RequestHandler handler) {
    Connection connection = request.getConnection();
    ArrayDeque<WaitingRequest> queue = queues.isEmpty() ? null : queues.get(connection);
    if (queue == null) {
      if (!budget.isExhausted() || !mayGrow.test(request)) {
        handler.handle(request);
        return;
      }
      queue = new ArrayDeque<>();
      queues.put(connection, queue);
      awaitBudget(connection, queue);
    }
    queue.add(new WaitingRequest(request, handler));
  }

  private void awaitBudget(Connection connection, ArrayDeque<WaitingRequest> queue) {
    budget.acquireWhenAvailable(0, () -> loop.execute(() -> startOldestRequest(connection, queue)));
  }

  /** The queue stays registered meanwhile, because a response can admit a later request. */
  private void startOldestRequest(Connection connection, ArrayDeque<WaitingRequest> queue) {
    if (!budget.isExhausted()) {
      WaitingRequest oldest = queue.remove();
      if (oldest.request().isAbandoned()) {
        oldest.request().completeWithoutResponse();
      } else {
        oldest.request().continueWith(oldest.handler());
      }
    }
    if (queue.isEmpty()) {
      queues.remove(connection);
    } else {
      awaitBudget(connection, queue);
    }
  }

  /** Charges {@code growthBytes}, if positive, until {@link #removeRequest}. */
  void chargeGrowth(KafkaRequest request, int growthBytes) {
    if (growthBytes > 0) {
      growthByRequest.merge(request, growthBytes, Integer::sum);
      budget.acquire(growthBytes);
      request.chargeProduceWindow(growthBytes);
    }
  }

  int getGrowthBytes(KafkaRequest request) {
    return growthByRequest.getOrDefault(request, 0);
  }

  void removeRequest(KafkaRequest request) {
    Integer growthBytes = growthByRequest.isEmpty() ? null : growthByRequest.remove(request);
    if (growthBytes != null) {
      budget.release(growthBytes);
    }
  }
}

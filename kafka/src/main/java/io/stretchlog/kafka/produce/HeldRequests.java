package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.KafkaRequest;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Bounds the bytes of the Produce requests that {@link GatewayRetries} holds on all connections.
 * They no longer count in the Produce window. Each loop has its own, and they share the count.
 */
final class HeldRequests {
  private final long maxBytes;
  private final Map<KafkaRequest, Long> bytesByRequest = new IdentityHashMap<>();
  private final AtomicLong heldBytes;

  HeldRequests(long maxBytes, AtomicLong heldBytes) {
    this.heldBytes = heldBytes;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns whether {@code request} may be held, and if so counts it once. Refusals get only half
   * of the bound, because reporting one early is harmless compared with an unknown outcome.
   */
  boolean tryAddRequest(KafkaRequest request, boolean isOutcomeUnknown) {
    if (bytesByRequest.containsKey(request)) {
      return true;
    }
    if (heldBytes.get() >= (isOutcomeUnknown ? maxBytes : maxBytes / 2)) {
      return false;
    }
    long sizeBytes =
        ((ProduceRequest) request.getBody())
            .data().topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .filter(partition -> partition.records() != null)
                .mapToLong(partition -> partition.records().sizeInBytes())
                .sum();
    bytesByRequest.put(request, sizeBytes);
    heldBytes.addAndGet(sizeBytes);
    request.releaseProduceWindow();
    return true;
  }

  /** Does nothing unless {@code request} was added. */
  void removeRequest(KafkaRequest request) {
    Long sizeBytes = bytesByRequest.isEmpty() ? null : bytesByRequest.remove(request);
    if (sizeBytes != null) {
      heldBytes.addAndGet(-sizeBytes);
    }
  }
}

package io.stretchlog.kafka.produce;

import io.stretchlog.kafka.api.KafkaRequest;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.apache.kafka.common.requests.ProduceRequest;

/**
 * Bounds the bytes of the Produce requests that {@link GatewayRetries} holds on all connections.
 * They no longer count in the Produce window. Each loop has its own, and they share the count.
 */
final class HeldRequests {
  private final LongSupplier maxBytes;
  private final Map<KafkaRequest, Charge> charges = new IdentityHashMap<>();
  private final AtomicLong heldBytes;
  private final ConversionBudget conversions;

  private record Charge(long wireBytes, long growthBytes) {}

  HeldRequests(LongSupplier maxBytes, AtomicLong heldBytes, ConversionBudget conversions) {
    this.conversions = conversions;
    this.heldBytes = heldBytes;
    this.maxBytes = maxBytes;
  }

  /**
   * Returns whether {@code request} may be held, and if so counts it once. Refusals get only half
   * of the bound, because reporting one early is harmless compared with an unknown outcome.
   */
  boolean tryAddRequest(KafkaRequest request, boolean isOutcomeUnknown) {
    long growthBytes = conversions.getGrowthBytes(request);
    Charge charge = charges.get(request);
    if (charge != null) {
      // A batch can fail before the request's later ones are converted.
      charges.put(request, new Charge(charge.wireBytes(), growthBytes));
      heldBytes.addAndGet(growthBytes - charge.growthBytes());
      return true;
    }
    if (heldBytes.get() >= maxBytes.getAsLong() / (isOutcomeUnknown ? 1 : 2)) {
      return false;
    }
    long wireBytes =
        ((ProduceRequest) request.getBody())
            .data().topicData().stream()
                .flatMap(topic -> topic.partitionData().stream())
                .filter(partition -> partition.records() != null)
                .mapToLong(partition -> partition.records().sizeInBytes())
                .sum();
    charges.put(request, new Charge(wireBytes, growthBytes));
    heldBytes.addAndGet(wireBytes + growthBytes);
    request.releaseProduceWindow();
    return true;
  }

  /** Does nothing unless {@code request} was added. */
  void removeRequest(KafkaRequest request) {
    Charge charge = charges.isEmpty() ? null : charges.remove(request);
    if (charge != null) {
      heldBytes.addAndGet(-charge.wireBytes() - charge.growthBytes());
    }
  }
}

package io.stretchlog.bench.load;

import io.stretchlog.bench.check.DeliveredRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One member's late deliveries. They count as first deliveries only once all shards have reported,
 * because a member of another shard may have received the same records earlier.
 */
final class LateDeliveries {
  /** Deliveries whose delays differ by less share one entry. */
  private static final long RESOLUTION_MICROS = 100_000;

  private record Source(int partitionIndex, String region) {}

  /** The times are those of the longest delay; {@code lastOffset} is inclusive. */
  private record Span(
      long firstOffset, long lastOffset, long scheduledMicros, long deliveryMicros) {
    long getDelayMicros() {
      return deliveryMicros - scheduledMicros;
    }

    boolean wasDeliveredEarlier(List<DeliveredRange> sortedRanges) {
      int delayLevel = DeliveredRange.computeDelayLevel(getDelayMicros());
      long offset = firstOffset;
      for (DeliveredRange range : sortedRanges) {
        if (range.delayLevel() < delayLevel && range.startOffset() <= offset) {
          offset = Math.max(offset, range.endOffset());
        }
      }
      return offset > lastOffset;
    }
  }

  private final Map<Source, List<Span>> spansBySource = new HashMap<>();

  void addDelivery(
      int partitionIndex,
      long offset,
      String sourceRegion,
      long scheduledMicros,
      long deliveryMicros) {
    List<Span> spans =
        spansBySource.computeIfAbsent(
            new Source(partitionIndex, sourceRegion), _ -> new ArrayList<>());
    Span span = new Span(offset, offset, scheduledMicros, deliveryMicros);
    if (!spans.isEmpty()
        && spans.getLast().lastOffset() < offset
        && spans.getLast().getDelayMicros() / RESOLUTION_MICROS
            == span.getDelayMicros() / RESOLUTION_MICROS) {
      Span previous = spans.removeLast();
      Span longest = previous.getDelayMicros() > span.getDelayMicros() ? previous : span;
      span =
          new Span(
              previous.firstOffset(), offset, longest.scheduledMicros(), longest.deliveryMicros());
    }
    spans.add(span);
  }

  /** {@code groupRanges} are those of all members of the group, by partition index. */
  void recordFirstDeliveries(Map<Integer, List<DeliveredRange>> groupRanges, Metrics metrics) {
    spansBySource.forEach((source, spans) -> {
      List<DeliveredRange> ranges =
          groupRanges.getOrDefault(source.partitionIndex(), List.of()).stream()
              .sorted(Comparator.comparingLong(DeliveredRange::startOffset))
              .toList();
      for (Span span : spans) {
        if (!span.wasDeliveredEarlier(ranges)) {
          metrics.recordFirstDelivery(
              source.region(), span.scheduledMicros(), span.deliveryMicros());
        }
      }
    });
  }
}

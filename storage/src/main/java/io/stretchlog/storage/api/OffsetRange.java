package io.stretchlog.storage.api;

import java.util.List;

/** The Kafka offsets from {@code fromOffset} up to, and excluding, {@code toOffset}. */
public record OffsetRange(long fromOffset, long toOffset) {
  /** Returns the offsets that are in both lists of ascending ranges. */
  public static List<OffsetRange> intersectRanges(
      List<OffsetRange> first, List<OffsetRange> second) {
    return first.stream()
        .flatMap(range ->
            second.stream()
                .map(other ->
                    new OffsetRange(
                        Math.max(range.fromOffset, other.fromOffset),
                        Math.min(range.toOffset, other.toOffset))))
        .filter(range -> range.fromOffset < range.toOffset)
        .toList();
  }
}

package io.stretchlog.storage.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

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

  /** Returns the offsets of {@code ranges} that are not in {@code excluded}. Both lists ascend. */
  public static List<OffsetRange> subtractRanges(
      List<OffsetRange> ranges, List<OffsetRange> excluded) {
    List<OffsetRange> complement = new ArrayList<>();
    long offset = Long.MIN_VALUE;
    for (OffsetRange range : excluded) {
      complement.add(new OffsetRange(offset, range.fromOffset));
      offset = range.toOffset;
    }
    complement.add(new OffsetRange(offset, Long.MAX_VALUE));
    return intersectRanges(ranges, complement);
  }

  /** Returns the ascending, non-adjacent ranges of the offsets that are in either list. */
  public static List<OffsetRange> uniteRanges(
      List<OffsetRange> ranges, List<OffsetRange> otherRanges) {
    List<OffsetRange> united = new ArrayList<>();
    for (OffsetRange range :
        Stream.concat(ranges.stream(), otherRanges.stream())
            .sorted(Comparator.comparingLong(OffsetRange::fromOffset))
            .toList()) {
      if (!united.isEmpty() && united.getLast().toOffset >= range.fromOffset) {
        OffsetRange previous = united.removeLast();
        united.add(
            new OffsetRange(previous.fromOffset, Math.max(previous.toOffset, range.toOffset)));
      } else {
        united.add(range);
      }
    }
    return united;
  }
}

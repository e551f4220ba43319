package io.stretchlog.agent;

import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.storage.api.OffsetRange;
import java.util.List;

/** Converts the offset ranges in probes and group commands. */
public final class OffsetRangeCodec {
  private OffsetRangeCodec() {}

  public static Wire.OffsetRanges encodeRanges(List<OffsetRange> ranges) {
    Wire.OffsetRanges.Builder wire = Wire.OffsetRanges.newBuilder();
    ranges.forEach(range ->
        wire.addRangesBuilder().setFromOffset(range.fromOffset()).setToOffset(range.toOffset()));
    return wire.build();
  }

  public static List<OffsetRange> decodeRanges(Wire.OffsetRanges wire) {
    return wire.getRangesList().stream()
        .map(range -> new OffsetRange(range.getFromOffset(), range.getToOffset()))
        .toList();
  }
}

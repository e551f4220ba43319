package io.stretchlog.partition.remote;

import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.remote.ObjectCatalog;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Applies retention limits to a log whose offsets can be in several objects and on the disk. */
final class TieredRetention {
  private TieredRetention() {}

  /** Returns the end of the leading offsets that are provably older than {@code minTimestamp}. */
  static long findExpiredOffset(LocalLog local, ObjectCatalog catalog, long minTimestamp) {
    Stream<BatchRange> expiredObjects =
        catalog.getObjects().stream()
            .takeWhile(object -> object.maxTimestamp() < minTimestamp)
            .map(RemoteObject::toBatchRange);
    Stream<BatchRange> expiredBlocks =
        local.listBlocks().stream().filter(block -> block.maxTimestamp() < minTimestamp);
    long expiredOffset = local.getStartOffset();
    long coveredOffset = expiredOffset;
    for (BatchRange range : sortRanges(expiredObjects, expiredBlocks)) {
      if (range.fromOffset() > coveredOffset) {
        break;
      }
      coveredOffset = Math.max(coveredOffset, range.toOffset());
      // Batches without a timestamp expire with the next range that has one.
      if (range.maxTimestamp() != BatchRange.NO_TIMESTAMP) {
        expiredOffset = Math.max(expiredOffset, range.toOffset());
      }
    }
    return expiredOffset;
  }

  /**
   * Returns an offset that at least {@code maxBytes} follow. A range that overlaps a counted one is
   * not counted, because counting an offset twice would delete retained records.
   */
  static long findOversizeOffset(LocalLog local, ObjectCatalog catalog, long maxBytes) {
    Stream<BatchRange> objects = catalog.getObjects().stream().map(RemoteObject::toBatchRange);
    Stream<BatchRange> blocks =
        local.listBlocks().stream()
            .filter(block ->
                catalog.getObjectsFrom(block.fromOffset()).stream()
                    .findFirst()
                    .filter(object -> object.fromOffset() < block.toOffset())
                    .isEmpty());
    long offset = Math.max(local.getEndOffset(), catalog.getEndOffset());
    long byteCount = 0;
    for (BatchRange range : sortRanges(objects, blocks).reversed()) {
      if (byteCount < maxBytes && range.toOffset() <= offset) {
        byteCount += range.sizeBytes();
        offset = range.fromOffset();
      }
    }
    return Math.max(local.getStartOffset(), byteCount < maxBytes ? 0 : offset);
  }

  /**
   * Returns the offset below which {@code local.retention.*} keeps no record on the disk. A record
   * ages by its timestamp or by the time since its append, because a timestamp can be in the
   * future.
   */
  static long findEvictableOffset(LocalLog local, TieredReplica replica, long nowMillis) {
    RemoteSettings settings = replica.getSettings();
    long offset = local.findRetentionOffset(-1, settings.localRetentionBytes());
    long retentionMillis = settings.localRetentionMillis();
    if (retentionMillis >= 0) {
      offset = Math.max(offset, replica.findOffsetOlderThan(retentionMillis, nowMillis));
      for (BatchRange block : local.listBlocks()) {
        if (block.toOffset() > offset && nowMillis - block.maxTimestamp() < retentionMillis) {
          break;
        }
        offset = Math.max(offset, block.toOffset());
      }
    }
    return offset;
  }

  private static List<BatchRange> sortRanges(Stream<BatchRange> first, Stream<BatchRange> second) {
    return Stream.concat(first, second)
        .sorted(Comparator.comparingLong(BatchRange::fromOffset))
        .toList();
  }
}

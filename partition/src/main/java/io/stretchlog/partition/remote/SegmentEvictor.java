package io.stretchlog.partition.remote;

import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Removes one replica's segments that {@code local.retention.*} no longer keeps, once it has seen
 * that the bucket has their objects and still belongs to this cluster.
 */
final class SegmentEvictor implements RemotePartition.PartitionJob {
  private final RemotePartition partition;
  private final TieredLog log;
  private final LocalLog local;

  SegmentEvictor(RemotePartition partition) {
    this.partition = partition;
    log = partition.getLog();
    local = log.getLocalLog();
  }

  @Override
  public boolean isDue() {
    return partition.mayChangeBucket(Bucket.Operation.READ) && findNextSegment().isPresent();
  }

  /** Closes the last segment once its start is evictable: a slow partition might never fill it. */
  void closeAgedSegment() {
    List<OffsetRange> segments = listRetainedSegments();
    if (segments.isEmpty()) {
      return;
    }
    OffsetRange last = segments.getLast();
    for (OffsetRange part : OffsetRange.intersectRanges(List.of(last), listEvictableRanges())) {
      if (part.fromOffset() == last.fromOffset() && part.toOffset() < last.toOffset()) {
        local.evictSegments(part);
      }
    }
  }

  private Optional<OffsetRange> findNextSegment() {
    List<OffsetRange> evictableRanges = listEvictableRanges();
    return listRetainedSegments().stream()
        .filter(segment -> OffsetRange.subtractRanges(List.of(segment), evictableRanges).isEmpty())
        .findFirst();
  }

  private List<OffsetRange> listRetainedSegments() {
    return OffsetRange.intersectRanges(
        local.listSegments(), List.of(new OffsetRange(log.getStartOffset(), Long.MAX_VALUE)));
  }

  private List<OffsetRange> listEvictableRanges() {
    RemoteTier tier = partition.getTier();
    long limitOffset =
        tier.isDiskLow()
            ? Long.MAX_VALUE
            : TieredRetention.findEvictableOffset(
                local, partition.getReplica(), tier.getTimeMillis());
    return OffsetRange.intersectRanges(
        log.getCatalog().getCoveredRanges(),
        List.of(new OffsetRange(partition.getSealedRange().fromOffset(), limitOffset)));
  }

  @Override
  public void start(Consumer<Boolean> callback) {
    OffsetRange segment = findNextSegment().orElse(null);
    if (segment == null) {
      callback.accept(false);
      return;
    }
    List<RemoteObject> objects =
        log.getCatalog().getObjectsFrom(segment.fromOffset()).stream()
            .takeWhile(object -> object.fromOffset() < segment.toOffset())
            .toList();
    verifyObjects(objects, 0, () -> evictSegment(segment, objects, callback), callback);
  }

  private void verifyObjects(
      List<RemoteObject> objects, int index, Runnable onIntact, Consumer<Boolean> callback) {
    if (index == objects.size()) {
      partition.getTier().getBucket().checkOwner(onIntact);
    } else {
      partition.verifyObject(
          objects.get(index),
          () -> verifyObjects(objects, index + 1, onIntact, callback),
          () -> callback.accept(false));
    }
  }

  private void evictSegment(
      OffsetRange segment, List<RemoteObject> objects, Consumer<Boolean> callback) {
    boolean isSafe =
        partition.mayChangeBucket(Bucket.Operation.READ)
            && objects.stream().allMatch(log.getCatalog()::containsObject);
    if (isSafe) {
      local.evictSegments(segment);
    }
    callback.accept(isSafe);
  }
}

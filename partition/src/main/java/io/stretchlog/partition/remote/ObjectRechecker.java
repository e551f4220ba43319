package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.RangeCache.Range;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.remote.ObjectCatalog;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Repeats one replica's failed reads, and turns an object that keeps failing into a gap. Such an
 * object gets no marker in the bucket, and is adopted again if it becomes readable before it has
 * been replaced: the cause may be temporary, and the same in all regions.
 */
final class ObjectRechecker implements RemotePartition.PartitionJob {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_FAILURE_COUNT = 5;

  private static final class FailedRead {
    final RemoteObject object;
    final Range range;
    long lastAttemptNanos;

    /** The consecutive failures after each of which the owner record was readable. */
    int failureCount;

    FailedRead(RemoteObject object, Range range, long lastAttemptNanos) {
      this.object = object;
      this.range = range;
      this.lastAttemptNanos = lastAttemptNanos;
    }
  }

  private final RemotePartition partition;
  private final Bucket bucket;
  private final ObjectCatalog catalog;
  private final Map<RemoteObject, FailedRead> failedReads = new LinkedHashMap<>();

  ObjectRechecker(RemotePartition partition) {
    this.partition = partition;
    bucket = partition.getTier().getBucket();
    catalog = partition.getLog().getCatalog();
  }

  void recordFailure(RemoteObject object, Range range) {
    if (!partition.getLog().isDeleted()) {
      failedReads.putIfAbsent(object, new FailedRead(object, range, bucket.getLoop().nanoTime()));
      partition.getTier().markUnverified(partition);
    }
  }

  /** Returns whether a read of {@code object} has failed, and has not succeeded since. */
  boolean isFailing(RemoteObject object) {
    return failedReads.containsKey(object);
  }

  /** Returns whether the replica relies on an object that {@link #isFailing}. */
  boolean hasFailingObject() {
    return failedReads.keySet().stream().anyMatch(catalog::containsObject);
  }

  /** Forgets the objects that have expired or have been replaced. */
  void removeObsoleteObjects() {
    failedReads.keySet().removeIf(object -> !catalog.containsObject(object) && !isNeeded(object));
  }

  private boolean isNeeded(RemoteObject object) {
    List<OffsetRange> retained =
        OffsetRange.intersectRanges(
            List.of(new OffsetRange(object.fromOffset(), object.toOffset())),
            List.of(partition.getSealedRange()));
    return !OffsetRange.subtractRanges(retained, catalog.getCoveredRanges()).isEmpty();
  }

  @Override
  public boolean isDue() {
    return bucket.isClaimed() && findDueRead().isPresent();
  }

  private Optional<FailedRead> findDueRead() {
    long nowNanos = bucket.getLoop().nanoTime();
    return failedReads.values().stream()
        .filter(read -> nowNanos - read.lastAttemptNanos >= INTERVAL_NANOS)
        .min((first, second) -> Long.signum(first.lastAttemptNanos - second.lastAttemptNanos));
  }

  @Override
  public void start(Consumer<Boolean> callback) {
    FailedRead read = findDueRead().orElseThrow();
    Range range = read.range;
    // Its failure must not suspend the reads of other objects.
    bucket.<byte[]>callStore(
        (store, onResult) ->
            store.readRange(range.key(), range.position(), range.length(), onResult),
        result -> {
          if (result.isSuccess()) {
            failedReads.remove(read.object);
            if (!catalog.containsObject(read.object)) {
              partition.handleNewGaps();
            }
            callback.accept(true);
          } else {
            bucket.checkOwner(() -> {
              countFailure(read);
              callback.accept(true);
            });
          }
        });
  }

  private void countFailure(FailedRead read) {
    read.lastAttemptNanos = bucket.getLoop().nanoTime();
    read.failureCount = bucket.isClaimed() ? read.failureCount + 1 : 0;
    if (read.failureCount >= MAX_FAILURE_COUNT && !partition.getLog().isDeleted()) {
      partition.removeLostObjects(List.of(read.object), ObjectReader.Failure.UNREADABLE);
    }
  }
}

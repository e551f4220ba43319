package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.Bucket.Operation;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.remote.ObjectStore.ListedObject;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Compares one replica's catalog with a listing of its partition: removes the objects that are
 * missing, adopts those of its history, and deletes those below the log start.
 */
final class ObjectLister implements RemotePartition.PartitionJob {
  /** Appended to the key of a corrupt object, it names an empty one that warns other replicas. */
  static final String CORRUPT_SUFFIX = ".corrupt";

  /** Between the listings for expired objects, or for a gap that stays. */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final RemotePartition partition;
  private final Bucket bucket;
  private final TieredLog log;

  /** Those that this replica has found corrupt, until a listing shows their markers. */
  private final Set<RemoteObject> corruptObjects = new LinkedHashSet<>();

  private boolean isRequested = true;
  private long listedNanos;
  private long listedClaimId;

  /** The lowest end of the objects that the bucket may have. */
  private long minEndOffset = Long.MAX_VALUE;

  ObjectLister(RemotePartition partition) {
    this.partition = partition;
    bucket = partition.getTier().getBucket();
    log = partition.getLog();
  }

  void requestListing() {
    isRequested = true;
  }

  /** Notes that the bucket has, or may get, {@code object}. */
  void recordObject(RemoteObject object) {
    minEndOffset = Math.min(minEndOffset, object.toOffset());
  }

  void rejectObject(RemoteObject object) {
    corruptObjects.add(object);
    requestListing();
  }

  /** Returns whether the bucket may have usable objects that the catalog lacks. */
  boolean isListingRequired() {
    return isRequested || listedClaimId != bucket.getClaimId();
  }

  /** Returns whether a listing can be expected to succeed soon. */
  boolean isListingExpected() {
    return !bucket.isChecked() || (bucket.isClaimed() && !bucket.isFailing(Operation.LIST));
  }

  @Override
  public boolean isDue() {
    if (!bucket.isClaimed() || !bucket.isAvailable(Operation.LIST)) {
      return false;
    }
    long ageNanos = bucket.getLoop().nanoTime() - listedNanos;
    return isListingRequired()
        || TimeUnit.NANOSECONDS.toMillis(ageNanos)
            >= bucket.getStorage().limits().auditIntervalMillis()
        || (ageNanos >= MIN_INTERVAL_NANOS
            && ((minEndOffset <= log.getStartOffset() && bucket.isOwned())
                || !partition.getSealedGaps().isEmpty()));
  }

  @Override
  public void start(Consumer<Boolean> callback) {
    // An object that is uploaded during the listing need not be in it.
    List<RemoteObject> expectedObjects = List.copyOf(log.getCatalog().getObjects());
    long claimId = bucket.getClaimId();
    bucket.<List<ListedObject>>sendRequest(
        Operation.LIST,
        (store, onResult) -> store.listObjects(partition.getPrefix(), Integer.MAX_VALUE, onResult),
        result -> {
          if (!result.isSuccess()) {
            callback.accept(false);
            return;
          }
          // The listing of an emptied or wrong bucket proves nothing.
          bucket.checkOwner(() -> {
            if (log.isDeleted() || !bucket.isClaimed() || bucket.getClaimId() != claimId) {
              callback.accept(false);
            } else {
              applyListing(expectedObjects, result.getValue(), callback);
            }
          });
        });
  }

  private void applyListing(
      List<RemoteObject> expectedObjects, List<ListedObject> listing, Consumer<Boolean> callback) {
    Set<RemoteObject> presentObjects = new LinkedHashSet<>();
    Set<RemoteObject> markedObjects = new HashSet<>();
    List<String> expiredKeys = new ArrayList<>();
    minEndOffset = Long.MAX_VALUE;
    log.getCatalog().getObjects().forEach(this::recordObject);
    for (ListedObject listed : listing) {
      String name = listed.key().substring(partition.getPrefix().length());
      boolean isMarker = name.endsWith(CORRUPT_SUFFIX);
      RemoteObject object =
          RemoteObject.parseName(
              isMarker ? name.substring(0, name.length() - CORRUPT_SUFFIX.length()) : name);
      if (object == null) {
        continue;
      }
      if (object.toOffset() <= log.getStartOffset()) {
        expiredKeys.add(listed.key());
        continue;
      }
      recordObject(object);
      if (isMarker) {
        markedObjects.add(object);
      } else if (listed.sizeBytes() == object.storedBytes()) {
        presentObjects.add(object);
      }
    }
    presentObjects.removeAll(markedObjects);
    corruptObjects.retainAll(presentObjects);
    presentObjects.removeAll(corruptObjects);
    corruptObjects.forEach(this::writeMarker);
    updateCatalog(expectedObjects, presentObjects);
    // Their release changes the claim id, which causes a listing.
    expiredKeys.removeIf(bucket::isDeletionHeld);
    // The deletion can wait for a controller, which must not delay backfill and uploads.
    partition.runMaintenance();
    deleteExpiredObjects(expiredKeys, () -> callback.accept(false));
  }

  private void updateCatalog(List<RemoteObject> expectedObjects, Set<RemoteObject> presentObjects) {
    partition.removeLostObjects(
        expectedObjects.stream().filter(object -> !presentObjects.contains(object)).toList(),
        ObjectReader.Failure.MISSING);
    UploadEpochs epochs = partition.getReplica().getEpochs();
    List<OffsetRange> uncovered =
        OffsetRange.subtractRanges(
            List.of(partition.getSealedRange()), log.getCatalog().getCoveredRanges());
    isRequested = false;
    listedNanos = bucket.getLoop().nanoTime();
    listedClaimId = bucket.getClaimId();
    partition.adoptObjects(
        presentObjects.stream()
            .filter(object -> epochs.isValid(object) && overlapsAny(object, uncovered))
            .toList());
  }

  private static boolean overlapsAny(RemoteObject object, List<OffsetRange> ranges) {
    return ranges.stream()
        .anyMatch(range ->
            range.fromOffset() < object.toOffset() && object.fromOffset() < range.toOffset());
  }

  private void writeMarker(RemoteObject object) {
    if (partition.mayChangeBucket(Operation.WRITE)) {
      String key = partition.getPrefix() + object.formatName() + CORRUPT_SUFFIX;
      bucket.<String>sendRequest(
          Operation.WRITE,
          (store, onResult) -> store.writeObject(key, List.of(), onResult),
          _ -> {});
    }
  }

  /** A replica that a recovery has abandoned can have a log start that the partition has not. */
  private void deleteExpiredObjects(List<String> keys, Runnable onComplete) {
    partition
        .getTier()
        .deleteIfConfirmed(
            keys,
            () -> partition.mayChangeBucket(Operation.DELETE),
            isDeleted -> {
              if (!isDeleted && !keys.isEmpty()) {
                minEndOffset = 0;
              }
              onComplete.run();
            });
  }
}

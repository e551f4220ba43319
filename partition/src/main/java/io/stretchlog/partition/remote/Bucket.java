package io.stretchlog.partition.remote;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.storage.remote.ObjectStore;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.remote.StoreResult.Status;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One loop's view of the region's bucket: whether it answers, and whether this cluster owns it. */
final class Bucket {
  private static final Logger LOG = LoggerFactory.getLogger(Bucket.class);

  private static final long POLL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 2_000;

  /** For this long after a failure, no request of the same operation starts. */
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A failure that no further request has repeated or refuted is reported for this long. */
  private static final long FAILURE_REPORT_NANOS = TimeUnit.MINUTES.toNanos(2);

  private static final long RECENT_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A check can write the owner record, and read it again after a conflict. */
  private static final int MAX_REQUESTS_PER_CHECK = 3;

  /** Permissions and outages can differ between these. */
  enum Operation {
    READ,
    WRITE,
    LIST,
    DELETE
  }

  private final EventLoop loop;
  private final RemoteStorage storage;
  private final BucketOwnership ownership;

  /** When each operation has last failed, unless it has succeeded since. */
  private final Map<Operation, Long> failureNanosByOperation = new EnumMap<>(Operation.class);

  private List<Runnable> waitingChecks = new ArrayList<>();
  private boolean isChecking;
  private long checkedNanos;
  private long checkDurationNanos;

  private long requestCount;

  Bucket(RemoteStorage storage, RemoteTier.LoopServices services) {
    loop = services.loop();
    this.storage = storage;
    ownership = new BucketOwnership(this, services);
    loop.execute(this::pollOwner);
  }

  EventLoop getLoop() {
    return loop;
  }

  RemoteStorage getStorage() {
    return storage;
  }

  /** Starts {@code request}, records its outcome, and passes that on the loop. */
  <T> void sendRequest(
      Operation operation,
      BiConsumer<ObjectStore, Consumer<StoreResult<T>>> request,
      Consumer<StoreResult<T>> callback) {
    callStore(
        request,
        result -> {
          if (result.status() == Status.UNAVAILABLE) {
            recordFailure(operation, result.message());
          } else {
            failureNanosByOperation.remove(operation);
          }
          callback.accept(result);
        });
  }

  /** Like {@link #sendRequest}, but a failure does not suspend other requests. */
  <T> void callStore(
      BiConsumer<ObjectStore, Consumer<StoreResult<T>>> request,
      Consumer<StoreResult<T>> callback) {
    requestCount++;
    request.accept(storage.store(), result -> loop.execute(() -> callback.accept(result)));
  }

  /** Runs CPU-bound {@code task} off the loop, and passes its result on the loop. */
  <T> void runCodec(Supplier<T> task, Consumer<T> callback) {
    storage
        .codecExecutor()
        .execute(() -> {
          try {
            T result = task.get();
            loop.execute(() -> callback.accept(result));
          } catch (RuntimeException | Error e) {
            // Otherwise the caller would wait for ever. An exception on the loop stops the node.
            loop.execute(() -> {
              throw e;
            });
          }
        });
  }

  void recordFailure(Operation operation, String message) {
    if (!isFailing(operation)) {
      LOG.warn("{} requests to {} fail: {}", operation, storage.store(), message);
    }
    failureNanosByOperation.put(operation, loop.nanoTime());
  }

  /** Returns whether a request of {@code operation} is likely to be answered. */
  boolean isAvailable(Operation operation) {
    return ownership.findState() != BucketState.UNAVAILABLE
        && !hasFailedWithin(operation, SUSPENSION_NANOS);
  }

  /** Returns whether the last request of {@code operation} has failed, and is recent. */
  boolean isFailing(Operation operation) {
    return hasFailedWithin(operation, FAILURE_REPORT_NANOS);
  }

  private boolean hasFailedWithin(Operation operation, long durationNanos) {
    Long failureNanos = failureNanosByOperation.get(operation);
    return failureNanos != null && loop.nanoTime() - failureNanos < durationNanos;
  }

  /** Returns whether the last check has found an owner, so that the bucket is the intended one. */
  boolean isClaimed() {
    return isOwned() || ownership.findState() == BucketState.NOT_OWNED;
  }

  boolean isOwned() {
    return ownership.findState() == BucketState.HEALTHY;
  }

  /**
   * Returns whether the owner record proves that the group has existed. Only then may it have
   * objects, or a cluster from an earlier backup could take its topic for a deleted one. Other
   * operations concern existing objects, so they need no write of the record.
   */
  boolean isOwnedFor(long groupId, Operation operation) {
    MetadataImage image =
        operation == Operation.WRITE ? ownership.getOwnedImage() : ownership.getProvenImage();
    return isOwned() && groupId < image.getNextGroupId();
  }

  /** Returns whether another history that uses the bucket has had the time to contest it. */
  boolean mayDeleteObjects() {
    return isOwned() && ownership.isEstablished();
  }

  boolean holdsDeletions() {
    return isOwned() && ownership.holdsDeletions();
  }

  /** Returns whether only a new claim id permits the deletion of {@code key}. */
  boolean isDeletionHeld(String key) {
    return ownership.isDeletionHeld(key);
  }

  long createUploadId() {
    return ownership.createUploadId();
  }

  boolean isChecked() {
    return ownership.findState() != null;
  }

  long getClaimId() {
    return ownership.getClaimId();
  }

  BucketState getState() {
    BucketState state = ownership.findState();
    if (state != null && !isOwned()) {
      return state;
    }
    return failureNanosByOperation.keySet().stream().anyMatch(this::isFailing)
        ? BucketState.FAILING
        : BucketState.HEALTHY;
  }

  long getRequestCount() {
    return requestCount;
  }

  /** Runs {@code callback} after a check of the owner that has started after this call. */
  void checkOwner(Runnable callback) {
    waitingChecks.add(callback);
    startCheck();
  }

  /**
   * Starts a check of the owner unless one has just started, and returns whether the last is
   * recent. A slow bucket's check counts until the next can have ended, so that the result does not
   * flap.
   */
  boolean ensureRecentCheck() {
    long ageNanos = loop.nanoTime() - checkedNanos;
    if (!isChecking && ageNanos + checkDurationNanos >= RECENT_CHECK_NANOS) {
      checkOwner(() -> {});
    }
    return isChecked()
        && ageNanos < RECENT_CHECK_NANOS + MAX_REQUESTS_PER_CHECK * checkDurationNanos;
  }

  private void pollOwner() {
    checkOwner(() -> loop.scheduleMillis(isOwned() ? POLL_MILLIS : RETRY_MILLIS, this::pollOwner));
  }

  private void startCheck() {
    if (isChecking || waitingChecks.isEmpty()) {
      return;
    }
    isChecking = true;
    List<Runnable> callbacks = waitingChecks;
    waitingChecks = new ArrayList<>();
    long startNanos = loop.nanoTime();
    ownership.checkRecord(() -> {
      isChecking = false;
      checkedNanos = loop.nanoTime();
      checkDurationNanos = checkedNanos - startNanos;
      callbacks.forEach(Runnable::run);
      startCheck();
    });
  }
}

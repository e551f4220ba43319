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
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One loop's view of the region's bucket: whether it answers, and whether this cluster owns it.
 *
 * <p>The owner record follows the metadata. A restored cluster lacks the changes since its backup,
 * so it finds that another history owns the bucket, and only reads.
 */
final class Bucket {
  private static final Logger LOG = LoggerFactory.getLogger(Bucket.class);

  private static final long POLL_MILLIS = 10_000;
  private static final long RETRY_MILLIS = 2_000;

  /** For this long after a failure, no request of the same operation starts. */
  private static final long SUSPENSION_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A failure that no further request has repeated or refuted is reported for this long. */
  private static final long FAILURE_REPORT_NANOS = TimeUnit.MINUTES.toNanos(2);

  /** Permissions and outages can differ between these. */
  enum Operation {
    READ,
    WRITE,
    LIST,
    DELETE
  }

  private final EventLoop loop;
  private final RemoteStorage storage;

  /** When each operation has last failed, unless it has succeeded since. */
  private final Map<Operation, Long> failureNanosByOperation = new EnumMap<>(Operation.class);

  private List<Runnable> waitingChecks = new ArrayList<>();
  private boolean isChecking;

  /** The result of the last check of the owner; null before the first. Never {@code FAILING}. */
  private @Nullable BucketState ownership;

  private long claimId;

  /** An image whose position the owner record has had. */
  private MetadataImage ownedImage = MetadataImage.EMPTY;

  private long requestCount;

  Bucket(EventLoop loop, RemoteStorage storage) {
    this.loop = loop;
    this.storage = storage;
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

  private <T> void callStore(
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
    return ownership != BucketState.UNAVAILABLE && !hasFailedWithin(operation, SUSPENSION_NANOS);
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
    return isOwned() || ownership == BucketState.NOT_OWNED;
  }

  boolean isOwned() {
    return ownership == BucketState.HEALTHY;
  }

  /**
   * Returns whether the owner record proves that the group has existed. Only then may it have
   * objects, or a cluster from an earlier backup could take its topic for a deleted one.
   */
  boolean isOwnedFor(long groupId) {
    return isOwned() && groupId < ownedImage.getNextGroupId();
  }

  boolean isChecked() {
    return ownership != null;
  }

  long getClaimId() {
    return claimId;
  }

  BucketState getState() {
    if (ownership != null && !isOwned()) {
      return ownership;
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
    readOwner(
        /* mayAdvance= */ true,
        () -> {
          isChecking = false;
          callbacks.forEach(Runnable::run);
          startCheck();
        });
  }

  private void readOwner(boolean mayAdvance, Runnable onComplete) {
    this.<ObjectStore.VersionedObject>callStore(
        (store, callback) -> store.readObject(BucketOwner.KEY, callback),
        result -> {
          BucketOwner owner =
              result.isSuccess() ? BucketOwner.parse(result.getValue().content()) : null;
          if (owner == null) {
            recordMissingOwner(result);
            onComplete.run();
            return;
          }
          claimId = owner.claimId();
          MetadataImage image = storage.metadata().get();
          if (compareOwner(owner, image) && mayAdvance) {
            advanceOwner(owner, result.getValue().version(), image, onComplete);
          } else {
            onComplete.run();
          }
        });
  }

  private void recordMissingOwner(StoreResult<?> result) {
    if (result.status() == Status.MISSING_KEY) {
      setOwnership(BucketState.UNCLAIMED, "it has no owner: run 'stretchlog remote-storage claim'");
    } else {
      setOwnership(
          BucketState.UNAVAILABLE,
          result.isSuccess()
              ? "its owner record is damaged: run 'stretchlog remote-storage claim --replace-owner'"
              : result.message());
    }
  }

  /** Sets the ownership, and returns whether the record is behind {@code image}. */
  private boolean compareOwner(BucketOwner owner, MetadataImage image) {
    if (!owner.instanceId().equals(storage.instanceId())) {
      setOwnership(
          BucketState.NOT_OWNED,
          "it belongs to the cluster with instance id '" + owner.instanceId() + "'");
      return false;
    }
    if (!image.descendsFrom(owner.position())) {
      setOwnership(
          BucketState.NOT_OWNED,
          "this broker's metadata lacks changes that the owner has seen. That is brief at a start."
              + " If it lasts after a restore or a recovery of the controllers, run 'stretchlog"
              + " remote-storage claim --replace-owner'");
      return false;
    }
    setOwnership(BucketState.HEALTHY, "");
    boolean isBehind = owner.position().getVersion() < image.getVersion();
    if (!isBehind) {
      ownedImage = image;
    }
    return isBehind;
  }

  private void advanceOwner(
      BucketOwner owner, String version, MetadataImage image, Runnable onComplete) {
    byte[] content =
        new BucketOwner(owner.claimId(), owner.instanceId(), image.encodePosition()).encode();
    this.<String>callStore(
        (store, callback) -> store.replaceObject(BucketOwner.KEY, content, version, callback),
        result -> {
          if (result.isSuccess()) {
            ownedImage = image;
            onComplete.run();
            return;
          }
          if (result.status() == Status.UNAVAILABLE) {
            recordFailure(Operation.WRITE, result.message());
          }
          readOwner(/* mayAdvance= */ false, onComplete);
        });
  }

  private void setOwnership(BucketState state, String cause) {
    if (state != ownership && state == BucketState.HEALTHY) {
      LOG.info("Object storage {} is in use", storage.store());
    } else if (state != ownership) {
      LOG.warn("Object storage {} is {}: {}", storage.store(), state, cause);
    }
    ownership = state;
  }
}

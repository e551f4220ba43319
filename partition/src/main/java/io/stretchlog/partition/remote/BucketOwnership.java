package io.stretchlog.partition.remote;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.MetadataHistory.Relation;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.storage.remote.ObjectStore.VersionedObject;
import io.stretchlog.storage.remote.StoreResult;
import io.stretchlog.storage.remote.StoreResult.Status;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides from the {@link BucketOwner} record whether this cluster may change the bucket, and keeps
 * that record at the position of the newest metadata.
 *
 * <p>A copy of the cluster only reads if it has another instance id, lacks a change that the record
 * has, or has recognized its directories as copies. Any other copy advances the record. Its running
 * original then marks the record as contested, before the copy may delete.
 */
final class BucketOwnership {
  private static final Logger LOG = LoggerFactory.getLogger(BucketOwnership.class);

  /** Several polls of the record by another history's brokers. */
  private static final long CONTEST_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final String REPLACE_COMMAND = "'stretchlog remote-storage claim --replace-owner'";

  private final Bucket bucket;
  private final RemoteStorage storage;
  private final RemoteTier.LoopServices services;

  /** The result of the last check; null before the first. Never {@code FAILING}. */
  private @Nullable BucketState state;

  private String cause = "";
  private long claimId;

  /** An image whose position the record has had under {@link #claimId}. */
  private MetadataImage ownedImage = MetadataImage.EMPTY;

  /** When the record first had the branch of {@link #ownedImage}. A copy starts a new branch. */
  private long ownedSinceNanos;

  BucketOwnership(Bucket bucket, RemoteTier.LoopServices services) {
    this.bucket = bucket;
    this.services = services;
    storage = bucket.getStorage();
  }

  @Nullable BucketState findState() {
    return state;
  }

  long getClaimId() {
    return claimId;
  }

  MetadataImage getOwnedImage() {
    return ownedImage;
  }

  /** Returns whether the record has had the current branch, and this process, for long enough. */
  boolean isEstablished() {
    return hasRegistration(ownedImage)
        && getBranchId(ownedImage) == getBranchId(storage.metadata().get())
        && services.loop().nanoTime() - ownedSinceNanos >= CONTEST_PERIOD_NANOS;
  }

  void checkRecord(Runnable onComplete) {
    readRecord(/* mayWrite= */ true, onComplete);
  }

  private void readRecord(boolean mayWrite, Runnable onComplete) {
    bucket.<VersionedObject>callStore(
        (store, callback) -> store.readObject(BucketOwner.KEY, callback),
        result -> {
          BucketOwner owner =
              result.isSuccess() ? BucketOwner.parse(result.getValue().content()) : null;
          if (owner == null) {
            recordMissingOwner(result);
            onComplete.run();
            return;
          }
          if (owner.claimId() != claimId) {
            claimId = owner.claimId();
            ownedImage = MetadataImage.EMPTY;
          }
          MetadataImage image = storage.metadata().get();
          String conflict = findConflict(owner, image);
          String version = result.getValue().version();
          if (conflict != null) {
            setState(BucketState.NOT_OWNED, conflict);
            contestIfForked(owner, version);
            onComplete.run();
            return;
          }
          setState(BucketState.HEALTHY, "");
          if (owner.position().getVersion() == image.getVersion()) {
            setOwnedImage(image);
          } else if (mayWrite && hasRegistration(image)) {
            advanceRecord(owner, version, image, onComplete);
            return;
          }
          onComplete.run();
        });
  }

  private void recordMissingOwner(StoreResult<?> result) {
    if (result.status() == Status.MISSING_KEY) {
      setState(BucketState.UNCLAIMED, "it has no owner: run 'stretchlog remote-storage claim'");
    } else {
      setState(
          BucketState.UNAVAILABLE,
          result.isSuccess()
              ? "its owner record is damaged: run " + REPLACE_COMMAND
              : result.message());
    }
  }

  /** Returns why the cluster with {@code image} is not {@code owner}, or null if it is. */
  private @Nullable String findConflict(BucketOwner owner, MetadataImage image) {
    if (!owner.instanceId().equals(storage.instanceId())) {
      return "it belongs to the cluster with instance id '" + owner.instanceId() + "'";
    }
    if (owner.isContested()) {
      return "this cluster and a copy of it have both used it. Stop the copy, and run "
          + REPLACE_COMMAND;
    }
    if (image.getHistory().isRestoredSince(owner.position())) {
      return "this cluster was restored from a backup. If its original is gone for good, run "
          + REPLACE_COMMAND;
    }
    return image.descendsFrom(owner.position())
        ? null
        : "this broker's metadata lacks changes that the owner has seen. That is brief at a start."
            + " If it lasts after a restore or a recovery of the controllers, run "
            + REPLACE_COMMAND;
  }

  private void advanceRecord(
      BucketOwner owner, String version, MetadataImage image, Runnable onComplete) {
    byte[] content = owner.withPosition(image.encodePosition()).encode();
    bucket.<String>callStore(
        (store, callback) -> store.replaceObject(BucketOwner.KEY, content, version, callback),
        result -> {
          if (result.isSuccess()) {
            setOwnedImage(image);
            onComplete.run();
            return;
          }
          if (result.status() == Status.UNAVAILABLE) {
            bucket.recordFailure(Bucket.Operation.WRITE, result.message());
          }
          readRecord(/* mayWrite= */ false, onComplete);
        });
  }

  /**
   * Only a process that has been the owner contests, so a copy that never was changes nothing. If
   * the write fails, the next poll repeats it.
   */
  private void contestIfForked(BucketOwner owner, String version) {
    if (owner.isContested() || !hasRegistration(ownedImage)) {
      return;
    }
    services
        .refreshMetadata()
        .accept(isCurrent -> {
          Relation relation = storage.metadata().get().compareCopy(owner.position());
          if (isCurrent && (relation == Relation.AHEAD || relation == Relation.DIVERGED)) {
            byte[] content = owner.toContested().encode();
            bucket.<String>callStore(
                (store, callback) ->
                    store.replaceObject(BucketOwner.KEY, content, version, callback),
                _ -> {});
          }
        });
  }

  /** Returns whether {@code image} has this process, which no backup has. */
  private boolean hasRegistration(MetadataImage image) {
    Node node = image.findNode(services.localNode().nodeId());
    return node != null && node.incarnation() == services.localNode().incarnation();
  }

  private void setOwnedImage(MetadataImage image) {
    if (getBranchId(image) != getBranchId(ownedImage)) {
      ownedSinceNanos = services.loop().nanoTime();
    }
    ownedImage = image;
  }

  private static long getBranchId(MetadataImage image) {
    return image.getHistory().getBranchId();
  }

  private void setState(BucketState newState, String newCause) {
    if (newState != state && newState == BucketState.HEALTHY) {
      LOG.info("Object storage {} is in use", storage.store());
    } else if (newState != state || (state == BucketState.NOT_OWNED && !newCause.equals(cause))) {
      LOG.warn("Object storage {} is {}: {}", storage.store(), newState, newCause);
    }
    state = newState;
    cause = newCause;
  }
}

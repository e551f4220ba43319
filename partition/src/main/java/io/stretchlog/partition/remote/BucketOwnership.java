package io.stretchlog.partition.remote;

import io.stretchlog.metadata.BucketState;
import io.stretchlog.metadata.MetadataHistory.Relation;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.storage.remote.ObjectStore.VersionedObject;
import io.stretchlog.storage.remote.RemoteObject;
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
 *
 * <p>A stopped original cannot do that. So from a start of the whole cluster until an operator
 * releases the deletions, the owner deletes only the objects that it has uploaded since that start.
 * The upper half of an object's upload id names the start. See
 * journal/bugs/undetected-copy-deletes-objects.md.
 *
 * <p>A full bucket refuses the write of the record. Without such a start since the record's
 * position, this cluster is no copy of the one that wrote it, and deletes without that write.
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
  private boolean holdsDeletions;

  /** An image whose position the record has had under {@link #claimId}. */
  private MetadataImage ownedImage = MetadataImage.EMPTY;

  /** {@link #ownedImage}, or a later image of the run that wrote the record. */
  private MetadataImage provenImage = MetadataImage.EMPTY;

  /** When {@link #provenImage} first had its branch. A copy starts a new branch. */
  private long provenSinceNanos;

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

  MetadataImage getProvenImage() {
    return provenImage;
  }

  /** Returns whether the current branch, and this process, have been the owner for long enough. */
  boolean isEstablished() {
    return hasRegistration(provenImage)
        && getBranchId(provenImage) == getBranchId(storage.metadata().get())
        && services.loop().nanoTime() - provenSinceNanos >= CONTEST_PERIOD_NANOS;
  }

  boolean holdsDeletions() {
    return holdsDeletions;
  }

  /** Returns whether an earlier run of the whole cluster may need the object with {@code key}. */
  boolean isDeletionHeld(String key) {
    if (!holdsDeletions) {
      return false;
    }
    RemoteObject object =
        RemoteObject.parseName(
            key.substring(key.lastIndexOf('/') + 1).replace(ObjectLister.CORRUPT_SUFFIX, ""));
    return object == null
        || (int) (object.uploadId() >>> Integer.SIZE) != getStartTag(storage.metadata().get());
  }

  /**
   * Names a start only once the record has it. Until then, the original of a copy is still the
   * owner, and can evict the records of an object that the copy has uploaded.
   */
  long createUploadId() {
    return ((long) getStartTag(ownedImage) << Integer.SIZE)
        | (services.loop().getRandom().nextLong() >>> Integer.SIZE);
  }

  private static int getStartTag(MetadataImage image) {
    return (int) image.getHistory().getColdStartId();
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
            provenImage = MetadataImage.EMPTY;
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
          setHoldsDeletions(owner.holdsDeletions());
          if (owner.position().getVersion() == image.getVersion()) {
            setOwnedImage(image);
          } else if (mayWrite && hasRegistration(image)) {
            advanceRecord(owner, version, image, onComplete);
            return;
          } else if (owner.recordsColdStarts()
              && !image.getHistory().isColdStartedSince(owner.position())) {
            setProvenImage(image);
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
    // A process that was the owner before the controllers started proves that this is no copy.
    BucketOwner advanced =
        owner.withPosition(
            image,
            image.getHistory().isColdStartedSince(owner.position())
                && !hasRegistration(ownedImage));
    byte[] content = advanced.encode();
    bucket.<String>callStore(
        (store, callback) -> store.replaceObject(BucketOwner.KEY, content, version, callback),
        result -> {
          if (result.isSuccess()) {
            setHoldsDeletions(advanced.holdsDeletions());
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
    ownedImage = image;
    setProvenImage(image);
  }

  private void setProvenImage(MetadataImage image) {
    if (getBranchId(image) != getBranchId(provenImage)) {
      provenSinceNanos = services.loop().nanoTime();
    }
    provenImage = image;
  }

  private void setHoldsDeletions(boolean isHeld) {
    if (isHeld && !holdsDeletions) {
      LOG.warn(
          "Object storage {} keeps all objects from before the last start of the whole cluster,"
              + " which may be a copy. If no other copy of it is needed, run 'stretchlog"
              + " remote-storage release-deletions'",
          storage.store());
    }
    holdsDeletions = isHeld;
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

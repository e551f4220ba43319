package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.Bucket.Operation;
import io.stretchlog.partition.remote.ObjectReader.Failure;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.ReadResult;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica's part of the bucket. Starts its listings, uploads and evictions when they are due,
 * and turns a lost object into a gap.
 */
public final class RemotePartition implements TieredLog.ObjectSource {
  private static final Logger LOG = LoggerFactory.getLogger(RemotePartition.class);

  private final RemoteTier tier;
  private final TieredReplica replica;
  private final TieredLog log;
  private final String prefix;
  private final ObjectLister lister;
  private final ObjectUploader uploader;
  private final SegmentEvictor evictor;
  private final ObjectRechecker rechecker;

  /** The jobs that are queued or running. */
  private final Set<PartitionJob> activeJobs = new HashSet<>();

  /** Whether backfill has left out a gap since its last restart. */
  private boolean hasDeferredGaps;

  private RemoteTier.Usage usage = RemoteTier.Usage.NONE;

  /** A task of which each replica runs one at a time. */
  interface PartitionJob {
    boolean isDue();

    /**
     * Passes whether it has made progress, so that it may run again before the next sweep. The job
     * may no longer be due, because another thread measures the free space.
     */
    void start(Consumer<Boolean> callback);
  }

  RemotePartition(RemoteTier tier, TieredReplica replica, TieredLog log, String prefix) {
    this.tier = tier;
    this.replica = replica;
    this.log = log;
    this.prefix = prefix;
    lister = new ObjectLister(this);
    uploader = new ObjectUploader(this);
    evictor = new SegmentEvictor(this);
    rechecker = new ObjectRechecker(this);
  }

  /** Call it every few seconds. */
  public void runMaintenance() {
    if (log.isDeleted()) {
      return;
    }
    updateUsage();
    if (hasDeferredGaps == findDeferredGaps().isEmpty()) {
      restartBackfill();
    } else if (hasDeferredGaps) {
      replica.scheduleBackfill();
    }
    evictor.closeAgedSegment();
    rechecker.removeObsoleteObjects();
    submitIfDue(tier.getMaintenanceJobs(), rechecker);
    submitIfDue(tier.getMaintenanceJobs(), lister);
    submitIfDue(tier.getMaintenanceJobs(), evictor);
    submitIfDue(tier.getUploads(), uploader);
  }

  private void submitIfDue(JobQueue queue, PartitionJob job) {
    if (activeJobs.contains(job) || !job.isDue()) {
      return;
    }
    activeJobs.add(job);
    queue.submitJob(onComplete -> {
      Consumer<Boolean> finish =
          hasProgressed -> {
            activeJobs.remove(job);
            if (hasProgressed) {
              runMaintenance();
            }
            onComplete.run();
          };
      if (!log.isDeleted() && job.isDue()) {
        job.start(finish);
      } else {
        finish.accept(false);
      }
    });
  }

  /** Call it before new gaps are scheduled: the bucket may have their records. */
  public void handleNewGaps() {
    if (!getSealedGaps().isEmpty()) {
      lister.requestListing();
      tier.getBucket().getLoop().execute(this::runMaintenance);
    }
  }

  /** Returns the part of {@code gaps} that should be copied from other replicas now. */
  public List<OffsetRange> excludeDeferredGaps(List<OffsetRange> gaps) {
    List<OffsetRange> deferred = findDeferredGaps();
    hasDeferredGaps |= !deferred.isEmpty();
    return OffsetRange.subtractRanges(gaps, deferred);
  }

  private List<OffsetRange> findDeferredGaps() {
    // A repair must not fill the disk faster than uploads and evictions free it.
    if (usage.pendingBytes() > 0 && tier.isDiskLow()) {
      return getSealedGaps();
    }
    if (!lister.isListingRequired()) {
      return List.of();
    }
    // Only an empty disk waits for a failed bucket: its history could be many times its size.
    long fromOffset = getSealedRange().fromOffset();
    return getSealedGaps().stream()
        .filter(gap -> lister.isListingExpected() || gap.fromOffset() == fromOffset)
        .toList();
  }

  private void restartBackfill() {
    hasDeferredGaps = false;
    replica.cancelBackfill();
    replica.scheduleBackfill();
  }

  /** Returns the retained offsets that belong in the bucket. It may be empty. */
  OffsetRange getSealedRange() {
    long fromOffset = Math.max(log.getStartOffset(), replica.getMinUploadOffset());
    return new OffsetRange(fromOffset, Math.max(fromOffset, replica.getEpochs().getSealedOffset()));
  }

  List<OffsetRange> getSealedGaps() {
    OffsetRange sealed = getSealedRange();
    return OffsetRange.intersectRanges(log.getGaps(sealed.toOffset()), List.of(sealed));
  }

  private void updateUsage() {
    Collection<RemoteObject> objects = log.getCatalog().getObjects();
    setUsage(
        new RemoteTier.Usage(
            objects.size(),
            objects.stream().mapToLong(RemoteObject::storedBytes).sum(),
            uploader.computePendingBytes()));
  }

  private void setUsage(RemoteTier.Usage current) {
    tier.replaceUsage(usage, current);
    usage = current;
  }

  /** Call it when the log is deleted. */
  public void close() {
    setUsage(RemoteTier.Usage.NONE);
    tier.removePartition(this);
  }

  @Override
  public boolean isAvailable() {
    return tier.getReader().isAvailable();
  }

  @Override
  public void readBatches(
      RemoteObject object,
      OffsetRange offsets,
      long minTimestamp,
      int maxBytes,
      Consumer<ReadResult> callback,
      Runnable onFailure) {
    tier.getReader()
        .readBatches(
            createLocation(object),
            offsets,
            minTimestamp,
            maxBytes,
            callback,
            failure -> handleFailure(object, failure, onFailure));
  }

  @Override
  public boolean prefetchObject(RemoteObject object) {
    return !rechecker.isFailing(object) && tier.getReader().prefetchObject(createLocation(object));
  }

  private ObjectReader.Location createLocation(RemoteObject object) {
    return new ObjectReader.Location(
        prefix, object, range -> rechecker.recordFailure(object, range));
  }

  void addUploadedObject(RemoteObject object) {
    tier.countUploadedBytes(object.storedBytes());
    lister.recordObject(object);
    if (object.toOffset() > log.getStartOffset()) {
      adoptObjects(List.of(object));
    }
  }

  void adoptObjects(List<RemoteObject> objects) {
    List<OffsetRange> gaps = getSealedGaps();
    log.getCatalog()
        .addObjects(objects.stream().filter(object -> !rechecker.isFailing(object)).toList());
    if (!getSealedGaps().equals(gaps)) {
      restartBackfill();
    }
  }

  void verifyObject(RemoteObject object, Runnable onIntact, Runnable onFailure) {
    tier.getReader()
        .verifyObject(
            createLocation(object), onIntact, failure -> handleFailure(object, failure, onFailure));
  }

  private void handleFailure(RemoteObject object, Failure failure, Runnable onFailure) {
    if (failure == Failure.CORRUPT) {
      lister.rejectObject(object);
    }
    if (failure != Failure.UNAVAILABLE) {
      removeLostObjects(List.of(object), failure);
    }
    onFailure.run();
  }

  void removeLostObjects(List<RemoteObject> objects, Failure failure) {
    List<RemoteObject> lost = objects.stream().filter(log.getCatalog()::containsObject).toList();
    if (log.getCatalog().removeObjects(lost)) {
      LOG.error(
          "{} objects under {} are {}, the first {}; their records will be uploaded again",
          lost.size(),
          prefix,
          failure,
          lost.getFirst().formatName());
      tier.countLostObjects(lost.size());
      replica.onObjectsLost();
    }
  }

  /** Returns whether this replica may start a request that changes the bucket or relies on it. */
  boolean mayChangeBucket(Operation operation) {
    Bucket bucket = tier.getBucket();
    return !log.isDeleted()
        && replica.isTrusted()
        && bucket.isOwnedFor(replica.getGroupId(), operation)
        && bucket.isAvailable(operation);
  }

  /**
   * Returns whether a listing under the current claim has confirmed the catalog, no read has since
   * failed, and what the bucket lacked has been repaired. Until then, it may have been emptied.
   */
  boolean isCatalogVerified() {
    return (log.getCatalog().getObjects().isEmpty() || !isListingRequired())
        && !rechecker.hasFailingObject()
        && getSealedGaps().isEmpty();
  }

  /** Returns whether the bucket may have usable objects that the catalog lacks. */
  public boolean isListingRequired() {
    return lister.isListingRequired();
  }

  RemoteTier getTier() {
    return tier;
  }

  TieredReplica getReplica() {
    return replica;
  }

  TieredLog getLog() {
    return log;
  }

  /** Returns what precedes the names of this partition's objects. */
  String getPrefix() {
    return prefix;
  }
}

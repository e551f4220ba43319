package io.stretchlog.partition.remote;

import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Wire.ObjectAvailability;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** What the replicas of one loop share of the region's bucket. See journal/object-storage.md. */
public final class RemoteTier {
  // For the whole broker. Each upload holds an object in memory.
  private static final int MAX_UPLOAD_COUNT = 2;
  private static final int MAX_READ_COUNT = 16;
  private static final int MAX_MAINTENANCE_JOB_COUNT = 16;

  /**
   * What the tier uses of its loop.
   *
   * @param loopCount the number of loops that share the partitions, which divides node-wide limits
   * @param refreshMetadata passes true once every replica reflects the metadata as of that call
   */
  public record LoopServices(
      EventLoop loop,
      NodeInfo localNode,
      int loopCount,
      LongSupplier timeMillis,
      LongSupplier freeBytes,
      Consumer<Consumer<Boolean>> refreshMetadata) {}

  /** The sizes of {@link RemoteStats}, for one replica or for all. */
  record Usage(long objectCount, long storedBytes, long pendingBytes) {
    static final Usage NONE = new Usage(0, 0, 0);
  }

  private final LoopServices services;
  private final Bucket bucket;
  private final ObjectReader reader;
  private final JobQueue uploads;
  private final JobQueue maintenanceJobs;
  private final Map<Long, RemotePartition> partitionsByGroupId = new HashMap<>();

  /** Those not verified since {@link #verifiedClaimId} was found, or since a read has failed. */
  private final Set<RemotePartition> unverifiedPartitions = new HashSet<>();

  private long verifiedClaimId;
  private Usage usage = Usage.NONE;
  private long uploadedBytes;
  private long lostObjectCount;

  public RemoteTier(RemoteStorage storage, LoopServices services) {
    this.services = services;
    int loopCount = services.loopCount();
    bucket = new Bucket(storage, services);
    reader =
        new ObjectReader(
            bucket,
            storage.limits().cacheBytes() / loopCount,
            Math.max(4, MAX_READ_COUNT / loopCount));
    uploads = new JobQueue(Math.ceilDiv(MAX_UPLOAD_COUNT, loopCount));
    maintenanceJobs = new JobQueue(Math.ceilDiv(MAX_MAINTENANCE_JOB_COUNT, loopCount));
  }

  /** Connects {@code log} to the bucket. Returns null if the metadata has deleted the partition. */
  public @Nullable RemotePartition openPartition(TieredReplica replica, TieredLog log) {
    Partition placement = bucket.getStorage().metadata().get().findPartition(replica.getGroupId());
    if (placement == null) {
      return null;
    }
    String prefix = placement.topicId() + "/" + placement.partitionIndex() + "/";
    RemotePartition partition = new RemotePartition(this, replica, log, prefix);
    log.setSource(partition);
    partitionsByGroupId.put(replica.getGroupId(), partition);
    unverifiedPartitions.add(partition);
    return partition;
  }

  /** Makes this tier delete the objects of its share of the deleted topics. One per broker. */
  public void collectDeletedTopics(int nodeId) {
    new DeletedTopicCollector(this, nodeId).scheduleTick();
  }

  /**
   * Deletes {@code keys}, if {@code condition} holds after a refresh of the metadata and a check of
   * the owner. The keys were selected before both, so however long the process pauses, no object of
   * a later history is among them. Passes whether it has deleted any.
   */
  void deleteIfConfirmed(List<String> keys, BooleanSupplier condition, Consumer<Boolean> callback) {
    if (keys.isEmpty() || !bucket.mayDeleteObjects()) {
      callback.accept(false);
      return;
    }
    services
        .refreshMetadata()
        .accept(isCurrent ->
            bucket.checkOwner(() -> {
              if (isCurrent
                  && bucket.mayDeleteObjects()
                  && keys.stream().noneMatch(bucket::isDeletionHeld)
                  && condition.getAsBoolean()) {
                bucket.<Integer>sendRequest(
                    Bucket.Operation.DELETE,
                    (store, onResult) -> store.deleteObjects(keys, onResult),
                    result -> callback.accept(result.isSuccess()));
              } else {
                callback.accept(false);
              }
            }));
  }

  public RemoteStats getStats() {
    return new RemoteStats(
        bucket.getState(),
        bucket.holdsDeletions(),
        usage.objectCount(),
        usage.storedBytes(),
        usage.pendingBytes(),
        uploadedBytes,
        reader.getReadBytes(),
        bucket.getRequestCount(),
        lostObjectCount,
        countUnverifiedPartitions());
  }

  /** Tells what {@link #getStats} does, for one replica and from a recent check of the bucket. */
  public ObjectAvailability checkObjects(long groupId) {
    RemotePartition partition = partitionsByGroupId.get(groupId);
    if (partition == null) {
      return ObjectAvailability.OBJECTS_READABLE;
    }
    if (bucket.isChecked() && !bucket.isClaimed()) {
      return ObjectAvailability.OBJECTS_UNAVAILABLE;
    }
    if (!bucket.ensureRecentCheck()) {
      return ObjectAvailability.OBJECTS_BEING_CHECKED;
    }
    applyNewClaim();
    return unverifiedPartitions.contains(partition) && !partition.isCatalogVerified()
        ? ObjectAvailability.OBJECTS_UNVERIFIED
        : ObjectAvailability.OBJECTS_READABLE;
  }

  private void applyNewClaim() {
    if (verifiedClaimId != bucket.getClaimId()) {
      verifiedClaimId = bucket.getClaimId();
      unverifiedPartitions.addAll(partitionsByGroupId.values());
    }
  }

  private int countUnverifiedPartitions() {
    applyNewClaim();
    unverifiedPartitions.removeIf(RemotePartition::isCatalogVerified);
    return unverifiedPartitions.size();
  }

  void markUnverified(RemotePartition partition) {
    unverifiedPartitions.add(partition);
  }

  void removePartition(RemotePartition partition) {
    partitionsByGroupId.remove(partition.getReplica().getGroupId(), partition);
    unverifiedPartitions.remove(partition);
  }

  void replaceUsage(Usage previous, Usage current) {
    usage =
        new Usage(
            usage.objectCount() + current.objectCount() - previous.objectCount(),
            usage.storedBytes() + current.storedBytes() - previous.storedBytes(),
            usage.pendingBytes() + current.pendingBytes() - previous.pendingBytes());
  }

  void countUploadedBytes(long byteCount) {
    uploadedBytes += byteCount;
  }

  void countLostObjects(int objectCount) {
    lostObjectCount += objectCount;
  }

  boolean isDiskLow() {
    return services.freeBytes().getAsLong() < bucket.getStorage().limits().lowFreeBytes();
  }

  long getTimeMillis() {
    return services.timeMillis().getAsLong();
  }

  Bucket getBucket() {
    return bucket;
  }

  ObjectReader getReader() {
    return reader;
  }

  JobQueue getUploads() {
    return uploads;
  }

  JobQueue getMaintenanceJobs() {
    return maintenanceJobs;
  }
}

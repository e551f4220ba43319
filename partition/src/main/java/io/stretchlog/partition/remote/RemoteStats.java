package io.stretchlog.partition.remote;

import io.stretchlog.metadata.BucketState;

/**
 * A broker's use of its region's bucket: current sizes, then counters since the process started.
 *
 * @param holdsDeletions see {@link BucketOwner#holdsDeletions}
 * @param storedBytes of the objects on which the replicas rely
 * @param pendingBytes of the sealed records that wait for their upload, before compression
 * @param lostObjectCount objects that have proved missing, corrupt or unreadable
 * @param unverifiedReplicaCount replicas that have not listed and repaired their objects since the
 *     start, the last claim, or a failed read
 */
public record RemoteStats(
    BucketState state,
    boolean holdsDeletions,
    long objectCount,
    long storedBytes,
    long pendingBytes,
    long uploadedBytes,
    long readBytes,
    long requestCount,
    long lostObjectCount,
    long unverifiedReplicaCount) {
  public static final RemoteStats NONE =
      new RemoteStats(
          BucketState.NOT_CONFIGURED, /* holdsDeletions= */ false, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Combines the counters of two loops. */
  public RemoteStats add(RemoteStats other) {
    return new RemoteStats(
        state.compareTo(other.state) >= 0 ? state : other.state,
        holdsDeletions || other.holdsDeletions,
        objectCount + other.objectCount,
        storedBytes + other.storedBytes,
        pendingBytes + other.pendingBytes,
        uploadedBytes + other.uploadedBytes,
        readBytes + other.readBytes,
        requestCount + other.requestCount,
        lostObjectCount + other.lostObjectCount,
        unverifiedReplicaCount + other.unverifiedReplicaCount);
  }
}

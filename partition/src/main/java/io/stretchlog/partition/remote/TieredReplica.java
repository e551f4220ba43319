package io.stretchlog.partition.remote;

/** A local partition replica, as object storage sees it. */
public interface TieredReplica {
  long getGroupId();

  /** Returns those of the applied state. */
  UploadEpochs getEpochs();

  /** Returns 0, or below feature level 3 the end of the range that may have been compacted. */
  long getMinUploadOffset();

  RemoteSettings getSettings();

  /** Returns an offset below which every record was appended {@code ageMillis} ago or earlier. */
  long findOffsetOlderThan(long ageMillis, long nowMillis);

  /** Returns whether the replica is a member whose records may be served. */
  boolean isTrusted();

  /** Objects have left the catalog, which can have opened gaps. */
  void onObjectsLost();

  /** Stops the copying of all gaps. */
  void cancelBackfill();

  /** Reports the current gaps, and copies those that are neither deferred nor being copied. */
  void scheduleBackfill();
}

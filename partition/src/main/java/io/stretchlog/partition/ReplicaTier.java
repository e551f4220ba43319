package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.UploadSection;
import io.stretchlog.partition.remote.RemotePartition;
import io.stretchlog.partition.remote.RemoteSettings;
import io.stretchlog.partition.remote.RemoteTier;
import io.stretchlog.partition.remote.TieredLog;
import io.stretchlog.partition.remote.TieredReplica;
import io.stretchlog.partition.remote.UploadEpochs;
import io.stretchlog.storage.api.LocalLog;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.transport.FeatureLevel;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Connects a replica to object storage, and seals its records for upload while it leads. It exists
 * only once the replica's topic uses object storage, and lasts as long as its log.
 */
final class ReplicaTier implements TieredReplica {
  /** Bounds the records that an empty disk copies from the other regions. */
  private static final long MAX_SEAL_DELAY_MILLIS = TimeUnit.HOURS.toMillis(6);

  private static final UploadEpochs NO_EPOCHS =
      new UploadEpochs(UploadSection.getDefaultInstance());

  private final PartitionReplica replica;
  private final LocalLog local;
  private final TieredLog log;

  /** Null if the region has no bucket. */
  private final @Nullable RemotePartition remote;

  /** The last term in which this replica has sealed, and the id that it drew for that. */
  private long epochTerm = PartitionReplica.NO_TERM;

  private long epochId;

  ReplicaTier(PartitionReplica replica, LocalLog local) {
    this.replica = replica;
    this.local = local;
    log = new TieredLog(local);
    RemoteTier tier = replica.getServices().remoteTier().get();
    remote = tier == null ? null : tier.openPartition(this, log);
    if (remote == null) {
      log.clearCatalog();
    }
  }

  /** Returns whether {@code replica}, whose segments are {@code local}, may have any object. */
  static boolean isNeeded(PartitionReplica replica, LocalLog local) {
    return replica.getSettings().remote().isUploadEnabled()
        || replica.getState().findUploadEpochs() != null
        || !local.getCatalogPages().isEmpty();
  }

  TieredLog getLog() {
    return log;
  }

  /** Call it once per sweep. */
  void runMaintenance(int clusterLevel, long timeMillis) {
    if (clusterLevel >= FeatureLevel.LEVEL_2 && isSealDue(timeMillis)) {
      sealRecords();
    }
    if (remote != null) {
      remote.runMaintenance();
    }
  }

  /** The leader decides for all regions, so it does not depend on its own bucket. */
  private boolean isSealDue(long timeMillis) {
    if (replica.getLeaderTerm() == PartitionReplica.NO_TERM || !getSettings().isUploadEnabled()) {
      return false;
    }
    PartitionSettings settings = replica.getSettings();
    long sealedOffset = Math.max(getEpochs().getSealedOffset(), replica.getLogStartOffset());
    long delayMillis = Math.min(settings.segmentMillis(), MAX_SEAL_DELAY_MILLIS);
    return replica.getTimeline().findOffsetOlderThan(delayMillis, timeMillis) > sealedOffset
        || local.findRetentionOffset(-1, settings.getSegmentFileBytes()) > sealedOffset;
  }

  private void sealRecords() {
    long term = replica.getLeaderTerm();
    if (term != epochTerm) {
      epochTerm = term;
      epochId = replica.getServices().loop().getRandom().nextLong();
    }
    byte[] command = ControlCommand.newBuilder().setSealRecords(epochId).build().toByteArray();
    // A forwarded entry could reach another history.
    replica
        .getServices()
        .groups()
        .proposeAsLeader(getGroupId(), term, command, ProposalAdapter.IGNORE_OUTCOME);
  }

  /** See {@link RemotePartition#handleNewGaps}. */
  void handleNewGaps() {
    if (remote != null) {
      remote.handleNewGaps();
    }
  }

  /** See {@link RemotePartition#excludeDeferredGaps}. */
  List<OffsetRange> excludeDeferredGaps(List<OffsetRange> gaps) {
    return remote == null ? gaps : remote.excludeDeferredGaps(gaps);
  }

  /**
   * Returns the part of {@code gaps} that a recovery may abandon. A bucket can have a sealed range
   * that no disk has, so that range counts only once this region's has been listed, and while there
   * is a leader that lets the other regions' replicas do the same.
   */
  List<OffsetRange> excludeUnprovenGaps(List<OffsetRange> gaps) {
    boolean isProven =
        replica.getServices().groups().hasCaughtUpWithLeader(getGroupId())
            && (remote == null || !remote.isListingRequired());
    return isProven
        ? gaps
        : OffsetRange.subtractRanges(
            gaps, List.of(new OffsetRange(0, getEpochs().getSealedOffset())));
  }

  /** Call it when the log is deleted. */
  void close() {
    if (remote != null) {
      remote.close();
    }
  }

  @Override
  public long getGroupId() {
    return replica.getGroupId();
  }

  @Override
  public UploadEpochs getEpochs() {
    return Objects.requireNonNullElse(replica.getState().findUploadEpochs(), NO_EPOCHS);
  }

  @Override
  public long getMinUploadOffset() {
    return replica.getReplicaLog().mayUploadCompactedRange()
        ? 0
        : replica.getState().getCleanup().getCompactedEndOffset();
  }

  @Override
  public RemoteSettings getSettings() {
    return replica.getSettings().remote();
  }

  @Override
  public long findOffsetOlderThan(long ageMillis, long nowMillis) {
    return replica.getTimeline().findOffsetOlderThan(ageMillis, nowMillis);
  }

  @Override
  public boolean isTrusted() {
    return replica.isTrusted();
  }

  @Override
  public void onObjectsLost() {
    replica.getGapTracker().handleNewGaps();
  }

  @Override
  public void cancelBackfill() {
    replica.getServices().backfill().cancelGaps(getGroupId());
  }

  @Override
  public void scheduleBackfill() {
    replica.getServices().backfill().scheduleGaps(replica);
    replica.getGapTracker().updateGapFreeIndex();
  }
}

package io.stretchlog.partition;

import io.stretchlog.partition.backfill.BackfillReplica;
import io.stretchlog.partition.producer.ArchiveIndex;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StoredBatch;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * One replica's copy of the producer states that its {@link ProducerRegistry} has archived. They
 * are in the group's auxiliary log, so they are checkpointed, scrubbed and backfilled like records.
 */
final class ProducerArchive implements BackfillReplica {
  /**
   * What the archives of a broker share.
   *
   * @param logsById the partition logs and archives that backfill serves
   */
  record Services(
      Map<Long, BackfillReplica> logsById,
      LookupQueue searches,
      MutableLong availableFilterBytes) {}

  private final PartitionReplica replica;
  private final Services services;
  private final long logId;
  private final PartitionLog log;
  private final ArchiveIndex index;

  /** One search answers all lookups that have waited for it. */
  private Map<Long, List<Consumer<ProducerLookup>>> waitingLookups = new LinkedHashMap<>();

  private boolean isSearching;

  ProducerArchive(PartitionReplica replica) {
    this.replica = replica;
    services = replica.getServices().archives();
    logId = SegmentStore.getAuxiliaryLogId(replica.getGroupId());
    log = replica.getServices().segments().openLog(logId);
    log.setDamageListener(replica.getGapTracker()::handleNewGaps);
    index = new ArchiveIndex(replica.getServices().loop(), log, services.availableFilterBytes());
  }

  void appendBlock(StoredBatch block) {
    log.append(block.baseOffset(), block.bytes());
    // The range that expired before the first block must not count as a gap.
    deleteExpiredBlocks();
  }

  void deleteExpiredBlocks() {
    long startOffset = replica.getState().getProducers().getArchiveStartOffset();
    if (startOffset > log.getStartOffset()) {
      log.deleteBefore(startOffset);
      index.releaseFiltersBelow(startOffset);
      replica.getGapTracker().updateGapFreeIndex();
    }
  }

  void deleteArchive() {
    replica.getServices().backfill().cancelGaps(logId);
    services.logsById().remove(logId);
    log.delete();
    index.releaseFiltersBelow(Long.MAX_VALUE);
  }

  /** Passes {@link ProducerLookup#UNAVAILABLE} if any block cannot be read. */
  void findProducer(long producerId, Consumer<ProducerLookup> callback) {
    waitingLookups.computeIfAbsent(producerId, _ -> new ArrayList<>()).add(callback);
    submitSearchIfNeeded();
  }

  private void submitSearchIfNeeded() {
    if (!isSearching && !waitingLookups.isEmpty()) {
      isSearching = true;
      services
          .searches()
          .submitLookup(this::startSearch, () -> finishSearch(takeLookups(), null, 0));
    }
  }

  private Map<Long, List<Consumer<ProducerLookup>>> takeLookups() {
    Map<Long, List<Consumer<ProducerLookup>>> lookups = waitingLookups;
    waitingLookups = new LinkedHashMap<>();
    return lookups;
  }

  private void startSearch() {
    Map<Long, List<Consumer<ProducerLookup>>> lookups = takeLookups();
    long endOffset = replica.getState().getProducers().getArchiveEndOffset();
    index.findStates(
        lookups.keySet(),
        endOffset,
        statesById -> {
          services.searches().finishLookup();
          finishSearch(lookups, statesById, endOffset);
        });
  }

  private void finishSearch(
      Map<Long, List<Consumer<ProducerLookup>>> lookups,
      @Nullable Map<Long, byte[]> statesById,
      long endOffset) {
    lookups.forEach((producerId, callbacks) -> {
      ProducerLookup result =
          statesById == null
              ? ProducerLookup.UNAVAILABLE
              : ProducerLookup.createForState(statesById.get(producerId), endOffset);
      callbacks.forEach(callback -> callback.accept(result));
    });
    isSearching = false;
    submitSearchIfNeeded();
  }

  /** Declares the states lost that this archive lacks in {@code ranges}. */
  void abandonGaps(List<OffsetRange> ranges, Runnable onDurable) {
    List<OffsetRange> lost = OffsetRange.intersectRanges(getLogGaps(), ranges);
    if (replica.isDeleted() || lost.isEmpty()) {
      replica.getServices().backfill().cancelGaps(logId);
      replica.getGapTracker().handleNewGaps();
      onDurable.run();
      return;
    }
    log.backfill(
        lost.getFirst().fromOffset(),
        lost.getFirst().toOffset(),
        List.of(),
        () -> abandonGaps(lost.subList(1, lost.size()), onDurable));
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public PartitionLog getLog() {
    return log;
  }

  @Override
  public List<OffsetRange> getLogGaps() {
    return log.getGaps(replica.getState().getProducers().getArchiveEndOffset());
  }

  @Override
  public List<Integer> getSourceNodeIds() {
    return replica.getSourceNodeIds();
  }

  @Override
  public boolean canServePeers(int minGeneration) {
    return replica.canServePeers(minGeneration);
  }

  @Override
  public void onBackfilled(long sizeBytes) {
    replica.getGapTracker().updateGapFreeIndex();
  }

  /** No client may read an archive, so it always needs a lease and never gets one. */
  @Override
  public boolean needsReadLease() {
    return true;
  }

  @Override
  public void renewReadLease(Consumer<Boolean> callback) {
    replica.getServices().loop().execute(() -> callback.accept(false));
  }
}

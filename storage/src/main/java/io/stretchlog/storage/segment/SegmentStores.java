package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.AdjustableLimit;
import io.stretchlog.storage.api.SegmentStore;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongToIntFunction;

/** The {@link Segments} of all loops. The getters are thread-safe. */
public final class SegmentStores {
  /** Commits the repairs of a recovery to the checkpoint file. */
  public interface RepairWriter {
    void commitRepairs(List<Mutation> repairs) throws IOException;
  }

  private final CheckpointFile checkpointFile;
  private final SegmentTotals totals;
  private final List<SegmentContext> contexts;
  private final List<Segments> stores;

  /**
   * Creates an empty store for each of {@code ioContexts}.
   *
   * @param bootStamp the first of 2^32 numbers that no earlier boot has used
   */
  public SegmentStores(
      List<IoContext> ioContexts,
      StorageConfig config,
      CheckpointFile checkpointFile,
      IntSupplier formatVersion,
      long bootStamp,
      long diskId) {
    this.checkpointFile = checkpointFile;
    totals =
        new SegmentTotals(
            ioContexts.size(), bootStamp, bootStamp ^ diskId, config.getBlockCacheBytes());
    contexts =
        ioContexts.stream()
            .map(io -> new SegmentContext(io, config, checkpointFile, formatVersion, totals))
            .toList();
    stores = contexts.stream().map(Segments::new).toList();
  }

  /** Recovers the logs that the checkpoint file describes, each into its group's store. Blocks. */
  public void recoverLogs(LongToIntFunction findOwnerIndex, RepairWriter repairWriter)
      throws IOException {
    new SegmentRecovery(
            contexts.getFirst().io.disk(),
            totals,
            checkpointFile,
            logId ->
                stores
                    .get(findOwnerIndex.applyAsInt(SegmentStore.getGroupId(logId)))
                    .getOrCreateLog(logId)
                    .getState())
        .recoverLogs(repairWriter);
    contexts.forEach(context -> context.merger.clearCredit());
  }

  /**
   * Sets the pressure of all storage, to which merges and compression yield. Call it before the
   * loops start.
   */
  public void setStoragePressure(DoubleSupplier storagePressure) {
    for (SegmentContext context : contexts) {
      context.merger.setStoragePressure(storagePressure);
      context.compressor.setStoragePressure(storagePressure);
    }
  }

  public void setCompressionEnabled(boolean isEnabled) {
    totals.isCompressionEnabled = isEnabled;
  }

  public Segments getStore(int loopIndex) {
    return stores.get(loopIndex);
  }

  /** Returns the backlog of writes and merges: at most 0 normally, and 1 at its limit. */
  public double getPressure() {
    double pressure = contexts.getFirst().writeBuffer.getNodePressure();
    for (SegmentContext context : contexts) {
      pressure = Math.max(pressure, context.merger.getPressure());
    }
    return pressure;
  }

  public long getExtentBytes() {
    return totals.extentBytes.getSum();
  }

  public long getWrittenBytes() {
    return totals.writtenBytes.get();
  }

  public long getUnwrittenBytes() {
    return totals.getUnwrittenBytes();
  }

  public long getReadBytes() {
    return totals.readBytes.get();
  }

  public long getTailCacheBytes() {
    return totals.tailCacheBytes.getSum();
  }

  public AdjustableLimit getTailCacheLimit() {
    return new AdjustableLimit() {
      @Override
      public long getMaxBytes() {
        return contexts.getFirst().config.tailCacheBytes();
      }

      @Override
      public long getUsedBytes() {
        return getTailCacheBytes();
      }

      @Override
      public void setLimitBytes(long limitBytes) {
        totals.tailCacheLimitBytes = limitBytes;
      }
    };
  }

  public long getSegmentCount() {
    return totals.segmentCount.get();
  }

  public long getCompressionInputBytes() {
    return totals.compressionInputBytes.get();
  }

  public long getCompressionOutputBytes() {
    return totals.compressionOutputBytes.get();
  }

  public long getIncompressibleBytes() {
    return totals.incompressibleBytes.get();
  }

  public long getDamagedRangeCount() {
    return totals.damagedRangeCount.get();
  }
}

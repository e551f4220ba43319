package io.stretchlog.partition.remote;

import io.stretchlog.partition.remote.Bucket.Operation;
import io.stretchlog.storage.api.BatchRange;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.remote.ObjectBuilder;
import io.stretchlog.storage.remote.RemoteObject;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Uploads one replica's sealed records that are on its disk and in no object, oldest first. */
final class ObjectUploader implements RemotePartition.PartitionJob {
  private static final int BLOCKS_PER_READ = 4;

  private final RemotePartition partition;
  private final Bucket bucket;
  private final TieredLog log;
  private final RemoteStorage.Limits limits;

  ObjectUploader(RemotePartition partition) {
    this.partition = partition;
    bucket = partition.getTier().getBucket();
    log = partition.getLog();
    limits = bucket.getStorage().limits();
  }

  /** Returns the size of the sealed records that are only on the disk, rounded up to blocks. */
  long computePendingBytes() {
    return listPendingRanges().stream().mapToLong(this::computeBytes).sum();
  }

  private long computeBytes(OffsetRange range) {
    return log.getLocalLog().listBlocks().stream()
        .filter(
            block -> block.fromOffset() < range.toOffset() && range.fromOffset() < block.toOffset())
        .mapToLong(BatchRange::sizeBytes)
        .sum();
  }

  private List<OffsetRange> listPendingRanges() {
    if (!partition.getReplica().getSettings().isUploadEnabled()) {
      return List.of();
    }
    OffsetRange sealed = partition.getSealedRange();
    return OffsetRange.subtractRanges(
        List.of(sealed),
        OffsetRange.uniteRanges(
            log.getCatalog().getCoveredRanges(), log.getLocalLog().getGaps(sealed.toOffset())));
  }

  /** A range that backfill is still extending waits, so that it does not become small objects. */
  private Optional<OffsetRange> findNextRange() {
    List<OffsetRange> gaps = partition.getSealedGaps();
    return listPendingRanges().stream()
        .filter(range ->
            gaps.stream().noneMatch(gap -> gap.fromOffset() == range.toOffset())
                || computeBytes(range) >= limits.objectBytes()
                || partition.getTier().isDiskLow())
        .findFirst();
  }

  @Override
  public boolean isDue() {
    return partition.mayChangeBucket(Operation.WRITE)
        && !partition.isListingRequired()
        && findNextRange().isPresent();
  }

  @Override
  public void start(Consumer<Boolean> callback) {
    OffsetRange range = findNextRange().orElse(null);
    if (range == null) {
      callback.accept(false);
      return;
    }
    addBatches(new ObjectBuilder(range.fromOffset(), limits.blockBytes()), range, callback);
  }

  private void addBatches(ObjectBuilder builder, OffsetRange range, Consumer<Boolean> callback) {
    long offset = builder.getToOffset();
    if (offset >= range.toOffset() || builder.isFull(limits.objectBytes())) {
      buildObject(builder, callback);
      return;
    }
    log.getLocalLog()
        .read(
            offset,
            range.toOffset(),
            BLOCKS_PER_READ * limits.blockBytes(),
            result -> {
              if (result.nextOffset() == offset) {
                // Retention or damage has removed the offset.
                callback.accept(false);
              } else {
                bucket.runCodec(
                    () -> builder.addBatches(result), _ -> addBatches(builder, range, callback));
              }
            });
  }

  private void buildObject(ObjectBuilder builder, Consumer<Boolean> callback) {
    Optional<Long> epochId = partition.getReplica().getEpochs().findEpochId(builder.getToOffset());
    if (epochId.isEmpty() || !partition.mayChangeBucket(Operation.WRITE)) {
      callback.accept(false);
      return;
    }
    long uploadId = bucket.createUploadId();
    bucket.runCodec(
        () -> builder.buildObject(epochId.get(), uploadId),
        encoded -> writeObject(encoded, callback));
  }

  private void writeObject(ObjectBuilder.EncodedObject encoded, Consumer<Boolean> callback) {
    RemoteObject object = encoded.object();
    String key = partition.getPrefix() + object.formatName();
    bucket.<String>sendRequest(
        Operation.WRITE,
        (store, onResult) -> store.writeObject(key, encoded.parts(), onResult),
        result -> {
          if (result.isSuccess() && !log.isDeleted()) {
            partition.addUploadedObject(object);
          }
          callback.accept(result.isSuccess());
        });
  }
}

package io.stretchlog.partition.backfill;

import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.partition.backfill.BackfillProto.Batch;
import io.stretchlog.storage.api.StoredBatch;
import java.util.List;

/** Converts batches to and from their peer format. */
public final class BatchCodec {
  private BatchCodec() {}

  /** Wraps the batch's bytes without copying them. */
  public static Batch encodeBatch(StoredBatch batch) {
    return Batch.newBuilder()
        .setBaseOffset(batch.baseOffset())
        .setData(UnsafeByteOperations.unsafeWrap(batch.bytes()))
        .build();
  }

  public static List<StoredBatch> decodeBatches(List<Batch> batches) {
    return batches.stream()
        .map(batch -> new StoredBatch(batch.getBaseOffset(), batch.getData().toByteArray()))
        .toList();
  }
}

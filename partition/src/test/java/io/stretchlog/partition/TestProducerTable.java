package io.stretchlog.partition;

import io.stretchlog.partition.producer.BatchRefusal;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;

/** Gives other modules' fakes a partition's real sequence checks. */
public final class TestProducerTable {
  private final PartitionState state =
      new PartitionState(
          PartitionSnapshot.newBuilder().setVersion(FeatureLevel.LEVEL_2 + 1).build());

  /** Returns true if {@code batch} is new; otherwise it passes the result to {@code callback}. */
  public boolean tryAdmitBatch(byte[] batch, long endOffset, AppendCallback callback) {
    long result = state.getProducers().admitBatch(batch, endOffset, FeatureLevel.LEVEL_2);
    if (result != endOffset) {
      callback.onApplied(
          result < 0 ? ApplyResult.encodeRefusal(BatchRefusal.decodeResult(result)) : result);
    }
    return result == endOffset;
  }

  public ProducerBatch findLastBatch(long producerId) {
    byte[] encodedState = state.getProducers().getTable().findEncodedState(producerId);
    return ProducerLookup.createForState(encodedState, 0).lastBatch();
  }

  public void recordDisplacement(byte[] stored, byte[] sent) {
    long producerId = BatchHeader.getProducerId(sent);
    state
        .getProducers()
        .applyCommand(
            DisplacementRecorder.createRecordCommand(producerId, stored, sent).build(), 0);
  }

  public void removeDisplacement(byte[] batch) {
    long producerId = BatchHeader.getProducerId(batch);
    state
        .getProducers()
        .applyCommand(DisplacementRecorder.createRemoveCommand(producerId, batch).build(), 0);
  }
}

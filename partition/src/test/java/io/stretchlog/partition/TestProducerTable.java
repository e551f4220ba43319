package io.stretchlog.partition;

import io.stretchlog.transport.FeatureLevel;

/** Gives other modules' fakes a partition's real sequence checks. */
public final class TestProducerTable {
  private final ProducerTable table = new ProducerTable();

  /** Returns true if {@code batch} is new; otherwise it passes the result to {@code callback}. */
  public boolean tryAdmitBatch(byte[] batch, long endOffset, AppendCallback callback) {
    long result = table.admitBatch(batch, endOffset, FeatureLevel.LEVEL_1);
    if (result != endOffset) {
      new ProposalAdapter(callback).onApplied(result);
    }
    return result == endOffset;
  }

  public ProducerBatch findLastBatch(long producerId) {
    return table.findLastBatch(producerId);
  }
}

package io.stretchlog.partition;

import io.stretchlog.partition.proto.PartitionProto.LocalProgress;
import org.agrona.collections.LongArrayList;

/**
 * Samples of a partition's end offset over time. They give the time since a record was appended,
 * which its timestamp does not. Older samples are sparser: a record counts as having an age at most
 * 1.5 times that age after it was sampled, and never before its sample. Not replicated; a lost
 * sample only makes records seem younger.
 */
final class AppendTimeline {
  /** Parallel lists, both strictly ascending. */
  private final LongArrayList endOffsets = new LongArrayList();

  private final LongArrayList timesMillis = new LongArrayList();

  /** Records that the offsets below {@code endOffset} were appended by {@code timeMillis}. */
  void addSample(long endOffset, long timeMillis) {
    // A sample from the future would otherwise hide all later ones.
    while (!timesMillis.isEmpty() && timesMillis.getLast() >= timeMillis) {
      removeSample(timesMillis.size() - 1);
    }
    if (endOffset <= (endOffsets.isEmpty() ? 0 : endOffsets.getLast())) {
      return;
    }
    endOffsets.addLong(endOffset);
    timesMillis.addLong(timeMillis);
    for (int index = timesMillis.size() - 2; index > 0; index--) {
      long nextMillis = timesMillis.getLong(index + 1);
      if (nextMillis - timesMillis.getLong(index - 1) <= (timeMillis - nextMillis) / 2) {
        removeSample(index);
      }
    }
  }

  /** Returns an offset below which all records are {@code ageMillis} old at {@code nowMillis}. */
  long findOffsetOlderThan(long ageMillis, long nowMillis) {
    long offset = 0;
    for (int index = 0;
        index < timesMillis.size() && nowMillis - timesMillis.getLong(index) >= ageMillis;
        index++) {
      offset = endOffsets.getLong(index);
    }
    return offset;
  }

  /** Replaces the samples that are not older than those of {@code progress}. */
  void restoreSamples(LocalProgress progress) {
    int sampleCount =
        Math.min(progress.getSampleEndOffsetsCount(), progress.getSampleTimesMillisCount());
    for (int index = 0; index < sampleCount; index++) {
      addSample(progress.getSampleEndOffsets(index), progress.getSampleTimesMillis(index));
    }
  }

  void writeSamples(LocalProgress.Builder progress) {
    endOffsets.forEachOrderedLong(progress::addSampleEndOffsets);
    timesMillis.forEachOrderedLong(progress::addSampleTimesMillis);
  }

  /** Adds a last sample to {@code progress}: the records after its others are never replayed. */
  void writeEndSample(LocalProgress.Builder progress, long endOffset, long timeMillis) {
    if (endOffsets.isEmpty()
        ? endOffset > 0
        : endOffset > endOffsets.getLast() && timeMillis > timesMillis.getLast()) {
      progress.addSampleEndOffsets(endOffset).addSampleTimesMillis(timeMillis);
    }
  }

  private void removeSample(int index) {
    endOffsets.removeAt(index);
    timesMillis.removeAt(index);
  }
}

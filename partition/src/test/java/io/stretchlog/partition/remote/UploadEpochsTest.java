package io.stretchlog.partition.remote;

import static io.stretchlog.partition.remote.UploadEpochs.MAX_EPOCH_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.proto.PartitionProto.UploadSection;
import io.stretchlog.storage.remote.RemoteObject;
import org.junit.jupiter.api.Test;

class UploadEpochsTest {
  @Test
  void sealBeyondTheLimitReplacesTheShortestEpoch() {
    UploadEpochs epochs = new UploadEpochs(UploadSection.getDefaultInstance());
    for (long epochId = 1; epochId <= MAX_EPOCH_COUNT; epochId++) {
      epochs.sealRecords(epochId, epochId == 50 ? 492 : 10 * epochId);
    }
    long endOffset = epochs.getSealedOffset() + 1;

    epochs.sealRecords(-1, endOffset);

    assertThat(epochs.getSealedOffset()).isEqualTo(endOffset);
    assertThat(epochs.isValid(createObject(-1, endOffset))).isTrue();
    assertThat(epochs.isValid(createObject(1, 10))).isTrue();
    assertThat(epochs.isValid(createObject(50, 492))).isFalse();
    assertThat(epochs.findEpochId(492)).contains(51L);
    assertThat(epochs.buildSection().getEpochIdsCount()).isEqualTo(MAX_EPOCH_COUNT);
    epochs.checkInvariants(endOffset);
  }

  private static RemoteObject createObject(long epochId, long toOffset) {
    return new RemoteObject(toOffset - 1, toOffset, 0, 100, 100, 1, epochId, 0);
  }
}

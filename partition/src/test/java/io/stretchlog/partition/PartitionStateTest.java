package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.producer.ProducerRegistry;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.proto.PartitionProto.Producer;
import io.stretchlog.partition.proto.PartitionProto.TombstoneMark;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.transport.FeatureLevel;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Random;
import java.util.SequencedMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionStateTest {
  private static final int PRODUCER_ID_POSITION = 43;

  private PartitionState state = new PartitionState();

  @Test
  void assignsConsecutiveOffsetsWithoutDeduplicatingPlainProducers() {
    byte[] batch = createBatch(createRecord(0, "a", "1"), createRecord(0, "b", "2"));

    assertThat(state.applyBatch(batch)).isEqualTo(0);
    assertThat(state.applyBatch(batch)).isEqualTo(2);
    assertThat(state.getEndOffset()).isEqualTo(4);
  }

  @Test
  void retriesOfTheLastFiveBatchesReturnTheirOffsetsAfterASnapshot() {
    for (int i = 0; i < 7; i++) {
      applyBatch(1, 0, 3 * i, 3);
    }
    state = new PartitionState(state.buildSnapshot().build());

    for (int i = 2; i < 7; i++) {
      assertThat(applyBatch(1, 0, 3 * i, 3)).isEqualTo(3L * i);
    }
    assertError(applyBatch(1, 0, 3, 3), PartitionError.DUPLICATE_SEQUENCE);
    assertThat(state.getEndOffset()).isEqualTo(21);
  }

  @Test
  void refusesTheSecondBatchUntilTheFirstIsWritten() {
    assertError(applyBatch(1, 0, 2, 2), PartitionError.UNKNOWN_PRODUCER_ID);

    assertThat(applyBatch(1, 0, 0, 2)).isEqualTo(0);
    assertThat(applyBatch(1, 0, 2, 2)).isEqualTo(2);
  }

  @Test
  void refusesSkippedAndPartlyWrittenSequences() {
    applyBatch(1, 0, 0, 2);

    assertError(applyBatch(1, 0, 3, 1), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertError(applyBatch(1, 0, 1, 2), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(state.getEndOffset()).isEqualTo(2);
  }

  @Test
  void newEpochStartsAtZeroAndFencesTheOldOne() {
    applyBatch(1, 0, 0, 1);

    assertError(applyBatch(1, 1, 1, 1), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(applyBatch(1, 1, 0, 1)).isEqualTo(1);
    assertError(applyBatch(1, 0, 1, 1), PartitionError.INVALID_PRODUCER_EPOCH);
  }

  @Test
  void sequenceWrapsAtTheLargestInt() {
    int sequence = Integer.MAX_VALUE - 2;
    Producer.Builder producer =
        Producer.newBuilder()
            .setId(1)
            .addFirstSequences(sequence)
            .addLastSequences(sequence)
            .addBaseOffsets(0);
    state =
        new PartitionState(state.buildSnapshot().setEndOffset(1).addProducers(producer).build());

    assertError(applyBatch(1, 0, 2, 1), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertThat(applyBatch(1, 0, sequence + 1, 4)).isEqualTo(1);
    assertThat(applyBatch(1, 0, sequence + 1, 4)).isEqualTo(1);
    assertThat(applyBatch(1, 0, 2, 1)).isEqualTo(5);
  }

  @Test
  void aMillionShortLivedProducersStayBoundedAndKeepAnActiveOne() {
    byte[] batch = createIdempotentBatch(0, 0, 0, 1);
    int activeSequence = 0;
    raiseFeatureLevel();
    for (int producerId = 100; producerId < 1_000_100; producerId++) {
      ByteBuffer.wrap(batch).putLong(PRODUCER_ID_POSITION, producerId);
      state.applyBatch(batch);
      if (producerId % 10_000 == 0) {
        assertThat(applyBatch(1, 0, activeSequence++, 1)).isEqualTo(state.getEndOffset() - 1);
      }
    }

    assertThat(state.getProducers().getTable().getProducerCount())
        .isEqualTo(ProducerRegistry.MAX_PRODUCER_COUNT);
    assertThat(state.buildSnapshot().build().getSerializedSize()).isLessThan(4 << 20);
  }

  @Test
  void fullTableArchivesItsOldestProducersAndRefusesOutdatedLookups() {
    applyCommand(ControlCommand.newBuilder().setRaiseFeatureLevel(FeatureLevel.LEVEL_2));
    applyBatch(0, 0, 0, 1);
    ControlCommand.Builder restore = ControlCommand.newBuilder();
    var lookup = restore.getProducerCommandBuilder().getRestoreBuilder();
    lookup.setState(ByteString.copyFrom(state.getProducers().getTable().findEncodedState(0)));
    byte[] batch = createIdempotentBatch(0, 0, 0, 1);
    for (int producerId = 1; producerId <= ProducerRegistry.MAX_PRODUCER_COUNT; producerId++) {
      state.applyBatch(BatchHeader.copyWithProducer(batch, producerId, 0));
    }
    state = new PartitionState(state.buildSnapshot().build());

    assertThat(state.getProducers().getArchiveEndOffset()).isEqualTo(16_384);
    lookup.setSearchedOffset(16_383);
    applyCommand(restore);
    assertError(
        state.applyBatch(BatchHeader.withSearchedOffset(batch, 16_383)),
        PartitionError.LOOKUP_REQUIRED);
    lookup.setSearchedOffset(16_384);
    applyCommand(restore);
    assertThat(state.applyBatch(batch)).isZero();
  }

  @Test
  void displacedBatchIsRefusedWithAnotherSequenceAfterASnapshot() {
    applyCommand(ControlCommand.newBuilder().setRaiseFeatureLevel(FeatureLevel.LEVEL_2));
    applyBatch(1, 0, 0, 2);
    applyCommand(
        ControlCommand.newBuilder()
            .setProducerCommand(
                DisplacementRecorder.createRecordCommand(
                    1, createIdempotentBatch(1, 0, 0, 2), createIdempotentBatch(1, 0, 0, 1))));
    state = new PartitionState(state.buildSnapshot().build());

    assertError(applyBatch(1, 0, 2, 2), PartitionError.RENUMBERED_RETRY);
    assertThat(applyBatch(1, 0, 2, 1)).isEqualTo(2);
  }

  @Test
  void producerOfARecreatedTopicResumesInANewEpoch() {
    applyBatch(1, 0, 0, 1);
    state = new PartitionState();

    assertError(applyBatch(1, 0, 1, 1), PartitionError.UNKNOWN_PRODUCER_ID);
    assertThat(applyBatch(1, 1, 0, 1)).isEqualTo(0);
  }

  @Test
  void evictedProducerResumesInANewEpoch() {
    applyBatch(1, 0, 0, 1);
    applyBatch(2, 0, 0, 1);
    applyCommand(ControlCommand.newBuilder().setEvictProducers(1));

    assertError(applyBatch(1, 0, 1, 1), PartitionError.UNKNOWN_PRODUCER_ID);
    assertThat(applyBatch(1, 1, 0, 1)).isEqualTo(2);
    assertThat(applyBatch(2, 0, 1, 1)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.INITIAL, FeatureLevel.LEVEL_1})
  void replicaRestoredFromSnapshotsDecidesLikeOneThatNeverRestarted(int featureLevel) {
    applyCommand(ControlCommand.newBuilder().setRaiseFeatureLevel(featureLevel));
    Random random = new Random(1);
    PartitionState restored = new PartitionState(state.buildSnapshot().build());
    for (int step = 0; step < 5_000; step++) {
      byte[] batch =
          createIdempotentBatch(random.nextInt(20), random.nextInt(2), random.nextInt(4), 1);
      BatchHeader.setResumable(batch, step % 3 == 0);
      assertThat(restored.applyBatch(batch)).isEqualTo(state.applyBatch(batch));
      if (step % 50 == 0) {
        var command = ControlCommand.newBuilder().setEvictProducers(state.getEndOffset() - 10);
        applyCommand(command);
        restored.applyControlCommand(1, command.build());
        restored = new PartitionState(restored.buildSnapshot().build());
      }
    }
    assertThat(restored.buildSnapshot().build()).isEqualTo(state.buildSnapshot().build());
  }

  @Test
  void initialLevelEvictsExactlyTheLeastRecentlyWritingProducers() {
    Random random = new Random(1);
    SequencedMap<Long, Integer> nextSequences = new LinkedHashMap<>();
    for (int step = 0; step < 100_000; step++) {
      long producerId = random.nextInt(30_000);
      int sequence = nextSequences.getOrDefault(producerId, 0);
      assertThat(applyBatch(producerId, 0, sequence, 1)).isEqualTo(step);
      nextSequences.putLast(producerId, sequence + 1);
      if (nextSequences.size() > 16_384) {
        nextSequences.pollFirstEntry();
      }
    }
    assertThat(state.buildSnapshot().getVersion()).isEqualTo(1);
    assertThat(state.buildSnapshot().getProducersCount()).isEqualTo(16_384);
  }

  @Test
  void resumedProducerIsNeverToldThatAnUnstoredSequenceIsADuplicate() {
    byte[] batch = createIdempotentBatch(1, 0, 10, 1);
    BatchHeader.setResumable(batch, true);
    assertError(state.applyBatch(batch), PartitionError.UNKNOWN_PRODUCER_ID);
    raiseFeatureLevel();
    assertError(applyBatch(1, 0, 10, 1), PartitionError.UNKNOWN_PRODUCER_ID);

    assertThat(state.applyBatch(batch)).isZero();
    assertThat(state.applyBatch(batch)).isZero();
    for (int sequence = 11; sequence < 20; sequence++) {
      assertThat(applyBatch(1, 0, sequence, 1)).isEqualTo(sequence - 10);
    }
    state = new PartitionState(state.buildSnapshot().build());

    assertError(state.applyBatch(batch), PartitionError.DUPLICATE_SEQUENCE);
    assertError(applyBatch(1, 0, 9, 1), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertError(applyBatch(1, 0, 9, 2), PartitionError.OUT_OF_ORDER_SEQUENCE);
    assertError(applyBatch(1, 0, 0, 1), PartitionError.OUT_OF_ORDER_SEQUENCE);
  }

  @Test
  void logStartNeverDecreasesOrPassesTheEnd() {
    applyBatch(1, 0, 0, 10);

    assertThat(applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(4))).isEqualTo(4);
    assertThat(applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(2))).isEqualTo(4);
    assertError(
        applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(11)),
        PartitionError.OFFSET_OUT_OF_RANGE);
    assertThat(applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(-1))).isEqualTo(10);
  }

  @Test
  void horizonNeverPassesItsMark() {
    applyBatch(1, 0, 0, 10);
    applyCommand(
        ControlCommand.newBuilder().setMarkTombstones(TombstoneMark.newBuilder().setOffset(4)));
    applyCommand(
        ControlCommand.newBuilder().setMarkTombstones(TombstoneMark.newBuilder().setOffset(8)));
    applyCommand(ControlCommand.newBuilder().setAdvanceTombstoneHorizon(8));

    assertThat(state.getCleanup().getTombstoneHorizon()).isEqualTo(4);
  }

  @Test
  void longestControlCommandIsNotMistakenForABatch() {
    TombstoneMark.Builder mark =
        TombstoneMark.newBuilder().setOffset(-1).setTimeMillis(-1).setIndex(-1);

    assertThat(
            BatchHeader.isBatch(
                ControlCommand.newBuilder().setMarkTombstones(mark).build().toByteArray()))
        .isFalse();
  }

  @Test
  void refusesASnapshotOfAnotherVersion() {
    assertThatThrownBy(() ->
            new PartitionState(
                PartitionSnapshot.newBuilder().setVersion(FeatureLevel.MAX_SUPPORTED + 2).build()))
        .hasMessageContaining("version " + (FeatureLevel.MAX_SUPPORTED + 2));
  }

  private void raiseFeatureLevel() {
    applyCommand(ControlCommand.newBuilder().setRaiseFeatureLevel(FeatureLevel.LEVEL_1));
  }

  private long applyBatch(long producerId, int epoch, int firstSequence, int recordCount) {
    return state.applyBatch(createIdempotentBatch(producerId, epoch, firstSequence, recordCount));
  }

  private long applyCommand(ControlCommand.Builder command) {
    return state.applyControlCommand(1, command.build());
  }

  private static void assertError(long result, PartitionError expected) {
    assertThat(ApplyResult.decodeError(result)).isEqualTo(expected);
    assertThat(ApplyResult.decodeOffset(result)).isEqualTo(Partitions.UNKNOWN);
  }
}

package io.stretchlog.partition;

import static io.stretchlog.partition.PartitionError.INVALID_PRODUCER_EPOCH;
import static io.stretchlog.partition.PartitionError.MARKER_PENDING;
import static io.stretchlog.partition.PartitionError.NONE;
import static io.stretchlog.partition.PartitionError.NOT_IN_TRANSACTION;
import static io.stretchlog.partition.PartitionError.OUT_OF_ORDER_SEQUENCE;
import static io.stretchlog.partition.PartitionError.OVERLOADED;
import static io.stretchlog.partition.PartitionError.STAMP_REQUIRED;
import static io.stretchlog.partition.PartitionError.TOO_MANY_ABORTS;
import static io.stretchlog.partition.PartitionError.UNAVAILABLE;
import static io.stretchlog.partition.TestBatches.createIdempotentBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static io.stretchlog.partition.TestBatches.createTransactionalBatch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.partition.proto.PartitionProto.ControlCommand;
import io.stretchlog.partition.proto.PartitionProto.PartitionSnapshot;
import io.stretchlog.partition.transaction.TransactionCommands;
import io.stretchlog.partition.transaction.TransactionIndex;
import io.stretchlog.partition.transaction.TransactionMarker;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.FeatureLevel;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The rules of a participant. The state is restored from its snapshot after each command. */
class TransactionStateTest {
  private static final long PRODUCER_ID = 7;
  private static final long TIME_MILLIS = 1_000;

  private final List<StoredBatch> log = new ArrayList<>();
  private PartitionState state = new PartitionState();
  private boolean restoresSnapshots = true;

  @BeforeEach
  void raiseFeatureLevel() {
    applyCommand(
        ControlCommand.newBuilder()
            .setRaiseFeatureLevel(FeatureLevel.LEVEL_2)
            .build()
            .toByteArray());
  }

  @Test
  void readerSeesOnlyCommittedBatchesBelowTheOldestOpenTransaction() {
    appendBatch(1, 0, 0, "aborted");
    appendBatch(2, 0, 0, "committed");
    appendBatch(3, 0, 0, "open");
    appendBatch(2, 0, 1, "behind");
    applyMarker(2, 0, 1, 1, true);
    assertThat(readCommittedValues()).isEmpty();

    applyMarker(1, 0, 1, 1, false);
    assertThat(readCommittedValues()).containsExactly("committed");

    applyMarker(3, 0, 1, 1, true);
    assertThat(readCommittedValues()).containsExactly("committed", "open", "behind");
    assertThat(state.getEndOffset()).isEqualTo(7);
  }

  @Test
  void generatedMarkerMovesTheReaderPastTrailingAbortedBatches() {
    appendBatch(1, 0, 0, "aborted");
    appendBatch(2, 0, 0, "open");
    applyMarker(1, 0, 1, 1, false);

    List<StoredBatch> batches = state.getTransactionView().filterBatches(0, log);

    assertThat(batches).hasSize(1);
    assertThat(BatchHeader.isControlBatch(batches.getFirst().bytes())).isTrue();
    assertThat(batches.getFirst().getEndOffset()).isEqualTo(1);
  }

  @Test
  void batchDelayedPastItsAbortIsNeverStored() {
    applyMarker(PRODUCER_ID, 0, 0, 1, false);
    assertThat(appendBatch(PRODUCER_ID, 0, 0, "late")).isEqualTo(STAMP_REQUIRED);
    assertThat(appendStampedBatch(0, 1, "late")).isEqualTo(STAMP_REQUIRED);
    applyMarker(PRODUCER_ID, 0, 0, 2, true);
    assertThat(appendBatch(PRODUCER_ID, 0, 0, "late")).isEqualTo(STAMP_REQUIRED);

    assertThat(appendStampedBatch(0, 3, "first")).isEqualTo(NONE);
    assertThat(appendBatch(PRODUCER_ID, 0, 1, "late")).isEqualTo(STAMP_REQUIRED);
    applyMarker(PRODUCER_ID, 0, 0, 3, true);
    assertThat(appendStampedBatch(1, 1, "late")).isEqualTo(STAMP_REQUIRED);
    assertThat(appendStampedBatch(1, 3, "second")).isEqualTo(NONE);
    applyMarker(PRODUCER_ID, 0, 0, 4, true);
    assertThat(appendBatch(PRODUCER_ID, 1, 0, "next epoch")).isEqualTo(NONE);
    assertThat(readCommittedValues()).containsExactly("first", "second");
  }

  @Test
  void successAfterAnAbortDoesNotAcknowledgeEarlierSequences() {
    byte[] batch = createTransactionalBatch(PRODUCER_ID, 0, 1, createRecord(0, "key", "next"));
    appendBatch(PRODUCER_ID, 0, 0, "aborted");
    assertThat(ApplyResult.isInResumedEpoch(state.markResumedEpoch(batch, 0))).isFalse();
    applyMarker(PRODUCER_ID, 0, 0, 1, false);

    long result = state.applyBatch(BatchHeader.withTransactionStamp(batch, 2));

    assertThat(ApplyResult.isInResumedEpoch(state.markResumedEpoch(batch, result))).isTrue();
  }

  @Test
  void commitAfterARecoveryExposesOnlyATransactionThatIsProvablyItsOwn() {
    appendBatch(1, 0, 0, "abort marker lost");
    appendBatch(2, 0, 0, "next number");
    appendBatch(3, 5, 0, "own epoch");

    applyCommand(ControlCommand.newBuilder().setRecordRecovery(true).build().toByteArray());

    assertThat(appendBatch(1, 0, 1, "of a later transaction"))
        .isEqualTo(PartitionError.INVALID_PRODUCER_EPOCH);
    applyMarker(1, 0, 0, 2, true);
    applyMarker(2, 0, 0, 1, true);
    applyMarker(3, 5, 6, 9, true);
    appendBatch(2, 0, 1, "new");
    applyMarker(2, 0, 0, 7, true);
    assertThat(readCommittedValues()).containsExactly("next number", "own epoch", "new");
  }

  @Test
  void duplicateMarkerDoesNotEndTheNextTransaction() {
    appendBatch(PRODUCER_ID, 0, 0, "committed");
    applyMarker(PRODUCER_ID, 0, 0, 1, true);
    appendBatch(PRODUCER_ID, 0, 1, "aborted");

    assertThat(applyMarker(PRODUCER_ID, 0, 0, 1, true)).isEqualTo(NONE);

    applyMarker(PRODUCER_ID, 0, 0, 2, false);
    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void nextEpochWaitsForTheMarkerThatItHasOvertaken() {
    appendBatch(PRODUCER_ID, 0, 0, "committed");

    assertThat(appendBatch(PRODUCER_ID, 1, 0, "early")).isEqualTo(MARKER_PENDING);
    assertThat(applyMarker(PRODUCER_ID, 1, 2, 2, false)).isEqualTo(MARKER_PENDING);

    applyMarker(PRODUCER_ID, 0, 1, 1, true);
    assertThat(applyMarker(PRODUCER_ID, 1, 2, 2, false)).isEqualTo(NONE);
    assertThat(appendBatch(PRODUCER_ID, 1, 0, "early")).isEqualTo(INVALID_PRODUCER_EPOCH);
    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void duplicateSucceedsOnlyInsideItsOpenTransaction() {
    appendBatch(PRODUCER_ID, 0, 0, "aborted");
    assertThat(appendBatch(PRODUCER_ID, 0, 0, "aborted")).isEqualTo(NONE);
    assertThat(state.getEndOffset()).isEqualTo(1);
    applyMarker(PRODUCER_ID, 0, 0, 1, false);
    assertThat(appendStampedBatch(0, 2, "aborted")).isEqualTo(OUT_OF_ORDER_SEQUENCE);

    appendStampedBatch(1, 2, "next");
    assertThat(appendStampedBatch(0, 2, "aborted")).isEqualTo(OUT_OF_ORDER_SEQUENCE);
    for (int sequence = 2; sequence < 10; sequence++) {
      assertThat(appendStampedBatch(sequence, 2, "next")).isEqualTo(NONE);
    }
    assertThat(appendStampedBatch(0, 2, "aborted")).isEqualTo(OUT_OF_ORDER_SEQUENCE);
  }

  @Test
  void lateOrphanAbortDoesNotEndANewerTransaction() {
    byte[] abort = TransactionCommands.encodeOrphanAbort(PRODUCER_ID, 0, TIME_MILLIS);
    appendBatch(PRODUCER_ID, 0, 0, "orphan");
    applyCommand(abort);
    assertThat(appendBatch(PRODUCER_ID, 0, 1, "orphan")).isEqualTo(INVALID_PRODUCER_EPOCH);
    appendBatch(PRODUCER_ID, 1, 0, "committed");

    applyCommand(abort);

    applyMarker(PRODUCER_ID, 1, 2, 1, true);
    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void consecutiveAbortsShareOneRangeUntilTheLogStartPassesIt() {
    boolean[] results = {false, false, true, false, false};
    for (int epoch = 0; epoch < results.length; epoch++) {
      appendBatch(PRODUCER_ID, epoch, 0, "value" + epoch);
      applyMarker(PRODUCER_ID, epoch, epoch + 1, epoch + 1, results[epoch]);
    }
    assertThat(getRangeCount()).isEqualTo(2);
    assertThat(readCommittedValues()).containsExactly("value2");

    applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(8).build().toByteArray());

    assertThat(getRangeCount()).isEqualTo(1);
    assertThat(readCommittedValues()).isEmpty();
  }

  @Test
  void abortOfAnEmptyTransactionDoesNotExtendARangeOverACommit() {
    appendBatch(PRODUCER_ID, 0, 0, "aborted");
    applyMarker(PRODUCER_ID, 0, 1, 1, false);
    appendBatch(PRODUCER_ID, 1, 0, "committed");
    applyMarker(PRODUCER_ID, 1, 2, 2, true);
    applyMarker(PRODUCER_ID, 2, 3, 3, false);
    appendBatch(PRODUCER_ID, 3, 0, "aborted");
    applyMarker(PRODUCER_ID, 3, 4, 4, false);

    assertThat(readCommittedValues()).containsExactly("committed");
  }

  @Test
  void idempotentBatchCannotUseATransactionalProducerId() {
    appendBatch(PRODUCER_ID, 0, 0, "value");

    assertThat(applyBatch(createIdempotentBatch(PRODUCER_ID, 0, 0, 1)))
        .isEqualTo(NOT_IN_TRANSACTION);
    assertThat(applyBatch(createIdempotentBatch(PRODUCER_ID + 1, 0, 0, 1))).isEqualTo(NONE);
  }

  @Test
  void markerRaisesTheFeatureLevelThatABatchNeeds() {
    state = new PartitionState();
    assertThat(appendBatch(PRODUCER_ID, 0, 0, "value")).isEqualTo(UNAVAILABLE);

    applyMarker(PRODUCER_ID, 0, 1, 1, false);

    assertThat(appendBatch(PRODUCER_ID, 1, 0, "value")).isEqualTo(NONE);
  }

  @Test
  void fullIndexRefusesNewProducersUntilIdleOnesExpire() {
    restoresSnapshots = false;
    appendBatch(0, 0, 0, "open");
    for (int producerId = 1; producerId < TransactionIndex.MAX_PRODUCER_COUNT; producerId++) {
      applyMarker(producerId, 0, 1, 1, true);
    }
    assertThat(appendBatch(Long.MAX_VALUE, 0, 0, "new")).isEqualTo(OVERLOADED);
    assertThat(appendBatch(1, 1, 0, "known")).isEqualTo(NONE);

    applyCommand(TransactionCommands.encodeExpiration(Long.MAX_VALUE));

    assertThat(appendBatch(Long.MAX_VALUE, 0, 0, "new")).isEqualTo(NONE);
    assertThat(appendBatch(0, 0, 1, "open")).isEqualTo(NONE);
  }

  @Test
  void lowestEntryLimitRefusesNewTransactionsUntilItIsNotRenewed() {
    appendBatch(1, 0, 0, "open");
    appendBatch(2, 0, 0, "aborted");
    applyMarker(2, 0, 1, 1, false);
    applyCommand(TransactionCommands.encodeEntryLimit(1, 10));
    applyCommand(TransactionCommands.encodeEntryLimit(9, 20));
    applyCommand(TransactionCommands.encodeLimitRemoval(20));
    assertThat(appendBatch(2, 1, 0, "new")).isEqualTo(TOO_MANY_ABORTS);
    assertThat(appendBatch(1, 0, 1, "open")).isEqualTo(NONE);

    applyCommand(TransactionCommands.encodeLimitRemoval(21));

    assertThat(appendBatch(2, 1, 0, "new")).isEqualTo(NONE);
  }

  @Test
  void tooManyAbortsRefuseNewTransactionsButNoMarker() {
    restoresSnapshots = false;
    appendBatch(0, 0, 0, "open");
    for (int index = 0; index < 2 * TransactionIndex.MAX_ABORTED_RANGE_COUNT - 1; index++) {
      appendStampedBatch(index, index + 1, "value");
      applyMarker(PRODUCER_ID, 0, 0, index + 1, index % 2 == 1);
    }

    assertThat(appendBatch(1, 0, 0, "new")).isEqualTo(TOO_MANY_ABORTS);
    assertThat(appendBatch(0, 0, 1, "open")).isEqualTo(NONE);
    assertThat(applyMarker(0, 0, 1, 1, false)).isEqualTo(NONE);
    applyCommand(ControlCommand.newBuilder().setAdvanceLogStart(100).build().toByteArray());
    assertThat(appendBatch(1, 0, 0, "new")).isEqualTo(NONE);
  }

  @Test
  void longestCommandsAreNotTakenForBatches() {
    short epoch = Short.MIN_VALUE;
    assertThat(
            TransactionCommands.encodeMarker(new TransactionMarker(-1, epoch, epoch, -1, true, -1)))
        .hasSizeLessThan(StoredBatch.HEADER_BYTES);
    assertThat(TransactionCommands.encodeOrphanAbort(-1, -1, -1))
        .hasSizeLessThan(StoredBatch.HEADER_BYTES);
  }

  private PartitionError appendBatch(long producerId, int epoch, int sequence, String value) {
    return applyBatch(
        createTransactionalBatch(producerId, epoch, sequence, createRecord(0, "key", value)));
  }

  private PartitionError appendStampedBatch(int sequence, long stamp, String value) {
    return applyBatch(
        BatchHeader.withTransactionStamp(
            createTransactionalBatch(PRODUCER_ID, 0, sequence, createRecord(0, "key", value)),
            stamp));
  }

  private PartitionError applyBatch(byte[] batch) {
    long endOffset = state.getEndOffset();
    long result = state.applyBatch(batch);
    if (result == endOffset) {
      log.add(new StoredBatch(endOffset, batch));
    }
    return finishCommand(result);
  }

  private PartitionError applyMarker(
      long producerId, int epoch, int nextEpoch, long number, boolean isCommit) {
    return applyCommand(
        TransactionCommands.encodeMarker(
            new TransactionMarker(
                producerId, (short) epoch, (short) nextEpoch, number, isCommit, TIME_MILLIS)));
  }

  private PartitionError applyCommand(byte[] command) {
    state.setControlBatchWriter(log::add);
    try {
      return finishCommand(state.applyControlCommand(1, ControlCommand.parseFrom(command)));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private PartitionError finishCommand(long result) {
    if (restoresSnapshots) {
      PartitionSnapshot snapshot = state.buildSnapshot().build();
      state = new PartitionState(snapshot);
      state.checkInvariants();
      assertThat(state.buildSnapshot().build()).isEqualTo(snapshot);
    }
    return ApplyResult.decodeError(result);
  }

  private int getRangeCount() {
    return state.getTransactionView().abortedRanges().getRangeCount();
  }

  private List<String> readCommittedValues() {
    long startOffset = state.getLogStartOffset();
    List<StoredBatch> retained =
        log.stream().filter(batch -> batch.baseOffset() >= startOffset).toList();
    return state.getTransactionView().filterBatches(startOffset, retained).stream()
        .filter(batch -> !BatchHeader.isControlBatch(batch.bytes()))
        .flatMap(batch -> TestBatches.decodeRecords(batch).stream())
        .map(record -> String.valueOf(record.value()))
        .toList();
  }
}

package io.stretchlog.coordinator.transaction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransactionTableTest {
  private static final String ID = "id";
  private static final long PRODUCER_ID = ProducerIds.createId(123_456_789, 7);
  private static final long PARTITION = 40;
  private static final int TIMEOUT_MILLIS = 60_000;

  private final List<Decision> decisions = new ArrayList<>();
  private long usedBytes;
  private final TransactionTable table =
      new TransactionTable(
          bytes -> usedBytes += bytes, (_, decision, _) -> decisions.add(decision), () -> 0);

  @BeforeEach
  void createId() {
    assertThat(init(0, false).epoch()).isZero();
  }

  @Test
  void repeatedEndReturnsTheSameEpochAndAContradictingOneFails() {
    register(0, PARTITION);
    assertThat(end(0, true).epoch()).isEqualTo((short) 1);
    register(1, PARTITION);

    assertThat(end(0, true)).extracting("status", "epoch").containsExactly(Status.OK, (short) 1);
    assertThat(end(0, false).status()).isEqualTo(Status.INVALID_STATE);
    assertThat(register(0, PARTITION).status()).isEqualTo(Status.FENCED);
    assertThat(decisions).hasSize(1);
  }

  @Test
  void emptyAbortEndsTheEpochOfADelayedRegistration() {
    assertThat(end(0, false).status()).isEqualTo(Status.OK);

    assertThat(register(0, PARTITION).status()).isEqualTo(Status.FENCED);
    assertThat(end(0, true).status()).isEqualTo(Status.FENCED);
  }

  @Test
  void commitThatOvertakesAllItsRecordsIsRefused() {
    assertThat(end(0, true).status()).isEqualTo(Status.INVALID_STATE);
    register(0, PARTITION);
    assertThat(end(0, true).status()).isEqualTo(Status.OK);

    assertThat(end(1, true).status()).isEqualTo(Status.INVALID_STATE);
  }

  @Test
  void repeatedInitWithAnExpectedEpochDoesNotAbortTheNextTransaction() {
    assertThat(init(0, true).epoch()).isEqualTo((short) 1);
    register(1, PARTITION);

    assertThat(init(0, true).epoch()).isEqualTo((short) 1);
    assertThat(decisions).isEmpty();
  }

  @Test
  void delayedTimeoutDoesNotAbortTheNextTransaction() {
    register(0, PARTITION);
    end(0, true);
    register(1, PARTITION);

    apply(createCommand(0).setTimedOutNumber(1));

    assertThat(end(1, true).status()).isEqualTo(Status.OK);
  }

  @Test
  void orphanFenceSparesListedParticipantsAndLaterEpochs() {
    register(0, PARTITION);
    assertThat(fenceOrphan(0, PARTITION).listing()).isEqualTo(Listing.OPEN);
    end(0, true);
    register(1, PARTITION);
    assertThat(fenceOrphan(0, PARTITION).listing()).isEqualTo(Listing.PENDING);
    assertThat(fenceOrphan(0, PARTITION + 1).listing()).isEqualTo(Listing.UNLISTED);
    assertThat(decisions).hasSize(1);

    assertThat(fenceOrphan(1, PARTITION + 1).listing()).isEqualTo(Listing.UNLISTED);

    assertThat(decisions.getLast().getIsCommit()).isFalse();
    assertThat(register(1, PARTITION + 1).status()).isEqualTo(Status.FENCED);
  }

  @Test
  void orphanWithinTheTimeoutCanBeRegisteredUnlessItsEpochHasEnded() {
    register(0, PARTITION);

    assertThat(fenceOrphan(0, PARTITION + 1, TIMEOUT_MILLIS - 1).status())
        .isEqualTo(Status.CONCURRENT);

    assertThat(register(0, PARTITION + 1).status()).isEqualTo(Status.OK);
    assertThat(end(0, true).status()).isEqualTo(Status.OK);
    assertThat(fenceOrphan(0, PARTITION + 2, 0))
        .extracting("status", "listing")
        .containsExactly(Status.OK, Listing.UNLISTED);
  }

  @Test
  void orphanFenceReturnsTheHighestAgeOfTheCurrentTransaction() {
    assertThat(fenceOrphan(0, PARTITION, 900).number()).isEqualTo(900);
    assertThat(fenceOrphan(0, PARTITION, 5).number()).isEqualTo(900);

    register(0, PARTITION);
    end(0, true);

    assertThat(fenceOrphan(1, PARTITION, 5).number()).isEqualTo(5);
  }

  @Test
  void exhaustedEpochContinuesWithAnotherProducerIdOfTheSameShard() {
    int epoch = ProducerIds.MAX_EPOCH;
    table.replaceRecords(List.of(table.findRecord(ID).toBuilder().setEpoch(epoch).build()));
    register(epoch, PARTITION);

    assertThat(end(epoch, true).epoch()).isZero();

    assertThat(end(epoch, true))
        .extracting("status", "epoch")
        .containsExactly(Status.OK, (short) 0);
    long successorId = table.findRecord(ID).getProducerId();
    assertThat(successorId).isEqualTo(ProducerIds.getSuccessorId(PRODUCER_ID)).isPositive();
    assertThat(successorId).isNotEqualTo(PRODUCER_ID);
    assertThat(ProducerIds.getShardIndex(successorId)).isEqualTo(7);
    assertThat(decisions.getFirst().getNextEpoch()).isEqualTo(Short.MAX_VALUE);
    assertThat(fenceOrphan(epoch, PARTITION).listing()).isEqualTo(Listing.PENDING);
    assertThat(register(0, PARTITION).status()).isEqualTo(Status.FENCED);
  }

  @Test
  void limitsRefuseRegistrationsButNoEnd() {
    for (int epoch = 0; epoch < Transition.MAX_PENDING_DECISION_COUNT; epoch++) {
      assertThat(register(epoch, PARTITION).status()).isEqualTo(Status.OK);
      end(epoch, true);
    }
    assertThat(register(4, PARTITION).status()).isEqualTo(Status.CONCURRENT);
    apply(createCommand(0).setCompletedNumber(2));
    assertThat(register(4, LongStream.range(0, 10_000).toArray()).status()).isEqualTo(Status.OK);

    assertThat(register(4, 10_000).status()).isEqualTo(Status.TOO_MANY_PARTICIPANTS);
    assertThat(register(4, 9_999).status()).isEqualTo(Status.OK);
    assertThat(end(4, true).status()).isEqualTo(Status.OK);
  }

  @Test
  void recoveryAbortsTheOpenTransactionAndReplacesTheProducerId() {
    register(0, PARTITION);

    apply(TransactionCommand.newBuilder().setRecoverySeed(0x5eed_0000L));

    assertThat(decisions)
        .extracting(Decision::getProducerId, Decision::getIsCommit)
        .containsExactly(tuple(PRODUCER_ID, false));
    long newId = table.findRecord(ID).getProducerId();
    assertThat(newId).isNotIn(PRODUCER_ID, ProducerIds.getSuccessorId(PRODUCER_ID));
    assertThat(ProducerIds.getShardIndex(newId)).isEqualTo(7);
    assertThat(List.of(end(0, true), register(3, PARTITION), init(0, true)))
        .extracting(CoordinatorResult::status)
        .containsOnly(Status.FENCED);
    assertThat(init(0, false).status()).isEqualTo(Status.OK);
  }

  @Test
  void recoveryAbortsACommitWhoseEntryTheSurvivorHadNotApplied() {
    register(0, PARTITION);
    end(0, true);
    register(1, PARTITION);
    TransactionCommand recovery = table.createRecoveryCommand(0x5eed_0000L);
    end(1, true);

    table.applyCommand(recovery);

    assertThat(table.findRecord(ID).getPendingDecisionsList())
        .extracting(Decision::getIsCommit)
        .containsExactly(true, false);
  }

  @Test
  void expirySparesAnIdThatIsActiveOrWasUsedSince() {
    register(0, PARTITION);
    apply(createCommand(0).setExpiredUpdateMillis(0));
    end(0, true);
    apply(createCommand(0).setExpiredUpdateMillis(0));
    apply(createCommand(0).setCompletedNumber(1));
    apply(createCommand(0).setExpiredUpdateMillis(1));
    assertThat(table.findRecord(ID)).isNotNull();

    apply(createCommand(0).setExpiredUpdateMillis(0));

    assertThat(table.findRecord(ID)).isNull();
    assertThat(usedBytes).isZero();
  }

  private CoordinatorResult init(int epoch, boolean hasExpectedEpoch) {
    TransactionCommand.Builder command = createCommand(epoch);
    command
        .getInitBuilder()
        .setNewProducerId(PRODUCER_ID)
        .setTimeoutMillis(TIMEOUT_MILLIS)
        .setHasExpectedEpoch(hasExpectedEpoch);
    return apply(command);
  }

  private CoordinatorResult register(int epoch, long... participants) {
    TransactionCommand.Builder command = createCommand(epoch);
    LongStream.of(participants).forEach(command.getRegisterBuilder()::addParticipants);
    return apply(command);
  }

  private CoordinatorResult end(int epoch, boolean isCommit) {
    TransactionCommand.Builder command = createCommand(epoch);
    command.getEndBuilder().setIsCommit(isCommit).setBumpsEpoch(true);
    return apply(command);
  }

  private CoordinatorResult fenceOrphan(int epoch, long participant) {
    return fenceOrphan(epoch, participant, TIMEOUT_MILLIS);
  }

  private CoordinatorResult fenceOrphan(int epoch, long participant, long ageMillis) {
    return apply(
        createCommand(epoch)
            .clearTransactionalId()
            .setOrphanedParticipant(participant)
            .setOrphanAgeMillis(ageMillis)
            .setTracksOrphans(true));
  }

  private static TransactionCommand.Builder createCommand(int epoch) {
    return TransactionClient.createCommand(ID, PRODUCER_ID, (short) epoch);
  }

  private CoordinatorResult apply(TransactionCommand.Builder command) {
    return ResultCodec.decodeResult(table.applyCommand(command.build()));
  }
}

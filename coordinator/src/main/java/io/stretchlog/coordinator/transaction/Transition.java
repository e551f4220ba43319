package io.stretchlog.coordinator.transaction;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.OpenTransaction;
import io.stretchlog.coordinator.proto.Outcome;
import io.stretchlog.coordinator.proto.PreviousEpoch;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The effect of one command on an existing transactional id. See model/transactions.pml. */
final class Transition {
  static final int MAX_PARTICIPANT_COUNT = 10_000;
  static final int MAX_PENDING_DECISION_COUNT = 4;

  private final TransactionCommand command;
  private final TransactionalIdRecord.Builder state;
  private Listing listing = Listing.UNLISTED;
  private @Nullable Decision decision;

  Transition(TransactionalIdRecord record, TransactionCommand command) {
    this.command = command;
    state = record.toBuilder();
  }

  CoordinatorResult applyCommand() {
    Status status =
        switch (command.getOperationCase()) {
          case INIT -> initProducer(command.getInit());
          case REGISTER -> registerParticipants(command.getRegister());
          case VERIFIED_PARTICIPANT -> verifyParticipant(command.getVerifiedParticipant());
          case END -> endTransaction(command.getEnd());
          case COMPLETED_NUMBER -> removeDecision(command.getCompletedNumber());
          case TIMED_OUT_NUMBER ->
              fenceIf(state.hasOpen() && state.getNumber() == command.getTimedOutNumber());
          case ORPHANED_PARTICIPANT -> fenceOrphan(command.getOrphanedParticipant());
          case FENCE_MEMBER -> fenceMember(command.getFenceMember());
          case RECORD_AGE -> recordAge(command.getRecordAge());
          case RECOVERY_SEED -> replaceProducerId(command.getRecoverySeed());
          case EXPIRED_UPDATE_MILLIS, OPERATION_NOT_SET -> Status.INVALID_STATE;
        };
    long number = command.getTracksOrphans() ? state.getOrphanAgeMillis() : state.getNumber();
    return new CoordinatorResult(status, listing, number, (short) state.getEpoch());
  }

  TransactionalIdRecord buildRecord() {
    return state.build();
  }

  /** Returns the decision that the command has stored. */
  @Nullable Decision findDecision() {
    return decision;
  }

  private Status initProducer(TransactionCommand.Init init) {
    if (init.getHasExpectedEpoch() && !isCurrentEpoch()) {
      return isPreviousEpoch() ? Status.OK : Status.FENCED;
    }
    endEpoch(Outcome.OUTCOME_ABORTED);
    if (!init.getHasExpectedEpoch()) {
      state.clearPrevious().setInstanceStartNumber(state.getNumber());
    }
    state.setTimeoutMillis(init.getTimeoutMillis()).clearLastOutcome();
    return Status.OK;
  }

  private Status registerParticipants(TransactionCommand.Register register) {
    if (!isCurrentEpoch()) {
      return getEpochError();
    }
    // Within one epoch, a participant cannot tell which transaction a batch belongs to.
    if (state.getPendingDecisionsList().stream().anyMatch(this::isOfCommandEpoch)
        || state.getPendingDecisionsCount() >= MAX_PENDING_DECISION_COUNT) {
      return Status.CONCURRENT;
    }
    Set<Long> participants = new LinkedHashSet<>(state.getOpen().getParticipantsList());
    participants.addAll(register.getParticipantsList());
    if (participants.size() > MAX_PARTICIPANT_COUNT) {
      return Status.TOO_MANY_PARTICIPANTS;
    }
    if (!state.hasOpen()) {
      state.setNumber(state.getNumber() + 1).setUpdateMillis(command.getTimeMillis());
      state.getOpenBuilder().setStartMillis(command.getTimeMillis());
      state.clearIsEvicted().clearOrphanAgeMillis();
    }
    recordRecoveryGenerations(register);
    state.getOpenBuilder().clearParticipants().addAllParticipants(participants);
    listing = Listing.OPEN;
    return Status.OK;
  }

  /** Must precede the addition of the participants of {@code register}. */
  private void recordRecoveryGenerations(TransactionCommand.Register register) {
    OpenTransaction.Builder open = state.getOpenBuilder();
    if (!register.hasRecoveryGenerations()) {
      open.clearRecoveryGenerations();
    } else if (open.hasRecoveryGenerations() || open.getParticipantsCount() == 0) {
      Map<Long, Integer> added =
          new TreeMap<>(register.getRecoveryGenerations().getByParticipantMap());
      open.getParticipantsList().forEach(added::remove);
      open.getRecoveryGenerationsBuilder().putAllByParticipant(added);
    }
  }

  private Status verifyParticipant(long participant) {
    listing = findListing(participant);
    return command.hasTransactionalId() && !isCurrentEpoch() ? getEpochError() : Status.OK;
  }

  private Status endTransaction(TransactionCommand.End end) {
    Outcome outcome = end.getIsCommit() ? Outcome.OUTCOME_COMMITTED : Outcome.OUTCOME_ABORTED;
    if (!isCurrentEpoch()) {
      if (!isPreviousEpoch()) {
        return getEpochError();
      }
      if (state.getPrevious().getOutcome() == outcome) {
        return Status.OK;
      }
      return end.getIsCommit() ? Status.FENCED : Status.INVALID_STATE;
    }
    boolean isFirstOfEpoch = state.getEpochOutcome() == Outcome.OUTCOME_NONE;
    if (!state.hasOpen()) {
      // Clients skip an empty commit, so one that arrives has overtaken its records.
      boolean isEmptyAbort = isFirstOfEpoch && end.getBumpsEpoch() && !end.getIsCommit();
      if (!isEmptyAbort && state.getEpochOutcome() != outcome) {
        return Status.INVALID_STATE;
      }
    } else if (!isFirstOfEpoch && !end.getBumpsEpoch() && end.getNumber() != state.getNumber()) {
      // The request may be a delayed one of an earlier transaction.
      return Status.CONCURRENT;
    }
    if (end.getBumpsEpoch()) {
      endEpoch(outcome);
    } else {
      closeTransaction(outcome, state.getEpoch());
      state.setEpochOutcome(outcome);
    }
    return Status.OK;
  }

  private Status removeDecision(long number) {
    for (int index = 0; index < state.getPendingDecisionsCount(); index++) {
      if (state.getPendingDecisions(index).getNumber() == number) {
        state.removePendingDecisions(index);
        break;
      }
    }
    return Status.OK;
  }

  private Status recordAge(TransactionCommand.RecordAge age) {
    if (state.hasOpen()
        && state.getNumber() == age.getNumber()
        && state.getOpen().getMinAgeMillis() < age.getMinAgeMillis()) {
      state.getOpenBuilder().setMinAgeMillis(age.getMinAgeMillis());
    }
    return Status.OK;
  }

  private Status fenceOrphan(long participant) {
    listing = findListing(participant);
    boolean mayBeRegistered = listing == Listing.UNLISTED && isCurrentEpoch();
    // Until its timeout, the producer may retry the batch, and so register the participant.
    if (mayBeRegistered
        && !state.getIsEvicted()
        && command.getOrphanAgeMillis() < state.getTimeoutMillis()) {
      if (command.getTracksOrphans()) {
        state.setOrphanAgeMillis(
            Math.max(state.getOrphanAgeMillis(), command.getOrphanAgeMillis()));
      }
      return Status.CONCURRENT;
    }
    return fenceIf(mayBeRegistered);
  }

  private Status fenceMember(TransactionCommand.FenceMember fence) {
    boolean isSameInstance = fence.getNumber() > state.getInstanceStartNumber();
    // A first batch may have been appended without its registration. An idle producer continues.
    if (isSameInstance && command.getTracksOrphans()) {
      state.setIsEvicted(true);
    }
    fenceIf(isSameInstance && (fence.getIsPermanent() || state.hasOpen()));
    if (isSameInstance && fence.getIsPermanent()) {
      state.clearPrevious();
    }
    return Status.OK;
  }

  /**
   * The lost entries may have ended the open transaction, fenced any producer, and told the
   * participants of any epoch and number. So nothing of the producer id continues.
   */
  private Status replaceProducerId(long seed) {
    // The other voters may have overwritten an unconfirmed commit, and aborted its transaction.
    long confirmedNumber = command.getConfirmedNumbersOrDefault(state.getTransactionalId(), 0);
    for (Decision.Builder pending : state.getPendingDecisionsBuilderList()) {
      if (pending.getNumber() > confirmedNumber) {
        pending.setIsCommit(false);
        state.setLastOutcome(Outcome.OUTCOME_ABORTED);
      }
    }
    closeTransaction(Outcome.OUTCOME_ABORTED, state.getEpoch() + 1);
    state
        .setProducerId(ProducerIds.getReplacementId(state.getProducerId(), seed))
        .setEpoch(0)
        .setIsRecovered(true)
        .clearPrevious()
        .clearEpochOutcome();
    return Status.OK;
  }

  /** The producer can continue in the next epoch once it has aborted the transaction itself. */
  private Status fenceIf(boolean condition) {
    if (condition) {
      endEpoch(Outcome.OUTCOME_ABORTED);
    }
    return Status.OK;
  }

  private void endEpoch(Outcome outcome) {
    int epoch = state.getEpoch();
    boolean repeatsEpochOutcome =
        !state.hasOpen() && state.getEpochOutcome() != Outcome.OUTCOME_NONE;
    state.setPrevious(
        PreviousEpoch.newBuilder()
            .setProducerId(state.getProducerId())
            .setEpoch(epoch)
            .setOutcome(repeatsEpochOutcome ? state.getEpochOutcome() : outcome));
    closeTransaction(outcome, epoch + 1);
    state.clearEpochOutcome();
    if (epoch < ProducerIds.MAX_EPOCH) {
      state.setEpoch(epoch + 1);
    } else {
      state.setProducerId(ProducerIds.getSuccessorId(state.getProducerId())).setEpoch(0);
    }
  }

  private void closeTransaction(Outcome outcome, int nextEpoch) {
    state.setUpdateMillis(command.getTimeMillis()).clearIsEvicted().clearOrphanAgeMillis();
    if (!state.hasOpen()) {
      return;
    }
    decision =
        Decision.newBuilder()
            .setProducerId(state.getProducerId())
            .setEpoch(state.getEpoch())
            .setNextEpoch(nextEpoch)
            .setNumber(state.getNumber())
            .setIsCommit(outcome == Outcome.OUTCOME_COMMITTED)
            .addAllParticipants(state.getOpen().getParticipantsList())
            .setStartMillis(state.getOpen().getStartMillis())
            .setEndMillis(command.getTimeMillis())
            .build();
    state.addPendingDecisions(decision).setLastOutcome(outcome).clearOpen();
  }

  private Listing findListing(long participant) {
    if (isCurrentEpoch() && state.getOpen().getParticipantsList().contains(participant)) {
      return Listing.OPEN;
    }
    boolean isPending =
        state.getPendingDecisionsList().stream()
            .anyMatch(pending ->
                isOfCommandEpoch(pending) && pending.getParticipantsList().contains(participant));
    return isPending ? Listing.PENDING : Listing.UNLISTED;
  }

  private boolean isOfCommandEpoch(Decision pending) {
    return pending.getProducerId() == command.getProducerId()
        && pending.getEpoch() == command.getEpoch();
  }

  private boolean isCurrentEpoch() {
    return state.getProducerId() == command.getProducerId()
        && state.getEpoch() == command.getEpoch();
  }

  private boolean isPreviousEpoch() {
    return state.hasPrevious()
        && state.getPrevious().getProducerId() == command.getProducerId()
        && state.getPrevious().getEpoch() == command.getEpoch();
  }

  private Status getEpochError() {
    long producerId = command.getProducerId();
    return state.getIsRecovered()
            || producerId == state.getProducerId()
            || ProducerIds.getSuccessorId(producerId) == state.getProducerId()
        ? Status.FENCED
        : Status.UNKNOWN_PRODUCER;
  }
}

package io.stretchlog.coordinator.transaction;

import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.TransactionCommand;
import io.stretchlog.coordinator.proto.TransactionalIdRecord;
import io.stretchlog.partition.transaction.CoordinatorResult;
import io.stretchlog.partition.transaction.CoordinatorResult.Listing;
import io.stretchlog.partition.transaction.CoordinatorResult.Status;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The transactional ids of one offsets shard. It is deterministic, so any replica can propose a
 * command, and gets its result after one round trip.
 */
public final class TransactionTable {
  /** Observes new decisions during {@link #applyCommand}, and must not propose before it ends. */
  public interface DecisionListener {
    void onDecision(String transactionalId, Decision decision, String region);
  }

  /** Counted for each record beside its bytes. */
  public static final int RECORD_OVERHEAD_BYTES = 64;

  private final LongConsumer growthListener;
  private final DecisionListener decisionListener;
  private final LongSupplier nanoClock;

  /** In the order of their last changes. */
  private final Map<String, TransactionalIdRecord> records = new LinkedHashMap<>();

  /** The records with an open transaction or a pending decision. */
  private final Map<String, TransactionalIdRecord> activeRecords = new LinkedHashMap<>();

  /** Has the current producer ids, and those of pending decisions. */
  private final Map<Long, TransactionalIdRecord> recordsByProducerId = new HashMap<>();

  /** A time at which each open transaction had started. It has no effect on any command. */
  private final Map<String, Long> openNanosById = new HashMap<>();

  /** {@code growthListener} gets each change of the counted size in bytes. */
  public TransactionTable(
      LongConsumer growthListener, DecisionListener decisionListener, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.growthListener = growthListener;
    this.decisionListener = decisionListener;
  }

  public static boolean isActive(TransactionalIdRecord record) {
    return record.hasOpen() || record.getPendingDecisionsCount() > 0;
  }

  public @Nullable TransactionalIdRecord findRecord(String transactionalId) {
    return records.get(transactionalId);
  }

  /** Returns a view of all records, the least recently changed first. */
  public Collection<TransactionalIdRecord> getRecords() {
    return Collections.unmodifiableCollection(records.values());
  }

  public List<TransactionalIdRecord> listActiveRecords() {
    return List.copyOf(activeRecords.values());
  }

  /** Returns a lower bound of the age of the id's open transaction, which no wall clock affects. */
  public long measureLocalAgeMillis(String transactionalId) {
    long nowNanos = nanoClock.getAsLong();
    return TimeUnit.NANOSECONDS.toMillis(
        nowNanos - openNanosById.getOrDefault(transactionalId, nowNanos));
  }

  public void replaceRecords(List<TransactionalIdRecord> newRecords) {
    openNanosById.clear();
    List.copyOf(records.values()).forEach(this::removeRecord);
    newRecords.forEach(this::addRecord);
  }

  /** Returns the command that follows the entries that are applied now, and their successors. */
  public TransactionCommand createRecoveryCommand(long seed) {
    TransactionCommand.Builder command = TransactionCommand.newBuilder().setRecoverySeed(seed);
    for (TransactionalIdRecord record : activeRecords.values()) {
      for (Decision pending : record.getPendingDecisionsList()) {
        command.putConfirmedNumbers(record.getTransactionalId(), pending.getNumber());
      }
    }
    return command.build();
  }

  /** Returns the result in the encoding that {@link TransactionClient} reads. */
  public long applyCommand(TransactionCommand command) {
    if (command.hasRecoverySeed()) {
      // Each record keeps its time, and so its position in the order of expiry.
      for (TransactionalIdRecord each : List.copyOf(records.values())) {
        applyToRecord(each, command.toBuilder().setTimeMillis(each.getUpdateMillis()).build());
      }
      return ResultCodec.encodeResult(createResult(Status.OK));
    }
    TransactionalIdRecord record =
        command.hasTransactionalId()
            ? records.get(command.getTransactionalId())
            : recordsByProducerId.get(command.getProducerId());
    return ResultCodec.encodeResult(
        record == null ? applyWithoutRecord(command) : applyToRecord(record, command));
  }

  private CoordinatorResult applyWithoutRecord(TransactionCommand command) {
    if (!command.hasInit()) {
      boolean isClientRequest =
          command.hasTransactionalId()
              && (command.hasRegister() || command.hasVerifiedParticipant() || command.hasEnd());
      return createResult(isClientRequest ? Status.UNKNOWN_PRODUCER : Status.OK);
    }
    if (recordsByProducerId.containsKey(command.getInit().getNewProducerId())) {
      return createResult(Status.CONCURRENT);
    }
    // Flink probes transactional ids until it finds one with epoch 0.
    addRecord(
        TransactionalIdRecord.newBuilder()
            .setTransactionalId(command.getTransactionalId())
            .setProducerId(command.getInit().getNewProducerId())
            .setTimeoutMillis(command.getInit().getTimeoutMillis())
            .setUpdateMillis(command.getTimeMillis())
            .build());
    return createResult(Status.OK);
  }

  private CoordinatorResult applyToRecord(
      TransactionalIdRecord record, TransactionCommand command) {
    if (command.hasExpiredUpdateMillis()) {
      if (!isActive(record) && record.getUpdateMillis() == command.getExpiredUpdateMillis()) {
        removeRecord(record);
      }
      return createResult(Status.OK);
    }
    Transition transition = new Transition(record, command);
    CoordinatorResult result = transition.applyCommand();
    TransactionalIdRecord nextRecord = transition.buildRecord();
    if (!nextRecord.equals(record)) {
      removeRecord(record);
      addRecord(nextRecord);
    }
    Decision decision = transition.findDecision();
    if (decision != null) {
      decisionListener.onDecision(record.getTransactionalId(), decision, command.getRegion());
    }
    return result;
  }

  private static CoordinatorResult createResult(Status status) {
    return new CoordinatorResult(status, Listing.UNLISTED, 0, (short) 0);
  }

  private void addRecord(TransactionalIdRecord record) {
    records.put(record.getTransactionalId(), record);
    if (isActive(record)) {
      activeRecords.put(record.getTransactionalId(), record);
    }
    // No command both ends a transaction and opens the next.
    if (record.hasOpen()) {
      long minAgeNanos = TimeUnit.MILLISECONDS.toNanos(record.getOpen().getMinAgeMillis());
      openNanosById.merge(
          record.getTransactionalId(),
          nanoClock.getAsLong() - minAgeNanos,
          (known, latest) -> known - latest < 0 ? known : latest);
    } else {
      openNanosById.remove(record.getTransactionalId());
    }
    recordsByProducerId.put(record.getProducerId(), record);
    for (Decision decision : record.getPendingDecisionsList()) {
      recordsByProducerId.put(decision.getProducerId(), record);
    }
    growthListener.accept(getCountedBytes(record));
  }

  private void removeRecord(TransactionalIdRecord record) {
    records.remove(record.getTransactionalId());
    activeRecords.remove(record.getTransactionalId());
    recordsByProducerId.remove(record.getProducerId());
    for (Decision decision : record.getPendingDecisionsList()) {
      recordsByProducerId.remove(decision.getProducerId());
    }
    growthListener.accept(-getCountedBytes(record));
  }

  private static long getCountedBytes(TransactionalIdRecord record) {
    return record.getSerializedSize() + (long) RECORD_OVERHEAD_BYTES;
  }
}

package io.stretchlog.partition.transaction;

import com.google.protobuf.ByteString;
import io.stretchlog.partition.producer.BatchRefusal;
import io.stretchlog.partition.producer.ProducerTable;
import io.stretchlog.partition.proto.PartitionProto.EntryLimit;
import io.stretchlog.partition.proto.PartitionProto.TransactionCommand;
import io.stretchlog.partition.proto.PartitionProto.TransactionSection;
import io.stretchlog.partition.proto.PartitionProto.TransactionalProducer;
import io.stretchlog.partition.transaction.ParticipantState.Verdict;
import io.stretchlog.records.BatchHeader;
import io.stretchlog.records.BatchRecords;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.transport.FeatureLevel;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The component of a partition's replicated state that holds its transactional producers and its
 * aborted ranges. It is never rebuilt from the log, which can have gaps. These producers are never
 * archived: a duplicate succeeds only inside its open transaction, so an idle one can be forgotten.
 * See journal/transaction-participants.md.
 */
public final class TransactionIndex {
  /** These two bound a snapshot. Replicas with different values would diverge. */
  public static final int MAX_PRODUCER_COUNT = 32_768;

  public static final int MAX_ABORTED_RANGE_COUNT = 65_536;

  /**
   * @param lastTimeMillis the timestamp of the producer's last batch or marker
   * @param hasAbortedLast whether the last transaction that has ended with batches was aborted
   */
  private record Entry(ParticipantState state, long lastTimeMillis, boolean hasAbortedLast) {}

  private static final Entry UNKNOWN_PRODUCER = new Entry(ParticipantState.INITIAL, 0, false);

  private final Long2ObjectHashMap<Entry> entriesById = new Long2ObjectHashMap<>();
  private final ProducerTable sequences = new ProducerTable();

  /** By producer id, in the order of their first offsets. */
  private final SequencedMap<Long, OpenTransaction> openTransactions = new LinkedHashMap<>();

  private TransactionView view = TransactionView.NONE;

  /** A broker's limit on {@link #getEntryCount}, while its heap is short. */
  private @Nullable EntryLimit entryLimit;

  /** See {@link #recordRecovery}. */
  private long recoveryOffset;

  public TransactionIndex(TransactionSection section) {
    section.getProducersList().stream()
        .sorted(Comparator.comparingLong(TransactionalProducer::getFirstOffset))
        .forEach(this::parseProducer);
    updateView(AbortedRanges.decodeRanges(section.getAbortedRangesList()));
    entryLimit = section.hasEntryLimit() ? section.getEntryLimit() : null;
    recoveryOffset = section.getRecoveryOffset();
  }

  private void parseProducer(TransactionalProducer producer) {
    ParticipantState state =
        new ParticipantState(
            producer.getEpoch(),
            producer.getFirstOffset(),
            producer.getLastMarkerNumber(),
            producer.getLastAbortNumber());
    putEntry(
        producer.getId(),
        new Entry(state, producer.getLastTimeMillis(), producer.getHasAbortedLast()));
    if (!producer.getSequenceState().isEmpty()) {
      sequences.putEncodedState(producer.getId(), producer.getSequenceState().toByteArray());
    }
  }

  public void checkInvariants(long endOffset) {
    for (OpenTransaction transaction : openTransactions.values()) {
      if (transaction.firstOffset() < 0 || transaction.firstOffset() >= endOffset) {
        throw new IllegalArgumentException(transaction + " is outside of the end " + endOffset);
      }
    }
  }

  /** Equal indexes give equal bytes. */
  public TransactionSection buildSection() {
    TransactionSection.Builder section = TransactionSection.newBuilder();
    if (entryLimit != null) {
      section.setEntryLimit(entryLimit);
    }
    return section
        .setRecoveryOffset(recoveryOffset)
        .addAllProducers(listProducers())
        .addAllAbortedRanges(view.abortedRanges().encodeRanges(0, Long.MAX_VALUE))
        .build();
  }

  /** Returns the producers in the order of their ids. */
  public List<TransactionalProducer> listProducers() {
    return entriesById.keySet().stream().sorted().map(this::buildProducer).toList();
  }

  public TransactionalProducer buildProducer(long producerId) {
    Entry entry = getEntry(producerId);
    byte[] sequenceState = sequences.findEncodedState(producerId);
    return TransactionalProducer.newBuilder()
        .setId(producerId)
        .setEpoch(entry.state().epoch())
        .setFirstOffset(entry.state().firstOffset())
        .setLastMarkerNumber(entry.state().lastMarkerNumber())
        .setLastAbortNumber(entry.state().lastAbortNumber())
        .setLastTimeMillis(entry.lastTimeMillis())
        .setHasAbortedLast(entry.hasAbortedLast())
        .setSequenceState(
            sequenceState == null ? ByteString.EMPTY : ByteString.copyFrom(sequenceState))
        .build();
  }

  /**
   * Checks a transactional batch, and records it if it is new.
   *
   * @return {@code endOffset} if the batch is new, the lower offset of its earlier copy, or a
   *     {@link BatchRefusal}
   */
  public long admitBatch(byte[] batch, long endOffset) {
    long producerId = BatchHeader.getProducerId(batch);
    Entry entry = getEntry(producerId);
    BatchRefusal refusal = findRefusal(entry, batch);
    if (refusal != null) {
      return refusal.encodeResult();
    }
    ParticipantState state = entry.state();
    long result = sequences.admitBatch(batch, endOffset, FeatureLevel.LEVEL_2);
    if (result == endOffset) {
      putEntry(
          producerId,
          new Entry(
              state.applyWrite(BatchHeader.getProducerEpoch(batch), endOffset),
              BatchHeader.getMaxTimestamp(batch),
              entry.hasAbortedLast()));
      if (!state.isOpen()) {
        updateView(view.abortedRanges());
      }
      return result;
    }
    // A success for a copy in an earlier transaction would acknowledge aborted records.
    boolean mayBeInEarlierTransaction =
        result >= 0
            ? !state.isOpen() || result < state.firstOffset()
            : result == BatchRefusal.DUPLICATE_SEQUENCE.encodeResult();
    return mayBeInEarlierTransaction ? BatchRefusal.OUT_OF_ORDER_SEQUENCE.encodeResult() : result;
  }

  private @Nullable BatchRefusal findRefusal(Entry entry, byte[] batch) {
    ParticipantState state = entry.state();
    return switch (state.checkWrite(
        BatchHeader.getProducerEpoch(batch), BatchHeader.getTransactionStamp(batch))) {
      case OBSOLETE -> BatchRefusal.INVALID_PRODUCER_EPOCH;
      case MARKER_PENDING -> BatchRefusal.MARKER_PENDING;
      case STAMP_REQUIRED -> BatchRefusal.STAMP_REQUIRED;
      case ACCEPT -> {
        if (!state.isOpen()) {
          yield findExceededLimit(entry);
        }
        yield mayLackMarker(state) ? BatchRefusal.INVALID_PRODUCER_EPOCH : null;
      }
    };
  }

  private @Nullable BatchRefusal findExceededLimit(Entry entry) {
    if (view.abortedRanges().getRangeCount()
        >= Math.min(MAX_ABORTED_RANGE_COUNT, getMaxEntryCount())) {
      return BatchRefusal.TOO_MANY_ABORTS;
    }
    return isFull() && entry.equals(UNKNOWN_PRODUCER) ? BatchRefusal.TOO_MANY_PRODUCERS : null;
  }

  /**
   * Applies {@code command}. No limit refuses one.
   *
   * @param controlBatchWriter receives the batch at {@code endOffset} if a transaction ends
   * @return false if the command is a marker that must be sent again
   */
  public boolean applyCommand(
      TransactionCommand command, long endOffset, Consumer<StoredBatch> controlBatchWriter) {
    switch (command.getCommandCase()) {
      case MARKER -> {
        TransactionMarker marker = TransactionCommands.decodeMarker(command.getMarker());
        ParticipantState state = getEntry(marker.producerId()).state();
        Verdict verdict = state.checkMarker(marker);
        if (verdict == Verdict.ACCEPT) {
          boolean isCommit =
              marker.isCommit() && (!mayLackMarker(state) || state.isProvablyEndedBy(marker));
          endTransaction(
              marker.producerId(),
              new Entry(state.applyMarker(marker), marker.timeMillis(), !isCommit),
              endOffset,
              controlBatchWriter);
        }
        return verdict != Verdict.MARKER_PENDING;
      }
      case ABORT_ORPHAN -> {
        TransactionCommand.AbortOrphan abort = command.getAbortOrphan();
        ParticipantState state = getEntry(abort.getProducerId()).state();
        if (state.isOpen() && state.firstOffset() == abort.getFirstOffset()) {
          endTransaction(
              abort.getProducerId(),
              new Entry(state.abortOrphan(), abort.getTimeMillis(), true),
              endOffset,
              controlBatchWriter);
        }
      }
      case EXPIRE_BEFORE_MILLIS -> removeIdleProducers(command.getExpireBeforeMillis());
      case SET_ENTRY_LIMIT ->
          entryLimit =
              command.getSetEntryLimit().toBuilder()
                  .setMaxCount(
                      Math.min(getMaxEntryCount(), command.getSetEntryLimit().getMaxCount()))
                  .build();
      case REMOVE_LIMIT_BEFORE_MILLIS -> {
        if (hasLimitFromBefore(command.getRemoveLimitBeforeMillis())) {
          entryLimit = null;
        }
      }
      case COMMAND_NOT_SET -> throw new IllegalStateException("unknown command: " + command);
    }
    return true;
  }

  /**
   * Records that a single-copy recovery may have lost the markers of the transactions that are open
   * at {@code endOffset}. Their producers may have continued, so they accept no further batch, and
   * a commit marker that may belong to a later transaction aborts them.
   */
  public void recordRecovery(long endOffset) {
    recoveryOffset = endOffset;
  }

  private boolean mayLackMarker(ParticipantState state) {
    return state.isOpen() && state.firstOffset() < recoveryOffset;
  }

  private void endTransaction(
      long producerId, Entry ended, long endOffset, Consumer<StoredBatch> controlBatchWriter) {
    boolean followsAbort = getEntry(producerId).hasAbortedLast();
    OpenTransaction open = openTransactions.remove(producerId);
    if (open == null) {
      putEntry(producerId, new Entry(ended.state(), ended.lastTimeMillis(), followsAbort));
      return;
    }
    putEntry(producerId, ended);
    AbortedRanges ranges = view.abortedRanges();
    if (ended.hasAbortedLast()) {
      ranges =
          followsAbort
              ? ranges.extendLastRange(producerId, open.firstOffset(), endOffset)
              : ranges.addRange(producerId, open.firstOffset(), endOffset);
    }
    updateView(ranges);
    controlBatchWriter.accept(
        BatchRecords.createControlBatch(
            endOffset, producerId, open.epoch(), !ended.hasAbortedLast(), ended.lastTimeMillis()));
  }

  private void removeIdleProducers(long timeMillis) {
    List<Long> idleIds =
        entriesById.entrySet().stream()
            .filter(each -> isIdleBefore(each.getValue(), timeMillis))
            .map(Map.Entry::getKey)
            .toList();
    for (long producerId : idleIds) {
      entriesById.remove(producerId);
      sequences.removeProducer(producerId);
    }
  }

  /** Returns whether {@link TransactionCommands#encodeExpiration} would remove a producer. */
  public boolean hasProducerIdleBefore(long timeMillis) {
    return entriesById.values().stream().anyMatch(entry -> isIdleBefore(entry, timeMillis));
  }

  private static boolean isIdleBefore(Entry entry, long timeMillis) {
    return !entry.state().isOpen() && entry.lastTimeMillis() < timeMillis;
  }

  /** No replica serves an aborted batch below {@code offset} any more. */
  public void removeAbortedRangesBelow(long offset) {
    updateView(view.abortedRanges().removeRangesBelow(offset));
  }

  private void putEntry(long producerId, Entry entry) {
    Entry previous = entriesById.put(producerId, entry);
    ParticipantState state = entry.state();
    if (state.isOpen() && (previous == null || !previous.state().isOpen())) {
      openTransactions.put(
          producerId, new OpenTransaction(producerId, (short) state.epoch(), state.firstOffset()));
    }
  }

  private void updateView(AbortedRanges ranges) {
    long firstOpenOffset =
        openTransactions.isEmpty()
            ? Long.MAX_VALUE
            : openTransactions.firstEntry().getValue().firstOffset();
    view = new TransactionView(firstOpenOffset, ranges);
  }

  private Entry getEntry(long producerId) {
    return entriesById.getOrDefault(producerId, UNKNOWN_PRODUCER);
  }

  public boolean containsProducer(long producerId) {
    return entriesById.containsKey(producerId);
  }

  /**
   * Returns whether a stored batch does not prove that the producer's earlier batches are stored:
   * see {@link ProducerTable#hasResumed}. After an abort, their sequences may be those of aborted
   * batches.
   */
  public boolean hasResumed(long producerId) {
    return sequences.hasResumed(producerId) || getEntry(producerId).state().hasAbortInEpoch();
  }

  /** Returns whether the batches of new producers are refused. */
  public boolean isFull() {
    return entriesById.size() >= MAX_PRODUCER_COUNT || getEntryCount() >= getMaxEntryCount();
  }

  /** Returns the number of producers and aborted ranges. */
  public int getEntryCount() {
    return entriesById.size() + view.abortedRanges().getRangeCount();
  }

  /** Returns whether the index has a limit that was last set before {@code timeMillis}. */
  public boolean hasLimitFromBefore(long timeMillis) {
    return entryLimit != null && entryLimit.getTimeMillis() < timeMillis;
  }

  private long getMaxEntryCount() {
    return entryLimit == null ? Long.MAX_VALUE : entryLimit.getMaxCount();
  }

  public @Nullable OpenTransaction findOpenTransaction(long producerId) {
    return openTransactions.get(producerId);
  }

  public List<OpenTransaction> listOpenTransactions() {
    return List.copyOf(openTransactions.values());
  }

  public TransactionView getView() {
    return view;
  }
}

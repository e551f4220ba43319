package io.stretchlog.simulator.faults;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks what {@code read_committed} consumers receive against what the producers were told. A job
 * copies the inputs 0, 1, 2, ... and commits the next input as its group's offset.
 */
final class TransactionChecker {
  /** One transaction of {@code job}, which copies the inputs below {@code endInput}. */
  static final class Transaction {
    final int index;
    final String job;
    final long firstInput;
    final long endInput;

    /** A failed commit call has an unknown outcome. */
    boolean hasCommitCall;

    boolean isCommitAcknowledged;
    boolean wasFencedBeforeCommit;
    private final Set<Long> deliveredInputs = new HashSet<>();

    private Transaction(int index, String job, long firstInput, long endInput) {
      this.index = index;
      this.job = job;
      this.firstInput = firstInput;
      this.endInput = endInput;
    }

    /** Returns the key and value of the record for {@code input}. */
    String formatRecord(long input) {
      return index + ":" + input;
    }

    @Override
    public String toString() {
      return "transaction %d of %s for inputs %d to %d"
          .formatted(index, job, firstInput, endInput - 1);
    }
  }

  private record Delivery(long offset, String value) {}

  private final List<Transaction> transactions = new ArrayList<>();

  /** What the foremost consumer of each topic has received. */
  private final Map<String, List<Delivery>> deliveriesByTopic = new HashMap<>();

  private final Map<String, Set<Long>> deliveredInputsByJob = new HashMap<>();

  /** The index of the first transaction after a single-copy recovery, or null without one. */
  private Integer recoveryIndex;

  /** A recovery can lose offsets and parts of the earlier transactions, but exposes no abort. */
  void recordRecovery() {
    recoveryIndex = transactions.size();
  }

  /** As {@link #checkFinalState}, for the transactions since {@link #recordRecovery}. */
  void checkTransactionsSinceRecovery() {
    transactions.subList(recoveryIndex, transactions.size()).forEach(this::checkAcknowledgement);
  }

  /** Returns whether all records of {@code transaction} have been delivered. */
  private boolean checkAcknowledgement(Transaction transaction) {
    Set<Long> delivered = transaction.deliveredInputs;
    boolean isComplete = delivered.size() == transaction.endInput - transaction.firstInput;
    Invariant.COMMITTED_RECORD_LOST.check(
        isComplete || !transaction.isCommitAcknowledged, "%s has only %s", transaction, delivered);
    return isComplete;
  }

  Transaction beginTransaction(String job, long firstInput, long endInput) {
    transactions.add(new Transaction(transactions.size(), job, firstInput, endInput));
    return transactions.getLast();
  }

  int getDeliveryCount(String topic) {
    return deliveriesByTopic.getOrDefault(topic, List.of()).size();
  }

  /** {@code consumer} has received {@code precedingCount} records of {@code topic} before this. */
  void checkDelivery(Object consumer, String topic, int precedingCount, long offset, String value) {
    String[] fields = value.split(":", -1);
    Transaction transaction = transactions.get(Integer.parseInt(fields[0]));
    Invariant.ABORTED_READ.check(
        transaction.hasCommitCall, "%s got %s at %d from %s", consumer, topic, offset, transaction);
    Invariant.FENCED_PRODUCER_COMMITTED.check(
        !transaction.wasFencedBeforeCommit, "%s got a record of %s", consumer, transaction);
    Delivery delivery = new Delivery(offset, value);
    List<Delivery> deliveries = deliveriesByTopic.computeIfAbsent(topic, _ -> new ArrayList<>());
    if (precedingCount < deliveries.size()) {
      Delivery expected = deliveries.get(precedingCount);
      Invariant.REGIONS_DISAGREE.check(
          delivery.equals(expected),
          "%s got %s of %s, not %s",
          consumer,
          delivery,
          topic,
          expected);
      return;
    }
    deliveries.add(delivery);
    long input = Long.parseLong(fields[1]);
    transaction.deliveredInputs.add(input);
    Invariant.INPUT_NOT_PROCESSED_ONCE.check(
        (recoveryIndex != null && transaction.index < recoveryIndex)
            || getDeliveredInputs(transaction.job).add(input),
        "input %d has a second output, from %s",
        input,
        transaction);
  }

  /** Call it once every transaction has ended and the consumers have reached the ends. */
  void checkFinalState(String job, long committedOffset) {
    for (Transaction transaction : transactions) {
      if (!transaction.job.equals(job)) {
        continue;
      }
      Set<Long> delivered = transaction.deliveredInputs;
      boolean isComplete = checkAcknowledgement(transaction);
      Invariant.TORN_TRANSACTION.check(
          delivered.isEmpty() || (isComplete && transaction.endInput <= committedOffset),
          "%s has %s, and the committed offset is %d",
          transaction,
          delivered,
          committedOffset);
    }
    for (long input = 0; input < committedOffset; input++) {
      Invariant.INPUT_NOT_PROCESSED_ONCE.check(
          getDeliveredInputs(job).contains(input), "input %d of %s has no output", input, job);
    }
  }

  private Set<Long> getDeliveredInputs(String job) {
    return deliveredInputsByJob.computeIfAbsent(job, _ -> new HashSet<>());
  }
}

package io.stretchlog.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Injects one defect per test into a valid history, and expects the checker to report it. */
class LogCheckerTest {
  private static final long UNKNOWN_ID = Payload.createId(7, 0);

  private final List<Long> acknowledged =
      new ArrayList<>(
          IntStream.range(0, 100)
              .mapToObj(index -> Payload.createId(index % 2, index / 2))
              .toList());
  private final List<Long> stored = new ArrayList<>(acknowledged);
  private final List<Long> consumed = new ArrayList<>(acknowledged);
  private final Findings findings = Findings.createEmpty();

  private int offsetGapIndex = Integer.MAX_VALUE;
  private int firstConsumedOffset;
  private LongUnaryOperator offsetReporter = offset -> offset;

  @Test
  void acceptsValidHistory() {
    assertThat(findViolations()).isEmpty();
    assertThat(findings.totals())
        .containsEntry("acknowledged", 100L)
        .containsEntry("deliveries", 100L);
  }

  @Test
  void acceptsStoredSendWithUnknownOutcome() {
    stored.add(UNKNOWN_ID);
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 99})
  void reportsLostRecord(int index) {
    stored.remove(index);
    assertThat(findViolations()).contains(Violation.ACKNOWLEDGED_MISSING);
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, -1001})
  void requiresARecordThatWasAcknowledgedWithoutAnOffset(long unknownOffset) {
    offsetReporter = offset -> offset == 99 ? unknownOffset : offset;
    assertThat(findViolations()).isEmpty();

    stored.removeLast();
    assertThat(findViolations()).contains(Violation.ACKNOWLEDGED_MISSING);
  }

  @Test
  void reportsDuplicateOfAcknowledgedRecord() {
    stored.add(stored.get(40));
    assertThat(findViolations()).contains(Violation.DUPLICATE_ID);
  }

  /** Without idempotence, a retry is stored twice and acknowledged at the second offset. */
  @Test
  void reportsRetryThatWasStoredTwice() {
    stored.add(40, stored.get(40));
    assertThat(findViolations()).contains(Violation.DUPLICATE_ID, Violation.ACK_DIGEST_MISMATCH);
    assertThat(findings.anomalies())
        .containsExactly(
            new Findings.Anomaly(Violation.DUPLICATE_ID, "test", stored.get(40), stored.get(40)));
  }

  /** No retry explains this, so it must fail even if the duplicate is excused. */
  @Test
  void reportsCopyAfterTheAcknowledgedOneAsDigestMismatch() {
    stored.add(stored.get(40));
    assertThat(findViolations()).contains(Violation.ACK_DIGEST_MISMATCH);
  }

  @Test
  void reportsEveryOvertakenMessage() {
    List<Long> overtaken = List.of(stored.get(40), stored.get(42));
    Stream.of(acknowledged, stored, consumed).forEach(ids -> ids.add(40, ids.remove(44)));
    findViolations();
    assertThat(findings.anomalies()).extracting(Findings.Anomaly::id).isEqualTo(overtaken);
  }

  /** Without idempotence, acknowledgements and deliveries agree with the reordered log. */
  @Test
  void reportsReorderingThatEveryClientAgreesWith() {
    Stream.of(acknowledged, stored, consumed).forEach(ids -> Collections.swap(ids, 40, 42));
    assertThat(findViolations()).containsExactly(Violation.PRODUCER_ORDER);
  }

  @Test
  void reportsDuplicateOfSendWithUnknownOutcome() {
    stored.addAll(List.of(UNKNOWN_ID, UNKNOWN_ID));
    assertThat(findViolations()).contains(Violation.DUPLICATE_ID);
  }

  @Test
  void reportsSendWithUnknownOutcomeInTwoPartitions() {
    stored.add(UNKNOWN_ID);
    findViolations();
    findViolations();
    LogChecker.checkUnknownIds(findings);
    assertThat(findings.violations()).containsOnlyKeys(Violation.DUPLICATE_UNKNOWN_ID);
  }

  @Test
  void reportsRecordsAtOtherOffsetsThanAcknowledged() {
    Collections.swap(stored, 40, 41);
    assertThat(findViolations()).contains(Violation.ACK_DIGEST_MISMATCH);
  }

  @Test
  void reportsOffsetGap() {
    offsetGapIndex = 50;
    assertThat(findViolations()).contains(Violation.OFFSET_NOT_CONTIGUOUS);
  }

  @Test
  void reportsFlippedPayloadBit() {
    byte[] value = Payload.createValue(null, stored.get(40), 0, 100, new SplittableRandom(1));
    assertThat(Payload.readId(null, value)).isEqualTo(stored.get(40));
    value[50] ^= 1;
    stored.set(40, Payload.readId(null, value));
    assertThat(findViolations()).contains(Violation.CORRUPT_RECORD);
  }

  @Test
  void reportsRecordThatWasNeverSent() {
    stored.add(Payload.createId(9, 0));
    assertThat(findViolations()).contains(Violation.UNEXPECTED_RECORD);
  }

  @Test
  void reportsDeliveryPastTheEndOfTheLog() {
    consumed.add(UNKNOWN_ID);
    assertThat(findViolations()).containsExactly(Violation.CONSUMED_DIFFERS_FROM_LOG);
  }

  @Test
  void reportsDeliveryOfAnotherRecord() {
    consumed.set(40, UNKNOWN_ID);
    assertThat(findViolations()).containsExactly(Violation.CONSUMED_DIFFERS_FROM_LOG);
  }

  @Test
  void reportsUndeliveredRecord() {
    consumed.removeLast();
    assertThat(findViolations()).containsExactly(Violation.NOT_DELIVERED_TO_GROUP);
  }

  @Test
  void reportsSkippedRecordSeparately() {
    firstConsumedOffset = 1;
    consumed.removeFirst();
    assertThat(findViolations()).containsExactly(Violation.SKIPPED_BY_GROUP);
  }

  private Set<Violation> findViolations() {
    AckDigest acks =
        IntStream.range(0, acknowledged.size())
            .mapToObj(offset ->
                AckDigest.ofAck(offsetReporter.applyAsLong(offset), acknowledged.get(offset)))
            .reduce(AckDigest.EMPTY, AckDigest::plus);
    PartitionLog log = new PartitionLog();
    for (int index = 0; index < stored.size(); index++) {
      log.appendRecord(index < offsetGapIndex ? index : index + 1, stored.get(index));
    }
    DeliveredRange range = DeliveredRange.createEmpty(0, 0, firstConsumedOffset, 0);
    for (long id : consumed) {
      range = range.withNextRecord(id);
    }
    new LogChecker(id -> id == UNKNOWN_ID, findings)
        .checkPartition("test", log, acks, List.of(range), List.of(0));
    return findings.violations().keySet();
  }
}

package io.stretchlog.bench.check;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Compares each partition's final log with the acknowledgements of producers and the deliveries to
 * consumers. Every duplicate and reordering is a violation until {@link AnomalyAttribution} excuses
 * it.
 */
public final class LogChecker {
  private final LongPredicate hasUnknownOutcome;
  private final Findings findings;

  /** {@code hasUnknownOutcome} accepts the ids of sends that may or may not be in the log. */
  public LogChecker(LongPredicate hasUnknownOutcome, Findings findings) {
    this.hasUnknownOutcome = hasUnknownOutcome;
    this.findings = findings;
  }

  /** Each of {@code groups} must have received every acknowledged record. */
  public void checkPartition(
      String name,
      PartitionLog log,
      AckDigest acks,
      List<DeliveredRange> deliveries,
      List<Integer> groups) {
    BitSet supersededCopies = checkOrder(name, log);
    BitSet acknowledged = checkAcks(name, log, supersededCopies, acks);
    Map<Integer, BitSet> receivedByGroup = checkDeliveries(name, log, deliveries);
    for (int group : groups) {
      BitSet received = receivedByGroup.getOrDefault(group, new BitSet());
      BitSet missing = (BitSet) acknowledged.clone();
      missing.andNot(received);
      String detail = name + " group=" + group;
      int skippedCount = missing.get(0, received.length()).cardinality();
      findings.addViolation(Violation.SKIPPED_BY_GROUP, skippedCount, detail);
      findings.addViolation(
          Violation.NOT_DELIVERED_TO_GROUP, missing.cardinality() - skippedCount, detail);
      findings.addTotal("distinct_deliveries", received.cardinality());
    }
    findings.addTotal("partitions", 1);
    findings.addTotal("stored", log.getSize());
    findings.addTotal("acknowledged", acks.count());
  }

  /** Checks, on the merged findings of all shards, that no send is stored in two partitions. */
  public static void checkUnknownIds(Findings findings) {
    long[] ids = findings.storedUnknownIds().stream().mapToLong(Long::longValue).toArray();
    findings.addViolation(Violation.DUPLICATE_UNKNOWN_ID, countDuplicates(ids), "all partitions");
    findings.addTotal("stored_with_unknown_outcome", ids.length);
  }

  /**
   * Returns the log indexes of the records that have a later copy. Only a message's first copy is
   * checked for order, so each record is at most one violation.
   */
  private BitSet checkOrder(String name, PartitionLog log) {
    Map<Integer, Long> highestIds = new HashMap<>();
    Map<Long, Integer> indexesById = HashMap.newHashMap(log.getSize());
    BitSet supersededCopies = new BitSet();
    long expectedOffset = 0;
    for (int index = 0; index < log.getSize(); index++) {
      long offset = log.getOffset(index);
      long id = log.getId(index);
      if (offset != expectedOffset) {
        findings.addViolation(
            Violation.OFFSET_NOT_CONTIGUOUS,
            1,
            name + " offset=" + offset + " expected=" + expectedOffset);
      }
      expectedOffset = offset + 1;
      Integer earlierIndex = indexesById.put(id, index);
      if (id == Payload.CORRUPT_ID) {
        findings.addViolation(Violation.CORRUPT_RECORD, 1, name + " offset=" + offset);
      } else if (earlierIndex != null) {
        supersededCopies.set(earlierIndex);
        findings.addAnomaly(
            new Findings.Anomaly(Violation.DUPLICATE_ID, name, id, id), name + " offset=" + offset);
      } else {
        long highestId = highestIds.merge(Payload.getProducer(id), id, Math::max);
        if (highestId > id) {
          findings.addAnomaly(
              new Findings.Anomaly(Violation.PRODUCER_ORDER, name, id, highestId),
              name + " offset=" + offset);
        }
      }
    }
    return supersededCopies;
  }

  /**
   * Returns the log indexes of the records that must have been acknowledged. Of a duplicated
   * message that is the last copy, because a client does not resend after an acknowledgement.
   */
  private BitSet checkAcks(String name, PartitionLog log, BitSet supersededCopies, AckDigest acks) {
    BitSet acknowledged = new BitSet();
    AckDigest stored = AckDigest.EMPTY;
    Set<Long> idsWithoutOffset = new HashSet<>(acks.idsWithoutOffset());
    int storedWithoutOffsetCount = 0;
    for (int index = 0; index < log.getSize(); index++) {
      long id = log.getId(index);
      if (supersededCopies.get(index)) {
        continue;
      }
      if (hasUnknownOutcome.test(id)) {
        findings.addStoredUnknownId(id);
      } else if (!idsWithoutOffset.isEmpty() && idsWithoutOffset.remove(id)) {
        acknowledged.set(index);
        storedWithoutOffsetCount++;
      } else {
        acknowledged.set(index);
        stored = stored.plus(AckDigest.ofAck(log.getOffset(index), id));
      }
    }
    long storedCount = stored.count() + storedWithoutOffsetCount;
    String detail = name + " acknowledged=" + acks.count() + " stored=" + storedCount;
    findings.addViolation(Violation.ACKNOWLEDGED_MISSING, acks.count() - storedCount, detail);
    findings.addViolation(Violation.UNEXPECTED_RECORD, storedCount - acks.count(), detail);
    if (stored.digest() != acks.digest()) {
      findings.addViolation(Violation.ACK_DIGEST_MISMATCH, 1, detail);
    }
    return acknowledged;
  }

  /** Returns the log indexes that each group received. */
  private Map<Integer, BitSet> checkDeliveries(
      String name, PartitionLog log, List<DeliveredRange> deliveries) {
    long[] prefixDigests = new long[log.getSize() + 1];
    for (int index = 0; index < log.getSize(); index++) {
      prefixDigests[index + 1] =
          prefixDigests[index] + Payload.hashRecord(log.getOffset(index), log.getId(index));
    }
    Map<Integer, BitSet> receivedByGroup = new HashMap<>();
    for (DeliveredRange range : deliveries) {
      int startIndex = log.findIndex(range.startOffset());
      int endIndex = log.findIndex(range.endOffset());
      long recordCount = range.endOffset() - range.startOffset();
      if (endIndex - startIndex != recordCount
          || prefixDigests[endIndex] - prefixDigests[startIndex] != range.digest()) {
        findings.addViolation(
            Violation.CONSUMED_DIFFERS_FROM_LOG,
            1,
            name
                + " group="
                + range.group()
                + " offsets="
                + range.startOffset()
                + ".."
                + range.endOffset());
      }
      if (endIndex > startIndex) {
        receivedByGroup
            .computeIfAbsent(range.group(), group -> new BitSet())
            .set(startIndex, endIndex);
      }
      findings.addTotal("deliveries", recordCount);
    }
    return receivedByGroup;
  }

  /** Sorts {@code ids} and returns the number of repeated valid ids. */
  private static long countDuplicates(long[] ids) {
    Arrays.sort(ids);
    return IntStream.range(1, ids.length)
        .filter(index -> ids[index] == ids[index - 1] && ids[index] != Payload.CORRUPT_ID)
        .count();
  }
}

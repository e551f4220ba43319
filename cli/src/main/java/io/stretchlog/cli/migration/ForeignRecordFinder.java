package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Fingerprint.computeFingerprint;

import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Finds a record of a partition's copy that is no duplicate of a record of the source.
 *
 * @param needsOriginal selects the records of the copy that nothing else explains
 * @param expiringEndOffset the source may have deleted the originals of the copy's lower offsets
 * @param maxRecordCount with more selected records, the partition is read several times
 */
record ForeignRecordFinder(
    Iterable<ConsumerRecord<byte[], byte[]>> originals,
    Iterable<ConsumerRecord<byte[], byte[]>> copies,
    Predicate<ConsumerRecord<byte[], byte[]>> needsOriginal,
    long expiringEndOffset,
    int maxRecordCount) {

  private static final Comparator<Fingerprint> CHECKSUM_ORDER =
      Comparator.comparingLong(Fingerprint::checksum).thenComparingLong(Fingerprint::timestamp);

  /** Returns the lowest offset of such a record, or null. */
  @Nullable Long findCopyOffset() {
    NavigableMap<Fingerprint, Long> copyOffsets = new TreeMap<>(CHECKSUM_ORDER);
    Long nextOffset = expiringEndOffset;
    while (nextOffset != null && copyOffsets.isEmpty()) {
      nextOffset = selectRecords(nextOffset, copyOffsets);
      removeDuplicates(copyOffsets);
    }
    return copyOffsets.values().stream().min(Comparator.naturalOrder()).orElse(null);
  }

  /** Returns the offset at which the next pass starts, or null after the last. */
  private @Nullable Long selectRecords(
      long startOffset, NavigableMap<Fingerprint, Long> copyOffsets) {
    for (var copy : copies) {
      if (copy.offset() >= startOffset && needsOriginal.test(copy)) {
        if (copyOffsets.size() == maxRecordCount) {
          return copy.offset();
        }
        copyOffsets.putIfAbsent(computeFingerprint(copy), copy.offset());
      }
    }
    return null;
  }

  private void removeDuplicates(NavigableMap<Fingerprint, Long> copyOffsets) {
    for (var copy : copies) {
      if (copy.offset() >= expiringEndOffset || copyOffsets.isEmpty()) {
        break;
      }
      copyOffsets.remove(computeFingerprint(copy));
    }
    for (var original : originals) {
      if (copyOffsets.isEmpty()) {
        break;
      }
      Fingerprint fingerprint = computeFingerprint(original);
      copyOffsets
          .subMap(
              new Fingerprint(Long.MIN_VALUE, fingerprint.checksum()),
              new Fingerprint(Long.MIN_VALUE, fingerprint.checksum() + 1))
          .keySet()
          .removeIf(fingerprint::matchesCopy);
    }
  }
}

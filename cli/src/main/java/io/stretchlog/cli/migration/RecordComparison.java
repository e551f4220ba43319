package io.stretchlog.cli.migration;

import static io.stretchlog.cli.migration.Fingerprint.computeFingerprint;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Compares all records of a partition with its copy in bounded memory, and translates offsets. The
 * copy has other offsets and may have duplicates, and each cluster removes records by itself.
 */
final class RecordComparison {
  /** The translation of an offset that no compared record follows. */
  static final long NO_LIMIT = Long.MAX_VALUE;

  /**
   * What the topic's settings allow to be missing from either cluster. {@code retention.bytes}
   * allows nothing, because the same records have another size in the copy.
   *
   * @param minRetainedTimestamp leading records with lower timestamps may have expired
   * @param minUncompactedTimestamp compaction changes only leading records with lower timestamps; 0
   *     without compaction
   */
  record Cleanup(long minRetainedTimestamp, long minUncompactedTimestamp) {}

  private record Version(long offset, Fingerprint fingerprint, boolean isTombstone) {
    Version(ConsumerRecord<byte[], byte[]> record) {
      this(record.offset(), computeFingerprint(record), record.value() == null);
    }
  }

  /** The last record of a key in each cluster. */
  private static final class KeyVersions {
    private @Nullable Version original;
    private @Nullable Version copy;
  }

  private final Iterable<ConsumerRecord<byte[], byte[]>> originals;
  private final Iterable<ConsumerRecord<byte[], byte[]>> copies;
  private final Cleanup cleanup;
  private final int maxKeyCount;
  private final NavigableMap<Long, Long> translatedOffsets = new TreeMap<>();

  /** The keys of one pass, by digest: from {@code minDigest} to below {@code endDigest}. */
  private final NavigableMap<UUID, KeyVersions> versionsByKey = new TreeMap<>();

  private @Nullable UUID minDigest;
  private @Nullable UUID endDigest;
  private long originalCount;
  private long lastOriginalOffset = NO_LIMIT;
  private long firstMatchedCopyOffset = NO_LIMIT;

  /** Of the values whose key Kafka does not have. */
  private long lastUnmatchedCopyOffset = -1;

  /** The first and last offsets of ranges that contain the copy's records without a match. */
  private final NavigableMap<Long, Long> unmatchedRanges = new TreeMap<>();

  /** The copy's first record that cannot have expired. */
  private long firstRetainedCopyOffset = NO_LIMIT;

  /** From here on Kafka has every offset, so it has compacted none. */
  private long contiguousStartOffset;

  /** From here on, no record of the copy can be one that Kafka has compacted. */
  private long contiguousCopyOffset = NO_LIMIT;

  private @Nullable Long extraKeyOffset;

  /**
   * Reads nothing yet.
   *
   * @param groupOffsets the arguments that {@link #translateOffset} will get
   * @param maxKeyCount a compacted partition with more keys is read several times
   */
  RecordComparison(
      Iterable<ConsumerRecord<byte[], byte[]>> originals,
      Iterable<ConsumerRecord<byte[], byte[]>> copies,
      Cleanup cleanup,
      Collection<Long> groupOffsets,
      int maxKeyCount) {
    this.originals = originals;
    this.copies = copies;
    this.cleanup = cleanup;
    this.maxKeyCount = maxKeyCount;
    groupOffsets.forEach(offset -> translatedOffsets.put(offset, NO_LIMIT));
  }

  /** Returns where the copy differs, or null if it is complete. Call it once. */
  @Nullable String findDifference() {
    String difference = compareSequences();
    boolean hasMoreKeys = cleanup.minUncompactedTimestamp() > 0;
    while (difference == null && hasMoreKeys) {
      difference = compareNextKeys();
      hasMoreKeys = endDigest != null;
    }
    return difference;
  }

  /**
   * Returns the copy's first offset whose record Kafka neither has nor can have expired or
   * compacted, or null. Valid once {@link #findDifference} has returned null.
   */
  @Nullable Long findForeignOffset() {
    return unmatchedRanges.isEmpty()
        ? null
        : new ForeignRecordFinder(
                originals, copies, this::needsOriginal, firstRetainedCopyOffset, maxKeyCount)
            .findCopyOffset();
  }

  /** Returns the copy's offset if the difference is a key that only the copy has, or null. */
  @Nullable Long getExtraKeyOffset() {
    return extraKeyOffset;
  }

  /**
   * Returns the copy's offset of Kafka's first record: {@link #NO_LIMIT} if Kafka has none, and 0
   * if the copy lacks it.
   */
  long findCopyOfFirstOriginal() {
    var iterator = originals.iterator();
    if (!iterator.hasNext()) {
      return NO_LIMIT;
    }
    Fingerprint first = computeFingerprint(iterator.next());
    for (var copy : copies) {
      if (first.matchesCopy(computeFingerprint(copy))) {
        return copy.offset();
      }
    }
    return 0;
  }

  private boolean needsOriginal(ConsumerRecord<byte[], byte[]> copy) {
    var range = unmatchedRanges.floorEntry(copy.offset());
    return range != null
        && copy.offset() <= range.getValue()
        && (contiguousStartOffset == 0
            || copy.offset() >= contiguousCopyOffset
            || isRetained(copy.timestamp(), cleanup.minUncompactedTimestamp()));
  }

  /**
   * Returns the offset in the copy from which a group reads every record that follows {@code
   * groupOffset} in the source. Valid once {@link #findDifference} has returned null.
   */
  long translateOffset(long groupOffset) {
    return Collections.min(translatedOffsets.tailMap(groupOffset).values());
  }

  /** Valid once {@link #findDifference} has returned null. */
  long getOriginalCount() {
    return originalCount;
  }

  /** Valid once {@link #findDifference} has returned null; {@link #NO_LIMIT} without records. */
  long getLastOriginalOffset() {
    return lastOriginalOffset;
  }

  private void recordMatch(long originalOffset, long copyOffset) {
    Long groupOffset = translatedOffsets.floorKey(originalOffset);
    if (groupOffset != null) {
      translatedOffsets.merge(groupOffset, copyOffset, Math::min);
    }
  }

  /** Returns the source's offset of the copy's first record, or 0 if there is none. */
  private long findOriginalOfFirstCopy() {
    var iterator = copies.iterator();
    if (!iterator.hasNext()) {
      return 0;
    }
    Fingerprint firstCopy = computeFingerprint(iterator.next());
    for (var original : originals) {
      if (computeFingerprint(original).matchesCopy(firstCopy)) {
        return original.offset();
      }
    }
    return 0;
  }

  /** The records that neither retention nor compaction may remove must be a subsequence. */
  private @Nullable String compareSequences() {
    long minTimestamp = Math.max(cleanup.minRetainedTimestamp(), cleanup.minUncompactedTimestamp());
    var remainingCopies = copies.iterator();
    boolean isRequired = false;
    Map<Fingerprint, Long> nextOffsetsOfGroups = new HashMap<>();
    Long nextGroupOffset = translatedOffsets.ceilingKey(0L);
    for (var original : originals) {
      if (original.offset() != (originalCount == 0 ? 0 : lastOriginalOffset + 1)) {
        contiguousStartOffset = original.offset();
      }
      originalCount++;
      lastOriginalOffset = original.offset();
      isRequired |= isRetained(original.timestamp(), minTimestamp);
      if (isRequired) {
        Long copyOffset = skipToCopy(remainingCopies, computeFingerprint(original));
        if (copyOffset == null) {
          return describeMissingRange(original.offset());
        }
        recordMatch(original.offset(), copyOffset);
      } else if (nextGroupOffset != null && original.offset() >= nextGroupOffset) {
        nextOffsetsOfGroups.putIfAbsent(computeFingerprint(original), original.offset());
        nextGroupOffset = translatedOffsets.higherKey(original.offset());
      }
    }
    skipToCopy(remainingCopies, null);
    if (originalCount == 0) {
      contiguousStartOffset = NO_LIMIT;
    }
    matchRemovableRecords(nextOffsetsOfGroups);
    return null;
  }

  /** Returns the offset of the next copy of {@code original}, or null at the end. */
  private @Nullable Long skipToCopy(
      Iterator<ConsumerRecord<byte[], byte[]>> remainingCopies, @Nullable Fingerprint original) {
    Long rangeStart = unmatchedRanges.size() < maxKeyCount ? null : unmatchedRanges.lastKey();
    while (remainingCopies.hasNext()) {
      var copy = remainingCopies.next();
      if (isRetained(copy.timestamp(), cleanup.minRetainedTimestamp())) {
        firstRetainedCopyOffset = Math.min(firstRetainedCopyOffset, copy.offset());
      }
      if (original != null && original.matchesCopy(computeFingerprint(copy))) {
        return copy.offset();
      }
      if (copy.offset() >= firstRetainedCopyOffset) {
        rangeStart = Objects.requireNonNullElse(rangeStart, copy.offset());
        unmatchedRanges.put(rangeStart, copy.offset());
      }
    }
    return null;
  }

  /**
   * A group's next record counts even if it is superseded or has expired, as long as the copy has
   * it. If the copy starts after that record, its first record counts.
   */
  private void matchRemovableRecords(Map<Fingerprint, Long> nextOffsetsOfGroups) {
    if (nextOffsetsOfGroups.isEmpty()) {
      return;
    }
    long firstCopyOffset = NO_LIMIT;
    for (var copy : copies) {
      firstCopyOffset = Math.min(firstCopyOffset, copy.offset());
      Long originalOffset = nextOffsetsOfGroups.remove(computeFingerprint(copy));
      if (originalOffset != null) {
        recordMatch(originalOffset, copy.offset());
      }
      if (nextOffsetsOfGroups.isEmpty()) {
        return;
      }
    }
    recordMatch(findOriginalOfFirstCopy(), firstCopyOffset);
  }

  /** A record without a timestamp counts as new, and is compacted only if there is no lag. */
  private static boolean isRetained(long timestamp, long minTimestamp) {
    return (timestamp < 0 ? Long.MAX_VALUE - 1 : timestamp) >= minTimestamp;
  }

  /** Compares the last records of the next {@code maxKeyCount} keys. */
  private @Nullable String compareNextKeys() {
    versionsByKey.clear();
    minDigest = endDigest;
    endDigest = null;
    long firstRetainedOffset = Long.MAX_VALUE;
    for (var original : originals) {
      getVersions(original).original = new Version(original);
      if (isRetained(original.timestamp(), cleanup.minRetainedTimestamp())) {
        firstRetainedOffset = Math.min(firstRetainedOffset, original.offset());
      }
    }
    for (var copy : copies) {
      getVersions(copy).copy = new Version(copy);
    }
    return compareVersions(firstRetainedOffset);
  }

  private @Nullable String compareVersions(long firstRetainedOffset) {
    for (KeyVersions versions : versionsByKey.values()) {
      Version original = versions.original;
      Version copy = versions.copy;
      if (original == null) {
        if (copy != null && !copy.isTombstone()) {
          if (isRetained(copy.fingerprint().timestamp(), cleanup.minRetainedTimestamp())) {
            return describeMissingTombstone(copy.offset());
          }
          lastUnmatchedCopyOffset = Math.max(lastUnmatchedCopyOffset, copy.offset());
        }
      } else if (copy != null && original.fingerprint().matchesCopy(copy.fingerprint())) {
        firstMatchedCopyOffset = Math.min(firstMatchedCopyOffset, copy.offset());
        if (original.offset() >= contiguousStartOffset) {
          contiguousCopyOffset = Math.min(contiguousCopyOffset, copy.offset());
        }
        recordMatch(original.offset(), copy.offset());
      } else if (original.offset() >= firstRetainedOffset
          && (copy != null || !original.isTombstone())) {
        return describeOriginal(original.offset());
      }
    }
    // Retention removes only a prefix.
    return lastUnmatchedCopyOffset > firstMatchedCopyOffset
        ? describeMissingTombstone(lastUnmatchedCopyOffset)
        : null;
  }

  private String describeMissingTombstone(long copyOffset) {
    extraKeyOffset = copyOffset;
    return "the tombstone for Stretchlog's offset " + copyOffset;
  }

  /** For a key of another pass, returns an object that is not stored. */
  private KeyVersions getVersions(ConsumerRecord<byte[], byte[]> record) {
    // No record supersedes one without a key.
    UUID digest =
        record.key() == null
            ? new UUID(record.timestamp(), computeFingerprint(record).checksum())
            : UUID.nameUUIDFromBytes(record.key());
    if ((minDigest != null && digest.compareTo(minDigest) < 0)
        || (endDigest != null && digest.compareTo(endDigest) >= 0)) {
      return new KeyVersions();
    }
    KeyVersions versions = versionsByKey.computeIfAbsent(digest, _ -> new KeyVersions());
    if (versionsByKey.size() > maxKeyCount) {
      endDigest = versionsByKey.pollLastEntry().getKey();
    }
    return versions;
  }

  /** Names all of a missing prefix, and otherwise the first missing record. */
  private String describeMissingRange(long firstOffset) {
    long lastOffset = findOriginalOfFirstCopy() - 1;
    return lastOffset > firstOffset
        ? "Kafka's offsets " + firstOffset + " to " + lastOffset
        : describeOriginal(firstOffset);
  }

  private static String describeOriginal(long offset) {
    return "Kafka's offset " + offset;
  }
}

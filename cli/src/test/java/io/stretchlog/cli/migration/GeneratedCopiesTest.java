package io.stretchlog.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.cli.migration.RecordComparison.Cleanup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

/**
 * Generates a history, mirrors it with restarts, and lets each cluster expire and compact it by
 * itself. The oracle is the history and each key's last value, not the comparison's rules.
 */
class GeneratedCopiesTest {
  private static final int SEED_COUNT = 3_000;
  private static final int MAX_KEY_COUNT = 3;

  /** A null {@code value} is a tombstone. */
  private record Entry(String key, String value, long timestamp) {}

  private static final class LogPair {
    private final Random random;
    private final List<Entry> history = new ArrayList<>();
    private final List<Entry> mirrored = new ArrayList<>();
    private final boolean isCompacted;
    private final Cleanup cleanup;

    LogPair(long seed) {
      random = new Random(seed);
      isCompacted = seed % 2 == 0;
      int length = 1 + random.nextInt(20);
      for (int index = 0; index < length; index++) {
        String value = isCompacted && random.nextInt(5) == 0 ? null : "value-" + index;
        history.add(new Entry("key-" + random.nextInt(5), value, 10 + index));
        mirrored.add(history.getLast());
        if (random.nextInt(6) == 0) {
          mirrored.addAll(history.subList(random.nextInt(index + 1), index + 1));
        }
      }
      long minUncompacted = random.nextBoolean() ? Long.MAX_VALUE : drawTimestamp();
      cleanup =
          new Cleanup(random.nextBoolean() ? 0 : drawTimestamp(), isCompacted ? minUncompacted : 0);
    }

    private long drawTimestamp() {
      return 10 + random.nextInt(history.size());
    }

    boolean isRetained(Entry entry) {
      return entry.timestamp() >= cleanup.minRetainedTimestamp();
    }

    /** Compacts a random prefix without the last record, and deletes a random expired prefix. */
    List<ConsumerRecord<byte[], byte[]>> cleanLog(List<Entry> log) {
      int compactedCount =
          Math.min(
              random.nextInt(Math.max(1, log.size())),
              countLeading(log, cleanup.minUncompactedTimestamp()));
      int expiredCount = countLeading(log, cleanup.minRetainedTimestamp());
      int deletedCount = random.nextInt(expiredCount + 1);
      if (!log.stream().skip(expiredCount).allMatch(this::isRetained)) {
        // Without its first copy, an expired duplicate blocks until the records before it expire.
        deletedCount = 0;
        compactedCount = 0;
      }
      boolean purgesTombstones = random.nextBoolean();
      List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
      for (int offset = deletedCount; offset < log.size(); offset++) {
        Entry entry = log.get(offset);
        boolean isRemoved =
            offset < compactedCount
                && ((purgesTombstones && entry.value() == null)
                    || log.subList(offset + 1, compactedCount).stream()
                        .anyMatch(later -> later.key().equals(entry.key())));
        if (!isRemoved) {
          records.add(createRecord(offset, entry));
        }
      }
      return records;
    }

    private static int countLeading(List<Entry> log, long endTimestamp) {
      return (int) log.stream().takeWhile(entry -> entry.timestamp() < endTimestamp).count();
    }

    boolean isAccepted(
        List<ConsumerRecord<byte[], byte[]>> originals,
        List<ConsumerRecord<byte[], byte[]>> copies) {
      var comparison = new RecordComparison(originals, copies, cleanup, List.of(), MAX_KEY_COUNT);
      return comparison.findDifference() == null && comparison.findForeignOffset() == null;
    }
  }

  @Test
  void everyCorrectCopyIsAccepted() {
    runSeeds(pair ->
        assertThat(pair.isAccepted(pair.cleanLog(pair.history), pair.cleanLog(pair.mirrored)))
            .isTrue());
  }

  /** Where Kafka lacks an offset of a compacted topic, it may have had any superseded record. */
  @Test
  void insertedRecordIsRefusedUnlessKafkaMayHaveCompactedIt() {
    runSeeds(pair -> {
      var originals = pair.isCompacted ? createRecords(pair.history) : pair.cleanLog(pair.history);
      pair.mirrored.add(
          pair.random.nextInt(pair.mirrored.size() + 1),
          new Entry("key-" + pair.random.nextInt(6), "foreign", 100));

      assertThat(pair.isAccepted(originals, createRecords(pair.mirrored))).isFalse();
    });
  }

  @Test
  void acceptedCopyHasEveryRetainedRecordOrLastValue() {
    runSeeds(pair -> {
      Entry dropped = pair.history.get(pair.random.nextInt(pair.history.size()));
      pair.mirrored.removeIf(dropped::equals);
      var originals = pair.cleanLog(pair.history);
      var copies = pair.cleanLog(pair.mirrored);
      if (!pair.isAccepted(originals, copies)) {
        return;
      }
      if (pair.isCompacted) {
        assertThat(getLastValues(pair, copies)).isEqualTo(getLastValues(pair, originals));
      } else {
        assertThat(pair.isRetained(dropped)).isFalse();
      }
    });
  }

  private static Map<String, String> getLastValues(
      LogPair pair, List<ConsumerRecord<byte[], byte[]>> records) {
    Map<String, String> values = new HashMap<>();
    for (var record : records) {
      String key = new String(record.key(), UTF_8);
      if (record.value() == null || record.timestamp() < pair.cleanup.minRetainedTimestamp()) {
        values.remove(key);
      } else {
        values.put(key, new String(record.value(), UTF_8));
      }
    }
    return values;
  }

  private static void runSeeds(Consumer<LogPair> test) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      LogPair pair = new LogPair(seed);
      try {
        test.accept(pair);
      } catch (AssertionError e) {
        throw new AssertionError(
            "seed %d, %s: %s mirrored as %s"
                .formatted(seed, pair.cleanup, pair.history, pair.mirrored),
            e);
      }
    }
  }

  private static List<ConsumerRecord<byte[], byte[]>> createRecords(List<Entry> log) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    log.forEach(entry -> records.add(createRecord(records.size(), entry)));
    return records;
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(long offset, Entry entry) {
    return new ConsumerRecord<>(
        "topic",
        0,
        offset,
        entry.timestamp(),
        TimestampType.CREATE_TIME,
        0,
        0,
        entry.key().getBytes(UTF_8),
        entry.value() == null ? null : entry.value().getBytes(UTF_8),
        new RecordHeaders(),
        Optional.empty());
  }
}

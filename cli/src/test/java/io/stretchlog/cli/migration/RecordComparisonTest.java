package io.stretchlog.cli.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.cli.migration.RecordComparison.Cleanup;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A record is written as its key and a digit for its timestamp, and a tombstone ends with "-".
 * Kafka's offsets start at 100, and those of the copy at 0.
 */
class RecordComparisonTest {
  private static final int MAX_KEY_COUNT = 2;
  private static final Map<String, Cleanup> CLEANUPS =
      Map.of(
          "none", new Cleanup(0, 0),
          "time", new Cleanup(3, 0),
          "compact", new Cleanup(0, Long.MAX_VALUE),
          "compact-lag", new Cleanup(0, 3),
          "compact-time", new Cleanup(3, Long.MAX_VALUE));

  @ParameterizedTest
  @CsvSource({
    "none, a1 b2 c3, a1 b2 c3",
    "none, a1 b2 c3, a1 b2 a1 b2 c3",
    "none, a1 b2 c3, a1 c3 b2 c3",
    "time, c3, a1 b2 c3 b2 c3",
    "time, a1 b2 c3, c3",
    "compact, a1 b2 a3 c4 d5, b2 a3 c4 d5",
    "compact, b2 a3, a1 b2 a3",
    "compact, a1 a2- b3, b3",
    "compact, b3, a1 a2- b3",
    "compact-lag, a1 a2 a3 a4, a2 a3 a4",
    "compact-time, b4 c5, a2 b4 a2 b4 c5",
    "compact-time, a1 b3, b3",
    "compact-time, b3, a1 b3"
  })
  void acceptsDuplicatesAndRemovableRecords(String cleanup, String originals, String copies) {
    RecordComparison comparison = createComparison(cleanup, originals, copies);

    assertThat(comparison.findDifference()).isNull();
    assertThat(comparison.findForeignOffset()).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "none, a1 b2, a1 x2 b2, 1",
    "none, a1 b2, a1 b2 x2, 2",
    "none, c3, a1 b2 c3, 0",
    "none, a1 b2 c3, a1 a1 b2 a1 b2 c3 a1 b2 x1 c3, 8",
    "time, c3 d4, c3 x1 d4, 1",
    "compact, a1 b3, a1 b2 b3, 1",
    "compact-lag, b5, b4 b5, 0"
  })
  void findsARecordThatOnlyTheCopyHas(
      String cleanup, String originals, String copies, long expectedOffset) {
    RecordComparison comparison = createComparison(cleanup, originals, copies);

    assertThat(comparison.findDifference()).isNull();
    assertThat(comparison.findForeignOffset()).isEqualTo(expectedOffset);
  }

  @ParameterizedTest
  @CsvSource({
    "none, a1 b2 c3, a1 c3, Kafka's offset 101",
    "none, a1 b2 c3, b2 c3, Kafka's offset 100",
    "none, a1 b2 b2, a1 b2, Kafka's offset 102",
    "none, a1 b2 c3, b2 a1 c3, Kafka's offset 101",
    "time, a1 b3 c1 d4, b3 d4, Kafka's offset 102",
    "none, a1 b2 c3 d4, c3 d4, Kafka's offsets 100 to 101",
    "compact, a1 a2 b3, a1 b3, Kafka's offset 101",
    "compact, a1 a2- b3, a1 b3, Kafka's offset 101",
    "compact, b3, a1 b3, the tombstone for Stretchlog's offset 0",
    "compact-lag, a2 a3 a4, a2 a4, Kafka's offset 101",
    "compact, a1 c3, a1 b2 c3, the tombstone for Stretchlog's offset 1",
    "compact-time, b4, a3 b4, the tombstone for Stretchlog's offset 0",
    "compact-time, a1 b3 c4, c4, Kafka's offset 101"
  })
  void findsAMissingRecord(String cleanup, String originals, String copies, String expected) {
    assertThat(createComparison(cleanup, originals, copies).findDifference()).isEqualTo(expected);
  }

  @Test
  void findsEachMissingKeyAmongMoreKeysThanOnePassHolds() {
    List<String> originals = List.of("a1", "b1", "c1", "d1", "e1", "f1", "g1");
    for (int index = 0; index < originals.size(); index++) {
      List<String> copies = new ArrayList<>(originals);
      copies.remove(index);

      assertThat(
              createComparison("compact", String.join(" ", originals), String.join(" ", copies))
                  .findDifference())
          .isEqualTo("Kafka's offset " + (100 + index));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "none, a1 b2 c3, a1 b2 c3, 50, 0",
    "none, a1 b2 c3, a1 b2 a1 b2 c3, 101, 1",
    "none, a1 b2 c3, a1 b2 a1 b2 c3, 102, 4",
    "none, a1 b2 c3, a1 b2 c3, 103, " + RecordComparison.NO_LIMIT,
    "time, a1 b2 c3, a1 b2 c3, 101, 1",
    "time, a1 b1 c1 d1 e2 f3, e2 f3, 103, 0",
    "compact, a1 a2 a3, a1 a2 a3, 101, 1",
    "compact, b1 a2 c3 a4, b1 c3 a4, 101, 1"
  })
  void translatesAnOffsetToTheCopyOfTheNextRecord(
      String cleanup, String originals, String copies, long groupOffset, long expected) {
    RecordComparison comparison = createComparison(cleanup, originals, copies);

    assertThat(comparison.findDifference()).isNull();
    assertThat(comparison.translateOffset(groupOffset)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "a1 b2 c3 d4 e5, a1 e5,",
    "a1 b2 c3 d4 e5, a1 b2 e5, 1",
    "a1 b2 c3 d4 e5, a1 a1 d4 e5, 2",
    "a1 b2 c3 e5 e5, a1 e5,"
  })
  void findsTheCopyOfAnAbortedRecord(String originals, String copies, Long expectedOffset) {
    var uncommitted = parseRecords(100, originals);
    var committed = List.of(uncommitted.getFirst(), uncommitted.getLast());

    assertThat(
            new AbortedRecordFinder(committed, uncommitted, parseRecords(0, copies), MAX_KEY_COUNT)
                .findCopyOffset())
        .isEqualTo(expectedOffset);
  }

  @Test
  void copyHasTheHeadersAndAnyTimestampIfTheOriginalHasNone() {
    Fingerprint original = Fingerprint.computeFingerprint(createRecord(0, -1, "a"));
    var copy = createRecord(0, 5, "a");
    assertThat(original.matchesCopy(Fingerprint.computeFingerprint(copy))).isTrue();

    copy.headers().add("name", null);

    assertThat(original.matchesCopy(Fingerprint.computeFingerprint(copy))).isFalse();
  }

  private static RecordComparison createComparison(
      String cleanup, String originals, String copies) {
    return new RecordComparison(
        parseRecords(100, originals),
        parseRecords(0, copies),
        CLEANUPS.get(cleanup),
        List.of(50L, 101L, 102L, 103L),
        MAX_KEY_COUNT);
  }

  private static List<ConsumerRecord<byte[], byte[]>> parseRecords(long startOffset, String text) {
    List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
    for (String name : text.split(" ", -1)) {
      records.add(createRecord(startOffset + records.size(), name.charAt(1) - '0', name));
    }
    return records;
  }

  private static ConsumerRecord<byte[], byte[]> createRecord(
      long offset, long timestamp, String name) {
    return new ConsumerRecord<>(
        "topic",
        0,
        offset,
        timestamp,
        TimestampType.CREATE_TIME,
        0,
        0,
        name.substring(0, 1).getBytes(UTF_8),
        name.endsWith("-") ? null : new byte[1],
        new RecordHeaders(),
        Optional.empty());
  }
}

package io.stretchlog.partition;

import static io.stretchlog.partition.TestBatches.createBatch;
import static io.stretchlog.partition.TestBatches.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.partition.TestBatches.DecodedRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Records are removed only by settings that were confirmed after the decision to remove them. */
class StaleSettingsTest {
  private static final long SETTLE_MILLIS = 40_000;
  private static final String COMPACT = "cleanup.policy=compact segment.ms=1";

  private final PartitionCluster fixture = new PartitionCluster(1, 1);
  private final List<Consumer<Boolean>> pendingRefreshes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "retention.ms=1000, retention.ms=-1",
    "retention.bytes=1, retention.bytes=-1",
    "retention.ms=1000, cleanup.policy=compact",
    COMPACT + ", cleanup.policy=delete",
    COMPACT + ", " + COMPACT + " min.compaction.lag.ms=3600000",
    COMPACT + ", cleanup.policy=compact"
  })
  void outdatedSettingsRemoveNothing(String outdated, String current) {
    fixture.settingsSource = callback -> callback.accept(false);
    startCluster(outdated);
    appendValues(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertOffsets(0L, 1L, 2L);

    changeSettingsDuringRefresh(current);
    assertOffsets(0L, 1L, 2L);

    setSettings(outdated);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    assertThat(listOffsets(1)).doesNotContain(0L);
  }

  @Test
  void outdatedDeleteRetentionRemovesNoTombstone() {
    startCluster(COMPACT + " delete.retention.ms=60000");
    fixture.append(1, 1, createBatch(createRecord(fixture.getWallClockMillis(), "deleted", null)));
    appendValues(1);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    fixture.settingsSource = callback -> callback.accept(false);
    fixture.scheduler.runForMillis(2 * SETTLE_MILLIS);

    changeSettingsDuringRefresh(COMPACT);
    assertOffsets(0L, 1L);
  }

  @ParameterizedTest
  @CsvSource({"retention.ms=1000", "retention.bytes=1", COMPACT})
  void confirmationDoesNotCoverLaterRecords(String settings) {
    fixture.settingsSource = pendingRefreshes::add;
    startCluster(settings);
    appendValues(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    appendValues(3);
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    List.copyOf(pendingRefreshes).forEach(callback -> callback.accept(true));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);

    assertThat(listOffsets(1)).doesNotContain(0L).contains(3L, 4L, 5L);
  }

  private void changeSettingsDuringRefresh(String settings) {
    fixture.settingsSource = pendingRefreshes::add;
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
    setSettings(settings);
    fixture.settingsSource = callback -> callback.accept(true);
    pendingRefreshes.forEach(callback -> callback.accept(true));
    fixture.scheduler.runForMillis(SETTLE_MILLIS);
  }

  private void startCluster(String settings) {
    fixture.settings = parseSettings(settings);
    fixture.start();
  }

  private void setSettings(String settings) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      fixture.getHost(nodeId).updateSettings(1, parseSettings(settings));
    }
  }

  private static PartitionSettings parseSettings(String settings) {
    Map<String, String> config = new HashMap<>();
    for (String setting : settings.split(" ", -1)) {
      String[] keyAndValue = setting.split("=", 2);
      config.put(keyAndValue[0], keyAndValue[1]);
    }
    return PartitionSettings.parseTopicConfig(config);
  }

  private void appendValues(int count) {
    for (int index = 0; index < count; index++) {
      String value = "x".repeat(20_000);
      fixture.append(1, 1, createBatch(createRecord(fixture.getWallClockMillis(), "k", value)));
    }
  }

  private void assertOffsets(Long... expected) {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(listOffsets(nodeId)).containsExactly(expected);
    }
  }

  private List<Long> listOffsets(int nodeId) {
    return fixture.consumeAll(nodeId, 1).stream().map(DecodedRecord::offset).toList();
  }
}

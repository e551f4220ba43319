package io.stretchlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopCountsTest {
  @ParameterizedTest
  @CsvSource({
    "1, 0, 0",
    "2, 0, 0",
    "3, 1, 1",
    "4, 1, 1",
    "5, 1, 2",
    "6, 2, 2",
    "7, 2, 2",
    "8, 2, 3",
    "10, 3, 3",
    "11, 3, 4",
    "14, 4, 4",
    "192, 4, 4"
  })
  void defaultsFollowTheProcessors(int processorCount, int clientLoopCount, int replicaLoopCount) {
    assertThat(LoopCounts.compute(Tuning.DEFAULTS, processorCount))
        .isEqualTo(new LoopCounts(clientLoopCount, replicaLoopCount));
  }

  @Test
  void eachSettingOverridesOnlyItsOwnDefault() {
    assertThat(LoopCounts.compute(Tuning.DEFAULTS.with(Settings.BROKER_CLIENT_LOOPS, 0), 8))
        .isEqualTo(new LoopCounts(0, 3));
    assertThat(LoopCounts.compute(Tuning.DEFAULTS.with(Settings.BROKER_REPLICA_LOOPS, 6), 2))
        .isEqualTo(new LoopCounts(0, 6));
  }

  @Test
  void networkThreadsOfAnOlderConfigurationSetTheClientLoops() {
    assertThat(LoopCounts.compute(Tuning.DEFAULTS.with(Settings.KAFKA_NETWORK_THREADS, 64), 8))
        .isEqualTo(new LoopCounts(32, 3));
  }
}

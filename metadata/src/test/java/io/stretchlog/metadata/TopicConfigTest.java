package io.stretchlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.transport.FeatureLevel;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicConfigTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "flush.millis|1",
        "retention.ms|soon",
        "retention.ms|-2",
        "min.insync.replicas|3",
        "unclean.leader.election.enable|true",
        "compression.type|brotli",
        "cleanup.policy|archive",
        "min.cleanable.dirty.ratio|1.5"
      })
  void refusalNamesTheSetting(String name, String value) {
    assertThatThrownBy(() -> TopicConfig.parse(Map.of(name, value)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(name);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "segment.ms|600000",
        "compression.type|gzip",
        "cleanup.policy|''",
        "segment.bytes|2147483647",
        "max.message.bytes|104857600",
        "retention.bytes|-2",
        "remote.storage.enable|true",
        "leader.replication.throttled.replicas|0:1,1:2"
      })
  void settingThatThePreviousReleaseRefusesNeedsLevel1(String name, String value) {
    TopicConfig config = TopicConfig.parse(Map.of(name, value));
    config.checkFeatureLevel(FeatureLevel.LEVEL_1);

    assertThat(config.overrides()).isEqualTo(Map.of(name, value));
    assertThatThrownBy(() -> config.checkFeatureLevel(FeatureLevel.INITIAL))
        .hasMessageContainingAll(name, "upgrade finalize");
  }

  @Test
  void spacingAndLetterCaseOfValuesDoNotMatter() {
    TopicConfig config =
        TopicConfig.parse(Map.of("cleanup.policy", "Compact, delete", "retention.ms", " 5 "));
    assertThat(config.overrides())
        .isEqualTo(Map.of("cleanup.policy", "compact,delete", "retention.ms", "5"));
    assertThat(config.getLong(TopicConfigKey.RETENTION_BYTES)).isEqualTo(-1);
  }
}

package io.stretchlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.stretchlog.metadata.config.Setting;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveSettingsTest {
  private static final Setting<Long> CAP = Settings.BACKFILL_MAX_BYTES_PER_SECOND;

  @Test
  void regionOverridesTheClusterWhichOverridesTheFile() {
    Tuning file = Tuning.DEFAULTS.with(CAP, 1L);
    MetadataImage image =
        MetadataImage.EMPTY.apply(
            new MetadataDelta.Builder(MetadataImage.EMPTY)
                .putSetting("live/*/" + CAP.name(), "2")
                .putSetting("live/a/" + CAP.name(), "3")
                .putSetting("live/*/later.release", "4")
                .build());

    assertThat(LiveSettings.overrideTuning(file, image, "a").get(CAP)).isEqualTo(3);
    assertThat(LiveSettings.overrideTuning(file, image, "ab").get(CAP)).isEqualTo(2);
    MetadataImage reset = changeValue(image, CAP.name(), null);
    assertThat(LiveSettings.overrideTuning(file, reset, "ab").get(CAP)).isEqualTo(1);
  }

  @Test
  void storesValuesInTheirNormalForm() {
    MetadataImage image = changeValue(MetadataImage.EMPTY, "log.level", " Debug ");

    assertThat(LiveSettings.getValues(changeValue(image, CAP.name(), "1_000"), null))
        .isEqualTo(Map.of("log.level", "debug", CAP.name(), "1000"));
  }

  @ParameterizedTest
  @CsvSource({
    "transport.relay, true, is not a live setting",
    "topic.retention, 1, is not supported",
    "topic.retention.ms, week, retention.ms",
    "backfill.max_bytes_per_second, -1, is not an integer between"
  })
  void refusesABadNameOrValue(String name, String text, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> changeValue(MetadataImage.EMPTY, name, text))
        .withMessageContaining(expectedMessage);
  }

  private static MetadataImage changeValue(MetadataImage image, String name, String text) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(image);
    LiveSettings.changeValue(image, delta, null, name, text);
    return image.apply(delta.build());
  }
}

package io.stretchlog.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.controller.TestImages;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ObjectStorageSettingsTest {
  private final TopicChanges topics =
      new TopicChanges(Tuning.DEFAULTS, new SplittableRandom(1), _ -> Long.MAX_VALUE);

  @ParameterizedTest
  @CsvSource({
    "remote.storage.enable,TRUE,false",
    "local.retention.bytes,0,-2",
    "local.retention.ms,60000,-1"
  })
  void onlyValuesThatKeepRecordsLocalAreAccepted(String name, String refused, String accepted) {
    MetadataImage image = createTopic(Map.of(name, accepted));

    assertThatThrownBy(() -> createTopic(Map.of(name, refused)))
        .hasMessageContainingAll(name, "is not supported");
    assertThatThrownBy(() -> alterTopic(image, Map.of(name, refused)))
        .hasMessageContainingAll(name, "is not supported");
  }

  @Test
  void topicWithAValueOfThePreviousReleaseCanBeAltered() {
    MetadataImage image = createTopic(Map.of());
    Topic topic = image.findTopic("scans");
    TopicConfig stored = new TopicConfig(Map.of("remote.storage.enable", "true"));
    image =
        TestImages.applyChange(
            image,
            (_, delta) ->
                delta.putTopic(new Topic(topic.id(), topic.name(), topic.groupIds(), stored)));

    assertThat(
            alterTopic(image, Map.of("retention.ms", "5")).findTopic("scans").config().overrides())
        .isEqualTo(Map.of("remote.storage.enable", "true", "retention.ms", "5"));
  }

  @Test
  void resetSettingTakesTheClustersDefault() {
    MetadataImage image =
        TestImages.applyChange(
            createTopic(Map.of("retention.ms", "5")),
            (base, delta) -> {
              LiveSettings.changeValue(base, delta, null, "topic.retention.ms", "7");
              LiveSettings.changeValue(base, delta, null, "topic.retention.bytes", "9");
            });
    var request =
        Wire.AlterTopicConfig.newBuilder().setTopic("scans").addRemovals("retention.ms").build();

    image =
        TestImages.applyChange(image, (base, delta) -> topics.alterConfig(base, delta, request));

    assertThat(image.findTopic("scans").config().overrides())
        .isEqualTo(Map.of("retention.ms", "7"));
  }

  private MetadataImage createTopic(Map<String, String> settings) {
    var request =
        Wire.CreateTopic.newBuilder()
            .setName("scans")
            .setPartitionCount(1)
            .setReplicationFactor(3)
            .putAllConfigs(settings)
            .build();
    return TestImages.applyChange(
        TestImages.createCluster(3), (base, delta) -> topics.createTopic(base, delta, request));
  }

  private MetadataImage alterTopic(MetadataImage image, Map<String, String> updates) {
    var request =
        Wire.AlterTopicConfig.newBuilder().setTopic("scans").putAllUpdates(updates).build();
    return TestImages.applyChange(image, (base, delta) -> topics.alterConfig(base, delta, request));
  }
}

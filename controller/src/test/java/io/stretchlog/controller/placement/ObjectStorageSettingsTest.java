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
import io.stretchlog.transport.FeatureLevel;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ObjectStorageSettingsTest {
  private final TopicChanges topics =
      new TopicChanges(Tuning.DEFAULTS, new SplittableRandom(1), _ -> Long.MAX_VALUE);

  @Test
  void tieredTopicIsNeverCompactedAndStaysTiered() {
    MetadataImage image = createTopic(Map.of("remote.storage.enable", "TRUE"));

    assertThatThrownBy(() -> alterTopic(image, Map.of("cleanup.policy", "compact,delete")))
        .hasMessageContaining("cannot be combined");
    assertThatThrownBy(() -> alterTopic(image, Map.of("remote.storage.enable", "false")))
        .hasMessageContaining("cannot be turned off");
  }

  @Test
  void belowLevel2TheSettingCanOnlyBeTurnedOff() {
    TopicConfig tiered = new TopicConfig(Map.of("remote.storage.enable", "true"));

    TopicConfig.DEFAULT.checkObjectStorage(tiered, FeatureLevel.LEVEL_1);
    assertThatThrownBy(() -> tiered.checkObjectStorage(TopicConfig.DEFAULT, FeatureLevel.LEVEL_1))
        .hasMessageContaining("needs feature level 2");
  }

  @Test
  void objectStorageCannotBeTheClustersDefault() {
    assertThatThrownBy(() ->
            TestImages.applyChange(
                createTopic(Map.of()),
                (base, delta) ->
                    LiveSettings.changeValue(
                        base, delta, null, "topic.remote.storage.enable", "true")))
        .hasMessageContaining("cannot be a default");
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

package io.stretchlog.controller.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.controller.TestImages;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.audit.Actor;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DeltaEventsTest {
  private MetadataImage image = TestImages.createCluster(6);

  @Test
  void settingsAreDescribedWithoutCredentialsOrBookkeeping() {
    assertThat(
            applyChange(delta -> {
              delta.putSetting("acl/TOPIC/a%2Fb/LITERAL/User%3Abob/*/READ/ALLOW", "");
              delta.putSetting("scram/SCRAM-SHA-256/team/bob", "salt=secret");
              delta.putSetting("quota/producer_byte_rate/_bob/*", "1000");
              delta.putSetting("deleted_topic/orders", "5");
              LiveSettings.changeValue(image, delta, "b", "scrub.bytes_per_second", "5000000");
            }))
        .containsExactly(
            "acl.create|TOPIC a/b|LITERAL User:bob * READ ALLOW",
            "setting.set|scrub.bytes_per_second|(unset) -> 5000000 in region b",
            "quota.set|user=bob client-id=(default)|producer_byte_rate: (unset) -> 1000",
            "user.set|team/bob|SCRAM-SHA-256");
    assertThat(
            applyChange(delta ->
                delta.removeSetting("scram/SCRAM-SHA-256/team/bob").removeSetting("scram/X/none")))
        .containsExactly("user.delete|team/bob|SCRAM-SHA-256");
  }

  @Test
  void nodeChangesAreDescribed() {
    assertThat(
            applyChange(delta ->
                delta
                    .putNode(TestImages.createNode(Node.Role.BROKER, 7))
                    .putNode(image.getNode(1).withState(Node.State.DECOMMISSIONING))))
        .containsExactly("node.add|broker 7|region=a", "node.decommissioning|broker 1|");
  }

  @Test
  void largeChangeEndsWithTheNumberOfOmittedEvents() {
    assertThat(
            applyChange(delta ->
                IntStream.range(0, DeltaEvents.MAX_EVENT_COUNT + 5)
                    .forEach(index -> delta.putSetting("scram/X/user" + index, "secret"))))
        .hasSize(DeltaEvents.MAX_EVENT_COUNT + 1)
        .endsWith("events.omit|cluster|count=5");
  }

  private List<String> applyChange(Consumer<MetadataDelta.Builder> change) {
    MetadataImage before = image;
    MetadataDelta.Builder builder = new MetadataDelta.Builder(before);
    change.accept(builder);
    MetadataDelta delta = builder.build();
    image = before.apply(delta);
    return DeltaEvents.describeDelta(before, delta, image, Actor.CONTROLLER).stream()
        .map(event -> String.join("|", event.getAction(), event.getSubject(), event.getDetails()))
        .toList();
  }
}

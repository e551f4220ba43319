package io.stretchlog.controller.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.controller.TestImages;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BrokerLoadsTest {
  @ParameterizedTest
  @CsvSource({"0,true", "1,false", "2,true"})
  void topicSpreadsToAnotherBrokerUpToItsSetting(String brokersPerRegion, boolean expected) {
    MetadataImage cluster = TestImages.createCluster(6);
    Topic topic =
        new Topic(
            new UUID(1, 1),
            "orders",
            List.of(1L),
            new TopicConfig(Map.of("stretchlog.brokers.per.region", brokersPerRegion)));
    Partition partition =
        Partition.create(
            1,
            topic.id(),
            0,
            Stream.of(1, 2, 3).map(id -> cluster.getNode(id).toReplicaId(0)).toList(),
            1);
    MetadataImage image =
        TestImages.applyChange(
            cluster,
            (_, delta) -> {
              delta.putTopic(topic);
              delta.putPartition(partition);
            });
    assertThat(new BrokerLoads(image, _ -> 1).isWithinSpread(partition, image.getNode(4)))
        .isEqualTo(expected);
  }
}

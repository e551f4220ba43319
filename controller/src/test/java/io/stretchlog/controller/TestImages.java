package io.stretchlog.controller;

import io.stretchlog.controller.placement.NodeChanges;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.PeerAddress;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Builds metadata images. Brokers count from 1, in regions a, b and c in turn; a node's disk id and
 * incarnation equal its id.
 */
public final class TestImages {
  private static final List<String> REGIONS = List.of("a", "b", "c");

  private TestImages() {}

  public static MetadataImage createCluster(int brokerCount) {
    MetadataImage image =
        applyChange(
            MetadataImage.EMPTY,
            (base, delta) ->
                NodeChanges.bootstrapCluster(
                    delta,
                    Stream.of(1001, 1002, 1003)
                        .map(id -> createNode(Node.Role.CONTROLLER, id))
                        .toList(),
                    FeatureLevel.MAX_SUPPORTED));
    return applyChange(
        image,
        (base, delta) ->
            IntStream.rangeClosed(1, brokerCount)
                .forEach(
                    id -> NodeChanges.registerNode(base, delta, createNode(Node.Role.BROKER, id))));
  }

  public static Node createNode(Node.Role role, int nodeId) {
    return new Node(
        role,
        new PeerAddress(nodeId, REGIONS.get((nodeId % 1000 - 1) % 3), "host", 1),
        "",
        0,
        nodeId,
        nodeId,
        Node.State.ACTIVE);
  }

  public static MetadataImage applyChange(
      MetadataImage image, BiConsumer<MetadataImage, MetadataDelta.Builder> change) {
    MetadataDelta.Builder delta = new MetadataDelta.Builder(image);
    change.accept(image, delta);
    return image.apply(delta.build());
  }
}

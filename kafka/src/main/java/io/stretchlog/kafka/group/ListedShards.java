package io.stretchlog.kafka.group;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * Selects the shards whose groups this broker lists. A client asks the brokers that it knows and
 * concatenates their answers, so dividing the shards is complete only while the client and all
 * brokers agree on the gateways. The Java client removes duplicates, and therefore gets all shards.
 */
final class ListedShards {
  /** Exceeds the time for which the brokers of a region disagree after a change. */
  private static final long OVERLAP_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final EventLoop loop;
  private final GroupGateway gateway;
  private final NodeInfo localNode;
  private List<@Nullable Node> gateways = List.of();
  private long overlapEndNanos;

  ListedShards(EventLoop loop, GroupGateway gateway, NodeInfo localNode) {
    this.loop = loop;
    this.gateway = gateway;
    this.localNode = localNode;
    overlapEndNanos = loop.nanoTime();
  }

  /** Notices a change of the local region's gateways. */
  void sampleGateways() {
    List<@Nullable Node> sample = new ArrayList<>();
    gateway
        .listShards()
        .forEach(shard -> sample.add(gateway.findGateway(localNode.region(), shard)));
    if (!gateways.isEmpty() && !sample.equals(gateways)) {
      overlapEndNanos = loop.nanoTime() + OVERLAP_NANOS;
    }
    gateways = sample;
  }

  List<Long> selectShards(KafkaRequest client) {
    sampleGateways();
    if (ClientSoftware.isJavaClient(client.getConnection())
        || loop.nanoTime() - overlapEndNanos < 0) {
      return gateway.listShards();
    }
    return gateway.listShards().stream()
        .filter(shard -> {
          Node node = gateway.findGateway(client.getClientRegion(), shard);
          return node == null || node.id() == localNode.nodeId();
        })
        .toList();
  }
}

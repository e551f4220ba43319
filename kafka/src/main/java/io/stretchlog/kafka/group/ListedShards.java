package io.stretchlog.kafka.group;

import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.kafka.group.proto.ShardRequest;
import io.stretchlog.kafka.group.proto.ShardResponse;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;

/**
 * Selects the shards whose groups this broker lists. A client asks the brokers that it knows. The
 * Java client removes duplicates, and gets all shards from each. Others concatenate the answers, so
 * one broker lists all shards, and the rest list none once that broker has confirmed its rank. It
 * is the one that has served longest, because a client's list of brokers can be minutes old.
 */
final class ListedShards {
  private static final long INELIGIBLE_RANK = Long.MAX_VALUE;
  private static final long MAX_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final ShardRequest RANK_REQUEST =
      ShardRequest.newBuilder().setRequestsListingRank(true).build();

  private record Candidate(int nodeId, ShardResponse report) {}

  private final GroupGateway gateway;
  private final RoutingView routing;
  private final ShardRouter router;
  private final NodeInfo localNode;
  private final EventLoop loop;
  private long servingSinceMillis;
  private long lastSampleNanos;

  ListedShards(
      GroupGateway gateway,
      RoutingView routing,
      ShardRouter router,
      NodeInfo localNode,
      EventLoop loop) {
    this.gateway = gateway;
    this.routing = routing;
    this.router = router;
    this.localNode = localNode;
    this.loop = loop;
    servingSinceMillis = loop.currentTimeMillis();
    lastSampleNanos = loop.nanoTime();
  }

  /** Notices that clients may have dropped this broker. Runs once per second. */
  void sampleAvailability() {
    if (loop.nanoTime() - lastSampleNanos > MAX_SAMPLE_INTERVAL_NANOS
        || routing.shouldRedirect(localNode.region())) {
      servingSinceMillis = loop.currentTimeMillis();
    }
    lastSampleNanos = loop.nanoTime();
  }

  ShardResponse createRankReport() {
    sampleAvailability();
    return ShardResponse.newBuilder()
        .setListingRank(
            routing.shouldRedirect(localNode.region()) ? INELIGIBLE_RANK : servingSinceMillis)
        .build();
  }

  /** The result fails if this broker cannot tell which one lists the groups. */
  CompletableFuture<List<Long>> selectShards(KafkaRequest client) {
    if (ClientSoftware.isJavaClient(client.getConnection())) {
      return CompletableFuture.completedFuture(gateway.listShards());
    }
    List<CompletableFuture<List<Candidate>>> peers = new ArrayList<>();
    for (Node broker : routing.getAdvertisedBrokers(localNode.region())) {
      if (broker.id() != localNode.nodeId()) {
        peers.add(
            router
                .callNode(broker.id(), RANK_REQUEST)
                .thenApply(report -> List.of(new Candidate(broker.id(), report))));
      }
    }
    return GroupGateway.concatenate(peers).thenApply(reports -> selectByRank(client, reports));
  }

  private List<Long> selectByRank(KafkaRequest client, List<Candidate> peers) {
    if (gateway.shouldRedirect(client)) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
    if (peers.stream().anyMatch(peer -> !peer.report().hasListingRank())) {
      return selectGatewayShards(client);
    }
    List<Candidate> candidates = new ArrayList<>(peers);
    candidates.add(new Candidate(localNode.nodeId(), createRankReport()));
    Candidate first =
        Collections.min(
            candidates,
            Comparator.<Candidate>comparingLong(candidate -> candidate.report().getListingRank())
                .thenComparingInt(Candidate::nodeId));
    return first.nodeId() == localNode.nodeId() ? gateway.listShards() : List.of();
  }

  /** Divides the shards as releases before 0.2.1 do. */
  private List<Long> selectGatewayShards(KafkaRequest client) {
    return gateway.listShards().stream()
        .filter(shard -> {
          Node node = gateway.findGateway(client.getClientRegion(), shard);
          return node == null || node.id() == localNode.nodeId();
        })
        .toList();
  }
}

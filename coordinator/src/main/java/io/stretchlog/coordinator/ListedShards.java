package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import io.stretchlog.coordinator.proto.ListingNotice;
import io.stretchlog.coordinator.proto.ShardRequest;
import io.stretchlog.coordinator.proto.ShardResponse;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.ClientSoftware.Library;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RoutingView;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.NodeInfo;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.Errors;

/**
 * Selects the shards whose groups this broker lists. A client asks the brokers that it knows, which
 * can be any subset, so a broker lists all shards unless it has been notified that another lists
 * them for the same client. That keeps clients that concatenate the answers from getting
 * duplicates. The notices come from the broker that has served longest, which most clients know.
 */
final class ListedShards {
  private static final long INELIGIBLE_RANK = Long.MAX_VALUE;
  private static final long MAX_SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1_500);
  private static final ShardRequest RANK_REQUEST =
      ShardRequest.newBuilder().setRequestsListingRank(true).build();

  /** KafkaJS and kafka-go send this version. Both have a list of brokers that is seconds old. */
  private static final int KAFKAJS_VERSION = 2;

  private record Candidate(int nodeId, ShardResponse report) {}

  private final GroupGateway gateway;
  private final RoutingView routing;
  private final ShardRouter router;
  private final NodeInfo localNode;
  private final EventLoop loop;
  private final ListingNotices notices;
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
    notices = new ListingNotices(loop);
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

  ShardResponse handleRankRequest(ShardRequest request) {
    if (request.hasListingNotice()) {
      notices.addNotice(request.getListingNotice());
    }
    return createRankReport();
  }

  private ShardResponse createRankReport() {
    sampleAvailability();
    return ShardResponse.newBuilder()
        .setListingRank(
            routing.shouldRedirect(localNode.region()) ? INELIGIBLE_RANK : servingSinceMillis)
        .build();
  }

  /** The result fails if this broker cannot tell which one lists the groups. */
  CompletableFuture<List<Long>> selectShards(KafkaRequest client) {
    if (removesDuplicates(client)) {
      return CompletableFuture.completedFuture(gateway.listShards());
    }
    List<Integer> drainingIds =
        routing.listVisibleDrainingBrokers(client).stream()
            .filter(broker -> localNode.region().equals(broker.rack()))
            .map(Node::id)
            .toList();
    List<CompletableFuture<List<Candidate>>> peers =
        Stream.concat(
                routing.getAdvertisedBrokers(localNode.region()).stream().map(Node::id),
                drainingIds.stream())
            .distinct()
            .filter(nodeId -> nodeId != localNode.nodeId())
            .map(nodeId ->
                drainingIds.contains(nodeId) ? requestOptionalRank(nodeId) : requestRank(nodeId))
            .toList();
    boolean isDraining = drainingIds.contains(localNode.nodeId());
    return GroupGateway.concatenate(peers)
        .thenCompose(reports -> selectByRank(client, reports, isDraining));
  }

  private CompletableFuture<List<Candidate>> requestRank(int nodeId) {
    return router
        .callNode(nodeId, RANK_REQUEST)
        .thenApply(report -> List.of(new Candidate(nodeId, report)));
  }

  /** The result is empty if the broker has stopped, or runs a release before 0.2.1. */
  private CompletableFuture<List<Candidate>> requestOptionalRank(int nodeId) {
    return requestRank(nodeId)
        .handle((peers, error) -> error == null && haveRanks(peers) ? peers : List.of());
  }

  private static boolean haveRanks(List<Candidate> peers) {
    return peers.stream().allMatch(peer -> peer.report().hasListingRank());
  }

  /** Most versions of sarama and kafka-python name themselves only in their default client ids. */
  private static boolean removesDuplicates(KafkaRequest client) {
    String clientId = Objects.requireNonNullElse(client.getHeader().clientId(), "");
    return ClientSoftware.isJavaClient(client.getConnection())
        || clientId.equals("sarama")
        || clientId.startsWith("kafka-python-");
  }

  /**
   * If {@code isDraining}, Metadata lists this broker to the client although it may redirect. It
   * then answers a notified request with no groups, and fails any other.
   */
  private CompletableFuture<List<Long>> selectByRank(
      KafkaRequest client, List<Candidate> peers, boolean isDraining) {
    if (!isDraining || !haveRanks(peers)) {
      requireServing(client);
    }
    if (!haveRanks(peers)) {
      return CompletableFuture.completedFuture(selectGatewayShards(client));
    }
    List<Candidate> candidates = new ArrayList<>(peers);
    candidates.add(new Candidate(localNode.nodeId(), createRankReport()));
    Candidate first = Collections.min(candidates, createCandidateOrder(client));
    ListingNotice notice =
        ListingNotice.newBuilder()
            .setNodeId(first.nodeId())
            .setListingRank(first.report().getListingRank())
            .setClientDigest(computeClientDigest(client))
            .build();
    if (first.nodeId() != localNode.nodeId()) {
      return notices
          .takeNotice(notice)
          .thenApply(hasNotice -> hasNotice ? List.of() : selectAllShards(client));
    }
    List<Long> shards = selectAllShards(client);
    ShardRequest request = RANK_REQUEST.toBuilder().setListingNotice(notice).build();
    peers.forEach(peer -> router.sendToNode(peer.nodeId(), request, _ -> {}));
    return CompletableFuture.completedFuture(shards);
  }

  private List<Long> selectAllShards(KafkaRequest client) {
    requireServing(client);
    return gateway.listShards();
  }

  private void requireServing(KafkaRequest client) {
    if (gateway.shouldRedirect(client)) {
      throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
    }
  }

  /** KafkaJS asks one broker after another by node id, so only the lowest can notify in time. */
  private static Comparator<Candidate> createCandidateOrder(KafkaRequest client) {
    boolean mayBeSequential =
        client.getVersion() == KAFKAJS_VERSION
            && ClientSoftware.of(client.getConnection()).getLibrary() == Library.OTHER;
    return mayBeSequential
        ? Comparator.comparingInt(Candidate::nodeId)
        : Comparator.<Candidate>comparingLong(candidate -> candidate.report().getListingRank())
            .thenComparingInt(Candidate::nodeId);
  }

  /** Omits the address, which differs between the connections of a client behind two proxies. */
  private static ByteString computeClientDigest(KafkaRequest client) {
    ShardRequest request =
        GroupGateway.createRequest(client, 0, client.getBody().data(), client.getVersion())
            .clearClientAddress()
            .build();
    try {
      return ByteString.copyFrom(
          MessageDigest.getInstance("SHA-256").digest(request.toByteArray()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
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

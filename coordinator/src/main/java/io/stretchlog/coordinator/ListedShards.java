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
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;

/**
 * Selects the shards whose groups this broker lists. A client asks the brokers that it knows, which
 * can be any subset, and may concatenate the answers. So a broker lists all shards only once it has
 * notified the others and none may have listed them for that client. It lists none if the broker
 * that has served longest, which most clients know, has just notified it. Any other request fails.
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
    if (request.hasGatewayIncarnation() && notices.hasUnreportedListing(request)) {
      return ShardResponse.newBuilder().setHasUnreportedListing(true).build();
    }
    if (request.hasListingNotice()) {
      notices.addNotice(request.getListingNotice());
    }
    if (request.getNotifiedIncarnationsCount() > 0) {
      notices.recordListing(request);
    }
    return createRankReport();
  }

  private ShardResponse createRankReport() {
    sampleAvailability();
    return ShardResponse.newBuilder()
        .setListingRank(
            routing.shouldRedirect(localNode.region()) ? INELIGIBLE_RANK : servingSinceMillis)
        .setIncarnation(localNode.incarnation())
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
    List<Integer> peerIds =
        Stream.concat(
                routing.getAdvertisedBrokers(localNode.region()).stream().map(Node::id),
                drainingIds.stream())
            .distinct()
            .filter(nodeId -> nodeId != localNode.nodeId())
            .toList();
    Listing listing = new Listing(client, drainingIds);
    return listing.callPeers(peerIds, RANK_REQUEST).thenCompose(listing::selectByRank);
  }

  /** Most versions of sarama and kafka-python name themselves only in their default client ids. */
  private static boolean removesDuplicates(KafkaRequest client) {
    if (client.getHeader().apiKey() == ApiKeys.LIST_TRANSACTIONS) {
      return false;
    }
    String clientId = Objects.requireNonNullElse(client.getHeader().clientId(), "");
    return ClientSoftware.isJavaClient(client.getConnection())
        || clientId.equals("sarama")
        || clientId.startsWith("kafka-python-");
  }

  /** One ListGroups request of a client that may concatenate the answers. */
  private final class Listing {
    private final KafkaRequest client;
    private final ByteString clientDigest;

    /** The brokers that Metadata lists to this client although they may redirect or stop. */
    private final List<Integer> drainingIds;

    /** KafkaJS asks one broker after another by node id, so only the lowest can notify in time. */
    private final boolean mayBeSequential;

    Listing(KafkaRequest client, List<Integer> drainingIds) {
      this.client = client;
      this.drainingIds = drainingIds;
      clientDigest = computeClientDigest(client);
      mayBeSequential =
          client.getHeader().apiKey() == ApiKeys.LIST_GROUPS
              && client.getVersion() == KAFKAJS_VERSION
              && ClientSoftware.of(client.getConnection()).getLibrary() == Library.OTHER;
    }

    /** The result omits a draining broker that does not respond, and fails for any other. */
    CompletableFuture<List<Candidate>> callPeers(List<Integer> nodeIds, ShardRequest request) {
      List<CompletableFuture<List<Candidate>>> calls = new ArrayList<>();
      for (int nodeId : nodeIds) {
        var call =
            router
                .callNode(nodeId, request)
                .thenApply(report -> List.of(new Candidate(nodeId, report)));
        calls.add(drainingIds.contains(nodeId) ? call.exceptionally(_ -> List.of()) : call);
      }
      return GroupGateway.concatenate(calls);
    }

    CompletableFuture<List<Long>> selectByRank(List<Candidate> peers) {
      if (!drainingIds.contains(localNode.nodeId())) {
        failRequestIf(gateway.shouldRedirect(client));
      }
      Candidate self = new Candidate(localNode.nodeId(), createRankReport());
      Candidate first =
          Stream.concat(peers.stream(), Stream.of(self))
              .min(
                  Comparator.<Candidate>comparingLong(
                          candidate -> mayBeSequential ? 0 : candidate.report().getListingRank())
                      .thenComparingInt(Candidate::nodeId))
              .orElseThrow();
      if (first.equals(self)) {
        return claimListing(self, peers, !mayBeSequential);
      }
      return notices
          .takeNotice(createNotice(first))
          .thenCompose(hasNotice -> {
            if (hasNotice) {
              return CompletableFuture.completedFuture(List.of());
            }
            failRequestIf(notices.takeAnyNotice(clientDigest));
            return claimListing(self, peers, true);
          });
    }

    /**
     * Notifies {@code peers} before it checks its own notices, so that of two brokers that claim
     * one listing at least one fails.
     *
     * @param mayHaveWaited whether the request may have waited at its client for this broker's
     *     return, while a peer answered
     */
    private CompletableFuture<List<Long>> claimListing(
        Candidate self, List<Candidate> peers, boolean mayHaveWaited) {
      failRequestIf(gateway.shouldRedirect(client));
      ShardRequest request =
          RANK_REQUEST.toBuilder()
              .setListingNotice(createNotice(self))
              .setGatewayIncarnation(localNode.incarnation())
              .setIsSequentialListing(!mayHaveWaited)
              .addAllNotifiedIncarnations(
                  peers.stream().map(peer -> peer.report().getIncarnation()).toList())
              .build();
      notices.recordListing(request);
      return callPeers(peers.stream().map(Candidate::nodeId).toList(), request)
          .thenApply(responses -> {
            failRequestIf(
                notices.takeAnyNotice(clientDigest)
                    || responses.stream()
                        .anyMatch(peer -> peer.report().getHasUnreportedListing()));
            return gateway.listShards();
          });
    }

    private ListingNotice createNotice(Candidate sender) {
      return ListingNotice.newBuilder()
          .setNodeId(sender.nodeId())
          .setListingRank(sender.report().getListingRank())
          .setClientDigest(clientDigest)
          .build();
    }

    private static void failRequestIf(boolean isUnavailable) {
      if (isUnavailable) {
        throw Errors.COORDINATOR_NOT_AVAILABLE.exception();
      }
    }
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
}

package io.stretchlog.kafka.routing;

import io.stretchlog.kafka.api.ApiRegistry;
import io.stretchlog.kafka.api.ClientSoftware;
import io.stretchlog.kafka.api.Connection;
import io.stretchlog.kafka.api.KafkaRequest;
import io.stretchlog.kafka.api.RequestHandler;
import io.stretchlog.transport.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.message.DescribeLogDirsResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeClusterRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.jspecify.annotations.Nullable;

/**
 * Lists the brokers of other regions to Kafka's admin tools, at the address of a local broker,
 * which answers for them. An admin client that needs a broker id which Metadata omits only repeats
 * Metadata until its timeout. Confined to one event loop. See journal/admin-tools.md.
 */
public final class BrokerAliases {
  private static final String REASSIGNMENT_TOOL_CLIENT_ID = "reassign-partitions-tool";
  private static final String UNKNOWN_DIRECTORY =
      "(use the bootstrap address of this broker's region)";

  /** A waiting client polls every 100 ms, and an idle one every five minutes. */
  private static final long MAX_POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int MIN_POLL_COUNT = 4;

  /** Omits the address, which differs between the connections of a client behind two proxies. */
  private record Client(KafkaPrincipal principal, String clientId) {
    Client(KafkaRequest request) {
      this(request.getPrincipal(), request.getHeader().clientId());
    }
  }

  /** The connected admin clients that have received aliases. One per broker; thread-safe. */
  public static final class Recipients {
    private final Map<Client, Integer> connectionCountsByClient = new ConcurrentHashMap<>();
  }

  private final class State implements Connection.Attachment {
    int pollCount;
    long lastPollNanos;
    @Nullable Client clientWithAliases;

    /** The connection was opened while its client had aliases. No request names the broker id. */
    boolean mayAddressAlias;

    void recordAliases(Client client) {
      if (clientWithAliases == null) {
        clientWithAliases = client;
        connectionCountsByClient.merge(client, 1, Integer::sum);
      }
    }

    @Override
    public void onClose() {
      if (clientWithAliases != null) {
        connectionCountsByClient.computeIfPresent(
            clientWithAliases, (_, count) -> count == 1 ? null : count - 1);
      }
    }
  }

  private final EventLoop loop;
  private final ClusterView view;

  private final Map<Client, Integer> connectionCountsByClient;

  public BrokerAliases(EventLoop loop, ClusterView view, Recipients recipients) {
    this.connectionCountsByClient = recipients.connectionCountsByClient;
    this.loop = loop;
    this.view = view;
  }

  /**
   * That tool sees all brokers, and each partition's preferred Raft leader as its first replica.
   */
  public static boolean isReassignmentTool(KafkaRequest request) {
    return REASSIGNMENT_TOOL_CLIENT_ID.equals(request.getHeader().clientId());
  }

  private static boolean waitsForBrokerIds(KafkaRequest request) {
    return ClientSoftware.isJavaClient(request.getConnection()) && !isReassignmentTool(request);
  }

  /** Returns the brokers for the response to a Metadata or DescribeCluster request. */
  List<Node> listBrokers(KafkaRequest request) {
    List<Node> gateways = view.getAdvertisedBrokers(request.getClientRegion());
    if (request.getBody() instanceof DescribeClusterRequest && waitsForBrokerIds(request)) {
      // It connects only to the addresses in Metadata, so these need no alias.
      Stream<Node> servingBrokers =
          view.getImage().getBrokers().stream()
              .map(broker -> broker.region())
              .distinct()
              .flatMap(region -> view.getAdvertisedBrokers(region).stream());
      return Stream.concat(gateways.stream(), servingBrokers).distinct().toList();
    }
    if (!isReassignmentTool(request)) {
      if (!recordPoll(request) || !gateways.contains(view.getSelf())) {
        return gateways;
      }
      getState(request).recordAliases(new Client(request));
    }
    Node proxy = view.getAdminBroker(request.getClientRegion());
    List<Node> brokers = new ArrayList<>(gateways);
    for (var broker : view.getImage().getBrokers()) {
      if (gateways.stream().noneMatch(gateway -> gateway.rack().equals(broker.region()))) {
        brokers.add(new Node(broker.nodeId(), proxy.host(), proxy.port(), broker.region()));
      }
    }
    return brokers;
  }

  /** Returns whether the request comes from an admin client that waits for a broker id. */
  private boolean recordPoll(KafkaRequest request) {
    if (!waitsForBrokerIds(request)
        || !(request.getBody() instanceof MetadataRequest body)
        || body.isAllTopics()
        || !body.data().topics().isEmpty()) {
      return false;
    }
    State state = getState(request);
    long nowNanos = loop.nanoTime();
    state.pollCount =
        nowNanos - state.lastPollNanos > MAX_POLL_INTERVAL_NANOS ? 1 : state.pollCount + 1;
    state.lastPollNanos = nowNanos;
    return state.pollCount >= MIN_POLL_COUNT;
  }

  /** Call it after ApiVersions and DescribeLogDirs have been registered. */
  public void decorateHandlers(ApiRegistry registry) {
    registry.decorateHandler(
        ApiKeys.API_VERSIONS, handler -> request -> handleApiVersions(request, handler));
    registry.decorateHandler(
        ApiKeys.DESCRIBE_LOG_DIRS, handler -> request -> handleDescribeLogDirs(request, handler));
  }

  private State getState(KafkaRequest request) {
    return request.getConnection().getAttachment(State.class, State::new);
  }

  private void handleApiVersions(KafkaRequest request, RequestHandler handler) {
    Client client = new Client(request);
    if (connectionCountsByClient.containsKey(client)) {
      getState(request).mayAddressAlias = true;
      getState(request).recordAliases(client);
    }
    handler.handle(request);
  }

  private void handleDescribeLogDirs(KafkaRequest request, RequestHandler handler) {
    if (isReassignmentTool(request)) {
      // It would write the directories into its plans, and then request moves between directories.
      request.respond(new DescribeLogDirsResponseData());
    } else if (getState(request).mayAddressAlias) {
      // After an error of the whole response, kafka-log-dirs would print no broker at all.
      var directory =
          new DescribeLogDirsResponseData.DescribeLogDirsResult()
              .setLogDir(UNKNOWN_DIRECTORY)
              .setErrorCode(Errors.BROKER_NOT_AVAILABLE.code());
      request.respond(new DescribeLogDirsResponseData().setResults(List.of(directory)));
    } else {
      handler.handle(request);
    }
  }
}

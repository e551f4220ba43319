package io.stretchlog.simulator.clients;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.stretchlog.simulator.SimulatedCluster;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.SimulatedNetwork;
import io.stretchlog.transport.SimulatedScheduler;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.BootstrapConfiguration;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.MetadataRecoveryStrategy;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.network.Send;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.AppInfoParser;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * The Java client's own {@link NetworkClient} and {@link Metadata} on simulated time and sockets:
 * its connections, pipelining, timeouts, throttling, metadata refresh and rebootstrap. Backoffs are
 * constant, because their jitter cannot be seeded.
 */
public final class SimulatedClient {
  /** The library that the client names, and whose defaults it has. */
  public enum Library {
    JAVA(5, 30_000),
    /**
     * As of release 2.10: it never rebootstraps, and disconnects from brokers that are not listed.
     */
    LIBRDKAFKA(1_000_000, 60_000);

    private final int maxInFlightCount;
    public final int requestTimeoutMillis;

    Library(int maxInFlightCount, int requestTimeoutMillis) {
      this.maxInFlightCount = maxInFlightCount;
      this.requestTimeoutMillis = requestTimeoutMillis;
    }
  }

  public static final long RETRY_BACKOFF_MILLIS = 100;

  private static final long METADATA_MAX_AGE_MILLIS = 300_000;
  private static final long METADATA_REPEAT_MILLIS = 300;
  private static final long CONNECT_TIMEOUT_MILLIS = 10_000;
  private static final long POLL_INTERVAL_MILLIS = 20;

  private record SimulatedTime(SimulatedScheduler scheduler) implements Time {
    @Override
    public long milliseconds() {
      return scheduler.getWallClockMillis();
    }

    @Override
    public long nanoseconds() {
      return scheduler.getNowNanos();
    }

    @Override
    public void sleep(long millis) {
      scheduler.runForMillis(millis);
    }
  }

  /** The library shuffles the brokers with an unseeded generator. */
  private static final class SortedMetadata extends Metadata {
    private Cluster sortedCluster;

    SortedMetadata() {
      super(
          RETRY_BACKOFF_MILLIS,
          RETRY_BACKOFF_MILLIS,
          METADATA_MAX_AGE_MILLIS,
          new LogContext(),
          new ClusterResourceListeners());
    }

    @Override
    public Cluster fetch() {
      if (super.fetch() != sortedCluster) {
        sortedCluster = super.fetch();
        setField(
            sortedCluster,
            "nodes",
            sortedCluster.nodes().stream().sorted(Comparator.comparingInt(Node::id)).toList());
      }
      return sortedCluster;
    }
  }

  public final Library library;
  public final String region;
  public final int requestTimeoutMillis;

  private final SimulatedScheduler scheduler;
  private final Metadata metadata = new SortedMetadata();
  private final SimulatedSelector selector;
  private final NetworkClient network;
  private final ArrayDeque<Runnable> completions = new ArrayDeque<>();
  private Runnable requestSender;
  private List<Node> listedBrokers = List.of();
  private boolean isPollScheduled;
  private long metadataRequestMillis;
  private String softwareVersion = AppInfoParser.getVersion();

  /** {@code clientIndex}, from 1 to 255, makes the address and the client id unique. */
  public SimulatedClient(
      SimulatedCluster cluster,
      Library library,
      String region,
      int clientIndex,
      int requestTimeoutMillis) {
    this.library = library;
    this.region = region;
    this.requestTimeoutMillis = requestTimeoutMillis;
    scheduler = cluster.scheduler;
    metadata.bootstrap(
        cluster.listNodeIds(region).stream()
            .filter(nodeId -> !SimulatedCluster.CONTROLLER_IDS.contains(nodeId))
            .map(nodeId -> SimulatedNetwork.getAddress(nodeId, region).host())
            .map(host -> InetSocketAddress.createUnresolved(host, SimulatedCluster.CLIENT_PORT))
            .toList());
    PeerAddress address = new PeerAddress(5000 + clientIndex, region, "127.0.1." + clientIndex, 1);
    long connectTimeoutMillis = Math.min(requestTimeoutMillis, CONNECT_TIMEOUT_MILLIS);
    selector = new SimulatedSelector(cluster, address, this::encodeRequest, this::wakeUp);
    network =
        new NetworkClient(
            null,
            metadata,
            selector,
            "client-" + clientIndex,
            library.maxInFlightCount,
            RETRY_BACKOFF_MILLIS,
            RETRY_BACKOFF_MILLIS,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            Selectable.USE_DEFAULT_BUFFER_SIZE,
            requestTimeoutMillis,
            connectTimeoutMillis,
            connectTimeoutMillis,
            new SimulatedTime(scheduler),
            true,
            new ApiVersions(),
            null,
            new LogContext(),
            host -> new InetAddress[] {InetAddress.ofLiteral("127.0.0." + host.split("-", -1)[1])},
            null,
            METADATA_MAX_AGE_MILLIS,
            MetadataRecoveryStrategy.REBOOTSTRAP,
            BootstrapConfiguration.DISABLED,
            library == Library.JAVA);
    setField(network, "randOffset", new Random(scheduler.getRandom().nextLong()));
  }

  /** Calls {@code sender} whenever a request may have become possible. */
  public void start(Runnable sender) {
    requestSender = sender;
    pollPeriodically();
  }

  public void close() {
    network.close();
  }

  public void wakeUp() {
    if (!isPollScheduled) {
      isPollScheduled = true;
      scheduler.scheduleMillis(0, this::poll);
    }
  }

  /** Returns the leader in the current metadata; or null, and then requests a refresh. */
  public Node findLeader(TopicPartition partition) {
    Node leader = metadata.fetch().leaderFor(partition);
    if (leader == null) {
      requestMetadataUpdate();
    }
    return leader;
  }

  /** Returns the broker that the library would ask for metadata, or null. */
  public Node findLeastLoadedBroker() {
    return network.leastLoadedNode(scheduler.getWallClockMillis()).node();
  }

  public Uuid getTopicId(String topic) {
    return metadata.topicIds().get(topic);
  }

  public void requestMetadataUpdate() {
    long nowMillis = scheduler.getWallClockMillis();
    if (!metadata.updateRequested()) {
      metadataRequestMillis = nowMillis;
    } else if (library == Library.LIBRDKAFKA
        && nowMillis - metadataRequestMillis >= METADATA_REPEAT_MILLIS) {
      repeatMetadataRequest(nowMillis);
    }
    metadata.requestUpdate(false);
  }

  /** Unlike the Java client, librdkafka does not wait for a Metadata request that is stuck. */
  private void repeatMetadataRequest(long nowMillis) {
    List<Node> brokers =
        metadata.fetch().nodes().stream().filter(node -> network.isReady(node, nowMillis)).toList();
    if (brokers.isEmpty()) {
      return;
    }
    // It may choose the stuck broker again.
    Node broker = brokers.get(scheduler.getRandom().nextInt(brokers.size()));
    metadataRequestMillis = nowMillis;
    var request = metadata.newMetadataRequestAndVersion(nowMillis);
    send(
        broker,
        request.requestBuilder,
        response -> {
          if (response.responseBody() instanceof MetadataResponse body
              && !body.brokers().isEmpty()) {
            metadata.update(
                request.requestVersion,
                body,
                request.isPartialUpdate,
                scheduler.getWallClockMillis());
          }
        });
  }

  /** Returns whether {@code broker} can take a request now, and connects to it if needed. */
  public boolean prepareToSend(Node broker) {
    return network.ready(broker, scheduler.getWallClockMillis());
  }

  public void disconnect(Node broker) {
    network.disconnect(broker.idString());
  }

  /** The network holds what is sent to {@code broker} from now on. Disconnect from it next. */
  public void stallConnection(Node broker) {
    selector.stallSocket(broker.idString());
  }

  /** Delivers the requests of the stalled connections, as a late retransmission does. */
  public void releaseStalledConnections() {
    selector.releaseStalledSockets();
  }

  /** Sets the version that librdkafka reports. It must be as long as that of the Java client. */
  public void setSoftwareVersion(String version) {
    softwareVersion = version;
  }

  /** Sends no ApiVersions request, like KafkaJS after its first connection. */
  public void disableHandshake() {
    setField(network, "discoverBrokerVersions", false);
  }

  public boolean hasConnectionFailed(Node broker) {
    return network.connectionFailed(broker)
        && network.connectionDelay(broker, scheduler.getWallClockMillis()) > 0;
  }

  /** {@code handler} gets a response without a body after a timeout or a disconnection. */
  public void send(
      Node broker, AbstractRequest.Builder<?> request, Consumer<ClientResponse> handler) {
    long nowMillis = scheduler.getWallClockMillis();
    // The library would swallow an exception of the handler.
    network.send(
        network.newClientRequest(
            broker.idString(),
            request,
            nowMillis,
            true,
            requestTimeoutMillis,
            response -> completions.add(() -> handler.accept(response))),
        nowMillis);
  }

  private void pollPeriodically() {
    if (network.active()) {
      scheduler.scheduleMillis(POLL_INTERVAL_MILLIS, this::pollPeriodically);
      poll();
    }
  }

  private void poll() {
    isPollScheduled = false;
    if (!network.active()) {
      return;
    }
    network.poll(0, scheduler.getWallClockMillis());
    List<Node> brokers = metadata.fetch().nodes();
    if (library == Library.LIBRDKAFKA && !brokers.equals(listedBrokers)) {
      listedBrokers.stream()
          .filter(broker -> !brokers.contains(broker) && selector.isChannelReady(broker.idString()))
          .forEach(broker -> network.disconnect(broker.idString()));
      listedBrokers = brokers;
    }
    while (!completions.isEmpty()) {
      completions.remove().run();
    }
    requestSender.run();
  }

  private byte[] encodeRequest(Send send) {
    byte[] bytes = SendBuffer.toByteArray(send);
    // The software name in ApiVersions is a constant of the library. Both names have one length.
    return library == Library.JAVA
        ? bytes
        : new String(bytes, ISO_8859_1)
            .replace("apache-kafka-java", "confluent-kafka-c")
            .replace(AppInfoParser.getVersion(), softwareVersion)
            .getBytes(ISO_8859_1);
  }

  private static void setField(Object target, String name, Object value) {
    try {
      Field field = target.getClass().getDeclaredField(name);
      field.setAccessible(true);
      field.set(target, value);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot set " + name + " of " + target.getClass(), e);
    }
  }
}

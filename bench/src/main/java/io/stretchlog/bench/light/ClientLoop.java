package io.stretchlog.bench.light;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Runs many light clients on one thread. It wakes at most once per millisecond, whereas a stock
 * client wakes two threads for each message.
 */
public final class ClientLoop implements Runnable {
  static final int MAX_IN_FLIGHT_REQUESTS = 5;
  static final int REQUEST_TIMEOUT_MILLIS = 30_000;
  static final long RETRY_BACKOFF_MILLIS = 100;

  private static final long TICK_NANOS = 1_000_000;

  private final NetworkClient network;
  private final List<Node> bootstrapNodes;
  private final List<Runnable> clients = new ArrayList<>();

  /** They run outside the network client, which would swallow their exceptions. */
  private final List<Runnable> completions = new ArrayList<>();

  private int nextConnectionId;
  private int nextBootstrapIndex;
  private long nowMillis;
  private volatile boolean isStopping;

  /** {@code settings} are those of a Java client, such as its bootstrap servers and TLS. */
  public ClientLoop(Map<String, Object> settings) {
    Map<String, Object> values = new HashMap<>(settings);
    values.put("metadata.recovery.strategy", "none");
    AdminClientConfig config = new AdminClientConfig(values);
    List<String> addresses = config.getList("bootstrap.servers");
    bootstrapNodes =
        addresses.stream()
            .map(address -> new Node(-1, Utils.getHost(address), Utils.getPort(address)))
            .toList();
    network =
        ClientUtils.createNetworkClient(
            config,
            addresses,
            "light",
            new Metrics(),
            "light",
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            MAX_IN_FLIGHT_REQUESTS,
            REQUEST_TIMEOUT_MILLIS,
            null,
            new ManualMetadataUpdater(bootstrapNodes),
            new DefaultHostResolver(),
            null,
            null);
  }

  /** Runs {@code client} in every tick. Call this before the loop starts. */
  public void addClient(Runnable client) {
    clients.add(client);
  }

  /** Any thread may call this. */
  public void requestStop() {
    isStopping = true;
  }

  @Override
  public void run() {
    try (network) {
      while (!isStopping) {
        long nextTickNanos = System.nanoTime() + TICK_NANOS;
        nowMillis = System.currentTimeMillis();
        clients.forEach(Runnable::run);
        network.poll(0, nowMillis);
        completions.forEach(Runnable::run);
        completions.clear();
        LockSupport.parkNanos(nextTickNanos - System.nanoTime());
      }
    }
  }

  /** Returns the time at which the tick started. */
  long getTimeMillis() {
    return nowMillis;
  }

  List<Node> getBootstrapNodes() {
    return bootstrapNodes;
  }

  /** Spreads the clients' Metadata requests over the brokers, as Java clients do by chance. */
  int allocateBootstrapIndex() {
    return nextBootstrapIndex++;
  }

  /** The network client has one connection per node id, so each gets an id of its own. */
  Node createConnection(Node broker) {
    return new Node(nextConnectionId++, broker.host(), broker.port());
  }

  /** Connects if necessary, and returns whether {@link #sendRequest} may be called. */
  boolean isReady(Node connection) {
    return network.ready(connection, nowMillis);
  }

  boolean hasFailed(Node connection) {
    return network.connectionFailed(connection);
  }

  void sendRequest(
      Node connection,
      AbstractRequest.Builder<?> request,
      Consumer<AbstractResponse> onResponse,
      Runnable onDisconnect) {
    network.send(
        network.newClientRequest(
            connection.idString(),
            request,
            nowMillis,
            true,
            REQUEST_TIMEOUT_MILLIS,
            response ->
                completions.add(
                    response.hasResponse()
                        ? () -> onResponse.accept(response.responseBody())
                        : onDisconnect)),
        nowMillis);
  }
}

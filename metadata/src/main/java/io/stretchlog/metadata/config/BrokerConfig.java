package io.stretchlog.metadata.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One broker.
 *
 * @param clientHost the host advertised to Kafka clients, if it differs from {@code host}
 * @param pinnedClientPort the load balancer's port at {@code clientHost} that does not close the
 *     connections to this broker before the lease of its pins has expired
 * @param httpPort the port for metrics and health checks; absent means no HTTP listener
 * @param proxyListener the Kafka port for load balancers that send the PROXY protocol
 */
public record BrokerConfig(
    int id,
    String host,
    @Nullable String listenAddress,
    @Nullable String clientHost,
    int peerPort,
    int clientPort,
    @Nullable Integer pinnedClientPort,
    @Nullable Integer httpPort,
    @Nullable ProxyListenerConfig proxyListener,
    Path dataDirectory)
    implements NodeConfig {
  public BrokerConfig {
    Checks.checkNodeId(id);
    Checks.checkHost("host", host);
    Checks.checkHost("listen_address", listenAddress);
    Checks.checkHost("client_host", clientHost);
    Checks.checkPort("peer_port", peerPort);
    Checks.checkPort("client_port", clientPort);
    Checks.checkPort("pinned_client_port", pinnedClientPort);
    Checks.checkPort("http_port", httpPort);
    if (pinnedClientPort != null
        && (clientHost == null || clientHost.equals(host) || pinnedClientPort == clientPort)) {
      throw new ConfigException(
          "pinned_client_port needs a load balancer's address as client_host, and must differ from"
              + " client_port");
    }
  }

  /** Returns the address advertised to Kafka clients. */
  public HostPort getClientAddress() {
    return new HostPort(Objects.requireNonNullElse(clientHost, host), clientPort);
  }

  @Override
  public List<Integer> getPorts() {
    return Stream.of(
            peerPort, clientPort, httpPort, proxyListener == null ? null : proxyListener.port())
        .filter(Objects::nonNull)
        .toList();
  }

  public BrokerConfig withLoadBalancer(
      @Nullable String clientHost,
      @Nullable Integer pinnedClientPort,
      @Nullable ProxyListenerConfig proxyListener) {
    return new BrokerConfig(
        id,
        host,
        listenAddress,
        clientHost,
        peerPort,
        clientPort,
        pinnedClientPort,
        httpPort,
        proxyListener,
        dataDirectory);
  }

  public BrokerConfig withPorts(int peerPort, int clientPort, @Nullable Integer httpPort) {
    return new BrokerConfig(
        id,
        host,
        listenAddress,
        clientHost,
        peerPort,
        clientPort,
        pinnedClientPort,
        httpPort,
        proxyListener,
        dataDirectory);
  }
}

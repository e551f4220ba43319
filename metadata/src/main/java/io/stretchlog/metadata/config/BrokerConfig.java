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
    Checks.checkPort("http_port", httpPort);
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
      @Nullable String clientHost, @Nullable ProxyListenerConfig proxyListener) {
    return new BrokerConfig(
        id,
        host,
        listenAddress,
        clientHost,
        peerPort,
        clientPort,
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
        httpPort,
        proxyListener,
        dataDirectory);
  }
}

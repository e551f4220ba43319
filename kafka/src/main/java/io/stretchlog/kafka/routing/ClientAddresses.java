package io.stretchlog.kafka.routing;

import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.HostPort;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.Node;

/**
 * The client addresses that are configured or that a broker has reported, which outlast its
 * session. Any other address in the metadata may belong to the cluster of which this one is a
 * restored copy. Confined to one loop.
 */
public final class ClientAddresses {
  static final int NO_PORT = 0;

  /** Unlike {@link HostPort}, it accepts any value that a peer reports. */
  private record Address(String host, int port) {}

  private final Map<Address, Integer> pinnedPortsByAddress = new HashMap<>();

  public ClientAddresses(List<BrokerConfig> brokers) {
    for (BrokerConfig broker : brokers) {
      HostPort address = broker.getClientAddress();
      pinnedPortsByAddress.put(
          new Address(address.host(), address.port()),
          Objects.requireNonNullElse(broker.pinnedClientPort(), NO_PORT));
    }
  }

  ClientAddresses(ClientAddresses original) {
    pinnedPortsByAddress.putAll(original.pinnedPortsByAddress);
  }

  void recordReport(BrokerReport report) {
    pinnedPortsByAddress.put(
        new Address(report.getClientHost(), report.getClientPort()), report.getPinnedClientPort());
  }

  boolean isTrusted(Node broker) {
    return pinnedPortsByAddress.containsKey(new Address(broker.host(), broker.port()));
  }

  /** Returns the {@code pinned_client_port} at the address of {@code broker}, or NO_PORT. */
  int getPinnedPort(Node broker) {
    return pinnedPortsByAddress.getOrDefault(new Address(broker.host(), broker.port()), NO_PORT);
  }
}

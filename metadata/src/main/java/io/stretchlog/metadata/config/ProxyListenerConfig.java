package io.stretchlog.metadata.config;

import java.net.InetAddress;
import java.util.List;

/**
 * A broker's second Kafka port, on which each connection starts with a PROXY protocol header.
 *
 * @param sourceCidrs the addresses of the proxies, which are trusted to name a client's address
 */
public record ProxyListenerConfig(int port, List<Cidr> sourceCidrs) {
  /** The PROXY header's unique id on a connection that a client has opened for another broker. */
  public static final String FALLBACK_UNIQUE_ID = "stretchlog-fallback";

  /** Replaces {@link #FALLBACK_UNIQUE_ID} on a connection to a {@code pinned_client_port}. */
  public static final String PINNED_FALLBACK_UNIQUE_ID = "stretchlog-pinned-fallback";

  public ProxyListenerConfig {
    Checks.checkPort("port", port);
    sourceCidrs = Checks.copyOrEmpty(sourceCidrs);
    if (sourceCidrs.isEmpty()) {
      throw new ConfigException("source_cidrs must list the addresses of the proxies");
    }
  }

  public boolean isProxy(InetAddress address) {
    return sourceCidrs.stream().anyMatch(cidr -> cidr.contains(address));
  }
}

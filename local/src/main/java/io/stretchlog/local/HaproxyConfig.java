package io.stretchlog.local;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Formats an HAProxy configuration with two listeners per broker. The first serves bootstrap, and
 * closes the connections to a silent broker early. Metadata names the second, which waits for as
 * long as that broker's pins last. Both then pass new connections to another broker of the region.
 * See docs/load-balancer.md.
 */
public final class HaproxyConfig {
  private static final int MAX_BACKUP_COUNT = 2;
  private static final String PINNED_SUFFIX = "-pinned";

  /** Three checks time out in 1.3 s. */
  private static final String EARLY_CLOSE_OPTIONS = "fastinter 50ms fall 3";

  /**
   * 31 checks fail in 0.3 s if they are refused, and in 9.6 to 9.9 s if they time out. By then a
   * resumed broker no longer executes the queued writes of its pinned producers.
   */
  private static final String LATE_CLOSE_OPTIONS = "fastinter 10ms fall 31";

  private static final String DEFAULTS =
      """
      defaults
        mode tcp
        timeout connect 400ms
        # Longer than the brokers' own idle timeout.
        timeout client 1h
        timeout server 1h
        option redispatch 1
        retries 5
        option httpchk
        unique-id-format %s
      """
          .formatted(ProxyListenerConfig.FALLBACK_UNIQUE_ID);

  private static final String RESOLVERS =
      """

      resolvers system
        parse-resolv-conf
        hold valid 1s
      """;

  /**
   * Clients reach the Kafka listener {@code broker} at {@code listener}.
   *
   * @param pinnedListener the address that Metadata names; null only in a local cluster of 0.3.0
   * @param usesProxyProtocol whether {@code broker} is a {@code proxy_listener}
   */
  public record Route(
      HostPort listener,
      @Nullable HostPort pinnedListener,
      HostPort broker,
      int httpPort,
      boolean usesProxyProtocol) {
    /** Returns the route from a broker's {@code client_host} to its {@code host}. */
    public static Route of(BrokerConfig config) {
      HostPort broker = new HostPort(config.host(), config.clientPort());
      Integer httpPort = config.httpPort();
      if (httpPort == null || broker.equals(config.getClientAddress())) {
        throw new ConfigException(
            "broker "
                + config.id()
                + " needs an http_port, and the load balancer's address as its client_host");
      }
      ProxyListenerConfig proxyListener = config.proxyListener();
      HostPort listener = config.getClientAddress();
      Integer pinnedPort = config.pinnedClientPort();
      return new Route(
          listener,
          pinnedPort == null ? null : new HostPort(listener.host(), pinnedPort),
          proxyListener == null ? broker : new HostPort(config.host(), proxyListener.port()),
          httpPort,
          proxyListener != null);
    }

    private Stream<HostPort> streamListeners() {
      return Stream.concat(Stream.of(listener), Stream.ofNullable(pinnedListener));
    }

    private String formatServer() {
      return broker + (usesProxyProtocol ? " send-proxy-v2" : "");
    }

    private String formatBackupServer(boolean isMarked) {
      return broker + (isMarked ? " send-proxy-v2 proxy-v2-options unique-id" : "");
    }
  }

  private HaproxyConfig() {}

  /**
   * Returns the text of the configuration file.
   *
   * @param regions the routes of each region
   * @param followsDns whether brokers' names are resolved continuously, instead of once
   */
  public static String format(List<List<Route>> regions, boolean followsDns) {
    StringBuilder text = new StringBuilder(DEFAULTS + (followsDns ? RESOLVERS : ""));
    for (List<Route> routes : regions) {
      List<HostPort> listeners = routes.stream().flatMap(Route::streamListeners).toList();
      if (routes.isEmpty() || Set.copyOf(listeners).size() < listeners.size()) {
        throw new ConfigException(
            "a load balancer needs at least one broker, and its own address and port for each, but"
                + " got "
                + listeners);
      }
      // A backup ends a connection with the fallback mark itself, once its writes are answered.
      String failbackOption =
          routes.stream().allMatch(Route::usesProxyProtocol)
              ? ""
              : " on-marked-up shutdown-backup-sessions";
      for (int index = 0; index < routes.size(); index++) {
        Route route = routes.get(index);
        text.append(
            formatListener(
                formatName(route),
                route.listener(),
                route,
                followsDns,
                EARLY_CLOSE_OPTIONS + failbackOption));
        text.append(formatBackups(routes, index, false));
        HostPort pinnedListener = route.pinnedListener();
        if (pinnedListener != null) {
          text.append(
              formatListener(
                  formatName(route) + PINNED_SUFFIX,
                  pinnedListener,
                  route,
                  followsDns,
                  LATE_CLOSE_OPTIONS));
          text.append("  unique-id-format " + ProxyListenerConfig.PINNED_FALLBACK_UNIQUE_ID + "\n");
          text.append(formatBackups(routes, index, true));
        }
      }
    }
    return text.toString();
  }

  /**
   * Without backups HAProxy would accept a connection and close it, after which some libraries do
   * not refresh their metadata. The {@code client_port} of a broker before 0.3.1 refuses the
   * fallback mark, but Metadata names no pinned listener until all are upgraded.
   */
  private static String formatBackups(List<Route> routes, int index, boolean isPinned) {
    StringBuilder text = new StringBuilder();
    for (int step = 1; step <= Math.min(MAX_BACKUP_COUNT, routes.size() - 1); step++) {
      Route backup = routes.get((index + step) % routes.size());
      text.append(
          "  server backup-%d %s backup track %s/broker\n"
              .formatted(
                  step,
                  backup.formatBackupServer(isPinned || backup.usesProxyProtocol()),
                  formatName(backup) + (isPinned ? PINNED_SUFFIX : "")));
    }
    return text.toString();
  }

  /** The check is not /readyz, because a draining broker must keep its connections. */
  private static String formatListener(
      String name, HostPort listener, Route route, boolean followsDns, String checkOptions) {
    return """

    listen %s
      bind %s
      http-check connect port %d
      http-check send meth GET uri /healthz
      http-check expect status 200
      http-check connect port %d
      default-server%s on-marked-down shutdown-sessions
      server broker %s check inter 300ms %s
    """
        .formatted(
            name,
            listener,
            route.httpPort(),
            route.broker().port(),
            followsDns ? " init-addr none resolvers system" : "",
            route.formatServer(),
            checkOptions);
  }

  private static String formatName(Route route) {
    return route.broker().toString().replaceAll("[^\\w.:-]", "");
  }
}

package io.stretchlog.local;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import java.util.List;

/**
 * Formats an HAProxy configuration with one listener per broker. It closes the connections to a
 * silent broker, and no connection on which a producer without idempotence may still get a
 * response. See docs/load-balancer.md.
 */
public final class HaproxyConfig {
  private static final int MAX_BACKUP_COUNT = 2;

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
   * @param usesProxyProtocol whether {@code broker} is a {@code proxy_listener}
   */
  public record Route(HostPort listener, HostPort broker, int httpPort, boolean usesProxyProtocol) {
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
      return proxyListener == null
          ? new Route(config.getClientAddress(), broker, httpPort, false)
          : new Route(
              config.getClientAddress(),
              new HostPort(config.host(), proxyListener.port()),
              httpPort,
              true);
    }

    private String formatServer() {
      return broker + (usesProxyProtocol ? " send-proxy-v2" : "");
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
      if (routes.isEmpty()
          || routes.stream().map(Route::listener).distinct().count() < routes.size()) {
        throw new ConfigException(
            "a load balancer needs at least one broker, and its own address and port for each, but"
                + " got "
                + routes.stream().map(Route::listener).toList());
      }
      for (int index = 0; index < routes.size(); index++) {
        text.append(formatListener(routes.get(index), followsDns));
        for (int step = 1; step <= Math.min(MAX_BACKUP_COUNT, routes.size() - 1); step++) {
          text.append(formatBackup(step, routes.get((index + step) % routes.size())));
        }
      }
    }
    return text.toString();
  }

  /**
   * Returns the section of a listener that accepts connections for any of {@code routes}. Its
   * address is no broker's, so clients do not write to it.
   */
  public static String formatBootstrapListener(
      HostPort listener, List<Route> routes, boolean followsDns) {
    if (routes.stream().map(Route::listener).anyMatch(listener::equals)) {
      throw new ConfigException("the bootstrap listener " + listener + " is a broker's address");
    }
    StringBuilder text = new StringBuilder("\nlisten bootstrap\n  bind " + listener + "\n");
    text.append(formatServerDefaults(followsDns));
    for (Route route : routes) {
      text.append(
          "  server %1$s %2$s track %1$s/broker\n"
              .formatted(formatName(route), route.formatServer()));
    }
    return text.toString();
  }

  /**
   * The check is not /readyz, because a draining broker must keep its connections. 33 checks fail
   * in 0.3 s if they are refused, and in 10.2 to 10.5 s if they time out. That is after the lease
   * of the broker's pins, so a client's next Metadata response no longer names it.
   */
  private static String formatListener(Route route, boolean followsDns) {
    return """

    listen %s
      bind %s
      http-check connect port %d
      http-check send meth GET uri /healthz
      http-check expect status 200
      http-check connect port %d
    %s  server broker %s check inter 300ms fastinter 10ms fall 33 on-marked-up shutdown-backup-sessions
    """
        .formatted(
            formatName(route),
            route.listener(),
            route.httpPort(),
            route.broker().port(),
            formatServerDefaults(followsDns),
            route.formatServer());
  }

  private static String formatServerDefaults(boolean followsDns) {
    return "  default-server%s on-marked-down shutdown-sessions\n"
        .formatted(followsDns ? " init-addr none resolvers system" : "");
  }

  /**
   * HAProxy closes a backup's connections when the addressed broker returns, so the backup must
   * start no write without idempotence on them. Only the PROXY protocol can identify them to it.
   */
  private static String formatBackup(int step, Route backup) {
    return backup.usesProxyProtocol()
        ? "  server backup-%d %s proxy-v2-options unique-id backup track %s/broker\n"
            .formatted(step, backup.formatServer(), formatName(backup))
        : "";
  }

  private static String formatName(Route route) {
    return route.broker().toString().replaceAll("[^\\w.:-]", "");
  }
}

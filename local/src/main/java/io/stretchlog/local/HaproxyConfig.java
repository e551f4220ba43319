package io.stretchlog.local;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import java.util.List;

/**
 * Formats an HAProxy configuration with one listener per broker. It closes the connections to a
 * silent broker, and passes new ones to another broker of the region. See docs/load-balancer.md.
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

    private String formatBackupServer() {
      return formatServer() + (usesProxyProtocol ? " proxy-v2-options unique-id" : "");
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
      // A backup ends a connection with the fallback mark itself, once its writes are answered.
      String failbackOption =
          routes.stream().allMatch(Route::usesProxyProtocol)
              ? ""
              : " on-marked-up shutdown-backup-sessions";
      for (int index = 0; index < routes.size(); index++) {
        text.append(formatListener(routes.get(index), followsDns, failbackOption));
        for (int step = 1; step <= Math.min(MAX_BACKUP_COUNT, routes.size() - 1); step++) {
          Route backup = routes.get((index + step) % routes.size());
          text.append(
              "  server backup-%d %s backup track %s/broker\n"
                  .formatted(step, backup.formatBackupServer(), formatName(backup)));
        }
      }
    }
    return text.toString();
  }

  /** The check is not /readyz, because a draining broker must keep its connections. */
  private static String formatListener(Route route, boolean followsDns, String failbackOption) {
    return """

    listen %s
      bind %s
      http-check connect port %d
      http-check send meth GET uri /healthz
      http-check expect status 200
      http-check connect port %d
      default-server%s on-marked-down shutdown-sessions
      server broker %s check inter 300ms fastinter 50ms fall 3%s
    """
        .formatted(
            formatName(route),
            route.listener(),
            route.httpPort(),
            route.broker().port(),
            followsDns ? " init-addr none resolvers system" : "",
            route.formatServer(),
            failbackOption);
  }

  private static String formatName(Route route) {
    return route.broker().toString().replaceAll("[^\\w.:-]", "");
  }
}

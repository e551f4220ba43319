package io.stretchlog.cli;

import io.stretchlog.local.HaproxyConfig;
import io.stretchlog.local.HaproxyConfig.Route;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.HostPort;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** {@code stretchlog load-balancer-config}. */
@Command(
    name = "load-balancer-config",
    description = "Print an HAProxy configuration for one region's clients.")
final class LoadBalancerConfigCommand implements Runnable {
  static final class ConfiguredRegion extends ConfigOption {
    @Option(
        names = "--region",
        paramLabel = "NAME",
        required = true,
        description = "HAProxy listens on the client_host of each of its brokers.")
    private String name;

    List<Route> readRoutes() {
      return read().getRegion(name).brokers().stream().map(Route::of).toList();
    }
  }

  static final class Source {
    @ArgGroup(exclusive = false)
    private @Nullable ConfiguredRegion region;

    @Option(
        names = "--route",
        paramLabel = "LISTENER,BROKER,HTTP_PORT[,proxy],pinned=PORT",
        converter = RouteConverter.class,
        description =
            "Instead of a file, once per broker, such as"
                + " 0.0.0.0:9101,broker1:9092,9090,pinned=9201. The last port leads to its"
                + " pinned_client_port. Add ,proxy if BROKER is a proxy_listener.")
    private List<Route> routes = List.of();
  }

  static final class RouteConverter implements ITypeConverter<Route> {
    private static final Pattern ROUTE_PATTERN =
        Pattern.compile("([^,]*),([^,]*),(\\d{1,5})(,proxy)?(?:,pinned=(\\d{1,5}))?");

    @Override
    public Route convert(String text) {
      Matcher fields = ROUTE_PATTERN.matcher(text);
      if (!fields.matches()) {
        throw new TypeConversionException(
            "'" + text + "' is not HOST:PORT,HOST:PORT,PORT[,proxy],pinned=PORT");
      }
      HostPort listener = HostPort.parse(fields.group(1));
      String pinnedPort = fields.group(5);
      return new Route(
          listener,
          pinnedPort == null ? null : new HostPort(listener.host(), Integer.parseInt(pinnedPort)),
          HostPort.parse(fields.group(2)),
          Integer.parseInt(fields.group(3)),
          fields.group(4) != null);
    }
  }

  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private Source source = new Source();

  @Option(
      names = "--follow-dns",
      description = "Resolve the brokers' fully qualified names every second.")
  private boolean followsDns;

  @Override
  public void run() {
    List<Route> routes = source.region == null ? source.routes : source.region.readRoutes();
    for (Route route : routes) {
      if (route.pinnedListener() == null) {
        throw new ConfigException(
            "the broker at "
                + route.broker()
                + " needs a pinned_client_port (pinned= in --route): HAProxy closes connections to"
                + " its client_port early, which would duplicate records");
      }
    }
    spec.commandLine().getOut().append(HaproxyConfig.format(List.of(routes), followsDns)).flush();
  }
}

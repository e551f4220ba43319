package io.stretchlog.cli;

import io.stretchlog.local.HaproxyConfig;
import io.stretchlog.local.HaproxyConfig.Route;
import io.stretchlog.metadata.config.HostPort;
import java.util.List;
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
        paramLabel = "LISTENER,BROKER,HTTP_PORT[,proxy]",
        converter = RouteConverter.class,
        description =
            "Instead of a file, once per broker, such as 0.0.0.0:9101,broker1:9092,9090. Add ,proxy"
                + " if BROKER is a proxy_listener.")
    private List<Route> routes = List.of();
  }

  static final class RouteConverter implements ITypeConverter<Route> {
    @Override
    public Route convert(String text) {
      String[] fields = text.split(",", -1);
      boolean usesProxyProtocol = fields.length == 4 && fields[3].equals("proxy");
      if ((fields.length != 3 && !usesProxyProtocol) || !fields[2].matches("\\d{1,5}")) {
        throw new TypeConversionException("'" + text + "' is not HOST:PORT,HOST:PORT,PORT[,proxy]");
      }
      return new Route(
          HostPort.parse(fields[0]),
          HostPort.parse(fields[1]),
          Integer.parseInt(fields[2]),
          usesProxyProtocol);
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
    spec.commandLine().getOut().append(HaproxyConfig.format(List.of(routes), followsDns)).flush();
  }
}

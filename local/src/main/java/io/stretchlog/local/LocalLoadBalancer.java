package io.stretchlog.local;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.Cidr;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ProxyListenerConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HAProxy process of a local cluster. Its listeners use a second loopback address. */
record LocalLoadBalancer(Path configFile) {
  private static final List<Cidr> LOOPBACK = List.of(Cidr.parse("127.0.0.0/8"));

  /** Puts every broker behind the load balancer at {@code clientHost}; null removes that. */
  static ClusterConfig configureBrokers(ClusterConfig original, @Nullable String clientHost)
      throws IOException {
    ClusterConfig config = original;
    FreePorts ports =
        new FreePorts(
            original.getNodes().stream().flatMap(node -> node.getPorts().stream()).toList());
    for (String name : original.getRegionNames()) {
      RegionConfig region = config.getRegion(name);
      List<BrokerConfig> brokers = new ArrayList<>();
      for (BrokerConfig broker : region.brokers()) {
        brokers.add(
            broker.withLoadBalancer(
                clientHost,
                clientHost == null ? null : ports.allocate(clientHost),
                clientHost == null
                    ? null
                    : new ProxyListenerConfig(ports.allocate(broker.host()), LOOPBACK)));
      }
      config = config.withRegion(name, region.withBrokers(brokers));
    }
    return config;
  }

  boolean isEnabled() {
    return Files.exists(configFile);
  }

  void setEnabled(boolean enabled) throws IOException {
    if (enabled) {
      Files.writeString(configFile, "");
    } else {
      Files.delete(configFile);
    }
  }

  /** Starts HAProxy if it is enabled, and restarts it if brokers were added or have moved. */
  void start(ClusterConfig config) throws IOException, InterruptedException {
    if (!isEnabled()) {
      return;
    }
    String text =
        HaproxyConfig.format(
            config.getRegionNames().stream()
                .map(name ->
                    config.getRegion(name).brokers().stream()
                        .filter(broker -> broker.clientHost() != null)
                        .map(HaproxyConfig.Route::of)
                        .toList())
                .toList(),
            false);
    if (text.equals(Files.readString(configFile)) && !findProcesses().isEmpty()) {
      return;
    }
    kill();
    Files.writeString(configFile, text);
    Path logFile = configFile.resolveSibling("haproxy.log");
    // Debian installs it in /usr/sbin, which only root has in its PATH.
    Process launcher =
        new ProcessBuilder(
                "sh", "-c", "PATH=$PATH:/usr/sbin exec haproxy -D -f \"$0\"", configFile.toString())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    if (launcher.waitFor() != 0) {
      throw new IOException(
          "HAProxy (package haproxy) did not start: " + Files.readString(logFile).strip());
    }
  }

  void kill() throws IOException, InterruptedException {
    Processes.kill(findProcesses());
  }

  private List<ProcessHandle> findProcesses() {
    return ProcessHandle.allProcesses()
        .filter(process ->
            process.info().commandLine().orElse("").endsWith("/haproxy -D -f " + configFile))
        .toList();
  }
}

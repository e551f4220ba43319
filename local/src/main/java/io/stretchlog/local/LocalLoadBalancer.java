package io.stretchlog.local;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.process.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The HAProxy process of a local cluster. Its listeners use a second loopback address. */
record LocalLoadBalancer(Path configFile) {
  /** Returns {@code original} with {@code clientHost} as the address of every broker. */
  static ClusterConfig setClientHost(ClusterConfig original, @Nullable String clientHost) {
    ClusterConfig config = original;
    for (String name : original.getRegionNames()) {
      RegionConfig region = config.getRegion(name);
      List<BrokerConfig> brokers =
          region.brokers().stream().map(broker -> broker.withClientHost(clientHost)).toList();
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

package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.SupervisorConfig;
import java.io.IOException;
import java.nio.file.Files;

/** Finds the brokers that only a supervisor's state lists, without changing its directory. */
public final class AddedBrokers {
  private AddedBrokers() {}

  /** Returns {@code config} as changed by the supervisors whose state this process can read. */
  public static ClusterConfig applyTo(ClusterConfig config) throws IOException {
    ClusterConfig result = config;
    for (String region : config.getRegionNames()) {
      SupervisorConfig supervisor = config.getRegion(region).supervisor();
      if (supervisor == null) {
        continue;
      }
      var files = new SupervisorFiles(region, supervisor.dataDirectory(), "");
      if (Files.isReadable(files.getStateFile()) && Files.isReadable(files.getNodeConfigFile())) {
        SupervisorState state = files.readState();
        // The regions' supervisors may use one path on different machines.
        boolean isOfRegion =
            ConfigFile.read(files.getNodeConfigFile()).getRegion(region).brokers().stream()
                .map(BrokerConfig::id)
                .anyMatch(state.addedBrokerIds::contains);
        result = isOfRegion ? state.applyTo(result, region) : result;
      }
    }
    return result;
  }
}

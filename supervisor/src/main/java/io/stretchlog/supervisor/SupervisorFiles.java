package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.SupervisorConfig;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The layout of a supervisor's data directory, and the tags of its processes. */
record SupervisorFiles(String region, Path directory, String scope) {
  static SupervisorFiles open(ClusterConfig config, String region) throws IOException {
    SupervisorConfig supervisor = config.getRegion(region).supervisor();
    if (supervisor == null) {
      throw new ConfigException(
          "regions." + region + ".supervisor is missing: add it with a data_directory");
    }
    Path directory = supervisor.dataDirectory();
    Files.createDirectories(directory.resolve("requests"));
    return new SupervisorFiles(
        region, directory, ProcessTag.computeScope(config.getClusterId(), directory));
  }

  Path getStateFile() {
    return directory.resolve("state.json");
  }

  /** Holds the URL scheme of the admin API of the controller process that was started last. */
  Path getAdminSchemeFile() {
    return directory.resolve("admin-scheme");
  }

  /** Holds the host and port of that admin API. */
  Path getAdminAddressFile() {
    return directory.resolve("admin-address");
  }

  /** Created by a node that exits because the whole cluster stops. */
  Path getClusterStopFile() {
    return directory.resolve("cluster-stop");
  }

  /** Holds how far the node's disk has come, which exposes a rollback of its volume. */
  Path getProgressFile(int nodeId) {
    return directory.resolve("progress-" + nodeId);
  }

  Path getLockFile() {
    return directory.resolve("lock");
  }

  Path getRequestDirectory() {
    return directory.resolve("requests");
  }

  /** The configuration with which nodes start. */
  Path getNodeConfigFile() {
    return directory.resolve("nodes.yaml");
  }

  Path getLogDirectory() {
    return directory.resolve("logs");
  }

  Path getLogFile(NodeConfig node) {
    return getLogDirectory().resolve(getRole(node) + "-" + node.id() + ".log");
  }

  ProcessTag getNodeTag(int nodeId) {
    return new ProcessTag(scope, "node-" + nodeId);
  }

  SupervisorState readState() throws IOException {
    SupervisorState state =
        StateFiles.readJson(getStateFile(), SupervisorState.class).orElseGet(SupervisorState::new);
    if (state.version != SupervisorState.FORMAT_VERSION) {
      throw new IOException(
          getStateFile()
              + " has format version "
              + state.version
              + "; expected "
              + SupervisorState.FORMAT_VERSION);
    }
    return state;
  }

  static String getRole(NodeConfig node) {
    return node instanceof BrokerConfig ? "broker" : "controller";
  }
}

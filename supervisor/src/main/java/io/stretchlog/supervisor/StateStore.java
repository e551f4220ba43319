package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a supervisor's state and configuration. Every change is on disk before another thread can
 * see it, so a supervisor that crashes resumes from what it acted on. Thread-safe.
 */
final class StateStore {
  private static final Logger LOG = LoggerFactory.getLogger(StateStore.class);

  private final SupervisorFiles files;
  private final Path configFile;

  private ClusterConfig baseConfig;
  private FileTime configFileTime;
  private ClusterConfig config;

  /** Never modified once assigned: {@link #update} changes a fresh copy. */
  private SupervisorState state;

  StateStore(SupervisorFiles files, Path configFile) throws IOException {
    this.files = files;
    this.configFile = configFile;
    configFileTime = Files.getLastModifiedTime(configFile);
    baseConfig = ConfigFile.read(configFile);
    state = files.readState();
    config = state.applyTo(baseConfig, files.region());
    if (!state.brokerDirectories.keySet().containsAll(state.addedBrokerIds)) {
      RegionConfig region = baseConfig.getRegion(files.region());
      update(changed -> changed.recordBrokerDirectories(region));
    }
  }

  synchronized SupervisorState getState() {
    return state;
  }

  /** Returns the configuration file with this supervisor's changes. */
  synchronized ClusterConfig getConfig() {
    return config;
  }

  synchronized List<NodeConfig> getNodes() {
    return config.getRegion(files.region()).getNodes();
  }

  synchronized Optional<NodeConfig> findNode(int nodeId) {
    return getNodes().stream().filter(node -> node.id() == nodeId).findFirst();
  }

  /** Throws {@link ConfigException} unless the node's directory, and only that, can be emptied. */
  synchronized void requireWipeable(NodeConfig node) {
    DataDirectoryCheck.requireExclusive(config, configFile, node);
    DataDirectoryCheck.requireDeletable(node);
  }

  /** Applies and persists {@code change}. If it throws, nothing changes. */
  synchronized void update(Consumer<SupervisorState> change) throws IOException {
    SupervisorState changedState = files.readState();
    change.accept(changedState);
    ClusterConfig changedConfig = changedState.applyTo(baseConfig, files.region());
    StateFiles.writeJson(files.getStateFile(), changedState);
    state = changedState;
    config = changedConfig;
  }

  /** Picks up an edited configuration file, for the nodes that start from now on. */
  synchronized void reloadConfig() throws IOException {
    FileTime modifiedTime =
        Files.exists(configFile) ? Files.getLastModifiedTime(configFile) : configFileTime;
    if (modifiedTime.equals(configFileTime)) {
      return;
    }
    configFileTime = modifiedTime;
    try {
      ClusterConfig edited = ConfigFile.read(configFile);
      config = state.applyTo(edited, files.region());
      baseConfig = edited;
      LOG.info("Reloaded {}", configFile);
    } catch (ConfigException e) {
      LOG.error("Keeping the previous configuration: {}", e.getMessage());
    }
  }
}

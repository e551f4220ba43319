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
import org.jspecify.annotations.Nullable;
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

  /** Why the configuration file could not be loaded, or null if {@link #config} is current. */
  private @Nullable String configError;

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
  synchronized void reloadConfig() {
    try {
      FileTime modifiedTime = Files.getLastModifiedTime(configFile);
      if (configError == null && modifiedTime.equals(configFileTime)) {
        return;
      }
      ClusterConfig edited = ConfigFile.read(configFile);
      config = state.applyTo(edited, files.region());
      baseConfig = edited;
      configFileTime = modifiedTime;
      configError = null;
      LOG.info("Reloaded {}", configFile);
    } catch (ConfigException e) {
      recordConfigError(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      recordConfigError(e.toString());
    }
  }

  /** Returns why a node that starts now would not get the configuration file's content. */
  synchronized Optional<String> findConfigError() {
    reloadConfig();
    return Optional.ofNullable(configError);
  }

  private void recordConfigError(String error) {
    if (!error.equals(configError)) {
      LOG.error("Keeping the previous configuration, and refusing planned restarts: {}", error);
    }
    configError = error;
  }
}

package io.stretchlog.local;

import io.stretchlog.controller.ControllerServer;
import io.stretchlog.local.wan.WanSettings;
import io.stretchlog.local.wan.WanState;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.SupervisorConfig;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Creates and updates the files in a local cluster's directory. */
record LocalLayout(Path directory) {
  static final List<String> REGIONS = List.of("a", "b", "c");

  private static final int FIRST_CONTROLLER_ID = 1001;

  Path getConfigFile() {
    return directory.resolve("cluster.yaml");
  }

  Path getWanStateFile() {
    return directory.resolve("wan.json");
  }

  Path getWanLogFile() {
    return directory.resolve("wan.log");
  }

  LocalLoadBalancer getLoadBalancer() {
    return new LocalLoadBalancer(directory.resolve("haproxy.cfg"));
  }

  LocalObjectStorage getObjectStorage() {
    return new LocalObjectStorage(directory);
  }

  Path getSnapshotDirectory(int nodeId, String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")) {
      throw new IllegalArgumentException(
          "snapshot name '" + name + "' is not 1 to 64 letters, digits, '.', '-' or '_'");
    }
    return directory.resolve("snapshots").resolve("node-" + nodeId).resolve(name);
  }

  boolean holdsCluster() {
    return Files.exists(getConfigFile()) && Files.exists(getWanStateFile());
  }

  void create(LocalOptions options) throws IOException {
    for (String name : Stream.concat(REGIONS.stream(), Stream.of("cluster.yaml", "tls")).toList()) {
      if (Files.exists(directory.resolve(name))) {
        throw new IOException(
            directory
                + " holds no local cluster, but already has '"
                + name
                + "': choose an empty directory");
      }
    }
    WanSettings wanSettings = options.wanChange.apply(WanSettings.DEFAULTS);
    String host = chooseLoopbackHost();
    FreePorts ports = new FreePorts(List.of());
    int brokerCount =
        Objects.requireNonNullElse(
            options.brokersPerRegion, LocalOptions.DEFAULT_BROKERS_PER_REGION);
    Map<String, RegionConfig> regions = new TreeMap<>();
    for (String name : REGIONS) {
      regions.put(name, createRegion(name, brokerCount, host, ports));
    }
    ClusterConfig config =
        new ClusterConfig(
            null,
            true,
            null,
            directory.resolve("tls/admin-{region}.token"),
            regions,
            // Nothing leaves loopback, and a browser would not trust the status page's certificate.
            Tuning.DEFAULTS.with(Settings.CONTROLLER_ADMIN_TLS, false));
    config = config.withIdentity(ClusterIdentity.generate());
    config = applyOptions(setPeerTls(config, true), options);
    Credentials.createMissing(config, List.of());
    for (ControllerConfig controller : config.getControllers()) {
      ControllerServer.formatDataDirectory(config, controller.id());
    }
    StateFiles.writeJson(
        getWanStateFile(), new WanState(new HostPort(host, ports.allocate(host)), wanSettings));
    writeConfig(config);
  }

  /** Applies {@code options} to the files of an existing cluster. */
  void update(LocalOptions options, boolean isRunning) throws IOException {
    ClusterConfig config = ConfigFile.read(getConfigFile());
    int brokerCount = config.getRegion(REGIONS.getFirst()).brokers().size();
    if (options.brokersPerRegion != null && options.brokersPerRegion != brokerCount) {
      throw new IOException(
          directory
              + " holds a cluster that was created with "
              + brokerCount
              + " brokers per region: omit --brokers-per-region, or use 'stretchlog supervisor"
              + " scale'");
    }
    if (isRunning && changesLoadBalancer(options)) {
      throw new IOException(
          "--load-balancer cannot change while the cluster runs: run 'stretchlog local down'"
              + " first");
    }
    if (isRunning
        && options.addsObjectStorage
        && config.getRegion(REGIONS.getFirst()).remoteStorage() == null) {
      throw new IOException(
          "--object-storage cannot be added while the cluster runs: run 'stretchlog local down'"
              + " first");
    }
    ClusterConfig changed = applyOptions(config, options);
    if (isRunning && !Objects.equals(changed.peerTls(), config.peerTls())) {
      throw new IOException(
          "peer TLS cannot change while the cluster runs: run 'stretchlog local down' first");
    }
    changeWanSettings(options.wanChange);
    if (!changed.equals(config)) {
      writeConfig(changed);
    }
  }

  WanState changeWanSettings(Function<WanSettings, WanSettings> change) throws IOException {
    WanState state = WanState.read(getWanStateFile());
    WanState changed = new WanState(state.controlAddress(), change.apply(state.settings()));
    StateFiles.writeJson(getWanStateFile(), changed);
    return changed;
  }

  private void writeConfig(ClusterConfig config) throws IOException {
    StateFiles.writeText(getConfigFile(), ConfigFile.format(config, getConfigFile()));
  }

  private boolean changesLoadBalancer(LocalOptions options) {
    return options.loadBalancer != null && options.loadBalancer != getLoadBalancer().isEnabled();
  }

  private ClusterConfig applyOptions(ClusterConfig original, LocalOptions options)
      throws IOException {
    ClusterConfig config =
        options.peerTls == null ? original : setPeerTls(original, options.peerTls);
    if (changesLoadBalancer(options)) {
      boolean isEnabled = !getLoadBalancer().isEnabled();
      getLoadBalancer().setEnabled(isEnabled);
      config = LocalLoadBalancer.configureBrokers(config, isEnabled ? chooseLoopbackHost() : null);
    }
    if (options.addsObjectStorage) {
      config = getObjectStorage().configureRegions(config);
    }
    if (options.jvmOptions != null) {
      for (String name : REGIONS) {
        RegionConfig region = config.getRegion(name);
        config =
            config.withRegion(
                name,
                new RegionConfig(
                    region.clientCidrs(),
                    region.crossRegionProxy(),
                    region.controller(),
                    createSupervisor(name, options.jvmOptions),
                    region.brokers(),
                    region.tuning(),
                    region.remoteStorage()));
      }
    }
    return options.configChange.apply(config);
  }

  private ClusterConfig setPeerTls(ClusterConfig config, boolean enabled) {

    Path tls = directory.resolve("tls");
    PeerTlsConfig files =
        new PeerTlsConfig(
            tls.resolve("node-{node_id}.crt"),
            tls.resolve("node-{node_id}.key"),
            tls.resolve("ca.crt"));
    return new ClusterConfig(
        config.identity(),
        !enabled,
        enabled ? files : null,
        config.adminTokenFile(),
        config.clientSecurity(),
        config.regions(),
        config.tuning());
  }

  private RegionConfig createRegion(String name, int brokerCount, String host, FreePorts ports)
      throws IOException {
    int regionIndex = REGIONS.indexOf(name);
    Path regionDirectory = directory.resolve(name);
    List<BrokerConfig> brokers = new ArrayList<>();
    for (int i = 1; i <= brokerCount; i++) {
      int id = regionIndex * brokerCount + i;
      brokers.add(
          new BrokerConfig(
              id,
              host,
              null,
              null,
              ports.allocate(host),
              ports.allocate(host),
              null,
              ports.allocate(host),
              null,
              regionDirectory.resolve("broker-" + id)));
    }
    ControllerConfig controller =
        new ControllerConfig(
            FIRST_CONTROLLER_ID + regionIndex,
            host,
            null,
            ports.allocate(host),
            ports.allocate(host),
            regionDirectory.resolve("controller"));
    return new RegionConfig(
        List.of(),
        new HostPort(host, ports.allocate(host)),
        controller,
        createSupervisor(name, List.of()),
        brokers,
        Tuning.DEFAULTS);
  }

  private SupervisorConfig createSupervisor(String region, List<String> jvmOptions) {
    return new SupervisorConfig(directory.resolve(region).resolve("supervisor"), jvmOptions);
  }

  /**
   * Gives each cluster its own address in 127.0.0.0/8 where the system allows that, so that no
   * other cluster can take the port of a node that is down.
   */
  private static String chooseLoopbackHost() {
    RandomGenerator random = new SecureRandom();
    String host =
        "127." + random.nextInt(1, 255) + "." + random.nextInt(256) + "." + random.nextInt(1, 255);
    return FreePorts.isFree(host, 0) ? host : "127.0.0.1";
  }
}

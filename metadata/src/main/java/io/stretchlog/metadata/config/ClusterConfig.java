package io.stretchlog.metadata.config;

import io.stretchlog.transport.PeerAddress;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The configuration file. A node needs only the three controllers and its own entry: it learns the
 * other brokers from the controllers. {@link ConfigFile} reads and writes it.
 *
 * @param identity absent until {@code stretchlog init} has run
 * @param insecure permits running without {@code peerTls} and without {@code adminTokenFile}
 * @param adminTokenFile holds the bearer token that the admin API requires; may contain {@code
 *     {region}}
 * @param regions by name, sorted
 */
public record ClusterConfig(
    @Nullable ClusterIdentity identity,
    boolean insecure,
    @Nullable PeerTlsConfig peerTls,
    @Nullable Path adminTokenFile,
    @Nullable ClientSecurityConfig clientSecurity,
    Map<String, RegionConfig> regions,
    Tuning tuning) {
  /** The controller leader applies these to all regions, whichever region it is in. */
  private static final List<Setting<?>> CLUSTER_WIDE_SETTINGS =
      List.of(
          Settings.CONTROLLER_COPYSET_WIDTH,
          Settings.CONTROLLER_PARTITION_RANGE_LENGTH,
          Settings.CONTROLLER_LEADER_REGION,
          Settings.CONTROLLER_DEFAULT_PARTITION_COUNT,
          Settings.CONTROLLER_OFFSETS_PARTITION_COUNT,
          Settings.CONTROLLER_MAX_PARTITION_COUNT,
          Settings.CONTROLLER_MAX_STOPPED_PERCENT,
          Settings.CONTROLLER_REBALANCE_DELAY_MS,
          Settings.CONTROLLER_MAX_REBALANCE_MOVES);

  public ClusterConfig {
    regions = Collections.unmodifiableMap(new TreeMap<>(regions));
    tuning = Objects.requireNonNullElse(tuning, Tuning.DEFAULTS);
    if (!insecure && peerTls == null) {
      throw new ConfigException(
          "peer_tls is missing: run 'stretchlog certificates create', or set 'insecure: true' on a"
              + " trusted network");
    }
    RegionChecks.checkRegions(regions);
    for (RegionConfig region : regions.values()) {
      String leaderRegion =
          tuning.withOverrides(region.tuning()).get(Settings.CONTROLLER_LEADER_REGION);
      if (!leaderRegion.isEmpty() && !regions.containsKey(leaderRegion)) {
        throw new ConfigException(
            "controller.leader_region '" + leaderRegion + "' is not one of " + regions.keySet());
      }
    }
  }

  /** Creates a configuration without a {@code client_security} section. */
  public ClusterConfig(
      @Nullable ClusterIdentity identity,
      boolean insecure,
      @Nullable PeerTlsConfig peerTls,
      @Nullable Path adminTokenFile,
      Map<String, RegionConfig> regions,
      Tuning tuning) {
    this(identity, insecure, peerTls, adminTokenFile, null, regions, tuning);
  }

  /**
   * Throws {@link ConfigException} if the regions differ in a cluster-wide setting. Nodes do not
   * check this, because they must start with every file that an earlier release accepted.
   */
  public void checkClusterWideSettings() {
    CLUSTER_WIDE_SETTINGS.forEach(this::requireSameValue);
  }

  private void requireSameValue(Setting<?> setting) {
    long valueCount =
        regions.values().stream()
            .map(region -> tuning.withOverrides(region.tuning()).get(setting))
            .distinct()
            .count();
    regions.forEach((name, region) -> {
      if (valueCount > 1 && region.tuning().findOverride(setting).isPresent()) {
        throw new ConfigException(
            "regions."
                + name
                + ".tuning."
                + setting.name()
                + " applies to the whole cluster: move it to the top-level tuning section");
      }
    });
  }

  public ClientSecurityConfig getClientSecurity() {
    return Objects.requireNonNullElse(clientSecurity, ClientSecurityConfig.NONE);
  }

  /** Returns the identity, or throws if {@code init} has not run. */
  public ClusterIdentity getIdentity() {
    if (identity == null) {
      throw new ConfigException(
          "the configuration has no identity section: run 'stretchlog init --config FILE' once");
    }
    return identity;
  }

  public String getClusterId() {
    return getIdentity().clusterId();
  }

  public PeerAddress getPeerAddress(int nodeId) {
    NodeConfig node = getNode(nodeId);
    return new PeerAddress(nodeId, getRegionOf(nodeId), node.host(), node.peerPort());
  }

  public List<Long> hashControllerAddresses() {
    return getControllers().stream().map(node -> getPeerAddress(node.id()).computeHash()).toList();
  }

  public List<String> getRegionNames() {
    return List.copyOf(regions.keySet());
  }

  public RegionConfig getRegion(String name) {
    RegionConfig region = regions.get(name);
    if (region == null) {
      throw new ConfigException(
          "unknown region '" + name + "': the regions are " + String.join(", ", regions.keySet()));
    }
    return region;
  }

  /** Returns the controllers in the order of their regions' names. */
  public List<ControllerConfig> getControllers() {
    return regions.values().stream().map(RegionConfig::controller).toList();
  }

  /** Returns the brokers that this file lists, which need not be all. */
  public List<BrokerConfig> getBrokers() {
    return regions.values().stream().flatMap(region -> region.brokers().stream()).toList();
  }

  public List<NodeConfig> getNodes() {
    return regions.values().stream().flatMap(region -> region.getNodes().stream()).toList();
  }

  public BrokerConfig getBroker(int nodeId) {
    return findNode(getBrokers(), "broker", nodeId);
  }

  public ControllerConfig getController(int nodeId) {
    return findNode(getControllers(), "controller", nodeId);
  }

  public NodeConfig getNode(int nodeId) {
    return findNode(getNodes(), "node", nodeId);
  }

  public String getRegionOf(int nodeId) {
    NodeConfig node = getNode(nodeId);
    return regions.keySet().stream()
        .filter(name -> getRegion(name).getNodes().contains(node))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the region whose {@code client_cidrs} contain {@code address}. */
  public Optional<String> findClientRegion(InetAddress address) {
    return regions.keySet().stream()
        .filter(
            name -> getRegion(name).clientCidrs().stream().anyMatch(cidr -> cidr.contains(address)))
        .findFirst();
  }

  /** Returns the cluster's tuning with the overrides of {@code region}. */
  public Tuning getTuning(String region) {
    return tuning.withOverrides(getRegion(region).tuning());
  }

  /**
   * Returns the file of the CAs whose certificates a node, if it is a broker, accepts from clients.
   */
  public Optional<Path> findClientCaFile(int nodeId) {
    return Optional.ofNullable(getClientSecurity().tls())
        .filter(_ -> getNode(nodeId) instanceof BrokerConfig)
        .map(tls -> tls.resolve(nodeId, getRegionOf(nodeId)).clientCaFile());
  }

  /** Returns the TLS files of one node, or nothing if peer traffic is plaintext. */
  public Optional<PeerTlsConfig> findPeerTls(int nodeId) {
    return Optional.ofNullable(peerTls).map(tls -> tls.resolve(nodeId, getRegionOf(nodeId)));
  }

  /** Returns the address of the admin API of the controller of {@code region}. */
  public URI getAdminUri(String region) {
    ControllerConfig controller = getRegion(region).controller();
    return URI.create(
        (findAdminTls(region).isPresent() ? "https://" : "http://")
            + new HostPort(controller.host(), controller.adminPort()));
  }

  /** Returns the TLS files of the admin API of {@code region}, or nothing if it is plain HTTP. */
  public Optional<PeerTlsConfig> findAdminTls(String region) {
    // The schedulers and scripts of a cluster that 0.1.0 created use http URLs.
    boolean isDefaultOff = insecure || (identity != null && identity.initialRelease() == null);
    if (!getTuning(region).findOverride(Settings.CONTROLLER_ADMIN_TLS).orElse(!isDefaultOff)) {
      return Optional.empty();
    }
    return Optional.of(
        findPeerTls(getRegion(region).controller().id())
            .orElseThrow(
                () -> new ConfigException("controller.admin_tls needs the peer_tls section")));
  }

  /** Reads the admin token of {@code region}; empty if the admin API is unauthenticated. */
  public Optional<String> readAdminToken(String region) {
    if (adminTokenFile == null) {
      if (insecure) {
        return Optional.empty();
      }
      throw new ConfigException(
          "admin_token_file is missing: run 'stretchlog certificates create', or set 'insecure:"
              + " true' on a trusted network");
    }
    return findAdminTokenFile(region).map(ConfigFile::readToken);
  }

  public Optional<Path> findAdminTokenFile(String region) {
    return Optional.ofNullable(adminTokenFile)
        .map(file -> Path.of(file.toString().replace("{region}", region)));
  }

  public ClusterConfig withIdentity(ClusterIdentity identity) {
    return new ClusterConfig(
        identity, insecure, peerTls, adminTokenFile, clientSecurity, regions, tuning);
  }

  public ClusterConfig withClientSecurity(ClientSecurityConfig clientSecurity) {
    return new ClusterConfig(
        identity, insecure, peerTls, adminTokenFile, clientSecurity, regions, tuning);
  }

  public ClusterConfig withTuning(Tuning tuning) {
    return new ClusterConfig(
        identity, insecure, peerTls, adminTokenFile, clientSecurity, regions, tuning);
  }

  public ClusterConfig withRegion(String name, RegionConfig region) {
    Map<String, RegionConfig> changed = new TreeMap<>(regions);
    changed.put(name, region);
    return new ClusterConfig(
        identity, insecure, peerTls, adminTokenFile, clientSecurity, changed, tuning);
  }

  private static <T extends NodeConfig> T findNode(List<T> nodes, String role, int nodeId) {
    for (T node : nodes) {
      if (node.id() == nodeId) {
        return node;
      }
    }
    throw new ConfigException(
        "the configuration has no "
            + role
            + " with id "
            + nodeId
            + ": the ids are "
            + nodes.stream().map(NodeConfig::id).toList());
  }
}

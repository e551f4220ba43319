package io.stretchlog.metadata.config;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One region.
 *
 * @param clientCidrs clients with these source addresses belong to this region
 * @param crossRegionProxy a SOCKS5 proxy through which this region's nodes dial the other regions,
 *     with the destination region as the user name
 * @param brokers may be incomplete: a broker needs only its own entry
 * @param tuning overrides the cluster's tuning in this region
 * @param remoteStorage without it, the region's brokers keep all records on their disks
 */
public record RegionConfig(
    List<Cidr> clientCidrs,
    @Nullable HostPort crossRegionProxy,
    ControllerConfig controller,
    @Nullable SupervisorConfig supervisor,
    List<BrokerConfig> brokers,
    Tuning tuning,
    @Nullable RemoteStorageConfig remoteStorage) {
  public RegionConfig {
    clientCidrs = Checks.copyOrEmpty(clientCidrs);
    brokers = Checks.copyOrEmpty(brokers);
    tuning = Objects.requireNonNullElse(tuning, Tuning.DEFAULTS);
  }

  /** Creates a region without a {@code remote_storage} section. */
  public RegionConfig(
      List<Cidr> clientCidrs,
      @Nullable HostPort crossRegionProxy,
      ControllerConfig controller,
      @Nullable SupervisorConfig supervisor,
      List<BrokerConfig> brokers,
      Tuning tuning) {
    this(clientCidrs, crossRegionProxy, controller, supervisor, brokers, tuning, null);
  }

  /** Returns the controller, then the brokers. */
  public List<NodeConfig> getNodes() {
    return Stream.<NodeConfig>concat(Stream.of(controller), brokers.stream()).toList();
  }

  public RegionConfig withBrokers(List<BrokerConfig> brokers) {
    return new RegionConfig(
        clientCidrs, crossRegionProxy, controller, supervisor, brokers, tuning, remoteStorage);
  }

  public RegionConfig withRemoteStorage(RemoteStorageConfig remoteStorage) {
    return new RegionConfig(
        clientCidrs, crossRegionProxy, controller, supervisor, brokers, tuning, remoteStorage);
  }
}

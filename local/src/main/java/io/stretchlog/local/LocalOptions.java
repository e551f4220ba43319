package io.stretchlog.local;

import io.stretchlog.local.wan.WanSettings;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.Tuning;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * How to start a {@link LocalCluster}. What is left unset takes its default in a new cluster and
 * keeps its value in an existing one.
 */
public final class LocalOptions {
  static final int DEFAULT_BROKERS_PER_REGION = 2;
  private static final int MAX_BROKERS_PER_REGION = 100;

  @Nullable Integer brokersPerRegion;
  @Nullable Boolean peerTls;
  @Nullable Boolean loadBalancer;
  boolean addsObjectStorage;
  @Nullable List<String> jvmOptions;
  Function<WanSettings, WanSettings> wanChange = Function.identity();
  Function<ClusterConfig, ClusterConfig> configChange = Function.identity();
  Duration timeout = Duration.ofMinutes(3);

  /** Only for a new cluster. */
  public LocalOptions setBrokersPerRegion(int count) {
    if (count < 1 || count > MAX_BROKERS_PER_REGION) {
      throw new IllegalArgumentException(
          "--brokers-per-region is " + count + "; expected 1 to " + MAX_BROKERS_PER_REGION);
    }
    brokersPerRegion = count;
    return this;
  }

  /** Mutual TLS between nodes is on by default. */
  public LocalOptions setPeerTls(boolean enabled) {
    peerTls = enabled;
    return this;
  }

  /** Puts HAProxy, which must be installed, between clients and brokers. Off by default. */
  public LocalOptions setLoadBalancer(boolean enabled) {
    loadBalancer = enabled;
    return this;
  }

  /** Gives each region an S3 server, for good. SeaweedFS's {@code weed} must be in the PATH. */
  public LocalOptions addObjectStorage() {
    addsObjectStorage = true;
    return this;
  }

  /** Sets options that follow, and so override, the default JVM options of every node. */
  public LocalOptions setJvmOptions(List<String> options) {
    jvmOptions = List.copyOf(options);
    return this;
  }

  public LocalOptions changeWan(UnaryOperator<WanSettings> change) {
    wanChange = wanChange.andThen(change);
    return this;
  }

  /** Overrides the setting {@code name}, written {@code section.key}. */
  public LocalOptions setTuning(String name, String value) {
    Tuning override = Tuning.DEFAULTS.with(name, value);
    return changeConfig(config -> config.withTuning(config.tuning().withOverrides(override)));
  }

  public LocalOptions changeConfig(UnaryOperator<ClusterConfig> change) {
    configChange = configChange.andThen(change);
    return this;
  }

  /** Sets how long to wait for the cluster to become ready. */
  public LocalOptions setTimeout(Duration timeout) {
    this.timeout = timeout;
    return this;
  }
}

package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.storage.api.StorageConfig;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * 90 brokers and 15,000 partitions in one simulation. It takes minutes, so {@code -DfullScale=true}
 * enables it.
 */
@EnabledIfSystemProperty(named = "fullScale", matches = "true")
class FullScaleTest {
  @Test
  void rollingRestartTakesLessThanTenMinutes() {
    SimulatedCluster cluster = new SimulatedCluster(1, 30);
    cluster.tuning = Tuning.DEFAULTS;
    cluster.storageConfig =
        new StorageConfig(256 << 10, 1 << 20, 1 << 20, 4 << 10, 1 << 20, 1 << 20, 256 << 10);
    SimulatedAdmin admin = cluster.startAll().getAdmin("a");
    long startMillis = cluster.scheduler.getNowMillis();
    admin.createTopic("orders", 15_000);
    cluster.awaitInSync();
    System.out.println(
        "created and in sync after "
            + (cluster.scheduler.getNowMillis() - startMillis)
            + " simulated ms");
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    SimulatedCluster.REGIONS.forEach(region -> new SimulatedSupervisor(cluster, region));
    admin.call("POST", "/v1/rolling-restarts", Map.of());
    long elapsedMillis =
        cluster.waitUntil(
            "all 93 nodes have restarted",
            () ->
                cluster.getImage().getPermits().stream()
                        .filter(permit -> permit.state() == Permit.State.RELEASED)
                        .count()
                    == 93,
            600_000);
    load.stop();
    System.out.println(
        "restarted after "
            + elapsedMillis
            + " simulated ms; longest wait "
            + load.getLongestWaitMillis()
            + " ms of "
            + load.getAcknowledgedCount()
            + " sends");
    assertThat(load.getUnacknowledgedCount()).isZero();
    assertThat(load.getLongestWaitMillis()).isLessThan(1_000);
  }
}

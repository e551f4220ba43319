package io.stretchlog.coordinator;

import com.yammer.metrics.core.MetricsRegistry;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.transport.ClusterClock;
import io.stretchlog.transport.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.internals.Plugin;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;
import org.apache.kafka.coordinator.group.ConsumerGroupMigrationPolicy;
import org.apache.kafka.coordinator.group.GroupConfigManager;
import org.apache.kafka.coordinator.group.GroupCoordinatorConfig;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.metrics.GroupCoordinatorMetrics;
import org.apache.kafka.coordinator.group.modern.share.ShareGroupConfig;
import org.apache.kafka.server.authorizer.Authorizer;
import org.apache.kafka.timeline.SnapshotRegistry;
import org.jspecify.annotations.Nullable;

/**
 * Configures the {@code kafka-group-coordinator} library and builds its shards. Only the library's
 * single-threaded state machine is used, not its runtime, so it starts no threads and reads time
 * from the event loop.
 */
final class CoordinatorLibrary {
  static final int MAX_GROUP_SIZE = 10_000;
  static final int MAX_OFFSET_METADATA_LENGTH = 4096;
  private static final long RETENTION_CHECK_INTERVAL_MS = 60_000;

  private final AbstractConfig properties;
  private final GroupCoordinatorConfig config;
  private final GroupConfigManager groupConfigs;
  private final Time time;
  private final Executor worker;
  private final ClusterClock clock;
  private final Optional<Plugin<Authorizer>> authorizer;

  /** Private registries: the library requires metrics, but nothing reads them. */
  private final GroupCoordinatorMetrics metrics =
      new GroupCoordinatorMetrics(new MetricsRegistry(), new Metrics());

  CoordinatorLibrary(
      EventLoop loop,
      Executor worker,
      ClusterClock clock,
      Tuning tuning,
      @Nullable Authorizer authorizer) {
    this.worker = worker;
    int heartbeatIntervalMs = tuning.get(Settings.GROUPS_CONSUMER_HEARTBEAT_INTERVAL_MS);
    properties =
        new AbstractConfig(
            GroupCoordinatorConfig.CONFIG_DEF,
            Map.of(
                GroupCoordinatorConfig.CONSUMER_GROUP_HEARTBEAT_INTERVAL_MS_CONFIG,
                heartbeatIntervalMs,
                GroupCoordinatorConfig.CONSUMER_GROUP_MIN_HEARTBEAT_INTERVAL_MS_CONFIG,
                heartbeatIntervalMs,
                // The interval starts at a stored wall-clock time, so a clock that was ahead would
                // suspend all assignments for the length of its error.
                GroupCoordinatorConfig.CONSUMER_GROUP_ASSIGNMENT_INTERVAL_MS_CONFIG,
                0,
                GroupCoordinatorConfig.GROUP_INITIAL_REBALANCE_DELAY_MS_CONFIG,
                tuning.get(Settings.GROUPS_INITIAL_REBALANCE_DELAY_MS),
                GroupCoordinatorConfig.OFFSETS_RETENTION_MINUTES_CONFIG,
                tuning.get(Settings.GROUPS_OFFSETS_RETENTION_MINUTES),
                GroupCoordinatorConfig.OFFSETS_RETENTION_CHECK_INTERVAL_MS_CONFIG,
                RETENTION_CHECK_INTERVAL_MS,
                GroupCoordinatorConfig.OFFSET_METADATA_MAX_SIZE_CONFIG,
                MAX_OFFSET_METADATA_LENGTH,
                GroupCoordinatorConfig.GROUP_MAX_SIZE_CONFIG,
                MAX_GROUP_SIZE,
                GroupCoordinatorConfig.CONSUMER_GROUP_MAX_SIZE_CONFIG,
                MAX_GROUP_SIZE),
            /* doLog= */ false);
    config = new GroupCoordinatorConfig(properties);
    groupConfigs = new GroupConfigManager(config, ShareGroupConfig.fromProps(Map.of()));
    this.clock = clock;
    time = new LoopTime(loop, clock, new AtomicLong());
    this.authorizer =
        Optional.ofNullable(authorizer)
            .map(instance -> Plugin.wrapInstance(instance, null, "authorizer"));
  }

  /**
   * Returns an empty shard. Its snapshot registry never takes a snapshot: reads see the latest
   * state and wait for it to commit, and a failed write discards the shard.
   *
   * @param allowsDowngrade whether a group may now be converted to the classic protocol. That can
   *     be irreversible, so an evicted member of the consumer protocol could not rejoin.
   */
  GroupCoordinatorShard createShard(
      long raftGroupId, ShardTimers timers, BooleanSupplier allowsDowngrade) {
    GroupCoordinatorConfig shardConfig =
        new GroupCoordinatorConfig(properties) {
          @Override
          public ConsumerGroupMigrationPolicy consumerGroupMigrationPolicy() {
            return allowsDowngrade.getAsBoolean()
                ? ConsumerGroupMigrationPolicy.BIDIRECTIONAL
                : ConsumerGroupMigrationPolicy.UPGRADE;
          }
        };
    LogContext logContext = new LogContext("[offsets group " + raftGroupId + "] ");
    GroupCoordinatorShard.Builder builder =
        new GroupCoordinatorShard.Builder(shardConfig, groupConfigs);
    builder.withAuthorizerPlugin(authorizer);
    return builder
        .withLogContext(logContext)
        .withSnapshotRegistry(new SnapshotRegistry(logContext))
        .withTime(time)
        .withTimer(timers)
        .withExecutor(timers)
        .withCoordinatorMetrics(metrics)
        .withTopicPartition(new TopicPartition("offsets-group-" + raftGroupId, 0))
        .build();
  }

  Executor getWorker() {
    return worker;
  }

  ClusterClock getClock() {
    return clock;
  }

  /** Returns the names of the server-side assignors of the consumer protocol. */
  List<String> listAssignorNames() {
    return config.consumerGroupAssignors().stream().map(assignor -> assignor.name()).toList();
  }

  boolean isValidSessionTimeout(int sessionTimeoutMs) {
    return sessionTimeoutMs >= config.classicGroupMinSessionTimeoutMs()
        && sessionTimeoutMs <= config.classicGroupMaxSessionTimeoutMs();
  }

  private record LoopTime(EventLoop loop, ClusterClock clock, AtomicLong lastMillis)
      implements Time {
    @Override
    public long milliseconds() {
      // The worker reads the time too, and the cluster clock is confined to the loop.
      if (loop.inEventLoop()) {
        lastMillis.set(clock.getTimeMillis());
      }
      return lastMillis.get();
    }

    @Override
    public long nanoseconds() {
      return loop.nanoTime();
    }

    @Override
    public void sleep(long millis) {
      throw new UnsupportedOperationException(
          "cannot sleep for " + millis + " ms on the event loop");
    }
  }
}

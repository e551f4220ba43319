package io.stretchlog.metadata.config;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Every key of the {@code tuning} section. To add one, declare it here and read it with {@code
 * config.getTuning(region).get(Settings.NAME)}. {@code stretchlog settings} prints the list.
 */
public final class Settings {
  private static final Map<String, Setting<?>> BY_NAME = new TreeMap<>();

  // Section: transport

  public static final Setting<Integer> TRANSPORT_HEARTBEAT_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "transport.heartbeat_timeout_ms",
              500,
              100,
              600_000,
              "Silence after which a peer counts as down; heartbeats are sent five times as often."
                  + " Use the same value on all nodes."));

  public static final Setting<Boolean> TRANSPORT_RELAY =
      register(
          Setting.ofBoolean(
              "transport.relay",
              true,
              "Whether a session whose direct link is cut runs through the third region."));

  public static final Setting<String> TRANSPORT_CONGESTION_CONTROL =
      register(
          Setting.ofChoice(
              "transport.congestion_control",
              List.of("bbr", "system", "cubic", "reno"),
              "TCP congestion control between regions; if the kernel refuses it, the system default"
                  + " is used."));

  /**
   * With ACLs, {@code shared} compresses better, but sizes can reveal one topic's content to the
   * writer of another. Use it if all clients trust each other; see journal/link-compression.md.
   */
  public static final Setting<String> TRANSPORT_COMPRESSION =
      register(
          Setting.ofChoice(
              "transport.compression",
              List.of("auto", "shared", "off"),
              "Compression of backfill, and of replication between regions: auto keeps topics apart"
                  + " if clients authenticate, and shared never does."));

  public static final Setting<Integer> TRANSPORT_POLL_INTERVAL_MICROS =
      register(
          Setting.ofInt(
              "transport.poll_interval_micros",
              1_000,
              0,
              20_000,
              "Least time between two polls of the sockets. A write waits for up to three; a longer"
                  + " interval batches more and needs less CPU."));

  /** The value of a loop count with which each broker derives it from its processors. */
  public static final int AUTOMATIC_LOOP_COUNT = -1;

  public static final Setting<Integer> BROKER_REPLICA_LOOPS =
      register(
          Setting.ofInt(
              "broker.replica_loops",
              AUTOMATIC_LOOP_COUNT,
              AUTOMATIC_LOOP_COUNT,
              16,
              "Event loops for the replication and the logs of partitions; 0 runs them on the core"
                  + " event loop, and -1 starts up to 4, by the number of processors."));

  /** Saves CPU at the cost of latency; the measurements are in journal/cpu-per-message.md. */
  public static final Setting<Boolean> TRANSPORT_DEFER_COMPLETIONS =
      register(
          Setting.ofBoolean(
              "transport.defer_completions",
              false,
              "Whether finished disk I/O waits for the next poll of the sockets. It saves a wake-up"
                  + " and a packet per peer in each interval, and delays a write by up to two"
                  + " more. It always waits while the event loops share a thread."));

  /**
   * Relieves a busy core loop, but costs a lightly loaded node wake-ups. Enable it together with
   * {@link #BROKER_CLIENT_LOOPS}; see journal/several-cores.md.
   */
  public static final Setting<Boolean> TRANSPORT_LIVE_THREAD =
      register(
          Setting.ofBoolean(
              "transport.live_thread",
              false,
              "Whether the sockets and TLS of replication run on their own thread instead of the"
                  + " core event loop."));

  // Section: log

  public static final Setting<String> LOG_LEVEL =
      register(
          Setting.ofChoice(
              "log.level",
              List.of("info", "error", "warn", "debug", "trace"),
              "The level of a node's log; if set, it overrides STRETCHLOG_LOG_LEVEL."));

  // Section: storage

  public static final Setting<String> STORAGE_COMPRESSION =
      register(
          Setting.ofChoice(
              "storage.compression",
              List.of("zstd", "none"),
              "How segments are stored from feature level 2. With none, compressed"
                  + " segments stay readable."));

  // Section: replication

  // Section: partition

  public static final Setting<Integer> BACKFILL_TARGET_DELAY_MS =
      register(
          Setting.ofInt(
              "backfill.target_delay_ms",
              2,
              0,
              1_000,
              "Queueing delay that backfill may add to a link; 0 turns delay-based pacing off."));

  public static final Setting<Long> BACKFILL_MAX_BYTES_PER_SECOND =
      register(
          Setting.ofLong(
              "backfill.max_bytes_per_second",
              0,
              0,
              Long.MAX_VALUE,
              "Cap on the history that one broker receives from other brokers; 0 is unlimited."));

  public static final Setting<Long> SCRUB_BYTES_PER_SECOND =
      register(
          Setting.ofLong(
              "scrub.bytes_per_second",
              4L << 20,
              0,
              Long.MAX_VALUE,
              "Least rate at which a broker verifies stored records; 0 turns the scrub off."));

  public static final Setting<Long> SCRUB_INTERVAL_MS =
      register(
          Setting.ofLong(
              "scrub.interval_ms",
              3_600_000,
              1_000,
              31_536_000_000L,
              "Least time between the starts of two scrub passes."));

  // Section: kafka

  public static final Setting<Integer> BROKER_CLIENT_LOOPS =
      register(
          Setting.ofInt(
              "broker.client_loops",
              AUTOMATIC_LOOP_COUNT,
              AUTOMATIC_LOOP_COUNT,
              32,
              "Event loops for client connections, Produce and Fetch; 0 serves them on the core"
                  + " event loop, and -1 starts up to 4, by the number of processors."));

  /** Kept so that the configuration files of 0.2 still load. */
  public static final Setting<Integer> KAFKA_NETWORK_THREADS =
      register(
          Setting.ofInt(
              "kafka.network_threads",
              0,
              0,
              64,
              "Deprecated: a value above 0 replaces broker.client_loops, up to its limit."));

  public static final Setting<Integer> KAFKA_MAX_CONNECTIONS =
      register(
          Setting.ofInt(
              "kafka.max_connections",
              20_000,
              1,
              Integer.MAX_VALUE,
              "Client connections per broker; further ones are closed."));

  public static final Setting<Integer> KAFKA_MAX_REQUEST_BYTES =
      register(
          Setting.ofInt(
              "kafka.max_request_bytes",
              32 << 20,
              1024,
              48 << 20,
              "Largest request; a larger one closes its connection."));

  public static final Setting<Integer> KAFKA_MAX_DECOMPRESSED_BYTES =
      register(
          Setting.ofInt(
              "kafka.max_decompressed_bytes",
              64 << 20,
              1024,
              Integer.MAX_VALUE,
              "Largest total size of the records in one Produce request after decompression."));

  public static final Setting<Integer> KAFKA_CONNECTION_BUFFER_BYTES =
      register(
          Setting.ofInt(
              "kafka.connection_buffer_bytes",
              16 << 20,
              1024,
              Integer.MAX_VALUE,
              "Unanswered request bytes at which the broker stops reading from one connection."));

  public static final Setting<Long> KAFKA_REQUEST_BUFFER_BYTES =
      register(
          Setting.ofLong(
              "kafka.request_buffer_bytes",
              128L << 20,
              1024,
              Long.MAX_VALUE,
              "Unanswered request bytes of all connections at which the broker pushes back."));

  public static final Setting<Long> KAFKA_PRODUCE_WINDOW_BYTES =
      register(
          Setting.ofLong(
              "kafka.produce_window_bytes",
              2L << 20,
              1024,
              Long.MAX_VALUE,
              "A broker's initial window of Produce bytes. Under overload it keeps twice as many"
                  + " queued in replication, beyond the round trip."));

  public static final Setting<Long> KAFKA_RESPONSE_BUFFER_BYTES =
      register(
          Setting.ofLong(
              "kafka.response_buffer_bytes",
              128L << 20,
              1024,
              Long.MAX_VALUE,
              "Unsent response bytes of all connections. Fetch requests queue for this memory."));

  public static final Setting<Integer> KAFKA_IDLE_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "kafka.idle_timeout_ms",
              600_000,
              100,
              Integer.MAX_VALUE,
              "Time after which a connection without requests is closed."));

  public static final Setting<Integer> KAFKA_STALL_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "kafka.stall_timeout_ms",
              30_000,
              100,
              Integer.MAX_VALUE,
              "Time allowed to authenticate, to send a request or to read a response."));

  public static final Setting<Integer> KAFKA_MAX_FETCH_BYTES =
      register(
          Setting.ofInt(
              "kafka.max_fetch_bytes",
              16 << 20,
              1024,
              256 << 20,
              "Largest Fetch response, except for one oversized batch."));

  public static final Setting<Integer> KAFKA_MAX_FETCH_SESSION_PARTITIONS =
      register(
          Setting.ofInt(
              "kafka.max_fetch_session_partitions",
              500_000,
              0,
              Integer.MAX_VALUE,
              "Partitions that the fetch sessions of all connections may cache."));

  public static final Setting<Integer> KAFKA_FETCH_INTERVAL_MICROS =
      register(
          Setting.ofInt(
              "kafka.fetch_interval_micros",
              50_000,
              0,
              100_000,
              "Least time between Fetch responses to a consumer that has caught up, on a busy"
                  + " broker with many consumers; it shrinks with the load."));

  public static final Setting<Long> KAFKA_PRODUCE_QUOTA_BYTES_PER_SECOND =
      register(
          Setting.ofLong(
              "kafka.produce_quota_bytes_per_second",
              0,
              0,
              Long.MAX_VALUE,
              "Produce rate of one user, or unauthenticated client id, per broker; 0 is"
                  + " unlimited."));

  public static final Setting<Long> KAFKA_FETCH_QUOTA_BYTES_PER_SECOND =
      register(
          Setting.ofLong(
              "kafka.fetch_quota_bytes_per_second",
              0,
              0,
              Long.MAX_VALUE,
              "Fetch rate of one user, or unauthenticated client id, per broker; 0 is unlimited."));

  public static final Setting<Boolean> KAFKA_AUTO_CREATE_TOPICS =
      register(
          Setting.ofBoolean(
              "kafka.auto_create_topics",
              false,
              "Whether a Metadata request for an unknown topic creates it."));
  public static final Setting<Long> KAFKA_AUTO_CREATE_RETENTION_MS =
      register(
          Setting.ofLong(
              "kafka.auto_create_retention_ms",
              -1,
              -1,
              Long.MAX_VALUE,
              "The retention.ms of a topic created on first use. A limit deletes the old records"
                  + " that a mirror copies before the topic's settings."));

  public static final Setting<Integer> KAFKA_FORWARDING_GRACE_MS =
      register(
          Setting.ofInt(
              "kafka.forwarding_grace_ms",
              6_200,
              0,
              600_000,
              "Time that a former gateway still forwards for producers that cache their"
                  + " metadata."));

  public static final Setting<Integer> KAFKA_DRAIN_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "kafka.drain_timeout_ms",
              5_000,
              0,
              600_000,
              "Longest wait for the Produce requests in flight when a broker stops."));

  // Section: groups

  public static final Setting<Integer> GROUPS_REGION_EVICTION_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "groups.region_eviction_timeout_ms",
              1_500,
              1_500,
              3_600_000,
              "Time for which a region must be unreachable or degraded before its group members are"
                  + " evicted."));

  public static final Setting<Integer> GROUPS_CONSUMER_HEARTBEAT_INTERVAL_MS =
      register(
          Setting.ofInt(
              "groups.consumer_heartbeat_interval_ms",
              1_500,
              100,
              15_000,
              "Heartbeat interval of members that use group.protocol=consumer."));

  public static final Setting<Integer> GROUPS_INITIAL_REBALANCE_DELAY_MS =
      register(
          Setting.ofInt(
              "groups.initial_rebalance_delay_ms",
              3_000,
              0,
              300_000,
              "Time for which an empty classic group waits for further members."));

  public static final Setting<Integer> GROUPS_MAX_STATE_MIB =
      register(
          Setting.ofInt(
              "groups.max_state_mib",
              0,
              0,
              512,
              "Limit on a broker's committed offsets, and on its group members; 0 is 1/32 of the"
                  + " heap."));
  public static final Setting<Integer> GROUPS_OFFSETS_RETENTION_MINUTES =
      register(
          Setting.ofInt(
              "groups.offsets_retention_minutes",
              10_080,
              1,
              5_256_000,
              "Time for which committed offsets are kept once their group no longer uses them."));

  // Section: transactions

  public static final Setting<Integer> TRANSACTIONS_MAX_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "transactions.max_timeout_ms",
              3_600_000,
              1_000,
              86_400_000,
              "Limit on a producer's transaction.timeout.ms."));

  // Section: controller
  public static final Setting<Boolean> CONTROLLER_ADMIN_TLS =
      register(
          Setting.ofBoolean(
              "controller.admin_tls",
              true,
              "Serve the admin API over HTTPS with the controller's peer certificate, which must"
                  + " name its host. The default is false with 'insecure: true', and in a cluster"
                  + " that release 0.1.0 created."));
  public static final Setting<Integer> CONTROLLER_COPYSET_WIDTH =
      register(
          Setting.ofInt(
              "controller.copyset_width",
              1,
              1,
              10_000,
              "Brokers of each region that share partitions with one another."));
  public static final Setting<Integer> CONTROLLER_PARTITION_RANGE_LENGTH =
      register(
          Setting.ofInt(
              "controller.partition_range_length",
              10,
              1,
              10_000,
              "A new topic uses few enough brokers to give each this many partitions, but at least"
                  + " 10 per region. With 1 it uses all: more connections, more even load."));

  /**
   * Leaders in the central region take the longest round trip out of every write. It is off because
   * that region's failure then elects every partition instead of a third. Turn it on where steady
   * latency matters more than that pause. See {@code journal/leader-placement.md}.
   */
  public static final Setting<String> CONTROLLER_LEADER_REGION =
      register(
          new Setting<>(
              "controller.leader_region",
              "",
              String::strip,
              "The region that leads new partitions; if empty, each region leads a third."));

  public static final Setting<Integer> CONTROLLER_DEFAULT_PARTITION_COUNT =
      register(
          Setting.ofInt(
              "controller.default_partition_count",
              3,
              1,
              10_000,
              "Partitions of a topic that is created without a count."));
  public static final Setting<Integer> CONTROLLER_OFFSETS_PARTITION_COUNT =
      register(
          Setting.ofInt(
              "controller.offsets_partition_count",
              48,
              1,
              1_000,
              "Partitions of __consumer_offsets; read once, when the cluster is created."));
  public static final Setting<Integer> CONTROLLER_MAX_PARTITION_COUNT =
      register(
          Setting.ofInt(
              "controller.max_partition_count",
              200_000,
              1,
              1_000_000,
              "Limit on the partitions of all topics."));
  public static final Setting<Integer> CONTROLLER_MAX_STOPPED_PERCENT =
      register(
          Setting.ofInt(
              "controller.max_stopped_percent",
              17,
              1,
              100,
              "Share of a region's brokers that may hold permits at once; at least one may."));
  public static final Setting<Integer> CONTROLLER_REBALANCE_DELAY_MS =
      register(
          Setting.ofInt(
              "controller.rebalance_delay_ms",
              60_000,
              0,
              86_400_000,
              "How long a region must be healthy and unbalanced before replicas move."));
  public static final Setting<Integer> CONTROLLER_MAX_REBALANCE_MOVES =
      register(
          Setting.ofInt(
              "controller.max_rebalance_moves",
              32,
              1,
              10_000,
              "Moves that rebalancing runs at once."));
  public static final Setting<Integer> CONTROLLER_CLIENT_DRAIN_MS =
      register(
          Setting.ofInt(
              "controller.client_drain_ms",
              1_000,
              0,
              600_000,
              "Time that a draining broker gives its clients to switch to another."));
  public static final Setting<Integer> CONTROLLER_MAX_CLIENT_RAMP_MS =
      register(
          Setting.ofInt(
              "controller.max_client_ramp_ms",
              4_000,
              0,
              600_000,
              "Time over which a busy broker takes its clients back after a restart and its"
                  + " catch-up; 0 takes them at once."));
  public static final Setting<Integer> CONTROLLER_SHUTDOWN_DRAIN_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "controller.shutdown_drain_timeout_ms",
              3_000,
              0,
              600_000,
              "Limit on the drain of a node that stops without a permit."));

  // Section: supervisor

  public static final Setting<Integer> SUPERVISOR_STOP_TIMEOUT_MS =
      register(
          Setting.ofInt(
              "supervisor.stop_timeout_ms",
              30_000,
              100,
              3_600_000,
              "Time between SIGTERM and SIGKILL when the supervisor stops a node. Under a permit,"
                  + " SIGKILL also waits for the gate."));

  private Settings() {}

  /** Returns all settings, sorted by name. */
  public static List<Setting<?>> getAll() {
    return List.copyOf(BY_NAME.values());
  }

  public static Optional<Setting<?>> find(String name) {
    return Optional.ofNullable(BY_NAME.get(name));
  }

  private static <T> Setting<T> register(Setting<T> setting) {
    if (BY_NAME.put(setting.name(), setting) != null) {
      throw new IllegalStateException("setting " + setting.name() + " is declared twice");
    }
    return setting;
  }
}

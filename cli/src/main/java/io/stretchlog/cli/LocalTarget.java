package io.stretchlog.cli;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.RollingRestartInfo;
import io.stretchlog.bench.Target;
import io.stretchlog.bench.report.RunRecord;
import io.stretchlog.bench.workload.Fault;
import io.stretchlog.bench.workload.Key;
import io.stretchlog.bench.workload.OverrideScope;
import io.stretchlog.bench.workload.Workload;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.LocalCluster;
import io.stretchlog.local.LocalInfo;
import io.stretchlog.local.LocalNode;
import io.stretchlog.local.LocalOptions;
import io.stretchlog.local.wan.LinkStats;
import io.stretchlog.local.wan.WanSettings;
import io.stretchlog.metadata.config.BrokerConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lets a benchmark apply faults to a running {@link LocalCluster} and measure it. */
public final class LocalTarget implements Target {
  private static final String SNAPSHOT_NAME = "bench";
  private static final Duration IN_SYNC_TIMEOUT = Duration.ofMinutes(3);

  private final LocalCluster cluster;
  private final Set<Integer> pausedBrokerIds = new HashSet<>();
  private final Map<String, Object> description = new ConcurrentHashMap<>();

  private WanSettings originalWan = WanSettings.DEFAULTS;
  private List<Double> baseRttMs = originalWan.rttMs();
  private boolean hasAppliedFault;
  private @Nullable Thread rollingRestart;

  public LocalTarget(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /** Returns the options of a new cluster for {@code workload}. */
  public static LocalOptions createOptions(Workload workload) {
    LocalOptions options =
        new LocalOptions()
            .setBrokersPerRegion(workload.getInt(Key.BROKERS_PER_REGION))
            .changeWan(wan -> applyWanKeys(workload, wan));
    workload.getOverrides(OverrideScope.SERVER, "").forEach(options::setTuning);
    return options;
  }

  @Override
  public String getBootstrapServers(String region) throws IOException {
    return cluster.getBootstrapServers(region);
  }

  /** The workload's explicit WAN keys apply until {@link #removeFaults}. */
  @Override
  public void prepareRun(Workload workload) throws IOException, InterruptedException {
    if (cluster.getInfo().wanEmulatorPid() == null) {
      throw new IOException(
          "the cluster is down: run 'stretchlog local up --dir " + cluster.getDirectory() + "'");
    }
    for (Fault fault : workload.getFaults()) {
      if (fault.action().isMachineFault()) {
        throw createUnsupportedError(fault);
      } else if (fault.action().name().endsWith("_BROKER")) {
        findBrokerId(fault);
      }
    }
    if (!workload.getFaults().isEmpty()) {
      cluster.awaitInSync(IN_SYNC_TIMEOUT);
    }
    originalWan = cluster.readWanSettings();
    cluster.changeWan(wan -> applyWanKeys(workload, wan));
    baseRttMs = cluster.readWanSettings().rttMs();
    description.put("wan", cluster.readWanSettings());
    description.put("broker_count", cluster.readConfig().getBrokers().size());
  }

  @Override
  public void applyFault(Fault fault) throws IOException, InterruptedException {
    hasAppliedFault = true;
    List<String> arguments = fault.arguments();
    switch (fault.action()) {
      case ISOLATE -> cluster.isolate(arguments.getFirst());
      case CUT -> cluster.cut(arguments.get(0), arguments.get(1));
      case CUT_ONE_WAY -> cluster.cutOneWay(arguments.get(0), arguments.get(1));
      case HEAL -> {
        cluster.heal();
        cluster.changeWan(wan -> wan.withRttMs(baseRttMs));
      }
      case RTT -> cluster.changeWan(wan -> changeRtt(wan, arguments));
      // The load generator applies these.
      case MOVE_PRODUCERS, RETURN_PRODUCERS -> {}
      case LOSS ->
          cluster.changeWan(wan -> wan.withLossPercent(Double.parseDouble(arguments.getFirst())));
      case KILL_REGION -> {
        cluster.isolate(arguments.getFirst());
        cluster.killRegion(arguments.getFirst());
      }
      case START_REGION -> {
        cluster.healRegion(arguments.getFirst());
        cluster.startRegion(arguments.getFirst());
      }
      case KILL_BROKER -> getBroker(fault).killAndHold();
      case START_BROKER -> getBroker(fault).start();
      case PAUSE_BROKER -> {
        pausedBrokerIds.add(findBrokerId(fault));
        getBroker(fault).pause();
      }
      case RESUME_BROKER -> getBroker(fault).resume();
      case WIPE_BROKER -> {
        getBroker(fault).wipeDisk();
        getBroker(fault).start();
      }
      case SNAPSHOT_BROKER -> getBroker(fault).snapshotDisk(SNAPSHOT_NAME);
      case RESTORE_BROKER -> {
        getBroker(fault).restoreDisk(SNAPSHOT_NAME);
        getBroker(fault).start();
      }
      case ROLLING_RESTART -> {
        stopRollingRestart();
        rollingRestart =
            Thread.ofPlatform().daemon().name("rolling-restart").start(this::runRollingRestart);
      }
      default -> throw createUnsupportedError(fault);
    }
  }

  @Override
  public void removeFaults() throws IOException, InterruptedException {
    cluster.changeWan(wan -> originalWan);
    if (!hasAppliedFault) {
      return;
    }
    cluster.heal();
    for (int brokerId : pausedBrokerIds) {
      LocalNode broker = cluster.getNode(brokerId);
      if (broker.findProcess().isPresent()) {
        broker.resume();
      }
    }
    for (String region : LocalCluster.REGIONS) {
      cluster.startRegion(region);
    }
    stopRollingRestart();
  }

  @Override
  public Map<String, List<Long>> listProcesses() throws IOException {
    LocalInfo info = cluster.getInfo();
    return Map.of(
        RunRecord.SERVERS,
        info.listServerPids(),
        "wan_emulator",
        Stream.ofNullable(info.wanEmulatorPid()).toList());
  }

  @Override
  public OptionalLong readWanBytes() throws IOException {
    return OptionalLong.of(cluster.getLinkStats().stream().mapToLong(LinkStats::bytes).sum());
  }

  @Override
  public Map<String, Map<String, Long>> readServerCounters()
      throws IOException, InterruptedException {
    try (ClusterAdmin admin = cluster.createAdmin()) {
      ClusterStatus status = admin.getStatus();
      return status.isStale()
          ? Map.of()
          : Map.of(
              RunRecord.ELECTIONS,
              selectCounter(status, "electionWinCount"),
              RunRecord.LEADERSHIP_TRANSFERS,
              selectCounter(status, "leadershipTransferCount"));
    }
  }

  @Override
  public String getSystemName() {
    return "stretchlog";
  }

  @Override
  public Map<String, Object> describeRun() {
    return new TreeMap<>(description);
  }

  private static Map<String, Long> selectCounter(ClusterStatus status, String name) {
    return status.brokers().stream()
        .filter(broker -> broker.isUp() && broker.counters().containsKey(name))
        .collect(
            Collectors.toMap(
                broker -> broker.id() + "/" + broker.incarnation(),
                broker -> broker.counters().getOrDefault(name, 0L)));
  }

  private static WanSettings applyWanKeys(Workload workload, WanSettings wan) {
    return new WanSettings(
        workload.isSet(Key.RTT_MS) ? workload.getDoubles(Key.RTT_MS) : wan.rttMs(),
        wan.jitterMs(),
        workload.isSet(Key.LINK_MBIT) ? workload.getDouble(Key.LINK_MBIT) : wan.linkMbit(),
        workload.isSet(Key.LOSS_PERCENT)
            ? workload.getDouble(Key.LOSS_PERCENT)
            : wan.lossPercent());
  }

  private static WanSettings changeRtt(WanSettings wan, List<String> arguments) {
    List<Double> rttMs = new ArrayList<>(wan.rttMs());
    // The links a-b, a-c and b-c have the region index sums 1, 2 and 3.
    int indexSum = arguments.subList(0, 2).stream().mapToInt(Workload.REGIONS::indexOf).sum();
    rttMs.set(indexSum - 1, Double.valueOf(arguments.get(2)));
    return wan.withRttMs(rttMs);
  }

  private static IllegalArgumentException createUnsupportedError(Fault fault) {
    return new IllegalArgumentException(
        "workload key faults has '"
            + fault.formatAction()
            + "', which a local cluster cannot apply: use harness/compare.py");
  }

  private LocalNode getBroker(Fault fault) throws IOException {
    return cluster.getNode(findBrokerId(fault));
  }

  private int findBrokerId(Fault fault) throws IOException {
    List<BrokerConfig> brokers =
        cluster.readConfig().getRegion(fault.arguments().getFirst()).brokers();
    int index = Integer.parseInt(fault.arguments().get(1));
    if (index >= brokers.size()) {
      throw new IllegalArgumentException(
          "workload key faults has '"
              + fault.formatAction()
              + "', but the region has "
              + brokers.size()
              + " brokers");
    }
    return brokers.get(index).id();
  }

  /** Follows a gated rolling restart; an interrupt withdraws what remains of it. */
  private void runRollingRestart() {
    long startNanos = System.nanoTime();
    try (ClusterAdmin admin = cluster.createAdmin()) {
      RollingRestartInfo restart = admin.call(client -> client.startRollingRestart(null));
      long id = restart.rollingRestartId();
      try {
        while (!restart.isFinished()) {
          Thread.sleep(500);
          restart = admin.call(client -> client.getRollingRestart(id));
        }
      } catch (InterruptedException | IOException e) {
        Thread.interrupted();
        admin.run(client -> client.cancelRollingRestart(id));
      }
      description.put(
          "rolling_restart",
          restart.restartedCount()
              + " of "
              + restart.nodeCount()
              + " nodes in "
              + Durations.format(Duration.ofNanos(System.nanoTime() - startNanos)));
    } catch (IOException | InterruptedException e) {
      description.put("rolling_restart", "failed: " + e);
    }
  }

  private void stopRollingRestart() throws InterruptedException {
    if (rollingRestart != null) {
      rollingRestart.interrupt();
      rollingRestart.join();
    }
  }
}

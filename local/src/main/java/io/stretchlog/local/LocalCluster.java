package io.stretchlog.local;

import io.stretchlog.admin.AdminTokens;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.local.wan.Direction;
import io.stretchlog.local.wan.LinkStats;
import io.stretchlog.local.wan.WanClient;
import io.stretchlog.local.wan.WanSettings;
import io.stretchlog.local.wan.WanState;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.supervisor.Request;
import io.stretchlog.supervisor.SupervisorClient;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/**
 * A cluster of regions {@code a}, {@code b} and {@code c} on this machine: one process per node and
 * supervisor, and a WAN emulator between the regions. All state is in its directory, so any number
 * of instances and commands can act on the same cluster. The processes run the command line's main
 * class, which must be on the class path; they survive this JVM unless {@link #close} ends them.
 */
public final class LocalCluster implements AutoCloseable {
  public static final List<String> REGIONS = LocalLayout.REGIONS;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(2);

  private final LocalLayout layout;
  private final LocalProcesses processes;

  private LocalCluster(LocalLayout layout) throws IOException {
    this.layout = layout;
    processes = new LocalProcesses(layout);
  }

  /** Returns the existing cluster in {@code directory}, whether it runs or not. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!new LocalLayout(directory).holdsCluster()) {
      throw new IOException(
          directory
              + " holds no local cluster: create one with 'stretchlog local up --dir "
              + directory
              + "'");
    }
    return new LocalCluster(new LocalLayout(directory.toRealPath()));
  }

  /** Creates the files of a cluster in the empty {@code directory}, and starts no process. */
  public static LocalCluster create(Path directory, LocalOptions options) throws IOException {
    new LocalLayout(Files.createDirectories(directory).toRealPath()).create(options);
    return open(directory);
  }

  /**
   * Creates the cluster if {@code directory} holds none, starts whatever is down, ends all faults,
   * and waits until it is ready. If that fails for a cluster that was down, it is stopped again.
   */
  public static LocalCluster start(Path directory, LocalOptions options)
      throws IOException, InterruptedException {
    LocalLayout layout = new LocalLayout(Files.createDirectories(directory).toRealPath());
    try (FileChannel lock =
        StateFiles.lock(
            directory.resolve("up.lock"), "another 'local up' is running in " + directory)) {
      boolean wasRunning = layout.holdsCluster() && new LocalProcesses(layout).isAnyRunning();
      if (layout.holdsCluster()) {
        layout.update(options, wasRunning);
      } else {
        layout.create(options);
      }
      LocalCluster cluster = new LocalCluster(layout);
      try {
        cluster.startProcesses();
        cluster.awaitReady(options.timeout);
      } catch (IOException | InterruptedException | RuntimeException e) {
        if (!wasRunning) {
          cluster.killAll();
        }
        throw e;
      }
      return cluster;
    }
  }

  public Path getConfigFile() {
    return layout.getConfigFile();
  }

  public Path getDirectory() {
    return layout.directory();
  }

  /** Returns the configuration with the brokers that the supervisors added, moved or removed. */
  public ClusterConfig readConfig() throws IOException {
    return processes.readConfig();
  }

  public String getBootstrapServers(String region) throws IOException {
    return formatBootstrapServers(getSupervisor(region).readRegion());
  }

  public LocalInfo getInfo() throws IOException {
    Map<ProcessTag, Long> pids = new HashMap<>();
    ProcessTag.findAll().forEach((tag, process) -> pids.put(tag, process.pid()));
    ClusterConfig config = readConfig();
    Map<String, LocalInfo.Region> regions = new TreeMap<>();
    for (String name : REGIONS) {
      SupervisorClient supervisor = getSupervisor(name);
      RegionConfig region = supervisor.readRegion();
      List<LocalInfo.Broker> brokers =
          region.brokers().stream()
              .map(broker ->
                  new LocalInfo.Broker(
                      broker.id(),
                      pids.get(supervisor.getNodeTag(broker.id())),
                      broker.dataDirectory().toString(),
                      broker.getClientAddress().toString(),
                      broker.httpPort() == null
                          ? null
                          : "http://" + new HostPort(broker.host(), broker.httpPort())))
              .toList();
      ControllerConfig controller = region.controller();
      regions.put(
          name,
          new LocalInfo.Region(
              formatBootstrapServers(region),
              brokers,
              controller.id(),
              pids.get(supervisor.getNodeTag(controller.id())),
              config.getAdminUri(name).toString(),
              AdminTokens.formatStatusPageUrl(config, name),
              controller.dataDirectory().toString(),
              pids.get(processes.getSupervisorTag(name)),
              supervisor.getLogDirectory().toString()));
    }
    return new LocalInfo(
        regions, layout.getConfigFile().toString(), pids.get(processes.getWanTag()));
  }

  /** Returns a client of all three controllers, which the caller closes. */
  public ClusterAdmin createAdmin() throws IOException {
    return ClusterAdmin.create(readConfig(), REGIONS);
  }

  public SupervisorClient getSupervisor(String region) {
    return processes.getSupervisor(region);
  }

  /** Returns the faults of one broker or controller. */
  public LocalNode getNode(int nodeId) throws IOException {
    ClusterConfig config = readConfig();
    return new LocalNode(layout, processes, config.getRegionOf(nodeId), config.getNode(nodeId));
  }

  /** Creates a topic and waits until its partitions have leaders. */
  public void createTopic(String name, int partitionCount, Map<String, String> configs)
      throws IOException, InterruptedException {
    try (ClusterAdmin admin = createAdmin()) {
      admin.run(client -> client.createTopic(name, partitionCount, configs));
      if (!admin.awaitLeaders(name, LEADER_TIMEOUT)) {
        throw new IOException(
            "topic "
                + name
                + " has partitions without a leader after "
                + LEADER_TIMEOUT.toSeconds()
                + " s");
      }
    }
  }

  /** Waits until every node is up and serving, and every partition has a leader. */
  public void awaitReady(Duration timeout) throws IOException, InterruptedException {
    awaitStatus(timeout, new Readiness(processes)::findObstacle);
  }

  /** Waits until the cluster is ready, all replicas are in sync and no move is in progress. */
  public void awaitInSync(Duration timeout) throws IOException, InterruptedException {
    Readiness readiness = new Readiness(processes);
    awaitStatus(
        timeout,
        status ->
            readiness
                .findObstacle(status)
                .or(() ->
                    status.underReplicatedCount() + status.moveCount() == 0
                        ? Optional.empty()
                        : Optional.of(
                            status.underReplicatedCount()
                                + " partitions are under-replicated and "
                                + status.moveCount()
                                + " are moving")));
  }

  /** Silently cuts both links of {@code region}. Its clients still reach its brokers. */
  public void isolate(String region) throws IOException {
    setRegionCut(region, true);
  }

  /** Ends the cuts on both links of {@code region}. */
  public void healRegion(String region) throws IOException {
    setRegionCut(region, false);
  }

  private void setRegionCut(String region, boolean isCut) throws IOException {
    checkRegion(region);
    createWanClient()
        .setCut(
            listDirections().stream()
                .filter(link -> link.from().equals(region) || link.to().equals(region))
                .toList(),
            isCut);
  }

  /** Silently cuts the link between two regions. Cuts accumulate until {@link #heal}. */
  public void cut(String first, String second) throws IOException {
    Direction direction = new Direction(checkRegion(first), checkRegion(second));
    createWanClient().setCut(List.of(direction, direction.reverse()), true);
  }

  /** Silently blocks what {@code from} sends to {@code to}. */
  public void cutOneWay(String from, String to) throws IOException {
    createWanClient().setCut(List.of(new Direction(checkRegion(from), checkRegion(to))), true);
  }

  /** Ends all cuts. */
  public void heal() throws IOException {
    createWanClient().setCut(listDirections(), false);
  }

  /** Changes the conditions on the links, also for later restarts. */
  public void changeWan(UnaryOperator<WanSettings> change) throws IOException {
    createWanClient().configure(layout.changeWanSettings(change).settings());
  }

  public WanSettings readWanSettings() throws IOException {
    return WanState.read(layout.getWanStateFile()).settings();
  }

  public List<LinkStats> getLinkStats() throws IOException {
    return createWanClient().getLinkStats();
  }

  /** Sends SIGKILL to the region's supervisor, controller and brokers. */
  public void killRegion(String region) throws IOException, InterruptedException {
    processes.killRegions(List.of(checkRegion(region)));
  }

  /**
   * Starts the region's supervisor, and waits until its nodes have processes. It does not wait for
   * them to rejoin, which a cut may prevent.
   */
  public void startRegion(String region) throws IOException, InterruptedException {
    processes.startWanEmulator();
    processes.startSupervisor(region);
    for (NodeConfig node : getSupervisor(region).readRegion().getNodes()) {
      getNode(node.id()).start();
    }
  }

  /** Sends SIGKILL to every process. The data stays. */
  public void killAll() throws IOException, InterruptedException {
    processes.killAll();
  }

  /** Shuts the nodes down and ends every process. The data stays. */
  public void stop() throws IOException, InterruptedException {
    processes.stopAll();
  }

  /** Ends every process at once, even in an interrupted thread. The data stays. */
  @Override
  public void close() throws IOException {
    boolean interrupted = Thread.interrupted();
    try {
      killAll();
    } catch (InterruptedException e) {
      interrupted = true;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void startProcesses() throws IOException, InterruptedException {
    Credentials.createMissing(readConfig(), List.of());
    layout.getLoadBalancer().start(readConfig());
    layout.getObjectStorage().start(readConfig());
    processes.startWanEmulator();
    createWanClient().configure(readWanSettings());
    heal();
    Map<ProcessTag, ProcessHandle> running = ProcessTag.findAll();
    for (String region : REGIONS) {
      processes.startSupervisor(region);
      SupervisorClient supervisor = getSupervisor(region);
      for (int nodeId : supervisor.readState().getHeldNodeIds()) {
        supervisor.send(new Request.SetHeld(nodeId, false));
      }
      for (Map.Entry<ProcessTag, ProcessHandle> process : running.entrySet()) {
        if (supervisor.isNodeTag(process.getKey()) && Processes.isPaused(process.getValue())) {
          Processes.setPaused(process.getValue(), false);
        }
      }
    }
  }

  private interface StatusCheck {
    Optional<String> findObstacle(ClusterStatus status) throws IOException;
  }

  private void awaitStatus(Duration timeout, StatusCheck check)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    CrashLoopDetector crashLoops = new CrashLoopDetector(processes);
    try (ClusterAdmin admin = createAdmin()) {
      while (true) {
        Optional<String> obstacle;
        try {
          obstacle = check.findObstacle(admin.getStatus());
        } catch (IOException e) {
          obstacle = Optional.of(String.valueOf(e.getMessage()));
        }
        if (obstacle.isEmpty()) {
          return;
        }
        crashLoops.checkNodes();
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException(
              "the cluster is not ready after "
                  + timeout.toSeconds()
                  + " s: "
                  + obstacle.get()
                  + ". The logs are in "
                  + getDirectory()
                  + "/*/supervisor/logs");
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
  }

  private WanClient createWanClient() throws IOException {
    return new WanClient(WanState.read(layout.getWanStateFile()).controlAddress());
  }

  private String checkRegion(String region) {
    getSupervisor(region);
    return region;
  }

  private static List<Direction> listDirections() {
    return REGIONS.stream()
        .flatMap(from ->
            REGIONS.stream().filter(to -> !to.equals(from)).map(to -> new Direction(from, to)))
        .toList();
  }

  private static String formatBootstrapServers(RegionConfig region) {
    return region.brokers().stream()
        .map(broker -> broker.getClientAddress().toString())
        .collect(Collectors.joining(","));
  }
}

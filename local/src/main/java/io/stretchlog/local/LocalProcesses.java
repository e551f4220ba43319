package io.stretchlog.local;

import io.stretchlog.local.wan.WanState;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.HostPort;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.SupervisorClient;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.JavaLauncher;
import io.stretchlog.supervisor.process.JvmSizing;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.UngatedStopSignal;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Finds, starts and ends the processes of one local cluster. */
final class LocalProcesses {
  private static final Duration WAN_START_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration GRACEFUL_STOP_TIMEOUT = Duration.ofSeconds(15);

  /** A new process shows its tag only once exec has completed. */
  private static final Duration EXEC_GRACE_PERIOD = Duration.ofMillis(100);

  private final LocalLayout layout;
  private final ClusterConfig config;
  private final String scope;
  private final Map<String, SupervisorClient> supervisors = new TreeMap<>();

  LocalProcesses(LocalLayout layout) throws IOException {
    this.layout = layout;
    config = ConfigFile.read(layout.getConfigFile());
    scope = ProcessTag.computeScope(config.getClusterId(), layout.directory());
    for (String region : config.getRegionNames()) {
      supervisors.put(region, new SupervisorClient(config, region));
    }
  }

  SupervisorClient getSupervisor(String region) {
    config.getRegion(region);
    return Objects.requireNonNull(supervisors.get(region));
  }

  ProcessTag getSupervisorTag(String region) {
    return new ProcessTag(scope, "supervisor-" + region);
  }

  ProcessTag getWanTag() {
    return new ProcessTag(scope, "wan");
  }

  /** Returns the configuration with the brokers that the supervisors added, moved or removed. */
  ClusterConfig readConfig() throws IOException {
    ClusterConfig current = config;
    for (String region : config.getRegionNames()) {
      current = current.withRegion(region, getSupervisor(region).readRegion());
    }
    return current;
  }

  boolean isAnyRunning() {
    return ProcessTag.findAll().keySet().stream()
        .anyMatch(tag -> tag.scope().equals(scope) || isNodeOf(config.getRegionNames(), tag));
  }

  void startWanEmulator() throws IOException, InterruptedException {
    if (ProcessTag.findAll().containsKey(getWanTag())) {
      return;
    }
    HostPort controlAddress = WanState.read(layout.getWanStateFile()).controlAddress();
    checkPortIsFree(controlAddress.host(), controlAddress.port());
    Process process =
        JavaLauncher.forCurrentVersion()
            .start(
                getWanTag(),
                List.of("-XX:+UseSerialGC", "-Xms64m", "-Xmx512m", "-XX:MaxDirectMemorySize=8g"),
                List.of(WanProcess.class.getName(), layout.directory().toString()),
                layout.getWanLogFile());
    long deadlineNs = System.nanoTime() + WAN_START_TIMEOUT.toNanos();
    while (!FreePorts.isListening(controlAddress.host(), controlAddress.port())) {
      if (process.waitFor(20, TimeUnit.MILLISECONDS) || System.nanoTime() - deadlineNs > 0) {
        throw new IOException("the WAN emulator did not start: see " + layout.getWanLogFile());
      }
    }
  }

  void startSupervisor(String region) throws IOException {
    Map<ProcessTag, ProcessHandle> running = ProcessTag.findAll();
    SupervisorClient supervisor = getSupervisor(region);
    if (running.containsKey(getSupervisorTag(region))) {
      return;
    }
    for (NodeConfig node : supervisor.readRegion().getNodes()) {
      if (!running.containsKey(supervisor.getNodeTag(node.id()))) {
        for (int port : node.getPorts()) {
          checkPortIsFree(node.getBindHost(), port);
        }
      }
    }
    JavaLauncher.forCurrentVersion()
        .start(
            getSupervisorTag(region),
            JvmSizing.getSmallProcessOptions(),
            List.of(
                JavaLauncher.CLI_MAIN_CLASS,
                "run",
                "supervisor",
                "--config",
                layout.getConfigFile().toString(),
                "--region",
                region),
            getSupervisorLogFile(region));
  }

  Path getSupervisorLogFile(String region) {
    return getSupervisor(region).getLogDirectory().resolve("supervisor.log");
  }

  void killSupervisors(List<String> regions) throws IOException, InterruptedException {
    Set<ProcessTag> tags = regions.stream().map(this::getSupervisorTag).collect(Collectors.toSet());
    killMatching(tags::contains);
  }

  void killRegions(List<String> regions) throws IOException, InterruptedException {
    Set<ProcessTag> supervisorTags =
        regions.stream().map(this::getSupervisorTag).collect(Collectors.toSet());
    killMatching(tag -> supervisorTags.contains(tag) || isNodeOf(regions, tag));
  }

  void killAll() throws IOException, InterruptedException {
    layout.getLoadBalancer().kill();
    killMatching(tag -> tag.scope().equals(scope) || isNodeOf(config.getRegionNames(), tag));
    layout.getObjectStorage().kill();
  }

  /** Lets the nodes shut down without the gate, and kills what remains after a timeout. */
  void stopAll() throws IOException, InterruptedException {
    killSupervisors(config.getRegionNames());
    List<ProcessHandle> nodes =
        findMatching(tag -> isNodeOf(config.getRegionNames(), tag)).stream()
            .filter(node -> !Processes.isPaused(node))
            .toList();
    UngatedStopSignal.sendTo(nodes);
    Processes.awaitExit(nodes, GRACEFUL_STOP_TIMEOUT);
    killAll();
  }

  /** Repeats until nothing matches, because a supervisor may have just started a node. */
  private static void killMatching(Predicate<ProcessTag> filter)
      throws IOException, InterruptedException {
    for (List<ProcessHandle> found = findMatching(filter);
        !found.isEmpty();
        found = findMatching(filter)) {
      Processes.kill(found);
      Thread.sleep(EXEC_GRACE_PERIOD);
    }
  }

  private static List<ProcessHandle> findMatching(Predicate<ProcessTag> filter) {
    return ProcessTag.findAll().entrySet().stream()
        .filter(entry -> filter.test(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  private boolean isNodeOf(List<String> regions, ProcessTag tag) {
    return regions.stream().anyMatch(region -> getSupervisor(region).isNodeTag(tag));
  }

  private void checkPortIsFree(String host, int port) throws IOException {
    if (!FreePorts.isFree(host, port)) {
      throw new IOException(
          "another process uses "
              + new HostPort(host, port)
              + ": end it, or change the port in "
              + layout.directory());
    }
  }
}

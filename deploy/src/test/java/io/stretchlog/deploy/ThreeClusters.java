package io.stretchlog.deploy;

import static io.stretchlog.deploy.Waits.waitFor;

import io.fabric8.kubernetes.client.KubernetesClientException;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.local.wan.Direction;
import io.stretchlog.local.wan.WanEmulator;
import io.stretchlog.local.wan.WanSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three control planes with one Stretchlog region each, connected through the WAN emulator. */
final class ThreeClusters {
  private static final List<String> REGION_NAMES = List.of("a", "b", "c");

  private final Path directory;
  private final List<KubernetesRegion> regions = new CopyOnWriteArrayList<>();
  private final List<String> stoppedPodNames = new CopyOnWriteArrayList<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private WanEmulator wan;

  ThreeClusters(Path directory) {
    this.directory = directory;
  }

  /**
   * Installs the chart in each cluster. Each has one Kubernetes node, so one drain evicts all its
   * pods.
   */
  void installRegions(boolean usesPreviousRelease) throws IOException {
    Release release = Release.unpack(directory);
    Release installed = usesPreviousRelease ? Release.PREVIOUS : release;
    String prefix = "127." + ThreadLocalRandom.current().nextInt(1, 255) + ".";
    int firstSubnet = ThreadLocalRandom.current().nextInt(0, 250);
    List<ControlPlane> controlPlanes = new ArrayList<>();
    for (String name : REGION_NAMES) {
      controlPlanes.add(
          new ControlPlane(directory.resolve(name), prefix + (firstSubnet + controlPlanes.size())));
    }
    String wanAddress = controlPlanes.getFirst().getAddress(2);
    wan =
        new WanEmulator(
            InetAddress.getByName(wanAddress),
            Map.of("a", 0, "b", 0, "c", 0),
            WanSettings.DEFAULTS);
    Files.writeString(directory.resolve("cluster.yaml"), formatConfig(controlPlanes, wanAddress));
    // This JVM has no cluster DNS, so it reaches Services and pods by their addresses.
    Stream<String> hostOptions =
        controlPlanes.stream()
            .flatMap(controlPlane -> IntStream.range(32, 128).mapToObj(controlPlane::getAddress))
            .map(address -> "--controller-host=" + address);
    Stream<String> command =
        Stream.of(
            "certificates",
            "create",
            "--config=cluster.yaml",
            "--controller-host=stretchlog-admin.stretchlog.svc");
    installed
        .startCommand(directory, Stream.concat(command, hostOptions).toArray(String[]::new))
        .awaitSuccess();
    installed.startCommand(directory, "init", "--config", "cluster.yaml").awaitSuccess();
    controlPlanes.forEach(ControlPlane::startControllers);
    for (ControlPlane controlPlane : controlPlanes) {
      String name = REGION_NAMES.get(regions.size());
      controlPlane.runKubectl("create namespace stretchlog");
      regions.add(
          new KubernetesRegion(
              name,
              controlPlane,
              new StandInKubelet(controlPlane, release, sandbox -> checkStop(name, sandbox)),
              release,
              directory));
      regions.getLast().kubelet().registerNode("node-1");
      regions.getLast().prepareNamespace();
      regions.getLast().createSchedulerTokenSecret();
      regions.getLast().installChart(installed);
    }
  }

  private String formatConfig(List<ControlPlane> controlPlanes, String wanAddress) {
    // Two cores may run all of this, so a process can miss the default heartbeat timeout without
    // any fault.
    StringBuilder text =
        new StringBuilder(
            """
            peer_tls: {certificate_file: "tls/{region}.crt", private_key_file: "tls/{region}.key", ca_file: tls/ca.crt}
            admin_token_file: tls/{region}.token
            client_security:
              tls: {certificate_file: /etc/stretchlog/peer-tls/tls.crt, private_key_file: /etc/stretchlog/peer-tls/tls.key}
              scram: true
              bootstrap_user: {name: admin, password_file: /etc/stretchlog/client/admin-password}
            tuning: {transport: {heartbeat_timeout_ms: 2000}}
            regions:
            """);
    for (int index = 0; index < REGION_NAMES.size(); index++) {
      String name = REGION_NAMES.get(index);
      text.append(
          """
            %s:
              cross_region_proxy: %s:%d
              controller: {id: %d, host: %s, peer_port: 9093, admin_port: 9080, data_directory: /var/lib/stretchlog}
          """
              .formatted(
                  name,
                  wanAddress,
                  wan.getPort(name),
                  1001 + index,
                  controlPlanes.get(index).getAddress(KubernetesRegion.CONTROLLER_SERVICE_OCTET)));
    }
    return text.toString();
  }

  /**
   * Every partition has one replica in each region. So no two replicas stop together if, whenever a
   * node is signalled, every node of the other regions has a process that is not stopping and that
   * accepts connections. This uses the processes alone, not the controller's view of them.
   */
  private void checkStop(String regionName, PodSandbox stopping) {
    if (Role.parseNodeId(stopping.getName()).isEmpty()) {
      return;
    }
    stoppedPodNames.add(stopping.getName());
    for (KubernetesRegion other : regions) {
      long servingCount =
          other.kubelet().getSandboxes().stream()
              .filter(sandbox ->
                  Role.parseNodeId(sandbox.getName()).isPresent()
                      && !sandbox.isStopping
                      && sandbox.isAcceptingConnections())
              .count();
      // The tests scale only the region whose nodes they stop.
      if (!other.name().equals(regionName) && servingCount < 3) {
        violations.add(
            stopping.getName()
                + " was stopped while region "
                + other.name()
                + " ran "
                + servingCount
                + " of its 3 nodes");
      }
    }
  }

  List<KubernetesRegion> getRegions() {
    return regions;
  }

  /** Returns the brokers and controllers that were signalled, in order. The caller may clear it. */
  List<String> getStoppedPodNames() {
    return stoppedPodNames;
  }

  List<String> getViolations() {
    return violations;
  }

  void setIsolated(String regionName, boolean isIsolated) {
    wan.setCut(
        REGION_NAMES.stream()
            .filter(other -> !other.equals(regionName))
            .flatMap(other ->
                Stream.of(new Direction(regionName, other), new Direction(other, regionName)))
            .toList(),
        isIsolated);
  }

  ClusterStatus getStatus() throws IOException {
    try (AdminClient admin = regions.getFirst().connectAdmin()) {
      return admin.getStatus();
    }
  }

  /** Waits until all replicas are in sync, no permit is open, and every region is ready. */
  void awaitSteadyState() {
    waitFor("a steady state")
        .pollInterval(Duration.ofMillis(300))
        .ignoreExceptions()
        .until(
            this::getStatus,
            status ->
                !status.isStale()
                    && status.isReady()
                    && status.underReplicatedCount() == 0
                    && status.permits().isEmpty());
    regions.forEach(KubernetesRegion::awaitReady);
  }

  /**
   * Prints each cluster's objects, warnings and controller status, and the end of each pod's log.
   */
  void printDiagnostics() throws IOException {
    for (KubernetesRegion region : regions) {
      for (String query :
          List.of(
              "stretchlogregion,pods,persistentvolumeclaims,poddisruptionbudgets,leases -o wide",
              "events --field-selector type=Warning")) {
        ChildProcess state = region.controlPlane().startKubectl("get --request-timeout=10s", query);
        state.awaitExit();
        System.err.println("==> region " + region.name() + "\n" + state.readOutput());
      }
      try (AdminClient admin = region.connectAdmin()) {
        System.err.println(admin.getStatus());
      } catch (IOException | KubernetesClientException e) {
        System.err.println("No controller status: " + e);
      }
      try (Stream<Path> logs = Files.list(region.controlPlane().getDirectory().resolve("logs"))) {
        logs.filter(file -> file.getFileName().toString().startsWith("stretchlog-"))
            .sorted()
            .forEach(log -> System.err.println("==> " + log + "\n" + ChildProcess.readTail(log)));
      }
    }
    System.err.println("All logs are kept in " + directory);
  }

  void stopClusters() throws InterruptedException {
    for (KubernetesRegion region : regions) {
      region.kubelet().close();
    }
    ChildProcess.killAll();
    if (wan != null) {
      wan.close();
    }
  }
}

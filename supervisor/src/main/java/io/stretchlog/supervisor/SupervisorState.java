package io.stretchlog.supervisor;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.RegionConfig;
import io.stretchlog.metadata.config.SupervisorConfig;
import io.stretchlog.supervisor.process.FreePorts;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Everything that a supervisor persists. {@link StateStore} guards it; clients read a copy. */
@JsonAutoDetect(
    fieldVisibility = JsonAutoDetect.Visibility.ANY,
    getterVisibility = JsonAutoDetect.Visibility.NONE,
    isGetterVisibility = JsonAutoDetect.Visibility.NONE)
public final class SupervisorState {
  static final int FORMAT_VERSION = 1;

  private static final int MAX_FINISHED_TASKS = 200;
  private static final int MAX_REQUEST_RESULTS = 100;

  /** The ports of a broker that was added or rescheduled. */
  record Ports(int peerPort, int clientPort, int httpPort) {
    static Ports allocate(ClusterConfig config, String host) throws IOException {
      FreePorts ports =
          new FreePorts(
              config.getNodes().stream().flatMap(node -> node.getPorts().stream()).toList());
      return new Ports(ports.allocate(host), ports.allocate(host), ports.allocate(host));
    }
  }

  /**
   * A node runs {@code nodeLib} until the supervisor itself no longer runs {@code supervisorLib}.
   *
   * @param unpermittedStart set while {@code nodeLib} applies only to the node's latest process
   */
  record Upgrade(
      String supervisorLib, String nodeLib, @Nullable UnpermittedStart unpermittedStart) {}

  /** A start from the release of a task that had not stopped the node. */
  record UnpermittedStart(long taskId, @Nullable Upgrade previousUpgrade) {}

  int version = FORMAT_VERSION;
  Policy policy = Policy.DEFAULT;
  long churnStep;
  final Map<Integer, Upgrade> upgradesByNodeId = new TreeMap<>();
  final Map<Integer, Ports> brokerPorts = new TreeMap<>();
  final Set<Integer> addedBrokerIds = new TreeSet<>();

  /** The data directory of each added broker, relative to the supervisor's. */
  final Map<Integer, String> brokerDirectories = new TreeMap<>();

  final Set<Integer> removedBrokerIds = new TreeSet<>();
  final Set<Integer> heldNodeIds = new TreeSet<>();

  /** The error of each recent request, or "" if it was accepted; makes requests idempotent. */
  final Map<String, String> requestResults = new LinkedHashMap<>();

  private long nextTaskId = 1;
  private final List<Task> tasks = new ArrayList<>();

  public Policy getPolicy() {
    return policy;
  }

  public List<Integer> getHeldNodeIds() {
    return List.copyOf(heldNodeIds);
  }

  /** Returns the open tasks and the most recent finished ones, oldest first. */
  public List<Task> getTasks() {
    return List.copyOf(tasks);
  }

  public List<Task> getOpenTasks() {
    return tasks.stream().filter(task -> !task.phase().isFinal()).toList();
  }

  /**
   * Returns the node's task that may advance: one that is stopping the node, else one that awaits a
   * recorded permit (the controller allows one per node), else one that is recovering, else the
   * oldest.
   */
  Optional<Task> findOpenTask(int nodeId) {
    return getOpenTasks().stream()
        .filter(task -> task.disruption().nodeId() == nodeId)
        .min(
            Comparator.comparing((Task task) -> task.phase() != Task.Phase.STOPPING)
                .thenComparing(
                    task -> task.phase() == Task.Phase.RECOVERING || task.permitId() == 0)
                .thenComparing(task -> task.phase() != Task.Phase.RECOVERING)
                .thenComparing(Task::taskId));
  }

  /** Returns the node's open tasks that request a release, newest first. */
  List<Task> listUpgradeTasks(int nodeId) {
    return getOpenTasks().reversed().stream()
        .filter(task ->
            task.disruption().nodeId() == nodeId
                && task.libDirectory() != null
                && (!task.cancelRequested() || task.phase().hasStoppedNode()))
        .toList();
  }

  void addTask(
      String requestId, Disruption disruption, long permitId, @Nullable String libDirectory) {
    Task.Phase phase =
        disruption.removesNode() ? Task.Phase.DECOMMISSIONING : Task.Phase.AWAITING_PERMIT;
    tasks.add(
        new Task(
            nextTaskId++, requestId, disruption, phase, permitId, false, "", libDirectory, null));
    List<Task> finished = tasks.stream().filter(task -> task.phase().isFinal()).toList();
    tasks.removeAll(finished.subList(0, Math.max(0, finished.size() - MAX_FINISHED_TASKS)));
  }

  void updateTask(long taskId, UnaryOperator<Task> change) {
    tasks.replaceAll(task -> task.taskId() == taskId ? change.apply(task) : task);
  }

  void addRequestResult(String requestId, String error) {
    requestResults.put(requestId, error);
    if (requestResults.size() > MAX_REQUEST_RESULTS) {
      requestResults.remove(requestResults.keySet().iterator().next());
    }
  }

  /**
   * Fixes each added broker's directory, so that it does not follow a change of the controller's.
   */
  void recordBrokerDirectories(RegionConfig region) {
    Path base = Objects.requireNonNull(region.supervisor()).dataDirectory();
    for (int id : addedBrokerIds) {
      brokerDirectories.put(id, base.relativize(getAddedBrokerDirectory(region, id)).toString());
    }
  }

  Path getAddedBrokerDirectory(RegionConfig region, int brokerId) {
    String recorded = brokerDirectories.get(brokerId);
    SupervisorConfig supervisor = region.supervisor();
    return recorded == null || supervisor == null
        ? region.controller().dataDirectory().resolveSibling("broker-" + brokerId)
        : supervisor.dataDirectory().resolve(recorded).normalize();
  }

  /** Returns {@code config} with the brokers that this supervisor added, moved or removed. */
  ClusterConfig applyTo(ClusterConfig config, String regionName) {
    RegionConfig region = config.getRegion(regionName);
    Map<Integer, BrokerConfig> brokers = new TreeMap<>();
    region.brokers().forEach(broker -> brokers.put(broker.id(), broker));
    ControllerConfig controller = region.controller();
    brokerPorts.forEach((id, ports) -> {
      BrokerConfig broker = brokers.get(id);
      if (broker != null) {
        brokers.put(
            id,
            broker.withPorts(
                ports.peerPort(),
                ports.clientPort(),
                broker.httpPort() == null ? null : ports.httpPort()));
      } else if (addedBrokerIds.contains(id)) {
        brokers.put(
            id,
            new BrokerConfig(
                id,
                controller.host(),
                controller.listenAddress(),
                null,
                ports.peerPort(),
                ports.clientPort(),
                null,
                ports.httpPort(),
                null,
                getAddedBrokerDirectory(region, id)));
      }
    });
    brokers.keySet().removeAll(removedBrokerIds);
    return config.withRegion(regionName, region.withBrokers(List.copyOf(brokers.values())));
  }
}

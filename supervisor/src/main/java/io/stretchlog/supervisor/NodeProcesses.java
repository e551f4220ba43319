package io.stretchlog.supervisor;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigFile;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.supervisor.process.JavaLauncher;
import io.stretchlog.supervisor.process.JvmSizing;
import io.stretchlog.supervisor.process.ProcessTag;
import io.stretchlog.supervisor.process.Processes;
import io.stretchlog.supervisor.process.StateFiles;
import io.stretchlog.supervisor.process.UngatedStopSignal;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the running processes match the state: starts every node that should run, with a backoff if
 * it keeps crashing, and stops those that are held or have a stopping task. Needs no controller.
 * Thread-safe.
 */
final class NodeProcesses {
  private static final Logger LOG = LoggerFactory.getLogger(NodeProcesses.class);

  /** A process that ends sooner than this after its start increases the backoff. */
  private static final long STABLE_UPTIME_NS = TimeUnit.SECONDS.toNanos(10);

  /** A process that has not reached the controllers this long after its start counts as hung. */
  static final long START_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

  private static final long INITIAL_BACKOFF_NS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_BACKOFF_NS = TimeUnit.SECONDS.toNanos(5);

  private static final class NodeProcess {
    @Nullable ProcessHandle handle;

    /** Set once the process has been told to stop without a permit. */
    @Nullable Long killDeadlineNs;

    /** The task whose permit was last confirmed for this process, or 0. */
    long confirmedTaskId;

    /** The newest task for which this process counts as a restart, or 0 if it was adopted. */
    long taskIdAtStart;

    /** The newest task whose release the last start omitted for lack of a permit, or 0. */
    long skippedTaskId;

    long confirmationExpiryNs;
    long startTimeNs = System.nanoTime() - START_TIMEOUT_NS;
    long backoffNs;
  }

  private final SupervisorFiles files;
  private final StateStore store;
  private final AdminClient controller;
  private final String nodeMainClass;
  private final JvmSizing sizing = JvmSizing.forThisMachine();
  private final Map<Integer, NodeProcess> processes = new HashMap<>();

  /** Adopts the nodes that an earlier supervisor started. */
  NodeProcesses(
      SupervisorFiles files, StateStore store, AdminClient controller, String nodeMainClass)
      throws IOException {
    this.controller = controller;
    this.files = files;
    this.store = store;
    this.nodeMainClass = nodeMainClass;
    adoptProcesses();
    Predicate<SupervisorState.Upgrade> isObsolete =
        upgrade -> !upgrade.supervisorLib().equals(getOwnLib());
    if (store.getState().upgradesByNodeId.values().stream().anyMatch(isObsolete)) {
      store.update(state -> state.upgradesByNodeId.values().removeIf(isObsolete));
    }
    if (Files.exists(files.getAdminSchemeFile())) {
      controller.setScheme(Files.readString(files.getAdminSchemeFile()));
    }
    if (Files.exists(files.getAdminAddressFile())) {
      controller.setAddress(Files.readString(files.getAdminAddressFile()));
    }
  }

  private void adoptProcesses() {
    Map<ProcessTag, ProcessHandle> running = ProcessTag.findAll();
    for (NodeConfig node : store.getNodes()) {
      ProcessHandle handle = running.get(files.getNodeTag(node.id()));
      if (handle != null && getProcess(node.id()).handle == null) {
        getProcess(node.id()).handle = handle;
        LOG.info("Adopted node {} with pid {}", node.id(), handle.pid());
      }
    }
  }

  synchronized boolean isRunning(int nodeId) {
    ProcessHandle handle = getProcess(nodeId).handle;
    return handle != null && Processes.isRunning(handle);
  }

  /** Returns whether the node's process is young enough to be still starting, and not paused. */
  synchronized boolean mayBeStarting(int nodeId) {
    NodeProcess process = getProcess(nodeId);
    return process.handle != null
        && System.nanoTime() - process.startTimeNs < START_TIMEOUT_NS
        && !Processes.isPaused(process.handle);
  }

  /** Returns whether the node {@link #mayBeStarting} or, if {@code includesBackoff}, will start. */
  synchronized boolean isRestarting(int nodeId, boolean includesBackoff) {
    return mayBeStarting(nodeId)
        || (includesBackoff
            && !isRunning(nodeId)
            && !store.getState().heldNodeIds.contains(nodeId));
  }

  /** Returns whether the last process of the task's node has its release, and is newer than it. */
  synchronized boolean hasStartedDuring(Task task) {
    return getProcess(task.disruption().nodeId()).taskIdAtStart >= task.taskId();
  }

  /**
   * Acts on a confirmation of the task's permit: sends SIGTERM for the first, and SIGKILL for a
   * later one.
   *
   * @param isHung whether to send SIGKILL at once; in a graceful stop, the process could resume and
   *     rejoin its quorums
   */
  synchronized void stopProcess(Task task, boolean isHung) {
    int nodeId = task.disruption().nodeId();
    NodeProcess process = getProcess(nodeId);
    ProcessHandle handle = process.handle;
    if (handle != null && (isHung || process.confirmedTaskId == task.taskId())) {
      LOG.warn("Node {} hangs; sending SIGKILL", nodeId);
      handle.destroyForcibly();
    } else if (handle != null) {
      LOG.info("Stopping node {} with pid {}", nodeId, handle.pid());
      handle.destroy();
    }
    process.confirmedTaskId = task.taskId();
    process.confirmationExpiryNs = System.nanoTime() + getStopTimeoutNs();
  }

  /**
   * Returns whether the task's last confirmation still keeps its node down. After that, a running
   * process may be waiting for the gate, so only a new confirmation may kill it.
   */
  synchronized boolean isStopPending(Task task) {
    NodeProcess process = getProcess(task.disruption().nodeId());
    return task.phase() == Task.Phase.AWAITING_PERMIT
        && process.confirmedTaskId == task.taskId()
        && System.nanoTime() - process.confirmationExpiryNs < 0;
  }

  /** Starts the task's node as after a crash, before the task can confirm another stop. */
  synchronized void endPendingStop(Task task) {
    getProcess(task.disruption().nodeId()).confirmationExpiryNs = System.nanoTime();
    if (!Files.exists(files.getClusterStopFile())) {
      reconcile();
    }
  }

  /** Returns whether no process of the task's node has started since its last confirmation. */
  synchronized boolean isConfirmed(Task task) {
    return getProcess(task.disruption().nodeId()).confirmedTaskId == task.taskId();
  }

  synchronized void reconcile() {
    // The state is read first: a task leaves STOPPING in the update that changes its node's entry.
    SupervisorState state = store.getState();
    for (NodeConfig node : store.getNodes()) {
      NodeProcess process = getProcess(node.id());
      if (process.handle != null && !Processes.isRunning(process.handle)) {
        recordExit(node, process);
      }
      Optional<Task> task = state.findOpenTask(node.id());
      boolean mustBeDown =
          state.heldNodeIds.contains(node.id())
              || task.filter(open -> open.phase() == Task.Phase.STOPPING).isPresent();
      if (process.handle != null && (mustBeDown || process.killDeadlineNs != null)) {
        stop(node, process, process.handle);
      } else if (task.filter(this::isStopPending).isPresent()) {
        if (process.handle != null && Processes.isPaused(process.handle)) {
          process.handle.destroyForcibly();
        }
      } else if (process.handle == null
          && !mustBeDown
          && System.nanoTime() - process.startTimeNs >= process.backoffNs) {
        start(node, process, state);
      }
    }
  }

  /** Stops every node without a permit. Returns whether all have exited. */
  synchronized boolean stopAllNodes() {
    boolean haveAllExited = true;
    for (NodeConfig node : store.getNodes()) {
      NodeProcess process = getProcess(node.id());
      if (process.handle != null && Processes.isRunning(process.handle)) {
        stop(node, process, process.handle);
        haveAllExited = false;
      }
    }
    return haveAllExited;
  }

  private NodeProcess getProcess(int nodeId) {
    return processes.computeIfAbsent(nodeId, unused -> new NodeProcess());
  }

  private void recordExit(NodeConfig node, NodeProcess process) {
    boolean wasStopped = process.killDeadlineNs != null || process.confirmedTaskId != 0;
    if (!wasStopped) {
      LOG.warn("Node {} exited; its log is {}", node.id(), files.getLogFile(node));
    }
    if (wasStopped || System.nanoTime() - process.startTimeNs > STABLE_UPTIME_NS) {
      process.backoffNs = 0;
    }
    process.handle = null;
    process.killDeadlineNs = null;
    if (!wasStopped) {
      // A scan misses a process that is inside exec. Its duplicate then fails on the node's ports.
      adoptProcesses();
    }
  }

  private void stop(NodeConfig node, NodeProcess process, ProcessHandle handle) {
    if (process.killDeadlineNs == null) {
      LOG.info("Stopping node {} with pid {}", node.id(), handle.pid());
      process.killDeadlineNs = System.nanoTime() + getStopTimeoutNs();
      try {
        UngatedStopSignal.sendTo(List.of(handle));
      } catch (IOException e) {
        LOG.error("Cannot signal node {}: {}", node.id(), e.toString());
      }
    } else if (System.nanoTime() - process.killDeadlineNs > 0 || Processes.isPaused(handle)) {
      LOG.warn("Node {} did not exit on SIGUSR1; sending SIGKILL", node.id());
      handle.destroyForcibly();
    }
  }

  private long getStopTimeoutNs() {
    return TimeUnit.MILLISECONDS.toNanos(
        store.getConfig().getTuning(files.region()).get(Settings.SUPERVISOR_STOP_TIMEOUT_MS));
  }

  private void start(NodeConfig node, NodeProcess process, SupervisorState state) {
    process.confirmedTaskId = 0;
    process.taskIdAtStart = state.getOpenTasks().stream().mapToLong(Task::taskId).max().orElse(0);
    process.startTimeNs = System.nanoTime();
    process.backoffNs = Math.clamp(process.backoffNs * 2, INITIAL_BACKOFF_NS, MAX_BACKOFF_NS);
    ClusterConfig config = store.getConfig();
    try {
      writeNodeConfig(config);
      if (node instanceof ControllerConfig) {
        followController(config);
      }
      List<String> arguments =
          List.of(
              nodeMainClass,
              "run",
              SupervisorFiles.getRole(node),
              "--config",
              files.getNodeConfigFile().toString(),
              "--id",
              Integer.toString(node.id()));
      process.handle =
          selectLauncher(node.id(), state)
              .start(
                  files.getNodeTag(node.id()),
                  getJvmOptions(config, node),
                  arguments,
                  files.getLogFile(node),
                  Map.of(DiskProgress.FILE_VARIABLE, files.getProgressFile(node.id()).toString()))
              .toHandle();
      LOG.info("Started node {} with pid {}", node.id(), process.handle.pid());
    } catch (IOException e) {
      LOG.error("Cannot start node {}: {}", node.id(), e.toString());
    }
  }

  /** Writes the file that nodes start with. Needs no free space if it is unchanged. */
  synchronized void writeNodeConfig(ClusterConfig config) throws IOException {
    StateFiles.updateText(
        files.getNodeConfigFile(), ConfigFile.format(config, files.getNodeConfigFile()));
  }

  /** The running process decides the URL, because the configuration may have changed since. */
  private void followController(ClusterConfig config) throws IOException {
    controller.reloadEndpoint(config, files.region());
    URI adminUri = config.getAdminUri(files.region());
    try {
      StateFiles.updateText(files.getAdminSchemeFile(), adminUri.getScheme());
      StateFiles.updateText(files.getAdminAddressFile(), adminUri.getRawAuthority());
    } catch (IOException e) {
      // Without these files, the next supervisor takes the URL from the configuration.
      LOG.warn("Cannot record the controller's URL: {}", e.toString());
      Files.deleteIfExists(files.getAdminSchemeFile());
      Files.deleteIfExists(files.getAdminAddressFile());
    }
  }

  private List<String> getJvmOptions(ClusterConfig config, NodeConfig node) {
    long nodeCount =
        config.getNodes().stream().filter(other -> other.host().equals(node.host())).count();
    List<String> options = new ArrayList<>(sizing.getNodeOptions((int) Math.max(1, nodeCount)));
    Optional.ofNullable(config.getRegion(files.region()).supervisor())
        .ifPresent(supervisor -> options.addAll(supervisor.jvmOptions()));
    return options;
  }

  private static String getOwnLib() {
    return String.valueOf(JavaLauncher.forCurrentVersion().libDirectory());
  }

  /**
   * Returns the release of the node's next process, or null for the supervisor's own. While a task
   * awaits its permit, starts alternate between the node's release and the task's, so that the node
   * runs if either does.
   */
  private SupervisorState.@Nullable Upgrade selectUpgrade(int nodeId, SupervisorState state)
      throws IOException {
    NodeProcess process = getProcess(nodeId);
    List<Task> tasks = state.listUpgradeTasks(nodeId);
    SupervisorState.Upgrade upgrade = state.upgradesByNodeId.get(nodeId);
    if (upgrade != null && upgrade.unpermittedStart() != null) {
      upgrade = upgrade.unpermittedStart().previousUpgrade();
    }
    long skippedTaskId = process.skippedTaskId;
    process.skippedTaskId = 0;
    for (Task task : tasks) {
      String lib = Objects.requireNonNull(task.libDirectory());
      if (ReleaseCheck.findFormatError(Path.of(lib), store.getNodes()).isPresent()) {
        continue;
      }
      if (task.phase().hasStoppedNode()) {
        return new SupervisorState.Upgrade(getOwnLib(), lib, null);
      }
      if (task.taskId() == skippedTaskId) {
        return new SupervisorState.Upgrade(
            getOwnLib(), lib, new SupervisorState.UnpermittedStart(task.taskId(), upgrade));
      }
      process.skippedTaskId = Math.max(process.skippedTaskId, task.taskId());
      process.taskIdAtStart = task.taskId() - 1;
    }
    return upgrade;
  }

  /** A requested release becomes the node's only when a process starts from it. */
  private JavaLauncher selectLauncher(int nodeId, SupervisorState state) throws IOException {
    JavaLauncher current = JavaLauncher.forCurrentVersion();
    SupervisorState.Upgrade recorded = state.upgradesByNodeId.get(nodeId);
    SupervisorState.Upgrade upgrade = selectUpgrade(nodeId, state);
    if (!Objects.equals(upgrade, recorded)) {
      store.update(changed -> changed.upgradesByNodeId.compute(nodeId, (_, _) -> upgrade));
    }
    if (upgrade == null) {
      return current;
    }
    if (!Files.isDirectory(Path.of(upgrade.nodeLib()))) {
      LOG.error("{} no longer exists; using the supervisor's own version", upgrade.nodeLib());
      return current;
    }
    return new JavaLauncher(Path.of(upgrade.nodeLib()));
  }
}

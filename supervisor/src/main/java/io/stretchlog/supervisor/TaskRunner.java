package io.stretchlog.supervisor;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.Task.Decommission;
import io.stretchlog.supervisor.Task.Phase;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes each {@link Task} through the permit protocol. Every signal follows a new confirmation of
 * its permit, so any error means waiting. No confirmation is persisted. Every step can be repeated
 * after a crash. Runs on its own thread, because calls to the controller can block.
 */
final class TaskRunner {
  private static final Logger LOG = LoggerFactory.getLogger(TaskRunner.class);

  /** The request id of the tasks that execute a restart which was requested at the controller. */
  private static final String CONTROLLER_REQUEST = "controller";

  private final String region;
  private final StateStore store;
  private final NodeProcesses processes;
  private final AdminClient controller;

  /** The open permits under which a node was signalled without a recorded task. */
  private final Set<Long> unrecordedPermitIds = new HashSet<>();

  private long idleSinceNs = System.nanoTime();
  private boolean isTokenRefused;

  TaskRunner(String region, StateStore store, NodeProcesses processes, AdminClient controller) {
    this.region = region;
    this.store = store;
    this.processes = processes;
    this.controller = controller;
  }

  void advanceTasks() throws IOException {
    for (NodeConfig node : store.getNodes()) {
      try {
        confirmUpgrade(node);
      } catch (IOException e) {
        LOG.debug("Cannot confirm the release of node {}: {}", node.id(), e.getMessage());
      }
    }
    SupervisorState state = store.getState();
    for (Task task : state.getOpenTasks()) {
      if (mayAdvance(state, task)) {
        try {
          advance(task);
        } catch (IOException e) {
          recordError(task, e);
        }
      }
    }
    addChurnTask();
    addRequestedRestarts();
  }

  /** A full disk must not keep the other tasks and the requested restarts from running. */
  private void recordError(Task task, IOException error) {
    try {
      setDetail(task, String.valueOf(error.getMessage()));
    } catch (IOException e) {
      LOG.warn("Task {} waits, and cannot record why: {}", task.taskId(), error.toString());
    }
  }

  /**
   * Makes the release of an unpermitted start the node's own, once that start counts as the task's
   * restart or, if the task was cancelled, once the process is up.
   */
  private void confirmUpgrade(NodeConfig node) throws IOException {
    SupervisorState state = store.getState();
    SupervisorState.Upgrade upgrade = state.upgradesByNodeId.get(node.id());
    if (upgrade == null || upgrade.unpermittedStart() == null) {
      return;
    }
    long taskId = upgrade.unpermittedStart().taskId();
    Optional<Task> task =
        state.listUpgradeTasks(node.id()).stream()
            .filter(open -> open.taskId() == taskId)
            .findAny();
    boolean isConfirmed =
        task.isPresent()
            ? task.get().phase().hasStoppedNode()
            : isListening(node) && controller.getNodeLiveness(node.id()).isUp();
    if (isConfirmed) {
      SupervisorState.Upgrade confirmed =
          new SupervisorState.Upgrade(upgrade.supervisorLib(), upgrade.nodeLib(), null);
      store.update(changed -> changed.upgradesByNodeId.replace(node.id(), upgrade, confirmed));
    }
  }

  private boolean isListening(NodeConfig node) {
    return processes.isRunning(node.id()) && FreePorts.isListening(node.host(), node.peerPort());
  }

  private boolean mayAdvance(SupervisorState state, Task task) {
    int nodeId = task.disruption().nodeId();
    Task first = state.findOpenTask(nodeId).orElseThrow();
    if (task.equals(first) || task.cancelRequested() || task.phase() == Phase.RECOVERING) {
      return true;
    }
    // A recovery may never end. The controller decides whether a new permit may replace its permit.
    return first.phase() == Phase.RECOVERING
        && first.permitId() != 0
        && !processes.mayBeStarting(nodeId);
  }

  private void advance(Task task) throws IOException {
    Optional<NodeConfig> node = store.findNode(task.disruption().nodeId());
    if (node.isEmpty()) {
      setDetail(task, "the node is no longer in the configuration");
      setPhase(task, Phase.CANCELLED);
      return;
    }
    switch (task.phase()) {
      case DECOMMISSIONING -> advanceDecommission(task);
      case AWAITING_PERMIT -> advancePermit(task, node.get());
      case STOPPING -> applyChanges(task, node.get());
      case RECOVERING -> checkRecovery(task, node.get());
      case COMPLETED, CANCELLED -> throw new IllegalStateException("task " + task + " is final");
    }
  }

  private void advanceDecommission(Task task) throws IOException {
    int brokerId = task.disruption().nodeId();
    if (task.cancelRequested()) {
      cancelTask(task);
      return;
    }
    ClusterStatus.NodeStatus broker = readBroker(brokerId);
    boolean isRecorded =
        task.decommission() != null && task.decommission() != Decommission.REQUESTED;
    if (broker.state() == Node.State.ACTIVE && isRecorded) {
      abandonRemoval(task);
    } else if (broker.state() == Node.State.ACTIVE) {
      requestDecommission(task);
    } else if (!isRecorded) {
      setDecommission(
          task,
          task.decommission() == null
              ? Decommission.STARTED_EARLIER
              : Decommission.STARTED_BY_TASK);
    } else if (broker.state() == Node.State.DECOMMISSIONED) {
      setPhase(task, Phase.AWAITING_PERMIT);
    } else {
      setDetail(task, broker.replicaCount() + " replicas left to move");
    }
  }

  private ClusterStatus.NodeStatus readBroker(int brokerId) throws IOException {
    ClusterStatus status = controller.getStatus();
    if (status.isStale()) {
      throw new IOException("the controllers have no leader");
    }
    return status.brokers().stream()
        .filter(node -> node.id() == brokerId)
        .findFirst()
        .orElseThrow(() -> new IOException("the broker has not registered"));
  }

  private void abandonRemoval(Task task) throws IOException {
    setDetail(task, "the broker has been recommissioned");
    setPhase(task, Phase.CANCELLED);
  }

  /** Ends a task that has not stopped its node, and reverses a decommission that it has started. */
  private void cancelTask(Task task) throws IOException {
    if (task.decommission() == Decommission.REQUESTED
        || task.decommission() == Decommission.STARTED_BY_TASK) {
      ClusterStatus.NodeStatus broker = readBroker(task.disruption().nodeId());
      if (broker.state() == Node.State.DECOMMISSIONED && !broker.isUp()) {
        setDetail(task, "the broker is down, and stays decommissioned");
      } else {
        controller.recommissionBroker(broker.id());
      }
    }
    setPhase(task, Phase.CANCELLED);
  }

  private void setDecommission(Task task, Decommission decommission) throws IOException {
    store.update(state ->
        state.updateTask(task.taskId(), current -> current.withDecommission(decommission)));
  }

  private void requestDecommission(Task task) throws IOException {
    setDecommission(task, Decommission.REQUESTED);
    try {
      controller.decommissionBroker(task.disruption().nodeId());
      setDecommission(task, Decommission.STARTED_BY_TASK);
    } catch (AdminException e) {
      if (e.isRetriable() || e.getHttpStatus() == 401) {
        throw e;
      }
      setDetail(task, String.valueOf(e.getMessage()));
      setPhase(task, Phase.CANCELLED);
    }
  }

  /** Returns why the task's node would start with outdated settings, or not at all. */
  private Optional<String> findStartError(Task task) throws IOException {
    Optional<String> configError =
        store
            .findConfigError()
            .map(error -> "the supervisor cannot load its configuration: " + error);
    return configError.isPresent() || task.libDirectory() == null
        ? configError
        : ReleaseCheck.findFormatError(Path.of(task.libDirectory()), store.getNodes());
  }

  /** A running node ignores invalid credentials, but does not start with them. */
  private Optional<String> findCredentialError(NodeConfig node) {
    CredentialCheck check = new CredentialCheck();
    check.checkLocalNode(store.getConfig(), node);
    return check.errors.stream()
        .filter(error -> !check.authorityExpiryErrors.contains(error))
        .findFirst()
        .map(error -> "node " + node.id() + " could not start again: " + error);
  }

  /** Returns whether it has cancelled the task. */
  private boolean cancelIfStartWouldFail(Task task, Optional<String> error) throws IOException {
    if (error.isEmpty() || task.cancelRequested() || task.disruption().removesNode()) {
      return false;
    }
    String detail = error.get();
    store.update(state ->
        state.updateTask(
            task.taskId(), current -> current.withDetail(detail).withCancelRequested()));
    return true;
  }

  private void advancePermit(Task task, NodeConfig node) throws IOException {
    if (cancelIfStartWouldFail(task, findStartError(task))) {
      return;
    }
    if (task.permitId() == 0) {
      requestPermit(task);
      return;
    }
    if (processes.isStopPending(task)) {
      if (!processes.isRunning(task.disruption().nodeId())) {
        recordStop(task);
      }
      return;
    }
    // A request expires while this supervisor is down or cut off; the task then makes another.
    Optional<PermitInfo> found = findPermit(task).filter(permit -> !permit.isExpired());
    if (found.isEmpty()) {
      store.update(state ->
          state.updateTask(
              task.taskId(),
              current ->
                  task.requestId().equals(CONTROLLER_REQUEST)
                      ? current.withPhase(Phase.CANCELLED)
                      : current.withPermitId(0)));
      return;
    }
    PermitInfo permit = found.get();
    if (permit.state() == Permit.State.GRANTED
        && cancelIfStartWouldFail(task, findCredentialError(node))) {
      return;
    }
    switch (permit.state()) {
      case WAITING, DRAINING, GRANTED -> advanceOpenPermit(task, permit);
      case STOPPING -> confirmAndStop(task);
      case WITHDRAWING, WITHDRAWN -> cancelTask(task);
      case RECOVERING, RELEASED -> handleUnplannedRestart(task, permit);
    }
  }

  /** A plain restart changes nothing while its node is down, so a full disk need not delay it. */
  private void recordStop(Task task) throws IOException {
    try {
      setPhase(task, Phase.STOPPING);
    } catch (IOException e) {
      if (task.libDirectory() == null
          && task.disruption().equals(Disruption.ofRestart(task.disruption().nodeId()))) {
        processes.endPendingStop(task);
      }
      throw e;
    }
  }

  private void requestPermit(Task task) throws IOException {
    Disruption disruption = task.disruption();
    if (task.cancelRequested()) {
      withdrawUnrecordedPermit(task);
    } else if (store.getState().policy.ignoresPermits()) {
      if (store.getState().getOpenTasks().stream()
          .noneMatch(other -> other.phase().hasStoppedNode())) {
        setPhase(task, Phase.STOPPING);
      }
    } else {
      boolean losesData = disruption.wipesDisk() || disruption.removesNode();
      PermitInfo permit =
          controller.requestPermit(
              new PermitRequest(disruption.nodeId(), losesData, false, getPermitReason(task)));
      // The controller returns the node's open permit, which may be another requester's.
      if (permit.reason().equals(getPermitReason(task))) {
        store.update(state ->
            state.updateTask(task.taskId(), current -> current.withPermitId(permit.permitId())));
      } else {
        setDetail(
            task, "permit " + permit.permitId() + " of another requester is open for this node");
      }
    }
  }

  /** The response to a permit request may have been lost, and its permit would then stay open. */
  private void withdrawUnrecordedPermit(Task task) throws IOException {
    for (PermitInfo permit : controller.listPermits()) {
      if (permit.reason().equals(getPermitReason(task))
          && permit.state() != Permit.State.RECOVERING) {
        controller.withdrawPermit(permit.permitId());
      }
    }
    cancelTask(task);
  }

  private String getPermitReason(Task task) {
    return "supervisor " + region + ", task " + task.taskId() + ": " + task.disruption().describe();
  }

  private void advanceOpenPermit(Task task, PermitInfo permit) throws IOException {
    if (task.cancelRequested()) {
      controller.withdrawPermit(permit.permitId());
      cancelTask(task);
    } else if (permit.state() == Permit.State.GRANTED && isRemovalReversed(task)) {
      controller.withdrawPermit(permit.permitId());
      abandonRemoval(task);
    } else if (permit.state() == Permit.State.GRANTED) {
      confirmAndStop(task);
    } else if (!permit.blockers().isEmpty()) {
      setDetail(task, permit.describeBlockers());
    }
  }

  /** The answer lasts: the controller refuses a recommission while the removal's permit is open. */
  private boolean isRemovalReversed(Task task) throws IOException {
    return task.disruption().removesNode()
        && readBroker(task.disruption().nodeId()).state() != Node.State.DECOMMISSIONED;
  }

  private void confirmAndStop(Task task) throws IOException {
    if (isAlreadyRestarting(task)) {
      setDetail(task, "node " + task.disruption().nodeId() + " is already restarting");
      return;
    }
    processes.stopProcess(task, controller.confirmPermit(task.permitId()).isExempt());
  }

  /**
   * The permit of a dead process is granted without the gate, so it must not stop the successor.
   */
  private boolean isAlreadyRestarting(Task task) throws IOException {
    int nodeId = task.disruption().nodeId();
    return task.disruption().equals(Disruption.ofRestart(nodeId))
        && isRestarting(task)
        && !controller.getNodeLiveness(nodeId).isUp();
  }

  /**
   * Returns whether the task's node may be starting. For a task with a release, the backoff counts
   * too while the node's data is needed: a stop would cancel the next start from its own release.
   */
  private boolean isRestarting(Task task) throws IOException {
    int nodeId = task.disruption().nodeId();
    boolean includesBackoff =
        task.libDirectory() != null && (processes.isRunning(nodeId) || !isDecommissioned(nodeId));
    return processes.isRestarting(nodeId, includesBackoff);
  }

  private boolean isDecommissioned(int nodeId) throws IOException {
    return store.findNode(nodeId).orElse(null) instanceof BrokerConfig
        && readBroker(nodeId).state() == Node.State.DECOMMISSIONED;
  }

  /**
   * The permitted process has been replaced. That counts as a restart, unless the successor is
   * older than the request and so may lack its release or settings. Other changes need a new
   * permit.
   */
  private void handleUnplannedRestart(Task task, PermitInfo permit) throws IOException {
    if (task.disruption().equals(Disruption.ofRestart(permit.nodeId()))
        && (task.requestId().equals(CONTROLLER_REQUEST) || processes.hasStartedDuring(task))) {
      setPhase(task, Phase.RECOVERING);
    } else {
      store.update(state -> state.updateTask(task.taskId(), current -> current.withPermitId(0)));
    }
  }

  private void applyChanges(Task task, NodeConfig node) throws IOException {
    if (processes.isRunning(node.id())) {
      return;
    }
    Disruption disruption = task.disruption();
    if (disruption.wipesDisk()) {
      try {
        store.requireWipeable(node);
      } catch (ConfigException e) {
        // Without the wipe, the node restarts with its data.
        setDetail(task, String.valueOf(e.getMessage()));
        setPhase(task, Phase.CANCELLED);
        return;
      }
      if (!FreePorts.isFree(node.getBindHost(), node.peerPort())) {
        throw new IOException(
            "not deleting "
                + node.dataDirectory()
                + " while a process listens on "
                + node.getPeerAddress());
      }
      StateFiles.deleteContent(node.dataDirectory());
    }
    SupervisorState.Ports ports = disruption.changesAddress() ? allocatePorts(node) : null;
    store.update(state -> {
      if (ports != null) {
        state.brokerPorts.put(node.id(), ports);
      }
      if (disruption.removesNode()) {
        state.removedBrokerIds.add(node.id());
      }
      state.updateTask(
          task.taskId(),
          current ->
              current.withPhase(disruption.removesNode() ? Phase.COMPLETED : Phase.RECOVERING));
    });
  }

  /** Whatever listens at a broker's {@code client_host}, such as a load balancer, does not move. */
  private SupervisorState.Ports allocatePorts(NodeConfig node) throws IOException {
    SupervisorState.Ports ports =
        SupervisorState.Ports.allocate(store.getConfig(), node.getBindHost());
    return node instanceof BrokerConfig broker && broker.clientHost() != null
        ? new SupervisorState.Ports(
            ports.peerPort(),
            broker.clientPort(),
            Objects.requireNonNullElse(broker.httpPort(), ports.httpPort()))
        : ports;
  }

  private void checkRecovery(Task task, NodeConfig node) throws IOException {
    if (task.permitId() == 0) {
      if (isListening(node)) {
        setPhase(task, Phase.COMPLETED);
      }
      return;
    }
    PermitInfo permit = findPermit(task).orElse(null);
    if (permit == null || permit.state() == Permit.State.RELEASED) {
      setPhase(task, Phase.COMPLETED);
    } else if (permit.state() == Permit.State.WITHDRAWN) {
      setDetail(task, "permit " + permit.permitId() + " ended before the node was in sync");
      setPhase(task, Phase.CANCELLED);
    } else {
      setDetail(task, permit.describeBlockers());
    }
  }

  /** Returns nothing if the controller has forgotten the permit, which it does with final ones. */
  private Optional<PermitInfo> findPermit(Task task) throws IOException {
    try {
      return Optional.of(controller.getPermit(task.permitId()))
          .filter(permit -> permit.nodeId() == task.disruption().nodeId());
    } catch (AdminException e) {
      if (e.getHttpStatus() == 404) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private void addRequestedRestarts() throws IOException {
    List<PermitInfo> permits;
    try {
      permits = controller.listPermits();
      isTokenRefused = false;
    } catch (IOException e) {
      if (e instanceof AdminException refusal && refusal.getHttpStatus() == 401) {
        reloadToken();
      }
      LOG.debug("Cannot list permits: {}", e.getMessage());
      return;
    }
    unrecordedPermitIds.retainAll(permits.stream().map(PermitInfo::permitId).toList());
    for (PermitInfo permit : permits) {
      boolean isDue =
          permit.state() == Permit.State.GRANTED || permit.state() == Permit.State.STOPPING;
      if (permit.isRestart()
          && isDue
          && store.findNode(permit.nodeId()).isPresent()
          && // Only open tasks count, because a restored cluster uses the ids of finished ones
          // again.
          store.getState().getOpenTasks().stream()
              .noneMatch(task -> task.permitId() == permit.permitId())) {
        acceptRestart(permit);
      }
    }
  }

  private void acceptRestart(PermitInfo permit) {
    if (!unrecordedPermitIds.contains(permit.permitId()) && recordRestart(permit)) {
      return;
    }
    try {
      advanceUnrecordedRestart(permit);
    } catch (IOException e) {
      LOG.warn("The restart of node {} waits: {}", permit.nodeId(), e.getMessage());
    }
  }

  /** Returns whether the restart has become a task. */
  private boolean recordRestart(PermitInfo permit) {
    try {
      store.update(state ->
          state.addTask(
              CONTROLLER_REQUEST, Disruption.ofRestart(permit.nodeId()), permit.permitId(), null));
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot record the restart of node {}: {}", permit.nodeId(), e.toString());
      return false;
    }
  }

  /**
   * Executes a restart whose only record is its permit, as on a full disk. The node starts again as
   * after a crash.
   */
  private void advanceUnrecordedRestart(PermitInfo permit) throws IOException {
    Task task = Task.createUnrecordedRestart(CONTROLLER_REQUEST, permit);
    boolean isSignalled = unrecordedPermitIds.contains(permit.permitId());
    if (isSignalled && (!processes.isConfirmed(task) || processes.isStopPending(task))) {
      return;
    }
    Optional<String> error = isSignalled ? Optional.empty() : findUnrecordedStartError(task);
    if (error.isPresent()) {
      // An unused grant would block the other regions.
      LOG.error("Refusing the restart of node {}: {}", permit.nodeId(), error.get());
      controller.withdrawPermit(permit.permitId());
    } else if (!isAlreadyRestarting(task)) {
      processes.stopProcess(task, controller.confirmPermit(permit.permitId()).isExempt());
      unrecordedPermitIds.add(permit.permitId());
    }
  }

  /** Also returns an error if the node's next start would have to write a file. */
  private Optional<String> findUnrecordedStartError(Task task) {
    int nodeId = task.disruption().nodeId();
    SupervisorState state = store.getState();
    SupervisorState.Upgrade upgrade = state.upgradesByNodeId.get(nodeId);
    if (state.findOpenTask(nodeId).isPresent()
        || (upgrade != null && upgrade.unpermittedStart() != null)) {
      return Optional.of("the progress of its earlier task cannot be recorded");
    }
    try {
      Optional<String> error =
          findStartError(task).or(() -> store.findNode(nodeId).flatMap(this::findCredentialError));
      processes.writeNodeConfig(store.getConfig());
      return error;
    } catch (IOException e) {
      return Optional.of("its configuration cannot be written: " + e);
    }
  }

  /**
   * The controller keeps the token that it started with, so the file counts only after a refusal.
   */
  private void reloadToken() throws IOException {
    if (!isTokenRefused) {
      LOG.warn(
          "The controller refuses the token; reading admin_token_file again. If that file has"
              + " changed since the controller started, restart the controller");
    }
    isTokenRefused = true;
    try {
      controller.reloadSchedulerToken(store.getConfig(), region);
    } catch (ConfigException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private void addChurnTask() throws IOException {
    Policy.Churn churn = store.getState().policy.getEffectiveChurn();
    if (churn == null || !store.getState().getOpenTasks().isEmpty()) {
      idleSinceNs = System.nanoTime();
    } else if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idleSinceNs)
        >= churn.intervalMs()) {
      store.update(state ->
          state.addTask(
              SupervisorClient.CHURN_REQUEST,
              churn.drawDisruption(state.churnStep++, store.getNodes()),
              0,
              null));
    }
  }

  private void setPhase(Task task, Phase phase) throws IOException {
    LOG.info("Task {} ({}) is {}", task.taskId(), task.disruption().describe(), phase);
    store.update(state -> state.updateTask(task.taskId(), current -> current.withPhase(phase)));
  }

  private void setDetail(Task task, String detail) throws IOException {
    if (!detail.equals(task.detail())) {
      store.update(state -> state.updateTask(task.taskId(), current -> current.withDetail(detail)));
    }
  }
}

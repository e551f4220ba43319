package io.stretchlog.supervisor;

import io.stretchlog.controller.api.AdminClient;
import io.stretchlog.controller.api.AdminException;
import io.stretchlog.controller.api.ClusterStatus;
import io.stretchlog.controller.api.PermitInfo;
import io.stretchlog.controller.api.PermitRequest;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.supervisor.Task.Phase;
import io.stretchlog.supervisor.process.FreePorts;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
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

  private long idleSinceNs = System.nanoTime();

  TaskRunner(String region, StateStore store, NodeProcesses processes, AdminClient controller) {
    this.region = region;
    this.store = store;
    this.processes = processes;
    this.controller = controller;
  }

  void advanceTasks() throws IOException {
    SupervisorState state = store.getState();
    for (Task task : state.getOpenTasks()) {
      if (task.cancelRequested()
          || state.findOpenTask(task.disruption().nodeId()).equals(Optional.of(task))) {
        try {
          advance(task);
        } catch (IOException e) {
          setDetail(task, String.valueOf(e.getMessage()));
        }
      }
    }
    addChurnTask();
    addRequestedRestarts();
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
      case AWAITING_PERMIT -> advancePermit(task);
      case STOPPING -> applyChanges(task, node.get());
      case RECOVERING -> checkRecovery(task, node.get());
      case COMPLETED, CANCELLED -> throw new IllegalStateException("task " + task + " is final");
    }
  }

  private void advanceDecommission(Task task) throws IOException {
    int brokerId = task.disruption().nodeId();
    ClusterStatus status = controller.getStatus();
    Optional<ClusterStatus.NodeStatus> broker =
        status.brokers().stream().filter(node -> node.id() == brokerId).findFirst();
    if (task.cancelRequested()) {
      if (broker.isPresent()) {
        controller.recommissionBroker(brokerId);
      }
      setPhase(task, Phase.CANCELLED);
    } else if (status.isStale() || broker.isEmpty()) {
      setDetail(
          task,
          status.isStale() ? "the controllers have no leader" : "the broker has not registered");
    } else if (broker.get().state() == Node.State.ACTIVE) {
      requestDecommission(task);
    } else if (broker.get().state() == Node.State.DECOMMISSIONED) {
      setPhase(task, Phase.AWAITING_PERMIT);
    } else {
      setDetail(task, broker.get().replicaCount() + " replicas left to move");
    }
  }

  private void requestDecommission(Task task) throws IOException {
    try {
      controller.decommissionBroker(task.disruption().nodeId());
    } catch (AdminException e) {
      if (e.isRetriable()) {
        throw e;
      }
      setDetail(task, String.valueOf(e.getMessage()));
      setPhase(task, Phase.CANCELLED);
    }
  }

  private void advancePermit(Task task) throws IOException {
    if (task.permitId() == 0) {
      requestPermit(task);
      return;
    }
    if (processes.isStopPending(task)) {
      if (!processes.isRunning(task.disruption().nodeId())) {
        setPhase(task, Phase.STOPPING);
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
    switch (permit.state()) {
      case WAITING, DRAINING, GRANTED -> advanceOpenPermit(task, permit);
      case STOPPING -> confirmAndStop(task);
      case WITHDRAWING, WITHDRAWN -> setPhase(task, Phase.CANCELLED);
      case RECOVERING, RELEASED -> handleUnplannedRestart(task, permit);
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
      if (permit.reason().equals(getPermitReason(task))) {
        controller.withdrawPermit(permit.permitId());
      }
    }
    setPhase(task, Phase.CANCELLED);
  }

  private String getPermitReason(Task task) {
    return "supervisor " + region + ", task " + task.taskId() + ": " + task.disruption().describe();
  }

  private void advanceOpenPermit(Task task, PermitInfo permit) throws IOException {
    if (task.cancelRequested()) {
      controller.withdrawPermit(permit.permitId());
      setPhase(task, Phase.CANCELLED);
    } else if (permit.state() == Permit.State.GRANTED) {
      confirmAndStop(task);
    } else if (!permit.blockers().isEmpty()) {
      setDetail(task, permit.describeBlockers());
    }
  }

  private void confirmAndStop(Task task) throws IOException {
    int nodeId = task.disruption().nodeId();
    // The permit of a dead process is granted without the gate, so it must not stop the successor.
    if (task.disruption().equals(Disruption.ofRestart(nodeId))
        && processes.mayBeStarting(nodeId)
        && !controller.getNodeLiveness(nodeId).isUp()) {
      setDetail(task, "node " + nodeId + " is already restarting");
      return;
    }
    processes.stopProcess(task, controller.confirmPermit(task.permitId()).isExempt());
  }

  /**
   * The permitted process has been replaced. That counts as a restart; other changes need a new
   * permit.
   */
  private void handleUnplannedRestart(Task task, PermitInfo permit) throws IOException {
    if (task.disruption().equals(Disruption.ofRestart(permit.nodeId()))) {
      setPhase(task, Phase.RECOVERING);
    } else if (permit.state().isFinal()) {
      store.update(state -> state.updateTask(task.taskId(), current -> current.withPermitId(0)));
    }
  }

  private void applyChanges(Task task, NodeConfig node) throws IOException {
    if (processes.isRunning(node.id())) {
      return;
    }
    Disruption disruption = task.disruption();
    if (disruption.wipesDisk()) {
      if (!FreePorts.isFree(node.getBindHost(), node.peerPort())) {
        throw new IOException(
            "not deleting "
                + node.dataDirectory()
                + " while a process listens on "
                + node.getPeerAddress());
      }
      StateFiles.deleteContent(node.dataDirectory());
    }
    SupervisorState.Ports ports =
        disruption.changesAddress()
            ? SupervisorState.Ports.allocate(store.getConfig(), node.getBindHost())
            : null;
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

  private void checkRecovery(Task task, NodeConfig node) throws IOException {
    if (task.permitId() == 0) {
      if (processes.isRunning(node.id()) && FreePorts.isListening(node.host(), node.peerPort())) {
        setPhase(task, Phase.COMPLETED);
      }
      return;
    }
    Optional<PermitInfo> openPermit = findPermit(task).filter(permit -> !permit.state().isFinal());
    if (openPermit.isPresent()) {
      setDetail(task, openPermit.get().describeBlockers());
    } else {
      setPhase(task, Phase.COMPLETED);
    }
  }

  /** Returns nothing if the controller has forgotten the permit, which it does with final ones. */
  private Optional<PermitInfo> findPermit(Task task) throws IOException {
    try {
      return Optional.of(controller.getPermit(task.permitId()));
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
    } catch (IOException e) {
      LOG.debug("Cannot list permits: {}", e.getMessage());
      return;
    }
    for (PermitInfo permit : permits) {
      boolean isDue =
          permit.state() == Permit.State.GRANTED || permit.state() == Permit.State.STOPPING;
      if (permit.isRestart()
          && isDue
          && store.findNode(permit.nodeId()).isPresent()
          && store.getState().getTasks().stream()
              .noneMatch(task -> task.permitId() == permit.permitId())) {
        store.update(state ->
            state.addTask(
                CONTROLLER_REQUEST, Disruption.ofRestart(permit.nodeId()), permit.permitId()));
      }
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
              0));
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

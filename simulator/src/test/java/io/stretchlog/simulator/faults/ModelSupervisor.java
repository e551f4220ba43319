package io.stretchlog.simulator.faults;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Permit;
import io.stretchlog.simulator.SimulatedProcess;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One region's scheduler. It asks its own controller for permits at random, withdraws some, and
 * restarts, moves or wipes a node once its permit is confirmed. It knows no other region.
 */
final class ModelSupervisor {
  private static final long POLL_MILLIS = 150;
  private static final long CONFIRM_TIMEOUT_MILLIS = 2_000;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 3_000;

  /** Like systemd and Kubernetes, this scheduler gives a hung process time to resume. */
  private static final long HUNG_SHUTDOWN_TIMEOUT_MILLIS = 8_000;

  private final FaultCluster cluster;
  private final DiskLossBudget budget;
  private final GateChecker gateChecker;
  private final String region;
  private final Map<Long, Long> nextConfirmMillis = new HashMap<>();

  /** By permit, the confirmation requests that the gate has not refused. */
  private final Map<Long, Integer> unrefusedRequestCounts = new HashMap<>();

  private final Set<Long> executedPermitIds = new HashSet<>();
  private boolean isChurnEnabled;
  private boolean restartsHungNodes;
  private boolean isSuspended;

  ModelSupervisor(
      FaultCluster cluster, DiskLossBudget budget, GateChecker gateChecker, String region) {
    this.gateChecker = gateChecker;
    this.cluster = cluster;
    this.budget = budget;
    this.region = region;
    pollPermits();
  }

  /** Sets whether the supervisor requests permits of its own. */
  void setChurnEnabled(boolean isEnabled) {
    isChurnEnabled = isEnabled;
  }

  /** Makes the supervisor request permits for paused nodes, like a liveness probe. */
  void enableHungNodeRestarts() {
    restartsHungNodes = true;
  }

  /** While suspended, the supervisor stops no further node and wipes no disk. */
  void setSuspended(boolean suspended) {
    isSuspended = suspended;
  }

  void requestPermit(ClusterNode node, boolean wipesDisk) {
    cluster.sendAdminRequest(
        region,
        "POST",
        "/v1/permits",
        new PermitRequest(node.id, wipesDisk, true, "churn"),
        result -> {});
  }

  private void pollPermits() {
    cluster.scheduler.scheduleMillis(POLL_MILLIS, this::pollPermits);
    SimulatedProcess controller = cluster.listNodes(region).getFirst().getProcess();
    if (controller == null || isSuspended) {
      return;
    }
    List<Permit> permits =
        controller.getImage().getPermits().stream()
            .filter(permit -> permit.region().equals(region) && !permit.state().isFinal())
            .toList();
    if (isChurnEnabled && permits.size() < 2 && cluster.random.nextInt(20) == 0) {
      requestPermit(
          cluster.chooseRandom(cluster.listNodes(region)),
          budget.allowsPermittedWipe(region) && cluster.random.nextInt(3) == 0);
    }
    for (ClusterNode node : cluster.listNodes(region)) {
      if (restartsHungNodes
          && node.isRunning()
          && node.getProcess().getLoop().isPaused()
          && cluster.random.nextInt(5) == 0) {
        requestPermit(node, false);
      }
    }
    for (Permit permit : permits) {
      if (isChurnEnabled
          && cluster.random.nextInt(permit.state() == Permit.State.GRANTED ? 20 : 60) == 0) {
        cluster.sendAdminRequest(
            region, "DELETE", "/v1/permits/" + permit.permitId(), null, result -> {});
      }
      if (permit.state() == Permit.State.GRANTED || permit.state() == Permit.State.STOPPING) {
        confirmPermit(permit);
      } else if (permit.state().isUngranted()) {
        cluster.sendAdminRequest(
            region, "GET", "/v1/permits/" + permit.permitId(), null, result -> {});
      }
    }
  }

  private void confirmPermit(Permit permit) {
    long nowMillis = cluster.scheduler.getNowMillis();
    // A scheduler may act on a grant much later, when the evidence for it is stale.
    long dueMillis =
        nextConfirmMillis.computeIfAbsent(
            permit.permitId(),
            unused ->
                nowMillis
                    + (isChurnEnabled && cluster.random.nextBoolean()
                        ? cluster.random.nextInt(3_000)
                        : 0));
    if (executedPermitIds.contains(permit.permitId()) || nowMillis < dueMillis) {
      return;
    }
    nextConfirmMillis.put(permit.permitId(), nowMillis + CONFIRM_TIMEOUT_MILLIS);
    if (unrefusedRequestCounts.merge(permit.permitId(), 1, Integer::sum) == 1) {
      gateChecker.onConfirmationRequested(permit);
    }
    cluster.sendAdminRequest(
        region,
        "POST",
        "/v1/permits/" + permit.permitId() + "/confirm",
        null,
        result -> {
          if (result.error() == ControllerError.BLOCKED) {
            unrefusedRequestCounts.merge(permit.permitId(), -1, Integer::sum);
          }
          ClusterNode node = cluster.getNode(permit.nodeId());
          if (result.isSuccess()
              && !isSuspended
              && node.getLastIncarnation() == permit.incarnation()
              && executedPermitIds.add(permit.permitId())) {
            stopNode(node, permit);
          }
        });
  }

  private void stopNode(ClusterNode node, Permit permit) {
    cluster.trace.recordEvent("permitted-stop", node, permit);
    node.stopCount++;
    AtomicBoolean hasExited = new AtomicBoolean();
    Runnable onExit =
        () -> {
          if (!hasExited.getAndSet(true)) {
            rescheduleNode(node, permit);
          }
        };
    if (node.isRunning()) {
      node.getProcess()
          .shutDown(() -> {
            gateChecker.checkGracefulStop(node, permit.permitId());
            cluster.scheduler.scheduleMillis(0, onExit);
          });
    }
    long timeoutMillis =
        cluster.getImage().findPermit(permit.permitId()).isExempt()
            ? HUNG_SHUTDOWN_TIMEOUT_MILLIS
            : SHUTDOWN_TIMEOUT_MILLIS;
    cluster.scheduler.scheduleMillis(node.isRunning() ? timeoutMillis : 0, onExit);
  }

  private void rescheduleNode(ClusterNode node, Permit permit) {
    node.kill();
    if (permit.wipesDisk() && !isSuspended) {
      cluster.trace.recordEvent("permitted-wipe", node);
      budget.recordPermittedWipe(permit);
      node.disk.wipe();
    }
    if (node.isBroker() && !isSuspended && cluster.random.nextInt(3) == 0) {
      cluster.trace.recordEvent("address-change", node);
      node.changeAddress();
    }
    cluster.scheduler.scheduleMillis(cluster.random.nextInt(1_000), () -> node.stopCount--);
  }
}

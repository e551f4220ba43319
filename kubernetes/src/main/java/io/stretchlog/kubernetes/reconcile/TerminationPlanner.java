package io.stretchlog.kubernetes.reconcile;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.kubernetes.reconcile.StopPlanner.Action;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to kill the process of a terminating pod, whose own grace period is practically
 * unlimited. The process may hang, or it may wait for the gate, so a kill needs a new confirmation.
 */
final class TerminationPlanner {
  /** How long a process may take to exit after SIGTERM, or after its permit's grant. */
  static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);

  private record Phase(String podUid, boolean isConfirmed) {}

  private final Map<Phase, Long> firstSeenNanos = new HashMap<>();

  /**
   * Returns the next actions for the terminating ones of {@code pods}.
   *
   * @param status null if the region's controller gave no current status
   */
  List<Action> planActions(List<NodePod> pods, @Nullable ClusterStatus status, long nowNanos) {
    List<NodePod> terminating =
        pods.stream()
            .filter(pod ->
                pod.isTerminating() && pod.gracePeriodSeconds() > NodePod.KILL_GRACE_PERIOD_SECONDS)
            .toList();
    firstSeenNanos
        .keySet()
        .removeIf(phase -> terminating.stream().noneMatch(pod -> pod.uid().equals(phase.podUid())));
    List<Action> actions = new ArrayList<>();
    for (NodePod pod : terminating) {
      Optional<PermitInfo> permit = findPermit(pod, status);
      // A process that has waited for the gate gets the whole timeout for its orderly shutdown.
      boolean isConfirmed =
          permit.filter(open -> open.state() == Permit.State.STOPPING).isPresent();
      long sinceNanos =
          firstSeenNanos.computeIfAbsent(new Phase(pod.uid(), isConfirmed), _ -> nowNanos);
      if (nowNanos - sinceNanos >= EXIT_TIMEOUT.toNanos()) {
        planKill(pod, permit, status).ifPresent(actions::add);
      }
    }
    return actions;
  }

  private static Optional<PermitInfo> findPermit(NodePod pod, @Nullable ClusterStatus status) {
    return status == null
        ? Optional.empty()
        : status.permits().stream().filter(open -> open.nodeId() == pod.nodeId()).findFirst();
  }

  private static Optional<Action> planKill(
      NodePod pod, Optional<PermitInfo> permit, @Nullable ClusterStatus status) {
    boolean isHungController = status == null && pod.role() == Role.CONTROLLER && !pod.isReady();
    boolean isUnregistered = status != null && pod.findNode(status).isEmpty();
    if (pod.skipsPermit() || pod.isStopped(status) || isHungController || isUnregistered) {
      return Optional.of(new StopPlanner.KillPod(pod));
    }
    if (status == null) {
      return Optional.empty();
    }
    Permit.State state = permit.map(PermitInfo::state).orElse(Permit.State.WITHDRAWN);
    if (state == Permit.State.STOPPING) {
      return Optional.of(new StopPlanner.ConfirmAndDelete(permit.orElseThrow().permitId(), pod));
    }
    return Optional.of(
        state == Permit.State.GRANTED
            ? new StopPlanner.ConfirmPermit(permit.orElseThrow().permitId())
            : StopPlanner.createRequest(pod, PermitReasons.OVERDUE_TERMINATION));
  }
}

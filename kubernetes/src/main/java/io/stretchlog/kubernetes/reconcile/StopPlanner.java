package io.stretchlog.kubernetes.reconcile;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.kubernetes.resource.Claims;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.Permit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which pods to delete and which permits to request or withdraw. Its only state is timers;
 * losing that delays clean-up and nothing else.
 */
final class StopPlanner {
  /**
   * {@code kubectl drain} retries every 5 s, so a grant that is unused for this long has no
   * requester.
   */
  static final Duration ABANDONED_GRANT_TIMEOUT = Duration.ofSeconds(30);

  /** An admitted request can still fail, and its confirmed permit blocks the other regions. */
  static final Duration UNFINISHED_STOP_TIMEOUT = Duration.ofSeconds(15);

  static final Duration RENEWAL_INTERVAL = PermitRequest.LEASE_DURATION.dividedBy(6);

  /** One call to the controller or the API server. */
  sealed interface Action {}

  record RequestPermit(PermitRequest request) implements Action {}

  record RenewLease(long permitId) implements Action {}

  record WithdrawPermit(long permitId) implements Action {}

  record ConfirmPermit(long permitId) implements Action {}

  /** Kills the process at once if it hangs, or if its pod is already terminating. */
  record ConfirmAndDelete(long permitId, NodePod pod) implements Action {}

  /** Uses the Eviction API, which observes the user's disruption budgets. */
  record ConfirmAndEvict(long permitId, NodePod pod) implements Action {}

  /** Ends the grace period of a terminating pod that needs no permit. */
  record KillPod(NodePod pod) implements Action {}

  /** Deletes a pod that runs no process, and whose deletion destroys no replica. */
  record DeleteStoppedPod(NodePod pod) implements Action {}

  private record PermitPhase(long permitId, Permit.State state) {}

  private final TerminationPlanner terminations = new TerminationPlanner();
  private final Map<PermitPhase, Long> firstSeenNanos = new HashMap<>();
  private final Map<PermitPhase, Long> renewalNanos = new HashMap<>();

  /**
   * Returns the next actions.
   *
   * @param requestedStops by node id, why a pod must go: one of {@link PermitReasons}
   * @param repairNodeIds the nodes whose rollout is a {@link RevisionHistory#isRepair repair}
   * @param status null if the region's controller gave no current status
   */
  List<Action> planActions(
      String region,
      List<NodePod> pods,
      Map<Integer, String> requestedStops,
      Set<Integer> repairNodeIds,
      @Nullable ClusterStatus status,
      long nowNanos) {
    // Kubernetes gives up on evicting a pod from a failed machine after five refusals in a row.
    Map<Integer, String> stopReasons = new HashMap<>(requestedStops);
    pods.stream()
        .filter(NodePod::isDisrupted)
        .forEach(pod -> stopReasons.putIfAbsent(pod.nodeId(), PermitReasons.DISRUPTION));
    boolean hasSingleStop = stopReasons.size() == 1;
    pods.stream()
        .filter(pod -> pod.awaitsRestart(status) && !repairNodeIds.contains(pod.nodeId()))
        .forEach(pod -> stopReasons.remove(pod.nodeId(), PermitReasons.ROLLOUT));
    List<PermitInfo> permits =
        status == null
            ? List.of()
            : status.permits().stream().filter(permit -> permit.region().equals(region)).toList();
    Set<PermitPhase> phases =
        permits.stream().map(StopPlanner::getPhase).collect(Collectors.toSet());
    firstSeenNanos.keySet().retainAll(phases);
    renewalNanos.keySet().retainAll(phases);
    phases.forEach(phase -> firstSeenNanos.putIfAbsent(phase, nowNanos));

    List<Action> actions = new ArrayList<>(terminations.planActions(pods, status, nowNanos));
    for (NodePod pod : pods) {
      String reason = stopReasons.get(pod.nodeId());
      Optional<PermitInfo> permit =
          permits.stream().filter(open -> open.nodeId() == pod.nodeId()).findFirst();
      if (pod.isTerminating()) {
        // Shortens the grace period of a hung process whose eviction the webhook has admitted.
        permit
            .filter(open ->
                open.state() == Permit.State.STOPPING
                    && open.isExempt()
                    && !hasLasted(open, UNFINISHED_STOP_TIMEOUT, nowNanos))
            .ifPresent(open -> actions.add(new ConfirmAndDelete(open.permitId(), pod)));
        continue;
      }
      if (reason != null && needsNoPermit(pod, reason, status)) {
        actions.add(new DeleteStoppedPod(pod));
      } else if (reason != null
          && permit.filter(open -> needsNewPermit(pod, open, reason)).isPresent()) {
        // The controller replaces the open permit if the node is dead, and otherwise refuses.
        actions.add(createRequest(pod, reason));
      } else if (status != null && permit.isPresent()) {
        if (!mayUsePermit(pod, permit.get(), reason)) {
          continue;
        }
        if (isStopDue(pod, permit.get(), reason != null, status, nowNanos)) {
          actions.add(createStop(pod, permit.get(), reason != null));
        } else if (reason != null && startRenewal(permit.get(), nowNanos)) {
          actions.add(new RenewLease(permit.get().permitId()));
        }
      } else if (status != null
          && reason != null
          && (pod.role() == Role.BROKER || (permits.isEmpty() && hasSingleStop))) {
        // The controller goes last: without it, the region could not roll back its brokers.
        actions.add(createRequest(pod, reason));
      }
    }
    permits.stream()
        .filter(
            permit -> !stopReasons.containsKey(permit.nodeId()) && isAbandoned(permit, nowNanos))
        .filter(permit ->
            permit.state().isUngranted() || isUp(permit.nodeId(), Objects.requireNonNull(status)))
        .forEach(permit -> actions.add(new WithdrawPermit(permit.permitId())));
    return actions;
  }

  private static boolean needsNoPermit(NodePod pod, String reason, @Nullable ClusterStatus status) {
    if (reason.equals(PermitReasons.DISK_REPLACEMENT)) {
      return pod.isStopped(status) && Claims.isDiskUnused(pod.nodeId(), pod.isRunning(), status);
    }
    // The kubelet of a failed machine never reports that the controller has stopped.
    boolean isLostController =
        status == null && pod.role() == Role.CONTROLLER && pod.isDisrupted() && !pod.isReady();
    return pod.isStopped(status) || isLostController;
  }

  /**
   * A restart ends a permit, which another requester may still rely on. So the permit of such a
   * requester is used only for a pod whose removal Kubernetes has begun.
   */
  private static boolean mayUsePermit(NodePod pod, PermitInfo permit, @Nullable String reason) {
    return permit.isRestart()
        || permit.reason().startsWith(PermitReasons.PREFIX)
        || pod.isDisrupted()
        || (reason != null && wipesDisk(reason));
  }

  private static boolean wipesDisk(String reason) {
    return reason.equals(PermitReasons.DISK_REPLACEMENT)
        || reason.equals(PermitReasons.FORCED_DISK_REPLACEMENT);
  }

  /** An ending permit waits for its node, which may not run again until the pod is removed. */
  private static boolean needsNewPermit(NodePod pod, PermitInfo permit, String reason) {
    boolean isEnding =
        permit.state() == Permit.State.RECOVERING || permit.state() == Permit.State.WITHDRAWING;
    return wipesDisk(reason) ? isEnding || !permit.wipesDisk() : isEnding && pod.isDisrupted();
  }

  /** A stop that only completes another's admitted request must not override its refusal. */
  private static Action createStop(NodePod pod, PermitInfo permit, boolean mustStop) {
    return mustStop || permit.isRestart()
        ? new ConfirmAndDelete(permit.permitId(), pod)
        : new ConfirmAndEvict(permit.permitId(), pod);
  }

  static RequestPermit createRequest(NodePod pod, String reason) {
    return new RequestPermit(new PermitRequest(pod.nodeId(), wipesDisk(reason), false, reason));
  }

  /** The withdrawal of a grant ends only when the node acknowledges it. */
  private static boolean isUp(int nodeId, ClusterStatus status) {
    return Stream.concat(status.brokers().stream(), status.controllers().stream())
        .anyMatch(node -> node.id() == nodeId && node.isUp());
  }

  private boolean isStopDue(
      NodePod pod, PermitInfo permit, boolean mustStop, ClusterStatus status, long nowNanos) {
    if (permit.state() == Permit.State.GRANTED) {
      return mustStop || permit.isRestart();
    }
    // A permit also stays STOPPING while the replacement pod starts; that pod must be left alone.
    boolean isPermittedProcessUp =
        pod.findNode(status)
            .filter(node -> node.isUp() && node.incarnation() == permit.incarnation())
            .isPresent();
    return permit.state() == Permit.State.STOPPING
        && (mustStop
            || (isPermittedProcessUp && hasLasted(permit, UNFINISHED_STOP_TIMEOUT, nowNanos)));
  }

  /** Returns whether the request's lease is due for renewal, and if so restarts the interval. */
  private boolean startRenewal(PermitInfo permit, long nowNanos) {
    long lastNanos = renewalNanos.computeIfAbsent(getPhase(permit), _ -> nowNanos);
    if (!permit.state().isUngranted() || nowNanos - lastNanos < RENEWAL_INTERVAL.toNanos()) {
      return false;
    }
    renewalNanos.put(getPhase(permit), nowNanos);
    return true;
  }

  private boolean isAbandoned(PermitInfo permit, long nowNanos) {
    boolean isReconcilerRequest =
        permit.reason().equals(PermitReasons.ROLLOUT)
            || permit.reason().equals(PermitReasons.SCALE_DOWN)
            || permit.reason().equals(PermitReasons.DISRUPTION);
    return switch (permit.state()) {
      case WAITING, DRAINING -> isReconcilerRequest;
      case GRANTED ->
          isReconcilerRequest
              || (permit.reason().startsWith(PermitReasons.PREFIX)
                  && hasLasted(permit, ABANDONED_GRANT_TIMEOUT, nowNanos));
      default -> false;
    };
  }

  private boolean hasLasted(PermitInfo permit, Duration duration, long nowNanos) {
    return nowNanos - firstSeenNanos.getOrDefault(getPhase(permit), nowNanos) >= duration.toNanos();
  }

  private static PermitPhase getPhase(PermitInfo permit) {
    return new PermitPhase(permit.permitId(), permit.state());
  }
}

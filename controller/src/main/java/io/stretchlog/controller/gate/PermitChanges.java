package io.stretchlog.controller.gate;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Permit;
import io.stretchlog.transport.NodeInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Computes the permit changes that need no evidence. Each method may throw {@link
 * RequestException}.
 */
public final class PermitChanges {
  private static final int MAX_FINAL_PERMIT_COUNT = 256;
  private static final int MAX_REASON_LENGTH = 200;

  private PermitChanges() {}

  public static Permit requirePermit(MetadataImage image, long permitId) {
    Permit permit = image.findPermit(permitId);
    if (permit == null) {
      throw new RequestException(
          ControllerError.NOT_FOUND, "permit " + permitId + " does not exist, or ended long ago");
    }
    return permit;
  }

  public static Node requireNode(MetadataImage image, int nodeId) {
    Node node = image.findNode(nodeId);
    if (node == null) {
      throw new RequestException(
          ControllerError.NOT_FOUND, "node " + nodeId + " is not registered");
    }
    return node;
  }

  /**
   * Records a request, unless the node has an open permit that covers it. Returns the permit's id.
   */
  public static long requestPermit(
      MetadataImage image,
      MetadataDelta.Builder delta,
      PermitRequest request,
      NodeReports reports,
      long nowMillis) {
    Node node = requireNode(image, request.nodeId());
    if (request.reason().length() > MAX_REASON_LENGTH) {
      throw new RequestException(
          ControllerError.INVALID_REQUEST,
          "reason has "
              + request.reason().length()
              + " characters; the limit is "
              + MAX_REASON_LENGTH);
    }
    if (request.isRestart() && isRemoved(node, reports)) {
      throw new RequestException(
          ControllerError.CONFLICT,
          BlockerList.formatNode(node) + " is decommissioned and has no process to restart");
    }
    Permit open = image.findOpenPermit(node.nodeId());
    Permit.State state = Permit.State.WAITING;
    if (open != null) {
      boolean isEnding =
          open.state() == Permit.State.RECOVERING
              || open.state() == Permit.State.WITHDRAWING
              || isConfirmedRepetition(open, request);
      if (!isEnding && (open.wipesDisk() || !request.wipesDisk())) {
        return open.permitId();
      }
      state = chooseReplacementState(node, open, request, reports);
      delta.putPermit(open.withState(Permit.State.WITHDRAWN));
    }
    long permitId = getNextPermitId(image);
    delta.putPermit(
        new Permit(
            permitId,
            node.nodeId(),
            node.region(),
            node.incarnation(),
            state,
            request.wipesDisk(),
            request.isRestart(),
            0,
            request.reason(),
            nowMillis,
            false,
            false,
            open != null
                && PermitLeases.doGrantsExpire(image)
                && (open.state() == Permit.State.STOPPING
                    || (open.needsLastCheck() && open.replacesConfirmed()))));
    pruneFinalPermits(image, delta);
    return permitId;
  }

  /** The successor under a confirmed restart may have started before {@code request}. */
  private static boolean isConfirmedRepetition(Permit open, PermitRequest request) {
    return open.state() == Permit.State.STOPPING
        && open.isRestart()
        && request.isRestart()
        && open.reason().equals(request.reason());
  }

  /**
   * Lets a request replace an active permit that the node may never be able to end. The replacement
   * is active too, so the node stays counted as down, and it needs its own last check.
   */
  private static Permit.State chooseReplacementState(
      Node node, Permit open, PermitRequest request, NodeReports reports) {
    boolean isRecovering = open.state() == Permit.State.RECOVERING;
    if (open.state().isActive() && reports.isDead(node)) {
      return Permit.State.GRANTED;
    }
    if (isRecovering && request.wipesDisk() && !open.wipesDisk()) {
      return Permit.State.DRAINING;
    }
    if (open.state().isActive() && reports.isDiskFull(node.nodeId())) {
      // Only a grant makes a process that has already received SIGTERM wait for the gate.
      return open.needsLastCheck() ? Permit.State.GRANTED : Permit.State.DRAINING;
    }
    throw refuseSecondPermit(node, open);
  }

  private static RequestException refuseSecondPermit(Node node, Permit open) {
    return new RequestException(
        ControllerError.BLOCKED,
        BlockerList.formatNode(node)
            + " still has permit "
            + open.permitId()
            + ", which is "
            + open.state());
  }

  /** Returns whether the node holds no replica, and no process is expected to return. */
  static boolean isRemoved(Node node, NodeReports reports) {
    return node.state() == Node.State.DECOMMISSIONED && reports.isDead(node);
  }

  /**
   * Records a restart of each node of {@code region}, or of all regions if it is null, and returns
   * the rolling restart's id. None of them may have an open permit, which need not end in a
   * restart.
   */
  public static long startRollingRestart(
      MetadataImage image, MetadataDelta.Builder delta, @Nullable String region, long nowMillis) {
    if (region != null && !image.getRegions().contains(region)) {
      throw new RequestException(
          ControllerError.INVALID_REQUEST,
          "region '" + region + "' is not one of " + image.getRegions());
    }
    List<Node> nodes =
        image.getNodes().stream()
            .filter(node ->
                node.state() != Node.State.DECOMMISSIONED
                    && (region == null || node.region().equals(region)))
            .sorted(Comparator.comparing(Node::region).thenComparing(Node::role))
            .toList();
    long rollingRestartId = getNextPermitId(image);
    long permitId = rollingRestartId;
    for (Node node : nodes) {
      Permit open = image.findOpenPermit(node.nodeId());
      if (open == null) {
        delta.putPermit(
            new Permit(
                permitId++,
                node.nodeId(),
                node.region(),
                node.incarnation(),
                Permit.State.WAITING,
                false,
                true,
                rollingRestartId,
                "rolling restart",
                nowMillis,
                false,
                false,
                false));
      } else if (open.rollingRestartId() != 0) {
        throw new RequestException(
            ControllerError.CONFLICT,
            "rolling restart " + open.rollingRestartId() + " is still running");
      } else {
        throw refuseSecondPermit(node, open);
      }
    }
    pruneFinalPermits(image, delta);
    return rollingRestartId;
  }

  /** Withdraws the permits of a rolling restart whose nodes have not begun to stop. */
  public static void cancelRollingRestart(
      MetadataImage image, MetadataDelta.Builder delta, long rollingRestartId) {
    for (Permit permit : requireRollingRestart(image, rollingRestartId)) {
      if (!hasStopBegun(permit)) {
        withdrawPermit(image, delta, permit.permitId());
      }
    }
  }

  public static List<Permit> requireRollingRestart(MetadataImage image, long rollingRestartId) {
    List<Permit> permits =
        image.getPermits().stream()
            .filter(
                permit -> rollingRestartId != 0 && permit.rollingRestartId() == rollingRestartId)
            .toList();
    if (permits.isEmpty()) {
      throw new RequestException(
          ControllerError.NOT_FOUND,
          "rolling restart " + rollingRestartId + " does not exist, or ended long ago");
    }
    return permits;
  }

  /**
   * A granted permit may already have been acted on, so it stays active until its process confirms.
   */
  public static void withdrawPermit(
      MetadataImage image, MetadataDelta.Builder delta, long permitId) {
    Permit permit = requirePermit(image, permitId);
    if (hasStopBegun(permit)) {
      throw new RequestException(
          ControllerError.CONFLICT,
          permit.state() == Permit.State.STOPPING
              ? "permit "
                  + permitId
                  + " is STOPPING: a scheduler has been told to stop node "
                  + permit.nodeId()
                  + ". If none will, use 'stretchlog permit revoke "
                  + permitId
                  + "'"
              : "permit " + permitId + " is " + permit.state() + " and can no longer be withdrawn");
    }
    recordWithdrawal(delta, permit);
  }

  /**
   * Withdraws even a confirmed permit, on the operator's assertion that no scheduler will act on
   * it.
   *
   * <p>A dead process cannot confirm a withdrawal, so the assertion replaces its confirmation.
   */
  static void revokePermit(
      MetadataImage image, MetadataDelta.Builder delta, Permit permit, NodeReports reports) {
    if (permit.state() == Permit.State.WITHDRAWING
        && reports.isDead(image.getNode(permit.nodeId()))) {
      delta.putPermit(permit.withState(Permit.State.WITHDRAWN));
      return;
    }
    if (permit.state() == Permit.State.WITHDRAWING || permit.state() == Permit.State.WITHDRAWN) {
      return;
    }
    if (permit.state() != Permit.State.STOPPING) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "permit "
              + permit.permitId()
              + " is "
              + permit.state()
              + "; only a STOPPING permit can be revoked");
    }
    NodeInfo process = reports.findProcess(permit.nodeId());
    if (process == null || process.incarnation() != permit.incarnation()) {
      throw new RequestException(
          ControllerError.CONFLICT,
          "the process that permit "
              + permit.permitId()
              + " names is unreachable and may have stopped; the permit ends when node "
              + permit.nodeId()
              + " has restarted and is in sync");
    }
    delta.putPermit(permit.withState(Permit.State.WITHDRAWING));
  }

  static void recordWithdrawal(MetadataDelta.Builder delta, Permit permit) {
    if (permit.state() == Permit.State.GRANTED) {
      delta.putPermit(permit.withState(Permit.State.WITHDRAWING));
    } else if (permit.state() == Permit.State.WAITING || permit.state() == Permit.State.DRAINING) {
      delta.putPermit(permit.withState(Permit.State.WITHDRAWN));
    }
  }

  /** Refuses to return replicas to a decommissioned broker that is down or being removed. */
  static void requireNoRemoval(MetadataImage image, int brokerId, NodeReports reports) {
    Node broker = requireNode(image, brokerId);
    if (broker.state() == Node.State.DECOMMISSIONED && !reports.isUp(brokerId)) {
      throw new RequestException(
          ControllerError.CONFLICT,
          BlockerList.formatNode(broker)
              + " is decommissioned and down, and would get replicas that nothing serves: start it"
              + " first");
    }
    Permit open = image.findOpenPermit(brokerId);
    if (broker.state() == Node.State.DECOMMISSIONED && open != null && open.wipesDisk()) {
      throw new RequestException(
          ControllerError.CONFLICT,
          BlockerList.formatNode(broker)
              + " is being removed under permit "
              + open.permitId()
              + "; first cancel the removal with 'stretchlog permit withdraw "
              + open.permitId()
              + "'");
    }
  }

  /** Records that {@code process} will not stop under its withdrawn permit. */
  public static void acknowledgeWithdrawal(
      MetadataImage image, MetadataDelta.Builder delta, long permitId, NodeInfo process) {
    Permit permit = requirePermit(image, permitId);
    if (permit.state() == Permit.State.WITHDRAWING
        && permit.nodeId() == process.nodeId()
        && permit.incarnation() == process.incarnation()) {
      delta.putPermit(permit.withState(Permit.State.WITHDRAWN));
    }
  }

  private static boolean hasStopBegun(Permit permit) {
    return permit.state() == Permit.State.STOPPING
        || permit.state() == Permit.State.RECOVERING
        || permit.state() == Permit.State.RELEASED;
  }

  /** Ids are never reused, because permits are pruned only when a newer one is added. */
  private static long getNextPermitId(MetadataImage image) {
    return image.getPermits().stream().mapToLong(Permit::permitId).max().orElse(0) + 1;
  }

  private static void pruneFinalPermits(MetadataImage image, MetadataDelta.Builder delta) {
    Set<Long> runningRestartIds =
        image.getPermits().stream()
            .filter(permit -> !permit.state().isFinal() && permit.rollingRestartId() != 0)
            .map(Permit::rollingRestartId)
            .collect(Collectors.toSet());
    List<Permit> prunable =
        image.getPermits().stream()
            .filter(permit ->
                permit.state().isFinal() && !runningRestartIds.contains(permit.rollingRestartId()))
            .toList();
    prunable.stream()
        .limit(Math.max(0, prunable.size() - MAX_FINAL_PERMIT_COUNT))
        .forEach(permit -> delta.removePermit(permit.permitId()));
  }
}

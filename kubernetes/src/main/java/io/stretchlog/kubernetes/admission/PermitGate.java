package io.stretchlog.kubernetes.admission;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.kubernetes.resource.Claims;
import io.stretchlog.kubernetes.resource.Deadlines;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.PermitReasons;
import io.stretchlog.kubernetes.resource.RegionAdminClient;
import io.stretchlog.kubernetes.resource.Role;
import java.io.IOException;
import java.time.Duration;

/**
 * Admits the stop of a node only under a confirmed permit. Stateless: a retry finds the node's open
 * permit at the controller, whichever webhook replica it reaches.
 */
public final class PermitGate {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

  /** Checked before a permit is requested, and again before it is confirmed. */
  interface Precondition {
    Precondition NONE = () -> {};

    /** Throws if the API server would refuse the request after its admission. */
    void check() throws IOException;
  }

  private final AdminClient controller;
  private final RegionAdminClient regionClient;
  private final Duration maxWait;

  /**
   * One request waits up to {@code maxWait} for its permit, so that most succeed without a retry.
   */
  public PermitGate(AdminClient controller, String region, Duration maxWait) {
    this.controller = controller;
    regionClient = new RegionAdminClient(controller, region);
    this.maxWait = maxWait;
  }

  /** Decides on a request that would stop the process of {@code pod} and keep its disk. */
  Verdict admitStop(NodePod pod, String reason, Precondition precondition)
      throws IOException, InterruptedException {
    if (isDead(pod)) {
      return Verdict.ALLOWED;
    }
    return acquirePermit(new PermitRequest(pod.nodeId(), false, false, reason), precondition);
  }

  /**
   * Decides on the deletion of a node's volume claim, or of the pod that still keeps a deleted one.
   */
  Verdict admitDiskDeletion(int nodeId, boolean isRunning, Precondition precondition)
      throws IOException, InterruptedException {
    ClusterStatus status = regionClient.getStatus();
    if (Claims.isDiskUnused(nodeId, isRunning, status.isStale() ? null : status)) {
      return Verdict.ALLOWED;
    }
    return acquirePermit(
        new PermitRequest(nodeId, true, false, PermitReasons.DISK_REPLACEMENT), precondition);
  }

  /**
   * A dead node needs no permit. Requiring one would block the replacement of a dead controller for
   * good.
   */
  private boolean isDead(NodePod pod) {
    boolean mayBeHungController = pod.role() == Role.CONTROLLER && !pod.isReady();
    if (pod.isRunning() && !mayBeHungController) {
      return false;
    }
    try {
      ClusterStatus status = Deadlines.callWithTimeout(STATUS_TIMEOUT, regionClient::getStatus);
      return pod.isStopped(status.isStale() ? null : status);
    } catch (AdminException e) {
      return pod.isStopped(null);
    } catch (IOException e) {
      // Either the container is not running, or it is the controller that neither the kubelet nor
      // this process can reach.
      return true;
    }
  }

  private Verdict acquirePermit(PermitRequest request, Precondition precondition)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    precondition.check();
    PermitInfo permit = regionClient.requestPermit(request);
    while (permit.state().isUngranted()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return Verdict.requireRetry(
            "permit %d of node %d is %s%s"
                .formatted(
                    permit.permitId(),
                    permit.nodeId(),
                    permit.state(),
                    permit.blockers().isEmpty() ? "" : ": " + permit.describeBlockers()));
      }
      Thread.sleep(POLL_INTERVAL);
      permit = controller.getPermit(permit.permitId());
    }
    precondition.check();
    // Throws unless the gate passes now, whatever an earlier request was told.
    controller.confirmPermit(permit.permitId());
    return Verdict.ALLOWED;
  }
}

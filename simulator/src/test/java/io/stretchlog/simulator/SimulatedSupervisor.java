package io.stretchlog.simulator;

import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Permit;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A region's scheduler: it stops nodes only under confirmed permits, and knows nothing of the other
 * regions.
 */
final class SimulatedSupervisor {
  private static final long POLL_INTERVAL_MILLIS = 250;
  private static final long START_DELAY_MILLIS = 800;

  private final SimulatedCluster cluster;
  private final SimulatedAdmin admin;
  private final Set<Long> executedPermitIds = new HashSet<>();
  private boolean isChurning;

  SimulatedSupervisor(SimulatedCluster cluster, String region) {
    this.cluster = cluster;
    this.admin = cluster.getAdmin(region).asScheduler();
    pollPermits();
  }

  int getRestartCount() {
    return executedPermitIds.size();
  }

  /**
   * While enabled, keeps asking to restart random nodes: some at a new address, some without their
   * disk.
   */
  void setChurning(boolean isChurning) {
    this.isChurning = isChurning;
  }

  private void pollPermits() {
    cluster.scheduler.scheduleMillis(POLL_INTERVAL_MILLIS, this::pollPermits);
    admin.send(
        "GET",
        "/v1/permits",
        null,
        response -> {
          if (response.result().isSuccess()) {
            List<PermitInfo> permits =
                Stream.of(response.parse(PermitInfo[].class))
                    .filter(permit -> permit.region().equals(admin.region()))
                    .toList();
            permits.forEach(this::advancePermit);
            if (isChurning && permits.isEmpty()) {
              requestRandomStop();
            }
          }
        });
  }

  private void requestRandomStop() {
    RandomGenerator random = cluster.scheduler.getRandom();
    List<Integer> nodeIds = cluster.listNodeIds(admin.region());
    admin.send(
        "POST",
        "/v1/permits",
        new PermitRequest(
            nodeIds.get(random.nextInt(nodeIds.size())), random.nextInt(3) == 0, false, "churn"),
        response -> {});
  }

  private void advancePermit(PermitInfo permit) {
    if (permit.state().isUngranted() && permit.rollingRestartId() == 0) {
      admin.send("GET", "/v1/permits/" + permit.permitId(), null, response -> {});
    } else if (permit.state() == Permit.State.GRANTED) {
      admin.send("POST", "/v1/permits/" + permit.permitId() + "/confirm", null, response -> {});
    } else if (permit.state() == Permit.State.STOPPING
        && cluster.isRunning(permit.nodeId())
        && cluster.getProcess(permit.nodeId()).getIdentity().incarnation() == permit.incarnation()
        && executedPermitIds.add(permit.permitId())) {
      cluster.terminate(
          permit.nodeId(),
          () -> cluster.scheduler.scheduleMillis(START_DELAY_MILLIS, () -> startSuccessor(permit)));
    }
  }

  private void startSuccessor(PermitInfo permit) {
    if (cluster.isRunning(permit.nodeId())) {
      return;
    }
    if (permit.wipesDisk()) {
      cluster.wipeDisk(permit.nodeId());
    }
    // A controller that is wiped must find one of the others at a configured address.
    if (isChurning
        && !SimulatedCluster.CONTROLLER_IDS.contains(permit.nodeId())
        && cluster.scheduler.getRandom().nextBoolean()) {
      cluster.relocate(permit.nodeId(), permit.region());
    }
    cluster.start(permit.nodeId());
  }
}

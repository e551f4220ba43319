package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * From any state of permits and moves, all of them end once the faults do, even if one broker never
 * returns. The operator uses only the commands of the runbooks.
 */
class PermitLivenessTest extends GateFixture {
  private static final int STEP_COUNT = 60;
  private static final int MAX_CLEANUP_ROUND_COUNT = 300;
  private static final List<Integer> BROKER_IDS = List.of(1, 2, 3, 4, 5, 6);

  private final Set<Integer> pausedIds = new HashSet<>();
  private final Set<Long> wipedDiskIds = new HashSet<>();
  private RandomGenerator random;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void allPermitsAndMovesEnd(long seed) {
    startCluster(new SimulatedCluster(seed, 2), 2);
    load.stop();
    random = cluster.scheduler.getRandom();
    for (int step = 0; step < STEP_COUNT; step++) {
      runRandomStep(chooseBroker());
      cluster.scheduler.runForMillis(random.nextInt(random.nextBoolean() ? 300 : 5_000));
    }

    int deadId = chooseDispensableBroker();
    for (int brokerId : BROKER_IDS) {
      cluster.getDisk(brokerId).setFreeBytes(Long.MAX_VALUE);
      if (brokerId == deadId || pausedIds.contains(brokerId)) {
        killBroker(brokerId);
      }
      if (brokerId != deadId && !cluster.isRunning(brokerId)) {
        cluster.start(brokerId);
      }
    }
    for (int round = 0; round < MAX_CLEANUP_ROUND_COUNT && !hasConverged(deadId); round++) {
      recommissionBroker((deadId + 2) % 6 + 1);
      sendRequest("POST", "/v1/brokers/" + deadId + "/decommission", null);
      cluster
          .getImage()
          .getOpenPermits()
          .forEach(permit -> executePermit(permit, permit.nodeId() != deadId));
      cluster.scheduler.runForMillis(1_000);
    }
    assertThat(admin.listMoves())
        .as(
            "broker %d is dead; nodes %s; permits %s",
            deadId, cluster.getImage().getNodes(), admin.getStatus().permits())
        .isEmpty();
    assertThat(admin.getStatus().permits()).isEmpty();
    assertThat(cluster.getImage().getNode(deadId).state()).isEqualTo(Node.State.DECOMMISSIONED);
  }

  /** A removal that holds a permit must be cancelled first, as the controller's refusal says. */
  private void recommissionBroker(int brokerId) {
    Permit permit = cluster.getImage().findOpenPermit(brokerId);
    if (admin.call("DELETE", "/v1/brokers/" + brokerId + "/decommission", null).error()
            == ControllerError.CONFLICT
        && permit != null
        && admin.withdrawPermit(permit.permitId()).error() == ControllerError.CONFLICT) {
      admin.revokePermit(permit.permitId());
    }
  }

  private boolean hasConverged(int deadId) {
    MetadataImage image = cluster.getImage();
    return image.getOpenPermits().isEmpty()
        && image.getMovingGroups().isEmpty()
        && image.getNode(deadId).state() == Node.State.DECOMMISSIONED;
  }

  private void runRandomStep(int brokerId) {
    Permit permit = cluster.getImage().findOpenPermit(brokerId);
    int partitionIndex = random.nextInt(12);
    switch (random.nextInt(14)) {
      case 0, 1, 2 ->
          sendRequest(
              "POST",
              "/v1/permits",
              new PermitRequest(brokerId, random.nextBoolean(), random.nextBoolean(), "test"));
      case 3 ->
          sendRequest(
              "POST", "/v1/moves", new MoveInfo.Request("orders", partitionIndex, brokerId));
      case 4 ->
          sendRequest(
              random.nextBoolean() ? "POST" : "DELETE",
              "/v1/brokers/" + brokerId + "/decommission",
              null);
      case 5 -> killBroker(brokerId);
      case 6 -> {
        if (cluster.isRunning(brokerId) && pausedIds.add(brokerId)) {
          cluster.getProcess(brokerId).node().pause();
        }
      }
      case 7 -> {
        if (cluster.isRunning(brokerId)) {
          cluster.getDisk(brokerId).setFreeBytes(0);
        }
      }
      case 8 -> {
        if (permit != null) {
          sendRequest("DELETE", "/v1/permits/" + permit.permitId(), null);
        }
      }
      case 9, 10 ->
          cluster
              .getImage()
              .getOpenPermits()
              .forEach(open -> executePermit(open, random.nextBoolean()));
      default -> BROKER_IDS.stream().filter(_ -> random.nextBoolean()).forEach(this::repairBroker);
    }
  }

  private void repairBroker(int brokerId) {
    cluster.getDisk(brokerId).setFreeBytes(Long.MAX_VALUE);
    if (pausedIds.remove(brokerId)) {
      cluster.getProcess(brokerId).node().resume();
    } else if (!cluster.isRunning(brokerId)) {
      cluster.start(brokerId);
    }
  }

  /** Polls the permit, and stops its node if the last check passes. */
  private void executePermit(Permit permit, boolean startsSuccessor) {
    sendRequest("GET", "/v1/permits/" + permit.permitId(), null);
    if (!permit.needsLastCheck() || !admin.confirmPermit(permit.permitId()).result().isSuccess()) {
      return;
    }
    killBroker(permit.nodeId());
    if (permit.wipesDisk()) {
      wipedDiskIds.add(cluster.getProcess(permit.nodeId()).getIdentity().diskId());
      cluster.wipeDisk(permit.nodeId());
    }
    if (startsSuccessor) {
      repairBroker(permit.nodeId());
    }
  }

  private void killBroker(int brokerId) {
    pausedIds.remove(brokerId);
    if (cluster.isRunning(brokerId)) {
      cluster.kill(brokerId);
    }
  }

  private void sendRequest(String method, String path, Object body) {
    admin.send(method, path, body, _ -> {});
  }

  /** The loss of a broker beside a wiped replica would need a recovery from a single copy. */
  private int chooseDispensableBroker() {
    List<Integer> brokerIds = new ArrayList<>(BROKER_IDS);
    for (Partition partition : cluster.getImage().getPartitions()) {
      for (ReplicaId member : partition.getMembers()) {
        if (wipedDiskIds.contains(member.diskId())) {
          brokerIds.removeIf(id ->
              partition.hasMemberOn(id) && !SimulatedCluster.getRegion(id).equals(member.region()));
        }
      }
    }
    return brokerIds.get(random.nextInt(brokerIds.size()));
  }

  private int chooseBroker() {
    return BROKER_IDS.get(random.nextInt(BROKER_IDS.size()));
  }
}

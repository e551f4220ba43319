package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.REGIONS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ClusterStatus.RegionStatus;
import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.simulator.SimulatedObjectStore.Fault;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random stops and moves among crashes, pauses, cut links and faults of buckets. Every permitted
 * stop, every move and every {@code canBeLost} must agree with {@link CopyOracle}, except for
 * faults that are too recent to be known. {@code -Dgate.seedCount} adds seeds.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class GateScheduleTest extends TieredFixture {
  private static final int STEP_COUNT = 60;
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** The age of a bucket's check and of a probe's answer, and the commit of the decision. */
  private static final long MAX_EVIDENCE_AGE_MILLIS = 2_500;

  /** The timeout of a session, its new route, and a report. */
  private static final long MAX_LINK_AGE_MILLIS = 8_000;

  /** The poll of a bucket, its timeout, and a report. */
  private static final long MAX_STATUS_AGE_MILLIS = 18_000;

  private final RandomGenerator random;
  private final Set<SimulatedProcess> signalledProcesses = new HashSet<>();
  private final Set<Long> usedReservationIds = new HashSet<>();
  private final Map<Long, Partition> placements = new HashMap<>();
  private CopyOracle oracle;
  private SimulatedProcess failingReader;

  GateScheduleTest(long seed) {
    super(seed);
    random = cluster.scheduler.getRandom();
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("gate.seedCount", 6));
  }

  @Test
  void stopsMovesAndStatusAgreeWithTheOracle() {
    cluster.replicaLoopCounts = () -> random.nextInt(3);
    startWithEvictedHistory();
    List.of(4, 5, 6).forEach(cluster::start);
    cluster.awaitInSync();
    // The entries leave the WAL, so that a move's target adopts the objects.
    cluster.scheduler.runForMillis(120_000);
    oracle = new CopyOracle(this);
    buckets.forEach((region, bucket) -> bucket.faults = request -> chooseFault(region, request));
    pollCluster();

    for (int step = 0; step < STEP_COUNT; step++) {
      runStep(chooseRandom(REGIONS));
      cluster.scheduler.runForMillis(random.nextLong(8_000));
    }

    waitUntil(
        "all permits have ended, and every region can be lost",
        () ->
            cluster.getImage().getOpenPermits().isEmpty()
                && signalledProcesses.stream().noneMatch(process -> process.node().isAlive())
                && listLosableRegions().equals(REGIONS));
    cluster.awaitInSync();
    cluster.getImage().getPartition(groupId).getReplicaNodeIds().forEach(this::assertRecords);
  }

  private void runStep(String region) {
    int nodeId = chooseRandom(cluster.listNodeIds(region));
    switch (random.nextInt(16)) {
      case 0 -> failBucket(region);
      case 1 -> failObject(region);
      case 2 -> cutLink(region);
      case 3 -> pauseNode(nodeId);
      case 4 -> restartNode(nodeId);
      case 5, 6 -> signalNode(nodeId);
      case 7 -> sendRequest("POST", "/v1/permits", createReservation(region));
      case 8, 9, 10 ->
          sendRequest("POST", "/v1/permits", new PermitRequest(nodeId, false, false, "test"));
      default -> sendRequest("POST", "/v1/moves", new MoveInfo.Request(TOPIC, 0, nodeId));
    }
  }

  private static PermitRequest createReservation(String region) {
    return new PermitRequest(
        SimulatedCluster.getControllerId(region),
        false,
        false,
        Permit.formatRegionStopReason(region));
  }

  private Fault chooseFault(String region, String request) {
    String key = request.replaceFirst("^GET ", "");
    if (failingReader != null
        && failingReader.region().equals(region)
        && request.matches("GET .*v1")) {
      oracle.readersByUnreadableKey.put(key, failingReader);
      failingReader = null;
    }
    return oracle.readersByUnreadableKey.containsKey(key)
        ? Fault.REFUSAL
        : oracle.bucketFaults.getOrDefault(region, Fault.NONE);
  }

  private void failBucket(String region) {
    oracle.bucketFaults.put(region, random.nextBoolean() ? Fault.REFUSAL : Fault.TIMEOUT);
    scheduleRepair(40_000, () -> oracle.bucketFaults.remove(region));
  }

  /** The object that the region's next read requests stays unreadable, except in region c. */
  private void failObject(String region) {
    int brokerId = cluster.getImage().getPartition(groupId).findReplicaInRegion(region).nodeId();
    if (region.equals("c") || !oracle.isResponsive(brokerId)) {
      return;
    }
    SimulatedProcess process = cluster.getProcess(brokerId);
    long offset = random.nextLong(records.lastKey());
    process
        .getOwnerLoop(groupId)
        .execute(() -> {
          failingReader = process;
          process.getPartitions(groupId).read(groupId, offset, 5_000, 100, _ -> {});
          cluster.scheduler.scheduleMillis(10, () -> failingReader = null);
        });
  }

  private void cutLink(String relayRegion) {
    if (oracle.relayRegions.isEmpty()) {
      List<String> regions = listOtherRegions(relayRegion);
      oracle.relayRegions.add(relayRegion);
      cluster.network.cut(regions.getFirst(), regions.getLast());
      scheduleRepair(
          60_000,
          () -> {
            oracle.relayRegions.clear();
            cluster.network.heal();
          });
    }
  }

  private void pauseNode(int nodeId) {
    if (oracle.isResponsive(nodeId)) {
      SimulatedProcess process = cluster.getProcess(nodeId);
      process.node().pause();
      scheduleRepair(12_000, process.node()::resume);
    }
  }

  private void restartNode(int nodeId) {
    if (cluster.isRunning(nodeId)) {
      cluster.kill(nodeId);
      scheduleRepair(10_000, () -> cluster.start(nodeId));
    }
  }

  private void scheduleRepair(long maxDelayMillis, Runnable repair) {
    cluster.scheduler.scheduleMillis(random.nextLong(maxDelayMillis), repair);
  }

  /** The process has drained for up to 3 s since its last check. */
  private void signalNode(int nodeId) {
    SimulatedProcess process = cluster.getProcess(nodeId);
    if (!cluster.isRunning(nodeId) || !signalledProcesses.add(process)) {
      return;
    }
    process.shutDown(() -> {
      if (process.node().getTransport().getPeers().stream()
          .anyMatch(peer -> !peer.region().equals(process.region()))) {
        checkStop(nodeId, MAX_EVIDENCE_AGE_MILLIS + 3_000);
      }
      restartNode(nodeId);
    });
  }

  private void sendRequest(String method, String path, Object body) {
    cluster.getAdmin(chooseRandom(REGIONS)).send(method, path, body, _ -> {});
  }

  private void pollCluster() {
    cluster.scheduler.scheduleMillis(POLL_INTERVAL_MILLIS, this::pollCluster);
    checkStatus();
    cluster.getImage().getPartitions().forEach(this::checkMove);
    for (Permit permit : cluster.getImage().getOpenPermits()) {
      if (!permit.reason().equals(Permit.SIGTERM_REASON) && random.nextInt(8) == 0) {
        confirmPermit(permit);
      }
    }
  }

  private void confirmPermit(Permit permit) {
    cluster
        .getAdmin(chooseRandom(REGIONS))
        .send(
            "POST",
            "/v1/permits/" + permit.permitId() + "/confirm",
            null,
            response -> {
              if (!response.result().isSuccess()
                  || cluster.getProcess(permit.nodeId()).getIdentity().incarnation()
                      != permit.incarnation()) {
                return;
              }
              boolean isExempt = response.parse(PermitInfo.class).isExempt();
              if (!isExempt
                  && permit.reason().equals(createReservation(permit.region()).reason())) {
                scheduleRepair(20_000, () -> signalRegion(permit));
                return;
              }
              if (!isExempt) {
                checkStop(permit.nodeId(), MAX_EVIDENCE_AGE_MILLIS);
              }
              restartNode(permit.nodeId());
            });
  }

  private void signalRegion(Permit reservation) {
    if (usedReservationIds.add(reservation.permitId())) {
      cluster.listNodeIds(reservation.region()).forEach(this::signalNode);
    }
  }

  private void checkStop(int nodeId, long maxAgeMillis) {
    String region = SimulatedCluster.getRegion(nodeId);
    String event = "stop of node " + nodeId + " at " + cluster.scheduler.getNowMillis();
    // A broker without its bucket may restart, because that can be the repair.
    boolean needsBucket = !oracle.hasBucketFailed(region, MAX_STATUS_AGE_MILLIS);
    for (Partition group : cluster.getImage().streamGroups().toList()) {
      if (group.getReplicaNodeIds().contains(nodeId)) {
        listOtherRegions(region)
            .forEach(other -> oracle.assertCopy(event, group, other, needsBucket, maxAgeMillis));
      }
    }
    if (oracle.isRelay(region, MAX_LINK_AGE_MILLIS + maxAgeMillis)) {
      assertThat(cluster.listNodeIds(region))
          .as("%s: the remaining relays", event)
          .anyMatch(other -> other != nodeId && cluster.isRunning(other));
    }
  }

  private void checkMove(Partition group) {
    Partition previous = placements.put(group.groupId(), group);
    Move move = previous == null ? null : previous.move();
    if (move == null) {
      return;
    }
    String event = move + " at " + cluster.scheduler.getNowMillis();
    long maxAgeMillis = MAX_EVIDENCE_AGE_MILLIS + POLL_INTERVAL_MILLIS;
    if (group.replicas().contains(move.target())) {
      oracle.assertCopy(event, group, move.target().region(), true, maxAgeMillis);
    } else if (move.phase() == Move.Phase.COPYING
        && move.withPhase(Move.Phase.SWAPPING).equals(group.move())) {
      REGIONS.forEach(region -> oracle.assertCopy(event, group, region, true, maxAgeMillis));
    }
  }

  private void checkStatus() {
    for (String region : listLosableRegions()) {
      String event = "canBeLost of " + region + " at " + cluster.scheduler.getNowMillis();
      assertThat(oracle.isRelay(region, MAX_LINK_AGE_MILLIS)).as("%s: relay", event).isFalse();
      for (Partition group : cluster.getImage().streamGroups().toList()) {
        listOtherRegions(region)
            .forEach(other -> oracle.assertCopy(event, group, other, true, MAX_STATUS_AGE_MILLIS));
      }
    }
  }

  private List<String> listLosableRegions() {
    int leaderId = cluster.findLeader(Partition.CONTROLLER_GROUP_ID);
    if (leaderId < 0 || !oracle.isResponsive(leaderId)) {
      return List.of();
    }
    return cluster.getProcess(leaderId).controller().getLocalStatus().regions().stream()
        .filter(RegionStatus::canBeLost)
        .map(RegionStatus::name)
        .toList();
  }

  private static List<String> listOtherRegions(String region) {
    return REGIONS.stream().filter(other -> !other.equals(region)).toList();
  }

  private <T> T chooseRandom(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }
}

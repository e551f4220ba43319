package io.stretchlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.MoveInfo;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.broker.BrokerNode;
import io.stretchlog.health.NodeStatus;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.Move;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Permit;
import io.stretchlog.metadata.Permit.State;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.transport.Channel;
import io.stretchlog.transport.PeerAddress;
import io.stretchlog.transport.PeerFlags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases that the restart gate must handle, on a cluster under load. */
class GateTest extends GateFixture {
  @Test
  void grantFollowsTheDrainAndReleaseFollowsTheRestart() {
    startCluster(2);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(cluster.getImage().getPartitions())
        .noneMatch(partition -> cluster.findLeader(partition.groupId()) == 1);
    assertThat(cluster.getProcess(4).node().getTransport().getPeerFlags(1) & PeerFlags.DRAINING)
        .isNotZero();
    restartUnderPermit(permitId, 1);
    awaitState(permitId, State.RELEASED);
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
  }

  @Test
  void simultaneousRequestsOfTwoRegionsAreSerialized() {
    startCluster(1);
    List<Long> permitIds = new ArrayList<>();
    for (int brokerId : List.of(1, 2)) {
      cluster
          .getAdmin(SimulatedCluster.getRegion(brokerId))
          .asScheduler()
          .send(
              "POST",
              "/v1/permits",
              new PermitRequest(brokerId, false, false, ""),
              response -> permitIds.add(response.parse(PermitInfo.class).permitId()));
    }
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    Collections.sort(permitIds);
    assertThat(permitIds).map(this::getState).containsExactly(State.GRANTED, State.WAITING);
    assertThat(admin.getPermit(permitIds.getLast()).describeBlockers())
        .contains("holds permit " + permitIds.getFirst());
    restartUnderPermit(permitIds.getFirst(), admin.getPermit(permitIds.getFirst()).nodeId());
    awaitState(permitIds.getLast(), State.GRANTED);
    assertThat(getState(permitIds.getFirst())).isEqualTo(State.RELEASED);
  }

  @Test
  void permitIsHeldWhileTheNewProcessCatchesUp() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(1);
    cluster.scheduler.runForMillis(30_000);
    cluster.network.setBytesPerSecond("a", "b", 12_000);
    cluster.network.setBytesPerSecond("a", "c", 12_000);
    cluster.start(1);
    long otherId = cluster.getAdmin("b").requestPermit(2);
    int readyButBehindCount = 0;
    BrokerNode broker = cluster.getProcess(1).broker();
    for (int step = 0; step < 100; step++) {
      cluster.scheduler.runForMillis(50);
      if (broker.getAgent().isServing()
          && cluster.getProcess(1).getPartitionStats().backfill().partitionCount() > 0) {
        readyButBehindCount++;
        assertThat(getState(permitId)).isEqualTo(State.RECOVERING);
        assertThat(getState(otherId)).isEqualTo(State.WAITING);
      }
    }
    assertThat(readyButBehindCount).isPositive();
    cluster.network.setBytesPerSecond("a", "b", 100_000_000);
    cluster.network.setBytesPerSecond("a", "c", 100_000_000);
    awaitState(otherId, State.GRANTED);
  }

  @Test
  void healthyReportFromBeforeTheRequestIsNotEvidence() {
    startCluster(1);
    cluster.getProcess(3).node().pause();
    long permitId = admin.requestPermit(1);
    assertThat(admin.getStatus().underReplicatedCount()).isZero();
    cluster.scheduler.setAfterStep(() -> assertThat(getState(permitId)).isEqualTo(State.WAITING));
    assertBlocked(permitId, "broker 3 (region c)");
  }

  @Test
  void followerThatIsBehindBlocksAndItsPartitionsAreNamed() {
    startCluster(1);
    cluster.getDisk(3).setStalled(true);
    long permitId = admin.requestPermit(1);
    cluster.scheduler.setAfterStep(() -> assertThat(getState(permitId)).isEqualTo(State.WAITING));
    assertBlocked(permitId, "orders-0");
    assertThat(admin.getStatus().permits())
        .singleElement()
        .satisfies(
            permit -> assertThat(permit.blockers()).anyMatch(blocker -> blocker.nodeId() == 3));
    cluster.scheduler.setAfterStep(() -> {});
    cluster.getDisk(3).setStalled(false);
    awaitState(permitId, State.GRANTED);
  }

  @Test
  void partitionWithoutALeaderBlocks() {
    startCluster(1);
    // Both brokers answer probes, but the groups of their new disks are empty.
    for (int brokerId : List.of(2, 3)) {
      cluster.kill(brokerId);
      cluster.wipeDisk(brokerId);
      cluster.start(brokerId);
    }
    assertBlocked(admin.requestPermit(1), "no confirmed leader");
  }

  @Test
  void unknownNodeAndNodeOfAnotherRegionGetNoPermit() {
    startCluster(1);
    SimulatedAdmin scheduler = admin.asScheduler();
    assertThat(
            scheduler.call("POST", "/v1/permits", new PermitRequest(77, false, false, "")).error())
        .isEqualTo(ControllerError.NOT_FOUND);
    assertThat(scheduler.call("POST", "/v1/permits", Map.of()).error())
        .isEqualTo(ControllerError.INVALID_REQUEST);
    assertThat(
            scheduler.call("POST", "/v1/permits", new PermitRequest(2, false, false, "")).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    assertThat(scheduler.call("POST", "/v1/rolling-restarts", Map.of()).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    assertThat(scheduler.call("POST", "/v1/brokers/2/decommission", null).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    assertThat(scheduler.call("DELETE", "/v1/topics/orders", null).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    assertThat(cluster.getImage().getPermits()).isEmpty();
    long permitId = admin.requestPermit(2);
    assertThat(scheduler.confirmPermit(permitId).error()).isEqualTo(ControllerError.FORBIDDEN);
    assertThat(scheduler.withdrawPermit(permitId).error()).isEqualTo(ControllerError.FORBIDDEN);
  }

  /** Two clusters whose pods have the same name start brokers with the same id. */
  @Test
  void brokerWithTheSameIdInAnotherRegionNeitherObtainsNorEndsAPermit() throws IOException {
    startCluster(1);
    PeerAddress address = new PeerAddress(1, "b", "duplicate", 9093);
    SimulatedProcess duplicate = cluster.startProcess(address, cluster.getDisk(99));
    PermitRequest request = new PermitRequest(1, false, false, "");
    assertThat(cluster.getAdmin("b").asScheduler().call("POST", "/v1/permits", request).error())
        .isEqualTo(ControllerError.FORBIDDEN);

    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(1);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(getState(permitId)).isEqualTo(State.STOPPING);

    cluster.start(1);
    awaitState(permitId, State.RELEASED);
    assertThat(duplicate.broker().getAgent().isServing()).isFalse();
    assertThat(cluster.getImage().getNode(1).region()).isEqualTo("a");
  }

  @Test
  void grantSurvivesAControllerFailover() {
    startCluster(1);
    long permitId = admin.requestPermit(2);
    awaitState(permitId, State.GRANTED);
    int leaderId = cluster.findLeader(Partition.CONTROLLER_GROUP_ID);
    cluster.getProcess(leaderId).node().pause();
    cluster.scheduler.runForMillis(3_000);
    admin = cluster.getAdmin(leaderId == 1003 ? "b" : "c");
    assertBlocked(admin.requestPermit(3), "holds permit " + permitId);
    restartUnderPermit(permitId, 2);
    awaitState(permitId, State.RELEASED);
    // The deposed leader still has the permit as GRANTED when it resumes.
    cluster.getProcess(leaderId).node().resume();
    assertThat(
            cluster.getAdmin(SimulatedCluster.getRegion(leaderId)).confirmPermit(permitId).error())
        .isIn(ControllerError.CONFLICT, ControllerError.UNAVAILABLE);
    assertThat(getState(permitId)).isEqualTo(State.RELEASED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void permitOfAVanishedHolderNeverExpiresIfConfirmedOrAtLevel1(boolean isConfirmed) {
    if (isConfirmed) {
      startCluster(1);
    } else {
      startClusterAtLevel1();
    }
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    if (isConfirmed) {
      admin.confirmPermit(permitId);
    }
    load.stop();
    long otherId = admin.requestPermit(2);
    pollPermit(otherId, 600_000);
    assertThat(List.of(permitId, otherId))
        .map(this::getState)
        .containsExactly(isConfirmed ? State.STOPPING : State.GRANTED, State.WAITING);
  }

  @Test
  void permittedBrokerThatReturnsWithAnEmptyDiskIsRebuiltAndReleased() {
    startCluster(2);
    long oldDiskId = cluster.getImage().getNode(1).diskId();
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    long otherId = admin.requestPermit(2);
    new MajorityChecker(cluster, load);
    cluster.kill(1);
    cluster.wipeDisk(1);
    cluster.start(1);
    awaitState(otherId, State.GRANTED);
    assertThat(getState(permitId)).isEqualTo(State.RELEASED);
    assertThat(cluster.getImage().getPartitions())
        .allMatch(partition -> partition.findMember(1, oldDiskId) == null);
    load.verifyAllReplicas();
  }

  @Test
  void crashAfterTheGrantFailsTheLastCheckOfSchedulerAndProcess() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.powerOff(3);
    SimulatedAdmin.Response response = admin.confirmPermit(permitId);
    assertThat(response.error()).isEqualTo(ControllerError.BLOCKED);
    assertThat(response.result().message()).contains("broker 3 (region c)");
    cluster.terminate(1, () -> {});
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.isRunning(1)).isTrue();
    load.awaitWritesToAllPartitions(15_000);
    cluster.start(3);
    cluster.waitUntil("broker 1 stops", () -> !cluster.isRunning(1), 30_000);
    assertThat(getState(permitId)).isEqualTo(State.STOPPING);
  }

  @Test
  void regionOutageDeniesEveryHealthyNode() {
    startCluster(2);
    cluster.network.isolateRegion("c");
    List<Long> permitIds = Stream.of(1, 2, 3, 1002, 1003).map(admin::requestPermit).toList();
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(permitIds).map(this::getState).containsOnly(State.WAITING);
    assertThat(admin.getPermit(permitIds.getFirst()).describeBlockers())
        .contains("region c has no reachable broker");
    assertThat(cluster.getProcess(1).broker().getAgent().isDraining()).isFalse();
  }

  @Test
  void requesterWithoutTheControllerMajorityIsDenied() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.network.isolateRegion("a");
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.UNAVAILABLE);
    assertThat(admin.call("POST", "/v1/permits", new PermitRequest(1001, false, false, "")).error())
        .isEqualTo(ControllerError.UNAVAILABLE);
    assertThat(cluster.getImage().getPermits())
        .extracting(Permit::state)
        .containsExactly(State.GRANTED);
  }

  @Test
  void hungBrokerMayBeRestartedButNotWipedWhileAnotherRegionIsDark() {
    startCluster(1);
    cluster.network.isolateRegion("c");
    cluster.getProcess(2).node().pause();
    cluster.scheduler.runForMillis(3_000);
    long wipeId = admin.requestPermit(new PermitRequest(2, true, false, ""));
    assertBlocked(wipeId, "region c");
    admin.withdrawPermit(wipeId);
    long permitId = admin.requestPermit(2);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(2);
    cluster.start(2);
    load.awaitWritesToAllPartitions(15_000);
    awaitState(permitId, State.RELEASED);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 30", "true, 3000", "false, 0", "false, 3000"})
  void hungBrokerThatResumesStopsOnlyThroughTheGate(boolean isConfirmed, int signalDelayMillis) {
    startCluster(1);
    cluster.kill(3);
    long permitId = grantAsHung(2);
    if (isConfirmed) {
      assertThat(admin.confirmPermit(permitId).parse(PermitInfo.class).isExempt()).isTrue();
    }

    cluster.getProcess(2).node().resume();
    cluster.scheduler.runForMillis(signalDelayMillis);
    cluster.terminate(2, () -> {});

    assertKeepsServing(2);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.BLOCKED);
    assertThat(admin.getPermit(permitId).describeBlockers()).contains("region c");
    cluster.start(3);
    cluster.waitUntil("broker 2 stops", () -> !cluster.isRunning(2), 30_000);
    assertThat(getState(permitId)).isEqualTo(State.STOPPING);
    assertThat(admin.getPermit(permitId).isExempt()).isFalse();
  }

  @Test
  void hungBrokerThatResumesWithoutControllersKeepsServing() {
    startCluster(1);
    cluster.kill(3);
    admin.confirmPermit(grantAsHung(2));
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);

    cluster.terminate(2, () -> {});
    cluster.getProcess(2).node().resume();

    assertKeepsServing(2);
  }

  @Test
  void hungBrokerWhoseSessionsAreReplacedOneByOneKeepsServing() {
    startCluster(1);
    admin.confirmPermit(grantAsHung(2));
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);
    // Broker 2 notices the end of its session with broker 3 only after it has a new one with 1.
    cluster.network.isolateRegion("c");
    cluster.scheduler.runForMillis(1_000);

    cluster.terminate(2, () -> {});
    cluster.getProcess(2).node().resume();

    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.isRunning(2)).isTrue();
  }

  @Test
  void brokerThatHungWithoutAPermitStopsWithoutControllersAtLevel1() {
    startClusterAtLevel1();
    cluster.getProcess(2).node().pause();
    cluster.scheduler.runForMillis(6_000);
    cluster.getProcess(2).node().resume();
    cluster.scheduler.runForMillis(3_000);
    SimulatedCluster.CONTROLLER_IDS.forEach(cluster::kill);

    cluster.terminate(2, () -> {});

    cluster.waitUntil("broker 2 stops", () -> !cluster.isRunning(2), 4_000);
  }

  @Test
  void hungBrokersOfTwoRegionsThatResumeStopInTurn() {
    startCluster(1);
    List<Integer> brokerIds = List.of(2, 3);
    brokerIds.forEach(brokerId -> admin.confirmPermit(grantAsHung(brokerId)));
    for (int brokerId : brokerIds) {
      cluster.terminate(brokerId, () -> {});
      cluster.getProcess(brokerId).node().resume();
    }

    cluster.waitUntil("broker 2 stops", () -> !cluster.isRunning(2), 30_000);
    assertKeepsServing(3);
    cluster.start(2);
    cluster.waitUntil("broker 3 stops", () -> !cluster.isRunning(3), 30_000);
  }

  @Test
  void resumedBrokerThatIsBeingStoppedPrecedesAnOlderGrant() {
    startCluster(1);
    long olderId = admin.requestPermit(1);
    awaitState(olderId, State.GRANTED);
    admin.confirmPermit(grantAsHung(2));
    cluster.getProcess(2).node().resume();
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(admin.confirmPermit(olderId).error()).isEqualTo(ControllerError.BLOCKED);
    cluster.terminate(2, () -> {});
    cluster.waitUntil("broker 2 stops", () -> !cluster.isRunning(2), 5_000);
  }

  @Test
  void runningMoveIsCheckedInBothVoterSets() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int targetId = partition.hasMemberOn(2) ? 5 : 2;
    cluster.network.stallChannel(
        targetId, partition.findReplicaInRegion("a").nodeId(), Channel.BULK);
    cluster.getDisk(targetId).setStalled(true);
    admin.startMove("orders", 0, targetId);
    long permitId = admin.requestPermit(partition.findReplicaInRegion("c").nodeId());
    assertBlocked(permitId, "orders-0");
    assertThat(partition.hasMemberOn(targetId)).isFalse();
    cluster.getDisk(targetId).setStalled(false);
    awaitState(permitId, State.GRANTED);
  }

  @Test
  void brokerWithAPermitDoesNotBecomeAVoter() {
    startCluster(2);
    int targetId = cluster.getPartition("orders", 0).hasMemberOn(1) ? 4 : 1;
    long permitId = admin.requestPermit(new PermitRequest(targetId, true, false, ""));
    awaitState(permitId, State.GRANTED);

    admin.startMove("orders", 0, targetId);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);

    assertThat(admin.listMoves()).map(MoveInfo::phase).containsExactly(Move.Phase.COPYING);
    restartUnderPermit(permitId, targetId);
    load.verifyAllReplicas();
  }

  @Test
  void permitIsHeldWhileTheWipedTargetOfAnUnfinishedMoveVotes() {
    startCluster(2);
    Partition partition = cluster.getPartition("orders", 0);
    int targetId = partition.hasMemberOn(1) ? 4 : 1;
    int leaderId = cluster.findLeader(partition.groupId());
    admin.startMove("orders", 0, targetId);
    cluster.scheduler.runUntil(
        () ->
            cluster
                .getProcess(leaderId)
                .getGroups(partition.groupId())
                .getStatus(partition.groupId())
                .voters()
                .stream()
                .anyMatch(voter -> voter.nodeId() == targetId),
        10_000);
    cluster.kill(targetId);
    long permitId = admin.requestPermit(targetId);
    awaitState(permitId, State.GRANTED);
    // Without this voter, the move cannot end, so the placement still names its source.
    int peerId = partition.findReplicaInRegion("c").nodeId();
    cluster.kill(peerId);

    cluster.wipeDisk(targetId);
    cluster.start(targetId);
    cluster.scheduler.runForMillis(60_000);

    assertThat(getState(permitId)).isEqualTo(State.RECOVERING);
    cluster.start(peerId);
    awaitState(permitId, State.RELEASED);
    load.verifyAllReplicas();
  }

  @Test
  void controllerQuorumIsGatedLikeAPartition() {
    startCluster(1);
    cluster.kill(1003);
    cluster.scheduler.runForMillis(2_000);
    long permitId = admin.requestPermit(1001);
    assertBlocked(permitId, "controller 1003 (region c) is unreachable: controller");
    cluster.start(1003);
    awaitState(permitId, State.GRANTED);
    assertThat(cluster.findLeader(Partition.CONTROLLER_GROUP_ID)).isNotEqualTo(1001);
  }

  @Test
  void consumerOffsetsQuorumIsGatedLikeAPartition() {
    startCluster(2);
    load.stop();
    admin.call("DELETE", "/v1/topics/orders", null);
    Partition offsets = cluster.getPartition(Topic.CONSUMER_OFFSETS, 0);
    cluster.kill(offsets.findReplicaInRegion("c").nodeId());
    assertBlocked(
        admin.requestPermit(offsets.findReplicaInRegion("a").nodeId()), "__consumer_offsets-0");
  }

  @Test
  void stopsThatBypassTheGateLoseNothingAndMakeOtherRegionsWait() {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    cluster.powerOff(3);
    assertBlocked(permitId, "region c");
    cluster.powerOff(2);
    cluster.powerOff(1);
    List.of(1, 2, 3).forEach(cluster::start);
    load.awaitWritesToAllPartitions(15_000);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.getPermit(permitId).incarnation())
        .isEqualTo(cluster.getProcess(1).getIdentity().incarnation());
    load.verifyAllReplicas();
  }

  @Test
  void withdrawnGrantStaysCountedUntilItsProcessConfirmsAtLevel1() {
    startClusterAtLevel1();
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.getProcess(1).node().pause();
    assertThat(admin.withdrawPermit(permitId).parse(PermitInfo.class).state())
        .isEqualTo(State.WITHDRAWING);
    long otherId = admin.requestPermit(2);
    assertBlocked(otherId, "holds permit " + permitId + ", which is WITHDRAWING");
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.CONFLICT);
    cluster.getProcess(1).node().resume();
    awaitState(otherId, State.GRANTED);
    assertThat(getState(permitId)).isEqualTo(State.WITHDRAWN);
    assertThat(cluster.getProcess(1).broker().getAgent().isDraining()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 120, 200, 400})
  void withdrawalThatRacesTheLastCheckHasOneWinner(int delayMillis) {
    startCluster(1);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    List<ControllerError> errors = new ArrayList<>();
    admin.send(
        "POST",
        "/v1/permits/" + permitId + "/confirm",
        null,
        response -> errors.add(response.error()));
    cluster.scheduler.runForMillis(delayMillis);
    ControllerError withdrawal = admin.withdrawPermit(permitId).error();
    cluster.scheduler.runForMillis(3_000);
    assertThat(List.of(errors.getFirst(), withdrawal))
        .containsExactlyInAnyOrder(ControllerError.NONE, ControllerError.CONFLICT);
    assertThat(getState(permitId))
        .isEqualTo(withdrawal == ControllerError.NONE ? State.WITHDRAWN : State.STOPPING);
  }

  @Test
  void wipedControllerCannotMakeAPermitVanish() {
    startCluster(1);
    cluster.kill(1003);
    cluster.scheduler.runForMillis(2_000);
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    cluster.kill(1001);
    cluster.kill(1002);
    cluster.wipeDisk(1002);
    cluster.start(1002);
    cluster.start(1003);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(cluster.findLeader(Partition.CONTROLLER_GROUP_ID)).isEqualTo(-1);
    cluster.start(1001);
    cluster.awaitInSync();
    assertThat(
            cluster
                .getProcess(1002)
                .getGroups(Partition.CONTROLLER_GROUP_ID)
                .getStatus(Partition.CONTROLLER_GROUP_ID)
                .voters())
        .contains(cluster.getImage().getNode(1002).toReplicaId(0));
    assertThat(cluster.getProcess(1002).getImage().findPermit(permitId).state())
        .isEqualTo(State.GRANTED);
    assertBlocked(admin.requestPermit(2), "holds permit " + permitId);
  }

  @Test
  void severalBrokersOfOneRegionHoldPermitsUpToTheLimit() {
    startClusterWithLimitOfTwo();
    List<Long> permitIds = Stream.of(1, 4, 7).map(admin::requestPermit).toList();
    cluster.scheduler.runForMillis(4_000);
    assertThat(permitIds)
        .map(this::getState)
        .containsExactly(State.GRANTED, State.GRANTED, State.WAITING);
    assertThat(admin.getPermit(permitIds.getLast()).describeBlockers()).contains("limit of 2");
  }

  @Test
  void interleavedRequestsRunARegionAtATimeAndALaterOneYields() {
    startClusterWithLimitOfTwo();
    long firstId = admin.requestPermit(3);
    awaitState(firstId, State.GRANTED);
    List<Long> permitIds = Stream.of(1, 2, 4, 5).map(admin::requestPermit).toList();
    restartUnderPermit(firstId, 3);
    cluster.scheduler.runForMillis(BLOCKED_MILLIS);
    assertThat(permitIds)
        .map(this::getState)
        .containsExactly(State.GRANTED, State.WAITING, State.GRANTED, State.WAITING);
    long laterId = admin.requestPermit(7);
    restartUnderPermit(permitIds.getFirst(), 1);
    awaitState(permitIds.getFirst(), State.RELEASED);
    assertBlocked(laterId, "asked first, with permit " + permitIds.get(1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1_500_000, 30_000_000})
  void restartedBrokerFillsItsGapsAndThenTakesItsClientsInStepsUnderItsPermit(long maxIoNanos) {
    startCluster(2);
    cluster.maxIoNanos = nodeId -> nodeId == 4 ? maxIoNanos : 1_500_000;
    long permitId = admin.requestPermit(1);
    awaitState(permitId, State.GRANTED);
    assertThat(admin.confirmPermit(permitId).error()).isEqualTo(ControllerError.NONE);
    cluster.kill(1);
    cluster.scheduler.runForMillis(30_000);
    cluster.start(1);
    BrokerNode broker = cluster.getProcess(1).broker();
    Set<Integer> withheldShareCounts = new LinkedHashSet<>();
    cluster.scheduler.setAfterStep(() -> {
      NodeStatus status = broker.getReplication().getHealth().getStatus(1);
      if (status.isServingClients() && withheldShareCounts.add(status.withheldShareCount())) {
        assertThat(cluster.getProcess(1).getPartitionStats().backfill().partitionCount()).isZero();
        assertThat(cluster.getProcess(1).getPartitionStats().backfill().copiedBytes()).isPositive();
        assertThat(getState(permitId)).isEqualTo(State.RECOVERING);
      }
    });
    awaitState(permitId, State.RELEASED);
    assertThat(withheldShareCounts).containsExactly(7, 6, 5, 4, 3, 2, 1, 0);
  }

  private void startClusterWithLimitOfTwo() {
    SimulatedCluster newCluster = new SimulatedCluster(2, 6);
    newCluster.tuning = newCluster.tuning.with(Settings.CONTROLLER_MAX_STOPPED_PERCENT, 34);
    startCluster(newCluster, 6);
  }
}

package io.stretchlog.simulator;

import static io.stretchlog.simulator.SimulatedCluster.CONTROLLER_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.admin.ControllerRecoveryInfo;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.storage.SimulatedDisk;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilding the controller group from the brokers' copies of the metadata. */
class ControllerRecoveryTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2).startAll();
  private final SimulatedAdmin admin = cluster.getAdmin("a");

  /** The recovery is interrupted before and after the election and the first commit. */
  @ParameterizedTest
  @ValueSource(ints = {0, 30, 70, 100, 130, 200, 3000})
  void keepsATopicThatTheSurvivingControllerMissed(int powerLossDelayMillis) {
    cluster.kill(1003);
    admin.createTopic("orders", 6);
    cluster.scheduler.runForMillis(3_000);
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    MetadataImage expected = cluster.getImage();
    replaceControllerDisks();

    assertThat(recoverControllers(true).isExecuted()).isTrue();
    cluster.scheduler.runForMillis(powerLossDelayMillis);
    CONTROLLER_IDS.forEach(cluster::powerOff);
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(8_000);
    assertThat(requestRecovery(admin, true).error())
        .isIn(ControllerError.NONE, ControllerError.CONFLICT);
    cluster.awaitInSync();

    assertThat(cluster.getImage().getPartitions())
        .containsExactlyElementsOf(expected.getPartitions());
    admin.createTopic("payments", 3);
    cluster.awaitInSync();
    load.verifyAllReplicas();
    assertThat(load.getUnacknowledgedCount()).isZero();
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void brokersWithNewerMetadataAreNamedAndLaterAdoptTheRecoveredHistory() {
    cluster.kill(6);
    admin.createTopic("lost", 3);
    cluster.scheduler.runForMillis(3_000);
    MetadataImage lostImage = cluster.getImage();
    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    replaceControllerDisks();
    assertThat(requestRecovery(admin, true).error()).isEqualTo(ControllerError.BLOCKED);
    cluster.start(6);
    cluster.scheduler.runForMillis(3_000);

    assertThat(recoverControllers(true).unreachableBrokerIds()).containsExactly(1, 2, 3, 4, 5);
    cluster.scheduler.runUntil(() -> cluster.getImage() != lostImage, 30_000);
    IntStream.rangeClosed(1, 5).forEach(cluster::start);
    admin.createTopic("orders", 3);
    cluster.awaitInSync();

    MetadataImage image = cluster.getProcess(1).getImage();
    assertThat(image.findTopic("lost")).isNull();
    assertThat(image.findTopic("orders").groupIds())
        .doesNotContainAnyElementsOf(lostImage.findTopic("lost").groupIds());
  }

  @ParameterizedTest
  @CsvSource({"false, 1", "true, 1", "false, 2"})
  void returningBrokersRestoreTheMovesThatTheRecoveryMissed(
      boolean replacesDisks, int recoveryCount) {
    admin.createTopic("orders", 2);
    cluster.awaitInSync();
    SimulatedLoad load = new SimulatedLoad(cluster, "orders");
    cluster.scheduler.runForMillis(1_000);
    load.stop();
    int index = cluster.getPartition("orders", 0).hasMemberOn(6) ? 1 : 0;
    cluster.kill(6);
    for (int brokerId : replacesDisks ? List.of(1, 2, 3) : List.of(1, 2)) {
      if (replacesDisks) {
        cluster.kill(brokerId);
        cluster.wipeDisk(brokerId);
        cluster.start(brokerId);
      } else {
        admin.startMove("orders", index, brokerId + 3);
      }
      cluster.scheduler.runForMillis(10_000);
    }
    Partition moved = cluster.getPartition("orders", index);
    assertThat(moved.generation()).isEqualTo(replacesDisks ? 3 : 2);
    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    CONTROLLER_IDS.forEach(cluster::kill);
    cluster.start(6);
    for (int count = 0; count < recoveryCount; count++) {
      replaceControllerDisks();
      recoverControllers(true);
      cluster.scheduler.runForMillis(30_000);
    }

    IntStream.rangeClosed(1, 5).forEach(cluster::start);
    cluster.awaitInSync();

    assertThat(cluster.getPartition("orders", index).replicas()).isEqualTo(moved.replicas());
    load.verifyAllReplicas();
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @Test
  void singleCopyRecoveryContinuesWithBrokersThatReturnEmptyAfterwards() {
    List<Integer> lostIds = List.of(2, 3, 5, 6);
    lostIds.forEach(cluster::kill);
    cluster.scheduler.runForMillis(5_000);
    List.of(1, 4).forEach(survivorId -> admin.recoverFromSingleCopy(survivorId, true));
    cluster.scheduler.runForMillis(3_000);
    replaceControllerDisks();
    recoverControllers(true);
    cluster.scheduler.runForMillis(30_000);

    lostIds.forEach(cluster::wipeDisk);
    lostIds.forEach(cluster::start);

    cluster.awaitInSync();
  }

  @Test
  void executionRefusesACopyThatIsOlderThanThePlans() {
    createTopicThatBroker6Misses();
    replaceControllerDisks();
    assertThat(recoverControllers(false).unreachableBrokerIds()).containsExactly(6);
    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    // Beside the other brokers, it would copy their metadata.
    cluster.start(6);
    cluster.scheduler.runForMillis(3_000);

    assertThat(requestRecovery(cluster.getAdmin("c"), true).error())
        .isEqualTo(ControllerError.BLOCKED);

    assertThat(recoverControllers(false).sourceBrokerId()).isEqualTo(6);
    assertThat(recoverControllers(true).isExecuted()).isTrue();
  }

  @Test
  void leaderLoadsNoCopyThatIsOlderThanTheAcceptedOne() {
    createTopicThatBroker6Misses();
    replaceControllerDisks();
    recoverControllers(true);
    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    cluster.scheduler.runForMillis(1_000);
    CONTROLLER_IDS.forEach(cluster::powerOff);
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.start(6);
    cluster.scheduler.runForMillis(60_000);

    IntStream.rangeClosed(1, 5).forEach(cluster::start);

    cluster.awaitInSync();
    assertThat(cluster.getImage().findTopic("orders")).isNotNull();
  }

  @Test
  void controllerAtANewAddressUsesTheCopyThatOnlyTheOthersReach() {
    createTopicThatBroker6Misses();
    long version = cluster.getImage().getVersion();
    cluster.relocate(1003, "c");
    replaceControllerDisks();

    ControllerRecoveryInfo recovery =
        requestRecovery(cluster.getAdmin("c"), true).parse(ControllerRecoveryInfo.class);

    assertThat(recovery.metadataVersion()).isEqualTo(version);
    cluster.start(6);
    cluster.awaitInSync();
    assertThat(cluster.getImage().findTopic("orders")).isNotNull();
  }

  @Test
  void secondRecoveryFromTheSameCopySupersedesTheFirstAndReusesNoGroupId() {
    cluster.kill(6);
    replaceControllerDisks();
    recoverControllers(true);
    cluster.scheduler.runForMillis(30_000);
    admin.createTopic("lost", 1);
    cluster.scheduler.runForMillis(3_000);
    long lostGroupId = cluster.getPartition("lost", 0).groupId();
    IntStream.rangeClosed(1, 5).forEach(cluster::kill);
    cluster.start(6);
    replaceControllerDisks();
    recoverControllers(true);
    cluster.scheduler.runForMillis(30_000);
    admin.createTopic("orders", 1);

    IntStream.rangeClosed(1, 5).forEach(cluster::start);

    cluster.awaitInSync();
    MetadataImage image = cluster.getProcess(1).getImage();
    assertThat(image.findTopic("lost")).isNull();
    assertThat(image.findTopic("orders").groupIds()).doesNotContain(lostGroupId);
  }

  @Test
  void controllerThatHasRunSinceBeforeTheRecoveryStops() {
    SimulatedProcess old = cluster.getProcess(1003);
    old.node().pause();
    cluster.fatalErrorHandler =
        (_, error) -> {
          cluster.fatalErrors.add(error);
          old.node().kill();
        };
    CONTROLLER_IDS.subList(0, 2).forEach(cluster::kill);
    CONTROLLER_IDS.forEach(cluster::wipeDisk);
    cluster.relocate(1003, "c");
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(5_000);
    recoverControllers(true);
    cluster.awaitInSync();
    cluster.kill(1003);

    old.node().resume();

    cluster.scheduler.runUntil(() -> !cluster.fatalErrors.isEmpty(), 10_000);
    assertThat(cluster.fatalErrors.getFirst()).hasMessageContaining("predates a recovery");
  }

  @Test
  void refusesToChooseBetweenARestoredAndAnAbandonedHistory() {
    List<Integer> restoredIds = List.of(2, 3, 4, 5, 6, 1001, 1002, 1003);
    cluster.scheduler.runForMillis(3_000);
    Map<Integer, SimulatedDisk> backups =
        restoredIds.stream().collect(Collectors.toMap(id -> id, id -> cluster.getDisk(id).copy()));
    IntStream.range(0, 60).forEach(index -> admin.createTopic("abandoned-" + index, 1));
    cluster.scheduler.runForMillis(3_000);
    cluster.kill(1);
    restoredIds.forEach(cluster::kill);
    restoredIds.forEach(id -> cluster.getDisk(id).restore(backups.get(id)));
    restoredIds.forEach(cluster::start);
    cluster.scheduler.runForMillis(20_000);
    admin.createTopic("orders", 1);
    cluster.scheduler.runForMillis(3_000);
    replaceControllerDisks();
    cluster.start(1);
    cluster.scheduler.runForMillis(5_000);
    // A broker exits once when a peer shows that its disk was restored.
    restoredIds.stream().filter(id -> !cluster.isRunning(id)).forEach(cluster::start);
    cluster.scheduler.runForMillis(5_000);

    assertThat(cluster.getProcess(1).getImage().getVersion())
        .isGreaterThan(cluster.getProcess(2).getImage().getVersion());
    assertThat(requestRecovery(admin, true).error()).isEqualTo(ControllerError.BLOCKED);

    cluster.kill(1);
    cluster.scheduler.runForMillis(5_000);
    assertThat(recoverControllers(true).topicCount())
        .isEqualTo(cluster.getProcess(2).getImage().getTopics().size());
  }

  @Test
  void planChangesNothing() {
    long version = cluster.getImage().getVersion();
    replaceControllerDisks();
    assertThat(recoverControllers(false).metadataVersion()).isEqualTo(version);
    cluster.scheduler.runForMillis(10_000);
    assertThat(admin.getStatus().isStale()).isTrue();
  }

  @Test
  void refusesASchedulerAndAnyControllerThatHasDataOrIsDown() {
    assertThat(requestRecovery(admin, true).error()).isEqualTo(ControllerError.CONFLICT);
    replaceControllerDisks();
    assertThat(requestRecovery(admin.asScheduler(), true).error())
        .isEqualTo(ControllerError.FORBIDDEN);
    cluster.kill(1002);
    cluster.scheduler.runForMillis(1_000);
    assertThat(requestRecovery(admin, true).error()).isEqualTo(ControllerError.BLOCKED);
  }

  @Test
  void controllerDiskFromBeforeTheRecoveryIsRejected() {
    SimulatedDisk oldDisk = cluster.getDisk(1003).copy();
    replaceControllerDisks();
    recoverControllers(true);
    cluster.awaitInSync();

    cluster.kill(1003);
    cluster.getDisk(1003).restore(oldDisk);
    for (int attempt = 0; attempt < 2; attempt++) {
      cluster.start(1003);
      cluster.scheduler.runUntil(() -> !cluster.isRunning(1003), 10_000);
    }

    assertThat(cluster.fatalErrors.getLast()).hasMessageContaining("predates a recovery");
  }

  private void createTopicThatBroker6Misses() {
    cluster.kill(6);
    admin.createTopic("orders", 3);
    cluster.scheduler.runForMillis(3_000);
  }

  private void replaceControllerDisks() {
    CONTROLLER_IDS.stream().filter(cluster::isRunning).forEach(cluster::kill);
    CONTROLLER_IDS.forEach(cluster::wipeDisk);
    CONTROLLER_IDS.forEach(cluster::start);
    cluster.scheduler.runForMillis(5_000);
  }

  private ControllerRecoveryInfo recoverControllers(boolean acceptDataLoss) {
    return requestRecovery(admin, acceptDataLoss).parse(ControllerRecoveryInfo.class);
  }

  private static SimulatedAdmin.Response requestRecovery(
      SimulatedAdmin client, boolean acceptDataLoss) {
    return client.call(
        "POST", ControllerRecoveryInfo.PATH, new ControllerRecoveryInfo.Request(acceptDataLoss));
  }
}

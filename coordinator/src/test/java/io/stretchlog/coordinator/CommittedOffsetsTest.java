package io.stretchlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.transport.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Committed offsets survive faults, are read linearizably and never go back by accident. */
class CommittedOffsetsTest {
  private static final String GROUP_ID = GroupCluster.createGroupId(0);

  private GroupCluster cluster = new GroupCluster(2);

  @Test
  void everyVersionCommitsAndFetchesThroughEveryBroker() {
    for (int version : ApiKeys.OFFSET_COMMIT.allVersions()) {
      TestConnection client = cluster.connect(version % GroupCluster.BROKER_COUNT);
      assertThat(client.await(client.sendCommit(GROUP_ID, 100 + version, version)))
          .isEqualTo(Errors.NONE);
      for (int fetchVersion : ApiKeys.OFFSET_FETCH.allVersions()) {
        assertThat(TestConnection.getOffset(client.await(client.sendFetch(GROUP_ID, fetchVersion))))
            .isEqualTo(100 + version);
      }
    }
  }

  /** The schema allows null metadata, but Sarama cannot decode it. */
  @Test
  void metadataOfCommittedAndAbsentOffsetsIsNeverNull() {
    TestConnection client = cluster.connect(0);
    assertThat(client.await(client.sendCommit(GROUP_ID, 7, null, 9))).isEqualTo(Errors.NONE);

    for (int version : ApiKeys.OFFSET_FETCH.allVersions()) {
      for (String groupId : List.of(GROUP_ID, "absent")) {
        OffsetFetchResponseGroup response = client.await(client.sendFetch(groupId, version));
        assertThat(TestConnection.getOffset(response)).isEqualTo(groupId.equals(GROUP_ID) ? 7 : -1);
        assertThat(response.topics().getFirst().partitions().getFirst().metadata()).isEmpty();
      }
    }
  }

  @Test
  void commitDuringAnElectionIsHeldAndSucceeds() {
    cluster.connect(4).commit(GROUP_ID, 1);
    cluster.powerOff(0);
    var throughReplica = cluster.connect(1).sendCommit(GROUP_ID, 2);
    TestConnection other = cluster.connect(4);
    other.partitionIndex = 1;
    var throughOther = other.sendCommit(GROUP_ID, 2);
    cluster.scheduler.runUntil(() -> throughReplica.isDone() && throughOther.isDone(), 1_500);
    assertThat(List.of(throughReplica.join(), throughOther.join())).containsOnly(Errors.NONE);
  }

  @Test
  void deposedCoordinatorNeverAnswersWithAStaleOffset() {
    cluster.connect(0).commit(GROUP_ID, 1);
    cluster.getBroker(0).node().pause();
    cluster.connect(1).commit(GROUP_ID, 2);
    cluster.network.isolateRegion("a");
    TestConnection client = cluster.connect(0);
    var response = client.sendFetch(GROUP_ID, 9);
    cluster.getBroker(0).node().resume();
    cluster.scheduler.runUntil(response::isDone, 5_000);
    assertThat(Errors.forCode(response.join().errorCode())).isEqualTo(Errors.NOT_COORDINATOR);
  }

  @Test
  void commitDelayedInAPausedGatewayDoesNotLowerTheOffset() {
    TestConnection abandoned = cluster.connect(4);
    abandoned.commit(GROUP_ID, 1);
    cluster.getBroker(4).node().pause();
    var delayed = abandoned.sendCommit(GROUP_ID, 100);
    cluster.scheduler.runForMillis(100);
    abandoned.close();
    cluster.connect(1).commit(GROUP_ID, 200);
    cluster.getBroker(4).node().resume();
    assertThat(abandoned.await(delayed)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(2).fetchOffset(GROUP_ID)).isEqualTo(200);
  }

  @Test
  void commitOfAGatewayThatMissedTheClientsCloseDoesNotLowerTheOffset() {
    TestConnection abandoned = cluster.connect(4);
    abandoned.commit(GROUP_ID, 1);
    cluster.network.isolateNode(5);
    cluster.scheduler.runForMillis(4_000);
    var delayed = abandoned.sendCommit(GROUP_ID, 100);
    cluster.connect(1).commit(GROUP_ID, 200);
    cluster.haveGatewaysBeenSilent = true;
    cluster.network.heal();

    assertThat(abandoned.await(delayed)).isEqualTo(Errors.NOT_COORDINATOR);
    assertThat(cluster.connect(2).fetchOffset(GROUP_ID)).isEqualTo(200);
  }

  @Test
  void resentCommitDoesNotLowerTheOffset() {
    TestConnection first = cluster.connect(4);
    first.commit(GROUP_ID, 1);
    var resent = first.sendCommit(GROUP_ID, 100);
    cluster.scheduler.runForMillis(30);
    cluster.getBroker(4).node().pause();
    cluster.resetConnections(4, 0);
    cluster.scheduler.runForMillis(100);
    assertThat(cluster.connect(2).fetchOffset(GROUP_ID)).isEqualTo(100);
    cluster.connect(2).commit(GROUP_ID, 200);
    cluster.getBroker(4).node().resume();
    first.await(resent);
    assertThat(cluster.getStats(4).resentRequestCount()).isPositive();
    assertThat(cluster.connect(2).fetchOffset(GROUP_ID)).isEqualTo(200);
  }

  @Test
  void connectedClientCanSeekBackWhileItCommitsContinuously() {
    TestConnection client = cluster.connect(1);
    client.commit(GROUP_ID, 5_000);
    List<CompletableFuture<Errors>> results = new ArrayList<>();
    for (long offset = 1; offset <= 500; offset++) {
      results.add(client.sendCommit(GROUP_ID, offset));
      cluster.scheduler.runForMillis(1);
    }
    cluster.scheduler.runUntil(results.getLast()::isDone, 300);
    assertThat(results.stream().map(CompletableFuture::join)).containsOnly(Errors.NONE);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(500);
  }

  @Test
  void fetchDuringRecoveryReturnsTheCommitOrARetriableError() {
    cluster.connect(1).commit(GROUP_ID, 42);
    IntStream.range(0, 3).forEach(brokerIndex -> cluster.powerOff(brokerIndex));
    List<CompletableFuture<OffsetFetchResponseGroup>> responses = new ArrayList<>();
    for (int step = 0; step < 100; step++) {
      if (step % 30 == 0 && step < 90) {
        cluster.startBroker(step / 30);
      }
      responses.add(cluster.connect(step % 2 * 4).sendFetch(GROUP_ID, 9));
      cluster.scheduler.runForMillis(100);
    }
    cluster.scheduler.runForMillis(3_000);
    var outcomes =
        responses.stream()
            .map(CompletableFuture::join)
            .map(response ->
                response.errorCode() == 0
                    ? TestConnection.getOffset(response)
                    : Errors.forCode(response.errorCode()))
            .toList();
    assertThat(new HashSet<Object>(outcomes)).containsOnly(42L, Errors.NOT_COORDINATOR);
    assertThat(outcomes.getLast()).isEqualTo(42L);
  }

  @Test
  void replicaThatMissedManyCommitsCoordinatesWithAllOfThem() {
    cluster.kill(2);
    TestConnection client = cluster.connect(0);
    client.commit(GROUP_ID, 7);
    String busyGroupId = GroupCluster.createGroupId(0, "busy-");
    for (int offset = 1; offset <= 1_500; offset++) {
      client.commit(busyGroupId, offset);
    }
    cluster.startBroker(2);
    cluster.scheduler.runForMillis(3_000);
    cluster.kill(0);
    cluster.scheduler.runForMillis(1_000);
    if (cluster.getBroker(1).groups().getStatus(cluster.getRaftGroupId(0)).isLeader()) {
      cluster.moveCoordinator(0, 1, 2);
    }
    assertThat(cluster.getBroker(2).groups().getStatus(cluster.getRaftGroupId(0)).isLeader())
        .isTrue();
    assertThat(cluster.connect(2).fetchOffset(GROUP_ID)).isEqualTo(7);
    assertThat(cluster.connect(2).fetchOffset(busyGroupId)).isEqualTo(1_500);
  }

  @Test
  void coordinatorReloadsAfterAWriteFailsWithinItsTerm() {
    TestConnection client = cluster.connect(0);
    client.commit(GROUP_ID, 1);
    long loadCount = cluster.getStats(0).shardLoadCount();
    GroupCluster.Broker leader = cluster.getBroker(0);
    long raftGroupId = cluster.getRaftGroupId(0);
    long term = leader.groups().getStatus(raftGroupId).term();
    // A foreign command advances the state's version, so the coordinator's next one is rejected.
    MemberRecord member = MemberRecord.newBuilder().setGroupId("other").setMemberId("m").build();
    byte[] command =
        OffsetsCommand.newBuilder().setBaseVersion(1).addMembers(member).build().toByteArray();
    leader
        .node()
        .getLoop()
        .execute(() ->
            leader.groups().proposeAsLeader(raftGroupId, term, command, new IgnoredOutcome()));

    client.commit(GROUP_ID, 2);

    assertThat(cluster.getStats(0).shardLoadCount()).isEqualTo(loadCount + 1);
    assertThat(leader.groups().getStatus(raftGroupId).term()).isEqualTo(term);
    cluster.kill(0);
    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(2);
  }

  @Test
  void removedMemberCanFetchOffsets() {
    TestConnection client = cluster.connect(1);
    client.commit(GROUP_ID, 42);
    ConsumerGroupHeartbeatResponseData joined =
        client.call(
            new ConsumerGroupHeartbeatRequestData()
                .setGroupId(GROUP_ID)
                .setMemberId("survivor")
                .setRebalanceTimeoutMs(60_000)
                .setSubscribedTopicNames(List.of(GroupCluster.TOPIC))
                .setTopicPartitions(List.of()),
            1);
    assertThat(joined.errorCode()).isZero();

    var request =
        new OffsetFetchRequestGroup()
            .setGroupId(GROUP_ID)
            .setMemberId("evicted")
            .setMemberEpoch(3)
            .setTopics(null);

    assertThat(TestConnection.getOffset(client.await(client.sendFetch(request, 9)))).isEqualTo(42);
  }

  @Test
  void recreatedTopicHasNoOffsets() {
    TestConnection client = cluster.connect(1);
    client.commit(GROUP_ID, 42);
    // The deletion reaches no coordinator: the successor starts with the new topic.
    cluster.powerOff(0);
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.putTopic(GroupCluster.TOPIC, 1);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(-1);
    var all =
        client.await(
            client.sendFetch(
                new OffsetFetchRequestGroup().setGroupId(GROUP_ID).setTopics(null), 9));
    assertThat(all.errorCode()).isZero();
    assertThat(all.topics()).isEmpty();
  }

  @Test
  void offsetWithARetentionTimeKeepsItsTopicIdAcrossALoad() {
    TestConnection client = cluster.connect(1);
    client.retentionMillis = 3_600_000;
    assertThat(client.await(client.sendCommit(GROUP_ID, 42, 2))).isEqualTo(Errors.NONE);

    cluster.powerOff(0);
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.putTopic(GroupCluster.TOPIC, 1);

    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(-1);
  }

  @Test
  void coordinatorWithoutItsLeaseNeitherReturnsNorStoresOffsets() {
    TestConnection client = cluster.connect(0);
    cluster.holdsLeases = false;
    var fetch = cluster.connect(0).sendFetch(GROUP_ID, 9);
    var commit = client.sendCommit(GROUP_ID, 7);
    cluster.scheduler.runForMillis(1_000);
    assertThat(fetch).isNotDone();
    assertThat(commit).isNotDone();

    cluster.holdsLeases = true;

    assertThat(client.await(commit)).isEqualTo(Errors.NONE);
  }

  @Test
  void gatewayThatMissedATopicsRecreationNeitherHidesNorReplacesItsOffsets() {
    cluster.freezeMetadata(4);
    cluster.deleteTopic(GroupCluster.TOPIC);
    cluster.putTopic(GroupCluster.TOPIC, 1);
    cluster.connect(0).commit(GROUP_ID, 42);

    TestConnection stale = cluster.connect(4);
    assertThat(stale.await(stale.sendFetch(GROUP_ID, 9)).errorCode())
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    assertThat(stale.await(stale.sendCommit(GROUP_ID, 7)))
        .isEqualTo(Errors.COORDINATOR_LOAD_IN_PROGRESS);
    assertThat(cluster.connect(0).fetchOffset(GROUP_ID)).isEqualTo(42);
  }

  @Test
  void unusedOffsetsExpire() {
    cluster =
        new GroupCluster(2, Tuning.DEFAULTS.with(Settings.GROUPS_OFFSETS_RETENTION_MINUTES, 1));
    TestConnection client = cluster.connect(0);
    client.commit(GROUP_ID, 42);
    cluster.scheduler.runForMillis(50_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(42);
    cluster.scheduler.runForMillis(75_000);
    assertThat(client.fetchOffset(GROUP_ID)).isEqualTo(-1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offsetsOutliveAFastClockOfTheCoordinatorsRegion(boolean isThirdRegionDown) {
    cluster.connect(0).commit(GROUP_ID, 42);
    if (isThirdRegionDown) {
      // After a restart, the coordinator has never seen the third region's clock.
      List.of(2, 5, 0).forEach(cluster::kill);
      cluster.startBroker(0);
      cluster.scheduler.runForMillis(30_000);
    }
    assertThat(cluster.getStats(0).coordinatedShardCount()).isPositive();
    cluster.setClockOffset(0, Duration.ofDays(30).toMillis());
    cluster.setClockOffset(3, Duration.ofDays(30).toMillis());
    cluster.scheduler.runForMillis(125_000);

    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(42);
  }

  @Test
  void offsetsThatWereCommittedUnderASlowClockDoNotExpireEarly() {
    cluster.setClockOffset(0, -Duration.ofDays(30).toMillis());
    cluster.connect(0).commit(GROUP_ID, 42);
    cluster.setClockOffset(0, 0);
    cluster.scheduler.runForMillis(125_000);

    assertThat(cluster.connect(1).fetchOffset(GROUP_ID)).isEqualTo(42);
  }

  /** One writer commits rising offsets and abandons slow commits; readers check what they see. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void offsetsNeverGoBackUnderRandomFaults(long seed) {
    cluster = new GroupCluster(seed);
    var random = cluster.scheduler.getRandom();
    long[] minimumOffset = {-1};
    List<String> violations = new ArrayList<>();
    for (long offset = 1; offset <= 400; offset++) {
      if (offset % 20 == 0) {
        injectFault(
            random.nextInt(4),
            random.nextInt(GroupCluster.BROKER_COUNT),
            random.nextInt(100, 2_500));
      }
      long committedOffset = offset;
      TestConnection writer = cluster.connect(random.nextInt(GroupCluster.BROKER_COUNT));
      var commit =
          writer
              .sendCommit(GROUP_ID, offset)
              .thenAccept(error -> {
                if (error == Errors.NONE) {
                  minimumOffset[0] = Math.max(minimumOffset[0], committedOffset);
                }
              });
      cluster.scheduler.tryRunUntil(commit::isDone, 250);
      writer.close();
      long expectedMinimum = minimumOffset[0];
      cluster
          .connect(random.nextInt(GroupCluster.BROKER_COUNT))
          .sendFetch(GROUP_ID, 9)
          .thenAccept(response -> {
            if (response.errorCode() == 0) {
              long fetched = TestConnection.getOffset(response);
              if (fetched < expectedMinimum) {
                violations.add("fetched " + fetched + " after " + expectedMinimum);
              }
              minimumOffset[0] = Math.max(minimumOffset[0], fetched);
            }
          });
    }
    cluster.scheduler.runForMillis(8_000);
    assertThat(violations).isEmpty();
    assertThat(minimumOffset[0]).isGreaterThan(300);
    assertThat(cluster.connect(0).fetchOffset(GROUP_ID)).isGreaterThanOrEqualTo(minimumOffset[0]);
  }

  private static final class IgnoredOutcome implements ProposalCallback {
    @Override
    public void onApplied(long result) {}

    @Override
    public void onFailed(ProposalFailure failure) {}
  }

  private void injectFault(int kind, int brokerIndex, long durationMillis) {
    SimulatedNode node = cluster.getBroker(brokerIndex).node();
    if (!node.isAlive()) {
      return;
    }
    switch (kind) {
      case 0 -> {
        node.pause();
        cluster.scheduler.scheduleMillis(durationMillis, node::resume);
      }
      case 1 -> {
        cluster.powerOff(brokerIndex);
        cluster.scheduler.scheduleMillis(durationMillis, () -> cluster.startBroker(brokerIndex));
      }
      case 2 -> {
        cluster.network.isolateRegion(node.getAddress().region());
        cluster.scheduler.scheduleMillis(durationMillis, cluster.network::heal);
      }
      default -> cluster.resetConnections(brokerIndex, (brokerIndex + 1) % 3);
    }
  }
}

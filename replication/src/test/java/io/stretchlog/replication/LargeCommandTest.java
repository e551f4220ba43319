package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.ListCluster.Write;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.storage.api.StorageConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Group 1, which node 1 leads, gets a command of 15 MB. */
class LargeCommandTest {
  private static final int LARGE_BYTES = 15_000_000;
  private static final long TEN_MBIT_BYTES_PER_SECOND = 1_250_000;

  private final ListCluster list =
      new ListCluster(
          1,
          4,
          ReplicationOptions.createForHeap(4L << 30),
          StorageConfig.createForHeap(512L << 20));

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void slowTransferIsAcknowledgedInOrderAndDelaysNoOtherGroup(int gatewayId) {
    limitLinks();
    Write large = list.propose(gatewayId, 1, LARGE_BYTES);
    Write successor = list.propose(gatewayId, 1);
    List<Write> others = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      others.add(list.propose(1 + step % 3, 2 + step / 3 % 3));
      list.scheduler.runForMillis(100);
    }

    list.assertAcknowledgedWithin(others, 100);
    // The simulated link delivers a window as one segment, so it is idle for each round trip.
    list.assertAcknowledgedWithin(List.of(large, successor), 25_000);
    assertThat(list.getHost(gatewayId).getStats().resentProposalCount).isZero();
    // A forwarded command starts for the third replica only now.
    list.scheduler.runForMillis(20_000);
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void changeOfLeaderCostsOneMoreTransfer(int gatewayId) {
    limitLinks();
    list.scheduler.runForMillis(15_000);
    Write large = list.propose(gatewayId, 1, LARGE_BYTES);
    runOtherWrites(70);

    for (int pauseCount = 0; pauseCount < 10; pauseCount++) {
      list.cluster.getNode(1).loop().pause();
      runOtherWrites(1);
      list.cluster.getNode(1).loop().resume();
      runOtherWrites(1);
    }
    assertThat(list.getHost(2).getStatus(1).leaderNodeId()).isNotEqualTo(1);
    runOtherWrites(360);

    list.assertAcknowledgedWithin(List.of(large), 45_000);
    list.scheduler.runUntil(() -> list.getHost(1).getStatus(1).isLeader(), 60_000);
    list.assertConsistent(1, 2, 3);
    assertThat(list.getValues(3, 1)).containsExactly(large.value);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(list.getHost(nodeId).getNode().getQueuedMessageBytes()).isZero();
    }
  }

  /** Writes to the other groups once per step of 100 ms. */
  private void runOtherWrites(int stepCount) {
    for (int step = 0; step < stepCount; step++) {
      int writeCount = list.writes.size();
      list.propose(1 + writeCount % 3, 2 + writeCount / 3 % 3);
      list.scheduler.runForMillis(100);
    }
  }

  @Test
  void transferStartsAgainInANewSession() {
    limitLinks();
    Write large = list.propose(2, 1, LARGE_BYTES);
    list.scheduler.runForMillis(3000);

    list.cluster.network.resetConnections(1, 2);
    list.scheduler.runForMillis(60_000);

    assertThat(large.isDone()).isTrue();
    list.assertConsistent(1, 2, 3);
    assertThat(list.getValues(3, 1)).containsExactly(large.value);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      assertThat(list.getHost(nodeId).getNode().getQueuedMessageBytes()).isZero();
    }
  }

  @Test
  void proposalFailsWhenItsLeaderIsCutOffDuringTheTransfer() {
    limitLinks();
    Write large = list.propose(1, 1, LARGE_BYTES);
    list.scheduler.runForMillis(3000);

    list.cluster.network.isolateRegion("a");

    list.scheduler.runUntil(large::isDone, 4000);
    assertThat(large.failure).isEqualTo(ProposalFailure.OUTCOME_UNKNOWN);
  }

  @Test
  void windowGrowsOnAFastLink() {
    list.assertAcknowledgedWithin(List.of(list.propose(1, 1, LARGE_BYTES)), 600);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void windowGrowsAfterTheLatencyHasRisen(boolean isJitter) {
    for (String region : List.of("b", "c")) {
      if (isJitter) {
        list.cluster.network.setJitterMillis("a", region, 30);
      } else {
        list.cluster.network.setRoundTripMillis("a", region, 50);
      }
    }

    list.assertAcknowledgedWithin(List.of(list.propose(1, 1, LARGE_BYTES)), 4000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void mixedSizesKeepTheirOrderAcrossResetsAndRestarts(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int step = 0; step < 200; step++) {
      int sizeBytes = random.nextInt(10) == 0 ? 2_200_000 : 1000;
      list.propose(random.nextInt(1, 5), random.nextInt(1, 3), sizeBytes);
      if (random.nextInt(30) == 0) {
        list.cluster.network.resetConnections(1, random.nextInt(2, 4));
      }
      if (step == 100) {
        list.cluster.kill(1);
        list.cluster.start(1);
      }
      list.scheduler.runForMillis(random.nextInt(50));
    }

    list.assertConsistent(1, 2, 3);
    assertThat(list.writes).filteredOn(write -> write.nodeId != 1).allMatch(Write::isDone);
    assertThat(list.cluster.fatalErrors).isEmpty();
  }

  private void limitLinks() {
    list.cluster.network.setBytesPerSecond("a", "b", TEN_MBIT_BYTES_PER_SECOND);
    list.cluster.network.setBytesPerSecond("a", "c", TEN_MBIT_BYTES_PER_SECOND);
    list.cluster.network.setBytesPerSecond("b", "c", TEN_MBIT_BYTES_PER_SECOND);
  }
}

package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.replication.api.ReplicationOptions;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Disks with a constant latency. Node 1 is the preferred leader of group 1. */
class SlowDiskTest {
  private final ListCluster list = new ListCluster(1, 3);
  private final TestCluster cluster = list.cluster;

  @ParameterizedTest
  @ValueSource(longs = {20, 40, 100, 250, 400, 700, 1500, 2900})
  void noWriteWaitsForOneSlowDisk(long delayMillis) {
    cluster.setIoDelay(1, delayMillis);
    list.assertAcknowledgedWithin(list.runLoad(5000, 1, 2, 3), 1000);
    assertThat(list.getHost(2).getLeaderNodeId(1)).isIn(2, 3);
    long term = getTerm();

    list.assertAcknowledgedWithin(list.runLoad(30_000, 1, 2, 3), 100);
    assertThat(getTerm()).isEqualTo(term);

    cluster.setIoDelay(1, 0);
    list.assertAcknowledgedWithin(list.runLoad(20_000, 1, 2, 3), 300);
    assertThat(list.getHost(2).getLeaderNodeId(1)).isEqualTo(1);
    list.assertConsistent(1, 2, 3);
  }

  @ParameterizedTest
  @CsvSource({"10, 0, 0", "100, 100, 100", "120, 50, 50", "200, 200, 0"})
  void leaderWithoutAMuchFasterQuorumStays(long firstMillis, long secondMillis, long thirdMillis) {
    long term = getTerm();
    cluster.setIoDelay(1, firstMillis);
    cluster.setIoDelay(2, secondMillis);
    cluster.setIoDelay(3, thirdMillis);

    // A simulated WAL write holds only 16 KiB, so slow disks cannot take the full load.
    for (int round = 0; round < 200; round++) {
      list.runLoad(10, 1 + round % 3);
      list.scheduler.runForMillis(40);
    }

    list.assertAcknowledgedWithin(list.writes, 2000);
    assertThat(getTerm()).isEqualTo(term);
  }

  @Test
  void leaderWhoseCheckpointsLagHandsOverAlthoughItsWalIsFast() {
    cluster.setBackgroundIoDelay(1, 20_000);
    list.assertAcknowledgedWithin(list.runLoad(8000, 1, 2, 3), 3000);

    list.assertAcknowledgedWithin(list.runLoad(10_000, 1, 2, 3), 100);

    cluster.setBackgroundIoDelay(1, 0);
    list.scheduler.runForMillis(20_000);
    list.assertConsistent(1, 2, 3);
  }

  /** Each survivor reports durable entries only every 2 s, which exceeds the election timeout. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void electionDoesNotWaitForTheCheckpointsOfTheSurvivors(long seed) {
    ListCluster overloaded = new ListCluster(seed, 3, ReplicationOptions.createForHeap(64 << 20));
    overloaded.scheduler.runForMillis(15_000);
    List.of(1, 2, 3).forEach(nodeId -> overloaded.cluster.setBackgroundIoDelay(nodeId, 2000));
    overloaded.runLoad(6000, 1, 2, 3);
    assertThat(overloaded.getHost(2).getLeaderNodeId(1)).isEqualTo(1);

    overloaded.cluster.powerOff(1);
    overloaded.runLoad(1000, 2, 3);

    assertThat(List.of(2, 3)).anyMatch(id -> overloaded.getHost(id).getLeaderNodeId(1) == id);
    overloaded.runLoad(7000, 2, 3);
    assertThat(List.of(2, 3))
        .as("whether the leader has committed an entry of its term")
        .anyMatch(id -> overloaded.getHost(id).getStatus(1).isLeader());
  }

  @Test
  void slowGatewayKeepsUsingTheLeadersResultsAfterTheOtherDisksWereBrieflySlow() {
    cluster.setIoDelay(1, 300);
    list.runLoad(5000, 1, 2, 3);
    List.of(2, 3).forEach(nodeId -> cluster.setIoDelay(nodeId, 100));
    list.runLoad(2000, 1);
    List.of(2, 3).forEach(nodeId -> cluster.setIoDelay(nodeId, 0));
    list.runLoad(1000, 1);

    list.assertAcknowledgedWithin(list.runLoad(5000, 1), 100);
  }

  @Test
  void occasionalShortStallsChangeNoLeader() {
    long term = getTerm();
    runLoadWithStalls(300, 5000);

    assertThat(getTerm()).isEqualTo(term);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void repeatedLongStallsChangeTheLeaderOnce() {
    Set<Long> terms = new HashSet<>();
    collectTerms(terms);
    runLoadWithStalls(1500, 3000);

    assertThat(terms).hasSize(2);
    list.assertConsistent(1, 2, 3);
  }

  @Test
  void latencyNearTheLimitChangesTheLeaderOnce() {
    Set<Long> terms = new HashSet<>();
    collectTerms(terms);
    for (int round = 0; round < 3; round++) {
      for (long delayMillis : List.of(35L, 25L)) {
        cluster.setIoDelay(1, delayMillis);
        list.runLoad(15_000, 2);
      }
    }

    assertThat(terms).hasSize(2);
  }

  @Test
  void writesThatASlowGatewayAcknowledgedSurviveTheLossOfEitherOtherRegion() {
    for (int failedNodeId : List.of(2, 3)) {
      cluster.setIoDelay(1, 400);
      list.runLoad(5000, 1, 2, 3);
      List.of(1, 2, 3).forEach(cluster::powerOff);
      cluster.setIoDelay(1, 0);
      int otherNodeId = 5 - failedNodeId;
      List.of(1, otherNodeId).forEach(cluster::start);
      list.scheduler.runForMillis(5000);

      list.assertConsistent(1, otherNodeId);
      cluster.start(failedNodeId);
      list.assertConsistent(1, 2, 3);
    }
  }

  private void runLoadWithStalls(long stallMillis, long intervalMillis) {
    for (int round = 0; round < 10; round++) {
      cluster.getDisk(1).setStalled(true);
      list.runLoad(stallMillis, 1, 2, 3);
      cluster.getDisk(1).setStalled(false);
      list.runLoad(intervalMillis, 1, 2, 3);
    }
  }

  /** Adds the term now and in each later millisecond; an election takes a round trip. */
  private void collectTerms(Set<Long> terms) {
    terms.add(getTerm());
    list.scheduler.scheduleMillis(1, () -> collectTerms(terms));
  }

  private long getTerm() {
    return list.getHost(2).getStatus(1).term();
  }
}

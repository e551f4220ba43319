package io.stretchlog.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.api.ProposalCallback;
import io.stretchlog.replication.api.ProposalFailure;
import io.stretchlog.replication.api.ReplicationOptions;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 3 returns behind the log of leader 1, which takes 500 commands of 1 KB per second. */
class SnapshotTransferTest {
  private static final int MIB = 1 << 20;
  private static final long FIFTY_MBIT_BYTES_PER_SECOND = 6_250_000;

  private record ConstantStateMachine(byte[] state) implements StateMachine {
    @Override
    public long apply(long index, byte[] command) {
      return index;
    }

    @Override
    public byte[] takeSnapshot() {
      return state;
    }

    @Override
    public void restoreSnapshot(long index, byte[] snapshot) {
      assertThat(Arrays.mismatch(snapshot, state)).isEqualTo(-1);
    }

    @Override
    public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
      restoreSnapshot(snapshotIndex, snapshot);
    }
  }

  private final TestCluster cluster = new TestCluster(1, 3);
  private long heapBytes = 4L << 30;
  private int groupCount;
  private long proposalCount;
  private long maxGatewayWaitMillis;

  @AfterEach
  void assertNoNodeHasFailed() {
    assertThat(cluster.fatalErrors).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 8, 1500000, 40000", "1, 30, 6250000, 20000", "0, 5, 1500000, 20000"})
  void snapshotThatOutlastsTheRetainedEntriesIsSentOnce(
      int featureLevel, int snapshotMib, long linkBytesPerSecond, long timeoutMillis) {
    cluster.network.setFeatureLevel(featureLevel);
    runOutage(linkBytesPerSecond, snapshotMib * MIB);

    runLoadUntil(() -> isInSync(1), timeoutMillis);
    runLoadForMillis(10_000);

    assertThat(getHost(3).getStats().installedSnapshotCount).isEqualTo(1);
    assertThat(getHost(1).getStats().chunkedSnapshotCount).isEqualTo(featureLevel);
  }

  /** An expected failure, which README.md lists: the target for this case is 20 s. */
  @Test
  void catchUpAfterASnapshotOnASlowLinkStillMissesItsTarget() {
    cluster.network.setFeatureLevel(FeatureLevel.LEVEL_1);
    runOutage(1_500_000, 8 * MIB);

    assertThatThrownBy(() -> runLoadUntil(() -> isInSync(1), 20_000))
        .hasMessageContaining("time until the condition holds");
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.INITIAL, FeatureLevel.LEVEL_1})
  void pinnedEntriesOfAllGroupsStayWithinAnEighthOfTheHeap(int featureLevel) {
    heapBytes = 32 * MIB;
    cluster.network.setFeatureLevel(featureLevel);
    runOutage(300_000, IntStream.generate(() -> 20_000).limit(40).toArray());

    for (int step = 0; step < 600; step++) {
      runLoadForMillis(100);
      assertThat(getHost(1).getNode().getPinnedEntryBytes()).isLessThanOrEqualTo(heapBytes / 8);
    }

    cluster.network.setBytesPerSecond("a", "c", 0);
    runLoadForMillis(10_000);
    assertThat(IntStream.rangeClosed(1, groupCount)).allMatch(this::isInSync);
    assertThat(getHost(1).getNode().getPinnedEntryBytes()).isZero();
  }

  @Test
  void snapshotAboveTheMessageLimitIsChunkedAtLevelZero() {
    cluster.network.setFeatureLevel(FeatureLevel.INITIAL);
    cluster.network.setRelease(Release.OLDEST_COMPATIBLE);
    runOutage(0, 65 * MIB);

    runLoadUntil(() -> isInSync(1), 10_000);

    assertThat(getHost(1).getStats().chunkedSnapshotCount).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {FeatureLevel.INITIAL, FeatureLevel.LEVEL_1})
  void snapshotAboveTheMessageLimitReachesAnUpgradedNodeAndSurvivesARestart(int featureLevel) {
    cluster.network.setFeatureLevel(featureLevel);
    runOutage(0, 65 * MIB);

    runLoadUntil(() -> isInSync(1), 10_000);
    cluster.powerOff(3);
    cluster.start(3);

    assertThat(getHost(3).getStatus(1).lastIndex()).isGreaterThan(proposalCount - 100);
  }

  @Test
  void largeSnapshotDelaysNeitherSmallOnesNorWritesOnItsLink() {
    runOutage(FIFTY_MBIT_BYTES_PER_SECOND, 30 * MIB, 100 << 10);
    runLoadUntil(() -> isInSync(2), 2500);
    assertThat(getHost(3).getStats().installedSnapshotCount).isEqualTo(1);

    runLoadUntil(
        () -> {
          propose(3, 2);
          return isInSync(1);
        },
        7000);
    runLoadForMillis(1000);

    assertThat(maxGatewayWaitMillis).isBetween(30L, 100L);
  }

  @Test
  void jitterDoesNotStarveATransfer() {
    runOutage(FIFTY_MBIT_BYTES_PER_SECOND, 30 * MIB);
    cluster.network.setJitterMillis("a", "c", 50);

    runLoadUntil(() -> getHost(3).getStats().installedSnapshotCount == 1, 10_000);
  }

  @Test
  void leaderKeepsItsTermWhileItsOnlyFollowerReceivesASnapshot() {
    runOutage(500_000, 8 * MIB);
    runLoadForMillis(2000);
    long term = getHost(1).getStatus(1).term();
    cluster.powerOff(2);
    propose(1, 1);

    cluster.scheduler.runUntil(
        () -> getHost(1).getStatus(1).commitIndex() == getHost(1).getStatus(1).lastIndex(), 25_000);

    assertThat(getHost(1).getStatus(1).term()).isEqualTo(term);
    assertThat(getHost(1).getStats().chunkedSnapshotCount).isEqualTo(1);
  }

  @Test
  void transferStartsAgainAfterAResetAndAfterTheLeadersFailure() {
    runOutage(1_500_000, 8 * MIB);
    runLoadForMillis(3000);
    cluster.network.resetConnections(1, 3);
    runLoadForMillis(3000);
    assertThat(getHost(1).getStats().chunkedSnapshotCount).isEqualTo(2);

    cluster.powerOff(1);

    assertThat(cluster.awaitLeader(1).nodeId()).isEqualTo(2);
    assertThat(getHost(3).getStats().installedSnapshotCount).isEqualTo(1);
  }

  @Test
  void manySnapshotsAreCreatedOnlyAsFastAsTheLinkCarriesThem() {
    runOutage(FIFTY_MBIT_BYTES_PER_SECOND, IntStream.generate(() -> 100_000).limit(300).toArray());

    runLoadUntil(
        () -> {
          long installedCount = getHost(3).getStats().installedSnapshotCount;
          assertThat(getHost(1).getStats().chunkedSnapshotCount).isLessThan(installedCount + 10);
          return installedCount == groupCount;
        },
        8000);
  }

  /** Isolates region c for 5 s. Group {@code i + 1} has a state of {@code snapshotSizes[i]}. */
  private void runOutage(long linkBytesPerSecond, int... snapshotSizes) {
    cluster.options = ReplicationOptions.createForHeap(heapBytes);
    cluster.storageConfig = StorageConfig.createForHeap(512L << 20);
    groupCount = snapshotSizes.length;
    List<byte[]> states = Arrays.stream(snapshotSizes).mapToObj(byte[]::new).toList();
    states.forEach(new SplittableRandom(1)::nextBytes);
    cluster.startAll(node -> {
      for (int groupId = 1; groupId <= groupCount; groupId++) {
        List<ReplicaId> voters = cluster.defineGroup(groupId, 1, 2, 3);
        StateMachine machine = new ConstantStateMachine(states.get(groupId - 1));
        node.host().openGroup(groupId, node.getReplicaId(), voters, 1, machine);
      }
    });
    IntStream.rangeClosed(1, groupCount).forEach(cluster::awaitLeader);
    cluster.scheduler.runForMillis(500);
    cluster.network.setBytesPerSecond("a", "c", linkBytesPerSecond);
    cluster.network.isolateRegion("c");
    runLoadForMillis(5000);
    cluster.network.heal();
  }

  private void runLoadForMillis(long durationMillis) {
    long endMillis = cluster.scheduler.getNowMillis() + durationMillis;
    runLoadUntil(() -> cluster.scheduler.getNowMillis() >= endMillis, durationMillis + 20);
  }

  private void runLoadUntil(BooleanSupplier condition, long timeoutMillis) {
    for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis += 20) {
      assertThat(elapsedMillis).as("time until the condition holds").isLessThan(timeoutMillis);
      for (int i = 0; i < 10; i++) {
        propose(1, 1 + proposalCount++ % groupCount);
      }
      cluster.scheduler.runForMillis(20);
    }
  }

  private void propose(int nodeId, long groupId) {
    long startMillis = cluster.scheduler.getNowMillis();
    getHost(nodeId)
        .propose(
            groupId,
            new byte[1000],
            new ProposalCallback() {
              @Override
              public void onApplied(long result) {
                recordWait(cluster.scheduler.getNowMillis() - startMillis);
              }

              @Override
              public void onFailed(ProposalFailure failure) {
                recordWait(Long.MAX_VALUE);
              }

              private void recordWait(long waitMillis) {
                if (nodeId == 3) {
                  maxGatewayWaitMillis = Math.max(maxGatewayWaitMillis, waitMillis);
                }
              }
            });
  }

  /** Allows for the entries of one round trip. */
  private boolean isInSync(long groupId) {
    return getHost(3).getStatus(groupId).commitIndex()
        >= getHost(1).getStatus(groupId).commitIndex() - 30;
  }

  private ReplicationHost getHost(int nodeId) {
    return cluster.getNode(nodeId).host();
  }
}

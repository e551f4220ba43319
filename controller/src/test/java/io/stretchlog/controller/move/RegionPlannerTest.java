package io.stretchlog.controller.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.controller.TestImages;
import io.stretchlog.controller.inspection.ReplicaLoad;
import io.stretchlog.controller.state.DiskSpace;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfig;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Region a has the brokers 1, 4, 7 and 10, of which the last two start empty. */
class RegionPlannerTest {
  private static final List<Integer> BROKER_IDS = List.of(1, 4, 7, 10);
  private static final UUID TOPIC_ID = new UUID(1, 1);
  private static final int PARTITION_COUNT = 60;

  private final Map<Long, ReplicaLoad> loads = new HashMap<>();
  private final Map<Integer, Long> diskBytesByBrokerId = new HashMap<>();
  private long otherFileBytes;
  private long minFreeBytes;
  private boolean isVolumeShared;
  private MetadataImage image = TestImages.createCluster(12);

  static IntStream listSeeds() {
    return IntStream.range(0, 30);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void skewedBytesEndWithinAQuarterOfTheMean(int seed) {
    Random random = new Random(seed);
    createTopic(0);
    for (long groupId = 1; groupId <= PARTITION_COUNT; groupId++) {
      double writeRate = 1e6 * Math.pow(random.nextDouble(), 4);
      long storedBytes = (long) (1e9 * Math.pow(random.nextDouble(), 4));
      loads.put(groupId, new ReplicaLoad(writeRate, writeRate * random.nextInt(5), storedBytes));
    }

    assertThat(rebalance()).isLessThan(PARTITION_COUNT);

    assertThat(computeMaxToMean(ReplicaLoad::writtenBytesPerSecond)).isLessThan(1.25);
    assertThat(computeMaxToMean(load -> (double) load.storedBytes())).isLessThan(1.25);
  }

  @Test
  void readsAloneMoveReplicas() {
    createTopic(0);
    LongStream.of(1, 3, 5, 7).forEach(groupId -> loads.put(groupId, new ReplicaLoad(0, 5e6, 0)));

    rebalance();

    assertThat(computeMaxToMean(ReplicaLoad::readBytesPerSecond)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"5, 0, 0", "110, 89, 0", "10, 0, 3"})
  void smallDiskKeepsItsReserve(long totalGigabytes, long otherGigabytes, long minFreeGigabytes) {
    otherFileBytes = otherGigabytes * 1_000_000_000L;
    minFreeBytes = minFreeGigabytes * 1_000_000_000L;
    createTopic(0);
    LongStream.rangeClosed(1, PARTITION_COUNT)
        .forEach(groupId -> loads.put(groupId, new ReplicaLoad(0, 0, 1_000_000_000)));
    diskBytesByBrokerId.put(7, totalGigabytes * 1_000_000_000L);

    rebalance();

    assertThat(listPartitions(7)).hasSize(4);
    assertThat(listPartitions(10)).hasSizeGreaterThanOrEqualTo(15);
  }

  @Test
  void brokersOfOneVolumeShareItsReserve() {
    isVolumeShared = true;
    createTopic(0);
    LongStream.rangeClosed(1, PARTITION_COUNT)
        .forEach(groupId -> loads.put(groupId, new ReplicaLoad(0, 0, 1_000_000_000)));
    diskBytesByBrokerId.put(7, 5_000_000_000L);

    rebalance();

    assertThat(listPartitions(7).size() + listPartitions(10).size()).isEqualTo(4);
  }

  @Test
  void idleTopicSpreadsExactlyToItsOwnNumberOfBrokers() {
    createTopic(3);

    rebalance();

    assertThat(BROKER_IDS)
        .map(brokerId -> listPartitions(brokerId).size())
        .containsExactlyInAnyOrder(20, 20, 20, 0);
  }

  private void createTopic(int brokersPerRegion) {
    var config =
        new TopicConfig(Map.of("stretchlog.brokers.per.region", String.valueOf(brokersPerRegion)));
    List<Long> groupIds = LongStream.rangeClosed(1, PARTITION_COUNT).boxed().toList();
    image =
        TestImages.applyChange(
            image,
            (_, delta) -> {
              delta.putTopic(new Topic(TOPIC_ID, "orders", groupIds, config));
              groupIds.forEach(groupId ->
                  delta.putPartition(createPartition(groupId, groupId % 2 == 0 ? 4 : 1)));
            });
  }

  private Partition createPartition(long groupId, int brokerId) {
    return Partition.create(
        groupId,
        TOPIC_ID,
        (int) groupId - 1,
        Stream.of(brokerId, 2, 3).map(id -> image.getNode(id).toReplicaId(0)).toList(),
        groupId % 3 == 0 ? brokerId : 2);
  }

  /** Completes rounds of 8 moves until none is planned, without a cooldown. Returns their count. */
  private int rebalance() {
    int moveCount = 0;
    while (true) {
      Set<Long> movingGroupIds = new HashSet<>();
      RegionPlanner planner = createPlanner(movingGroupIds);
      for (int index = 0; index < 8; index++) {
        Partition moving = planner.planMove();
        if (moving != null) {
          movingGroupIds.add(moving.groupId());
          Partition moved = createPartition(moving.groupId(), moving.move().target().nodeId());
          image = TestImages.applyChange(image, (_, delta) -> delta.putPartition(moved));
        }
      }
      if (movingGroupIds.isEmpty()) {
        return moveCount;
      }
      moveCount += movingGroupIds.size();
      assertThat(moveCount).as("moves without convergence").isLessThan(1_000);
    }
  }

  private DiskSpace getDiskSpace(int brokerId) {
    int volumeId = brokerId == 10 && isVolumeShared ? 7 : brokerId;
    long totalBytes = diskBytesByBrokerId.getOrDefault(volumeId, Long.MAX_VALUE);
    List<Integer> userIds = volumeId == 7 && isVolumeShared ? List.of(7, 10) : List.of(brokerId);
    long storedBytes =
        userIds.stream()
            .mapToLong(id -> (long) sumLoads(id, load -> (double) load.storedBytes()))
            .sum();
    return new DiskSpace(
        volumeId, totalBytes, totalBytes - otherFileBytes - storedBytes, minFreeBytes);
  }

  private RegionPlanner createPlanner(Set<Long> movingGroupIds) {
    List<Node> brokers = image.getActiveBrokers("a");
    DiskBudget budget =
        new DiskBudget(
            image,
            this::getDiskSpace,
            (groupId, _) -> getLoad(image.getPartition(groupId)).storedBytes());
    RegionBytes bytes = new RegionBytes(brokers, image.getPartitions(), this::getLoad, budget);
    return new RegionPlanner(
        image,
        brokers,
        new BrokerLoads(image, _ -> 1),
        bytes,
        _ -> true,
        movingGroupIds,
        _ -> false);
  }

  private double computeMaxToMean(ToDoubleFunction<ReplicaLoad> resource) {
    var totals = BROKER_IDS.stream().mapToDouble(id -> sumLoads(id, resource)).summaryStatistics();
    return totals.getMax() / totals.getAverage();
  }

  private double sumLoads(int brokerId, ToDoubleFunction<ReplicaLoad> resource) {
    return listPartitions(brokerId).stream().map(this::getLoad).mapToDouble(resource).sum();
  }

  private List<Partition> listPartitions(int brokerId) {
    return image.getPartitions().stream().filter(each -> each.hasMemberOn(brokerId)).toList();
  }

  private ReplicaLoad getLoad(Partition partition) {
    return loads.getOrDefault(partition.groupId(), ReplicaLoad.NONE);
  }
}

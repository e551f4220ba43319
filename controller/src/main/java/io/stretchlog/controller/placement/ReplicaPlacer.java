package io.stretchlog.controller.placement;

import io.stretchlog.metadata.BrokerCounts;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.Topic;
import io.stretchlog.metadata.TopicConfigKey;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.raft.ReplicaId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Places the new partitions of one topic, with exactly one replica in each region.
 *
 * <p>The brokers of each region are dealt into cells of {@code controller.copyset_width} brokers,
 * and a partition stays within one cell. That bounds the peers of a broker, and the pairs of
 * brokers whose failure stops a partition. Brokers that remain after dealing belong to every cell.
 *
 * <p>Consecutive partitions share their brokers, because Kafka's default assignor gives a consumer
 * a range of partitions: it then fetches from few brokers. Within those limits, replicas and
 * leaders are spread evenly: first those of the topic, then the totals. The measurements are in
 * {@code journal/placement.md}.
 */
final class ReplicaPlacer {
  private static final int ANY_CELL = -1;

  /** By default, a topic with enough partitions uses at least this many brokers per region. */
  private static final int MIN_TOPIC_BROKER_COUNT = 10;

  /** A broker holds at least this many ranges, so that one more does not start rebalancing. */
  private static final int MIN_RANGES_PER_BROKER = 5;

  private static final class Candidate {
    final Node node;
    final Region region;
    final int cell;
    int replicaCount;
    int leaderCount;
    int topicReplicaCount;
    int topicLeaderCount;

    Candidate(Node node, Region region, int cell) {
      this.node = node;
      this.region = region;
      this.cell = cell;
    }

    /** {@code addedCount} is 0 for a replica of the topic that the totals already include. */
    void countReplica(int addedCount) {
      if (topicReplicaCount == 0) {
        region.topicBrokerCount++;
      }
      replicaCount += addedCount;
      topicReplicaCount++;
    }

    void countLeader(int addedCount) {
      leaderCount += addedCount;
      region.leaderCount += addedCount;
      topicLeaderCount++;
      region.topicLeaderCount++;
    }
  }

  private static final class Region {
    final List<Candidate> brokers = new ArrayList<>();
    int topicBrokerCount;
    int topicLeaderCount;
    int leaderCount;
  }

  private static final Comparator<Candidate> BY_REPLICAS =
      Comparator.<Candidate>comparingInt(broker -> broker.topicReplicaCount)
          .thenComparingInt(broker -> broker.replicaCount);

  /** A broker's counts are scaled by the size of its region, so that regions get equal shares. */
  private static final Comparator<Candidate> BY_LEADERS =
      Comparator.<Candidate>comparingInt(broker ->
              broker.topicLeaderCount * broker.region.brokers.size()
                  + broker.region.topicLeaderCount)
          .thenComparingInt(broker ->
              broker.leaderCount * broker.region.brokers.size() + broker.region.leaderCount);

  private final List<Region> regions = new ArrayList<>();
  private final Map<Integer, Candidate> candidates = new HashMap<>();
  private final Topic topic;
  private final Tuning tuning;

  /** Every region must have an active broker. */
  ReplicaPlacer(MetadataImage image, Topic topic, Tuning tuning, RandomGenerator random) {
    this.topic = topic;
    this.tuning = tuning;
    List<List<Node>> brokersByRegion =
        image.getRegions().stream()
            .map(image::getActiveBrokers)
            .sorted(Comparator.comparingInt(List::size))
            .toList();
    int cellCount =
        Math.max(
            1, brokersByRegion.getFirst().size() / tuning.get(Settings.CONTROLLER_COPYSET_WIDTH));
    for (List<Node> brokers : brokersByRegion) {
      Region region = new Region();
      int dealtCount = brokers.size() - brokers.size() % cellCount;
      for (Node broker : brokers) {
        int index = region.brokers.size();
        Candidate candidate =
            new Candidate(broker, region, index < dealtCount ? index % cellCount : ANY_CELL);
        BrokerCounts counts = image.getBrokerCounts(broker.nodeId());
        candidate.replicaCount = counts.targetReplicaCount();
        candidate.leaderCount = counts.leaderCount();
        region.leaderCount += counts.leaderCount();
        region.brokers.add(candidate);
        candidates.put(broker.nodeId(), candidate);
      }
      // The order breaks ties. With a fixed one, every topic would combine the same three brokers.
      Collections.shuffle(region.brokers, random);
      regions.add(region);
    }
    topic.groupIds().forEach(groupId -> countTopicPartition(image.getPartition(groupId)));
  }

  /** Returns the brokers of each new partition, in partition order, the preferred leader first. */
  List<List<Node>> placePartitions(int addedCount) {
    int maxBrokerCount = computeMaxBrokerCount(topic.getPartitionCount() + addedCount);
    List<List<Node>> placements = new ArrayList<>();
    for (int index = 0; index < addedCount; index++) {
      List<Candidate> copyset = chooseCopyset(maxBrokerCount);
      Candidate leader = chooseLeader(copyset);
      leader.countLeader(1);
      Collections.swap(copyset, 0, copyset.indexOf(leader));
      placements.add(copyset.stream().map(broker -> broker.node).toList());
    }
    return placements.stream()
        .collect(Collectors.groupingBy(Set::copyOf, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** Returns how many brokers of each region the topic may use. */
  private int computeMaxBrokerCount(int partitionCount) {
    int configuredCount = (int) topic.config().getLong(TopicConfigKey.BROKERS_PER_REGION);
    if (configuredCount != 0) {
      return configuredCount;
    }
    List<Candidate> brokers = regions.getLast().brokers;
    int meanReplicaCount =
        brokers.stream().mapToInt(broker -> broker.replicaCount).sum() / brokers.size();
    int rangeLength =
        Math.clamp(
            Math.min(
                partitionCount / MIN_TOPIC_BROKER_COUNT, meanReplicaCount / MIN_RANGES_PER_BROKER),
            1,
            tuning.get(Settings.CONTROLLER_PARTITION_RANGE_LENGTH));
    return Math.ceilDiv(partitionCount, rangeLength);
  }

  private List<Candidate> chooseCopyset(int maxBrokerCount) {
    List<Candidate> copyset = new ArrayList<>();
    int cell = ANY_CELL;
    for (Region region : regions) {
      Candidate broker = chooseBroker(region, cell, region.topicBrokerCount < maxBrokerCount);
      broker.countReplica(1);
      copyset.add(broker);
      cell = cell == ANY_CELL ? broker.cell : cell;
    }
    return copyset;
  }

  /** Returns the least loaded broker that the topic may use, from {@code cell} if possible. */
  private static Candidate chooseBroker(Region region, int cell, boolean mayAddBroker) {
    Candidate best = null;
    for (Candidate broker : region.brokers) {
      if ((mayAddBroker || broker.topicReplicaCount > 0)
          && (cell == ANY_CELL || broker.cell == ANY_CELL || broker.cell == cell)
          && (best == null || BY_REPLICAS.compare(broker, best) < 0)) {
        best = broker;
      }
    }
    return best != null ? best : chooseBroker(region, ANY_CELL, mayAddBroker);
  }

  private Candidate chooseLeader(List<Candidate> copyset) {
    String leaderRegion = tuning.get(Settings.CONTROLLER_LEADER_REGION);
    return copyset.stream()
        .filter(broker -> broker.node.region().equals(leaderRegion))
        .findFirst()
        .orElseGet(() -> Collections.min(copyset, BY_LEADERS));
  }

  private void countTopicPartition(Partition partition) {
    for (ReplicaId replica : partition.getTargetVoters()) {
      Candidate broker = candidates.get(replica.nodeId());
      if (broker == null) {
        continue;
      }
      broker.countReplica(0);
      if (replica.nodeId() == partition.preferredLeaderNodeId()) {
        broker.countLeader(0);
      }
    }
  }
}

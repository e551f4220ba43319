package io.stretchlog.controller.move;

import io.stretchlog.controller.state.MetadataWriter;
import io.stretchlog.controller.state.NodeReports;
import io.stretchlog.controller.state.ReportedHealth;
import io.stretchlog.metadata.LiveSettings;
import io.stretchlog.metadata.MetadataDelta;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Node;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.config.Settings;
import io.stretchlog.metadata.config.Tuning;
import io.stretchlog.metadata.wire.Wire;
import io.stretchlog.transport.EventLoop;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Evens out the load of the brokers within each region. A replica weighs 1 plus its write rate
 * relative to the mean; leadership follows the replica. It starts moves only while every partition
 * is in sync, no broker is degraded and no permit is open.
 */
public final class Rebalancer {
  private static final String DISABLED_KEY = "controller/rebalancing-disabled";
  private static final long INTERVAL_MILLIS = 2_000;
  private static final double SMOOTHING_FACTOR = 0.1;

  /** Entries per report below which the mean counts as idle, so that noise moves nothing. */
  private static final double MIN_MEAN_RATE = 10;

  /** The spread of broker loads, relative to their mean, at which rebalancing starts and stops. */
  private static final double START_IMBALANCE = 0.3;

  private static final double STOP_IMBALANCE = 0.1;

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Tuning fileTuning;
  private final Map<Long, Double> rates = new HashMap<>();
  private final Map<String, Long> unbalancedSinceNanos = new HashMap<>();
  private MetadataImage sampledImage = MetadataImage.EMPTY;

  public Rebalancer(EventLoop loop, MetadataWriter writer, NodeReports reports, Tuning tuning) {
    this.loop = loop;
    this.writer = writer;
    this.reports = reports;
    fileTuning = tuning;
  }

  public static boolean isEnabled(MetadataImage image) {
    return !image.getSettings().containsKey(DISABLED_KEY);
  }

  public static void setEnabled(MetadataDelta.Builder delta, boolean isEnabled) {
    if (isEnabled) {
      delta.removeSetting(DISABLED_KEY);
    } else {
      delta.putSetting(DISABLED_KEY, "true");
    }
  }

  public void start() {
    loop.scheduleMillis(
        INTERVAL_MILLIS,
        () -> {
          if (!writer.isClosed()) {
            writer.update(this::planMoves);
            start();
          }
        });
  }

  private void planMoves(MetadataImage image, MetadataDelta.Builder delta) {
    SortedMap<Integer, Wire.NodeReport> currentReports = reports.getReports();
    sampleRates(image, currentReports.values());
    if (!isEnabled(image) || !isHealthy(image, currentReports)) {
      unbalancedSinceNanos.clear();
      return;
    }
    double meanRate =
        Math.max(
            MIN_MEAN_RATE, rates.values().stream().mapToDouble(rate -> rate).average().orElse(0));
    BrokerLoads loads =
        new BrokerLoads(image, groupId -> 1 + rates.getOrDefault(groupId, 0.0) / meanRate);
    Set<Long> movingGroupIds =
        image.getMovingGroups().stream()
            .map(Partition::groupId)
            .collect(Collectors.toCollection(HashSet::new));
    Tuning tuning = LiveSettings.overrideTuning(fileTuning, image, null);
    long delayNanos =
        TimeUnit.MILLISECONDS.toNanos(tuning.get(Settings.CONTROLLER_REBALANCE_DELAY_MS));
    int maxMoveCount = tuning.get(Settings.CONTROLLER_MAX_REBALANCE_MOVES);
    for (String region : image.getRegions()) {
      List<Node> brokers = image.getActiveBrokers(region);
      if (!isDue(region, getImbalance(loads, brokers), delayNanos)) {
        continue;
      }
      while (movingGroupIds.size() < maxMoveCount
          && getImbalance(loads, brokers) > STOP_IMBALANCE) {
        Partition moving = chooseMove(image, loads, brokers, movingGroupIds);
        if (moving == null) {
          break;
        }
        loads.recordMove(moving);
        movingGroupIds.add(moving.groupId());
        delta.putPartition(moving);
      }
    }
  }

  private void sampleRates(MetadataImage image, Collection<Wire.NodeReport> currentReports) {
    for (Wire.NodeReport report : currentReports) {
      for (int index = 0;
          index < Math.min(report.getLedGroupIdsCount(), report.getLedEntryCountsCount());
          index++) {
        rates.merge(
            report.getLedGroupIds(index),
            (double) report.getLedEntryCounts(index),
            (average, sample) -> average + SMOOTHING_FACTOR * (sample - average));
      }
    }
    if (!image.sharesPlacementsWith(sampledImage)) {
      rates.keySet().removeIf(groupId -> image.findPartition(groupId) == null);
      sampledImage = image;
    }
  }

  private boolean isHealthy(
      MetadataImage image, SortedMap<Integer, Wire.NodeReport> currentReports) {
    if (!image.getOpenPermits().isEmpty()
        || !image.getBrokers().stream()
            .allMatch(broker -> reports.canReceiveReplicas(broker.nodeId()))) {
      return false;
    }
    ReportedHealth health = new ReportedHealth(image, currentReports);
    return image.getPartitions().stream()
        .allMatch(partition ->
            partition.move() != null || health.listOutOfSyncReplicas(partition).isEmpty());
  }

  /**
   * Returns whether the region has been unbalanced for the configured delay, and has not been
   * evened out since.
   */
  private boolean isDue(String region, double imbalance, long delayNanos) {
    Long sinceNanos = unbalancedSinceNanos.get(region);
    boolean isDue = sinceNanos != null && loop.nanoTime() - sinceNanos >= delayNanos;
    if (imbalance <= (isDue ? STOP_IMBALANCE : START_IMBALANCE)) {
      unbalancedSinceNanos.remove(region);
      return false;
    }
    unbalancedSinceNanos.putIfAbsent(region, loop.nanoTime());
    return isDue;
  }

  private static double getImbalance(BrokerLoads loads, List<Node> brokers) {
    DoubleSummaryStatistics statistics =
        brokers.stream().mapToDouble(loads::getLoad).summaryStatistics();
    return statistics.getAverage() == 0
        ? 0
        : (statistics.getMax() - statistics.getMin()) / statistics.getAverage();
  }

  /**
   * Returns a move to the least loaded broker with capacity, or null. If the most loaded broker has
   * nothing to give, it comes from the next one whose excess would start rebalancing by itself.
   */
  private @Nullable Partition chooseMove(
      MetadataImage image, BrokerLoads loads, List<Node> brokers, Set<Long> movingGroupIds) {
    List<Node> sorted =
        brokers.stream().sorted(Comparator.comparingDouble(loads::getLoad)).toList();
    Node target =
        sorted.stream()
            .filter(broker -> loads.hasCapacity(broker, reports.getMaxHeapBytes(broker.nodeId())))
            .findFirst()
            .orElse(null);
    if (target == null) {
      return null;
    }
    Node busiest = Collections.max(brokers, Comparator.comparingDouble(loads::getLoad));
    double minExcess =
        START_IMBALANCE * brokers.stream().mapToDouble(loads::getLoad).average().orElseThrow();
    Partition moving = chooseMoveBetween(image, loads, busiest, target, movingGroupIds);
    for (Node source : sorted.reversed()) {
      if (moving == null
          && !source.equals(busiest)
          && loads.getLoad(source) - loads.getLoad(target) > minExcess) {
        moving = chooseMoveBetween(image, loads, source, target, movingGroupIds);
      }
    }
    return moving;
  }

  /** Returns a move that narrows the difference between the two brokers' loads, or null. */
  private static @Nullable Partition chooseMoveBetween(
      MetadataImage image, BrokerLoads loads, Node source, Node target, Set<Long> movingGroupIds) {
    double maxWeight = (loads.getLoad(source) - loads.getLoad(target)) / 2;
    // This weight evens out counts and rates together. Moving the busiest replicas first would give
    // a new broker few replicas and up to twice the mean write rate.
    double idealWeight =
        maxWeight
            / Math.max(1, (loads.getReplicaCount(source) - loads.getReplicaCount(target)) / 2);
    // Every third move carries a leader, which is the share of replicas that lead.
    boolean movesLeader = movingGroupIds.size() % Partition.REPLICA_COUNT == 0;
    return image.getPartitions().stream()
        .filter(partition ->
            partition.hasMemberOn(source.nodeId()) && !movingGroupIds.contains(partition.groupId()))
        .filter(partition ->
            loads.getWeight(partition) <= maxWeight && loads.isWithinSpread(partition, target))
        .min(
            Comparator.<Partition>comparingInt(partition -> loads.countNewPeers(partition, target))
                .thenComparing(partition ->
                    (partition.preferredLeaderNodeId() == source.nodeId()) != movesLeader)
                .thenComparingDouble(
                    partition -> Math.abs(loads.getWeight(partition) - idealWeight)))
        .map(partition -> MoveChanges.addMove(partition, target))
        .orElse(null);
  }
}

package io.stretchlog.controller.move;

import io.stretchlog.controller.inspection.LoadSurvey;
import io.stretchlog.controller.placement.HeapCapacity;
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
import io.stretchlog.transport.FeatureLevel;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Evens out the load of the brokers within each region. Leadership follows the replica. It starts
 * moves only while every partition is in sync, no broker is degraded and no permit is open.
 */
public final class Rebalancer {
  private static final String DISABLED_KEY = "controller/rebalancing-disabled";
  private static final long INTERVAL_MILLIS = 2_000;
  private static final double SMOOTHING_FACTOR = 0.1;

  /** Entries per report below which the mean counts as idle, so that noise moves nothing. */
  private static final double MIN_MEAN_RATE = 10;

  private static final int SURVEYS_PER_DELAY = 4;
  private static final long MAX_SURVEY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** A replica is not moved again for its bytes within this many delays. */
  private static final int COOLDOWN_FACTOR = 10;

  private record Replica(long groupId, String region) {}

  private final EventLoop loop;
  private final MetadataWriter writer;
  private final NodeReports reports;
  private final Tuning fileTuning;
  private final Map<Long, Double> rates = new HashMap<>();
  private final Map<String, Long> unbalancedSinceNanos = new HashMap<>();
  private final LoadSurvey survey;
  private final Map<Replica, Long> cooldownEndNanos = new HashMap<>();
  private long lastSurveyNanos;
  private MetadataImage sampledImage = MetadataImage.EMPTY;

  public Rebalancer(
      EventLoop loop,
      MetadataWriter writer,
      NodeReports reports,
      LoadSurvey survey,
      Tuning tuning) {
    this.survey = survey;
    lastSurveyNanos = loop.nanoTime();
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
    // Requested moves and repairs wait for the first sizes.
    measureLogsIfDue(writer.getCommittedImage(), 0);
    scheduleRound();
  }

  private void scheduleRound() {
    loop.scheduleMillis(
        INTERVAL_MILLIS,
        () -> {
          if (!writer.isClosed()) {
            writer.update(this::planMoves);
            scheduleRound();
          }
        });
  }

  private void planMoves(MetadataImage image, MetadataDelta.Builder delta) {
    SortedMap<Integer, Wire.NodeReport> currentReports = reports.getReports();
    sampleRates(image, currentReports.values());
    Tuning tuning = LiveSettings.overrideTuning(fileTuning, image, null);
    long delayNanos =
        TimeUnit.MILLISECONDS.toNanos(tuning.get(Settings.CONTROLLER_REBALANCE_DELAY_MS));
    if (!isEnabled(image) || !isHealthy(image, currentReports)) {
      unbalancedSinceNanos.clear();
      // Requested moves and repairs need the sizes too.
      measureLogsIfDue(image, delayNanos);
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
    int maxMoveCount = tuning.get(Settings.CONTROLLER_MAX_REBALANCE_MOVES);
    cooldownEndNanos.values().removeIf(timeNanos -> loop.nanoTime() - timeNanos >= 0);
    DiskBudget budget = new DiskBudget(image, reports::getDiskSpace, survey::getStoredBytes);
    boolean isMostlyOverloaded =
        2 * currentReports.keySet().stream().filter(reports::isOverloaded).count()
            > image.getBrokers().size();
    for (String region : image.getRegions()) {
      RegionPlanner planner = createPlanner(image, loads, budget, region, movingGroupIds);
      if (!isDue(region, planner, delayNanos, isMostlyOverloaded)) {
        continue;
      }
      while (movingGroupIds.size() < maxMoveCount) {
        Partition moving = planner.planMove();
        if (moving == null) {
          break;
        }
        movingGroupIds.add(moving.groupId());
        cooldownEndNanos.put(
            new Replica(moving.groupId(), region), loop.nanoTime() + COOLDOWN_FACTOR * delayNanos);
        delta.putPartition(moving);
      }
    }
    if (measureLogsIfDue(image, delayNanos)) {
      sampleReadsIfUneven(image, currentReports);
    }
  }

  private RegionPlanner createPlanner(
      MetadataImage image,
      BrokerLoads loads,
      DiskBudget budget,
      String region,
      Set<Long> movingGroupIds) {
    List<Node> brokers = image.getActiveBrokers(region);
    RegionBytes bytes =
        new RegionBytes(
            brokers,
            image.getPartitions(),
            partition -> survey.getLoad(partition.groupId(), region),
            budget);
    return new RegionPlanner(
        image,
        brokers,
        loads,
        bytes,
        broker -> loads.hasCapacity(broker, new HeapCapacity(reports::getMaxHeapBytes)),
        movingGroupIds,
        partition -> cooldownEndNanos.containsKey(new Replica(partition.groupId(), region)));
  }

  private boolean measureLogsIfDue(MetadataImage image, long delayNanos) {
    long intervalNanos = Math.min(delayNanos / SURVEYS_PER_DELAY, MAX_SURVEY_INTERVAL_NANOS);
    if (image.getFeatureLevel() < FeatureLevel.LEVEL_2
        || (survey.isReady(image) && loop.nanoTime() - lastSurveyNanos < intervalNanos)) {
      return false;
    }
    lastSurveyNanos = loop.nanoTime();
    survey.measureLogs(image);
    return true;
  }

  /** Sampling reads costs CPU time per batch, so a balanced cluster is not sampled. */
  private void sampleReadsIfUneven(
      MetadataImage image, Map<Integer, Wire.NodeReport> currentReports) {
    if (!unbalancedSinceNanos.isEmpty()
        || image.getRegions().stream()
            .anyMatch(region -> hasUnevenReads(image.getActiveBrokers(region), currentReports))) {
      survey.sampleReads(image);
    }
  }

  private static boolean hasUnevenReads(
      List<Node> brokers, Map<Integer, Wire.NodeReport> currentReports) {
    DoubleSummaryStatistics rates =
        brokers.stream()
            .map(broker -> currentReports.get(broker.nodeId()))
            .filter(Objects::nonNull)
            .mapToDouble(report -> (double) report.getCountersOrDefault("fetchedBytesPerSecond", 0))
            .summaryStatistics();
    return rates.getMax() - rates.getAverage()
        > RegionBytes.START_EXCESS * Math.max(rates.getAverage(), RegionBytes.MIN_BYTES_PER_SECOND);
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
  private boolean isDue(
      String region, RegionPlanner planner, long delayNanos, boolean isMostlyOverloaded) {
    Long sinceNanos = unbalancedSinceNanos.get(region);
    boolean isDue = sinceNanos != null && loop.nanoTime() - sinceNanos >= delayNanos;
    // An overload distorts the rates, and a move between overloaded brokers only adds to it.
    boolean awaitsOverloadEnd = isMostlyOverloaded && !planner.hasUnevenReplicaCounts();
    if (awaitsOverloadEnd || !planner.isUnbalanced(isDue)) {
      unbalancedSinceNanos.remove(region);
      return false;
    }
    unbalancedSinceNanos.putIfAbsent(region, loop.nanoTime());
    return isDue;
  }
}

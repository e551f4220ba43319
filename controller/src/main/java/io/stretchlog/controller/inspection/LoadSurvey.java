package io.stretchlog.controller.inspection;

import io.stretchlog.controller.inspection.BrokerQueries.Answer;
import io.stretchlog.controller.inspection.BrokerQueries.Query;
import io.stretchlog.controller.state.ReportedHealth;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.metadata.wire.Inspection;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Estimates each replica's load for rebalancing, from the logs and from samples of the consumers'
 * traffic. Needs feature level 2. See journal/balancing-by-bytes.md.
 */
public final class LoadSurvey {
  private static final double SMOOTHING_FACTOR = 0.3;
  private static final long TRAFFIC_TIMEOUT_MILLIS = 1_500;

  /** {@code writtenBytesPerSecond} is NaN after a partition's first measurement. */
  private record Measurement(Inspection.Log log, long timeNanos, double writtenBytesPerSecond) {}

  private record Replica(long groupId, String region) {}

  private final EventLoop loop;
  private final BrokerQueries brokers;
  private final Map<Long, Measurement> measurements = new HashMap<>();
  private final Map<Replica, Double> readRates = new HashMap<>();

  /** By group id and region. Tiering and compression differ between the regions. */
  private final Map<Long, Map<String, Long>> storedBytes = new HashMap<>();

  private boolean hasSizes;

  public LoadSurvey(EventLoop loop, BrokerQueries brokers) {
    this.loop = loop;
    this.brokers = brokers;
  }

  /** What has not been measured is 0. */
  public ReplicaLoad getLoad(long groupId, String region) {
    Measurement measurement = measurements.get(groupId);
    double writeRate = measurement == null ? 0 : measurement.writtenBytesPerSecond();
    return new ReplicaLoad(
        Double.isNaN(writeRate) ? 0 : writeRate,
        readRates.getOrDefault(new Replica(groupId, region), 0.0),
        getStoredBytes(groupId, region));
  }

  /** Returns the disk space that a complete replica in the region needs, or 0 if it is unknown. */
  public long getStoredBytes(long groupId, String region) {
    return storedBytes.getOrDefault(groupId, Map.of()).getOrDefault(region, 0L);
  }

  /** Updates the stored and written bytes. It adds no work to a broker's handling of a message. */
  public void measureLogs(MetadataImage image) {
    measurements.keySet().removeIf(groupId -> image.findPartition(groupId) == null);
    storedBytes.keySet().removeIf(groupId -> image.findPartition(groupId) == null);
    brokers.queryReplicaLogs(image, answers -> addAnswers(image, answers));
  }

  /** Returns whether the first survey has ended, or the cluster's level allows none. */
  public boolean isReady(MetadataImage image) {
    return hasSizes || image.getFeatureLevel() < FeatureLevel.LEVEL_2;
  }

  private void addAnswers(MetadataImage image, List<Answer> answers) {
    hasSizes = true;
    ReportedHealth health = brokers.createHealth(image);
    Map<Long, Map<Integer, Long>> bytesByGroupId = new HashMap<>();
    for (Answer answer : answers) {
      int nodeId = answer.query().nodeId();
      for (Inspection.Log log : answer.response().getLogsList()) {
        if (health.getLeaderNodeId(log.getGroupId()) == nodeId) {
          addLog(log);
        }
        bytesByGroupId
            .computeIfAbsent(log.getGroupId(), _ -> new HashMap<>())
            .put(nodeId, log.getStoredBytes());
      }
    }
    bytesByGroupId.forEach((groupId, bytesByNodeId) ->
        updateSizes(image, health, image.getPartition(groupId), bytesByNodeId));
  }

  /** A replica that is down or behind has less than its replacement will copy. */
  private void updateSizes(
      MetadataImage image,
      ReportedHealth health,
      Partition partition,
      Map<Integer, Long> bytesByNodeId) {
    List<ReplicaId> outOfSync = health.listOutOfSyncReplicas(partition);
    long maxBytes = Collections.max(bytesByNodeId.values());
    Map<String, Long> bytesByRegion =
        storedBytes.computeIfAbsent(partition.groupId(), _ -> new HashMap<>());
    for (ReplicaId replica : partition.replicas()) {
      Long ownBytes = bytesByNodeId.get(replica.nodeId());
      if (ownBytes != null && !outOfSync.contains(replica)) {
        bytesByRegion.put(replica.region(), ownBytes);
      } else if (image.usesObjectStorage(partition)) {
        // The others may have evicted what this region keeps.
        bytesByRegion.merge(replica.region(), maxBytes, Math::max);
      } else {
        bytesByRegion.put(replica.region(), maxBytes);
      }
    }
  }

  private void addLog(Inspection.Log log) {
    long nowNanos = loop.nanoTime();
    Measurement previous = measurements.get(log.getGroupId());
    double rate = Double.NaN;
    if (previous != null) {
      double seconds = (double) Math.max(1, nowNanos - previous.timeNanos()) / 1e9;
      double sample = estimateWrittenBytes(previous.log(), log) / seconds;
      double average = previous.writtenBytesPerSecond();
      rate = Double.isNaN(average) ? sample : average + SMOOTHING_FACTOR * (sample - average);
    }
    measurements.put(log.getGroupId(), new Measurement(log, nowNanos, rate));
  }

  /** Retention hides writes in the size, and compaction lowers the mean size of an offset. */
  static double estimateWrittenBytes(Inspection.Log previous, Inspection.Log current) {
    long newOffsetCount = current.getEndOffset() - previous.getEndOffset();
    if (newOffsetCount <= 0) {
      return 0;
    }
    long offsetCount = Math.max(1, current.getEndOffset() - current.getStartOffset());
    return Math.max(
        (double) (current.getSizeBytes() - previous.getSizeBytes()),
        (double) newOffsetCount * (double) current.getSizeBytes() / (double) offsetCount);
  }

  /** Updates the read bytes. The brokers count every batch for one second. */
  public void sampleReads(MetadataImage image) {
    var request = Inspection.Request.newBuilder().setTraffic(true).build();
    brokers.sendQueries(
        image.getBrokers().stream().map(broker -> new Query(broker.nodeId(), request)).toList(),
        TRAFFIC_TIMEOUT_MILLIS,
        answers -> addReads(image, answers));
  }

  private void addReads(MetadataImage image, List<Answer> answers) {
    double factor = readRates.isEmpty() ? 1 : SMOOTHING_FACTOR;
    readRates.replaceAll((_, rate) -> (1 - factor) * rate);
    for (Answer answer : answers) {
      String region = image.getNode(answer.query().nodeId()).region();
      double seconds = (double) answer.response().getIntervalNanos() / 1e9;
      for (Inspection.Traffic traffic : answer.response().getTrafficList()) {
        readRates.merge(
            new Replica(traffic.getGroupId(), region),
            factor * (double) traffic.getReadBytes() / seconds,
            Double::sum);
      }
    }
    readRates.values().removeIf(rate -> rate < 1);
  }
}

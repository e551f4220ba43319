package io.stretchlog.broker;

import io.stretchlog.agent.NodeRuntime;
import io.stretchlog.coordinator.GroupService;
import io.stretchlog.kafka.KafkaService;
import io.stretchlog.kafka.produce.ProduceHandler;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Partition;
import io.stretchlog.monitoring.LatencyHistogram;
import io.stretchlog.monitoring.MetricWriter;
import io.stretchlog.monitoring.MonitoringEndpoints;
import io.stretchlog.monitoring.NodeMetrics;
import io.stretchlog.partition.PartitionStats;
import io.stretchlog.partition.backfill.BackfillStats;
import io.stretchlog.transport.CompressionStats;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A broker's metrics and readiness, and the traffic figures in its reports to the controllers.
 * Create and use it on the loop.
 */
final class BrokerMonitor implements MonitoringEndpoints.Source {
  /** Followed by a bucket's lower and upper bound in milliseconds, as in {@code 20-25}. */
  private static final String LATENCY_COUNTER_PREFIX = "produceLatencyMillis.";

  private static final List<String> RATE_NAMES =
      List.of(
          "producedRecords",
          "producedBytes",
          "failedBatches",
          "fetchedBytes",
          "crossRegionSentBytes");

  private final NodeRuntime runtime;
  private final BrokerNode node;
  private final KafkaService kafka;
  private final GroupService groups;
  private final NodeMetrics nodeMetrics;
  private final TrafficWindow traffic = new TrafficWindow();
  private final LatencyMonitor latency;
  private volatile boolean isListening;

  /** The bytes that backfill had copied when the broker last had no gap. */
  private long backfillBaseBytes;

  BrokerMonitor(NodeRuntime runtime, BrokerNode node, KafkaService kafka, GroupService groups) {
    this.runtime = runtime;
    this.node = node;
    this.kafka = kafka;
    this.groups = groups;
    nodeMetrics =
        new NodeMetrics(runtime.getStorage(), runtime.getTransport(), node.getReplication());
    latency = new LatencyMonitor(runtime.getTransport(), nodeMetrics.getWalLatency());
    kafka.setProduceLatencyObserver(latency.getCommitLatency()::recordNanos);
    kafka.getListener().setQueueTimeObserver(latency.getQueueLatency()::recordNanos);
    node.getGroups().getHealth().setRoundTripObserver(latency::recordRoundTrip);
    node.getAgent()
        .addReportSource(report -> latency.extendReport(report, runtime.getLoop().nanoTime()));
    node.getAgent().addCounterSource(this::addTraffic);
    node.getAgent().addCounterSource(this::addBackfillProgress);
  }

  /** Records that the Kafka port is bound. May be called on any thread. */
  void markListening() {
    isListening = true;
  }

  @Override
  public Optional<String> findUnreadyReason() {
    if (!isListening) {
      return Optional.of("the broker is waiting for metadata");
    }
    return node.getAgent().isDraining() ? Optional.of("the broker is draining") : Optional.empty();
  }

  @Override
  public void writeMetrics(MetricWriter writer) {
    nodeMetrics.writeMetrics(writer);
    writer.addGauge(
        "metadata_version",
        "Version of the local metadata.",
        node.getAgent().getMetadata().getImage().getVersion());
    writeClients(writer, kafka.getStats());
    writeGroups(writer, groups.getStats());
    PartitionStats partitions = node.getPartitionNode().getStats();
    measureTransactionAges(partitions)
        .forEach((topic, ageMillis) ->
            writer.addGauge(
                "oldest_transaction_age_seconds",
                "Age of a topic's oldest unfinished transaction that is coordinated or led here.",
                ageMillis / 1000.0,
                "topic",
                topic));
    writePartitions(writer, partitions);
    BucketReport.writeMetrics(writer, partitions.remote());
    writeBackfill(writer, partitions.backfill(), node.getPartitionNode().getServedBytes());
    writer.addCounter(
        "backfill_compression_saved_bytes",
        "Served bytes that compression has kept off the links.",
        node.getPartitionNode().getTransferSavedBytes());
    CompressionStats compression = runtime.getCompressionStats();
    writer.addCounter(
        "wan_compression_input_bytes",
        "Replication bytes offered for compression.",
        compression.inputBytes());
    writer.addCounter(
        "wan_compression_output_bytes", "Their size as sent.", compression.outputBytes());
  }

  private void writeClients(MetricWriter writer, KafkaService.Stats stats) {
    ProduceHandler.Stats produce = stats.produce();
    latency.writeMetrics(writer);
    writer.addCounter(
        "produced_records", "Acknowledged records.", produce.acknowledgedRecordCount());
    writer.addCounter(
        "produced_bytes", "Bytes of acknowledged batches.", produce.acknowledgedBytes());
    String batchHelp = "Produced batches, by result.";
    writer.addCounter(
        "produced_batches", batchHelp, produce.acknowledgedBatchCount(), "result", "acknowledged");
    writer.addCounter(
        "produced_batches", batchHelp, produce.failedBatchCount(), "result", "failed");
    writer.addGauge(
        "pending_produce_requests",
        "Produce requests without a result.",
        produce.pendingRequestCount());
    writer.addCounter(
        "fetched_bytes", "Record bytes sent to consumers.", stats.fetch().sentBytes());
    writer.addGauge("fetch_sessions", "Incremental fetch sessions.", stats.fetch().sessionCount());
    writer.addCounter(
        "client_requests", "Kafka requests of all types.", stats.listener().requestCount());
    writer.addGauge(
        "client_connections", "Open Kafka connections.", stats.listener().connectionCount());
    writer.addCounter(
        "rejected_client_connections",
        "Kafka connections that were rejected.",
        stats.listener().rejectedConnectionCount());
    writer.addCounter(
        "refused_topic_auto_creations",
        "Requests to create a missing topic on first use while kafka.auto_create_topics is off.",
        stats.refusedAutoCreationCount());
    String bufferHelp = "Memory held by Kafka requests and responses.";
    writer.addGauge(
        "client_buffer_bytes",
        bufferHelp,
        stats.listener().requestBufferBytes(),
        "direction",
        "request");
    writer.addGauge(
        "client_buffer_bytes",
        bufferHelp,
        stats.listener().responseBufferBytes(),
        "direction",
        "response");
  }

  private static void writeGroups(MetricWriter writer, GroupService.Stats stats) {
    writer.addGauge(
        "coordinated_shards",
        "Consumer group shards coordinated here.",
        stats.coordinatedShardCount());
    writer.addCounter(
        "evicted_members",
        "Group members evicted with an unreachable region.",
        stats.evictedMemberCount());
  }

  private static void writePartitions(MetricWriter writer, PartitionStats stats) {
    writer.addGauge("replicas", "Local replicas of topic partitions.", stats.replicaCount());
    writer.addGauge(
        "producers",
        "Idempotent producers remembered, summed over replicas.",
        stats.producerCount());
    String readHelp = "Reads that another broker had to serve, by cause.";
    writer.addCounter("forwarded_reads", readHelp, stats.gapReadCount(), "cause", "gap");
    writer.addCounter(
        "forwarded_reads", readHelp, stats.forwardedReadCount(), "cause", "no_replica");
    writer.addCounter(
        "compaction_passes", "Completed compaction passes.", stats.compactionPassCount());
  }

  private static void writeBackfill(MetricWriter writer, BackfillStats stats, long servedBytes) {
    writer.addGauge("backfill_replicas", "Local replicas that have a gap.", stats.partitionCount());
    writer.addGauge(
        "backfill_stalled_ranges",
        "Missing ranges that no reachable replica can supply.",
        stats.stalledRangeCount());
    writer.addGauge(
        "backfill_remaining_bytes", "Estimated size of all gaps.", stats.remainingBytes());
    writer.addGauge(
        "backfill_remaining_seconds",
        "Estimated time to fill all gaps; NaN while nothing is copied.",
        stats.remainingSeconds() < 0 ? Double.NaN : stats.remainingSeconds());
    writer.addCounter("backfill_copied_bytes", "Bytes stored by backfill.", stats.copiedBytes());
    writer.addCounter("backfill_served_bytes", "Bytes read for other brokers.", servedBytes);
    writer.addCounter(
        "scrub_passes", "Completed checksum passes over all records.", stats.scrubPassCount());
  }

  /** Reports buckets instead of percentiles, because percentiles of brokers cannot be merged. */
  private void addTraffic(Map<String, Long> counters) {
    KafkaService.Stats stats = kafka.getStats();
    Map<String, Long> totals = new HashMap<>();
    totals.put("producedRecords", stats.produce().acknowledgedRecordCount());
    totals.put("producedBytes", stats.produce().acknowledgedBytes());
    totals.put("failedBatches", stats.produce().failedBatchCount());
    totals.put("fetchedBytes", stats.fetch().sentBytes());
    CompressionStats compression = runtime.getCompressionStats();
    totals.put(
        "crossRegionSentBytes",
        runtime.getTransport().getStats().crossRegionSentBytes()
            - compression.inputBytes()
            + compression.outputBytes());
    long[] bucketCounts = latency.getCommitLatency().copyCounts();
    for (int index = 0; index < bucketCounts.length; index++) {
      totals.put(formatBucketName(index), bucketCounts[index]);
    }
    TrafficWindow.Increase increase = traffic.addSample(runtime.getLoop().nanoTime(), totals);
    RATE_NAMES.forEach(
        name -> counters.put(name + "PerSecond", increase.computeRatePerSecond(name)));
    increase
        .amounts()
        .forEach((name, amount) -> {
          if (amount > 0 && name.startsWith(LATENCY_COUNTER_PREFIX)) {
            counters.put(name, amount);
          }
        });
  }

  /** The bucket without an upper bound is named by its lower bound twice. */
  private String formatBucketName(int index) {
    LatencyHistogram histogram = latency.getCommitLatency();
    return LATENCY_COUNTER_PREFIX
        + (index == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(histogram.getBoundNanos(index - 1)))
        + "-"
        + TimeUnit.NANOSECONDS.toMillis(histogram.getBoundNanos(index));
  }

  private void addBackfillProgress(Map<String, Long> counters) {
    BackfillStats stats = node.getPartitionNode().getStats().backfill();
    if (stats.partitionCount() == 0) {
      backfillBaseBytes = stats.copiedBytes();
    }
    counters.put("backfillCompletedBytes", stats.copiedBytes() - backfillBaseBytes);
    counters.put("backfillStalledRangeCount", (long) stats.stalledRangeCount());
  }

  /** No coordinator knows an orphan, so the partitions' leaders add their open transactions. */
  private Map<String, Long> measureTransactionAges(PartitionStats partitions) {
    Map<String, Long> agesByTopic = new TreeMap<>(groups.measureTransactionAges());
    MetadataImage image = node.getAgent().getMetadata().getImage();
    partitions
        .transactionAgesMillis()
        .forEach((groupId, ageMillis) -> {
          Partition partition = image.findPartition(groupId);
          if (partition != null) {
            agesByTopic.merge(image.getTopic(partition.topicId()).name(), ageMillis, Math::max);
          }
        });
    return agesByTopic;
  }
}

package io.stretchlog.kafka.routing;

import io.stretchlog.health.HealthView;
import io.stretchlog.health.proto.BrokerReport;
import io.stretchlog.metadata.LeaseVersion;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.MetadataSource;
import io.stretchlog.metadata.Topic;
import io.stretchlog.transport.FeatureLevel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.apache.kafka.common.Node;

/**
 * Compares the brokers' topics and client settings through their heartbeats, because a broker that
 * reaches no controller serves its stored metadata, however old. See
 * journal/bugs/stale-broker-denies-topic.md.
 */
final class MetadataFreshness {
  private final MetadataSource metadata;
  private final HealthView health;
  private final int nodeId;
  private final BrokerReport.Builder report;
  private final int pinnedClientPort;
  private boolean isDigestOutdated = true;
  private boolean hasServedClients;

  MetadataFreshness(Node self, int pinnedClientPort, MetadataSource metadata, HealthView health) {
    this.metadata = metadata;
    this.health = health;
    this.pinnedClientPort = pinnedClientPort;
    nodeId = self.id();
    report = BrokerReport.newBuilder().setClientHost(self.host()).setClientPort(self.port());
    metadata.addListener((_, _, delta) ->
        isDigestOutdated |=
            !delta.topics().isEmpty()
                || !delta.removedTopicIds().isEmpty()
                || !delta.settings().isEmpty()
                || !delta.removedSettings().isEmpty());
    health.setBrokerReporter(this::createReport);
  }

  private BrokerReport createReport() {
    MetadataImage image = metadata.getImage();
    // Brokers of earlier releases would name another port. A later change would make librdkafka
    // drop its requests in flight, and leave Java's connections at the old port.
    if (!hasServedClients) {
      boolean isSupported = image.getFeatureLevel() >= FeatureLevel.LEVEL_3;
      report.setPinnedClientPort(isSupported ? pinnedClientPort : ClientAddresses.NO_PORT);
      hasServedClients = health.getStatus(nodeId).isServingClients();
    }
    if (isDigestOutdated || report.getHistoryId() != image.getHistoryId()) {
      isDigestOutdated = false;
      report
          .setHistoryId(image.getHistoryId())
          .setTopicsVersion(image.getVersion())
          .setDeletedGroupCount(image.getNextGroupId() - image.getPartitions().size())
          .setTopicsDigest(
              image.getTopics().stream().mapToLong(MetadataFreshness::hashTopic).sum()
                  + LeaseVersion.CLIENT_SETTING_PREFIXES.stream()
                      .mapToLong(prefix -> hashSettings(image.getSettings(prefix)))
                      .sum());
    }
    return report.setLacksController(!metadata.reachesController()).build();
  }

  private static long hashTopic(Topic topic) {
    return new SplittableRandom(
            topic.id().getLeastSignificantBits()
                + topic.getPartitionCount()
                + hashSettings(topic.config().overrides()))
        .nextLong();
  }

  private static long hashSettings(Map<String, String> settings) {
    return settings.entrySet().stream()
        .mapToLong(entry ->
            ((long) entry.getKey().hashCode() << Integer.SIZE) + entry.getValue().hashCode())
        .map(seed -> new SplittableRandom(seed).nextLong())
        .sum();
  }

  /** Returns whether some peer has seen a change of the digest that this broker has missed. */
  boolean isStale() {
    BrokerReport own = health.findBrokerReport(nodeId);
    return own != null && isBehindAny(own, health.listBrokerReports());
  }

  /** Returns those of {@code nodeIds} that are behind none of the others, in the same order. */
  List<Integer> selectFreshest(List<Integer> nodeIds) {
    List<BrokerReport> reports =
        nodeIds.stream().map(health::findBrokerReport).filter(Objects::nonNull).toList();
    return nodeIds.stream()
        .filter(id -> {
          BrokerReport candidate = health.findBrokerReport(id);
          return candidate == null || !isBehindAny(candidate, reports);
        })
        .toList();
  }

  /** Returns whether a broker has missed the deletion of a topic, according to another's report. */
  boolean hasMissedDeletion(int brokerId) {
    BrokerReport candidate = health.findBrokerReport(brokerId);
    return candidate != null
        && candidate.getLacksController()
        && health.listBrokerReports().stream()
            .anyMatch(other ->
                isBehind(candidate, other)
                    && other.getDeletedGroupCount() > candidate.getDeletedGroupCount());
  }

  private static boolean isBehindAny(BrokerReport report, Collection<BrokerReport> others) {
    return report.getLacksController()
        && others.stream().anyMatch(other -> isBehind(report, other));
  }

  private static boolean isBehind(BrokerReport report, BrokerReport other) {
    return (other.getHistoryId() == report.getHistoryId() || report.getHistoryId() == 0)
        && other.getTopicsVersion() > report.getTopicsVersion()
        && other.getTopicsDigest() != report.getTopicsDigest();
  }
}

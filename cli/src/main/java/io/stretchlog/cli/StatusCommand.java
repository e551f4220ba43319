package io.stretchlog.cli;

import io.stretchlog.admin.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** {@code stretchlog status}. */
@Command(
    name = "status",
    description = "Show regions, partitions at risk, and what permits wait for.")
final class StatusCommand extends AdminCommand {
  private static final int MAX_LISTED_PARTITIONS = 10;

  @Override
  void execute() throws IOException, InterruptedException {
    ClusterStatus status = cluster.getStatus();
    String releases =
        status.upgrade() == null
            ? UpgradeCommand.UNSUPPORTED_CONTROLLER
            : UpgradeCommand.formatSummary(status.upgrade());
    output.print(status, () -> printStatus(status, releases));
  }

  private void printStatus(ClusterStatus status, String releases) {
    output.printLine(
        "Cluster "
            + status.clusterId()
            + (status.isStale()
                ? ": STALE, controller "
                    + status.controllerId()
                    + " cannot reach a leader and reports its own view"
                : ", led by controller " + status.leaderControllerId()));
    output.printLine(releases);
    output.printLine(
        String.format(
            Locale.ROOT,
            "%d topics, %d partitions: %d leaderless, %d under-replicated, %d misplaced, %d moving",
            status.topicCount(),
            status.partitionCount(),
            status.leaderlessCount(),
            status.underReplicatedCount(),
            status.misplacedCount(),
            status.moveCount()));
    output.printLine("");
    output.printTable(
        "REGION CONTROLLER BROKERS-UP LEADERS CAN-BE-LOST",
        status.regions(),
        region ->
            List.of(
                region.name(),
                status.controllers().stream()
                        .anyMatch(node -> node.region().equals(region.name()) && node.isUp())
                    ? "up"
                    : "down",
                region.upBrokerCount() + "/" + region.brokerCount(),
                region.leaderCount(),
                status.isStale() ? "unknown" : region.canBeLost()));
    printImpairments(status);
    printStoppedReplicas(status);
    if (!status.partitionsAtRisk().isEmpty()) {
      output.printLine("");
      output.printTable(
          "AT-RISK LEADER OUT-OF-SYNC",
          status.partitionsAtRisk().stream().limit(MAX_LISTED_PARTITIONS).toList(),
          risk -> List.of(risk.partition(), risk.leaderId(), risk.outOfSyncBrokerIds()));
      if (status.underReplicatedCount() > MAX_LISTED_PARTITIONS) {
        output.printLine(
            "and " + (status.underReplicatedCount() - MAX_LISTED_PARTITIONS) + " more");
      }
    }
    printBackfill(status);
    BucketTable.printBuckets(output, status);
    if (status.isStale()) {
      output.printLine("");
      output.printLine("Permits are unknown while this view is stale.");
    } else if (!status.permits().isEmpty()) {
      output.printLine("");
      PermitCommand.printPermits(output, status.permits());
    }
  }

  private void printImpairments(ClusterStatus status) {
    var impairments = List.copyOf(status.collectImpairments().entrySet());
    if (!impairments.isEmpty()) {
      output.printLine("");
      output.printTable(
          "IMPAIRED-NODE REGION STATE REASON",
          impairments,
          entry ->
              List.of(
                  entry.getKey().id(),
                  entry.getKey().region(),
                  entry.getValue().state(),
                  entry.getValue().description()));
    }
  }

  private void printStoppedReplicas(ClusterStatus status) {
    for (ClusterStatus.NodeStatus node :
        Stream.concat(status.brokers().stream(), status.controllers().stream()).toList()) {
      Long count = node.counters().get(ClusterStatus.NodeStatus.STOPPED_REPLICA_COUNT);
      if (count != null) {
        output.printLine("");
        output.printLine(
            "Node "
                + node.id()
                + " has stopped "
                + count
                + " replicas whose log conflicts with a peer's; see its log and docs/runbooks.md.");
      }
    }
  }

  private void printBackfill(ClusterStatus status) {
    var brokers =
        status.brokers().stream()
            .filter(broker -> broker.isUp() && broker.gapReplicaCount() > 0)
            .toList();
    if (brokers.isEmpty()) {
      return;
    }
    output.printLine("");
    output.printTable(
        "BACKFILLING-BROKER REPLICAS COPIED-MB REMAINING-MB MB/S SECONDS-LEFT",
        brokers,
        broker -> {
          Map<String, Long> counters = broker.counters();
          long remainingSeconds = counters.getOrDefault("backfillRemainingSeconds", -1L);
          return List.of(
              broker.id(),
              broker.gapReplicaCount(),
              formatMegabytes(counters, "backfillCompletedBytes"),
              formatMegabytes(counters, "backfillRemainingBytes"),
              formatMegabytes(counters, "backfillBytesPerSecond"),
              remainingSeconds < 0 ? "unknown" : remainingSeconds);
        });
    for (ClusterStatus.NodeStatus broker : brokers) {
      long count = broker.counters().getOrDefault("backfillMissingRangeCount", 0L);
      if (count > 0) {
        output.printLine(
            "Broker %d lacks %d ranges of offsets that no replica can supply; its log names them."
                .formatted(broker.id(), count));
      }
    }
  }

  private static String formatMegabytes(Map<String, Long> counters, String name) {
    return String.format(Locale.ROOT, "%.1f", counters.getOrDefault(name, 0L) / 1e6);
  }
}

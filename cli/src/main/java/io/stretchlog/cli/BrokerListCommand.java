package io.stretchlog.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.BrokerUsage;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.ClusterStatus.NodeStatus;
import io.stretchlog.metadata.Node;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog broker list}. */
@Command(name = "list", description = "List the brokers, with their sizes and rates.")
final class BrokerListCommand extends AdminCommand {
  private record Row(@JsonUnwrapped NodeStatus broker, BrokerUsage.@Nullable Entry usage) {}

  @Option(
      names = "--usage",
      description = "Add sizes and rates to the JSON too, which takes a second.")
  private boolean includesUsage;

  @Override
  void execute() throws IOException, InterruptedException {
    ClusterStatus status = cluster.getStatus();
    if (status.isStale()) {
      output.printNotice(
          "warning: the controller cannot reach a leader; this list may be out of date");
    }
    if (output.isJson() && !includesUsage) {
      output.printJson(status.brokers());
      return;
    }
    Map<Integer, BrokerUsage.Entry> usages = status.isStale() ? Map.of() : requestUsages();
    List<Row> rows =
        status.brokers().stream().map(broker -> new Row(broker, usages.get(broker.id()))).toList();
    output.print(
        rows,
        () ->
            output.printTable(
                "ID REGION STATE UP ADDRESS REPLICAS LEADERS OUT-OF-SYNC"
                    + " STORED-BYTES FREE-BYTES WRITTEN-BYTES/S READ-BYTES/S",
                rows,
                BrokerListCommand::listCells));
  }

  private Map<Integer, BrokerUsage.Entry> requestUsages() throws IOException, InterruptedException {
    BrokerUsage usage;
    try {
      usage = cluster.call(AdminClient::getBrokerUsage);
    } catch (AdminException e) {
      output.printNotice("Sizes and rates are unknown: " + e.getMessage());
      return Map.of();
    }
    new TrafficTables(output).printUnavailableBrokers(usage.unavailableBrokerIds());
    if (usage.unknownPartitionCount() > 0) {
      output.printNotice(
          "The sizes omit %d partitions, whose leaders did not answer."
              .formatted(usage.unknownPartitionCount()));
    }
    return usage.brokers().stream()
        .filter(entry -> !usage.unavailableBrokerIds().contains(entry.id()))
        .collect(Collectors.toMap(BrokerUsage.Entry::id, entry -> entry));
  }

  private static List<?> listCells(Row row) {
    NodeStatus broker = row.broker();
    BrokerUsage.Entry usage = row.usage();
    return List.of(
        broker.id(),
        broker.region(),
        broker.isDraining() && broker.state() != Node.State.DECOMMISSIONED
            ? "draining"
            : broker.state(),
        broker.isUp(),
        broker.clientAddress(),
        broker.replicaCount(),
        broker.leaderCount(),
        broker.outOfSyncReplicaCount(),
        usage == null ? "" : usage.storedBytes(),
        Objects.toString(broker.counters().get("diskFreeBytes"), ""),
        usage == null ? "" : usage.writtenBytesPerSecond(),
        usage == null ? "" : usage.readBytesPerSecond());
  }
}

package io.stretchlog.cli;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.admin.TopicUsage;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog topic describe}. */
@Command(
    name = "describe",
    description = "Show a topic's settings, leaders, replicas, sizes and rates.")
final class TopicDescribeCommand extends AdminCommand {
  private record TopicWithUsage(@JsonUnwrapped TopicInfo topic, TopicUsage usage) {}

  @Parameters(paramLabel = "NAME", description = "The topic's name.")
  private String name;

  @Option(
      names = "--usage",
      description = "Add sizes and rates to the JSON too, which takes a second.")
  private boolean includesUsage;

  @Override
  void execute() throws IOException, InterruptedException {
    TopicInfo topic = cluster.call(client -> client.getTopic(name));
    if (output.isJson()) {
      output.printJson(includesUsage ? new TopicWithUsage(topic, requestUsage()) : topic);
      return;
    }
    output.printLine(
        "Topic " + topic.name() + ", id " + topic.id() + ", settings " + topic.configs());
    output.printTable(
        "PARTITION LEADER PREFERRED REPLICAS IN-SYNC",
        topic.partitions(),
        row ->
            List.of(
                row.partition(),
                row.leaderId(),
                row.preferredLeaderId(),
                row.replicaIds(),
                row.inSyncReplicaIds()));
    try {
      printUsage(requestUsage());
    } catch (AdminException e) {
      output.printNotice("Sizes and rates are unknown: " + e.getMessage());
    }
  }

  private TopicUsage requestUsage() throws IOException, InterruptedException {
    return cluster.call(client -> client.getTopicUsage(name));
  }

  private void printUsage(TopicUsage usage) {
    TrafficTables tables = new TrafficTables(output);
    output.printLine("");
    tables.printTable(
        "PARTITION START END SIZE-BYTES",
        usage.partitions(),
        row ->
            List.of(
                name + "-" + row.partition(),
                Objects.toString(row.startOffset(), ""),
                Objects.toString(row.endOffset(), ""),
                Objects.toString(row.sizeBytes(), "")),
        TopicUsage.PartitionUsage::rates);
    tables.printUnavailableBrokers(usage.unavailableBrokerIds());
  }
}

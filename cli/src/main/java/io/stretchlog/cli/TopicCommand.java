package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.TopicInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog topic}. */
@Command(
    name = "topic",
    description = "Create, inspect, change and delete topics.",
    subcommands = {
      TopicCommand.Create.class,
      TopicCommand.ListAll.class,
      TopicDescribeCommand.class,
      TopicCommand.Alter.class,
      TopicCommand.Delete.class
    })
final class TopicCommand {
  private TopicCommand() {}

  @Command(
      name = "create",
      description = "Create a topic with one replica in each region, and wait for its leaders.")
  static final class Create extends AdminCommand {
    private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(60);

    @Parameters(paramLabel = "NAME", description = "The topic's name.")
    private String name;

    @Option(
        names = "--partitions",
        paramLabel = "N",
        description = "Default: the cluster's default.")
    private @Nullable Integer partitionCount;

    @Option(
        names = "--set",
        paramLabel = "KEY=VALUE",
        description = "A topic setting, such as retention.ms=86400000.")
    private Map<String, String> configs = Map.of();

    @Override
    void execute() throws IOException, InterruptedException {
      if (partitionCount != null && partitionCount < 1) {
        throw new CommandException("--partitions is " + partitionCount + "; expected at least 1");
      }
      try (ClusterAdmin admin = cluster.connect()) {
        TopicInfo topic =
            admin.callWrite(client ->
                client.createTopic(name, Objects.requireNonNullElse(partitionCount, -1), configs));
        if (!admin.awaitLeaders(name, LEADER_TIMEOUT)) {
          output.printNotice(
              "warning: some partitions have no leader yet; see 'stretchlog status'");
        }
        output.print(
            topic,
            () ->
                output.printLine(
                    "Created topic " + name + " with " + topic.partitionCount() + " partitions."));
      }
    }
  }

  @Command(name = "list", description = "List the topics.")
  static final class ListAll extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      List<TopicInfo> topics = cluster.call(AdminClient::listTopics);
      output.print(
          topics,
          () ->
              output.printTable(
                  "TOPIC PARTITIONS SETTINGS",
                  topics,
                  topic ->
                      List.of(topic.name(), topic.partitionCount(), topic.configs().entrySet())));
    }
  }

  @Command(name = "alter", description = "Add partitions, or change a topic's settings.")
  static final class Alter extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The topic's name.")
    private String name;

    @Option(names = "--partitions", paramLabel = "N", description = "The new total.")
    private int partitionCount;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Change a setting.")
    private Map<String, String> setConfigs = Map.of();

    @Option(names = "--reset", paramLabel = "KEY", description = "Return a setting to its default.")
    private List<String> resetConfigs = List.of();

    @Override
    void execute() throws IOException, InterruptedException {
      TopicInfo topic;
      try (ClusterAdmin admin = cluster.connect()) {
        topic =
            admin.alterTopic(
                name, new TopicInfo.AlterRequest(partitionCount, setConfigs, resetConfigs));
      }
      output.print(
          topic,
          () ->
              output.printLine(
                  "Topic "
                      + name
                      + " has "
                      + topic.partitionCount()
                      + " partitions and settings "
                      + topic.configs()
                      + "."));
    }
  }

  @Command(name = "delete", description = "Delete a topic and all its messages.")
  static final class Delete extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The topic's name.")
    private String name;

    @Override
    void execute() throws IOException, InterruptedException {
      try (ClusterAdmin admin = cluster.connect()) {
        admin.deleteTopic(name);
      }
      output.printMessage("Deleted topic " + name + ".");
    }
  }
}

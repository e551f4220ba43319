package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.GroupInfo;
import io.stretchlog.admin.GroupList;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stretchlog group}. */
@Command(
    name = "group",
    description = "Show consumer groups and their lag.",
    subcommands = {GroupCommand.ListAll.class, GroupCommand.Describe.class})
final class GroupCommand {
  private GroupCommand() {}

  private static void printSummaries(Output output, List<GroupList.Summary> groups) {
    output.printTable(
        "GROUP STATE MEMBERS LAG-RECORDS LAG-SECONDS TOPICS",
        groups,
        group -> {
          // A group without commits has no partitions while it rebalances.
          String bound = group.unknownPartitionCount() > 0 || group.topics().isEmpty() ? ">=" : "";
          return List.of(
              group.name(),
              group.state(),
              group.memberCount(),
              bound + group.lagRecords(),
              bound + formatSeconds(group.lagMillis()),
              group.topics());
        });
  }

  private static String formatSeconds(@Nullable Long millis) {
    return millis == null ? "" : String.format(Locale.ROOT, "%.1f", millis / 1000.0);
  }

  @Command(name = "list", description = "List the groups, the most lagging one first.")
  static final class ListAll extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      GroupList listing = cluster.call(AdminClient::listGroups);
      output.print(listing, () -> printSummaries(output, listing.groups()));
      if (listing.unavailableShardCount() > 0) {
        throw new CommandException(
            "the list is incomplete: the coordinators of "
                + listing.unavailableShardCount()
                + " offsets shards did not answer");
      }
      if (listing.omittedGroupCount() > 0) {
        throw new CommandException(
            "the list is incomplete: "
                + listing.omittedGroupCount()
                + " groups exceed its size limit; use `group describe` or"
                + " kafka-consumer-groups.sh");
      }
    }
  }

  @Command(name = "describe", description = "Show a group's members and the lag of each partition.")
  static final class Describe extends AdminCommand {
    @Parameters(paramLabel = "NAME", description = "The group's id.")
    private String name;

    @Override
    void execute() throws IOException, InterruptedException {
      GroupInfo group = cluster.call(client -> client.getGroup(name));
      output.print(group, () -> printGroup(group));
    }

    private void printGroup(GroupInfo group) {
      printSummaries(output, List.of(group.summary()));
      output.printLine("");
      if (!group.members().isEmpty()) {
        output.printTable(
            "MEMBER CLIENT ADDRESS PARTITIONS",
            group.members(),
            member ->
                List.of(
                    member.memberId(),
                    member.clientId(),
                    member.address(),
                    member.partitionCount()));
        output.printLine("");
      }
      output.printTable(
          "TOPIC PARTITION COMMITTED END LAG-RECORDS LAG-SECONDS MEMBER",
          group.partitions(),
          lag ->
              List.of(
                  lag.topic(),
                  lag.partition(),
                  Objects.toString(lag.committedOffset(), ""),
                  Objects.toString(lag.endOffset(), ""),
                  Objects.toString(lag.lagRecords(), ""),
                  formatSeconds(lag.lagMillis()),
                  Objects.toString(lag.memberId(), "")));
    }
  }
}

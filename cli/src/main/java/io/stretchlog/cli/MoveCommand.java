package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.MoveInfo;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog move}. */
@Command(
    name = "move",
    description = "Move replicas between the brokers of a region.",
    subcommands = {
      MoveCommand.ListAll.class,
      MoveCommand.Start.class,
      MoveCommand.Cancel.class,
      MoveCommand.Rebalancing.class
    })
final class MoveCommand {
  private MoveCommand() {}

  abstract static class PartitionCommand extends AdminCommand {
    @Parameters(index = "0", paramLabel = "TOPIC", description = "The topic's name.")
    String topic;

    @Parameters(index = "1", paramLabel = "PARTITION", description = "The partition's index.")
    int partition;
  }

  @Command(name = "list", description = "List the moves in progress and what blocks them.")
  static final class ListAll extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      List<MoveInfo> moves = cluster.call(AdminClient::listMoves);
      output.print(
          moves,
          () ->
              output.printTable(
                  "PARTITION REGION FROM TO PHASE BLOCKED-BY",
                  moves,
                  move ->
                      List.of(
                          move.partition(),
                          move.region(),
                          move.sourceNodeId(),
                          move.targetNodeId(),
                          move.phase(),
                          move.blockers().stream().map(Blocker::describe).toList())));
    }
  }

  @Command(
      name = "start",
      description = "Move a partition's replica to another broker of the same region.")
  static final class Start extends PartitionCommand {
    @Option(names = "--to", paramLabel = "ID", required = true, description = "The target broker.")
    private int targetBrokerId;

    @Override
    void execute() throws IOException, InterruptedException {
      cluster.run(
          client -> client.startMove(new MoveInfo.Request(topic, partition, targetBrokerId)));
      output.printMessage(
          "Moving "
              + topic
              + "-"
              + partition
              + " to broker "
              + targetBrokerId
              + "; 'stretchlog move list' shows the progress.");
    }
  }

  @Command(name = "cancel", description = "Cancel a partition's move.")
  static final class Cancel extends PartitionCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      cluster.run(client -> client.cancelMove(topic, partition));
      output.printMessage("Cancelling the move of " + topic + "-" + partition + ".");
    }
  }

  @Command(name = "rebalancing", description = "Turn automatic rebalancing on or off.")
  static final class Rebalancing extends AdminCommand {
    @Parameters(paramLabel = "on|off", description = "The new state.")
    private Switch state;

    @Override
    void execute() throws IOException, InterruptedException {
      cluster.run(client -> client.setRebalancing(state == Switch.ON));
      output.printMessage("Automatic rebalancing is " + state + ".");
    }
  }
}

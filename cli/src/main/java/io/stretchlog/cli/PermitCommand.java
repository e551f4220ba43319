package io.stretchlog.cli;

import io.stretchlog.controller.api.AdminClient;
import io.stretchlog.controller.api.PermitInfo;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog permit}. */
@Command(
    name = "permit",
    description = "List, acquire and withdraw permits to stop a node.",
    subcommands = {
      PermitCommand.ListAll.class,
      PermitCommand.Acquire.class,
      PermitCommand.Withdraw.class
    })
final class PermitCommand {
  private PermitCommand() {}

  static void printPermits(Output output, List<PermitInfo> permits) {
    output.printTable(
        "PERMIT NODE REGION STATE REASON BLOCKED-BY",
        permits,
        permit ->
            List.of(
                permit.permitId(),
                permit.nodeId(),
                permit.region(),
                permit.state(),
                permit.reason(),
                permit.describeBlockers()));
  }

  @Command(name = "list", description = "List the open permits and what blocks them.")
  static final class ListAll extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      List<PermitInfo> permits = cluster.call(AdminClient::listPermits);
      output.print(permits, () -> printPermits(output, permits));
    }
  }

  @Command(
      name = "acquire",
      description = {
        "Wait until a node is drained and may stop; then stop it yourself, at once.",
        "Example: stretchlog permit acquire 3 --config FILE && systemctl restart stretchlog"
      })
  static final class Acquire extends BrokerCommand.NodeCommand {
    @Option(
        names = "--wipes-disk",
        description = "The node will return without its data, or not at all.")
    private boolean wipesDisk;

    @Option(
        names = "--reason",
        paramLabel = "TEXT",
        defaultValue = "stretchlog permit acquire",
        description = "Shown to other operators.")
    private String reason;

    @Override
    void execute() throws IOException, InterruptedException {
      PermitInfo permit =
          new PermitRequests(cluster, output).acquirePermit(nodeId, wipesDisk, reason, timeout);
      output.print(
          permit,
          () ->
              output.printLine(
                  "Stop node "
                      + nodeId
                      + (permit.isExempt() ? " now, with SIGKILL: it is dead or hung" : " now")
                      + ". Permit "
                      + permit.permitId()
                      + " ends when its new process is in sync."));
    }
  }

  @Command(name = "withdraw", description = "Withdraw a permit whose node has not begun to stop.")
  static final class Withdraw extends AdminCommand {
    @Parameters(paramLabel = "PERMIT", description = "The permit's id.")
    private long permitId;

    @Override
    void execute() throws IOException, InterruptedException {
      PermitInfo permit = cluster.call(client -> client.withdrawPermit(permitId));
      output.print(
          permit,
          () -> output.printLine("Permit " + permitId + ", " + PermitRequests.describe(permit)));
    }
  }
}

package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.Permit;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog permit}. */
@Command(
    name = "permit",
    description = "List, acquire, withdraw and revoke permits to stop a node.",
    subcommands = {
      PermitCommand.ListAll.class,
      PermitCommand.Acquire.class,
      CheckRegionCommand.class,
      PermitCommand.Withdraw.class,
      PermitCommand.Revoke.class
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

  @Command(
      name = "revoke",
      description = {
        "Withdraw a confirmed permit whose node was never stopped.",
        "Succeeds once the node has confirmed that it runs and has received no SIGTERM."
      })
  static final class Revoke extends AdminCommand {
    private static final Duration ACKNOWLEDGEMENT_TIMEOUT = Duration.ofSeconds(15);

    @Parameters(paramLabel = "PERMIT", description = "The permit's id.")
    private long permitId;

    @Option(
        names = "--no-pending-stop",
        description =
            "Assert that no scheduler, script or person will stop the node under this permit.")
    private boolean hasNoPendingStop;

    @Override
    void execute() throws IOException, InterruptedException {
      if (!hasNoPendingStop) {
        throw new CommandException(
            "a stop after the revocation would bypass the gate. Make sure that whoever acquired"
                + " permit "
                + permitId
                + " will not stop the node, then add --no-pending-stop");
      }
      try (ClusterAdmin admin = cluster.connect()) {
        PermitInfo permit = admin.call(client -> client.revokePermit(permitId));
        Progress progress = new Progress(output, ACKNOWLEDGEMENT_TIMEOUT);
        while (permit.state() == Permit.State.WITHDRAWING && !progress.isExpired()) {
          progress.reportAndPause(PermitRequests.describe(permit));
          permit = admin.call(client -> client.getPermit(permitId));
        }
        if (permit.state() != Permit.State.WITHDRAWN) {
          throw new CommandException(
              "node "
                  + permit.nodeId()
                  + " has not confirmed that it keeps running; permit "
                  + permitId
                  + " is "
                  + permit.state());
        }
        output.print(
            permit,
            () -> output.printLine("Revoked permit " + permitId + "; the node keeps running."));
      }
    }
  }
}

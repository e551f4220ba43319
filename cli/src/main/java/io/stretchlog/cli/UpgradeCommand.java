package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.supervisor.ReleaseCheck;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

/** {@code stretchlog upgrade}. */
@Command(
    name = "upgrade",
    description = "Show the nodes' releases, and finalize an upgrade.",
    subcommands = {UpgradeCommand.Status.class, UpgradeCommand.Finalize.class})
final class UpgradeCommand {
  static final String NO_UPGRADED_CONTROLLER =
      "every reachable controller runs release " + Release.FIRST.version();

  private UpgradeCommand() {}

  /** Returns the upgrade of {@code status}, or any controller's if release 0.1.0 has sent it. */
  static Optional<UpgradeStatus> findStatus(ClusterOptions cluster, ClusterStatus status)
      throws IOException, InterruptedException {
    if (status.upgrade() != null) {
      return Optional.of(status.upgrade());
    }
    try (ClusterAdmin admin = cluster.connect()) {
      return admin.findUpgradeStatus();
    }
  }

  static String formatSummary(UpgradeStatus status) {
    String releases =
        status.nodeIdsByRelease().entrySet().stream()
            .map(entry ->
                ", release " + entry.getKey() + " on " + entry.getValue().size() + " nodes")
            .collect(Collectors.joining());
    String advice =
        switch (status.state()) {
          case IN_PROGRESS -> ": an upgrade is in progress";
          case READY_TO_FINALIZE -> ": run 'stretchlog upgrade finalize' to end the upgrade";
          case FINALIZING -> ": 'stretchlog upgrade finalize' has not completed";
          case FINALIZED -> "";
        };
    return "Feature level " + status.featureLevel() + releases + advice;
  }

  /** Refuses a release before {@code minRelease}, which {@code reason} requires. */
  static void checkRelease(Path libDirectory, String minRelease, String reason) throws IOException {
    Optional<String> error = ReleaseCheck.findError(libDirectory, minRelease, reason);
    if (error.isPresent()) {
      throw new CommandException(error.get());
    }
  }

  @Command(name = "status", description = "Show each node's release, and what blocks finalizing.")
  static final class Status extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      ClusterStatus clusterStatus = cluster.getStatus();
      if (clusterStatus.isStale()) {
        output.printNotice(
            "warning: the controller cannot reach a leader; this status may be out of date");
      }
      UpgradeStatus status =
          findStatus(cluster, clusterStatus)
              .orElseThrow(() -> new CommandException(NO_UPGRADED_CONTROLLER));
      output.print(
          status,
          () -> {
            output.printLine(formatSummary(status));
            output.printTable(
                "RELEASE NODES",
                status.nodeIdsByRelease().entrySet(),
                entry -> List.of(entry.getKey(), entry.getValue()));
            status.blockers().forEach(blocker -> output.printLine("Blocked: " + blocker));
          });
    }
  }

  @Command(
      name = "finalize",
      description = {
        "Enable the features of the release that all nodes run.",
        "Afterwards no node can return to the previous release."
      })
  static final class Finalize extends AdminCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      try {
        UpgradeStatus status = cluster.call(AdminClient::finalizeUpgrade);
        output.print(status, () -> output.printLine(formatSummary(status)));
      } catch (AdminException e) {
        if (e.getHttpStatus() == 404) {
          throw new CommandException(
              "cannot finalize the upgrade: the leading controller runs release "
                  + Release.FIRST.version());
        }
        throw e;
      }
    }
  }
}

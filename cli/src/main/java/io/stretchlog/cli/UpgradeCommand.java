package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.supervisor.ReleaseCheck;
import io.stretchlog.transport.FeatureLevel;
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
  static final String UNSUPPORTED_CONTROLLER =
      "the leading controller reports no feature level: upgrade the cluster to release "
          + Release.OLDEST_COMPATIBLE.version()
          + " first";

  private UpgradeCommand() {}

  static UpgradeStatus getUpgrade(ClusterStatus status) {
    if (status.upgrade() == null) {
      throw new CommandException(UNSUPPORTED_CONTROLLER);
    }
    return status.upgrade();
  }

  private static boolean hasMixedReleases(UpgradeStatus status) {
    return status.nodeIdsByRelease().size() > 1;
  }

  static String formatSummary(UpgradeStatus status) {
    String releases =
        status.nodeIdsByRelease().entrySet().stream()
            .map(entry ->
                ", release " + entry.getKey() + " on " + entry.getValue().size() + " nodes")
            .collect(Collectors.joining());
    // A leader of the previous release reports the upgrade to its own highest level.
    UpgradeStatus.State state =
        status.state() == UpgradeStatus.State.FINALIZED && hasMixedReleases(status)
            ? UpgradeStatus.State.IN_PROGRESS
            : status.state();
    String advice =
        switch (state) {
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
      UpgradeStatus status = getUpgrade(clusterStatus);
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
      UpgradeStatus status = cluster.call(AdminClient::finalizeUpgrade);
      if (status.featureLevel() < FeatureLevel.MAX_SUPPORTED && hasMixedReleases(status)) {
        throw new CommandException(
            "the feature level is %d, and level %d needs release %s on every node. The nodes by release: %s"
                .formatted(
                    status.featureLevel(),
                    FeatureLevel.MAX_SUPPORTED,
                    Release.getMinVersion(FeatureLevel.MAX_SUPPORTED),
                    status.nodeIdsByRelease()));
      }
      output.print(status, () -> output.printLine(formatSummary(status)));
    }
  }
}

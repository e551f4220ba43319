package io.stretchlog.cli;

import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.admin.RollingRestartInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.ControllerError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog rolling-restart}. */
@Command(
    name = "rolling-restart",
    description = {
      "Restart every node, a region at a time and several brokers at once.",
      "Pauses while a stop would be unsafe, and resumes unaided."
    })
final class RollingRestartCommand extends AdminCommand {
  @Option(names = "--region", paramLabel = "R", description = "Restart only this region.")
  private @Nullable String region;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Withdraw the remaining restarts after this long. Default: no limit.")
  private @Nullable Duration timeout;

  @Override
  void execute() throws IOException, InterruptedException {
    Progress progress = new Progress(output, timeout);
    try (ClusterAdmin admin = cluster.connect()) {
      admin.checkConnection();
      RollingRestartInfo restart = startRestart(admin, progress);
      long id = restart.rollingRestartId();
      try (AbortAction abort = new AbortAction(output, () -> cancel(id))) {
        String state = describe(restart);
        while (!restart.isFinished()) {
          if (progress.isExpired()) {
            throw new CommandException(
                "timed out after " + progress.formatElapsed() + ": " + state);
          }
          progress.reportAndPause(state);
          try {
            restart = admin.callOnce(client -> client.getRollingRestart(id));
            state = describe(restart);
            for (PermitInfo permit : restart.permits()) {
              HungControllers.killIfHung(cluster, admin, permit);
            }
          } catch (IOException e) {
            state = PermitRequests.getRetriableMessage(e);
          }
        }
        abort.disarm();
      }
      if (restart.restartedCount() < restart.nodeCount()) {
        throw new CommandException(
            describe(restart)
                + "; the other permits were withdrawn"
                + PermitRequests.WITHDRAWN_RESTART_HINT);
      }
      String summary =
          "Restarted " + restart.nodeCount() + " nodes in " + progress.formatElapsed() + ".";
      output.print(restart, () -> output.printLine(summary));
    }
  }

  /** Waits until no node to be restarted has another permit. */
  private RollingRestartInfo startRestart(ClusterAdmin admin, Progress progress)
      throws IOException, InterruptedException {
    while (true) {
      try {
        return admin.callWrite(client -> client.startRollingRestart(region));
      } catch (AdminException e) {
        if (!e.getError().equals(ControllerError.BLOCKED.name())) {
          throw e;
        }
        if (progress.isExpired()) {
          throw new CommandException(
              "timed out after " + progress.formatElapsed() + ": " + e.getMessage());
        }
        progress.reportAndPause(String.valueOf(e.getMessage()));
      }
    }
  }

  private String cancel(long id) throws IOException, InterruptedException {
    cluster.run(client -> client.cancelRollingRestart(id));
    return "Withdrew the restarts that had not begun.";
  }

  private static String describe(RollingRestartInfo restart) {
    String count = restart.restartedCount() + "/" + restart.nodeCount() + " nodes restarted";
    List<PermitInfo> open =
        restart.permits().stream().filter(permit -> !permit.state().isFinal()).toList();
    List<PermitInfo> active = open.stream().filter(permit -> permit.state().isActive()).toList();
    if (active.size() > 1) {
      return count
          + "; region "
          + active.getFirst().region()
          + " is restarting "
          + active.stream().map(PermitInfo::nodeId).toList()
          + active.stream()
              .filter(permit -> !permit.blockers().isEmpty())
              .findFirst()
              .map(permit -> "; " + PermitRequests.describe(permit))
              .orElse("");
    }
    return count
        + Stream.concat(active.stream(), open.stream())
            .findFirst()
            .map(permit -> "; " + PermitRequests.describe(permit))
            .orElse("");
  }
}

package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.AdminException;
import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.supervisor.process.Processes;
import java.io.IOException;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog stop-cluster}. */
@Command(
    name = "stop-cluster",
    description = {
      "Stop every broker, controller and supervisor of all regions, without permits, and wait for"
          + " their end.",
      "The data stays. Kubernetes would restart the nodes: see docs/kubernetes.md."
    })
final class StopClusterCommand extends AdminCommand {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Option(names = "--accept-outage", description = "Confirm that no region will serve clients.")
  private boolean acceptsOutage;

  @Override
  void execute() throws IOException, InterruptedException {
    if (!acceptsOutage) {
      throw new CommandException(
          "this stops reads and writes in all regions. To do that, add --accept-outage");
    }
    List<ProcessHandle> localProcesses = cluster.listLocalProcesses();
    try (ClusterAdmin admin = cluster.connect()) {
      AdminClient controller = admin.callWithoutLeader(client -> client);
      ClusterStopInfo stop = controller.stopCluster();
      awaitExit(controller);
      boolean isConfirmed = stop.isConfirmed() || cluster.isLocalCluster();
      String state = stop.isConfirmed() ? "have stopped." : "are stopping.";
      output.print(stop, () -> output.printLine("Nodes " + stop.stoppingNodeIds() + " " + state));
      if (!stop.unreachableNodeIds().isEmpty()) {
        throw new CommandException(
            "nodes "
                + stop.unreachableNodeIds()
                + " did not answer, or have not ended in time. If they run, send them SIGUSR1");
      }
      if (!isConfirmed) {
        throw new CommandException(
            "releases before 0.3.1 do not confirm their end. Before you copy a data directory,"
                + " check on every machine that its node has exited");
      }
    }
    if (!Processes.awaitExit(localProcesses, EXIT_TIMEOUT)) {
      throw new CommandException(
          "a process of the local cluster has not exited within "
              + EXIT_TIMEOUT.toSeconds()
              + " s");
    }
  }

  /** A controller closes its admin API after its storage. */
  private static void awaitExit(AdminClient controller) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + EXIT_TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try {
        controller.getLeader();
      } catch (IOException e) {
        if (!(e instanceof AdminException) && !(e.getCause() instanceof HttpTimeoutException)) {
          return;
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new CommandException(
        "the answering controller has not exited within " + EXIT_TIMEOUT.toSeconds() + " s");
  }
}

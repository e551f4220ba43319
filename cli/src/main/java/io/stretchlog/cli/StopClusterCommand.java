package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStopInfo;
import io.stretchlog.local.ClusterAdmin;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code stretchlog stop-cluster}. */
@Command(
    name = "stop-cluster",
    description = {
      "Stop every broker, controller and supervisor of all regions, without permits.",
      "The data stays. Kubernetes would restart the nodes: see docs/kubernetes.md."
    })
final class StopClusterCommand extends AdminCommand {
  @Option(names = "--accept-outage", description = "Confirm that no region will serve clients.")
  private boolean acceptsOutage;

  @Override
  void execute() throws IOException, InterruptedException {
    if (!acceptsOutage) {
      throw new CommandException(
          "this stops reads and writes in all regions. To do that, add --accept-outage");
    }
    try (ClusterAdmin admin = cluster.connect()) {
      ClusterStopInfo stop = admin.callWithoutLeader(AdminClient::stopCluster);
      output.print(
          stop, () -> output.printLine("Nodes " + stop.stoppingNodeIds() + " are stopping."));
      if (!stop.unreachableNodeIds().isEmpty()) {
        throw new CommandException(
            "nodes "
                + stop.unreachableNodeIds()
                + " did not answer. If they run, send them SIGUSR1");
      }
    }
  }
}

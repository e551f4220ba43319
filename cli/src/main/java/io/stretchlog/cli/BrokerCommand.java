package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.PermitInfo;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.metadata.Node;
import io.stretchlog.supervisor.Disruption;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog broker}. */
@Command(
    name = "broker",
    description = "List, restart, add and remove brokers, and replace their disks.",
    subcommands = {
      BrokerListCommand.class,
      BrokerCommand.Restart.class,
      BrokerCommand.Add.class,
      BrokerCommand.Decommission.class,
      BrokerCommand.Recommission.class,
      BrokerCommand.Remove.class,
      BrokerCommand.ReplaceDisk.class,
      BrokerCommand.Reschedule.class
    })
final class BrokerCommand {
  private BrokerCommand() {}

  private static boolean hasBroker(
      ClusterAdmin admin, int brokerId, Predicate<ClusterStatus.NodeStatus> condition)
      throws IOException, InterruptedException {
    return admin.call(AdminClient::getStatus).brokers().stream()
        .anyMatch(broker -> broker.id() == brokerId && condition.test(broker));
  }

  abstract static class NodeCommand extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "The node's id.")
    int nodeId;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Withdraw the request after this long, such as 20s. Default: no limit.")
    @Nullable Duration timeout;

    void runOnSupervisor(Disruption disruption) throws IOException, InterruptedException {
      new SupervisorRequests(cluster, output).runDisruption(disruption, timeout);
    }
  }

  @Command(
      name = "restart",
      description =
          "Restart a broker or controller once that is safe, and wait until it is in sync.")
  static final class Restart extends NodeCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      PermitInfo permit = new PermitRequests(cluster, output).restartNode(nodeId, timeout);
      output.print(
          permit, () -> output.printLine("Node " + nodeId + " has restarted and is in sync."));
    }
  }

  @Command(name = "add", description = "Have a region's supervisor start one more broker.")
  static final class Add extends AdminCommand {
    @Option(
        names = "--region",
        paramLabel = "R",
        required = true,
        description = "The broker's region.")
    private String region;

    @Option(names = "--id", paramLabel = "ID", description = "Default: an unused id.")
    private @Nullable Integer brokerId;

    @Override
    void execute() throws IOException, InterruptedException {
      ClusterStatus.NodeStatus broker =
          new SupervisorRequests(cluster, output).addBroker(region, brokerId);
      output.print(
          broker,
          () ->
              output.printLine(
                  "Broker " + broker.id() + " is up at " + broker.clientAddress() + "."));
    }
  }

  @Command(
      name = "decommission",
      description = "Move all replicas to other brokers of the region. The broker keeps running.")
  static final class Decommission extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "The broker's id.")
    private int brokerId;

    @Option(names = "--no-wait", description = "Return once the moves are requested.")
    private boolean noWait;

    @Override
    void execute() throws IOException, InterruptedException {
      try (ClusterAdmin admin = cluster.connect()) {
        boolean wasActive =
            hasBroker(admin, brokerId, broker -> broker.state() == Node.State.ACTIVE);
        admin.run(client -> client.decommissionBroker(brokerId));
        if (!noWait) {
          try (AbortAction abort = new AbortAction(output, () -> cancelDecommission(wasActive))) {
            awaitDecommission(admin);
            abort.disarm();
          }
        }
        output.printMessage(
            "Broker "
                + brokerId
                + (noWait ? " is being decommissioned." : " holds no replica and can be removed."));
      }
    }

    private String cancelDecommission(boolean wasActive) throws IOException, InterruptedException {
      if (!wasActive) {
        return "This command did not start the decommission, and does not reverse it.";
      }
      cluster.run(client -> client.recommissionBroker(brokerId));
      return "Broker " + brokerId + " is active again.";
    }

    private void awaitDecommission(ClusterAdmin admin) throws IOException, InterruptedException {
      Progress progress = new Progress(output, null);
      while (true) {
        ClusterStatus status = admin.call(AdminClient::getStatus);
        Optional<ClusterStatus.NodeStatus> broker =
            status.brokers().stream().filter(node -> node.id() == brokerId).findFirst();
        if (status.isStale()) {
          progress.reportAndPause("the controllers have no leader");
          continue;
        }
        if (broker.isEmpty() || broker.get().state() == Node.State.DECOMMISSIONED) {
          return;
        }
        if (broker.get().state() == Node.State.ACTIVE) {
          throw new CommandException("the decommission of broker " + brokerId + " was cancelled");
        }
        progress.reportAndPause(
            broker.get().replicaCount()
                + " replicas left to move; 'stretchlog move list' has the details");
      }
    }
  }

  @Command(name = "recommission", description = "Cancel or reverse a decommission.")
  static final class Recommission extends AdminCommand {
    @Parameters(paramLabel = "ID", description = "The broker's id.")
    private int brokerId;

    @Override
    void execute() throws IOException, InterruptedException {
      try (ClusterAdmin admin = cluster.connect()) {
        admin.run(client -> client.recommissionBroker(brokerId));
      }
      output.printMessage("Broker " + brokerId + " is active.");
    }
  }

  @Command(
      name = "remove",
      description = "Decommission a broker, then have its supervisor stop it for good.")
  static final class Remove extends NodeCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      runOnSupervisor(Disruption.ofRemoval(nodeId));
    }
  }

  @Command(
      name = "replace-disk",
      description = "Restart a broker or controller with an empty disk once that is safe.")
  static final class ReplaceDisk extends NodeCommand {
    @Override
    void execute() throws IOException, InterruptedException {
      runOnSupervisor(new Disruption(nodeId, false, true, false));
    }
  }

  @Command(
      name = "reschedule",
      description = "Restart a broker at a new address once that is safe.")
  static final class Reschedule extends NodeCommand {
    @Option(names = "--without-disk", description = "Start it with an empty disk.")
    private boolean wipesDisk;

    @Override
    void execute() throws IOException, InterruptedException {
      runOnSupervisor(new Disruption(nodeId, true, wipesDisk, false));
    }
  }
}

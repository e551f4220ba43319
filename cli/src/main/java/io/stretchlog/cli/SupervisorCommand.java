package io.stretchlog.cli;

import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.admin.UpgradeStatus;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.supervisor.Disruption;
import io.stretchlog.supervisor.Policy;
import io.stretchlog.supervisor.ReleaseCheck;
import io.stretchlog.supervisor.Request;
import io.stretchlog.supervisor.SupervisorClient;
import io.stretchlog.supervisor.SupervisorState;
import io.stretchlog.supervisor.Task;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Release;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stretchlog supervisor}. */
@Command(
    name = "supervisor",
    description = "Control one region's supervisor, on its machine.",
    subcommands = {
      SupervisorCommand.Status.class,
      SupervisorCommand.Upgrade.class,
      SupervisorCommand.Scale.class,
      SupervisorCommand.Churn.class,
      SupervisorCommand.IgnorePermits.class
    })
final class SupervisorCommand {
  private SupervisorCommand() {}

  abstract static class RegionCommand extends AdminCommand {
    @Option(
        names = "--region",
        paramLabel = "R",
        required = true,
        description = "The supervisor's region.")
    String region;

    SupervisorClient openSupervisor() throws IOException {
      return new SupervisorRequests(cluster, output).openSupervisor(region);
    }
  }

  @Command(name = "status", description = "Show the supervisor's policy and its recent tasks.")
  static final class Status extends RegionCommand {
    private static final int MAX_LISTED_TASKS = 40;

    @Override
    void execute() throws IOException {
      SupervisorClient supervisor = new SupervisorClient(cluster.readConfig(), region);
      SupervisorState state = supervisor.readState();
      boolean isRunning = supervisor.isRunning();
      List<Task> tasks = state.getTasks();
      output.print(
          new TreeMap<>(
              Map.of(
                  "isRunning",
                  isRunning,
                  "policy",
                  state.getPolicy(),
                  "heldNodeIds",
                  state.getHeldNodeIds(),
                  "tasks",
                  tasks)),
          () -> {
            Policy.Churn churn = state.getPolicy().churn();
            output.printTable(
                "RUNNING IGNORES-PERMITS CHURN HELD-NODES",
                List.of(state.getPolicy()),
                policy ->
                    List.of(
                        isRunning,
                        policy.ignoresPermits(),
                        churn == null ? "off" : "seed " + churn.seed(),
                        state.getHeldNodeIds()));
            output.printLine("");
            output.printTable(
                "TASK ACTION PHASE DETAIL",
                tasks.subList(Math.max(0, tasks.size() - MAX_LISTED_TASKS), tasks.size()),
                task ->
                    List.of(
                        task.taskId(), task.disruption().describe(), task.phase(), task.detail()));
          });
    }
  }

  @Command(
      name = "rolling-restart",
      aliases = "upgrade",
      description = "Restart the region's nodes under permits, optionally on another release.")
  static final class Upgrade extends RegionCommand {
    @Option(
        names = "--lib",
        paramLabel = "DIR",
        description = "The lib directory of the release that the nodes are to run.")
    private @Nullable Path libDirectory;

    @Option(
        names = "--timeout",
        paramLabel = "DURATION",
        description = "Cancel the remaining restarts after this long. Default: no limit.")
    private @Nullable Duration timeout;

    @Override
    void execute() throws IOException, InterruptedException {
      if (libDirectory != null) {
        checkRelease(libDirectory);
      }
      new SupervisorRequests(cluster, output)
          .runRequest(
              region,
              new Request.RestartAll(
                  libDirectory == null ? null : libDirectory.toRealPath().toString()),
              timeout);
      output.printMessage("Restarted every node of region " + region + ".");
    }

    private void checkRelease(Path directory) throws IOException, InterruptedException {
      UpgradeStatus status;
      try {
        ClusterStatus clusterStatus = cluster.getStatus();
        if (clusterStatus.isStale()) {
          throw new IOException(
              "controller " + clusterStatus.controllerId() + " cannot reach a leader");
        }
        status = UpgradeCommand.getUpgrade(clusterStatus);
      } catch (IOException e) {
        // This command also replaces a release whose controller does not start.
        output.printNotice("Cannot check the feature level: " + e.getMessage());
        UpgradeCommand.checkRelease(
            directory,
            Release.getMinVersion(FeatureLevel.MAX_SUPPORTED),
            "the cluster may have been finalized, and would then need");
        return;
      }
      UpgradeCommand.checkRelease(directory, status.minRelease(), "the cluster needs");
      Optional<String> error =
          ReleaseCheck.findPeerError(directory, status.nodeIdsByRelease().keySet());
      if (error.isPresent()) {
        throw new CommandException(error.get());
      }
    }
  }

  @Command(
      name = "scale",
      description = "Add brokers, or decommission and remove those with the highest ids.")
  static final class Scale extends RegionCommand {
    private static final int MAX_BROKERS = 100;

    @Option(
        names = "--brokers",
        paramLabel = "N",
        required = true,
        description = "The new number of brokers.")
    private int brokerCount;

    @Override
    void execute() throws IOException, InterruptedException {
      if (brokerCount < 1 || brokerCount > MAX_BROKERS) {
        throw new CommandException(
            "--brokers is " + brokerCount + "; expected 1 to " + MAX_BROKERS);
      }
      SupervisorRequests requests = new SupervisorRequests(cluster, output);
      List<BrokerConfig> brokers = requests.openSupervisor(region).readRegion().brokers();
      for (int count = brokers.size(); count < brokerCount; count++) {
        requests.addBroker(region, null);
      }
      for (int count = brokers.size(); count > brokerCount; count--) {
        requests.runRequest(
            region, new Request.Disrupt(Disruption.ofRemoval(brokers.get(count - 1).id())), null);
      }
      output.printMessage("Region " + region + " has " + brokerCount + " brokers.");
    }
  }

  @Command(
      name = "churn",
      description = "Restart, reschedule and wipe the region's nodes at random, for testing.")
  static final class Churn extends RegionCommand {
    @Parameters(paramLabel = "on|off", description = "The new state.")
    private Switch state;

    @Option(
        names = "--seed",
        paramLabel = "N",
        defaultValue = "1",
        description = "The same seed gives the same sequence. Default: ${DEFAULT-VALUE}.")
    private long seed;

    @Option(
        names = "--interval",
        paramLabel = "DURATION",
        defaultValue = "5s",
        description = "The pause between disruptions. Default: ${DEFAULT-VALUE}.")
    private Duration interval;

    @Option(names = "--keep-disks", description = "Never wipe a disk.")
    private boolean keepDisks;

    @Override
    void execute() throws IOException, InterruptedException {
      SupervisorClient supervisor = openSupervisor();
      Policy.Churn churn =
          state == Switch.ON ? new Policy.Churn(seed, interval.toMillis(), !keepDisks) : null;
      supervisor.send(
          new Request.SetPolicy(
              new Policy(supervisor.readState().getPolicy().ignoresPermits(), churn)));
      if (state == Switch.OFF) {
        supervisor.send(new Request.Cancel(SupervisorClient.CHURN_REQUEST));
      }
      output.printMessage("Churn is " + state + " in region " + region + ".");
    }
  }

  @Command(
      name = "ignore-permits",
      description = "Stop nodes without asking, as a careless scheduler would, for testing.")
  static final class IgnorePermits extends RegionCommand {
    @Parameters(paramLabel = "on|off", description = "The new state.")
    private Switch state;

    @Override
    void execute() throws IOException, InterruptedException {
      SupervisorClient supervisor = openSupervisor();
      supervisor.send(
          new Request.SetPolicy(
              new Policy(state == Switch.ON, supervisor.readState().getPolicy().churn())));
      output.printMessage(
          "Region " + region + (state == Switch.ON ? " ignores" : " asks for") + " permits.");
    }
  }
}

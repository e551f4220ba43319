package io.stretchlog.cli;

import io.stretchlog.admin.AdminClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.local.ClusterAdmin;
import io.stretchlog.local.Credentials;
import io.stretchlog.metadata.config.BrokerConfig;
import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.supervisor.Disruption;
import io.stretchlog.supervisor.Request;
import io.stretchlog.supervisor.SupervisorClient;
import io.stretchlog.supervisor.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sends a request to a supervisor on this machine and follows its tasks. */
final class SupervisorRequests {
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofMinutes(2);

  private final ClusterOptions cluster;
  private final Output output;
  private final ClusterConfig config;

  SupervisorRequests(ClusterOptions cluster, Output output) throws IOException {
    this.cluster = cluster;
    this.output = output;
    config = cluster.readConfig();
  }

  SupervisorClient openSupervisor(String region) throws IOException {
    SupervisorClient supervisor = new SupervisorClient(config, region);
    if (!supervisor.isRunning()) {
      throw new CommandException(
          "the supervisor of region "
              + region
              + " is not running on this machine: start it with 'stretchlog "
              + (cluster.isLocalCluster() ? "local start-region " : "run supervisor --region ")
              + region
              + "'");
    }
    return supervisor;
  }

  void runDisruption(Disruption disruption, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    runRequest(findRegion(disruption.nodeId()), new Request.Disrupt(disruption), timeout);
    output.printMessage("Done: " + disruption.describe() + ".");
  }

  /** Returns once all tasks of {@code request} have completed. */
  void runRequest(String region, Request request, @Nullable Duration timeout)
      throws IOException, InterruptedException {
    SupervisorClient supervisor = openSupervisor(region);
    Progress progress = new Progress(output, timeout);
    String requestId = supervisor.send(request);
    try (AbortAction abort = new AbortAction(output, () -> cancel(supervisor, requestId))) {
      List<Task> tasks = supervisor.readTasks(requestId);
      while (!tasks.stream().allMatch(task -> task.phase().isFinal())) {
        if (progress.isExpired()) {
          throw new CommandException(
              "timed out after " + progress.formatElapsed() + ": " + describe(tasks));
        }
        progress.reportAndPause(describe(tasks));
        tasks = supervisor.readTasks(requestId);
      }
      abort.disarm();
      for (Task task : tasks) {
        if (task.phase() == Task.Phase.CANCELLED) {
          throw new CommandException(describe(task));
        }
      }
    }
  }

  /** Starts a broker and waits until it is up. */
  ClusterStatus.NodeStatus addBroker(String region, @Nullable Integer requestedId)
      throws IOException, InterruptedException {
    SupervisorClient supervisor = openSupervisor(region);
    try (ClusterAdmin admin = cluster.connect()) {
      List<Integer> usedIds =
          Stream.concat(
                  admin.call(AdminClient::getStatus).brokers().stream()
                      .map(ClusterStatus.NodeStatus::id),
                  config.getBrokers().stream().map(BrokerConfig::id))
              .toList();
      int brokerId = requestedId == null ? chooseBrokerId(region, usedIds) : requestedId;
      if (usedIds.contains(brokerId) || brokerId < 1) {
        throw new CommandException(
            "--id " + brokerId + " is in use or not positive: choose another");
      }
      Credentials.createCertificateIfMissing(config, brokerId, region, List.of());
      supervisor.send(new Request.AddBroker(brokerId));
      Progress progress = new Progress(output, REGISTRATION_TIMEOUT);
      while (!progress.isExpired()) {
        Optional<ClusterStatus.NodeStatus> broker =
            admin.call(AdminClient::getStatus).brokers().stream()
                .filter(node -> node.id() == brokerId && node.isUp())
                .findFirst();
        if (broker.isPresent()) {
          return broker.get();
        }
        progress.reportAndPause("waiting for broker " + brokerId + " to register");
      }
      throw new CommandException(
          "broker "
              + brokerId
              + " has not registered after "
              + progress.formatElapsed()
              + ": see "
              + supervisor.getLogDirectory());
    }
  }

  /** Each region draws from its own residue class, so that regions can scale at the same time. */
  private int chooseBrokerId(String region, List<Integer> usedIds) {
    List<String> regions = config.getRegionNames();
    return IntStream.iterate(usedIds.stream().reduce(0, Math::max) + 1, id -> id + 1)
        .filter(id ->
            id % regions.size() == regions.indexOf(region)
                && config.getControllers().stream().noneMatch(controller -> controller.id() == id))
        .findFirst()
        .orElseThrow();
  }

  private String findRegion(int nodeId) throws IOException, InterruptedException {
    if (config.getNodes().stream().anyMatch(node -> node.id() == nodeId)) {
      return config.getRegionOf(nodeId);
    }
    return cluster.getStatus().brokers().stream()
        .filter(broker -> broker.id() == nodeId)
        .findFirst()
        .orElseThrow(() ->
            new CommandException(
                "the cluster has no node " + nodeId + ": see 'stretchlog broker list'"))
        .region();
  }

  private static String cancel(SupervisorClient supervisor, String requestId)
      throws IOException, InterruptedException {
    supervisor.send(new Request.Cancel(requestId));
    return "Cancelled the tasks that have not stopped their node yet.";
  }

  private static String describe(List<Task> tasks) {
    List<Task> open = tasks.stream().filter(task -> !task.phase().isFinal()).toList();
    String count =
        tasks.size() == 1 ? "" : (tasks.size() - open.size()) + "/" + tasks.size() + " done; ";
    return count + describe(Collections.max(open, Comparator.comparing(Task::phase)));
  }

  private static String describe(Task task) {
    return task.disruption().describe()
        + ": "
        + task.phase().name().toLowerCase(Locale.ROOT).replace('_', ' ')
        + (task.detail().isEmpty() ? "" : "; " + task.detail());
  }
}

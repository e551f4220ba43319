package io.stretchlog.supervisor;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ConfigException;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.metadata.config.NodeConfig;
import io.stretchlog.metadata.config.PeerTlsConfig;
import io.stretchlog.supervisor.process.StateFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the request files that {@link SupervisorClient} writes, each exactly once. */
final class RequestInbox {
  private static final Logger LOG = LoggerFactory.getLogger(RequestInbox.class);
  private static final String SUFFIX = ".json";

  private final SupervisorFiles files;
  private final StateStore store;

  RequestInbox(SupervisorFiles files, StateStore store) {
    this.files = files;
    this.store = store;
  }

  void applyPendingRequests() throws IOException {
    List<Path> requestFiles;
    try (Stream<Path> entries = Files.list(files.getRequestDirectory())) {
      requestFiles = entries.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
    for (Path file : requestFiles) {
      String requestId = file.getFileName().toString().replace(SUFFIX, "");
      if (!store.getState().requestResults.containsKey(requestId)) {
        applyFile(requestId, file);
      }
      Files.deleteIfExists(file);
    }
  }

  private void applyFile(String requestId, Path file) throws IOException {
    try {
      Optional<Request> request = StateFiles.readJson(file, Request.class);
      if (request.isPresent()) {
        LOG.info("Received {}", request.get());
        store.update(state -> {
          apply(state, requestId, request.get());
          state.addRequestResult(requestId, "");
        });
      }
    } catch (IOException | UncheckedIOException | IllegalArgumentException | ConfigException e) {
      store.update(state -> state.addRequestResult(requestId, String.valueOf(e.getMessage())));
    }
  }

  private void apply(SupervisorState state, String requestId, Request request) {
    switch (request) {
      case Request.Disrupt(Disruption disruption) -> addTask(state, requestId, disruption, null);
      case Request.RestartAll(String libDirectory) -> restartAll(state, requestId, libDirectory);
      case Request.AddBroker(int brokerId) -> addBroker(state, brokerId);
      case Request.Cancel(String cancelledId) ->
          state.getOpenTasks().stream()
              .filter(task -> task.requestId().equals(cancelledId))
              .forEach(task -> state.updateTask(task.taskId(), Task::withCancelRequested));
      case Request.SetHeld(int nodeId, boolean held) -> {
        if (held) {
          state.heldNodeIds.add(getNode(nodeId).id());
        } else {
          state.heldNodeIds.remove(nodeId);
        }
      }
      case Request.SetPolicy(Policy policy) -> {
        if (!Objects.equals(policy.churn(), state.policy.churn())) {
          state.churnStep = 0;
        }
        state.policy = policy;
      }
    }
  }

  private void addTask(
      SupervisorState state,
      String requestId,
      Disruption disruption,
      @Nullable String libDirectory) {
    if (getNode(disruption.nodeId()) instanceof ControllerConfig
        && (disruption.changesAddress() || disruption.removesNode())) {
      throw new IllegalArgumentException(
          "node "
              + disruption.nodeId()
              + " is a controller: its address is fixed by the configuration file, and it cannot be"
              + " removed");
    }
    if (state.getOpenTasks().size() >= 4 * store.getNodes().size()) {
      throw new IllegalArgumentException(
          state.getOpenTasks().size() + " tasks are already open: wait for them, or cancel them");
    }
    if (disruption.wipesDisk()) {
      store.requireWipeable(getNode(disruption.nodeId()));
    }
    state.addTask(requestId, disruption, 0, libDirectory);
  }

  private void restartAll(SupervisorState state, String requestId, @Nullable String libDirectory) {
    if (libDirectory != null && !Files.exists(Path.of(libDirectory, "server.options"))) {
      throw new IllegalArgumentException(
          libDirectory + " is not the lib directory of a Stretchlog release");
    }
    store
        .getNodes()
        .reversed()
        .forEach(node -> addTask(state, requestId, Disruption.ofRestart(node.id()), libDirectory));
  }

  private void addBroker(SupervisorState state, int brokerId) {
    ClusterConfig config = store.getConfig();
    if (state.removedBrokerIds.contains(brokerId)
        || config.getNodes().stream().anyMatch(node -> node.id() == brokerId)) {
      throw new IllegalArgumentException(
          "node id " + brokerId + " is or was in use: choose another");
    }
    Optional<PeerTlsConfig> tls =
        Optional.ofNullable(config.peerTls())
            .map(template -> template.resolve(brokerId, files.region()));
    if (tls.isPresent() && !Files.exists(tls.get().certificateFile())) {
      throw new IllegalArgumentException(
          tls.get().certificateFile() + " does not exist: create the broker's certificate first");
    }
    try {
      state.brokerPorts.put(
          brokerId,
          SupervisorState.Ports.allocate(
              config, config.getRegion(files.region()).controller().getBindHost()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    state.addedBrokerIds.add(brokerId);
    state.recordBrokerDirectories(config.getRegion(files.region()));
    Optional.ofNullable(
            state.upgradesByNodeId.get(config.getRegion(files.region()).controller().id()))
        .ifPresent(upgrade -> state.upgradesByNodeId.put(brokerId, upgrade));
  }

  private NodeConfig getNode(int nodeId) {
    return store
        .findNode(nodeId)
        .orElseThrow(() ->
            new IllegalArgumentException("region " + files.region() + " has no node " + nodeId));
  }
}

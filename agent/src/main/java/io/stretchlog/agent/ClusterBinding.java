package io.stretchlog.agent;

import io.stretchlog.metadata.config.ClusterConfig;
import io.stretchlog.metadata.config.ClusterIdentity;
import io.stretchlog.metadata.config.ControllerConfig;
import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.transport.PeerAddress;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster instance and the configured controllers with which a data directory last started. A
 * backup that starts with other controllers may be a moved cluster or a copy beside its original.
 * Only the operator knows which, so the node refuses to start before {@code stretchlog restore}.
 * See journal/cluster-instance-id.md.
 */
record ClusterBinding(String instanceId, List<Long> controllerHashes) {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterBinding.class);
  private static final String PATH = "cluster-binding";

  /**
   * Binds the locked {@code disk}, whose metadata has the {@code registered} addresses, to {@code
   * config}. Blocks.
   *
   * @throws IOException if the node must not start with {@code config}
   */
  static void bindDirectory(
      Disk disk, List<PeerAddress> registered, ClusterConfig config, int nodeId)
      throws IOException {
    ClusterBinding stored = readBinding(disk);
    ClusterBinding configured =
        new ClusterBinding(config.getIdentity().getInstanceId(), config.hashControllerAddresses());
    int majorityCount = configured.controllerHashes.size() / 2 + 1;
    if (stored != null) {
      stored.checkConfig(disk, registered, config, majorityCount);
    } else if (!registered.isEmpty()) {
      // An earlier release stored no binding, and its configuration may have missed two moves.
      boolean hasMoved = !registered.contains(config.getPeerAddress(nodeId));
      new ClusterBinding(ClusterIdentity.ORIGINAL_INSTANCE_ID, List.of())
          .checkConfig(disk, registered, config, hasMoved ? majorityCount : 1);
    }
    if (!configured.equals(stored)) {
      configured.writeBinding(
          disk, stored == null ? ClusterIdentity.ORIGINAL_INSTANCE_ID : stored.instanceId);
    }
  }

  private void checkConfig(
      Disk disk, List<PeerAddress> registered, ClusterConfig config, int minMatchCount)
      throws IOException {
    ClusterIdentity identity = config.getIdentity();
    if (!identity.listLineage().contains(instanceId)) {
      throw new IOException(
          "Data directory %s belongs to the restored copy '%s', which identity.instance_ids does not list. Use that copy's configuration, or empty the directory"
              .formatted(disk, instanceId));
    }
    Set<Long> knownHashes =
        new HashSet<>(Objects.requireNonNullElse(identity.confirmedControllers(), List.of()));
    if (instanceId.equals(identity.getInstanceId())) {
      knownHashes.addAll(controllerHashes);
      registered.forEach(address -> knownHashes.add(address.computeHash()));
    }
    List<Integer> movedIds =
        config.getControllers().stream()
            .map(ControllerConfig::id)
            .filter(id -> !knownHashes.contains(config.getPeerAddress(id).computeHash()))
            .toList();
    if (config.getControllers().size() - movedIds.size() < minMatchCount) {
      throw new IOException(
          "Data directory %s has run with other addresses for the controllers %s. For a copy of the cluster, run 'stretchlog restore --new-cluster --config FILE'. If the cluster itself has moved, use --same-cluster instead"
              .formatted(disk, movedIds));
    }
  }

  private static @Nullable ClusterBinding readBinding(Disk disk) throws IOException {
    byte[] payload = disk.exists(PATH) ? AtomicFiles.readFirstIntact(disk, PATH) : null;
    if (payload == null) {
      return null;
    }
    List<String> lines = new String(payload, StandardCharsets.UTF_8).lines().toList();
    return new ClusterBinding(lines.getFirst(), lines.stream().skip(1).map(Long::valueOf).toList());
  }

  private void writeBinding(Disk disk, String storedInstanceId) throws IOException {
    StringBuilder text = new StringBuilder(instanceId);
    controllerHashes.forEach(hash -> text.append('\n').append(hash));
    byte[] payload = text.toString().getBytes(StandardCharsets.UTF_8);
    try {
      AtomicFiles.replace(disk, PATH, List.of(payload, payload).iterator());
    } catch (DiskFullException e) {
      // A copy's writes must not reach a directory that could still join the original.
      if (!instanceId.equals(storedInstanceId)) {
        throw e;
      }
      LOG.warn("Cannot store the controllers' addresses in {}: {}", disk, e.getMessage());
    }
  }
}

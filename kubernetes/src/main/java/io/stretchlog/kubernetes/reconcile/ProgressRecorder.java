package io.stretchlog.kubernetes.reconcile;

import io.fabric8.kubernetes.api.model.ConfigMap;
import io.fabric8.kubernetes.api.model.ConfigMapBuilder;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.kubernetes.resource.Role;
import io.stretchlog.metadata.DiskProgress;
import io.stretchlog.metadata.ProgressHistory;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each node's {@link ProgressHistory} in a ConfigMap that the pods mount, so that a node
 * detects a rollback of its volume. Like the claims, the ConfigMap has no owner.
 */
final class ProgressRecorder {
  static final String CONFIG_MAP_NAME = "stretchlog-progress";

  /** Follows a node id in the key of its claim's UID. The id alone is the key of its progress. */
  private static final String CLAIM_KEY_SUFFIX = ".claim";

  private static final long POSITION_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final KubernetesClient client;
  private long nextPositionWriteNanos = System.nanoTime();

  ProgressRecorder(KubernetesClient client) {
    this.client = client;
  }

  /** Stores a new disk, boot or claim at once, and new WAL positions periodically. */
  void recordProgress(List<PersistentVolumeClaim> claims, @Nullable ClusterStatus status) {
    ConfigMap configMap = client.configMaps().withName(CONFIG_MAP_NAME).get();
    Map<String, String> stored = configMap == null ? Map.of() : configMap.getData();
    Map<String, String> data = computeData(stored, claims, collectProgress(status));
    boolean isDue = System.nanoTime() - nextPositionWriteNanos >= 0;
    if (isDue ? data.equals(stored) : omitPositions(data).equals(omitPositions(stored))) {
      return;
    }
    ConfigMap desired =
        new ConfigMapBuilder()
            .withNewMetadata()
            .withName(CONFIG_MAP_NAME)
            .withLabels(Manifests.createLabels("progress"))
            .endMetadata()
            .withData(data)
            .build();
    client.resource(desired).fieldManager("stretchlog-operator").forceConflicts().serverSideApply();
    nextPositionWriteNanos = System.nanoTime() + POSITION_INTERVAL_NANOS;
  }

  static Map<String, String> computeData(
      Map<String, String> stored,
      List<PersistentVolumeClaim> claims,
      Map<Integer, DiskProgress> reportedByNodeId) {
    Map<String, String> data = new TreeMap<>(stored);
    for (PersistentVolumeClaim claim : claims) {
      Role.parseNodeId(claim.getMetadata().getName())
          .ifPresent(nodeId -> recordClaim(data, nodeId, claim.getMetadata().getUid()));
    }
    reportedByNodeId.forEach((nodeId, reported) ->
        data.put(nodeId.toString(), getHistory(data, nodeId).withProgress(reported).formatLines()));
    return data;
  }

  /** A new claim that holds a known disk was made from a snapshot, however recent that is. */
  private static void recordClaim(Map<String, String> data, int nodeId, String claimUid) {
    String previousUid = data.put(nodeId + CLAIM_KEY_SUFFIX, claimUid);
    if (previousUid != null && !previousUid.equals(claimUid)) {
      data.computeIfPresent(
          Integer.toString(nodeId), (_, lines) -> replacePositions(lines, Long.MAX_VALUE));
    }
  }

  private static ProgressHistory getHistory(Map<String, String> data, int nodeId) {
    return ProgressHistory.parseLines(data.getOrDefault(Integer.toString(nodeId), ""));
  }

  private static String replacePositions(String lines, long walPosition) {
    return ProgressHistory.parseLines(lines).withWalPosition(walPosition).formatLines();
  }

  private static Map<Integer, DiskProgress> collectProgress(@Nullable ClusterStatus status) {
    Map<Integer, DiskProgress> progressByNodeId = new TreeMap<>();
    if (status != null) {
      Stream.concat(status.brokers().stream(), status.controllers().stream())
          .forEach(node ->
              DiskProgress.findInCounters(node.counters())
                  .ifPresent(progress -> progressByNodeId.put(node.id(), progress)));
    }
    return progressByNodeId;
  }

  private static Map<String, String> omitPositions(Map<String, String> data) {
    Map<String, String> result = new TreeMap<>(data);
    result.replaceAll(
        (key, value) -> key.endsWith(CLAIM_KEY_SUFFIX) ? value : replacePositions(value, 0));
    return result;
  }
}

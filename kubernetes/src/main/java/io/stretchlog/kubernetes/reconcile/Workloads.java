package io.stretchlog.kubernetes.reconcile;

import io.fabric8.kubernetes.api.model.DeleteOptionsBuilder;
import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.fabric8.kubernetes.client.KubernetesClient;
import io.fabric8.kubernetes.client.dsl.base.PatchContext;
import io.fabric8.kubernetes.client.dsl.base.PatchType;
import io.stretchlog.kubernetes.resource.NodePod;
import io.stretchlog.kubernetes.resource.RestartState;
import io.stretchlog.kubernetes.resource.Role;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads and writes a region's StatefulSets, pods and volume claims. */
public final class Workloads {
  private static final Map<String, String> SELECTOR =
      Map.of("app.kubernetes.io/name", "stretchlog");

  private record Applied(StatefulSet desired, String uid, long generation) {
    Applied(StatefulSet desired, StatefulSet stored) {
      this(desired, stored.getMetadata().getUid(), stored.getMetadata().getGeneration());
    }
  }

  private final KubernetesClient client;

  /** Avoids a write per pass. Anyone else's change of a spec raises its generation. */
  private final Map<Role, Applied> lastApplied = new EnumMap<>(Role.class);

  Workloads(KubernetesClient client) {
    this.client = client;
  }

  /** Returns the URL scheme of the admin API of the controller's pod, if that exists. */
  public static Optional<String> findAdminScheme(KubernetesClient client) {
    return client
        .pods()
        .withLabels(Manifests.createLabels(Role.CONTROLLER.getLabel()))
        .list()
        .getItems()
        .stream()
        .flatMap(pod -> pod.getSpec().getContainers().stream())
        .filter(container -> container.getName().equals(NodePod.CONTAINER_NAME))
        .map(container ->
            container.getReadinessProbe().getHttpGet().getScheme().toLowerCase(Locale.ROOT))
        .findFirst();
  }

  List<NodePod> listPods() {
    return client.pods().withLabels(SELECTOR).list().getItems().stream()
        .flatMap(pod -> NodePod.convertPod(pod).stream())
        .toList();
  }

  List<PersistentVolumeClaim> listClaims() {
    return client.persistentVolumeClaims().withLabels(SELECTOR).list().getItems();
  }

  void expandClaim(PersistentVolumeClaim claim, String storageSize) {
    client
        .persistentVolumeClaims()
        .withName(claim.getMetadata().getName())
        .patch(
            PatchContext.of(PatchType.JSON_MERGE),
            "{\"spec\":{\"resources\":{\"requests\":{\"storage\":\"%s\"}}}}"
                .formatted(storageSize));
  }

  /** Returns by name the claims that were deleted and that only their pods still keep. */
  Map<String, PersistentVolumeClaim> listDeletedClaims() {
    return listClaims().stream()
        .filter(claim -> claim.isMarkedForDeletion())
        .collect(Collectors.toMap(claim -> claim.getMetadata().getName(), claim -> claim));
  }

  Map<Role, StatefulSet> readStatefulSets() {
    Map<Role, StatefulSet> statefulSets = new EnumMap<>(Role.class);
    for (Role role : Role.values()) {
      StatefulSet statefulSet =
          client.apps().statefulSets().withName(role.getStatefulSetName()).get();
      if (statefulSet != null) {
        statefulSets.put(role, statefulSet);
      }
    }
    return statefulSets;
  }

  /**
   * Applies {@code desired}, and returns the revision that new pods get. Returns nothing until the
   * StatefulSet controller has seen the change: a pod deleted earlier would return unchanged.
   */
  Optional<String> applyStatefulSet(Role role, StatefulSet desired, @Nullable StatefulSet current) {
    StatefulSet stored = current;
    if (stored == null || !new Applied(desired, stored).equals(lastApplied.get(role))) {
      stored =
          client
              .resource(desired)
              .fieldManager("stretchlog-operator")
              .forceConflicts()
              .serverSideApply();
      lastApplied.put(role, new Applied(desired, stored));
    }
    boolean isObserved =
        stored.getStatus() != null
            && stored
                .getMetadata()
                .getGeneration()
                .equals(stored.getStatus().getObservedGeneration());
    return isObserved
        ? Optional.ofNullable(stored.getStatus().getUpdateRevision())
        : Optional.empty();
  }

  /** Sets {@link RestartState#READY_ANNOTATION} on exactly this pod. */
  void recordReadiness(NodePod pod) {
    client
        .pods()
        .withName(pod.getName())
        .patch(
            PatchContext.of(PatchType.STRATEGIC_MERGE),
            "{\"metadata\":{\"uid\":\"%s\",\"annotations\":{\"%s\":\"%s\"}}}"
                .formatted(
                    pod.uid(), RestartState.READY_ANNOTATION, pod.restartState().restartCount()));
  }

  void recordHistory(NodePod pod, RevisionHistory history) {
    client
        .apps()
        .statefulSets()
        .withName(pod.role().getStatefulSetName())
        .patch(
            PatchContext.of(PatchType.JSON_MERGE),
            "{\"metadata\":{\"annotations\":{\"%s\":\"%s\"}}}"
                .formatted(
                    RevisionHistory.formatAnnotationKey(pod.nodeId()), history.formatAnnotation()));
  }

  /** Removes the pod's reference to its deleted StatefulSet, so that the next one adopts it. */
  void releasePod(NodePod pod) {
    client
        .pods()
        .withName(pod.getName())
        .patch(
            PatchContext.of(PatchType.STRATEGIC_MERGE),
            "{\"metadata\":{\"uid\":\"%s\",\"ownerReferences\":[{\"$patch\":\"delete\",\"uid\":\"%s\"}]}}"
                .formatted(pod.uid(), pod.ownerUid()));
  }

  /**
   * Deletes exactly this pod, and never its replacement. The typed client has no such precondition.
   *
   * @param killsProcess whether to end the process at once, as before it can resume from a hang
   */
  void deletePod(NodePod pod, boolean killsProcess) {
    client.raw(
        "/api/v1/namespaces/" + client.getNamespace() + "/pods/" + pod.getName(),
        "DELETE",
        new DeleteOptionsBuilder()
            .withGracePeriodSeconds(
                killsProcess ? Long.valueOf(NodePod.KILL_GRACE_PERIOD_SECONDS) : null)
            .withNewPreconditions()
            .withUid(pod.uid())
            .endPreconditions()
            .build());
  }
}

package io.stretchlog.kubernetes.resource;

import io.fabric8.kubernetes.api.model.ContainerStatus;
import io.fabric8.kubernetes.api.model.ObjectMeta;
import io.fabric8.kubernetes.api.model.OwnerReference;
import io.fabric8.kubernetes.api.model.Pod;
import io.fabric8.kubernetes.api.model.PodCondition;
import io.fabric8.kubernetes.api.model.PodStatus;
import io.fabric8.kubernetes.api.model.apps.StatefulSet;
import io.stretchlog.admin.ClusterStatus;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the operator's decisions need to know about the pod of a broker or controller.
 *
 * @param revision the StatefulSet revision that the pod was created from
 * @param isRunning whether the kubelet last reported the node's container as running
 * @param isDisrupted whether Kubernetes has tried to remove the pod, as from a failed machine
 * @param ownerUid the uid of the pod's StatefulSet, or null if the pod is an orphan
 * @param gracePeriodSeconds the time from SIGTERM to SIGKILL, as shortened by a deletion
 * @param skipsPermit whether the pod has {@link Claims#SKIP_PERMIT_ANNOTATION}
 */
public record NodePod(
    Role role,
    int nodeId,
    String uid,
    String revision,
    boolean isScheduled,
    boolean isTerminating,
    boolean isRunning,
    boolean isReady,
    boolean isDisrupted,
    @Nullable String ownerUid,
    RestartState restartState,
    long gracePeriodSeconds,
    boolean skipsPermit) {
  public static final String CONTAINER_NAME = "stretchlog";

  /** Kills a process at once. With 0, its replacement could start before it has ended. */
  public static final long KILL_GRACE_PERIOD_SECONDS = 1;

  /**
   * Returns nothing for a pod that is neither a broker nor a controller. Blocks on {@link
   * AdminPortProbe} for a controller that was last seen running in a {@code Failed} pod.
   */
  public static Optional<NodePod> convertPod(Pod pod) {
    ObjectMeta metadata = pod.getMetadata();
    OptionalInt nodeId = Role.parseNodeId(metadata.getName());
    PodStatus status = Objects.requireNonNullElseGet(pod.getStatus(), PodStatus::new);
    Optional<ContainerStatus> nodeContainer =
        status.getContainerStatuses().stream()
            .filter(container ->
                CONTAINER_NAME.equals(container.getName()) && container.getState() != null)
            .findFirst();
    // The pod garbage collector sets the phase Failed when the Node object is deleted, whatever
    // runs.
    boolean isRunning =
        nodeContainer
            .map(container -> container.getState().getRunning() != null)
            .orElse("Running".equals(status.getPhase()));
    boolean isReady =
        "Failed".equals(status.getPhase())
            ? isRunning && AdminPortProbe.isListening(pod)
            : "True".equals(findCondition(status, "Ready"));
    // Kubernetes resets the condition to False if the pod is not deleted within two minutes.
    String disruption = findCondition(status, "DisruptionTarget");
    boolean isDisrupted = "True".equals(disruption) || (disruption != null && !isReady);
    String ownerUid =
        metadata.getOwnerReferences().stream()
            .filter(owner -> "StatefulSet".equals(owner.getKind()))
            .map(OwnerReference::getUid)
            .findFirst()
            .orElse(null);
    return Stream.of(Role.values())
        .filter(role ->
            nodeId.isPresent() && role.formatPodName(nodeId.getAsInt()).equals(metadata.getName()))
        .findFirst()
        .map(role ->
            new NodePod(
                role,
                nodeId.getAsInt(),
                metadata.getUid(),
                metadata.getLabels().getOrDefault("controller-revision-hash", ""),
                pod.getSpec().getNodeName() != null,
                metadata.getDeletionTimestamp() != null,
                isRunning,
                isReady,
                isDisrupted,
                ownerUid,
                nodeContainer
                    .map(container -> RestartState.convertStatus(metadata, container))
                    .orElse(RestartState.INITIAL),
                getGracePeriodSeconds(pod),
                "true".equals(metadata.getAnnotations().get(Claims.SKIP_PERMIT_ANNOTATION))));
  }

  private static long getGracePeriodSeconds(Pod pod) {
    return Optional.ofNullable(pod.getMetadata().getDeletionGracePeriodSeconds())
        .or(() -> Optional.ofNullable(pod.getSpec().getTerminationGracePeriodSeconds()))
        .orElse(0L);
  }

  private static @Nullable String findCondition(PodStatus status, String type) {
    return status.getConditions().stream()
        .filter(condition -> type.equals(condition.getType()))
        .map(PodCondition::getStatus)
        .findFirst()
        .orElse(null);
  }

  /**
   * Returns whether the pod's StatefulSet would create it again.
   *
   * @param statefulSet the one that now has the name of the pod's role, or null
   */
  public boolean isManagedBy(@Nullable StatefulSet statefulSet) {
    return statefulSet != null
        && !statefulSet.isMarkedForDeletion()
        && (ownerUid == null || ownerUid.equals(statefulSet.getMetadata().getUid()));
  }

  public String getName() {
    return role.formatPodName(nodeId);
  }

  /**
   * Returns whether deleting the pod stops no process. The kubelet's report can be old, so a
   * controller that sees the node as up overrules it.
   *
   * @param status null if the region's controller gave no current status
   */
  public boolean isStopped(@Nullable ClusterStatus status) {
    return !isRunning && !isUp(status);
  }

  /**
   * Returns whether the kubelet is restarting the node on a revision that was ready. The gate
   * exempts a node that is down, so it would not keep a rollout from cancelling that restart.
   *
   * @param status null if the region's controller gave no current status
   */
  public boolean awaitsRestart(@Nullable ClusterStatus status) {
    return restartState.isRestarting() && !isDisrupted && !isUp(status);
  }

  private boolean isUp(@Nullable ClusterStatus status) {
    return status != null && findNode(status).filter(ClusterStatus.NodeStatus::isUp).isPresent();
  }

  /** Returns nothing if the node has never registered. */
  public Optional<ClusterStatus.NodeStatus> findNode(ClusterStatus status) {
    return Stream.concat(status.brokers().stream(), status.controllers().stream())
        .filter(node -> node.id() == nodeId)
        .findFirst();
  }
}

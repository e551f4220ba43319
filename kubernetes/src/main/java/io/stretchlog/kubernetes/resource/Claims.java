package io.stretchlog.kubernetes.resource;

import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.stretchlog.admin.ClusterStatus;
import io.stretchlog.metadata.Node;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The rules that the webhook and the reconciler share for the volume claims of nodes. */
public final class Claims {
  /** With the value {@code true}, exempts a pod or volume claim. For emergencies. */
  public static final String SKIP_PERMIT_ANNOTATION = "stretchlog.io/skip-permit";

  private Claims() {}

  /**
   * Returns whether deleting the claim's scheduled pod would destroy a disk that the gate guards.
   */
  public static boolean awaitsGatedWipe(PersistentVolumeClaim claim) {
    return claim.isMarkedForDeletion()
        && !"true".equals(claim.getMetadata().getAnnotations().get(SKIP_PERMIT_ANNOTATION));
  }

  /**
   * Returns whether the node's disk holds no replica: it is decommissioned and has stopped, or it
   * has never registered. A running broker can also be unlisted because the controllers were
   * formatted again.
   *
   * @param status null if the region's controller gave no current status
   */
  public static boolean isDiskUnused(
      int nodeId, boolean isRunning, @Nullable ClusterStatus status) {
    return status != null
        && Stream.concat(status.brokers().stream(), status.controllers().stream())
            .filter(node -> node.id() == nodeId)
            .map(node -> node.state() == Node.State.DECOMMISSIONED && !node.isUp())
            .findFirst()
            .orElse(!isRunning);
  }
}

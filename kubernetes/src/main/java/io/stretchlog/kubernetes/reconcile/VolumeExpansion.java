package io.stretchlog.kubernetes.reconcile;

import io.fabric8.kubernetes.api.model.PersistentVolumeClaim;
import io.fabric8.kubernetes.api.model.Quantity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the volume claims that are smaller than their role's {@code storageSize}. A StatefulSet's
 * claim template is immutable, so new claims start at the installation's size and grow too.
 */
final class VolumeExpansion {
  private static final String STORAGE = "storage";

  private VolumeExpansion() {}

  /**
   * Returns whether the claim's request must rise. Kubernetes allows that only once it is bound.
   */
  static boolean needsLargerRequest(PersistentVolumeClaim claim, String storageSize) {
    return isBound(claim)
        && isSmaller(claim.getSpec().getResources().getRequests().get(STORAGE), storageSize);
  }

  /** Returns a message for each of {@code claims} whose volume has not reached its request. */
  static List<String> describeWaits(List<PersistentVolumeClaim> claims, String storageSize) {
    return claims.stream()
        .filter(claim ->
            isBound(claim) && isSmaller(claim.getStatus().getCapacity().get(STORAGE), storageSize))
        .map(claim -> "volume claim " + claim.getMetadata().getName() + " is below " + storageSize)
        .toList();
  }

  private static boolean isBound(PersistentVolumeClaim claim) {
    return !claim.isMarkedForDeletion()
        && claim.getStatus() != null
        && "Bound".equals(claim.getStatus().getPhase());
  }

  private static boolean isSmaller(@Nullable Quantity size, String storageSize) {
    return size != null && size.compareTo(new Quantity(storageSize)) < 0;
  }
}

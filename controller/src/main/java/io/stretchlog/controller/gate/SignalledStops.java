package io.stretchlog.controller.gate;

import io.stretchlog.admin.Blocker;
import io.stretchlog.admin.PermitRequest;
import io.stretchlog.agent.StopControl;
import io.stretchlog.controller.state.RequestException;
import io.stretchlog.metadata.ControllerError;
import io.stretchlog.metadata.ControllerResult;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Permit;
import io.stretchlog.transport.NodeInfo;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The rules for a process that has received SIGTERM without a grant. */
final class SignalledStops {
  private SignalledStops() {}

  /** A node that has never registered holds no replica. */
  static boolean needsPermit(MetadataImage image, NodeInfo process) {
    return StopControl.isEveryStopGated(image) && image.findNode(process.nodeId()) != null;
  }

  /** Returns the request of {@code process}. A permit names the registered incarnation. */
  static PermitRequest createRequest(MetadataImage image, NodeInfo process) {
    if (image.getNode(process.nodeId()).incarnation() != process.incarnation()) {
      throw new RequestException(ControllerError.BLOCKED, "this process has not registered yet");
    }
    return new PermitRequest(process.nodeId(), false, false, Permit.SIGTERM_REASON);
  }

  static ControllerResult describeWait(Permit permit, List<Blocker> blockers) {
    return new ControllerResult(
        ControllerError.BLOCKED,
        "permit %d is %s%s"
            .formatted(
                permit.permitId(),
                permit.state(),
                blockers.stream()
                    .map(blocker -> "; " + blocker.describe())
                    .collect(Collectors.joining())));
  }

  /** Returns the confirmed permit under which all nodes of {@code region} stop, or null. */
  static @Nullable Permit findRegionReservation(MetadataImage image, String region) {
    return image.getOpenPermits().stream()
        .filter(permit ->
            permit.state() == Permit.State.STOPPING
                && permit.region().equals(region)
                && reservesRegion(permit))
        .findFirst()
        .orElse(null);
  }

  /** Returns whether the other nodes of the permit's region may stop without permits. */
  static boolean isRegionStop(MetadataImage image, Permit permit) {
    return reservesRegion(permit) || findRegionReservation(image, permit.region()) != null;
  }

  private static boolean reservesRegion(Permit permit) {
    return permit.reason().equals(Permit.formatRegionStopReason(permit.region()));
  }

  /** Returns the reservation of its region as a grant for {@code process}. */
  static Permit derivePermit(MetadataImage image, NodeInfo process) {
    Permit reservation = findRegionReservation(image, process.region());
    if (reservation == null) {
      throw new RequestException(
          ControllerError.BLOCKED, "the reservation of region " + process.region() + " has ended");
    }
    return new Permit(
        reservation.permitId(),
        process.nodeId(),
        process.region(),
        process.incarnation(),
        Permit.State.GRANTED,
        false,
        false,
        0,
        reservation.reason(),
        reservation.requestTimeMillis(),
        false,
        false,
        false);
  }
}

package io.stretchlog.controller.gate;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.MetadataImage;
import io.stretchlog.metadata.Permit;
import io.stretchlog.transport.EventLoop;
import io.stretchlog.transport.FeatureLevel;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Tracks which requests still have a requester. A request is leased until it is confirmed; one of a
 * rolling restart only while it is granted. Leases are not in the log: a new leader restarts them.
 *
 * <p>Below feature level 2, a process obeys SIGTERM without a permit, so a lease ends when the
 * requester has read the grant, and a new leader assumes that every earlier grant has been read.
 */
final class PermitLeases {
  /** {@code incarnation} is the process that the permit named at the last renewal, if any. */
  private record Lease(long startNanos, OptionalLong incarnation) {}

  private final EventLoop loop;
  private final Supplier<MetadataImage> imageSupplier;
  private final Map<Long, Lease> leasesByPermitId = new HashMap<>();

  PermitLeases(EventLoop loop, Supplier<MetadataImage> imageSupplier) {
    this.loop = loop;
    this.imageSupplier = imageSupplier;
  }

  static boolean doGrantsExpire(MetadataImage image) {
    return image.getFeatureLevel() >= FeatureLevel.LEVEL_2;
  }

  /** Returns whether a stop that is still pending under {@code permit} would pass the gate anew. */
  boolean isLateStopGated(Permit permit) {
    return doGrantsExpire(imageSupplier.get()) && !permit.replacesConfirmed();
  }

  /** Records that the requester is being sent {@code permit}. */
  void renewLease(Permit permit) {
    if (needsLease(permit)) {
      leasesByPermitId.put(
          permit.permitId(), new Lease(loop.nanoTime(), OptionalLong.of(permit.incarnation())));
    } else {
      endLease(permit);
    }
  }

  /** Starts the lease of a request that this leader has not seen before. */
  void adoptRequest(Permit permit) {
    if (needsLease(permit)) {
      startLease(permit);
    } else if (permit.rollingRestartId() != 0) {
      endLease(permit);
    }
  }

  /** Starts a lease unless the permit has one. */
  void startLease(Permit permit) {
    leasesByPermitId.computeIfAbsent(
        permit.permitId(), _ -> new Lease(loop.nanoTime(), OptionalLong.empty()));
  }

  /** Returns whether the requester has yet to poll for the process that the permit now names. */
  boolean needsRenewal(Permit permit) {
    Lease lease = leasesByPermitId.get(permit.permitId());
    return lease != null && !lease.incarnation().equals(OptionalLong.of(permit.incarnation()));
  }

  boolean isExpired(Permit permit) {
    Lease lease = leasesByPermitId.get(permit.permitId());
    return lease != null
        && loop.nanoTime() - lease.startNanos() > PermitRequest.LEASE_DURATION.toNanos();
  }

  private void endLease(Permit permit) {
    leasesByPermitId.remove(permit.permitId());
  }

  void retainLeases(Set<Long> openPermitIds) {
    leasesByPermitId.keySet().retainAll(openPermitIds);
  }

  private boolean needsLease(Permit permit) {
    return permit.state() == Permit.State.GRANTED
        ? isLateStopGated(permit)
        : permit.rollingRestartId() == 0 && permit.state().isUngranted();
  }
}

package io.stretchlog.controller.gate;

import io.stretchlog.admin.PermitRequest;
import io.stretchlog.metadata.Permit;
import io.stretchlog.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * Tracks which requests still have a requester. A request is leased until its requester has read
 * the grant; those of a rolling restart never are. Leases are not in the log: a new leader restarts
 * those of ungranted requests, and assumes that every earlier grant has been read.
 */
final class PermitLeases {
  /** {@code incarnation} is the process that the permit named at the last renewal, if any. */
  private record Lease(long startNanos, OptionalLong incarnation) {}

  private final EventLoop loop;
  private final Map<Long, Lease> leasesByPermitId = new HashMap<>();

  PermitLeases(EventLoop loop) {
    this.loop = loop;
  }

  /** Records that the requester is being sent {@code permit}. */
  void renewLease(Permit permit) {
    if (needsLease(permit)) {
      leasesByPermitId.put(
          permit.permitId(), new Lease(loop.nanoTime(), OptionalLong.of(permit.incarnation())));
    } else {
      leasesByPermitId.remove(permit.permitId());
    }
  }

  /** Starts the lease of a request that this leader has not seen before. */
  void adoptRequest(Permit permit) {
    if (needsLease(permit)) {
      startLease(permit);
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

  void retainLeases(Set<Long> openPermitIds) {
    leasesByPermitId.keySet().retainAll(openPermitIds);
  }

  private static boolean needsLease(Permit permit) {
    return permit.rollingRestartId() == 0 && permit.state().isUngranted();
  }
}

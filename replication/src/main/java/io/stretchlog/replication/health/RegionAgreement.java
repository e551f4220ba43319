package io.stretchlog.replication.health;

import io.stretchlog.replication.health.NodeStatus.Reason;
import io.stretchlog.replication.health.NodeStatus.State;
import java.util.Collection;
import java.util.Set;

/**
 * The brokers of a region learn of a fault of its links, and of the recovery, at different times.
 * Meanwhile they all count as equal, so that no client moves to a broker that is no better: see
 * journal/retries-without-idempotence.md.
 */
final class RegionAgreement {
  private static final Set<Reason> LINK_REASONS =
      Set.of(Reason.ISOLATED, Reason.SLOW_LINK, Reason.LATE_RESPONSES, Reason.FLAPPING);

  private final HealthTimeouts timeouts;
  private Condition agreedCondition = Condition.HEALTHY;
  private long agreementNanos;
  private boolean isAwaitingAgreement;

  RegionAgreement(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** Takes the present conditions of the region's brokers. */
  void update(Collection<Condition> conditions, long nowNanos) {
    long faultCount = conditions.stream().filter(RegionAgreement::hasLinkReason).count();
    if (faultCount == 0 || faultCount == conditions.size()) {
      agreedCondition = faultCount == 0 ? Condition.HEALTHY : conditions.iterator().next();
      agreementNanos = nowNanos;
      isAwaitingAgreement = false;
    } else {
      isAwaitingAgreement =
          nowNanos - agreementNanos
              < (agreedCondition.state() == State.HEALTHY
                  ? timeouts.regionFailureSkewNanos()
                  : timeouts.regionRecoverySkewNanos());
    }
  }

  /** Returns the condition to act on, for a broker of the region that has {@code condition}. */
  Condition adjustCondition(Condition condition) {
    return isAwaitingAgreement && hasLinkReason(condition) != hasLinkReason(agreedCondition)
        ? agreedCondition
        : condition;
  }

  private static boolean hasLinkReason(Condition condition) {
    return LINK_REASONS.contains(condition.reason());
  }
}

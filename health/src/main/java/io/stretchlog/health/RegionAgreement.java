package io.stretchlog.health;

import java.util.Map;

/**
 * The brokers of a region learn of a fault of its links, and of the recovery, at different times.
 * Meanwhile none changes its status, so that no client moves to a broker that is no better: see
 * journal/retries-without-idempotence.md.
 */
final class RegionAgreement {
  private final HealthTimeouts timeouts;
  private Map<Integer, Condition> previousConditions = Map.of();
  private boolean wasFaultAgreed;
  private long agreementNanos;

  RegionAgreement(HealthTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** Takes the conditions of the region's brokers, and reverts the changes that must wait. */
  void adjustConditions(Map<Integer, Condition> conditions, long nowNanos) {
    long faultCount = conditions.values().stream().filter(RegionAgreement::hasLinkReason).count();
    long skewNanos =
        wasFaultAgreed ? timeouts.regionRecoverySkewNanos() : timeouts.regionFailureSkewNanos();
    if (faultCount == 0 || faultCount == conditions.size()) {
      wasFaultAgreed = faultCount > 0;
      agreementNanos = nowNanos;
    } else if (nowNanos - agreementNanos < skewNanos) {
      conditions.replaceAll((nodeId, condition) ->
          hasLinkReason(condition) == wasFaultAgreed
              ? condition
              : previousConditions.getOrDefault(nodeId, condition));
    }
    previousConditions = conditions;
  }

  private static boolean hasLinkReason(Condition condition) {
    return condition.reason().concernsLinks();
  }
}

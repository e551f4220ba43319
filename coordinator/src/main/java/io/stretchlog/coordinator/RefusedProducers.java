package io.stretchlog.coordinator;

import java.util.HashMap;
import java.util.Map;

/**
 * The producers whose offsets without a member id were refused since their group's last eviction.
 * KafkaJS rejoins after that error without naming its evicted id, so the producer's later
 * transactions have newly polled records. This is not replicated: a successor refuses once more.
 */
final class RefusedProducers {
  private record ProducerKey(String clientRegion, String transactionalId) {}

  private record Refusal(long transactionNumber, boolean isFollowedByJoin) {}

  private final Map<String, Map<ProducerKey, Refusal>> refusalsByGroupId = new HashMap<>();

  void recordRefusal(
      String groupId, String clientRegion, String transactionalId, long transactionNumber) {
    refusalsByGroupId
        .computeIfAbsent(groupId, _ -> new HashMap<>())
        .put(new ProducerKey(clientRegion, transactionalId), new Refusal(transactionNumber, false));
  }

  /** Records the join of a new member id from {@code clientRegion}. */
  void recordJoin(String groupId, String clientRegion) {
    Map<ProducerKey, Refusal> refusals = refusalsByGroupId.get(groupId);
    if (refusals != null) {
      refusals.replaceAll((key, refusal) ->
          key.clientRegion().equals(clientRegion)
              ? new Refusal(refusal.transactionNumber(), true)
              : refusal);
    }
  }

  /** Returns whether a join has followed the refusal of an earlier transaction of the producer. */
  boolean hasRejoined(
      String groupId, String clientRegion, String transactionalId, long transactionNumber) {
    Refusal refusal =
        refusalsByGroupId
            .getOrDefault(groupId, Map.of())
            .get(new ProducerKey(clientRegion, transactionalId));
    return refusal != null
        && refusal.isFollowedByJoin()
        && transactionNumber > refusal.transactionNumber();
  }

  void removeGroup(String groupId) {
    refusalsByGroupId.remove(groupId);
  }
}

package io.stretchlog.partition;

import io.stretchlog.replication.api.GroupLocator;
import io.stretchlog.replication.api.Groups;
import java.util.Map;
import java.util.function.Consumer;

/** Looks up a producer in the local replica, or in another if that one is absent or cannot tell. */
record ProducerFinder(
    Groups groups,
    GroupLocator locator,
    Map<Long, PartitionReplica> replicas,
    ReplicaClient client) {

  /**
   * @param mustBeCurrent whether the result must reflect every entry committed before this call
   */
  void findProducer(
      long groupId, long producerId, boolean mustBeCurrent, Consumer<ProducerLookup> callback) {
    PartitionReplica replica = replicas.get(groupId);
    if (replica == null || !replica.isTrusted()) {
      client.findProducer(groupId, locator.getReplicaNodeIds(groupId), producerId, callback);
      return;
    }
    Consumer<ProducerLookup> onLocalResult =
        result -> {
          if (result.isUnavailable()) {
            client.findProducer(groupId, replica.getSourceNodeIds(), producerId, callback);
          } else {
            callback.accept(result);
          }
        };
    Consumer<Boolean> findIfUsable =
        isUsable -> {
          if (isUsable) {
            replica.findProducer(producerId, onLocalResult);
          } else {
            onLocalResult.accept(ProducerLookup.UNAVAILABLE);
          }
        };
    if (mustBeCurrent && !replica.isFullFollower()) {
      groups.confirmRead(groupId, findIfUsable::accept);
    } else {
      findIfUsable.accept(replica.isEndCurrent());
    }
  }
}

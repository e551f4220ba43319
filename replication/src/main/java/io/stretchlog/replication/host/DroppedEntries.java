package io.stretchlog.replication.host;

import io.stretchlog.raft.Message;
import io.stretchlog.raft.ReplicaId;
import java.util.LinkedHashMap;
import java.util.Map;

/** The followers of one loop that have dropped entries because its writes were saturated. */
final class DroppedEntries {
  /** {@code successor} follows the last dropped entry, so Raft rejects it while that is missing. */
  private record Drop(ReplicaId leader, Message.Append successor) {}

  private final LinkedHashMap<Replica, Drop> drops = new LinkedHashMap<>();

  void recordDrop(Replica replica, ReplicaId leader, Message.Append append) {
    drops.put(replica, new Drop(leader, append.createEmptySuccessor()));
  }

  boolean isEmpty() {
    return drops.isEmpty();
  }

  /** Makes the leader of the oldest drop resend now, instead of after two timer periods. */
  void requestOldest() {
    Map.Entry<Replica, Drop> oldest = drops.pollFirstEntry();
    Replica replica = oldest.getKey();
    Drop drop = oldest.getValue();
    if (!replica.isClosed()
        && drop.leader().equals(replica.getRaft().getLeader())
        && drop.successor().term() == replica.getRaft().getTerm()) {
      replica.modifyRaft().step(drop.leader(), drop.successor());
    }
  }
}

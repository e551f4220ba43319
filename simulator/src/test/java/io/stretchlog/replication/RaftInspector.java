package io.stretchlog.replication;

import io.stretchlog.raft.RaftNode;
import io.stretchlog.replication.api.LoopTable;
import io.stretchlog.replication.host.Replica;
import io.stretchlog.replication.host.ReplicationHost;
import io.stretchlog.replication.host.ReplicationNode;
import java.lang.reflect.Field;
import java.util.List;
import java.util.stream.IntStream;
import org.agrona.collections.Long2ObjectHashMap;

/** Gives invariant checks the Raft nodes of a process, which production code does not expose. */
public final class RaftInspector {
  private final LoopTable table;
  private final List<Long2ObjectHashMap<Replica>> replicasByLoop;

  public RaftInspector(ReplicationNode node) {
    table = node.getLoops().getTable();
    replicasByLoop =
        IntStream.range(0, table.getLoopCount())
            .mapToObj(index -> readReplicas(node.getGroups(index)))
            .toList();
  }

  @SuppressWarnings("unchecked")
  private static Long2ObjectHashMap<Replica> readReplicas(ReplicationHost host) {
    try {
      Field field = ReplicationHost.class.getDeclaredField("replicas");
      field.setAccessible(true);
      return (Long2ObjectHashMap<Replica>) field.get(host);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read ReplicationHost.replicas", e);
    }
  }

  /** Returns the open replica of {@code groupId}, or null. Only its getters may be called. */
  public RaftNode findRaftNode(long groupId) {
    Replica replica = replicasByLoop.get(table.getLoopIndex(groupId)).get(groupId);
    return replica == null ? null : replica.getRaft();
  }
}

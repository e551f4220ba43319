package io.stretchlog.replication;

import io.stretchlog.raft.RaftNode;
import io.stretchlog.replication.host.Replica;
import io.stretchlog.replication.host.ReplicationHost;
import java.lang.reflect.Field;
import org.agrona.collections.Long2ObjectHashMap;

/** Gives invariant checks the Raft nodes of a host, which production code does not expose. */
public final class RaftInspector {
  private final Long2ObjectHashMap<Replica> replicas;

  @SuppressWarnings("unchecked")
  public RaftInspector(ReplicationHost host) {
    try {
      Field field = ReplicationHost.class.getDeclaredField("replicas");
      field.setAccessible(true);
      replicas = (Long2ObjectHashMap<Replica>) field.get(host);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read ReplicationHost.replicas", e);
    }
  }

  /** Returns the open replica of {@code groupId}, or null. Only its getters may be called. */
  public RaftNode findRaftNode(long groupId) {
    Replica replica = replicas.get(groupId);
    return replica == null ? null : replica.getRaft();
  }
}

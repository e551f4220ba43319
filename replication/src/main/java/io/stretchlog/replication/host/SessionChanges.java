package io.stretchlog.replication.host;

import io.stretchlog.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Reports the start and end of peer sessions to the replicas, lazily. A replica applies the changes
 * before its next Raft call, and a paced sweep reaches the idle ones. So the election of a group
 * with a waiting client does not queue behind thousands of others. See journal/failover-time.md.
 */
public final class SessionChanges {
  private static final long SLICE_INTERVAL_MILLIS = 5;
  private static final int SLICE_SIZE = 64;

  /** Longer than the time between two nodes' detections of the same failure. */
  private static final long WATCH_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Change(int nodeId, long version) {}

  private record Watch(Replica replica, long startNanos) {}

  private final EventLoop loop;
  private final int sliceSize;
  private final Long2ObjectHashMap<Replica> replicas;

  /** The last change of each peer, oldest first. Raft treats a start and an end alike. */
  private final List<Change> changes = new ArrayList<>();

  private final ArrayDeque<Watch> watches = new ArrayDeque<>();
  private long version;

  SessionChanges(EventLoop loop, Long2ObjectHashMap<Replica> replicas, int loopCount) {
    sliceSize = Math.ceilDiv(SLICE_SIZE, loopCount);
    this.loop = loop;
    this.replicas = replicas;
  }

  /** Returns the number of changes so far. */
  long getVersion() {
    return version;
  }

  public void recordChange(int nodeId) {
    if (changes.isEmpty()) {
      loop.scheduleMillis(SLICE_INTERVAL_MILLIS, this::startSweep);
    }
    changes.removeIf(change -> change.nodeId() == nodeId);
    changes.add(new Change(nodeId, ++version));
    removeExpiredWatches();
    watches.forEach(watch -> watch.replica().applySessionChanges());
  }

  /** Reports the changes of the next seconds to {@code replica} at once. */
  void watchReplica(Replica replica) {
    removeExpiredWatches();
    watches.add(new Watch(replica, loop.nanoTime()));
  }

  private void removeExpiredWatches() {
    while (!watches.isEmpty() && loop.nanoTime() - watches.getFirst().startNanos() > WATCH_NANOS) {
      watches.removeFirst();
    }
  }

  /** Reports each peer whose session has changed after {@code appliedVersion}. */
  void reportChanges(Replica replica, long appliedVersion) {
    for (int i = 0; i < changes.size(); i++) {
      if (changes.get(i).version() > appliedVersion) {
        replica.onSessionChanged(changes.get(i).nodeId());
      }
    }
  }

  private void startSweep() {
    long[] groupIds = new long[replicas.size()];
    int count = 0;
    for (long groupId : replicas.keySet()) {
      groupIds[count++] = groupId;
    }
    // The replicas of a group are then visited at about the same time on all nodes.
    Arrays.sort(groupIds);
    sweepSlice(groupIds, 0, version);
  }

  private void sweepSlice(long[] groupIds, int startIndex, long sweepVersion) {
    int endIndex = Math.min(groupIds.length, startIndex + sliceSize);
    for (int i = startIndex; i < endIndex; i++) {
      Replica replica = replicas.get(groupIds[i]);
      if (replica != null) {
        replica.applySessionChanges();
      }
    }
    if (endIndex < groupIds.length) {
      loop.scheduleMillis(
          SLICE_INTERVAL_MILLIS, () -> sweepSlice(groupIds, endIndex, sweepVersion));
      return;
    }
    changes.removeIf(change -> change.version() <= sweepVersion);
    if (!changes.isEmpty()) {
      loop.scheduleMillis(SLICE_INTERVAL_MILLIS, this::startSweep);
    }
  }
}

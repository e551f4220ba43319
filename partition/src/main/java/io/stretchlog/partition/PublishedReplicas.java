package io.stretchlog.partition;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** The open replicas of one {@link PartitionHost}, for other loops. Thread-safe. */
public final class PublishedReplicas {
  private final Map<Long, PublishedReplica> replicasByGroupId = new ConcurrentHashMap<>();
  private final List<AppendListener> subscribers = new CopyOnWriteArrayList<>();

  /**
   * Returns the index for {@link PublishedReplica#subscribe}.
   *
   * @param subscriber runs on the replicas' loop
   */
  public synchronized int addSubscriber(AppendListener subscriber) {
    if (subscribers.size() == Long.SIZE) {
      throw new IllegalStateException("at most " + Long.SIZE + " loops can subscribe");
    }
    subscribers.add(subscriber);
    return subscribers.size() - 1;
  }

  public @Nullable PublishedReplica findReplica(long groupId) {
    return replicasByGroupId.get(groupId);
  }

  void addReplica(long groupId, PublishedReplica replica) {
    replicasByGroupId.put(groupId, replica);
  }

  void removeReplica(long groupId) {
    replicasByGroupId.remove(groupId);
  }

  void notifySubscribers(long groupId, long subscriberMask) {
    for (long mask = subscriberMask; mask != 0; mask &= mask - 1) {
      subscribers.get(Long.numberOfTrailingZeros(mask)).onAppend(groupId);
    }
  }
}

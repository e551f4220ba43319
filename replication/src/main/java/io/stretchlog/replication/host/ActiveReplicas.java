package io.stretchlog.replication.host;

import io.stretchlog.replication.api.Groups;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.collections.LongHashSet;

/**
 * The replicas that periodic work must visit, so that an idle replica costs no CPU time. A replica
 * joins when it changes, and leaves when a visit finds nothing left to do. See journal/scale.md.
 */
public final class ActiveReplicas {
  private final List<Replica> replicas = new ArrayList<>();

  /** Groups that have left since the last {@link #pollChangedGroupIds}. */
  private LongHashSet removedGroupIds = new LongHashSet();

  void add(Replica replica) {
    if (!replica.isActive) {
      replica.isActive = true;
      replicas.add(replica);
    }
  }

  /** Returns the active replicas that are open. */
  public List<Replica> listOpenReplicas() {
    return replicas.stream().filter(replica -> !replica.isClosed()).toList();
  }

  /** Removes the closed replicas, and those for which {@code hasPendingWork} is false. */
  public void removeIdleReplicas(Predicate<Replica> hasPendingWork) {
    replicas.removeIf(replica -> {
      replica.isActive = !replica.isClosed() && hasPendingWork.test(replica);
      if (!replica.isActive) {
        removedGroupIds.add(replica.getGroupId());
      }
      return !replica.isActive;
    });
  }

  /** See {@link Groups#pollChangedGroupIds}. */
  public LongHashSet pollChangedGroupIds() {
    LongHashSet groupIds = removedGroupIds;
    removedGroupIds = new LongHashSet();
    replicas.forEach(replica -> groupIds.add(replica.getGroupId()));
    return groupIds;
  }
}

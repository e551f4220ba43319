package io.stretchlog.replication.host;

import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.WriteAheadLog;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The groups whose local replica has {@linkplain io.stretchlog.raft.RaftHost#onStopped stopped}.
 * Those that have diverged stay stopped across restarts.
 */
public final class StoppedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedReplicas.class);

  /** Of a node value, which is empty once the group's state has been deleted or chosen. */
  private static final String KEY_PREFIX = "diverged:";

  private final WriteAheadLog wal;
  private final SortedSet<Long> groupIds = new TreeSet<>();

  /** {@code isOwned} selects the group ids of this loop. */
  StoppedReplicas(WriteAheadLog wal, Recovery recovery, LongPredicate isOwned) {
    this.wal = wal;
    recovery
        .nodeValues()
        .forEach((key, value) -> {
          if (key.startsWith(KEY_PREFIX) && value.length > 0) {
            groupIds.add(Long.parseLong(key.substring(KEY_PREFIX.length())));
          }
        });
    groupIds.removeIf(groupId -> !isOwned.test(groupId));
    // A crash or an earlier release can delete a group without clearing its value.
    listGroupIds().stream().filter(id -> !recovery.groups().containsKey(id)).forEach(this::remove);
    if (!groupIds.isEmpty()) {
      LOG.error("The replicas of groups {} have diverged, and stay stopped", groupIds);
    }
  }

  void add(long groupId, String reason, boolean hasDiverged) {
    LOG.error(
        "The replica of group {} stops and keeps its data{}: {}",
        groupId,
        hasDiverged ? ", which has diverged from the leader's" : " until this node restarts",
        reason);
    groupIds.add(groupId);
    if (hasDiverged) {
      wal.putNodeValue(KEY_PREFIX + groupId, new byte[] {1});
    }
  }

  public void remove(long groupId) {
    if (groupIds.remove(groupId)) {
      wal.putNodeValue(KEY_PREFIX + groupId, new byte[0]);
    }
  }

  boolean contains(long groupId) {
    return groupIds.contains(groupId);
  }

  public List<Long> listGroupIds() {
    return List.copyOf(groupIds);
  }
}

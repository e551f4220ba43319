package io.stretchlog.storage.wal;

import io.stretchlog.raft.Entry;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.proto.EntryRecord;
import io.stretchlog.storage.proto.GroupRecord;
import io.stretchlog.storage.proto.HardStateRecord;
import io.stretchlog.storage.proto.SnapshotRecord;
import io.stretchlog.storage.proto.WalRecord;
import java.util.ArrayList;
import java.util.List;

/** Rebuilds one group's state from its checkpoint and its later WAL records. */
final class GroupReplay {
  private final long checkpointPosition;
  private final List<Entry> entries = new ArrayList<>();
  private final List<GroupState> supersededStates = new ArrayList<>();
  private HardStateRecord hardState;
  private SnapshotRecord snapshot;
  private long commitHint;
  private boolean hasMissingEntries;

  GroupReplay(GroupRecord checkpoint) {
    checkpointPosition = checkpoint.getWalPosition();
    hardState = checkpoint.getHardState();
    snapshot = checkpoint.getSnapshot();
    checkpoint.getEntriesList().forEach(this::appendEntry);
    raiseCommitHint(checkpoint.getCommitHint());
    for (GroupRecord superseded : checkpoint.getSupersededStatesList()) {
      supersededStates.add(new GroupReplay(superseded).toGroupState());
    }
  }

  /** Returns the position up to which the checkpoint already includes the group's records. */
  long getCheckpointPosition() {
    return checkpointPosition;
  }

  /**
   * Returns whether an entry did not connect to the log. That is normal only for a group whose
   * deletion is checkpointed and follows later in the WAL.
   */
  boolean hasMissingEntries() {
    return hasMissingEntries;
  }

  void apply(WalRecord record) {
    switch (record.getBodyCase()) {
      case ENTRY -> appendEntry(record.getEntry());
      case HARD_STATE -> hardState = record.getHardState();
      case COMMIT_HINT -> raiseCommitHint(record.getCommitHint());
      case SNAPSHOT -> {
        retainAppliedEntries(record.getSnapshot().getUnsyncedAppliedIndex());
        snapshot = record.getSnapshot();
        entries.clear();
        commitHint = 0;
        hasMissingEntries = false;
      }
      default -> throw new IllegalStateException("Unexpected WAL record " + record.getBodyCase());
    }
  }

  private void retainAppliedEntries(long appliedIndex) {
    if (appliedIndex == 0) {
      supersededStates.clear();
    } else {
      entries.removeIf(entry -> entry.index() > appliedIndex);
      raiseCommitHint(appliedIndex);
      supersededStates.add(createState(List.of()));
    }
  }

  private void appendEntry(EntryRecord record) {
    if (record.getIndex() > getLastIndex() + 1) {
      hasMissingEntries = true;
    } else if (record.getIndex() > snapshot.getIndex()) {
      int keptCount = (int) (record.getIndex() - snapshot.getIndex() - 1);
      entries.subList(keptCount, entries.size()).clear();
      entries.add(RecordCodec.decodeEntry(record));
    }
  }

  private void raiseCommitHint(long index) {
    if (!hasMissingEntries) {
      commitHint = Math.max(commitHint, Math.min(index, getLastIndex()));
    }
  }

  private long getLastIndex() {
    return snapshot.getIndex() + entries.size();
  }

  GroupState toGroupState() {
    return createState(List.copyOf(supersededStates));
  }

  private GroupState createState(List<GroupState> earlierStates) {
    return new GroupState(
        hardState.getTerm(),
        RecordCodec.decodeVote(hardState),
        snapshot.getIndex(),
        snapshot.getData().toByteArray(),
        List.copyOf(entries),
        Math.clamp(commitHint, snapshot.getIndex(), getLastIndex()),
        earlierStates);
  }
}

package io.stretchlog.replication.host;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.HardState;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.RecoveredState;
import io.stretchlog.raft.SnapshotMetadata;
import io.stretchlog.raft.StateCodec;
import io.stretchlog.replication.api.StateMachine;
import io.stretchlog.replication.forwarding.OriginTable;
import io.stretchlog.replication.proto.ReplicatedState;
import io.stretchlog.replication.proto.StoredSnapshot;
import io.stretchlog.storage.api.GroupState;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** A group's state machine and origin table, and their conversion to and from snapshots. */
public final class ReplicatedStateHolder {
  private final long groupId;
  private final StateMachine stateMachine;
  private final OriginTable origins = new OriginTable();
  private int lastSerializedBytes;

  ReplicatedStateHolder(long groupId, StateMachine stateMachine) {
    this.groupId = groupId;
    this.stateMachine = stateMachine;
  }

  public StateMachine getStateMachine() {
    return stateMachine;
  }

  public OriginTable getOrigins() {
    return origins;
  }

  byte[] serialize() {
    byte[] state =
        ReplicatedState.newBuilder()
            .addAllOrigins(origins.toProto())
            .setStateMachine(UnsafeByteOperations.unsafeWrap(stateMachine.takeSnapshot()))
            .build()
            .toByteArray();
    lastSerializedBytes = state.length;
    return state;
  }

  /** Returns null if the state exceeds {@code maxBytes}, or did when it was last serialized. */
  byte @Nullable [] serializeUpTo(int maxBytes) {
    byte[] state = lastSerializedBytes <= maxBytes ? serialize() : null;
    return lastSerializedBytes <= maxBytes ? state : null;
  }

  int getLastSerializedBytes() {
    return lastSerializedBytes;
  }

  boolean prepareInstallOnFullDisk(byte[] state) {
    return stateMachine.prepareSnapshotOnFullDisk(
        parse(ReplicatedState.parser(), state).getStateMachine().toByteArray());
  }

  void install(long appliedIndex, long snapshotIndex, byte[] state) {
    stateMachine.installSnapshot(appliedIndex, snapshotIndex, restoreOrigins(state));
  }

  /** Loads the stored snapshot, if there is one, and returns Raft's part of {@code stored}. */
  RecoveredState recover(GroupState stored) {
    for (GroupState superseded : stored.supersededStates()) {
      restoreSnapshot(superseded);
      superseded.entries().forEach(this::replayEntry);
    }
    return new RecoveredState(
        new HardState(stored.term(), stored.vote()),
        restoreSnapshot(stored),
        stored.entries(),
        stored.commitHint());
  }

  private @Nullable SnapshotMetadata restoreSnapshot(GroupState stored) {
    if (stored.snapshot().length == 0) {
      return null;
    }
    StoredSnapshot snapshot = parse(StoredSnapshot.parser(), stored.snapshot());
    SnapshotMetadata metadata =
        StateCodec.decodeSnapshotMetadata(snapshot.getRaftMetadata().toByteArray());
    stateMachine.restoreSnapshot(
        metadata.index(), restoreOrigins(snapshot.getState().toByteArray()));
    return metadata;
  }

  /** Applies an entry that precedes Raft's log, so that no proposer waits for its result. */
  private void replayEntry(Entry entry) {
    if (entry.type() != Entry.Type.COMMAND) {
      return;
    }
    ProposalId id = entry.proposalId();
    if (id == null) {
      stateMachine.apply(entry.index(), entry.payload());
    } else if (origins.check(id) == OriginTable.Verdict.APPLY) {
      origins.recordResult(id, stateMachine.apply(entry.index(), entry.payload()));
    }
  }

  GroupState capture(RaftNode raft) {
    long appliedIndex = raft.getAppliedIndex();
    HardState hardState = raft.getHardState();
    return new GroupState(
        hardState.term(),
        hardState.votedFor(),
        appliedIndex,
        appliedIndex == 0
            ? new byte[0]
            : encodeStoredSnapshot(raft.getSnapshotMetadata(), serialize()),
        raft.getEntriesAfter(appliedIndex),
        appliedIndex);
  }

  static byte[] encodeStoredSnapshot(SnapshotMetadata metadata, byte[] state) {
    return StoredSnapshot.newBuilder()
        .setRaftMetadata(
            UnsafeByteOperations.unsafeWrap(StateCodec.encodeSnapshotMetadata(metadata)))
        .setState(UnsafeByteOperations.unsafeWrap(state))
        .build()
        .toByteArray();
  }

  /** Returns the state machine's part of {@code state}. */
  private byte[] restoreOrigins(byte[] state) {
    ReplicatedState parsed = parse(ReplicatedState.parser(), state);
    lastSerializedBytes = state.length;
    origins.restore(parsed.getOriginsList());
    return parsed.getStateMachine().toByteArray();
  }

  private <M> M parse(Parser<M> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("snapshot of group " + groupId + " is malformed", e);
    }
  }
}

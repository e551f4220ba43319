package io.stretchlog.storage.wal;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.checkpoint.SharedBytes;
import io.stretchlog.storage.proto.EntryRecord;
import io.stretchlog.storage.proto.GroupRecord;
import io.stretchlog.storage.proto.HardStateRecord;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.ReplayRecord;
import io.stretchlog.storage.proto.SnapshotRecord;
import io.stretchlog.storage.proto.VoteRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts Raft state to and from its disk records. Encoding shares byte arrays. */
final class RecordCodec {
  private static final Entry.Type[] ENTRY_TYPES = Entry.Type.values();

  /** Sharing a smaller payload takes about as much memory as copying it. */
  private static final int MIN_SHARED_PAYLOAD_BYTES = 128;

  private RecordCodec() {}

  static EntryRecord encodeEntry(Entry entry) {
    EntryRecord.Builder record =
        EntryRecord.newBuilder()
            .setIndex(entry.index())
            .setTerm(entry.term())
            .setType(entry.type().ordinal())
            .setPayload(UnsafeByteOperations.unsafeWrap(entry.payload()));
    ProposalId id = entry.proposalId();
    if (id != null) {
      record
          .setOrigin(id.origin())
          .setSequence(id.sequence())
          .setOldestPendingSequence(id.oldestPendingSequence());
    }
    return record.build();
  }

  static Entry decodeEntry(EntryRecord record) {
    ProposalId id =
        record.hasOrigin()
            ? new ProposalId(
                record.getOrigin(), record.getSequence(), record.getOldestPendingSequence())
            : null;
    return new Entry(
        record.getIndex(),
        record.getTerm(),
        ENTRY_TYPES[record.getType()],
        id,
        record.getPayload().toByteArray());
  }

  static HardStateRecord encodeHardState(long term, @Nullable ReplicaId vote) {
    HardStateRecord.Builder record = HardStateRecord.newBuilder().setTerm(term);
    if (vote != null) {
      record.setVote(
          VoteRecord.newBuilder()
              .setNodeId(vote.nodeId())
              .setDiskId(vote.diskId())
              .setRegion(vote.region())
              .setGeneration(vote.generation()));
    }
    return record.build();
  }

  static @Nullable ReplicaId decodeVote(HardStateRecord record) {
    if (!record.hasVote()) {
      return null;
    }
    VoteRecord vote = record.getVote();
    return new ReplicaId(
        vote.getNodeId(), vote.getDiskId(), vote.getRegion(), vote.getGeneration());
  }

  static SnapshotRecord.Builder encodeSnapshot(long index, byte[] snapshot) {
    return SnapshotRecord.newBuilder()
        .setIndex(index)
        .setData(UnsafeByteOperations.unsafeWrap(snapshot));
  }

  static Mutation encodeGroup(long groupId, GroupState state, long walPosition) {
    return CheckpointKey.GROUP.put(groupId, encodeState(groupId, state, walPosition));
  }

  /** Returns an encoded {@link GroupRecord} that shares the payloads of the entries. */
  private static ByteString encodeState(long groupId, GroupState state, long walPosition) {
    GroupRecord.Builder record =
        GroupRecord.newBuilder()
            .setWalPosition(walPosition)
            .setHardState(encodeHardState(state.term(), state.vote()))
            .setSnapshot(encodeSnapshot(state.snapshotIndex(), state.snapshot()))
            .setCommitHint(state.commitHint());
    List<ByteString> fields = new ArrayList<>();
    fields.add(record.build().toByteString());
    long expectedIndex = state.snapshotIndex() + 1;
    for (Entry entry : state.entries()) {
      if (entry.index() != expectedIndex) {
        throw new IllegalArgumentException(
            "Group %d: captured entry has index %d, expected %d"
                .formatted(groupId, entry.index(), expectedIndex));
      }
      fields.add(SharedBytes.encodeField(GroupRecord.ENTRIES_FIELD_NUMBER, serializeEntry(entry)));
      expectedIndex++;
    }
    for (GroupState superseded : state.supersededStates()) {
      fields.add(
          SharedBytes.encodeField(
              GroupRecord.SUPERSEDED_STATES_FIELD_NUMBER, encodeState(groupId, superseded, 0)));
    }
    return ByteString.copyFrom(fields);
  }

  private static ByteString serializeEntry(Entry entry) {
    EntryRecord record = encodeEntry(entry);
    if (entry.payload().length < MIN_SHARED_PAYLOAD_BYTES) {
      return record.toByteString();
    }
    ByteString header = record.toBuilder().clearPayload().build().toByteString();
    return header.concat(
        SharedBytes.encodeField(EntryRecord.PAYLOAD_FIELD_NUMBER, record.getPayload()));
  }

  static Mutation encodeReplayStart(long position, long stamp) {
    return CheckpointKey.REPLAY.put(
        "", ReplayRecord.newBuilder().setPosition(position).setStamp(stamp).build().toByteString());
  }
}

package io.stretchlog.coordinator;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.stretchlog.coordinator.proto.Decision;
import io.stretchlog.coordinator.proto.MemberRecord;
import io.stretchlog.coordinator.proto.MemberState;
import io.stretchlog.coordinator.proto.OffsetsCommand;
import io.stretchlog.coordinator.proto.OffsetsRecord;
import io.stretchlog.coordinator.proto.OffsetsSnapshot;
import io.stretchlog.coordinator.transaction.TransactionClient;
import io.stretchlog.coordinator.transaction.TransactionTable;
import io.stretchlog.replication.api.StateMachine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of one offsets shard: the latest value of each coordinator record, the
 * region of each member, and the transactional ids. A snapshot is the full state, so a replica
 * never has a gap. The records are opaque here; only the leader's {@link ShardRuntime} interprets
 * them.
 */
final class OffsetsStateMachine implements StateMachine {
  /** Observes the leaderships of shards, and the transactions that end in them. */
  interface Listener extends Leadership.Listener {
    void onDecision(
        TransactionTable table, String transactionalId, Decision decision, String region);
  }

  /** Result of a command that does not directly follow the state's version. */
  static final long REJECTED = -1;

  private static final int FORMAT_VERSION = 1;

  /** Used only if a shard has transactional ids, which requires feature level 2. */
  private static final int TRANSACTIONS_FORMAT_VERSION = 2;

  private static final ByteString OFFSET_KEY_PREFIX =
      ByteString.copyFrom(new byte[] {0, (byte) CoordinatorRecordType.OFFSET_COMMIT.id()});

  /** Counted for each record beside its bytes. */
  private static final int RECORD_OVERHEAD_BYTES = 32;

  private final long raftGroupId;
  private final Listener listener;
  private final TransactionTable transactions;
  private final StateQuota.Quotas quotas;

  /** In the order of last writes, as in a compacted log, which the library can replay. */
  private final Map<ByteString, OffsetsRecord> records = new LinkedHashMap<>();

  private final Map<MemberKey, MemberRecord> members = new LinkedHashMap<>();

  private final Map<StateQuota, Long> usedBytesByQuota = new HashMap<>();

  /** The number of commands that have changed the state. */
  private long version;

  OffsetsStateMachine(
      long raftGroupId, Listener listener, StateQuota.Quotas quotas, LongSupplier nanoClock) {
    this.quotas = quotas;
    this.raftGroupId = raftGroupId;
    this.listener = listener;
    transactions =
        new TransactionTable(
            byteCount -> addBytes(quotas.transactionalIds(), byteCount),
            (id, decision, region) -> listener.onDecision(getTransactions(), id, decision, region),
            nanoClock);
  }

  TransactionTable getTransactions() {
    return transactions;
  }

  long getVersion() {
    return version;
  }

  Collection<OffsetsRecord> getRecords() {
    return Collections.unmodifiableCollection(records.values());
  }

  Collection<MemberRecord> getMembers() {
    return Collections.unmodifiableCollection(members.values());
  }

  @Nullable OffsetsRecord findRecord(ByteString key) {
    return records.get(key);
  }

  /** Returns this shard's share of {@code quota}, one of {@link #getQuotas}. */
  long getUsedBytes(StateQuota quota) {
    return usedBytesByQuota.getOrDefault(quota, 0L);
  }

  StateQuota.Quotas getQuotas() {
    return quotas;
  }

  /** Returns by how much {@code record} would grow the state. */
  long getGrowthBytes(OffsetsRecord record) {
    return getCountedBytes(record) - getCountedBytes(records.get(record.getKey()));
  }

  /** Removes all state, and returns its bytes to the quotas. */
  void clear() {
    transactions.replaceRecords(List.of());
    usedBytesByQuota.forEach((quota, byteCount) -> quota.addBytes(-byteCount));
    usedBytesByQuota.clear();
    records.clear();
    members.clear();
  }

  /**
   * Returns the state's version after the command, {@link #REJECTED}, or the result of a
   * transaction command.
   */
  @Override
  public long apply(long index, byte[] bytes) {
    OffsetsCommand command;
    try {
      command = OffsetsCommand.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "malformed command at index " + index + " of offsets group " + raftGroupId, e);
    }
    if (command.hasTransaction()) {
      return transactions.applyCommand(command.getTransaction());
    }
    if (command.getRecordsCount() == 0 && command.getMembersCount() == 0) {
      return version;
    }
    if (command.getBaseVersion() != version) {
      return REJECTED;
    }
    putAll(command.getRecordsList(), command.getMembersList());
    return ++version;
  }

  @Override
  public void checkCommand(byte[] command) throws IOException {
    OffsetsCommand.parseFrom(command);
  }

  @Override
  public void checkSnapshot(byte[] snapshot) throws IOException {
    OffsetsSnapshot.parseFrom(snapshot);
  }

  @Override
  public byte[] createRecoveryCommand(long randomBits) {
    return TransactionClient.encodeCommand(transactions.createRecoveryCommand(randomBits));
  }

  @Override
  public byte[] takeSnapshot() {
    return OffsetsSnapshot.newBuilder()
        .setFormatVersion(
            transactions.getRecords().isEmpty() ? FORMAT_VERSION : TRANSACTIONS_FORMAT_VERSION)
        .addAllTransactionalIds(transactions.getRecords())
        .setVersion(version)
        .addAllRecords(records.values())
        .addAllMembers(members.values())
        .build()
        .toByteArray();
  }

  @Override
  public void restoreSnapshot(long index, byte[] bytes) {
    OffsetsSnapshot snapshot;
    try {
      snapshot = OffsetsSnapshot.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(
          "malformed snapshot at index " + index + " of offsets group " + raftGroupId, e);
    }
    if (snapshot.getFormatVersion() != FORMAT_VERSION
        && snapshot.getFormatVersion() != TRANSACTIONS_FORMAT_VERSION) {
      throw new IllegalStateException(
          "snapshot of offsets group %d has format version %d, expected at most %d"
              .formatted(raftGroupId, snapshot.getFormatVersion(), TRANSACTIONS_FORMAT_VERSION));
    }
    clear();
    putAll(snapshot.getRecordsList(), snapshot.getMembersList());
    transactions.replaceRecords(snapshot.getTransactionalIdsList());
    version = snapshot.getVersion();
  }

  @Override
  public void installSnapshot(long appliedIndex, long snapshotIndex, byte[] snapshot) {
    restoreSnapshot(snapshotIndex, snapshot);
  }

  @Override
  public void onLeadershipGained(long term) {
    listener.onLeadershipGained(new Leadership(raftGroupId, term, this));
  }

  @Override
  public void onLeadershipLost() {
    listener.onLeadershipLost(raftGroupId);
  }

  private void putAll(List<OffsetsRecord> newRecords, List<MemberRecord> newMembers) {
    for (OffsetsRecord record : newRecords) {
      OffsetsRecord previous = records.remove(record.getKey());
      addBytes(getQuota(record), getCountedBytes(record) - getCountedBytes(previous));
      if (record.hasValue()) {
        records.put(record.getKey(), record);
      }
    }
    for (MemberRecord member : newMembers) {
      MemberRecord previous =
          member.getState() == MemberState.MEMBER_STATE_FORGOTTEN
              ? members.remove(MemberKey.of(member))
              : members.put(MemberKey.of(member), member);
      addBytes(quotas.members(), getCountedBytes(member) - getCountedBytes(previous));
    }
  }

  private void addBytes(StateQuota quota, long byteCount) {
    quota.addBytes(byteCount);
    usedBytesByQuota.merge(quota, byteCount, Long::sum);
  }

  private StateQuota getQuota(OffsetsRecord record) {
    return isOffset(record) || PendingOffsets.isOwnRecord(record)
        ? quotas.offsets()
        : quotas.members();
  }

  /** A key starts with its 16-bit record type. */
  static boolean isOffset(OffsetsRecord record) {
    return record.getKey().startsWith(OFFSET_KEY_PREFIX);
  }

  /** Excludes the origin, so that an upgrade cannot take existing offsets beyond their limit. */
  private static long getCountedBytes(@Nullable OffsetsRecord record) {
    return record == null || !record.hasValue()
        ? 0
        : record.toBuilder().clearOrigin().build().getSerializedSize() + RECORD_OVERHEAD_BYTES;
  }

  private static long getCountedBytes(@Nullable MemberRecord member) {
    return member == null || member.getState() == MemberState.MEMBER_STATE_FORGOTTEN
        ? 0
        : member.getSerializedSize() + RECORD_OVERHEAD_BYTES;
  }
}

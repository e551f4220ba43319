package io.stretchlog.replication.host;

import io.stretchlog.raft.MemberStatus;
import io.stretchlog.raft.Message.InstallSnapshot;
import io.stretchlog.raft.RaftNode;
import io.stretchlog.raft.RaftOptions;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.replication.link.GroupLinks;
import io.stretchlog.replication.link.PeerMessage;
import io.stretchlog.transport.FeatureLevel;
import io.stretchlog.transport.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends one group's large snapshots in chunks, and keeps the entries that follow each until its
 * receiver has caught up. See journal/snapshot-transfer.md.
 */
final class SnapshotSender {

  /** Leaves room for the other messages of the batch. */
  private static final int MAX_UNCHUNKED_BYTES = Transport.MAX_MESSAGE_BYTES - (1 << 20);

  /**
   * In snapshot sizes. A group that writes this much during the transfer writes faster than the
   * link carries, so no amount of entries would let the follower catch up.
   */
  private static final int MAX_PINNED_FACTOR = 3;

  /** A shorter transfer does not show the rate of the link, and leaves few entries to send. */
  private static final long MIN_MEASURED_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long CATCH_UP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final long groupId;
  private final RaftNode raft;
  private final ReplicatedStateHolder state;
  private final LoopContext context;
  private final List<Transfer> transfers = new ArrayList<>();

  /** The log would be compacted up to this index if there were no transfer. */
  private long compactionIndex;

  /** This group's part of {@link LoopContext#pinnedEntries}. */
  private long pinnedBytes;

  SnapshotSender(long groupId, RaftNode raft, ReplicatedStateHolder state, LoopContext context) {
    this.groupId = groupId;
    this.raft = raft;
    this.state = state;
    this.context = context;
  }

  /** See {@link io.stretchlog.raft.RaftHost#createSnapshot}. */
  byte @Nullable [] createSnapshot(ReplicaId member) {
    for (Transfer transfer : transfers) {
      if (transfer.member.equals(member) && transfer.absorbRequest()) {
        return null;
      }
    }
    transfers.removeIf(transfer -> transfer.member.equals(member));
    boolean prefersChunks = context.sessions().getFeatureLevel() >= FeatureLevel.LEVEL_1;
    int maxInlineBytes = context.options().maxInlineSnapshotBytes();
    byte[] snapshot = state.serializeUpTo(prefersChunks ? maxInlineBytes : MAX_UNCHUNKED_BYTES);
    if (snapshot != null) {
      if (snapshot.length > maxInlineBytes) {
        Transfer transfer = addTransfer(member);
        transfer.pinEntries(snapshot);
        transfer.onDelivered();
      }
    } else {
      context.links().sendInChunks(member.nodeId(), addTransfer(member));
    }
    return snapshot;
  }

  /** Drops the entries up to {@code index}, now or when no transfer needs them. */
  void compactTo(long index) {
    compactionIndex = Math.max(compactionIndex, index);
    long unpinnedIndex = compactionIndex;
    for (int i = transfers.size() - 1; i >= 0; i--) {
      Transfer transfer = transfers.get(i);
      if (transfer.isFinished()) {
        transfers.remove(i);
      } else if (transfer.isStarted()) {
        unpinnedIndex = Math.min(unpinnedIndex, transfer.getReceivedIndex());
      }
    }
    setPinnedBytes(raft.getRetainedBytesBetween(unpinnedIndex, compactionIndex));
    // The limit of each transfer does not bound their sum, which grows with the number of groups.
    if (pinnedBytes > 0 && context.pinnedEntries().isExceeded()) {
      // The receivers get later snapshots instead.
      transfers.removeIf(Transfer::isStarted);
      setPinnedBytes(0);
      unpinnedIndex = compactionIndex;
    }
    raft.compactTo(unpinnedIndex);
  }

  private void setPinnedBytes(long byteCount) {
    context.pinnedEntries().addBytes(byteCount - pinnedBytes);
    pinnedBytes = byteCount;
  }

  /** Returns the unacknowledged bytes that fill the link as the snapshot of {@code member} did. */
  long getCatchUpWindowBytes(ReplicaId member) {
    for (int i = 0; i < transfers.size(); i++) {
      if (transfers.get(i).member.equals(member)) {
        return transfers.get(i).windowBytes;
      }
    }
    return Long.MAX_VALUE;
  }

  /** Call it after every change of the Raft state. */
  void releaseEntries() {
    if (!transfers.isEmpty() || pinnedBytes > 0) {
      compactTo(compactionIndex);
    }
  }

  void onSessionChanged(int nodeId) {
    if (transfers.removeIf(transfer -> transfer.member.nodeId() == nodeId)) {
      compactTo(compactionIndex);
    }
  }

  /** Returns whether a follower is receiving a snapshot, or the entries that it has pinned. */
  boolean isSending() {
    return !transfers.isEmpty();
  }

  void close() {
    transfers.clear();
    setPinnedBytes(0);
  }

  private Transfer addTransfer(ReplicaId member) {
    transfers.add(new Transfer(member));
    return transfers.getLast();
  }

  private final class Transfer implements GroupLinks.LargeMessage {
    private static final long NOT_A_FOLLOWER = -1;

    private final ReplicaId member;
    private final long term = raft.getTerm();
    private long snapshotIndex;
    private long snapshotBytes;
    private long startNanos;
    private long windowBytes = Long.MAX_VALUE;
    private boolean isDelivered;
    private boolean hasAbsorbedLateRequest;

    Transfer(ReplicaId member) {
      this.member = member;
    }

    @Override
    public long getEstimatedBytes() {
      return state.getLastSerializedBytes();
    }

    @Override
    public @Nullable PeerMessage createMessage() {
      if (!transfers.contains(this) || isFinished()) {
        transfers.remove(this);
        return null;
      }
      byte[] snapshot = state.serialize();
      pinEntries(snapshot);
      context.stats().chunkedSnapshotCount++;
      return new PeerMessage.Raft(
          groupId,
          raft.getSelf().generation(),
          member.generation(),
          new InstallSnapshot(term, raft.getSnapshotMetadata(), snapshot));
    }

    @Override
    public void onDelivered() {
      isDelivered = true;
      long durationNanos = context.loop().nanoTime() - startNanos;
      if (durationNanos >= MIN_MEASURED_NANOS) {
        long roundTripNanos = context.sessions().getRoundTripTime(member.nodeId()).minNanos();
        // Adding the rate of new entries lets the member gain on them.
        long byteCount =
            snapshotBytes + raft.getRetainedBytesBetween(snapshotIndex, raft.getLastIndex());
        windowBytes =
            (long) ((double) byteCount * (roundTripNanos + CATCH_UP_DELAY_NANOS) / durationNanos);
      }
    }

    void pinEntries(byte[] snapshot) {
      snapshotIndex = raft.getAppliedIndex();
      snapshotBytes = snapshot.length;
      startNanos = context.loop().nanoTime();
    }

    boolean isStarted() {
      return snapshotIndex != 0;
    }

    /**
     * Returns whether this transfer answers another request for a snapshot. After the delivery, one
     * request may still stem from a probe that overtook the last chunk.
     */
    boolean absorbRequest() {
      long matchIndex = getMatchIndex();
      if (matchIndex == NOT_A_FOLLOWER || hasAbsorbedLateRequest) {
        return false;
      }
      hasAbsorbedLateRequest = isDelivered;
      return !isStarted() || matchIndex < snapshotIndex;
    }

    /** Returns the index after which the member needs entries. */
    long getReceivedIndex() {
      return Math.max(snapshotIndex, getMatchIndex());
    }

    boolean isFinished() {
      long matchIndex = getMatchIndex();
      if (matchIndex == NOT_A_FOLLOWER) {
        return true;
      }
      if (!isStarted()) {
        return matchIndex + 1 >= raft.getFirstRetainedIndex();
      }
      RaftOptions options = context.options().raft();
      boolean hasCaughtUp =
          matchIndex >= Math.max(snapshotIndex, compactionIndex)
              && raft.getRetainedBytesBetween(matchIndex, raft.getCommitIndex())
                  <= Math.min(options.maxInFlightBytes(), windowBytes);
      return hasCaughtUp
          || raft.getRetainedBytesBetween(getReceivedIndex(), compactionIndex)
              > MAX_PINNED_FACTOR * snapshotBytes + options.maxAppendBytes();
    }

    private long getMatchIndex() {
      return raft.listMemberStatuses().stream()
          .filter(status -> raft.getTerm() == term && status.replica().equals(member))
          .mapToLong(MemberStatus::matchIndex)
          .findFirst()
          .orElse(NOT_A_FOLLOWER);
    }
  }
}

package io.stretchlog.raft;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes the log and the hard state through the host, tracks what is durable, and holds back every
 * message until the hard state that it depends on is durable.
 */
final class LogWriter {
  /** Reached only while the disk stalls. Further messages are dropped, which is safe. */
  private static final int MAX_HELD_MESSAGE_COUNT = 64;

  private record HeldMessage(long position, ReplicaId to, Message message) {}

  private final RaftHost host;
  private final RaftLog log;

  /**
   * Pairs of a position and an index, oldest first: when the position is durable, so is the current
   * log up to the index. A flat array, because each object costs a cache miss per entry.
   */
  private long[] pendingWrites = new long[4];

  private int pendingWritesLength;
  private @Nullable ArrayDeque<HeldMessage> heldMessages;

  private long term;
  private @Nullable ReplicaId votedFor;

  /** A new term and a vote in it usually share one write, so the write is deferred. */
  private boolean isHardStateUnwritten;

  private long hardStatePosition;
  private long durablePosition;
  private long durableIndex;

  LogWriter(RaftHost host, RaftLog log, HardState recovered) {
    this.host = host;
    this.log = log;
    term = recovered.term();
    votedFor = recovered.votedFor();
    durableIndex = log.getLastIndex();
    Invariants.check(
        log.getLastTerm() <= recovered.term(),
        "recovered log term %d exceeds hard state term %d",
        log.getLastTerm(),
        recovered.term());
  }

  HardState getHardState() {
    return new HardState(term, votedFor);
  }

  long getTerm() {
    return term;
  }

  /** Returns the highest index up to which the disk holds the current log. */
  long getDurableIndex() {
    return durableIndex;
  }

  void setHardState(long term, @Nullable ReplicaId votedFor) {
    Invariants.check(term >= this.term, "term %d follows term %d", term, this.term);
    isHardStateUnwritten |= term != this.term || !Objects.equals(votedFor, this.votedFor);
    this.term = term;
    this.votedFor = votedFor;
  }

  void writeHardState() {
    if (isHardStateUnwritten) {
      isHardStateUnwritten = false;
      hardStatePosition = host.persistHardState(getHardState());
    }
  }

  /** Appends {@code entries}, replacing the suffix from the first one's index. */
  void append(List<Entry> entries) {
    writeHardState();
    long firstIndex = entries.getFirst().index();
    if (firstIndex <= log.getLastIndex()) {
      log.truncateFrom(firstIndex);
      invalidateAfter(firstIndex - 1);
    }
    for (int i = 0; i < entries.size(); i++) {
      log.append(entries.get(i));
    }
    addPendingWrite(host.persistEntries(entries));
  }

  /**
   * Replaces the log, which is applied and equals the snapshot's history up to {@code provenIndex}.
   */
  void replaceLog(long provenIndex, SnapshotMetadata metadata, byte[] state) {
    writeHardState();
    log.reset(metadata);
    invalidateAfter(provenIndex);
    addPendingWrite(host.persistSnapshot(provenIndex, metadata, state));
  }

  /** Prevents the ABA race: an earlier write must not vouch for entries that replaced its own. */
  private void invalidateAfter(long index) {
    durableIndex = Math.min(durableIndex, index);
    for (int i = 1; i < pendingWritesLength; i += 2) {
      pendingWrites[i] = Math.min(pendingWrites[i], index);
    }
  }

  private void addPendingWrite(long position) {
    Invariants.check(
        position > durablePosition,
        "write position %d is not after durable position %d",
        position,
        durablePosition);
    if (pendingWritesLength == pendingWrites.length) {
      pendingWrites = Arrays.copyOf(pendingWrites, 2 * pendingWritesLength);
    }
    pendingWrites[pendingWritesLength++] = position;
    pendingWrites[pendingWritesLength++] = log.getLastIndex();
  }

  void send(ReplicaId to, Message message) {
    writeHardState();
    if (hardStatePosition <= durablePosition) {
      host.send(to, message);
      return;
    }
    if (heldMessages == null) {
      heldMessages = new ArrayDeque<>(2);
    }
    if (heldMessages.size() < MAX_HELD_MESSAGE_COUNT) {
      heldMessages.addLast(new HeldMessage(hardStatePosition, to, message));
    }
  }

  void onDurable(long position) {
    durablePosition = Math.max(durablePosition, position);
    int durableLength = 0;
    while (durableLength < pendingWritesLength && pendingWrites[durableLength] <= durablePosition) {
      durableIndex = Math.max(durableIndex, pendingWrites[durableLength + 1]);
      durableLength += 2;
    }
    if (durableLength > 0) {
      pendingWritesLength -= durableLength;
      System.arraycopy(pendingWrites, durableLength, pendingWrites, 0, pendingWritesLength);
    }
    while (heldMessages != null && heldMessages.getFirst().position() <= durablePosition) {
      HeldMessage held = heldMessages.removeFirst();
      if (heldMessages.isEmpty()) {
        heldMessages = null;
      }
      host.send(held.to(), held.message());
    }
  }
}

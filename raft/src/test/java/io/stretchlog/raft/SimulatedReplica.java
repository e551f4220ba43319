package io.stretchlog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The host of one node in a {@link SimulatedGroup}: a disk, a timer and a hashing state machine.
 */
final class SimulatedReplica implements RaftHost {
  static final long NO_TIMER = Long.MAX_VALUE;

  private record Write(long position, Runnable effect) {}

  private final SimulatedGroup group;
  private final List<ReplicaId> initialVoters;
  ReplicaId id;

  /** Null while crashed. */
  RaftNode node;

  long timerDeadline = NO_TIMER;
  boolean isDiskStalled;
  BiConsumer<String, Boolean> stopListener =
      (reason, _) -> {
        throw new AssertionError(reason);
      };

  /** Applied or backfilled indexes. Like segments, they survive a crash. */
  final BitSet heldIndexes = new BitSet();

  final Map<Long, Boolean> readResults = new HashMap<>();
  int installedSnapshotCount;
  int resumeCount;
  long readyTerm;

  private final ArrayDeque<Write> pendingWrites = new ArrayDeque<>();
  private long lastPosition;
  private HardState storedHardState = HardState.INITIAL;
  private SnapshotMetadata storedSnapshot;
  private long storedStateHash;
  private long storedCommitHint;
  private final List<Entry> storedEntries = new ArrayList<>();

  private long stateHash;
  private long appliedIndex;

  SimulatedReplica(SimulatedGroup group, ReplicaId id, List<ReplicaId> initialVoters) {
    this.group = group;
    this.id = id;
    this.initialVoters = initialVoters;
  }

  void start() {
    stateHash = storedStateHash;
    appliedIndex = getStoredBaseIndex();
    var recovered =
        new RecoveredState(
            storedHardState, storedSnapshot, List.copyOf(storedEntries), storedCommitHint);
    node = new RaftNode(group.groupId, id, group.options, this, recovered, initialVoters, 0);
    call(RaftNode::start);
  }

  void crash() {
    node = null;
    pendingWrites.clear();
    timerDeadline = NO_TIMER;
  }

  /** Runs {@code action} and a flush, unless the node is crashed. */
  void call(Consumer<RaftNode> action) {
    if (node != null) {
      action.accept(node);
      group.checker.checkNode(this);
      if (!group.shouldDeferFlush.getAsBoolean()) {
        node.flush();
        group.checker.checkNode(this);
      }
    }
  }

  /** Makes up to {@code maxCount} writes durable. Returns whether there was one. */
  boolean sync(int maxCount) {
    if (pendingWrites.isEmpty()) {
      return false;
    }
    long position = 0;
    for (int i = 0; i < maxCount && !pendingWrites.isEmpty(); i++) {
      Write write = pendingWrites.removeFirst();
      write.effect().run();
      position = write.position();
    }
    long durablePosition = position;
    call(raft -> raft.onDurable(durablePosition));
    return true;
  }

  void fireTimer() {
    if (timerDeadline != NO_TIMER) {
      timerDeadline = NO_TIMER;
      call(RaftNode::onTimer);
    }
  }

  /** Writes a checkpoint and drops the applied entries from memory. */
  void checkpoint() {
    byte[] encoded = StateCodec.encodeSnapshotMetadata(node.getSnapshotMetadata());
    storeSnapshot(
        StateCodec.decodeSnapshotMetadata(encoded), stateHash, node.getEntriesAfter(appliedIndex));
    call(raft -> raft.compactTo(Long.MAX_VALUE));
  }

  void storeCommitHint() {
    long hint = node.getAppliedIndex();
    addWrite(() -> storedCommitHint = hint);
  }

  void backfill() {
    heldIndexes.set(1, (int) appliedIndex + 1);
    call(RaftNode::onGapsChanged);
  }

  long getStateHash() {
    return stateHash;
  }

  /** Returns whether {@code entry} would survive a crash of this replica. */
  boolean hasDurably(Entry entry) {
    int position = (int) (entry.index() - getStoredBaseIndex() - 1);
    return heldIndexes.get((int) entry.index())
        || (position >= 0
            && position < storedEntries.size()
            && storedEntries.get(position).term() == entry.term());
  }

  private long getStoredBaseIndex() {
    return storedSnapshot == null ? 0 : storedSnapshot.index();
  }

  private long addWrite(Runnable effect) {
    pendingWrites.addLast(new Write(++lastPosition, effect));
    return lastPosition;
  }

  private long storeSnapshot(SnapshotMetadata metadata, long hash, List<Entry> entries) {
    return addWrite(() -> {
      storedSnapshot = metadata;
      storedStateHash = hash;
      storedEntries.clear();
      storedEntries.addAll(entries);
    });
  }

  @Override
  public void send(ReplicaId to, Message message) {
    if (message instanceof Message.VoteRequest || message instanceof Message.VoteResponse) {
      assertThat(storedHardState.term())
          .as("durable term at %s", message)
          .isGreaterThanOrEqualTo(message.term());
    }
    group.send(id, to.nodeId(), message);
  }

  @Override
  public long persistHardState(HardState hardState) {
    return addWrite(() -> storedHardState = hardState);
  }

  @Override
  public long persistEntries(List<Entry> entries) {
    List<Entry> copy = List.copyOf(entries);
    copy.forEach(entry -> group.checker.checkLogMatching(node, entry));
    return addWrite(() -> {
      int position = (int) (copy.getFirst().index() - getStoredBaseIndex() - 1);
      storedEntries.subList(position, storedEntries.size()).clear();
      storedEntries.addAll(copy);
    });
  }

  @Override
  public long persistSnapshot(long appliedIndex, SnapshotMetadata metadata, byte[] state) {
    return storeSnapshot(metadata, ByteBuffer.wrap(state).getLong(), List.of());
  }

  @Override
  public void apply(Entry entry) {
    assertThat(entry.index()).as("applied index").isEqualTo(appliedIndex + 1);
    group.checker.recordCommit(entry, node.getTerm());
    appliedIndex++;
    stateHash = SafetyChecker.extendHash(stateHash, entry);
    group.checker.checkState(appliedIndex, stateHash);
    heldIndexes.set((int) appliedIndex);
  }

  @Override
  public byte[] createSnapshot(ReplicaId member) {
    return ByteBuffer.allocate(Long.BYTES).putLong(stateHash).array();
  }

  @Override
  public void installSnapshot(long lastAppliedIndex, SnapshotMetadata metadata, byte[] state) {
    assertThat(lastAppliedIndex).isEqualTo(appliedIndex).isLessThan(metadata.index());
    appliedIndex = metadata.index();
    stateHash = ByteBuffer.wrap(state).getLong();
    group.checker.checkState(appliedIndex, stateHash);
    installedSnapshotCount++;
  }

  @Override
  public long getGapFreeIndex() {
    int firstMissingIndex = heldIndexes.nextClearBit(1);
    return firstMissingIndex > appliedIndex ? Long.MAX_VALUE : firstMissingIndex - 1;
  }

  @Override
  public boolean isPeerConnected(int nodeId) {
    assertThat(nodeId).isNotEqualTo(id.nodeId());
    return group.seesSession(id.nodeId(), nodeId);
  }

  @Override
  public void scheduleTimer(long minDelayMillis) {
    timerDeadline = group.nowMillis + minDelayMillis + group.random.nextLong(minDelayMillis);
  }

  @Override
  public void onLeaderChanged(long term, ReplicaId leader) {
    readyTerm = 0;
  }

  @Override
  public void onLeaderReady(long term) {
    assertThat(node.isLeaderReady()).isTrue();
    readyTerm = term;
  }

  @Override
  public void onProposalsResumed() {
    assertThat(node.canPropose()).isTrue();
    resumeCount++;
  }

  @Override
  public void onReadCompleted(long readId, boolean isConfirmed) {
    assertThat(readResults.put(readId, isConfirmed))
        .as("earlier result of read %d", readId)
        .isNull();
    if (isConfirmed) {
      group.checker.checkRead(readId, appliedIndex);
    }
  }

  @Override
  public void onStopped(String reason, boolean hasDiverged) {
    stopListener.accept(reason, hasDiverged);
  }
}

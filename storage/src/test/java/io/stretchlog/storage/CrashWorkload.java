package io.stretchlog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.stretchlog.raft.Entry;
import io.stretchlog.raft.ProposalId;
import io.stretchlog.raft.ReplicaId;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.PartitionLog;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.api.WriteAheadLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Uses storage as a replication host would, and checks each recovery against a model.
 *
 * <p>The committed entry with index {@code i} holds one batch at offset {@code 2 * (i - 1)}, whose
 * content depends only on group and index. After a recovery that ends at position {@code p}, every
 * group must equal the model at {@code p}, and no batch that was durable may be missing.
 */
final class CrashWorkload {
  private static final int GROUP_COUNT = 5;
  private static final int RECORDS_PER_BATCH = 2;

  final TestNode node;
  boolean isCompressible;
  private final Random random;
  private final Map<Long, Group> groups = new TreeMap<>();
  private final NavigableMap<Long, Long> nodeValueHistory = new TreeMap<>();
  private final PositionTracker positions;
  private long nextGroupId;
  private long diskId;

  /** The Raft state that a WAL position implies; {@code entries} follow {@code baseIndex}. */
  private record Version(long term, long baseIndex, List<Entry> entries, boolean isDeleted) {
    long getLastIndex() {
      return baseIndex + entries.size();
    }
  }

  private static final class Group {
    final NavigableMap<Long, Version> history = new TreeMap<>();

    /** Indexes skipped by a snapshot and not durably backfilled, or dropped by a rewrite. */
    final TreeSet<Long> optionalIndexes = new TreeSet<>();

    long appliedIndex;
    long deletedBeforeOffset;
    boolean isOpen = true;
    boolean isCompacted;
    boolean isLogDeleted;

    Version getVersion() {
      return history.isEmpty()
          ? new Version(0, 0, List.of(), false)
          : history.lastEntry().getValue();
    }
  }

  CrashWorkload(long seed) {
    node = new TestNode(seed);
    positions = new PositionTracker(node);
    node.afterTask = positions::assignPositions;
    random = new Random(seed * 31 + 7);
  }

  /** Recovers and checks the result. Throws {@link IOException} if a scheduled crash hits. */
  void recover() throws IOException {
    long acknowledgedPosition = positions.getAcknowledgedPosition();
    Recovery recovery = node.open(this::capture);
    node.storage.setCompressionEnabled(isCompressible);
    positions.reset();
    assertThat(recovery.damaged()).as("damaged").isFalse();
    assertThat(recovery.endPosition()).isGreaterThanOrEqualTo(acknowledgedPosition);
    assertThat(diskId).isIn(0L, node.storage.getIdentity().diskId());
    diskId = node.storage.getIdentity().diskId();

    nodeValueHistory.tailMap(recovery.endPosition(), false).clear();
    assertThat(recovery.nodeValues().get("key"))
        .isEqualTo(
            nodeValueHistory.isEmpty() ? null : encode(nodeValueHistory.lastEntry().getValue()));
    groups.values().forEach(group -> group.history.tailMap(recovery.endPosition(), false).clear());
    groups.values().removeIf(group -> group.history.isEmpty() || group.getVersion().isDeleted());
    assertThat(recovery.groups().keySet()).isEqualTo(groups.keySet());
    groups.forEach((groupId, group) -> restoreGroup(groupId, group, recovery));
  }

  private void restoreGroup(long groupId, Group group, Recovery recovery) {
    GroupState state = recovery.groups().get(groupId);
    Version expected = group.getVersion();
    assertThat(state.term()).isEqualTo(expected.term());
    assertThat(state.vote()).isEqualTo(createVote(expected.term()));
    assertThat(state.snapshotIndex()).isBetween(expected.baseIndex(), group.appliedIndex);
    assertThat(state.commitHint()).isBetween(state.snapshotIndex(), group.appliedIndex);
    if (state.snapshotIndex() > 0) {
      assertThat(state.snapshot()).isEqualTo(encode(state.snapshotIndex()));
    }
    List<Entry> expectedEntries = getEntriesAfter(expected, state.snapshotIndex());
    assertThat(state.entries()).hasSameSizeAs(expectedEntries);
    for (int i = 0; i < expectedEntries.size(); i++) {
      Entry actual = state.entries().get(i);
      Entry entry = expectedEntries.get(i);
      assertThat(List.of(actual.index(), actual.term(), actual.type(), actual.proposalId()))
          .isEqualTo(List.of(entry.index(), entry.term(), entry.type(), entry.proposalId()));
      assertThat(Arrays.equals(actual.payload(), entry.payload())).isTrue();
    }
    group.isOpen = random.nextInt(4) > 0;
    if (group.isOpen) {
      openGroup(groupId, group, state);
    } else {
      group.appliedIndex = state.commitHint();
      node.openGroups.put(groupId, state);
    }
  }

  private void openGroup(long groupId, Group group, GroupState state) {
    listSupersededEntries(state)
        .forEach(entry -> node.openLog(groupId).append(toOffset(entry.index()), entry.payload()));
    group.isOpen = true;
    group.appliedIndex = state.snapshotIndex();
    applyUpTo(groupId, group, state.commitHint());
  }

  private static List<Entry> listSupersededEntries(GroupState state) {
    return state.supersededStates().stream()
        .flatMap(superseded -> superseded.entries().stream())
        .toList();
  }

  /** Checks that every applied batch is readable and that nothing readable is wrong. */
  void verifyLogs() {
    groups.forEach((groupId, group) -> {
      PartitionLog log = node.openLog(groupId);
      TreeSet<Long> foundIndexes = readAndVerifyBatches(groupId);
      List<Long> unappliedIndexes =
          group.isOpen
              ? List.of()
              : listSupersededEntries(node.openGroups.get(groupId)).stream()
                  .map(Entry::index)
                  .toList();
      long lastIndex =
          group.isOpen ? group.appliedIndex : node.openGroups.get(groupId).snapshotIndex();
      for (long index = 1; index <= lastIndex && !group.isLogDeleted; index++) {
        if (toOffset(index) >= group.deletedBeforeOffset
            && !group.optionalIndexes.contains(index)
            && !unappliedIndexes.contains(index)) {
          boolean isDropped = group.isCompacted && isDroppedByFilter(toOffset(index));
          assertThat(isDropped ? log.isCovered(toOffset(index)) : foundIndexes.contains(index))
              .as("group %d has index %d", groupId, index)
              .isTrue();
        }
      }
    });
    assertThat(node.storage.getStats().damagedRangeCount()).isZero();
    assertThat(node.failures).isEmpty();
  }

  /** Checks the content of every readable batch of the log, and returns their indexes. */
  TreeSet<Long> readAndVerifyBatches(long groupId) {
    PartitionLog log = node.openLog(groupId);
    TreeSet<Long> foundIndexes = new TreeSet<>();
    List<OffsetRange> gaps = log.getGaps(log.getEndOffset());
    List<StoredBatch> batches = node.readCovered(log, log.getStartOffset());
    gaps.forEach(gap -> batches.addAll(node.readCovered(log, gap.toOffset())));
    for (StoredBatch batch : batches) {
      long index = batch.baseOffset() / RECORDS_PER_BATCH + 1;
      byte[] expected = TestBatches.serialize(createBatch(groupId, index));
      assertThat(Arrays.equals(TestBatches.serialize(batch), expected)).isTrue();
      foundIndexes.add(index);
    }
    return foundIndexes;
  }

  /** Runs up to {@code stepCount} random operations; stops early when the disk has crashed. */
  void run(int stepCount) {
    for (int step = 0; step < stepCount && !node.disk.hasCrashed(); step++) {
      while (groups.values().stream().filter(CrashWorkload::isLive).count() < GROUP_COUNT) {
        groups.put(nextGroupId++, new Group());
      }
      List<Long> liveIds = groups.keySet().stream().filter(id -> isLive(groups.get(id))).toList();
      long groupId = liveIds.get(random.nextInt(liveIds.size()));
      runOperation(groupId, groups.get(groupId));
      positions.assignPositions();
      for (int i = random.nextInt(4); i > 0; i--) {
        node.runTask();
      }
    }
    if (!node.disk.hasCrashed()) {
      assertThat(node.failures).isEmpty();
    }
  }

  private static boolean isLive(Group group) {
    return !group.getVersion().isDeleted();
  }

  private void runOperation(long groupId, Group group) {
    if (!group.isOpen) {
      if (random.nextInt(30) == 0) {
        openGroup(groupId, group, node.openGroups.get(groupId));
      }
      return;
    }
    Version version = group.getVersion();
    int choice = random.nextInt(200);
    if (choice < 80) {
      appendEntry(groupId, group, version.getLastIndex() + 1);
    } else if (choice < 88) {
      appendEntry(
          groupId, group, random.nextLong(group.appliedIndex, version.getLastIndex() + 1) + 1);
    } else if (choice < 130) {
      applyUpTo(groupId, group, random.nextLong(group.appliedIndex, version.getLastIndex() + 1));
      recordVersion(groupId, getWal(groupId).saveCommitHint(groupId, group.appliedIndex), version);
    } else if (choice < 140) {
      long term = version.term() + 1;
      recordVersion(
          groupId,
          getWal(groupId).saveHardState(groupId, term, createVote(term)),
          new Version(term, version.baseIndex(), version.entries(), false));
    } else if (choice < 175) {
      getWal(groupId).flush();
    } else {
      runRareOperation(groupId, group, choice - 175);
    }
  }

  private void runRareOperation(long groupId, Group group, int choice) {
    PartitionLog log = node.openLog(groupId);
    switch (choice) {
      case 0, 1, 2 -> installSnapshot(groupId, group);
      case 3, 4, 5, 6, 7, 8, 9 -> backfill(groupId, group);
      case 10, 11 -> {
        long offset = toOffset(1 + random.nextLong(group.appliedIndex / 2 + 1));
        group.deletedBeforeOffset = Math.max(group.deletedBeforeOffset, offset);
        log.deleteBefore(offset);
      }
      case 12, 13 -> {
        group.isCompacted = true;
        log.rewrite(
            log.getEndOffset(),
            batch -> isDroppedByFilter(batch.baseOffset()) ? null : batch,
            isRewritten -> {});
      }
      case 14 -> {
        if (random.nextInt(3) == 0) {
          recordVersion(
              groupId, getWal(groupId).deleteGroup(groupId), new Version(0, 0, List.of(), true));
          group.isLogDeleted = true;
          log.delete();
        }
      }
      case 15, 16 -> getStorage(groupId).checkpoint(() -> {});
      case 17, 18 -> getStorage(groupId).runMaintenance();
      case 19, 20 -> log.verify(random.nextLong(log.getEndOffset() + 1), 2000, next -> {});
      default -> {
        long value = random.nextLong();
        long sequence = getWal(groupId).putNodeValue("key", encode(value));
        positions.addRecord(node.findOwnerIndex(groupId), sequence, nodeValueHistory, value);
      }
    }
  }

  private LoopStorage getStorage(long groupId) {
    return node.storage.getLoopStorage(node.findOwnerIndex(groupId));
  }

  private WriteAheadLog getWal(long groupId) {
    return getStorage(groupId).getWal();
  }

  private void recordVersion(long groupId, long sequence, Version version) {
    positions.addRecord(
        node.findOwnerIndex(groupId), sequence, groups.get(groupId).history, version);
  }

  private void appendEntry(long groupId, Group group, long index) {
    Version version = group.getVersion();
    List<Entry> entries =
        new ArrayList<>(version.entries().subList(0, (int) (index - 1 - version.baseIndex())));
    ProposalId id = new ProposalId(random.nextLong(), index, index / 2);
    byte[] payload = createBatch(groupId, index).bytes();
    entries.add(new Entry(index, version.term(), Entry.Type.COMMAND, id, payload));
    recordVersion(
        groupId,
        getWal(groupId).appendEntry(groupId, entries.getLast()),
        new Version(version.term(), version.baseIndex(), entries, false));
  }

  private void applyUpTo(long groupId, Group group, long index) {
    while (group.appliedIndex < index) {
      StoredBatch batch = createBatch(groupId, ++group.appliedIndex);
      node.openLog(groupId).append(batch.baseOffset(), batch.bytes());
      group.optionalIndexes.remove(group.appliedIndex);
    }
  }

  private void installSnapshot(long groupId, Group group) {
    long appliedIndex = group.appliedIndex;
    long index = group.getVersion().getLastIndex() + 1 + random.nextInt(15);
    while (group.appliedIndex < index) {
      group.optionalIndexes.add(++group.appliedIndex);
    }
    recordVersion(
        groupId,
        getWal(groupId).saveSnapshot(groupId, appliedIndex, index, encode(index)),
        new Version(group.getVersion().term(), index, List.of(), false));
  }

  private void backfill(long groupId, Group group) {
    PartitionLog log = node.openLog(groupId);
    List<OffsetRange> gaps = log.getGaps(toOffset(group.appliedIndex + 1));
    if (gaps.isEmpty()) {
      return;
    }
    long gapIndex = gaps.get(random.nextInt(gaps.size())).fromOffset() / RECORDS_PER_BATCH + 1;
    long fromIndex = Math.clamp(gapIndex + random.nextInt(-2, 3), 1, group.appliedIndex);
    long toIndex = Math.min(fromIndex + random.nextInt(1, 12), group.appliedIndex + 1);
    List<StoredBatch> batches = new ArrayList<>();
    for (long index = fromIndex; index < toIndex; index++) {
      if (!group.isCompacted || !isDroppedByFilter(toOffset(index))) {
        batches.add(createBatch(groupId, index));
      }
    }
    log.backfill(
        toOffset(fromIndex),
        toOffset(toIndex),
        batches,
        () -> group.optionalIndexes.subSet(fromIndex, toIndex).clear());
  }

  private GroupState capture(long groupId) {
    Group group = groups.get(groupId);
    if (!group.isOpen) {
      return null;
    }
    Version version = group.getVersion();
    return new GroupState(
        version.term(),
        createVote(version.term()),
        group.appliedIndex,
        encode(group.appliedIndex),
        getEntriesAfter(version, group.appliedIndex),
        group.appliedIndex);
  }

  private static List<Entry> getEntriesAfter(Version version, long index) {
    return version.entries().stream().filter(entry -> entry.index() > index).toList();
  }

  private static boolean isDroppedByFilter(long offset) {
    return offset % 3 == 0;
  }

  private static ReplicaId createVote(long term) {
    return term % 2 == 0 ? null : new ReplicaId((int) term, -term, "b", 3);
  }

  private StoredBatch createBatch(long groupId, long index) {
    int bodyBytes = index % 23 == 0 ? 20_000 : (int) ((index * 397 + groupId) % 900);
    long seed = groupId << 32 | index;
    return new StoredBatch(
        toOffset(index),
        isCompressible
            ? TestBatches.createCompressible(RECORDS_PER_BATCH, index, bodyBytes, seed)
            : TestBatches.create(RECORDS_PER_BATCH, index, bodyBytes, seed));
  }

  private static long toOffset(long index) {
    return RECORDS_PER_BATCH * (index - 1);
  }

  private static byte[] encode(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }
}

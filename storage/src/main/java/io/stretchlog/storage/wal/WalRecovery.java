package io.stretchlog.storage.wal;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.api.GroupState;
import io.stretchlog.storage.api.Recovery;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.checkpoint.SharedBytes;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFullException;
import io.stretchlog.storage.disk.FrameScanner;
import io.stretchlog.storage.disk.SerialQueue;
import io.stretchlog.storage.proto.BootRecord;
import io.stretchlog.storage.proto.GroupRecord;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.ReplayRecord;
import io.stretchlog.storage.proto.Transaction;
import io.stretchlog.storage.proto.WalFrame;
import io.stretchlog.storage.proto.WalRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Rebuilds all groups from the checkpoint file and the WAL. Blocks; used once, at startup. */
public final class WalRecovery {
  private static final int BOOT_COUNT_SHIFT = 32;

  private final Disk disk;
  private final CheckpointFile checkpointFile;
  private final WalFiles files;
  private final TreeMap<Long, GroupReplay> replays = new TreeMap<>();
  private final TreeMap<Long, GroupState> groups = new TreeMap<>();
  private final TreeMap<String, byte[]> nodeValues = new TreeMap<>();
  private final TreeSet<Long> replayedGroupIds = new TreeSet<>();
  private WalMark replayStart;
  private long endPosition;
  private long bootCount;
  private long replayedBytes;
  private @Nullable String damage;
  private @Nullable String pathWithDamagedTail;

  /** Reads the state from the loaded {@code checkpointFile} and the WAL, and changes nothing. */
  public WalRecovery(Disk disk, StorageConfig config, CheckpointFile checkpointFile)
      throws IOException {
    this.disk = disk;
    this.checkpointFile = checkpointFile;
    this.files = new WalFiles(disk, config.walFileBytes());
    replayStart = loadCheckpoint();
    endPosition = replayStart.position();
    List<String> losses = new ArrayList<>();
    SortedMap<Long, String> pathsByStamp = files.load(replayStart.stamp(), bootCount, losses::add);
    // A backup is of a node that has run, so a count of 0 is a checkpoint that has lost its end.
    if (damage == null && bootCount > 0) {
      requireNoLaterBoot(pathsByStamp);
    }
    for (Map.Entry<Long, String> file : pathsByStamp.entrySet()) {
      bootCount = Math.max(bootCount, file.getKey() >> BOOT_COUNT_SHIFT);
      // After damage, later records could mark stale entries as committed.
      if (damage == null
          && FrameScanner.scan(disk, file.getValue(), file.getKey(), this::replayFrame)
              .hasDamagedTail()) {
        pathWithDamagedTail = file.getValue();
      }
    }
    if (pathWithDamagedTail != null) {
      reportDamage("the last write in " + pathWithDamagedTail + " fails its checksum");
    }
    // After the replay, which keeps all that precedes the lost frames.
    losses.forEach(this::reportDamage);
    finishGroups();
  }

  /** A boot is recorded before its first WAL write, so such files are not of this checkpoint. */
  private void requireNoLaterBoot(SortedMap<Long, String> pathsByStamp) throws IOException {
    Collection<String> paths = pathsByStamp.tailMap((bootCount + 1) << BOOT_COUNT_SHIFT).values();
    if (!paths.isEmpty()) {
      throw new IOException(
          "Data directory %s has the files %s, which are newer than its checkpoint file. If a backup was restored over existing files, empty the directory and restore it again. Otherwise move its content away to rejoin with an empty disk"
              .formatted(disk, paths));
    }
  }

  /** Returns whether storage has ever been opened on {@code disk}. */
  public static boolean hasWal(Disk disk) throws IOException {
    return disk.exists(WalFiles.DIRECTORY);
  }

  /** Returns the checkpoint content of a new data directory. */
  public static List<Mutation> createInitialCheckpoint() {
    return List.of(RecordCodec.encodeReplayStart(0, 0), encodeBootCount(0));
  }

  /** Returns the point from which to replay. */
  private WalMark loadCheckpoint() throws IOException {
    for (var group : checkpointFile.getValues(CheckpointKey.GROUP).entrySet()) {
      replays.put(
          Long.parseLong(group.getKey()),
          new GroupReplay(SharedBytes.parseMessage(GroupRecord.parser(), group.getValue())));
    }
    checkpointFile
        .getValues(CheckpointKey.NODE_VALUE)
        .forEach((key, value) -> nodeValues.put(key, value.toByteArray()));
    ByteString boot = checkpointFile.getValues(CheckpointKey.BOOT).get("");
    ByteString replay = checkpointFile.getValues(CheckpointKey.REPLAY).get("");
    if (checkpointFile.isDamaged() || boot == null || replay == null) {
      reportDamage("the checkpoint file is missing or fails its checksum");
    }
    bootCount = BootRecord.parseFrom(boot == null ? ByteString.EMPTY : boot).getBootCount();
    ReplayRecord start = ReplayRecord.parseFrom(replay == null ? ByteString.EMPTY : replay);
    return new WalMark(start.getPosition(), start.getStamp(), 0);
  }

  private void replayFrame(byte[] payload) throws IOException {
    WalFrame frame = WalFrame.parseFrom(payload);
    long position = frame.getFirstPosition();
    if (position > endPosition + 1) {
      reportDamage("WAL records " + (endPosition + 1) + " to " + (position - 1) + " are missing");
    }
    if (damage != null) {
      return;
    }
    pathWithDamagedTail = null;
    for (WalRecord record : frame.getRecordsList()) {
      if (position > endPosition) {
        replayRecord(record, position);
        endPosition = position;
        replayedBytes += payload.length / frame.getRecordsCount();
      }
      position++;
    }
  }

  private void replayRecord(WalRecord record, long position) {
    if (record.hasNodeValue()) {
      nodeValues.put(
          record.getNodeValue().getKey(), record.getNodeValue().getValue().toByteArray());
      return;
    }
    long groupId = record.getGroupId();
    GroupReplay replay =
        replays.computeIfAbsent(groupId, id -> new GroupReplay(GroupRecord.getDefaultInstance()));
    if (position <= replay.getCheckpointPosition()) {
      return;
    }
    replayedGroupIds.add(groupId);
    if (record.hasGroupDeleted()) {
      replays.remove(groupId);
    } else {
      replay.apply(record);
    }
  }

  private void finishGroups() {
    replays.forEach((groupId, replay) -> {
      if (replay.hasMissingEntries()) {
        reportDamage("entries of group " + groupId + " are missing");
      }
      if (replay.getCheckpointPosition() > endPosition) {
        reportDamage("the WAL ends before the checkpoint of group " + groupId);
        endPosition = replay.getCheckpointPosition();
      }
      groups.put(groupId, replay.toGroupState());
    });
    replays.clear();
  }

  /** Records a loss of once-durable data. Must precede {@link #startBoot}. */
  public void reportDamage(String description) {
    if (damage == null) {
      damage = description;
    }
  }

  /** Describes the first loss of once-durable data, or returns null if there was none. */
  public @Nullable String getDamage() {
    return damage;
  }

  /**
   * Durably starts a new boot. After damage this also erases its traces, so the caller must have
   * replaced the disk id before.
   */
  public void startBoot(SpaceReserve reserve) throws IOException {
    bootCount++;
    if (damage == null) {
      commitAtStartup(reserve, List.of(encodeBootCount(bootCount)));
    } else {
      runStartupWrite(reserve, reserve.getTargetBytes(), this::replaceCheckpoint);
      files.deleteAll();
    }
    reserve.refill();
    files.startBoot(bootCount);
    if (files.getFreeCount() == 0) {
      files.preallocate();
    }
  }

  /** Commits {@code mutations} to the checkpoint file, also if the disk is full. */
  public void commitAtStartup(SpaceReserve reserve, List<Mutation> mutations) throws IOException {
    long byteCount =
        Transaction.newBuilder().addAllMutations(mutations).build().getSerializedSize();
    runStartupWrite(reserve, Disk.BLOCK_BYTES + byteCount, () -> checkpointFile.commit(mutations));
  }

  /** A node must start on a full disk, to serve reads. The free WAL files are its last resort. */
  private void runStartupWrite(SpaceReserve reserve, long byteCount, SerialQueue.Action write)
      throws IOException {
    try {
      reserve.runWrite(byteCount, write);
    } catch (DiskFullException full) {
      files.release(0, 0);
      reserve.runWrite(byteCount, write);
    }
  }

  private void replaceCheckpoint() throws IOException {
    List<Mutation> mutations = new ArrayList<>();
    replayedGroupIds.forEach(groupId -> mutations.add(CheckpointKey.GROUP.delete(groupId)));
    groups.forEach((id, state) -> mutations.add(RecordCodec.encodeGroup(id, state, endPosition)));
    nodeValues.forEach((key, value) ->
        mutations.add(CheckpointKey.NODE_VALUE.put(key, ByteString.copyFrom(value))));
    mutations.add(RecordCodec.encodeReplayStart(endPosition, getBootStamp()));
    mutations.add(encodeBootCount(bootCount));
    checkpointFile.rewrite(mutations);
    replayStart = new WalMark(endPosition, getBootStamp(), 0);
    replayedGroupIds.clear();
    replayedBytes = 0;
  }

  private static Mutation encodeBootCount(long count) {
    return CheckpointKey.BOOT.put(
        "", BootRecord.newBuilder().setBootCount(Math.toIntExact(count)).build().toByteString());
  }

  /** Returns the node values and the groups that satisfy {@code ownsGroup}, in maps of its own. */
  public Recovery toRecovery(LongPredicate ownsGroup) {
    TreeMap<Long, GroupState> ownedGroups = new TreeMap<>(groups);
    ownedGroups.keySet().removeIf(groupId -> !ownsGroup.test(groupId));
    return new Recovery(ownedGroups, new TreeMap<>(nodeValues), endPosition, damage != null);
  }

  /** Marks what a loop's next checkpoint must include to make the replayed records obsolete. */
  void markReplayedGroups(DirtyState dirty, LongPredicate ownsGroup) {
    replayedGroupIds.stream()
        .filter(ownsGroup::test)
        .forEach(id -> dirty.markRecovered(id, groups.get(id), replayStart));
  }

  WalQueue createQueue(int loopCount, int maxFrameBytes) {
    TreeMap<String, ByteString> values = new TreeMap<>();
    nodeValues.forEach((key, value) -> values.put(key, ByteString.copyFrom(value)));
    WalMark end = new WalMark(endPosition, getBootStamp(), replayedBytes);
    return new WalQueue(loopCount, maxFrameBytes, end, values);
  }

  ReplayStarts createReplayStarts(StorageConfig config, int loopCount) {
    return new ReplayStarts(config, checkpointFile, files, loopCount, replayStart);
  }

  WalFiles getFiles() {
    return files;
  }

  /** Returns a number that exceeds the stamp of every earlier WAL file. */
  public long getBootStamp() {
    return bootCount << BOOT_COUNT_SHIFT;
  }
}

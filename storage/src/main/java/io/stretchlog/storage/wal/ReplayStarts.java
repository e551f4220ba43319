package io.stretchlog.storage.wal;

import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The point from which each loop's committed checkpoints need the WAL. Recovery starts at the
 * oldest. Methods block; the background queues of all loops call them.
 */
final class ReplayStarts {
  private static final int MAX_FREE_INTERVALS = 2;

  private final CheckpointFile checkpointFile;
  private final WalFiles files;
  private final long maxFreeFileCount;
  private final WalMark[] committedStarts;

  ReplayStarts(
      StorageConfig config,
      CheckpointFile checkpointFile,
      WalFiles files,
      int loopCount,
      WalMark recoveredStart) {
    this.checkpointFile = checkpointFile;
    this.files = files;
    maxFreeFileCount = 1 + MAX_FREE_INTERVALS * config.checkpointWalBytes() / config.walFileBytes();
    committedStarts = new WalMark[loopCount];
    Arrays.fill(committedStarts, recoveredStart);
  }

  /**
   * Commits {@code mutations}, with which the loop needs the WAL from {@code start} on, and frees
   * the files that no loop needs. May be repeated after a full disk.
   */
  synchronized void commitSlice(int loopIndex, List<Mutation> mutations, WalMark start)
      throws IOException {
    long position = start.position();
    long stamp = start.stamp();
    for (int otherIndex = 0; otherIndex < committedStarts.length; otherIndex++) {
      if (otherIndex != loopIndex) {
        position = Math.min(position, committedStarts[otherIndex].position());
        stamp = Math.min(stamp, committedStarts[otherIndex].stamp());
      }
    }
    List<Mutation> transaction = new ArrayList<>(mutations);
    transaction.add(RecordCodec.encodeReplayStart(position, stamp));
    checkpointFile.commit(transaction);
    committedStarts[loopIndex] = start;
    files.release(stamp, maxFreeFileCount);
  }
}

package io.stretchlog.storage.segment;

import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The I/O that makes the current state of some logs durable. Built on the loop, run off it. */
final class SyncPlan {
  final List<String> dirtyPaths = new ArrayList<>();
  final List<Mutation> mutations = new ArrayList<>();
  final List<String> obsoletePaths = new ArrayList<>();
  boolean hasNewFiles;
  long dirtyBytes;

  /** The index may name only durable data, and a file may go only once the index has let go. */
  void execute(Disk disk, CheckpointFile checkpointFile) throws IOException {
    disk.syncFiles(dirtyPaths);
    if (hasNewFiles) {
      disk.syncDirectory(SegmentFile.DIRECTORY);
    }
    if (!mutations.isEmpty()) {
      checkpointFile.commit(mutations);
    }
    for (String path : obsoletePaths) {
      disk.delete(path);
    }
  }
}

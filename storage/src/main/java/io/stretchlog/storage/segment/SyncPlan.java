package io.stretchlog.storage.segment;

import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.proto.Mutation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The I/O that makes the current state of some logs durable. Built on the loop, run off it. */
final class SyncPlan {
  final List<SegmentFile> files = new ArrayList<>();
  final List<String> dirtyPaths = new ArrayList<>();
  final List<String> obsoletePaths = new ArrayList<>();
  final List<Extent> obsoleteExtents = new ArrayList<>();
  boolean hasNewFiles;
  long dirtyBytes;
  private final List<Supplier<Mutation>> capturedMutations = new ArrayList<>();
  private List<Mutation> mutations = List.of();

  void addMutation(Mutation mutation) {
    capturedMutations.add(() -> mutation);
  }

  /** Adds a mutation that needs the stored positions of writes that are being compressed. */
  void addMutation(Supplier<Mutation> mutation) {
    capturedMutations.add(mutation);
  }

  /** Call it on the loop, in this plan's turn of {@link WriteOrder}. */
  void buildMutations() {
    mutations = capturedMutations.stream().map(Supplier::get).toList();
  }

  /** Records the new extents of {@code files}, whose writes must be queued. */
  void recordExtents() {
    for (SegmentFile file : files) {
      if (file.recordedExtentCount < file.extents.size()) {
        file.recordedExtentCount = file.extents.size();
        addMutation(file.captureExtents());
      }
    }
  }

  /** Adds the mutations of {@code removals}, and what they make obsolete. */
  void addRemovals(SyncPlan removals) {
    capturedMutations.addAll(removals.capturedMutations);
    obsoletePaths.addAll(removals.obsoletePaths);
    obsoleteExtents.addAll(removals.obsoleteExtents);
  }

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
      DamagedFiles.tryDelete(disk, path);
    }
  }
}

package io.stretchlog.storage;

import com.google.protobuf.ByteString;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.SerialQueue;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.wal.SpaceReserve;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link SmallFileStore} with one running and one waiting write per name. It has its own queue
 * and the space reserve, so that it still works on a full disk. Loop-owned.
 */
final class SmallFiles implements SmallFileStore {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFiles.class);

  private static final String SUFFIX = ".state";

  private final Disk disk;
  private final SerialQueue queue;
  private final SpaceReserve reserve;
  private final CheckpointFile checkpointFile;

  /** The paths that the checkpoint file lists. The queue owns it. */
  private final Set<String> recordedPaths = new HashSet<>();

  private final Set<String> runningPaths = new HashSet<>();
  private final Map<String, Write> waitingWrites = new HashMap<>();
  private boolean isRefilling;

  private record Write(byte[] value, List<Runnable> callbacks) {}

  SmallFiles(Disk disk, SerialQueue queue, SpaceReserve reserve, CheckpointFile checkpointFile) {
    this.disk = disk;
    this.queue = queue;
    this.reserve = reserve;
    this.checkpointFile = checkpointFile;
    recordedPaths.addAll(checkpointFile.getValues(CheckpointKey.SMALL_FILE).keySet());
  }

  /** Retries after a full disk, and refills the reserve. */
  void runMaintenance() {
    queue.retry();
    if (!isRefilling && !reserve.isComplete()) {
      isRefilling = true;
      queue.execute(reserve::refill, () -> isRefilling = false);
    }
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    return readValue(disk, name);
  }

  static byte @Nullable [] readValue(Disk disk, String name) throws IOException {
    String path = toPath(name);
    if (!disk.exists(path)) {
      return null;
    }
    byte[] value = AtomicFiles.readFirstIntact(disk, path);
    if (value == null) {
      LOG.error("Ignoring {} in {}: it fails its checksum", path, disk);
    }
    return value;
  }

  @Override
  public void write(String name, byte[] value, Runnable onDurable) {
    String path = toPath(name);
    Write superseded = waitingWrites.get(path);
    List<Runnable> callbacks = superseded == null ? new ArrayList<>() : superseded.callbacks();
    callbacks.add(onDurable);
    waitingWrites.put(path, new Write(value, callbacks));
    startWrite(path);
  }

  /** Returns the paths of the values that are missing or fail their checksum. Blocks. */
  static Set<String> findLostPaths(Disk disk, CheckpointFile checkpointFile) throws IOException {
    Set<String> paths = new TreeSet<>(checkpointFile.getValues(CheckpointKey.SMALL_FILE).keySet());
    for (String path : listPaths(disk)) {
      if (AtomicFiles.readFirstIntact(disk, path) == null) {
        paths.add(path);
      } else {
        paths.remove(path);
      }
    }
    return paths;
  }

  /** Returns the mutations after which {@code checkpointFile} lists the existing files. Blocks. */
  static List<Mutation> listPathChanges(Disk disk, CheckpointFile checkpointFile)
      throws IOException {
    Set<String> stalePaths = checkpointFile.getValues(CheckpointKey.SMALL_FILE).keySet();
    List<Mutation> mutations = new ArrayList<>();
    for (String path : listPaths(disk)) {
      if (!stalePaths.remove(path)) {
        mutations.add(encodePath(path));
      }
    }
    stalePaths.forEach(path -> mutations.add(CheckpointKey.SMALL_FILE.delete(path)));
    return mutations;
  }

  private static List<String> listPaths(Disk disk) throws IOException {
    return disk.list("").stream().filter(path -> path.endsWith(SUFFIX)).toList();
  }

  private static Mutation encodePath(String path) {
    return CheckpointKey.SMALL_FILE.put(path, ByteString.EMPTY);
  }

  /** Runs on the queue. The path is recorded before anything can act on the value. */
  private void writeValue(String path, byte[] value) throws IOException {
    reserve.runWrite(
        value.length, () -> AtomicFiles.replace(disk, path, List.of(value).iterator()));
    if (!recordedPaths.contains(path)) {
      reserve.runWrite(Disk.BLOCK_BYTES, () -> checkpointFile.commit(List.of(encodePath(path))));
      recordedPaths.add(path);
    }
  }

  private void startWrite(String path) {
    Write write = runningPaths.contains(path) ? null : waitingWrites.remove(path);
    if (write == null) {
      return;
    }
    runningPaths.add(path);
    queue.execute(
        () -> writeValue(path, write.value()),
        () -> {
          runningPaths.remove(path);
          startWrite(path);
          write.callbacks().forEach(Runnable::run);
        });
  }

  static String toPath(String name) {
    if (!name.matches("[a-z0-9-]+")) {
      throw new IllegalArgumentException("name must match [a-z0-9-]+, but is \"" + name + "\"");
    }
    return name + SUFFIX;
  }
}

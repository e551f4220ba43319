package io.stretchlog.storage;

import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.IoContext;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link SmallFileStore} with one running and one waiting write per name. Loop-owned. */
final class SmallFiles implements SmallFileStore {
  private static final Logger LOG = LoggerFactory.getLogger(SmallFiles.class);

  private static final String SUFFIX = ".state";

  private final IoContext io;
  private final Set<String> runningPaths = new HashSet<>();
  private final Map<String, Write> waitingWrites = new HashMap<>();

  private record Write(byte[] value, List<Runnable> callbacks) {}

  SmallFiles(IoContext io) {
    this.io = io;
  }

  @Override
  public byte @Nullable [] read(String name) throws IOException {
    String path = toPath(name);
    if (!io.disk().exists(path)) {
      return null;
    }
    byte[] value = AtomicFiles.readFirstIntact(io.disk(), path);
    if (value == null) {
      LOG.error("Ignoring {} in {}: it fails its checksum", path, io.disk());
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

  /** Returns the paths of the values that fail their checksum. Blocks. */
  static List<String> findCorruptPaths(Disk disk) throws IOException {
    List<String> paths = new ArrayList<>();
    for (String path : disk.list("")) {
      if (path.endsWith(SUFFIX) && AtomicFiles.readFirstIntact(disk, path) == null) {
        paths.add(path);
      }
    }
    return paths;
  }

  private void startWrite(String path) {
    Write write = runningPaths.contains(path) ? null : waitingWrites.remove(path);
    if (write == null) {
      return;
    }
    runningPaths.add(path);
    io.background()
        .execute(
            () -> AtomicFiles.replace(io.disk(), path, List.of(write.value()).iterator()),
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

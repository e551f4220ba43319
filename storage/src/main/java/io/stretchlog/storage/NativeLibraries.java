package io.stretchlog.storage;

import io.stretchlog.storage.disk.DiskFullException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the codecs' native libraries at the start, because a class whose library has failed to load
 * stays unusable. They are extracted to the temporary directory or, if that fails, to the data
 * directory, whose reserve has space even on a full disk. Blocks.
 */
public final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

  /** Of all libraries. */
  private static final int MAX_BYTES = 2 << 20;

  private NativeLibraries() {}

  /**
   * Each of {@code loaders} extracts one library to its argument, or throws a {@link LinkageError}.
   * The first must be repeatable, because it also tests the directory.
   *
   * @return false if neither directory has space, since a node must start on a full disk
   */
  public static synchronized boolean loadAll(
      List<Consumer<Path>> loaders, Path temporaryDirectory, Path dataDirectory, Storage storage)
      throws IOException {
    try {
      loadFrom(temporaryDirectory, loaders);
      return true;
    } catch (IOException e) {
      LOG.warn("Extracting the native libraries to {} instead: {}", dataDirectory, e.toString());
    }
    try {
      storage.runStartupWrite(MAX_BYTES, () -> loadFrom(dataDirectory, loaders));
      return true;
    } catch (DiskFullException e) {
      LOG.error("Cannot load the codecs; free space in {} and restart", temporaryDirectory, e);
      return false;
    }
  }

  private static void loadFrom(Path parent, List<Consumer<Path>> loaders) throws IOException {
    if (Files.getFileStore(parent).getUsableSpace() < MAX_BYTES) {
      throw new DiskFullException(parent.toString());
    }
    // A directory of its own, because a library would leave its file behind at a kill.
    Path directory = Files.createTempDirectory(parent, "stretchlog-native-");
    try {
      loaders.forEach(loader -> loader.accept(directory));
    } catch (LinkageError e) {
      throw new IOException(
          "Cannot load a native library from %s; expected a writable java.io.tmpdir without noexec"
              .formatted(parent),
          e);
    } finally {
      try (Stream<Path> files = Files.list(directory)) {
        for (Path file : files.toList()) {
          Files.delete(file);
        }
      }
      Files.delete(directory);
    }
  }
}

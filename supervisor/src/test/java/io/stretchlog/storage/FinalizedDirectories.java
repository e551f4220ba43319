package io.stretchlog.storage;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.disk.FileSystemDisk;
import java.io.IOException;
import java.nio.file.Path;

/** Creates the identity that a data directory has after {@code upgrade finalize}. */
public final class FinalizedDirectories {
  private FinalizedDirectories() {}

  public static void writeIdentity(Path directory, int nodeId) throws IOException {
    writeIdentity(directory, nodeId, FormatVersion.MAX_SUPPORTED);
  }

  public static void writeIdentity(Path directory, int nodeId, int formatVersion)
      throws IOException {
    DataDirectory.writeIdentity(
        new FileSystemDisk(directory), new DiskIdentity("test", nodeId, "a", 1), formatVersion);
  }
}

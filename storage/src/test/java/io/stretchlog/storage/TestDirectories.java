package io.stretchlog.storage;

import io.stretchlog.storage.disk.Disk;
import java.io.IOException;

/** Prepares data directories for fixtures that have no cluster to learn the feature level from. */
public final class TestDirectories {
  private TestDirectories() {}

  /** Raises the format version of an initialized directory that is not open. */
  public static void raiseFormatVersion(Disk disk, int formatVersion) throws IOException {
    if (DataDirectory.readFormatVersion(disk) < formatVersion) {
      DataDirectory.writeIdentity(disk, DataDirectory.readIdentity(disk), formatVersion);
    }
  }
}

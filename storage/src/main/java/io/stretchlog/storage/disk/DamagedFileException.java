package io.stretchlog.storage.disk;

import java.io.IOException;

/** The file system cannot load a file's metadata, so the file can be neither opened nor deleted. */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedFileException(String path, String reason) {
    super(path + " is damaged: " + reason);
  }
}

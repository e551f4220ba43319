package io.stretchlog.storage.disk;

import java.io.IOException;

/**
 * A sector of a file is unreadable, or its metadata, so that it can be neither opened nor deleted.
 */
public final class DamagedFileException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedFileException(String path, String reason) {
    super(path + " is damaged: " + reason);
  }
}

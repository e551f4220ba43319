package io.stretchlog.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Named, checksummed values that are replaced atomically. Names match {@code [a-z0-9-]+}. */
public interface SmallFileStore {
  /**
   * Returns the value, or null if it is absent or fails its checksum. Blocks, so call it only at
   * startup.
   */
  byte @Nullable [] read(String name) throws IOException;

  /**
   * Replaces the value and calls {@code onDurable} on the loop, in the order of the calls for that
   * name. A queued value is superseded by a newer one. Errors go to {@code WalListener.onFailure}.
   */
  void write(String name, byte[] value, Runnable onDurable);
}

package io.stretchlog.kafka.produce;

import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.xerial.snappy.Snappy;
import org.xerial.snappy.SnappyError;
import org.xerial.snappy.SnappyLoader;

/** Loads Snappy's native library, which its first batch would otherwise do only once. */
public final class SnappyLibrary {
  private static final Logger LOG = LoggerFactory.getLogger(SnappyLibrary.class);

  private SnappyLibrary() {}

  /** Extracts the library to {@code directory}. A host that cannot run it serves other codecs. */
  public static void loadFrom(Path directory) {
    System.setProperty(SnappyLoader.KEY_SNAPPY_TEMPDIR, directory.toString());
    try {
      Snappy.maxCompressedLength(0);
    } catch (LinkageError | SnappyError e) {
      LOG.error("Cannot load the Snappy library from {}, so its batches are refused", directory, e);
    }
  }
}

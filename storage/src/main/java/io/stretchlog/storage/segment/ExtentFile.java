package io.stretchlog.storage.segment;

import java.util.concurrent.atomic.AtomicInteger;

/** An append-only file of the {@link Extent}s of many logs. One loop appends to it. */
final class ExtentFile {
  static final String DIRECTORY = "extents";

  final long id;
  final String path;

  /** The logical size of the extents, which is known before their stored size. */
  int allocatedBytes;

  /** The stored size of the extents that have a location. */
  int storedBytes;

  /**
   * Counts the extents that a log or the checkpoint file names, and those being read. A recovered
   * file can have extents of several loops.
   */
  final AtomicInteger referenceCount = new AtomicInteger();

  ExtentFile(long id) {
    this.id = id;
    path = DIRECTORY + "/" + id + ".extents";
  }
}

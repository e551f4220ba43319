package io.stretchlog.storage.segment;

/** An append-only file of the {@link Extent}s of many logs. Loop-owned. */
final class ExtentFile {
  static final String DIRECTORY = "extents";

  final long id;
  final String path;
  int allocatedBytes;

  /** Counts the extents that a log or the checkpoint file names, and those being read. */
  int referenceCount;

  ExtentFile(long id) {
    this.id = id;
    path = DIRECTORY + "/" + id + ".extents";
  }
}

package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import java.util.function.IntSupplier;

/** What all logs of a node share. Loop-owned. */
final class SegmentContext {
  private static final int WAL_FILES_PER_EXTENT_FILE = 2;

  final IoContext io;
  final StorageConfig config;
  final TailCache tailCache;
  final WriteBuffer writeBuffer;
  final ExtentFiles extentFiles;
  final ExtentMerger merger;
  final IndexFiles indexFiles;
  final LogSyncer syncer;
  private final IntSupplier formatVersion;

  /** The next id of a segment or a file. */
  long nextId;

  long readBytes;
  long damagedRangeCount;

  SegmentContext(
      IoContext io,
      StorageConfig config,
      CheckpointFile checkpointFile,
      IntSupplier formatVersion,
      long bootStamp) {
    this.io = io;
    this.config = config;
    this.formatVersion = formatVersion;
    tailCache = new TailCache(config.tailCacheBytes());
    extentFiles = new ExtentFiles(io, WAL_FILES_PER_EXTENT_FILE * config.walFileBytes(), bootStamp);
    writeBuffer = new WriteBuffer(this);
    merger = new ExtentMerger(this);
    indexFiles = new IndexFiles(this);
    syncer = new LogSyncer(this, checkpointFile);
  }

  /** Returns whether extent files and index files may be written. */
  boolean isFormatRaised() {
    return formatVersion.getAsInt() > FormatVersion.INITIAL;
  }

  /** Returns an empty segment on a file that does not exist yet. */
  Segment createSegment(LogState log, long fromOffset) {
    return new Segment(new SegmentFile(log, nextId++), fromOffset);
  }
}

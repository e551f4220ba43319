package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.FormatVersion;
import io.stretchlog.storage.api.StorageConfig;
import io.stretchlog.storage.checkpoint.CheckpointFile;
import io.stretchlog.storage.disk.IoContext;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** What all logs of one loop share. Loop-owned. */
final class SegmentContext {
  private static final int WAL_FILES_PER_EXTENT_FILE = 2;

  final IoContext io;
  final StorageConfig config;
  final SegmentTotals totals;
  final TailCache tailCache;
  final WriteOrder writeOrder;
  final WriteBuffer writeBuffer;
  final ExtentFiles extentFiles;
  final ExtentMerger merger;
  final IndexFiles indexFiles;
  final SegmentCompressor compressor;
  final LogSyncer syncer;
  private final IntSupplier formatVersion;

  SegmentContext(
      IoContext io,
      StorageConfig config,
      CheckpointFile checkpointFile,
      IntSupplier formatVersion,
      SegmentTotals totals) {
    this.io = io;
    this.config = config;
    this.formatVersion = formatVersion;
    this.totals = totals;
    tailCache = new TailCache(config.tailCacheBytes(), totals, io.loopIndex());
    extentFiles =
        new ExtentFiles(
            io, WAL_FILES_PER_EXTENT_FILE * config.walFileBytes(), totals.nextExtentFileId);
    writeOrder = new WriteOrder(io);
    writeBuffer = new WriteBuffer(this);
    merger = new ExtentMerger(this);
    indexFiles = new IndexFiles(this);
    compressor = new SegmentCompressor(this);
    syncer = new LogSyncer(this, checkpointFile);
  }

  /** Returns whether extent files and index files may be written. */
  boolean isFormatRaised() {
    return formatVersion.getAsInt() > FormatVersion.INITIAL;
  }

  /** Returns whether segments may be compressed. */
  boolean shouldCompress() {
    return totals.isCompressionEnabled && formatVersion.getAsInt() >= FormatVersion.COMPRESSION;
  }

  /** Returns whether new batches must go to files with a {@link Salt}. */
  boolean shouldSalt() {
    return formatVersion.getAsInt() >= FormatVersion.SALTED_CHECKSUMS;
  }

  /** Returns an empty segment on a file that does not exist yet, and is raw without a layout. */
  Segment createSegment(LogState log, long fromOffset, @Nullable BlockLayout layout) {
    long fileId = totals.nextSegmentId.getAndIncrement();
    Salt salt = shouldSalt() ? Salt.create(totals.saltSeed, fileId) : Salt.NONE;
    SegmentFile file = new SegmentFile(log, fileId, salt);
    file.layout = layout;
    return new Segment(file, fromOffset);
  }
}

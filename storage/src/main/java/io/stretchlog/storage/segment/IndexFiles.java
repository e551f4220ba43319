package io.stretchlog.storage.segment;

import io.stretchlog.storage.disk.AtomicFiles;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.FrameEncoder;
import io.stretchlog.storage.disk.IoContext;
import io.stretchlog.storage.proto.SegmentRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the index of each segment that has stopped growing to a file. Memory and the checkpoint
 * file keep a summary of a few large blocks, which answers every query that needs no I/O, and
 * replaces a damaged index file. Loop-owned. See journal/storage-size.md.
 */
final class IndexFiles {
  static final String DIRECTORY = "indexes";
  private static final Logger LOG = LoggerFactory.getLogger(IndexFiles.class);
  private static final int MAX_STEP_FILE_COUNT = 32;
  private static final int MAX_STEP_LOG_COUNT = 256;

  /** About 25 MB, or the indexes of 4,096 segments of the default size. */
  private static final int MAX_CACHED_BLOCK_COUNT = 1 << 20;

  private final SegmentContext context;
  private final IoContext io;
  private final LinkedHashSet<LogState> logsWithNewSegments = new LinkedHashSet<>();

  /** The full index of recently read segments, least recently used first. */
  private final LinkedHashMap<Segment, Segment> cache = new LinkedHashMap<>(16, 0.75f, true);

  private int cachedBlockCount;
  private boolean isWriting;

  private record Write(Segment segment, String path, SegmentRecord index) {}

  IndexFiles(SegmentContext context) {
    this.context = context;
    io = context.io;
  }

  static String getPath(Segment segment) {
    return DIRECTORY + "/" + segment.getFile().log.getLogId() + "-" + segment.getId() + ".index";
  }

  /** With a salt, a sector of another index file fails the comparison of stamps. Thread-safe. */
  private static long getStamp(Segment segment) {
    Salt salt = segment.getFile().salt;
    return salt.isPresent() ? salt.value() + segment.getId() : AtomicFiles.STAMP;
  }

  /** Notes that {@code log} has a new segment, which may have ended another. */
  void checkLog(LogState log) {
    logsWithNewSegments.add(log);
  }

  /** Writes the next index files. Call about once a second. */
  void runMaintenance() {
    if (isWriting || !context.isFormatRaised() || io.freeSpace().isLow()) {
      return;
    }
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < MAX_STEP_LOG_COUNT && !logsWithNewSegments.isEmpty(); i++) {
      if (!collectWrites(logsWithNewSegments.getFirst(), writes)) {
        break;
      }
      logsWithNewSegments.removeFirst();
    }
    if (!writes.isEmpty()) {
      isWriting = true;
      io.background().execute(() -> writeFiles(writes), () -> summarizeSegments(writes));
    }
  }

  /** Returns false if {@code log} has more segments to summarize than fit into {@code writes}. */
  private boolean collectWrites(LogState log, List<Write> writes) {
    for (Segment segment : log.getMap().getSegments()) {
      if (segment.canSummarize() && log.getMap().findCovering(segment.getToOffset()) != null) {
        if (writes.size() == MAX_STEP_FILE_COUNT) {
          return false;
        }
        segment.seal();
        if (segment.isCompressed()
            && segment.getFile().writtenBytes < segment.getFile().appendedBytes) {
          // The index needs the stored position of each block.
          context.syncer.sync(log, () -> checkLog(log));
          continue;
        }
        writes.add(new Write(segment, getPath(segment), segment.captureRecord().get()));
      }
    }
    return true;
  }

  /** Runs on the background queue. */
  private void writeFiles(List<Write> writes) throws IOException {
    FrameEncoder encoder = new FrameEncoder();
    for (Write write : writes) {
      byte[] payload = write.index().toByteArray();
      try (DiskFile file = io.disk().open(write.path(), Disk.Mode.WRITE)) {
        file.write(0, encoder.encode(getStamp(write.segment()), 0, payload, payload.length));
      }
    }
    io.disk().syncFiles(writes.stream().map(Write::path).toList());
    io.disk().syncDirectory(DIRECTORY);
  }

  private void summarizeSegments(List<Write> writes) {
    isWriting = false;
    for (Write write : writes) {
      LogState log = write.segment().getFile().log;
      if (write.segment().isRemoved()) {
        log.addObsoletePath(write.path());
      } else {
        write.segment().summarize();
        log.markDirty(write.segment());
      }
      context.syncer.requestSync(log);
    }
  }

  /** Returns {@code segment} or a copy with its full index; null until {@link #load} has run. */
  @Nullable Segment findIndex(Segment segment) {
    return segment.hasIndexFile() ? cache.get(segment) : segment;
  }

  /** Calls {@code onLoaded} at a time when {@link #findIndex} has a result. */
  void load(Segment segment, Runnable onLoaded) {
    String path = getPath(segment);
    io.scheduler()
        .submit(
            io.readExecutor(),
            () -> readFile(path, getStamp(segment)),
            record -> {
              boolean isMatching =
                  record.getEndPosition() == segment.getEndPosition()
                      && record.getToOffset() == segment.getToOffset();
              addToCache(
                  segment,
                  isMatching ? new Segment(segment.getId(), segment.getFile(), record) : segment);
              onLoaded.run();
            });
  }

  /** Runs on an I/O thread. Returns an empty record if the file is unreadable. */
  private SegmentRecord readFile(String path, long stamp) {
    try {
      byte[] payload = AtomicFiles.readFirstIntact(io.disk(), path, stamp);
      if (payload == null) {
        throw new IOException("the file fails its checksum");
      }
      return SegmentRecord.parseFrom(payload);
    } catch (IOException e) {
      LOG.warn("Reads use the summary of index file {}: {}", path, e.toString());
      return SegmentRecord.getDefaultInstance();
    }
  }

  private void addToCache(Segment segment, Segment index) {
    while (cachedBlockCount > MAX_CACHED_BLOCK_COUNT / context.totals.loopCount) {
      cachedBlockCount -= cache.pollFirstEntry().getValue().getBlockCount();
    }
    if (cache.putIfAbsent(segment, index) == null) {
      cachedBlockCount += index.getBlockCount();
    }
  }
}

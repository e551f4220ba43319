package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.disk.DamagedFileException;
import io.stretchlog.storage.disk.Disk;
import io.stretchlog.storage.disk.DiskFile;
import io.stretchlog.storage.disk.ReadableFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Reads and verifies batches from a segment file and its extents. Blocks. */
final class SegmentReader {
  private static final int MIN_WINDOW_BYTES = 64 << 10;

  /** A default fetch of 1 MiB, with the checksums and the next header, takes one read. */
  private static final int MAX_WINDOW_BYTES = (1 << 20) + MIN_WINDOW_BYTES;

  private static final int PREFIX_BYTES = BatchFormat.CHECKSUM_BYTES + StoredBatch.HEADER_BYTES;

  private final ReadableFile file;
  private final Salt salt;
  private final long limitPosition;

  /** Converts a position in the segment file to one in {@code file}. */
  private final long fileDelta;

  private final byte[] header = new byte[StoredBatch.HEADER_BYTES];
  private ByteBuffer window = ByteBuffer.allocate(0);
  private long windowPosition;
  private long position;

  /** The file is unreadable from {@code fromPosition} to {@code lastPosition} at least. */
  record Damage(long fromPosition, long lastPosition, String cause) {}

  /** The read stopped at {@code position}: at its limits, or at {@code damage}. */
  record Outcome(long position, @Nullable Damage damage) {}

  /**
   * Logical bytes of a segment file. Each of their stored positions plus {@code fileDelta} is in
   * {@code path}.
   */
  record Range(String path, long fileDelta, long position, long length) {}

  /**
   * A segment file, and the extents that hold parts of it, by position. A compressed file is read
   * through {@code blocks}. A raw file without a salt needs {@code order}.
   */
  record Source(
      String path,
      List<Extent> extents,
      Salt salt,
      @Nullable BlockReader blocks,
      @Nullable OffsetOrder order) {
    Source withBlocks(BlockReader newBlocks) {
      return new Source(path, extents, Salt.NONE, newBlocks, null);
    }

    Source withOrder(OffsetOrder newOrder) {
      return new Source(path, extents, salt, blocks, newOrder);
    }

    /** Returns where the bytes from {@code position} up to {@code limitPosition} are stored. */
    List<Range> listRanges(long position, long limitPosition) {
      List<Range> ranges = new ArrayList<>();
      for (Extent extent : extents) {
        long from = Math.max(position, extent.position);
        long to = Math.min(limitPosition, extent.getEndPosition());
        if (from < to) {
          if (position < from) {
            ranges.add(new Range(path, 0, position, from - position));
          }
          long fileDelta =
              extent.getLocation().filePosition() - extent.getLocation().storedPosition();
          ranges.add(new Range(extent.file.path, fileDelta, from, to - from));
          position = to;
        }
      }
      if (position < limitPosition) {
        ranges.add(new Range(path, 0, position, limitPosition - position));
      }
      return ranges;
    }
  }

  /** Decides what a read does with the batch of each verified header. */
  private interface HeaderVisitor {
    Action visitHeader(long position, long baseOffset, long endOffset, int batchBytes)
        throws IOException;
  }

  private enum Action {
    SKIP,
    COLLECT,

    /** The visitor has read from a file, which overwrites the window. Visit the header again. */
    RELOAD,
    STOP
  }

  private SegmentReader(
      ReadableFile file, Salt salt, long fileDelta, long position, long limitPosition) {
    this.file = file;
    this.salt = salt;
    this.fileDelta = fileDelta;
    this.position = position;
    this.limitPosition = limitPosition;
  }

  /** Offers the batches between the two positions to {@code collector}, until it refuses one. */
  static Outcome read(
      Disk disk, Source source, long position, long limitPosition, BatchCollector collector)
      throws IOException {
    OffsetOrder order = source.order();
    OffsetOrder.HeaderScanner scanner = (from, to) -> readEndOffsets(disk, source, from, to);
    HeaderVisitor visitor =
        (batchPosition, baseOffset, endOffset, batchBytes) -> {
          if (order != null && order.verifyBatch(batchPosition, baseOffset, endOffset, scanner)) {
            return Action.RELOAD;
          }
          return selectAction(collector, baseOffset, endOffset, batchBytes);
        };
    try {
      return readRanges(disk, source, position, limitPosition, collector, visitor);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Throws {@link IOException} for damage, and {@link UncheckedIOException} for other failures. */
  private static long[] readEndOffsets(Disk disk, Source source, long position, long limitPosition)
      throws IOException {
    LongStream.Builder endOffsets = LongStream.builder();
    HeaderVisitor visitor =
        (batchPosition, baseOffset, endOffset, batchBytes) -> {
          endOffsets.add(endOffset);
          return Action.SKIP;
        };
    BatchCollector unused = new BatchCollector(0, 0, MAX_WINDOW_BYTES);
    Damage damage;
    try {
      damage = readRanges(disk, source, position, limitPosition, unused, visitor).damage();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (damage != null) {
      throw new IOException(damage.cause());
    }
    return endOffsets.build().toArray();
  }

  private static Outcome readRanges(
      Disk disk,
      Source source,
      long position,
      long limitPosition,
      BatchCollector collector,
      HeaderVisitor visitor)
      throws IOException {
    for (Range range : source.listRanges(position, limitPosition)) {
      long endPosition = range.position() + range.length();
      // Any other failure to open, such as a lack of descriptors, says nothing about the data.
      try (DiskFile file = disk.open(range.path(), Disk.Mode.READ)) {
        BlockReader blocks = source.blocks();
        ReadableFile bytes = blocks == null ? file : blocks.createView(file, range.fileDelta());
        long fileDelta = blocks == null ? range.fileDelta() : 0;
        Outcome outcome =
            new SegmentReader(bytes, source.salt(), fileDelta, range.position(), endPosition)
                .readInto(collector, visitor);
        if (outcome.position() < endPosition) {
          return outcome;
        }
      } catch (NoSuchFileException | DamagedFileException e) {
        long fromPosition = source.extents().isEmpty() ? 0 : range.position();
        return new Outcome(position, new Damage(fromPosition, endPosition - 1, e.toString()));
      }
    }
    return new Outcome(Math.max(position, limitPosition), null);
  }

  /** Offers the batches in the first {@code length} bytes of {@code file} to {@code collector}. */
  static Outcome readFile(ReadableFile file, long length, BatchCollector collector) {
    return new SegmentReader(file, Salt.NONE, 0, 0, length)
        .readInto(
            collector,
            (_, baseOffset, endOffset, batchBytes) ->
                selectAction(collector, baseOffset, endOffset, batchBytes));
  }

  private static Action selectAction(
      BatchCollector collector, long baseOffset, long endOffset, int batchBytes) {
    if (collector.isSkipped(endOffset)) {
      return Action.SKIP;
    }
    return collector.admit(baseOffset, batchBytes) ? Action.COLLECT : Action.STOP;
  }

  private Outcome readInto(BatchCollector collector, HeaderVisitor visitor) {
    try {
      while (position < limitPosition) {
        if (!readBatch(collector, visitor)) {
          break;
        }
      }
      return new Outcome(position, null);
    } catch (IOException e) {

      return new Outcome(position, new Damage(position, position, e.toString()));
    }
  }

  private boolean readBatch(BatchCollector collector, HeaderVisitor visitor) throws IOException {
    int start = loadHeader(collector.getRemainingBytes());
    long baseOffset = window.getLong(start);
    int batchBytes = BatchFormat.LENGTH_END + window.getInt(start + BatchFormat.LENGTH_POSITION);
    if (batchBytes < StoredBatch.HEADER_BYTES
        || position + BatchFormat.CHECKSUM_BYTES + batchBytes > limitPosition) {
      throw new IOException(
          "the batch at offset " + baseOffset + " claims " + batchBytes + " bytes");
    }
    long endOffset = baseOffset + window.getInt(start + BatchFormat.LAST_OFFSET_DELTA_POSITION) + 1;
    Action action = visitor.visitHeader(position, baseOffset, endOffset, batchBytes);
    if (action == Action.STOP) {
      return false;
    }
    if (action == Action.RELOAD) {
      window = ByteBuffer.allocate(0);
      return true;
    }
    if (action == Action.COLLECT) {
      byte[] bytes = new byte[batchBytes];
      int copied = Math.min(batchBytes, window.limit() - start);
      window.get(start, bytes, 0, copied);
      if (copied < batchBytes) {
        // This invalidates the window, which has nothing after this batch.
        file.read(
            position + fileDelta + BatchFormat.CHECKSUM_BYTES + copied,
            ByteBuffer.wrap(bytes, copied, batchBytes - copied));
      }
      if (!BatchFormat.isValid(bytes)) {
        throw new IOException("the batch at offset " + baseOffset + " fails its CRC");
      }
      collector.add(new StoredBatch(baseOffset, bytes));
    }
    position += BatchFormat.CHECKSUM_BYTES + batchBytes;
    return true;
  }

  /** Verifies the header at the current position and returns its index in {@code window}. */
  private int loadHeader(long expectedBytes) throws IOException {
    if (position + PREFIX_BYTES > windowPosition + window.limit()) {
      int windowBytes =
          Math.clamp(expectedBytes + MIN_WINDOW_BYTES, MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
      windowBytes = (int) Math.min(windowBytes, limitPosition - position);
      window = file.readWindow(position + fileDelta, windowBytes);
      windowPosition = position;
      if (window.limit() < PREFIX_BYTES) {
        throw new IOException("the file is truncated");
      }
    }
    int start = (int) (position - windowPosition) + BatchFormat.CHECKSUM_BYTES;
    window.get(start, header);
    if (window.getInt(start - BatchFormat.CHECKSUM_BYTES)
        != (salt.computeMask(position) ^ BatchFormat.computeHeaderChecksum(header, 0))) {
      throw new IOException("a batch header fails its checksum");
    }
    return start;
  }
}

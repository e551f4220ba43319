package io.stretchlog.storage.segment;

import io.stretchlog.storage.api.OffsetRange;
import io.stretchlog.storage.api.StoredBatch;
import io.stretchlog.storage.checkpoint.CheckpointKey;
import io.stretchlog.storage.proto.Mutation;
import io.stretchlog.storage.proto.SegmentRecord;
import java.util.Arrays;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A covered offset range of a log, stored contiguously in one file, and its sparse index.
 *
 * <p>The index divides the segment into blocks. A block holds every batch from its offset up to the
 * next block's; it is the unit of retention and of damage. Positions and sizes are those of a raw
 * file, also if the file is compressed. Loop-owned once it is part of a log.
 */
final class Segment {
  static final long NO_TIMESTAMP = -1;

  /** A slow log starts a block this often, so that retention by time can advance. */
  private static final long MAX_BLOCK_SPAN_MILLIS = 3_600_000;

  /** Bounds the size of the index when timestamps are erratic. */
  private static final int MIN_BLOCK_BYTES = 4096;

  /** A summary has about this many blocks, and more if they would span too much time. */
  private static final int SUMMARY_BLOCK_COUNT = 8;

  private static final long MAX_SUMMARY_SPAN_MILLIS = 2 * MAX_BLOCK_SPAN_MILLIS;

  private final long id;
  private final SegmentFile file;
  private long[] blockOffsets;
  private long[] blockPositions;
  private long[] blockMaxTimestamps;
  private int blockCount;
  private long toOffset;
  private long endPosition;
  private long lastBlockFirstTimestamp;
  private boolean isSealed;
  private boolean isRemoved;
  private boolean hasIndexFile;
  private boolean isIncompressible;

  /** Has an anchor for each block that is compressed by now. Null for a raw file. */
  private @Nullable BlockLayout layout;

  /** The last block, so that an append touches no array. Its timestamp is current only here. */
  private long lastBlockPosition;

  private long lastBlockMaxTimestamp;

  /** Whether the log lists this segment as changed. Owned by {@link LogState}. */
  boolean isDirty;

  /** Where the last read ended, so that a sequential reader skips nothing. */
  private long cursorOffset = -1;

  private long cursorPosition;

  /** No batch before {@code position} ends after {@code offset}. */
  private record ReadStart(long position, long offset) {}

  /** Creates an empty segment at the start of a new {@code file}. */
  Segment(SegmentFile file, long fromOffset) {
    this(file.id, file, new long[] {fromOffset}, new long[] {0}, new long[] {NO_TIMESTAMP});
    toOffset = fromOffset;
    layout = file.layout;
  }

  Segment(long id, SegmentFile file, SegmentRecord record) {
    this(
        id,
        file,
        record.getBlockOffsetsList().stream().mapToLong(Long::longValue).toArray(),
        record.getBlockPositionsList().stream().mapToLong(Long::longValue).toArray(),
        record.getBlockMaxTimestampsList().stream().mapToLong(Long::longValue).toArray());
    toOffset = record.getToOffset();
    endPosition = record.getEndPosition();
    isSealed = record.getSealed();
    hasIndexFile = record.getHasIndexFile();
    isIncompressible = record.getIsIncompressible();
    if (record.getFilePositionsCount() > 0) {
      setStoredPositions(
          record.getFilePositionsList().stream().mapToLong(Long::longValue).toArray());
    }
  }

  private Segment(long id, SegmentFile file, long[] offsets, long[] positions, long[] timestamps) {
    this.id = id;
    this.file = file;
    blockOffsets = offsets;
    blockPositions = positions;
    blockMaxTimestamps = timestamps;
    blockCount = offsets.length;
    lastBlockFirstTimestamp = timestamps[blockCount - 1];
    lastBlockMaxTimestamp = timestamps[blockCount - 1];
    lastBlockPosition = positions[blockCount - 1];
  }

  /** Returns the mutation that stores the result of {@link #captureRecord}. */
  Supplier<Mutation> captureMutation() {
    Supplier<SegmentRecord> record = captureRecord();
    return () -> CheckpointKey.SEGMENT.put(id, record.get().toByteString());
  }

  /**
   * Returns the current state. Get it once the writes of all these batches, and no later write of
   * this segment, have passed {@link WriteOrder}.
   */
  Supplier<SegmentRecord> captureRecord() {
    SegmentRecord.Builder record =
        SegmentRecord.newBuilder()
            .setLogId(file.log.getLogId())
            .setFileId(file.id)
            .setSalt(file.salt.value())
            .setToOffset(toOffset)
            .setEndPosition(endPosition)
            .setSealed(isSealed)
            .setHasIndexFile(hasIndexFile)
            .setIsIncompressible(isIncompressible);

    for (int block = 0; block < blockCount; block++) {
      record
          .addBlockOffsets(blockOffsets[block])
          .addBlockPositions(blockPositions[block])
          .addBlockMaxTimestamps(getBlockMaxTimestamp(block));
    }
    BlockLayout capturedLayout = layout;
    if (capturedLayout == null) {
      return record::build;
    }
    long[] boundaries = listBoundaries();
    return () -> {
      Arrays.stream(boundaries)
          .map(capturedLayout::getStoredPosition)
          .forEach(record::addFilePositions);
      return record.build();
    };
  }

  /** Returns the position of each block, then the end position. */
  private long[] listBoundaries() {
    long[] boundaries = Arrays.copyOf(blockPositions, blockCount + 1);
    boundaries[blockCount] = endPosition;
    return boundaries;
  }

  /** Returns a sealed segment of the blocks from {@code fromBlock} up to {@code toBlock}. */
  Segment slice(long sliceId, int fromBlock, int toBlock) {
    Segment slice =
        new Segment(
            sliceId,
            file,
            Arrays.copyOfRange(blockOffsets, fromBlock, toBlock),
            Arrays.copyOfRange(blockPositions, fromBlock, toBlock),
            IntStream.range(fromBlock, toBlock).mapToLong(this::getBlockMaxTimestamp).toArray());
    slice.toOffset = getBlockEndOffset(toBlock - 1);
    slice.endPosition = getBlockEndPosition(toBlock - 1);
    slice.isSealed = true;
    slice.layout = layout;
    return slice;
  }

  /** Returns whether {@link #summarize} would at least halve the index. */
  boolean canSummarize() {
    return !hasIndexFile
        && blockCount >= 2 * SUMMARY_BLOCK_COUNT
        && blockCount >= 2 * findSummaryBlocks().length;
  }

  /** Returns the blocks at which the blocks of a summary start. */
  private int[] findSummaryBlocks() {
    long summaryBlockBytes = (endPosition - getStartPosition()) / SUMMARY_BLOCK_COUNT;
    IntStream.Builder firstBlocks = IntStream.builder().add(0);
    int first = 0;
    for (int block = 1; block < blockCount; block++) {
      if (blockPositions[block] - blockPositions[first] >= summaryBlockBytes
          || getBlockMaxTimestamp(block) - getBlockMaxTimestamp(first) > MAX_SUMMARY_SPAN_MILLIS) {
        first = block;
        firstBlocks.add(block);
      }
    }
    return firstBlocks.build().toArray();
  }

  /**
   * Joins adjacent blocks of this sealed segment, whose batches and full index are now in files.
   */
  void summarize() {
    int[] firstBlocks = findSummaryBlocks();
    long[] timestamps = new long[firstBlocks.length];
    for (int i = 0; i < firstBlocks.length; i++) {
      int endBlock = i + 1 < firstBlocks.length ? firstBlocks[i + 1] : blockCount;
      timestamps[i] =
          IntStream.range(firstBlocks[i], endBlock)
              .mapToLong(this::getBlockMaxTimestamp)
              .max()
              .orElseThrow();
    }
    blockOffsets = Arrays.stream(firstBlocks).mapToLong(block -> blockOffsets[block]).toArray();
    blockPositions = Arrays.stream(firstBlocks).mapToLong(block -> blockPositions[block]).toArray();
    blockMaxTimestamps = timestamps;
    blockCount = firstBlocks.length;
    if (layout != null) {
      setStoredPositions(Arrays.stream(listBoundaries()).map(layout::getStoredPosition).toArray());
      file.layout = null;
    }
    lastBlockMaxTimestamp = timestamps[blockCount - 1];
    hasIndexFile = true;
    cursorOffset = -1;
  }

  /** Returns whether the blocks are a summary; see {@link IndexFiles}. */
  boolean hasIndexFile() {
    return hasIndexFile;
  }

  /** Declares that the file is compressed, and where each block starts and the last one ends. */
  void setStoredPositions(long[] storedPositions) {
    layout = new BlockLayout(listBoundaries(), storedPositions);
  }

  /** Lets the file of this recovered segment grow. */
  void resumeWrites() {
    file.layout = layout;
  }

  boolean isCompressed() {
    return layout != null;
  }

  /** Returns whether a rewrite would not shrink the segment any further. */
  boolean isIncompressible() {
    return isIncompressible;
  }

  void markIncompressible() {
    isIncompressible = true;
  }

  /**
   * As {@link SegmentFile#getSource}, for one reader from {@code offset}. Without a cache it reads
   * only the disk.
   */
  SegmentReader.Source createSource(long offset, @Nullable BlockCache cache) {
    SegmentReader.Source source = file.getSource();
    if (layout != null) {
      return source.withBlocks(
          new BlockReader(file.id, file.salt, layout.copyWithExtents(source.extents()), cache));
    }
    return file.salt.isPresent() ? source : source.withOrder(createOrder(offset));
  }

  private OffsetOrder createOrder(long offset) {
    long[] positions = listBoundaries();
    long[] offsets = Arrays.copyOf(blockOffsets, blockCount + 1);
    offsets[blockCount] = toOffset;
    int endBlock = findBlockByPosition(file.writtenBytes - 1) + 1;
    positions[endBlock] = Math.min(positions[endBlock], file.writtenBytes);
    return new OffsetOrder(
        Arrays.copyOf(positions, endBlock + 1), offsets, findReadStart(offset).offset());
  }

  /**
   * Indexes {@code batch}, which is stored at the end position. Returns whether it starts a block.
   */
  boolean add(StoredBatch batch, int indexIntervalBytes) {
    long timestamp = batch.getMaxTimestamp();
    long blockBytes = endPosition - lastBlockPosition;
    boolean startsBlock =
        blockBytes >= indexIntervalBytes
            || (blockBytes >= MIN_BLOCK_BYTES
                && timestamp - lastBlockFirstTimestamp > MAX_BLOCK_SPAN_MILLIS);
    if (startsBlock) {
      startBlock();
    }
    if (endPosition == lastBlockPosition) {
      lastBlockFirstTimestamp = timestamp;
    }
    lastBlockMaxTimestamp = Math.max(lastBlockMaxTimestamp, timestamp);
    endPosition += BatchFormat.getStoredBytes(batch);
    toOffset = batch.getEndOffset();
    return startsBlock;
  }

  private void startBlock() {
    if (blockCount == blockOffsets.length) {
      blockOffsets = Arrays.copyOf(blockOffsets, 2 * blockCount);
      blockPositions = Arrays.copyOf(blockPositions, 2 * blockCount);
      blockMaxTimestamps = Arrays.copyOf(blockMaxTimestamps, 2 * blockCount);
    }
    blockOffsets[blockCount] = toOffset;
    blockPositions[blockCount] = endPosition;
    blockMaxTimestamps[blockCount - 1] = lastBlockMaxTimestamp;
    lastBlockPosition = endPosition;
    lastBlockMaxTimestamp = NO_TIMESTAMP;
    blockCount++;
  }

  /** Covers offsets up to {@code offset} that hold no batch. */
  void extendTo(long offset) {
    toOffset = Math.max(toOffset, offset);
  }

  /** Returns the block that holds {@code offset}; the first or last one if it is outside. */
  int findBlockByOffset(long offset) {
    return findFloor(blockOffsets, offset);
  }

  int findBlockByPosition(long position) {
    return findFloor(blockPositions, position);
  }

  /** Returns the first block part from {@code fromOffset} that reaches {@code timestamp}. */
  @Nullable OffsetRange findBlockByTimestamp(long fromOffset, long timestamp) {
    for (int block = findBlockByOffset(fromOffset); block < blockCount; block++) {
      if (getBlockEndOffset(block) > fromOffset && getBlockMaxTimestamp(block) >= timestamp) {
        return new OffsetRange(Math.max(fromOffset, blockOffsets[block]), getBlockEndOffset(block));
      }
    }
    return null;
  }

  private int findFloor(long[] values, long value) {
    int index = Arrays.binarySearch(values, 0, blockCount, value);
    return index >= 0 ? index : Math.max(0, -index - 2);
  }

  /** Returns the position of a batch at or before the one that holds {@code offset}. */
  long findReadPosition(long offset) {
    return findReadStart(offset).position();
  }

  private ReadStart findReadStart(long offset) {
    if (offset == cursorOffset) {
      return new ReadStart(cursorPosition, offset);
    }
    int block = findBlockByOffset(offset);
    Extent extent = file.findExtent(offset);
    return extent != null && extent.position > blockPositions[block]
        ? new ReadStart(extent.position, extent.baseOffset)
        : new ReadStart(blockPositions[block], blockOffsets[block]);
  }

  /**
   * Returns the block that ends within the last quarter of a read, or else the segment's last. A
   * read that stops there transfers no part of a batch that it cannot return.
   */
  int findLastBlockOfRead(long offset, int maxBytes) {
    long maxPosition = findReadPosition(offset) + maxBytes;
    int block = findBlockByPosition(maxPosition);
    boolean hasExactPosition =
        offset == cursorOffset || offset == blockOffsets[findBlockByOffset(offset)];
    return hasExactPosition
            && maxPosition < endPosition
            && maxPosition - blockPositions[block] < maxBytes / 4
        ? block - 1
        : blockCount - 1;
  }

  void setCursor(long offset, long position) {
    cursorOffset = offset;
    cursorPosition = position;
  }

  long getId() {
    return id;
  }

  SegmentFile getFile() {
    return file;
  }

  long getFromOffset() {
    return blockOffsets[0];
  }

  long getToOffset() {
    return toOffset;
  }

  long getStartPosition() {
    return blockPositions[0];
  }

  long getEndPosition() {
    return endPosition;
  }

  /** Returns the size of the blocks from the one that holds {@code offset}. */
  long getBytesFrom(long offset) {
    return endPosition - blockPositions[findBlockByOffset(offset)];
  }

  /** As {@link #getBytesFrom}, after compression. */
  long getStoredBytesFrom(long offset) {
    return layout == null
        ? getBytesFrom(offset)
        : layout.estimateStoredPosition(endPosition)
            - layout.estimateStoredPosition(blockPositions[findBlockByOffset(offset)]);
  }

  int getBlockCount() {
    return blockCount;
  }

  long getBlockOffset(int block) {
    return blockOffsets[block];
  }

  long getBlockEndOffset(int block) {
    return block + 1 < blockCount ? blockOffsets[block + 1] : toOffset;
  }

  long getBlockPosition(int block) {
    return blockPositions[block];
  }

  long getBlockBytes(int block) {
    return getBlockEndPosition(block) - blockPositions[block];
  }

  long getBlockEndPosition(int block) {
    return block + 1 < blockCount ? blockPositions[block + 1] : endPosition;
  }

  long getBlockMaxTimestamp(int block) {
    return block + 1 < blockCount ? blockMaxTimestamps[block] : lastBlockMaxTimestamp;
  }

  boolean isSealed() {
    return isSealed;
  }

  /** Forbids further appends. */
  void seal() {
    isSealed = true;
  }

  /** Returns whether the segment has left its log, which invalidates I/O that was running on it. */
  boolean isRemoved() {
    return isRemoved;
  }

  void markRemoved() {
    isRemoved = true;
  }
}

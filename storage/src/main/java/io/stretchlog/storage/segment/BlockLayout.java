package io.stretchlog.storage.segment;

import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;

/**
 * Maps logical positions of a compressed segment file to stored ones. Its <b>anchors</b> are the
 * starts of some blocks, then the end of the last block. Used by one thread at a time.
 */
final class BlockLayout {
  private long[] positions;
  private long[] storedPositions;
  private int anchorCount;

  /** Creates the layout of an empty file. */
  BlockLayout() {
    this(new long[2], new long[2]);
  }

  BlockLayout(long[] positions, long[] storedPositions) {
    this.positions = positions;
    this.storedPositions = storedPositions;
    anchorCount = positions.length;
  }

  /** Appends a block to the file. */
  void addBlock(boolean isAnchor, int logicalBytes, int storedBytes) {
    if (isAnchor) {
      if (anchorCount == positions.length) {
        positions = Arrays.copyOf(positions, 2 * anchorCount);
        storedPositions = Arrays.copyOf(storedPositions, 2 * anchorCount);
      }
      positions[anchorCount] = positions[anchorCount - 1];
      storedPositions[anchorCount] = storedPositions[anchorCount - 1];
      anchorCount++;
    }
    positions[anchorCount - 1] += logicalBytes;
    storedPositions[anchorCount - 1] += storedBytes;
  }

  /** Returns a copy in which the start and the end of each of {@code extents} are anchors too. */
  BlockLayout copyWithExtents(List<Extent> extents) {
    if (extents.isEmpty()) {
      return new BlockLayout(
          Arrays.copyOf(positions, anchorCount), Arrays.copyOf(storedPositions, anchorCount));
    }
    TreeMap<Long, Long> anchors = new TreeMap<>();
    for (int anchor = 0; anchor < anchorCount; anchor++) {
      anchors.put(positions[anchor], storedPositions[anchor]);
    }
    for (Extent extent : extents) {
      Extent.Location location = extent.getLocation();
      anchors.putIfAbsent(extent.position, location.storedPosition());
      anchors.putIfAbsent(extent.getEndPosition(), location.getStoredEndPosition());
    }
    return new BlockLayout(
        anchors.keySet().stream().mapToLong(Long::longValue).toArray(),
        anchors.values().stream().mapToLong(Long::longValue).toArray());
  }

  /** Returns the stored position of the anchor at {@code position}. */
  long getStoredPosition(long position) {
    int anchor = findAnchor(position);
    if (positions[anchor] != position) {
      throw new IllegalArgumentException("No anchor at position " + position);
    }
    return storedPositions[anchor];
  }

  /** As {@link #getStoredPosition}, but counts the bytes after the last anchor as uncompressed. */
  long estimateStoredPosition(long position) {
    int anchor = findAnchor(position);
    return storedPositions[anchor] + position - positions[anchor];
  }

  long getEndPosition() {
    return positions[anchorCount - 1];
  }

  long getStoredEndPosition() {
    return storedPositions[anchorCount - 1];
  }

  /** Returns the last anchor at or before {@code position}. */
  int findAnchor(long position) {
    int match = Arrays.binarySearch(positions, 0, anchorCount, position);
    return match >= 0 ? match : -match - 2;
  }

  long getAnchorPosition(int anchor) {
    return positions[anchor];
  }

  long getAnchorStoredPosition(int anchor) {
    return storedPositions[anchor];
  }
}

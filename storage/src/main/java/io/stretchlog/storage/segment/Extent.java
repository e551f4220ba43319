package io.stretchlog.storage.segment;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Whole batches of a segment file that are stored in a shared file until they are merged. The loop
 * sets its location once, when its stored size is known, and before an I/O thread needs it.
 */
final class Extent {
  final ExtentFile file;

  /** The logical position in the segment file. */
  final long position;

  final int length;

  /** The offset of the first batch. */
  final long baseOffset;

  private @Nullable Location location;

  /**
   * The stored bytes. In a raw segment they equal the logical ones.
   *
   * @param filePosition where they are in the shared file
   * @param storedPosition where they belong in the segment file
   */
  record Location(int filePosition, long storedPosition, int storedBytes) {
    long getStoredEndPosition() {
      return storedPosition + storedBytes;
    }
  }

  Extent(ExtentFile file, long position, int length, long baseOffset) {
    this.file = file;
    this.position = position;
    this.length = length;
    this.baseOffset = baseOffset;
  }

  long getEndPosition() {
    return position + length;
  }

  /** Returns by how much compression has shrunk it, or 0 until that is known. */
  int getSavedBytes() {
    return location == null ? 0 : length - location.storedBytes();
  }

  Location getLocation() {
    return Objects.requireNonNull(location);
  }

  void setLocation(Location location) {
    this.location = location;
  }
}

package io.stretchlog.storage.segment;

/**
 * Whole batches of a segment file that are stored in a shared file until they are merged.
 *
 * @param filePosition where the bytes are in {@code file}
 * @param position where the bytes belong in the segment file
 * @param baseOffset the offset of the first batch
 */
record Extent(ExtentFile file, int filePosition, int length, long position, long baseOffset) {
  long getEndPosition() {
    return position + length;
  }
}

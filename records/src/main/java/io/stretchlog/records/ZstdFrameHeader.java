package io.stretchlog.records;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Completes the header of a zstd frame. Kafka's compressor cannot state the content size. Without
 * it, librdkafka guesses a buffer size, and fails once a guess exceeds receive.message.max.bytes.
 */
final class ZstdFrameHeader {
  private static final int DESCRIPTOR_POSITION = 4;

  /** The magic number, the frame header descriptor and the window descriptor. */
  private static final int STREAM_HEADER_BYTES = 6;

  private static final byte FOUR_BYTE_CONTENT_SIZE_FLAG = (byte) 0x80;

  private ZstdFrameHeader() {}

  /**
   * Returns a copy of {@code bytes} whose only frame, at {@code framePosition}, states {@code
   * contentBytes}. Returns {@code bytes} if the frame's descriptor has any flag set.
   */
  static byte[] addContentSize(byte[] bytes, int framePosition, int contentBytes) {
    if (bytes[framePosition + DESCRIPTOR_POSITION] != 0) {
      return bytes;
    }
    int blockPosition = framePosition + STREAM_HEADER_BYTES;
    return ByteBuffer.allocate(bytes.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(bytes, 0, blockPosition)
        .putInt(contentBytes)
        .put(bytes, blockPosition, bytes.length - blockPosition)
        .put(framePosition + DESCRIPTOR_POSITION, FOUR_BYTE_CONTENT_SIZE_FLAG)
        .array();
  }
}

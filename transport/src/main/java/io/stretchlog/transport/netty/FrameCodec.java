package io.stretchlog.transport.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.stretchlog.transport.Payload;
import io.stretchlog.transport.Transport;
import io.stretchlog.transport.session.Connection;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The framing: {@code int32 length, int32 CRC32C, uint8 type, payload}, big-endian. The length and
 * the checksum cover the type and the payload. Emits each verified frame from its type on.
 *
 * <p>A frame that spans reads is collected in a buffer of its own size. Netty's cumulating decoder
 * cannot discard consumed bytes while another thread holds a slice, and grew without bound.
 */
final class FrameCodec extends ChannelInboundHandlerAdapter {
  static final int HEADER_BYTES = 9;
  private static final int TYPE_OFFSET = 8;

  private final CRC32C checksum = new CRC32C();
  private final AtomicLong receivedBytes = new AtomicLong();
  private volatile int maxPayloadBytes = Connection.SMALL_FRAME_BYTES;
  private final ByteBuf header = Unpooled.wrappedBuffer(new byte[TYPE_OFFSET]).clear();
  private @Nullable ByteBuf partialFrame;
  private boolean corrupt;

  /** Appends a frame to {@code output}, which must have room for it. */
  static void encode(int type, Payload payload, ByteBuf output, CRC32C checksum) {
    int start = output.writerIndex();
    ByteBuffer body = output.nioBuffer(start + HEADER_BYTES, payload.getSize());
    payload.writeTo(body);
    if (body.hasRemaining()) {
      throw new IllegalStateException("payload wrote " + body.remaining() + " bytes too few");
    }
    finishFrame(type, output.writerIndex(start + HEADER_BYTES + body.limit()), start, checksum);
  }

  /** Writes the header of the frame that extends from {@code start} to the writer index. */
  static void finishFrame(int type, ByteBuf output, int start, CRC32C checksum) {
    int length = output.writerIndex() - start - TYPE_OFFSET;
    checksum.reset();
    checksum.update(
        output.setByte(start + TYPE_OFFSET, type).nioBuffer(start + TYPE_OFFSET, length));
    output.setInt(start, length).setInt(start + Integer.BYTES, (int) checksum.getValue());
  }

  void allowLargeFrames() {
    maxPayloadBytes = Transport.MAX_MESSAGE_BYTES;
  }

  /** Emits no further frames. */
  void discardInput() {
    corrupt = true;
  }

  long getReceivedBytes() {
    return receivedBytes.get();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    receivedBytes.setRelease(receivedBytes.getPlain() + input.readableBytes());
    try {
      while (input.isReadable() && !corrupt) {
        ByteBuf frame = readFrame(context.alloc(), input);
        if (frame != null) {
          try {
            verifyChecksum(frame, header.getInt(Integer.BYTES));
            header.clear();
            context.fireChannelRead(frame.retain());
          } finally {
            frame.release();
          }
        }
      }
    } finally {
      input.release();
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    discardInput();
    if (partialFrame != null) {
      partialFrame.release();
      partialFrame = null;
    }
  }

  /** Consumes {@code input} up to the end of the current frame, and returns it if complete. */
  private @Nullable ByteBuf readFrame(ByteBufAllocator allocator, ByteBuf input) {
    header.writeBytes(input, Math.min(header.writableBytes(), input.readableBytes()));
    if (header.isWritable()) {
      return null;
    }
    int length = checkLength(header.getInt(0));
    if (partialFrame == null && input.readableBytes() >= length) {
      return input.readRetainedSlice(length);
    }
    ByteBuf frame = partialFrame != null ? partialFrame : allocator.directBuffer(length, length);
    frame.writeBytes(input, Math.min(frame.writableBytes(), input.readableBytes()));
    partialFrame = frame.isWritable() ? frame : null;
    return frame.isWritable() ? null : frame;
  }

  /** Checks the length of a frame's content, which only an identified peer may compress. */
  int checkCompressedLength(int length) {
    if (maxPayloadBytes == Connection.SMALL_FRAME_BYTES) {
      throw reject("compressed frame before the connection has joined");
    }
    return checkLength(length);
  }

  private int checkLength(int length) {
    if (length < 1 || length - 1 > maxPayloadBytes) {
      throw reject("frame length " + length + " is not between 1 and " + (maxPayloadBytes + 1));
    }
    return length;
  }

  void verifyChecksum(ByteBuf frame, int expectedChecksum) {
    checksum.reset();
    checksum.update(frame.nioBuffer());
    if ((int) checksum.getValue() != expectedChecksum) {
      throw reject("checksum mismatch in a frame of " + frame.readableBytes() + " bytes");
    }
  }

  private CorruptedFrameException reject(String reason) {
    discardInput();
    return new CorruptedFrameException(reason);
  }
}
